package io.edgebid.install;

import static io.edgebid.api.ApiLimits.MAX_RESOURCE_AMOUNT;
import static io.edgebid.api.ApiLimits.checkDecimalRange;
import static io.edgebid.api.ApiLimits.checkDistrictSpellings;
import static io.edgebid.api.ApiLimits.checkName;
import static io.edgebid.api.ApiLimits.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.Json;
import io.edgebid.api.json.VersionedFiles;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.FailoverTable;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's description of a city, as written but with {@code site_defaults} applied. See docs/inventory.md. */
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
        @Nullable Map<String, MachineType> machineTypes,
        @Nullable SiteDefaults siteDefaults,
        List<SiteEntry> sites) {
    static final int VERSION = 1;

    /** A few lines can describe millions. The secrets of this many fit in a file that can be read again. */
    private static final int MAX_MACHINE_COUNT = 100_000;

    private static final Map<String, Double> DEFAULT_POLICY = Map.of("high_watermark", 0.9);

    /** As an absent key, an empty one of these would silently lift a restriction or describe other machines. */
    private static final Set<String> NON_NULL_KEYS = Set.of(
            "inherited_origins", "served_origins", "origin_fractions", "devices", "count", "type", "machine_type");

    public Inventory {
        checkPattern("user", user, "[A-Za-z_][\\w-]{0,30}", "a user name");
        checkDirectory("install_directory", installDirectory);
        checkDirectory("config_directory", configDirectory);
        checkDirectory("data_directory", dataDirectory);
        checkRange("sites: the number of sites", sites.size(), 1, Directory.MAX_SITE_COUNT);
        Map<String, MachineType> types = requireNonNullElse(machineTypes, Map.of());
        SiteDefaults defaults = requireNonNullElse(siteDefaults, SiteDefaults.NONE);
        var _ = MachineEntry.findType("site_defaults.machine_type", defaults.machineType, types);
        sites = sites.stream().map(site -> site.inheritFrom(defaults)).toList();
        checkRange(
                "sites: the number of machines",
                sites.stream().mapToInt(SiteEntry::countMachines).sum(),
                0,
                MAX_MACHINE_COUNT);
        Map<String, String> owners = new HashMap<>();
        for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
            checkSite(siteIndex, sites.get(siteIndex), policy, owners);
            checkMachines(siteIndex, sites.get(siteIndex), defaults, types, owners);
        }
        checkDistrictSpellings(sites.stream().map(SiteEntry::district).toList());
        checkNamedOrigins(sites, policy);
    }

    /** A misspelled id would shut its site out, or lift its cap. */
    private static void checkNamedOrigins(List<SiteEntry> sites, @Nullable SitePolicy cityPolicy) {
        Set<String> siteIds = sites.stream().map(SiteEntry::id).collect(Collectors.toCollection(HashSet::new));
        List<FailoverTable> tables = listFailoverTables(sites, cityPolicy);
        FailoverLayout.checkTables(tables, siteIds);
        tables.forEach(table -> siteIds.add(table.origin()));
        for (SiteEntry site : sites) {
            for (String origin : site.resolvePolicy(cityPolicy).listNamedOrigins()) {
                if (!siteIds.contains(origin)) {
                    throw new IllegalArgumentException("policy of site " + site.id()
                            + ": served_origins and origin_fractions must name sites of the city, got "
                            + Json.toText(origin));
                }
            }
        }
    }

    List<FailoverTable> listFailoverTables() {
        return listFailoverTables(sites, policy);
    }

    private static List<FailoverTable> listFailoverTables(List<SiteEntry> sites, @Nullable SitePolicy cityPolicy) {
        return sites.stream()
                .flatMap(site -> site.resolvePolicy(cityPolicy).listFailoverTables(site.id()).stream())
                .toList();
    }

    public static Inventory read(Path file) {
        Inventory inventory = VersionedFiles.read(file, Inventory.class, VERSION);
        VersionedFiles.rejectNullValues(file, NON_NULL_KEYS::contains);
        VersionedFiles.validateContent(file, inventory::checkExecution);
        VersionedFiles.validateContent(file, new FailoverLayout(inventory)::checkDistricts);
        return inventory;
    }

    /** Not in the constructor, since a stored inventory that breaks these rules must still open. */
    private void checkExecution() {
        boolean simulated = Boolean.TRUE.equals(simulateTasks);
        checkPlaceholders("", processExecutor);
        getTypes()
                .forEach((typeName, type) ->
                        checkPlaceholders("machine_types." + typeName + ".", type.processExecutor()));
        for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
            SiteEntry site = sites.get(siteIndex);
            checkPlaceholders("sites[" + siteIndex + "].", site.processExecutor);
            for (int entryIndex = 0; entryIndex < site.listEntries().size(); entryIndex++) {
                MachineEntry entry = site.listEntries().get(entryIndex);
                Member member = new Member(
                        this, site, entry.resolveMachines(site, getTypes()).getFirst());
                String path = formatEntryPath(
                        siteIndex, site, requireNonNullElse(siteDefaults, SiteDefaults.NONE), entryIndex);
                checkPlaceholders(path + ".", entry.processExecutor());
                if (simulated && member.findProcessExecutor() != null) {
                    throw new IllegalArgumentException("simulate_tasks: must not be true, since machine "
                            + member.getName() + " has a process_executor");
                }
                if (!simulated && member.findProcessExecutor() == null) {
                    throw new IllegalArgumentException(path + ": machine "
                            + member.getName() + " has no process_executor, so it could start no task: give the city,"
                            + " site, type or machine one, or set simulate_tasks: true to only pretend that tasks run");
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

    private Map<String, MachineType> getTypes() {
        return requireNonNullElse(machineTypes, Map.of());
    }

    private static String formatEntryPath(int siteIndex, SiteEntry site, SiteDefaults defaults, int entryIndex) {
        String owner = site.listEntries().equals(defaults.machines) ? "site_defaults" : "sites[" + siteIndex + "]";
        return owner + ".machines[" + entryIndex + "]";
    }

    /** {@code owners} has the key path of each id and address so far. */
    private static void checkMachines(
            int siteIndex,
            SiteEntry site,
            SiteDefaults defaults,
            Map<String, MachineType> types,
            Map<String, String> owners) {
        var _ = MachineEntry.findType("sites[" + siteIndex + "].machine_type", site.machineType, types);
        for (int entryIndex = 0; entryIndex < site.listEntries().size(); entryIndex++) {
            String path = formatEntryPath(siteIndex, site, defaults, entryIndex);
            List<MachineConfig> machines;
            try {
                machines = site.listEntries().get(entryIndex).resolveMachines(site, types);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(path + ": " + e.getMessage() + " (site " + site.id + ")", e);
            }
            for (MachineConfig machine : machines) {
                NodeAddress address = machine.address();
                checkUnique(path + ".index", "machine " + new NodeId(site.id, machine.index()), owners);
                checkUnique(path + ".peer_port", "port " + address.peerPort() + " of " + address.host(), owners);
                checkUnique(path + ".api_port", "port " + address.apiPort() + " of " + address.host(), owners);
            }
        }
    }

    private static void checkSite(
            int siteIndex, SiteEntry site, @Nullable SitePolicy cityPolicy, Map<String, String> owners) {
        String path = "sites[" + siteIndex + "]";
        // Ids become directory names, which may ignore letter case.
        checkUnique(path + ".id", "site id " + site.id.toLowerCase(Locale.ROOT), owners);
        if (site.uplinkMbps == null || site.machines == null) {
            throw new IllegalArgumentException(path + (site.uplinkMbps == null ? ".uplink_mbps" : ".machines")
                    + ": required key is missing: set it here or in site_defaults");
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
    static void checkDirectory(String field, @Nullable String value) {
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

    public List<Member> listMembers(SiteEntry site) {
        return site.listEntries().stream()
                .flatMap(entry -> entry.resolveMachines(site, getTypes()).stream())
                .sorted(Comparator.comparingInt(MachineConfig::index))
                .map(machine -> new Member(this, site, machine))
                .toList();
    }

    /** The keys that a site has unless it sets them itself. */
    public record SiteDefaults(
            @Nullable String district,
            @Nullable Integer uplinkMbps,
            @Nullable String machineType,
            @Nullable String host,
            @Nullable List<MachineEntry> machines) {
        static final SiteDefaults NONE = new SiteDefaults(null, null, null, null, null);

        public SiteDefaults {
            if (district != null) {
                checkName("district", district);
            }
            checkRange("uplink_mbps", requireNonNullElse(uplinkMbps, 0), 0, MAX_RESOURCE_AMOUNT);
            host = MachineEntry.normalizeHost(host);
            if (machines != null) {
                machines = List.copyOf(machines);
                int machineCount =
                        machines.stream().mapToInt(MachineEntry::countMachines).sum();
                checkRange("machines: the number of machines", machineCount, 1, Site.MAX_MACHINE_COUNT);
            }
        }
    }

    /**
     * One site. In an {@link Inventory}, {@code uplinkMbps} and {@code machines} are never null.
     *
     * @param machineType with {@code host}, what its machines have unless they set their own
     */
    public record SiteEntry(
            String id,
            @Nullable String district,
            @Nullable Double latitude,
            @Nullable Double longitude,
            @Nullable Integer uplinkMbps,
            @Nullable SitePolicy policy,
            @Nullable ProcessExecutorConfig processExecutor,
            @Nullable String machineType,
            @Nullable String host,
            @Nullable List<MachineEntry> machines) {
        public SiteEntry {
            checkPattern(
                    "id", id, "\\p{Alnum}[\\w.-]{0,63}", "1 to 64 ASCII letters, digits and, after the first, ._-");
            checkDecimalRange("latitude", latitude, -90, 90);
            checkDecimalRange("longitude", longitude, -180, 180);
            SiteDefaults checked = new SiteDefaults(district, uplinkMbps, machineType, host, machines);
            host = checked.host;
            machines = checked.machines;
        }

        private List<MachineEntry> listEntries() {
            return requireNonNullElse(machines, List.of());
        }

        private int countMachines() {
            return listEntries().stream().mapToInt(MachineEntry::countMachines).sum();
        }

        private SiteEntry inheritFrom(SiteDefaults defaults) {
            return new SiteEntry(
                    id,
                    district == null ? defaults.district : district,
                    latitude,
                    longitude,
                    uplinkMbps == null ? defaults.uplinkMbps : uplinkMbps,
                    policy,
                    processExecutor,
                    machineType == null ? defaults.machineType : machineType,
                    host == null ? defaults.host : host,
                    machines == null ? defaults.machines : machines);
        }

        /** Takes each key from the site, else from the city, else from the defaults. */
        SitePolicy resolvePolicy(@Nullable SitePolicy cityPolicy) {
            var inherited = Json.mergeObjects(DEFAULT_POLICY, requireNonNullElse(cityPolicy, SitePolicy.NONE));
            var keys = Json.mergeObjects(inherited, requireNonNullElse(policy, SitePolicy.NONE));
            keys.put("low_watermark", Json.extractObject(keys, SitePolicy.class).findLowWatermark());
            return Json.extractObject(keys, SitePolicy.class);
        }
    }

    /** A machine with the site and city whose settings it inherits. */
    public record Member(Inventory city, SiteEntry site, MachineConfig machine) {
        public NodeId getId() {
            return new NodeId(site.id, machine.index());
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
                    machine.configDirectory(), requireNonNullElse(city.configDirectory, "/etc/edgebid")));
        }

        /** A subdirectory, so that a host can run several machines or be reused for another. */
        Path getDataDirectory() {
            return city.getDataRoot().resolve(getName());
        }

        @Nullable
        ProcessExecutorConfig findProcessExecutor() {
            return Stream.of(machine.processExecutor(), site.processExecutor, city.processExecutor)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
    }
}
