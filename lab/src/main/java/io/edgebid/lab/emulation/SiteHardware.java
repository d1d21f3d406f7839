package io.edgebid.lab.emulation;

import io.edgebid.node.executor.SimulatedExecutor;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a scenario says about a site that its nodes are not told.
 *
 * @param bandwidthMbps null for no limit
 * @param prefillRatesByMachine in tokens a second, for the machines that have one
 */
public record SiteHardware(
        String site, DiskSpec disk, @Nullable Double bandwidthMbps, Map<Integer, Double> prefillRatesByMachine) {
    static SiteHardware createUnlimited(String site) {
        return new SiteHardware(site, DiskSpec.UNLIMITED, null, Map.of());
    }

    /** {@code executor} runs the tasks of {@code machines}. */
    public void applyPrefillRates(SimulatedExecutor executor, List<Integer> machines) {
        for (int machine : machines) {
            Double tokensPerS = prefillRatesByMachine.get(machine);
            if (tokensPerS != null) {
                executor.setPrefillRate(machine, tokensPerS);
            }
        }
    }
}
