package io.edgebid.install;

import static io.edgebid.api.ApiLimits.MAX_RESOURCE_AMOUNT;
import static io.edgebid.api.ApiLimits.checkDecimalRange;
import static io.edgebid.api.ApiLimits.checkDistrictSpellings;
import static io.edgebid.api.ApiLimits.checkName;
import static io.edgebid.api.ApiLimits.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.Hosts;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.VersionedFiles;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's description of a city, as written. See docs/inventory.md. */
public record Inventory(
        int version,
        @Nullable String name,
        @Nullable String user,
        @Nullable String installDirectory,
        @Nullable String configDirectory,
        @Nullable String dataDirectory,
        @Nullable SitePolicy policy,
        @Nullable ProcessExecutorConfig processExecutor,
        @Nullable Boolean simulateTasks,
        List<SiteEntry> sites) {
    static final int VERSION = 1;

    private static final Map<String, Double> DEFAULT_POLICY = Map.of("high_watermark", 0.9);

    public Inventory {
        checkPattern("user", user, "[A-Za-z_][\\w-]{0,30}", "a user name");
        checkDirectory("install_directory", installDirectory);
        checkDirectory("config_directory", configDirectory);
        checkDirectory("data_directory", dataDirectory);
        sites = List.copyOf(sites);
        checkRange("sites: the number of sites", sites.size(), 1, Directory.MAX_SITE_COUNT);
        Map<String, String> owners = new HashMap<>();
        for (int entryIndex = 0; entryIndex < sites.size(); entryIndex++) {
            checkSite("sites[" + entryIndex + "]", sites.get(entryIndex), policy, owners);
        }
        checkDistrictSpellings(sites.stream().map(SiteEntry::district).toList());
    }

    public static Inventory read(Path file) {
        Inventory inventory = VersionedFiles.read(file, Inventory.class, VERSION);
        VersionedFiles.validateContent(file, inventory::checkExecution);
        return inventory;
    }

    /** Not in the constructor, since a stored inventory that breaks these rules must still open. */
    private void checkExecution() {
        boolean simulated = Boolean.TRUE.equals(simulateTasks);
        checkPlaceholders("", processExecutor);
        for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
            SiteEntry site = sites.get(siteIndex);
            checkPlaceholders("sites[" + siteIndex + "].", site.processExecutor);
            for (int entryIndex = 0; entryIndex < site.machines.size(); entryIndex++) {
                Member member = new Member(this, site, site.machines.get(entryIndex));
                String path = "sites[" + siteIndex + "].machines[" + entryIndex + "]";
                checkPlaceholders(path + ".", member.machine.processExecutor);
                if (simulated && member.findProcessExecutor() != null) {
                    throw new IllegalArgumentException("simulate_tasks: must not be true, since machine "
                            + member.getName() + " has a process_executor");
                }
                if (!simulated && member.findProcessExecutor() == null) {
                    throw new IllegalArgumentException(path + ": machine "
                            + member.getName() + " has no process_executor, so it could start no task: give the city,"
                            + " site or machine one, or set simulate_tasks: true to only pretend that tasks run");
                }
            }
        }
    }

    private static void checkPlaceholders(String pathPrefix, @Nullable ProcessExecutorConfig executor) {
        try {
            if (executor != null) {
                executor.checkPlaceholders();
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(pathPrefix + e.getMessage(), e);
        }
    }

    /** Returns the machines that simulate tasks without {@code simulate_tasks}. Only a stored inventory can have some. */
    public List<String> listUndeclaredSimulators() {
        return listMembers().stream()
                .filter(member -> !Boolean.TRUE.equals(simulateTasks) && member.findProcessExecutor() == null)
                .map(Member::getName)
                .toList();
    }

    Path getDataRoot() {
        return Path.of(requireNonNullElse(dataDirectory, "/var/lib/edgebid")).normalize();
    }

    /** {@code owners} has the key path of each id and address so far. */
    private static void checkSite(
            String path, SiteEntry site, @Nullable SitePolicy cityPolicy, Map<String, String> owners) {
        // Ids become directory names, which may ignore letter case.
        checkUnique(path + ".id", "site id " + site.id.toLowerCase(Locale.ROOT), owners);
        for (int entryIndex = 0; entryIndex < site.machines.size(); entryIndex++) {
            String machinePath = path + ".machines[" + entryIndex + "]";
            MachineEntry machine = site.machines.get(entryIndex);
            NodeAddress address = machine.toAddress();
            checkUnique(machinePath + ".index", "machine " + new NodeId(site.id, machine.index), owners);
            checkUnique(machinePath + ".peer_port", "port " + address.peerPort() + " of " + address.host(), owners);
            checkUnique(machinePath + ".api_port", "port " + address.apiPort() + " of " + address.host(), owners);
        }
        try {
            var _ = site.resolvePolicy(cityPolicy);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    (site.policy == null ? "" : path + ".") + "policy: " + e.getMessage(), e);
        }
    }

    private static void checkUnique(String path, String value, Map<String, String> owners) {
        String owner = owners.putIfAbsent(value, path);
        if (owner != null) {
            throw new IllegalArgumentException(path + ": " + value + " is already used by " + owner);
        }
    }

    /** The pattern excludes every character that a systemd unit would interpret. */
    private static void checkDirectory(String field, @Nullable String value) {
        checkPattern(field, value, "/[\\w./+-]{1,255}", "an absolute path of letters, digits and ._+-");
    }

    private static void checkPattern(String field, @Nullable String value, String pattern, String expected) {
        if (value != null && !value.matches(pattern)) {
            throw new IllegalArgumentException(field + " must be " + expected + ", got " + Json.toText(value));
        }
    }

    /** Returns every machine, by site in file order and then by index. */
    public List<Member> listMembers() {
        return sites.stream().flatMap(site -> listMembers(site).stream()).toList();
    }

    List<Member> listMembers(SiteEntry site) {
        return site.machines.stream()
                .sorted(Comparator.comparingInt(MachineEntry::index))
                .map(machine -> new Member(this, site, machine))
                .toList();
    }

    /** One site. */
    public record SiteEntry(
            String id,
            @Nullable String district,
            @Nullable Double latitude,
            @Nullable Double longitude,
            int uplinkMbps,
            @Nullable SitePolicy policy,
            @Nullable ProcessExecutorConfig processExecutor,
            List<MachineEntry> machines) {
        public SiteEntry {
            checkPattern(
                    "id", id, "\\p{Alnum}[\\w.-]{0,63}", "1 to 64 ASCII letters, digits and, after the first, ._-");
            if (district != null) {
                checkName("district", district);
            }
            checkDecimalRange("latitude", latitude, -90, 90);
            checkDecimalRange("longitude", longitude, -180, 180);
            checkRange("uplink_mbps", uplinkMbps, 0, MAX_RESOURCE_AMOUNT);
            machines = List.copyOf(machines);
            checkRange("machines: the number of machines", machines.size(), 1, Site.MAX_MACHINE_COUNT);
        }

        /** Takes each key from the site, else from the city, else from the defaults. */
        SitePolicy resolvePolicy(@Nullable SitePolicy cityPolicy) {
            var inherited = Json.mergeObjects(DEFAULT_POLICY, requireNonNullElse(cityPolicy, SitePolicy.NONE));
            var keys = Json.mergeObjects(inherited, requireNonNullElse(policy, SitePolicy.NONE));
            keys.put("low_watermark", Json.extractObject(keys, SitePolicy.class).findLowWatermark());
            return Json.extractObject(keys, SitePolicy.class);
        }
    }

    /** One machine. Its {@code index} is explicit, so that removing another machine does not change it. */
    public record MachineEntry(
            int index,
            String host,
            int acceleratorSlots,
            int memoryMib,
            @Nullable Integer peerPort,
            @Nullable Integer apiPort,
            @Nullable String listenHost,
            @Nullable String configDirectory,
            @Nullable ProcessExecutorConfig processExecutor) {
        private static final int DEFAULT_API_PORT = 7400;
        private static final int DEFAULT_PEER_PORT = 7401;

        public MachineEntry {
            checkRange("index", index, 0, Site.MAX_MACHINE_COUNT - 1);
            checkRange("accelerator_slots", acceleratorSlots, 0, MAX_RESOURCE_AMOUNT);
            checkRange("memory_mib", memoryMib, 0, MAX_RESOURCE_AMOUNT);
            checkDirectory("config_directory", configDirectory);
            host = host.toLowerCase(Locale.ROOT);
            var _ = createAddress(host, listenHost, peerPort, apiPort);
        }

        public NodeAddress toAddress() {
            return createAddress(host, listenHost, peerPort, apiPort);
        }

        /** The wildcard also works behind NAT, and where a host resolves its own name to loopback. */
        private static NodeAddress createAddress(
                String host, @Nullable String listenHost, @Nullable Integer peerPort, @Nullable Integer apiPort) {
            String wildcard = host.contains(":") ? "::" : "0.0.0.0";
            return new NodeAddress(
                    host,
                    requireNonNullElse(listenHost, Hosts.isLoopback(host) ? host : wildcard),
                    requireNonNullElse(peerPort, DEFAULT_PEER_PORT),
                    requireNonNullElse(apiPort, DEFAULT_API_PORT));
        }
    }

    /** A machine with the site and city whose settings it inherits. */
    public record Member(Inventory city, SiteEntry site, MachineEntry machine) {
        public NodeId getId() {
            return new NodeId(site.id, machine.index);
        }

        public String getName() {
            return NodeFiles.formatName(getId());
        }

        String getUser() {
            return requireNonNullElse(city.user, "edgebid");
        }

        Path getInstallDirectory() {
            return Path.of(requireNonNullElse(city.installDirectory, "/opt/edgebid"));
        }

        Path getConfigDirectory() {
            return Path.of(requireNonNullElse(
                    machine.configDirectory, requireNonNullElse(city.configDirectory, "/etc/edgebid")));
        }

        /** A subdirectory, so that a host can run several machines or be reused for another. */
        Path getDataDirectory() {
            return city.getDataRoot().resolve(getName());
        }

        @Nullable
        ProcessExecutorConfig findProcessExecutor() {
            return Stream.of(machine.processExecutor, site.processExecutor, city.processExecutor)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
    }
}
