package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A site as its leader sees it.
 *
 * @param leader the lowest machine index of the leading process
 * @param policy the values that are set, by their keys in the directory file
 * @param originFractions the most that an origin, or {@code *} for any other, may take; 0 if it is not served
 * @param failureTolerance how many more voters may crash before the site loses its quorum
 * @param rackTolerance the same for whole racks, where a machine without one counts as a rack; null before release 0.6.0
 * @param failingTaskCount this origin's tasks that have not been ready since an execution failed
 * @param unreachableTaskCount this origin's tasks whose host it cannot reach
 * @param delayedMoveCount acknowledged moves that a fault is delaying
 * @param onOriginUnreachable the default of the tasks submitted here; null for a value of a later release
 * @param failoverTables those of which it is the home or a witness; null if there are none
 */
public record SiteStatus(
        String id,
        int leader,
        Amounts capacity,
        Amounts committed,
        Amounts held,
        List<Integer> voters,
        int failureTolerance,
        @Nullable Integer rackTolerance,
        int machineCount,
        int availableMachineCount,
        int pendingTaskCount,
        @JsonProperty(defaultValue = "0") int failingTaskCount,
        @JsonProperty(defaultValue = "0") int unreachableTaskCount,
        @JsonProperty(defaultValue = "0") int delayedMoveCount,
        @JsonProperty(defaultValue = "0") int quarantinedMachineCount,
        @JsonProperty(defaultValue = "0") int quarantinedSlotCount,
        boolean shedding,
        boolean draining,
        List<Integer> drainingMachines,
        @Nullable String district,
        Map<String, Double> policy,
        @Nullable Map<String, Double> originFractions,

        @JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL) @Nullable
        OnOriginUnreachable onOriginUnreachable,

        @Nullable List<FailoverTable> failoverTables) {
    /**
     * The site's part in the failover tasks of {@code origin}. Both counts are 0 unless it acts for them.
     *
     * @param home it is that origin, or has inherited the tasks
     * @param witnessCount the witnesses that are reachable and have a vote. The tasks stop with fewer than two
     */
    public record FailoverTable(String origin, boolean home, boolean acting, int witnessCount, int pendingTaskCount) {}

    /** An amount of each resource. */
    public record Amounts(long acceleratorSlots, long memoryMib, long uplinkMbps) {}
}
