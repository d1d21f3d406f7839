package io.edgebid.lab.scenario;

import static io.edgebid.api.ApiLimits.checkDecimalRange;
import static io.edgebid.api.ApiLimits.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.VersionedFiles;
import io.edgebid.core.model.Device;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.ModelHint;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.emulation.DiskSpec;
import io.edgebid.lab.emulation.Link;
import io.edgebid.lab.emulation.LinkModel;
import io.edgebid.lab.emulation.SiteHardware;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The content of {@code city.json}. */
public record City(@Nullable String name, List<CitySite> sites, List<CityLink> links) {
    /** The value of {@code processesPerSite} that gives every machine its own process. */
    public static final int PROCESS_PER_MACHINE = Integer.MAX_VALUE;

    public City {
        sites = List.copyOf(sites);
        links = List.copyOf(links);
        checkRange("the number of sites", sites.size(), 1, Directory.MAX_SITE_COUNT);
        Set<String> siteIds = new HashSet<>();
        for (CitySite site : sites) {
            if (!siteIds.add(site.id())) {
                throw new IllegalArgumentException("sites[" + siteIds.size() + "]: duplicate site id " + site.id());
            }
        }
        ApiLimits.checkDistrictSpellings(sites.stream().map(CitySite::district).toList());
        for (CitySite site : sites) {
            if (!siteIds.containsAll(site.toPolicy().listFailoverWitnesses())) {
                throw new IllegalArgumentException("failover_witnesses of site " + site.id()
                        + " must name sites of the city, got " + site.failoverWitnesses());
            }
        }
        Set<List<String>> linkedPairs = new HashSet<>();
        for (CityLink link : links) {
            List<String> pair = Stream.of(link.from(), link.to()).sorted().toList();
            for (String siteId : pair) {
                if (!siteIds.contains(siteId)) {
                    throw new IllegalArgumentException(
                            "links[" + linkedPairs.size() + "]: unknown site " + Json.toText(siteId));
                }
            }
            if (!linkedPairs.add(pair)) {
                throw new IllegalArgumentException("links[" + linkedPairs.size() + "]: duplicate link " + pair);
            }
        }
    }

    public static City read(Path file) {
        return VersionedFiles.readUnversioned(file, City.class);
    }

    /** Assigns machine {@code i} of each site to process {@code i mod processesPerSite}. */
    public Directory toDirectory(int processesPerSite) {
        checkRange("processes per site", processesPerSite, Site.MIN_VOTER_COUNT, PROCESS_PER_MACHINE);
        return new Directory(
                sites.stream().map(site -> site.toSite(processesPerSite)).toList());
    }

    /** Returns the input of {@link LinkModel}, which gives the round trip of any pair of sites. */
    public List<Link> toLinks() {
        return links.stream().map(CityLink::toLink).toList();
    }

    public CitySite getSite(String id) {
        return sites.stream()
                .filter(site -> site.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown site " + Json.toText(id)));
    }

    public LinkModel createLinkModel() {
        return new LinkModel(toLinks());
    }

    /**
     * One site. The components after {@code bandwidthMbps} are those of {@link SitePolicy}.
     *
     * @param disk that of each machine; null for the host's own, or the simulator's default
     * @param bandwidthMbps the most that its nodes together send to other sites; null for no limit
     */
    public record CitySite(
            String id,
            @Nullable String district,
            @Nullable Double latitude,
            @Nullable Double longitude,
            int uplinkMbps,
            List<MachineGroup> machines,
            @Nullable DiskSpec disk,
            @Nullable Double bandwidthMbps,
            @Nullable Double highWatermark,
            @Nullable Double lowWatermark,
            @Nullable Double reservedFraction,
            @Nullable Integer reservedPriority,
            @Nullable Double hostingFraction,
            @Nullable Double moveCooldownS,
            @Nullable Double returnsPerSecond,
            SitePolicy.@Nullable OnOriginUnreachable onOriginUnreachable,
            @Nullable Double cacheFraction,
            @Nullable List<ModelHint> warmModels,
            @Nullable List<String> servedOrigins,
            @Nullable Map<String, Double> originFractions,
            @Nullable Double disconnectTimeoutS,
            @Nullable Double maxDisconnectTimeoutS,
            @Nullable List<String> failoverWitnesses) {
        // A site id becomes a file name in the run record.
        private static final Pattern ID_PATTERN = Pattern.compile("(?!\\.)[^/\\\\\\p{Cntrl}]{1,64}");

        public CitySite {
            if (!ID_PATTERN.matcher(id).matches()) {
                throw new IllegalArgumentException(
                        "id must have 1 to 64 characters, with no slash, control character or leading dot, got "
                                + Json.toText(id));
            }
            machines = List.copyOf(machines);
            checkRange("uplink_mbps", uplinkMbps, 0, ApiLimits.MAX_RESOURCE_AMOUNT);
            long machineCount = machines.stream().mapToLong(MachineGroup::count).sum();
            checkRange(
                    "the number of machines",
                    Math.clamp(machineCount, 0, Integer.MAX_VALUE),
                    1,
                    Site.MAX_MACHINE_COUNT);
            checkDecimalRange("bandwidth_mbps", bandwidthMbps, 0.01, ApiLimits.MAX_RESOURCE_AMOUNT);
            checkDecimalRange("latitude", latitude, -90, 90);
            checkDecimalRange("longitude", longitude, -180, 180);
            var _ = new SitePolicy(
                    highWatermark,
                    lowWatermark,
                    reservedFraction,
                    reservedPriority,
                    hostingFraction,
                    moveCooldownS,
                    returnsPerSecond,
                    null,
                    onOriginUnreachable,
                    cacheFraction,
                    warmModels,
                    servedOrigins,
                    originFractions,
                    disconnectTimeoutS,
                    maxDisconnectTimeoutS,
                    failoverWitnesses,
                    null);
        }

        public static CitySite of(String id, @Nullable String district, int uplinkMbps, List<MachineGroup> machines) {
            return of(id, district, null, null, uplinkMbps, machines, SitePolicy.NONE);
        }

        public static CitySite of(
                String id,
                @Nullable String district,
                @Nullable Double latitude,
                @Nullable Double longitude,
                int uplinkMbps,
                List<MachineGroup> machines,
                SitePolicy policy) {
            return new CitySite(id, district, latitude, longitude, uplinkMbps, machines, null, null, policy);
        }

        private CitySite(
                String id,
                @Nullable String district,
                @Nullable Double latitude,
                @Nullable Double longitude,
                int uplinkMbps,
                List<MachineGroup> machines,
                @Nullable DiskSpec disk,
                @Nullable Double bandwidthMbps,
                SitePolicy policy) {
            this(
                    id,
                    district,
                    latitude,
                    longitude,
                    uplinkMbps,
                    machines,
                    disk,
                    bandwidthMbps,
                    policy.highWatermark(),
                    policy.lowWatermark(),
                    policy.reservedFraction(),
                    policy.reservedPriority(),
                    policy.hostingFraction(),
                    policy.moveCooldownS(),
                    policy.returnsPerSecond(),
                    policy.onOriginUnreachable(),
                    policy.cacheFraction(),
                    policy.warmModels(),
                    policy.servedOrigins(),
                    policy.originFractions(),
                    policy.disconnectTimeoutS(),
                    policy.maxDisconnectTimeoutS(),
                    policy.failoverWitnesses());
        }

        public CitySite withPolicy(SitePolicy policy) {
            return new CitySite(id, district, latitude, longitude, uplinkMbps, machines, disk, bandwidthMbps, policy);
        }

        public CitySite withHardware(
                List<MachineGroup> newMachines, @Nullable DiskSpec newDisk, @Nullable Double newBandwidthMbps) {
            return new CitySite(
                    id, district, latitude, longitude, uplinkMbps, newMachines, newDisk, newBandwidthMbps, toPolicy());
        }

        public SiteHardware toHardware() {
            Map<Integer, Double> prefillRates = new TreeMap<>();
            List<MachineGroup> groups = listGroupsByMachine();
            for (int machine = 0; machine < groups.size(); machine++) {
                Double tokensPerS = groups.get(machine).prefillTokensPerS();
                if (tokensPerS != null) {
                    prefillRates.put(machine, tokensPerS);
                }
            }
            return new SiteHardware(id, requireNonNullElse(disk, DiskSpec.UNLIMITED), bandwidthMbps, prefillRates);
        }

        /** Returns the group of each machine, by machine index. */
        public List<MachineGroup> listGroupsByMachine() {
            return machines.stream()
                    .flatMap(group -> Collections.nCopies(group.count(), group).stream())
                    .toList();
        }

        /** Returns the indexes of the machines in {@code rack}. */
        public List<Integer> listRackMachines(String rack) {
            List<MachineGroup> groups = listGroupsByMachine();
            String name = Machine.normalizeRack(rack);
            return IntStream.range(0, groups.size())
                    .filter(machine -> Objects.equals(name, groups.get(machine).rack()))
                    .boxed()
                    .toList();
        }

        public SitePolicy toPolicy() {
            return new SitePolicy(
                    highWatermark,
                    lowWatermark,
                    reservedFraction,
                    reservedPriority,
                    hostingFraction,
                    moveCooldownS,
                    returnsPerSecond,
                    null,
                    onOriginUnreachable,
                    cacheFraction,
                    warmModels,
                    servedOrigins,
                    originFractions,
                    disconnectTimeoutS,
                    maxDisconnectTimeoutS,
                    failoverWitnesses,
                    null);
        }

        public Site toSite(int processCount) {
            List<Machine> expanded = new ArrayList<>();
            for (MachineGroup group : machines) {
                for (int index = 0; index < group.count(); index++) {
                    expanded.add(new Machine(
                            expanded.size() % processCount,
                            group.acceleratorSlots(),
                            group.memoryMib(),
                            null,
                            group.devices(),
                            group.rack()));
                }
            }
            return new Site(id, requireNonNullElse(district, ""), uplinkMbps, expanded, toPolicy());
        }
    }

    /**
     * {@code count} identical machines.
     *
     * @param rack their failure domain
     * @param prefillTokensPerS the rate that all restores on one machine share; null if they do not compete
     */
    public record MachineGroup(
            int count,
            int acceleratorSlots,
            int memoryMib,
            @Nullable List<Device> devices,
            @Nullable String rack,
            @Nullable Double prefillTokensPerS) {
        public MachineGroup(int count, int acceleratorSlots, int memoryMib) {
            this(count, acceleratorSlots, memoryMib, null);
        }

        public MachineGroup(int count, int acceleratorSlots, int memoryMib, @Nullable List<Device> devices) {
            this(count, acceleratorSlots, memoryMib, devices, null, null);
        }

        public MachineGroup {
            if (devices != null) {
                devices = List.copyOf(devices);
                Device.checkList(devices, acceleratorSlots);
            }
            rack = Machine.normalizeRack(rack);
            checkDecimalRange("prefill_tokens_per_s", prefillTokensPerS, 1, ApiLimits.MAX_RESOURCE_AMOUNT);
            checkRange("count", count, 1, Site.MAX_MACHINE_COUNT);
            checkRange("accelerator_slots", acceleratorSlots, 0, ApiLimits.MAX_RESOURCE_AMOUNT);
            checkRange("memory_mib", memoryMib, 0, ApiLimits.MAX_RESOURCE_AMOUNT);
        }

        /** Returns machines of the same capacity. */
        public MachineGroup copyAs(int newCount, @Nullable String newRack, @Nullable Double newPrefillTokensPerS) {
            return new MachineGroup(newCount, acceleratorSlots, memoryMib, devices, newRack, newPrefillTokensPerS);
        }
    }

    /** An undirected link; {@code jitterMs} defaults to 0. */
    public record CityLink(
            String from, String to, double rttMs, @Nullable Double jitterMs) {
        public CityLink {
            var _ = createLink(from, to, rttMs, jitterMs);
        }

        Link toLink() {
            return createLink(from, to, rttMs, jitterMs);
        }

        static Link createLink(String from, String to, double rttMs, @Nullable Double jitterMs) {
            if (from.equals(to)) {
                throw new IllegalArgumentException("from and to must be different sites, got " + from + " twice");
            }
            return new Link(from, to, rttMs, requireNonNullElse(jitterMs, 0.0));
        }
    }
}
