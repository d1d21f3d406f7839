package io.edgebid.lab.report;

import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * The task-seconds, from the first timed event to the run's end, in which a task that was to run was not ready.
 *
 * @param planned after a stop for a move
 * @param unplanned after any other stop, and from the last recorded work of a task that was killed or paused
 * @param starting from when a placed submission was due until its task was first ready
 */
public record LostService(double planned, double unplanned, double starting) {
    static LostService measure(RunIndex run, Interval measured) {
        long plannedUs = 0;
        long unplannedUs = 0;
        long startingUs = 0;
        for (TaskTimeline task : run.getTasks()) {
            Interval expected = new Interval(measured.startUs(), Math.min(measured.endUs(), findTaskEndUs(task)));
            for (Execution execution : task.executions()) {
                if (execution.wasReady() && !run.isRunningAtEnd(execution)) {
                    long readyUs = findReadyUs(task, execution.startUs() + 1);
                    long lostUs = measureOverlapUs(new Interval(execution.endUs(), readyUs), expected);
                    plannedUs += execution.stopReason() == Reason.SUSPENDED ? lostUs : 0;
                    unplannedUs += execution.stopReason() == Reason.SUSPENDED ? 0 : lostUs;
                }
            }
            for (HistoryLine request : task.requests()) {
                if (request.event() instanceof Submit && request.answer().isPlaced()) {
                    startingUs += measureOverlapUs(new Interval(request.scheduledUs(), findReadyUs(task, 0)), expected);
                }
            }
        }
        return new LostService(plannedUs / 1e6, unplannedUs / 1e6, startingUs / 1e6);
    }

    /** Returns when it completed, or when a cancel that was not refused was due. */
    private static long findTaskEndUs(TaskTimeline task) {
        return LongStream.concat(
                        task.executions().stream()
                                .filter(Execution::hasCompleted)
                                .mapToLong(Execution::endUs),
                        task.requests().stream()
                                .filter(line -> line.event() instanceof Cancel
                                        && !line.answer().isRefused())
                                .mapToLong(HistoryLine::scheduledUs))
                .reduce(Interval.NEVER, Math::min);
    }

    private static long findReadyUs(TaskTimeline task, long minStartUs) {
        return task.executions().stream()
                .filter(execution -> execution.startUs() >= minStartUs)
                .mapToLong(Execution::readyUs)
                .reduce(Interval.NEVER, Math::min);
    }

    private static long measureOverlapUs(Interval first, Interval second) {
        return Math.max(0, Math.min(first.endUs(), second.endUs()) - Math.max(first.startUs(), second.startUs()));
    }

    String formatSummary() {
        return String.format(
                Locale.ROOT,
                "%.1f task-seconds in moves, %.1f after other stops, %.1f before a first result",
                planned,
                unplanned,
                starting);
    }
}
