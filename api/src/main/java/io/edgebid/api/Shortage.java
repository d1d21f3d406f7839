package io.edgebid.api;

import java.util.Map;

/**
 * A resource of which a site has less than a task requires, by the site's last report.
 *
 * @param scope what has only {@code available}: the site's {@code best_machine}, the {@code site}, or its {@code policy}
 */
public record Shortage(String resource, long required, long available, String unit, String scope) {
    private static final Map<String, String> UNITS_BY_RESOURCE =
            Map.of("accelerator_slots", "slots", "memory", "MiB", "device_memory", "MiB", "uplink", "Mbit/s");

    /** {@code reason} is why the site declined. */
    public static Shortage of(String reason, String resource, long required, long available) {
        boolean physical = UNITS_BY_RESOURCE.containsKey(reason) || reason.equals("held");
        String physicalScope = resource.equals("uplink") ? "site" : "best_machine";
        return new Shortage(
                resource,
                required,
                available,
                UNITS_BY_RESOURCE.getOrDefault(resource, ""),
                physical ? physicalScope : "policy");
    }
}
