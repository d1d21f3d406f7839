package io.edgebid.lab.record;

import io.edgebid.lab.scenario.City.CitySite;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code run.json}.
 *
 * <p>A quorum outage counts only if more processes than the site tolerates were down or cut off in the 5 s up to its start, or one
 * process and the quorum itself. It ends at most 5 s after the last repair of the site.
 *
 * <p>A redeclaration has the new capacity of a site, and when each node loaded it. Until 2 s after its last node did
 * so, not counting quorum outages, an admission must fit either capacity. Afterwards a task may keep what it has, but
 * no change may add to an excess.
 *
 * @param clockErrorUs the bound on the difference between any two hosts' clocks; 0 on one host
 * @param endUs when the run ended, before any node was stopped; null for 10 s after the last event
 * @param settledUs 10 s after the last event, if the run then waited for its tasks to become ready
 * @param quorumOutages as the simulator observed them, in order for each site; null to infer them from the history
 * @param redeclarations at most one for each site
 * @param maxStopUs the longest time that an execution may take to stop; null if each stops at once
 * @param stopUsByTask the longest stop that each task was given, if any; null if only {@code maxStopUs} is known
 * @param largeCheckpointTasks the ids of the tasks that have had a checkpoint over 4,096 bytes; null if none
 * @param simulatedTasks true if no machine runs tasks as processes; null if unknown
 */
public record RunMetadata(
        int processCount,
        long clockErrorUs,
        @Nullable Long endUs,
        @Nullable Long settledUs,
        @Nullable List<QuorumOutage> quorumOutages,
        @Nullable List<Redeclaration> redeclarations,
        @Nullable Long maxStopUs,
        @Nullable Map<String, Long> stopUsByTask,
        @Nullable List<String> largeCheckpointTasks,
        @Nullable Boolean simulatedTasks) {
    public RunMetadata {
        if (processCount < 0 || clockErrorUs < 0) {
            throw new IllegalArgumentException("process_count and clock_error_us must not be negative, got "
                    + processCount + " and " + clockErrorUs);
        }
    }

    public RunMetadata(int processCount, long clockErrorUs, @Nullable Long endUs) {
        this(processCount, clockErrorUs, endUs, null, null, null, null, null, null, null);
    }

    /** Returns the metadata of a replay with this {@code history}, which may have lasted longer than its settling time. */
    public RunMetadata withSettlingTime(List<HistoryLine> history) {
        return new RunMetadata(
                processCount,
                clockErrorUs,
                endUs,
                RunRecord.computeSettledUs(history),
                quorumOutages,
                redeclarations,
                maxStopUs,
                stopUsByTask,
                largeCheckpointTasks,
                simulatedTasks);
    }

    /**
     * A time during which faults left {@code site} without a quorum of its voters.
     *
     * @param leaderEndUs until when a leader still ran and took decisions, which may commit after the outage
     */
    public record QuorumOutage(String site, long startUs, long leaderEndUs, long endUs) {}

    /**
     * A new capacity of {@code site}, which the city's nodes loaded one after another from {@code startUs}.
     *
     * @param reloadTimesUs by site, when each node did so, in order
     */
    public record Redeclaration(CitySite site, long startUs, Map<String, List<Long>> reloadTimesUs) {
        public List<Long> listReloadTimesUs(String siteId) {
            return reloadTimesUs.getOrDefault(siteId, List.of());
        }

        /** Returns when the last node of {@code site} itself reloaded. */
        public long computeEndUs() {
            return listReloadTimesUs(site.id()).stream().reduce(startUs, Math::max);
        }
    }
}
