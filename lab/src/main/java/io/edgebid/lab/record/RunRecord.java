package io.edgebid.lab.record;

import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.recorder.MessageCountLine;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Everything that one run recorded. The collections are not copied.
 *
 * @param executionLogs one for each process lifetime
 * @param ledgers by site, each from {@link #mergeReplicas}
 * @param messageCounts by site, in any order; empty if messages were not counted
 */
public record RunRecord(
        City city,
        RunMetadata metadata,
        List<HistoryLine> history,
        List<List<ExecutionLine>> executionLogs,
        Map<String, List<LedgerLine>> ledgers,
        Map<String, List<MessageCountLine>> messageCounts) {

    /**
     * Returns each change that a site's replicas applied once, in log order, with its earliest time. Different changes
     * at one index all stay, so that the checker sees the divergence.
     */
    public static List<LedgerLine> mergeReplicas(Collection<LedgerLine> replicaLines) {
        List<LedgerLine> sortedLines = new ArrayList<>(replicaLines);
        sortedLines.sort(Comparator.comparingLong(LedgerLine::logIndex).thenComparingLong(LedgerLine::timeUs));
        Map<LedgerLine, LedgerLine> earliestByChange = new LinkedHashMap<>();
        for (LedgerLine line : sortedLines) {
            earliestByChange.putIfAbsent(clearTime(line), line);
        }
        return List.copyOf(earliestByChange.values());
    }

    /** Returns when the first timed event was due. */
    public OptionalLong findStartUs() {
        return history.stream()
                .filter(line -> line.event().atMs() != null)
                .mapToLong(HistoryLine::scheduledUs)
                .min();
    }

    public long computeEndUs() {
        return metadata.endUs() != null ? metadata.endUs() : computeSettledUs(history);
    }

    /** See {@link RunMetadata#withSettlingTime}. */
    public RunRecord withSettlingTime() {
        return new RunRecord(city, metadata.withSettlingTime(history), history, executionLogs, ledgers, messageCounts);
    }

    static long computeSettledUs(List<HistoryLine> history) {
        return history.stream().mapToLong(HistoryLine::scheduledUs).max().orElse(0) + Scenario.SETTLING_TIME_US;
    }

    private static LedgerLine clearTime(LedgerLine line) {
        return new LedgerLine(
                0,
                line.logIndex(),
                line.event(),
                line.id(),
                line.task(),
                line.origin(),
                line.machine(),
                line.acceleratorSlots(),
                line.memoryMib(),
                line.uplinkMbps(),
                line.cause(),
                line.devices(),
                line.server(),
                line.deviceMemory());
    }
}
