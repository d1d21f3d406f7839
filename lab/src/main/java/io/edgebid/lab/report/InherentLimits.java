package io.edgebid.lab.report;

import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.TaskRequest;
import java.util.List;

/**
 * How often a run met the cases that no protocol avoids. Answers without a quorum are the report's unknown count.
 *
 * @param stoppedByFaultCount executions after which the task ran nowhere until a lease was over
 * @param blockedHandoverCount handovers that kept a task suspended for over 1 s during an outage
 * @param notStartedCount placements answered with {@code started: false}
 * @param redirectedPlacementCount those of them that a fault kept from ever starting at the host in the answer
 * @param waitedForHostSiteCount tasks of a lost host site that did not run again before it returned
 * @param notRunningAtEndCount acknowledged tasks that are not running at the end, excused or not
 */
public record InherentLimits(
        long stoppedByFaultCount,
        long blockedHandoverCount,
        long notStartedCount,
        long redirectedPlacementCount,
        long waitedForHostSiteCount,
        long rerunAfterCompletionCount,
        long notRunningAtEndCount) {
    static InherentLimits countCases(RunIndex run, List<PlacementRequest> requests, List<Downtime> downtimes) {
        List<HistoryLine> notStarted = requests.stream()
                .map(PlacementRequest::line)
                .filter(line -> line.answer().isPlaced()
                        && Boolean.FALSE.equals(line.answer().started()))
                .toList();
        long blockedCount = Downtime.countCause(downtimes, Downtime.Cause.BLOCKED_HANDOVER);
        return new InherentLimits(
                downtimes.size() - blockedCount - Downtime.countCause(downtimes, Downtime.Cause.UNEXPLAINED),
                blockedCount,
                notStarted.size(),
                notStarted.stream()
                        .filter(line -> line.event() instanceof TaskRequest request
                                && run.getTask(request.task())
                                        .findExecutionAtHost(line, run.getClockErrorUs())
                                        .isEmpty())
                        .count(),
                downtimes.stream()
                        .filter(downtime ->
                                downtime.cause() == Downtime.Cause.HOST_SITE_LOSS && downtime.lastsUntilRepair())
                        .count(),
                run.getTasks().stream()
                        .flatMap(task -> task.executions().reversed().stream().skip(1))
                        .filter(execution -> execution.stopReason() == Reason.COMPLETED)
                        .count(),
                run.getTasks().stream().filter(run::isMissingAtEnd).count());
    }
}
