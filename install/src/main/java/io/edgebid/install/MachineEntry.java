package io.edgebid.install;

import static io.edgebid.api.ApiLimits.checkRange;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.Hosts;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.Device;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One machine of an inventory as written, or {@code count} of them with consecutive indexes. The {@code index} is
 * explicit, so that removing another machine does not change it.
 */
public record MachineEntry(
        int index,
        @Nullable Integer count,
        @Nullable String type,
        @Nullable String host,
        @Nullable String rack,
        @Nullable Integer acceleratorSlots,
        @Nullable List<Device> devices,
        @Nullable Integer memoryMib,
        @Nullable Integer peerPort,
        @Nullable Integer apiPort,
        @Nullable String listenHost,
        @Nullable String configDirectory,
        @Nullable ProcessExecutorConfig processExecutor) {
    private static final int DEFAULT_API_PORT = 7400;
    private static final int DEFAULT_PEER_PORT = 7401;

    public MachineEntry {
        checkRange("index", index, 0, Site.MAX_MACHINE_COUNT - 1);
        checkRange("count", requireNonNullElse(count, 1), 1, Site.MAX_MACHINE_COUNT - index);
        Inventory.checkDirectory("config_directory", configDirectory);
        host = normalizeHost(host);
        rack = Machine.normalizeRack(rack);
        var _ = new MachineType(acceleratorSlots, devices, memoryMib, processExecutor);
    }

    /** Checks the placeholders of a host. The name itself can be checked only once they are replaced. */
    static @Nullable String normalizeHost(@Nullable String host) {
        String normalized = host == null ? null : host.toLowerCase(Locale.ROOT);
        if (normalized != null && expandHost(normalized, "", 0).matches("(?s).*[{}].*")) {
            throw new IllegalArgumentException(
                    "host may have only the placeholders {site} and {index}, got " + Json.toText(normalized));
        }
        return normalized;
    }

    /** Returns an empty type for a null {@code name}, and throws {@link IllegalArgumentException} for an unknown one. */
    static MachineType findType(String field, @Nullable String name, Map<String, MachineType> types) {
        if (name == null) {
            return MachineType.NONE;
        }
        List<String> matches = types.containsKey(name)
                ? List.of(name)
                : types.keySet().stream().filter(name::equalsIgnoreCase).toList();
        if (matches.size() != 1) {
            throw new IllegalArgumentException(
                    field + " must be one of the machine_types " + types.keySet() + ", got " + Json.toText(name));
        }
        return requireNonNull(types.get(matches.getFirst()));
    }

    int countMachines() {
        return requireNonNullElse(count, 1);
    }

    /** Returns its machines, with what they inherit from their type and their site. */
    List<MachineConfig> resolveMachines(Inventory.SiteEntry site, Map<String, MachineType> types) {
        MachineType hardware = new MachineType(acceleratorSlots, devices, memoryMib, processExecutor)
                .inheritFrom(findType("type", type == null ? site.machineType() : type, types));
        String hostPattern = host == null ? site.host() : host;
        if (hostPattern == null) {
            throw new IllegalArgumentException(
                    "host: required key is missing: set it here, in the site or in site_defaults");
        }
        if (countMachines() > 1 && !hostPattern.contains("{index}")) {
            throw new IllegalArgumentException(
                    "host must have {index}, since count is " + count + ", got " + Json.toText(hostPattern));
        }
        return IntStream.range(index, index + countMachines())
                .mapToObj(machine -> new MachineConfig(
                        hardware.toMachine(machine).withRack(rack),
                        createAddress(expandHost(hostPattern, site.id(), machine)),
                        configDirectory,
                        hardware.processExecutor()))
                .toList();
    }

    private static String expandHost(String pattern, String siteId, int index) {
        return pattern.replace("{site}", siteId.toLowerCase(Locale.ROOT)).replace("{index}", Integer.toString(index));
    }

    /** The wildcard also works behind NAT, and where a host resolves its own name to loopback. */
    private NodeAddress createAddress(String hostName) {
        String wildcard = hostName.contains(":") ? "::" : "0.0.0.0";
        return new NodeAddress(
                hostName,
                requireNonNullElse(listenHost, Hosts.isLoopback(hostName) ? hostName : wildcard),
                requireNonNullElse(peerPort, DEFAULT_PEER_PORT),
                requireNonNullElse(apiPort, DEFAULT_API_PORT));
    }
}
