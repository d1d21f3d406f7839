package io.edgebid.lab.report;

import static java.util.Objects.requireNonNull;

import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.Move;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.report.Breakdown.Sample;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Measures how long tasks produce no results, and how soon their sources are relieved. */
final class ServiceTimes {
    private final RunIndex run;
    private final List<Sample> serviceGaps = new ArrayList<>();
    private final List<Sample> sourceReleases = new ArrayList<>();
    private final List<Sample> timesToReady = new ArrayList<>();
    private int forcedCutoverCount;
    private int startedCount;
    private int warmCount;

    ServiceTimes(RunIndex run, List<PlacementRequest> requests) {
        this.run = run;
        for (TaskTimeline task : run.getTasks()) {
            Submit submit = task.findSubmit();
            for (int index = 1; submit != null && index < task.executions().size(); index++) {
                measureGap(
                        task,
                        submit,
                        task.executions().get(index - 1),
                        task.executions().get(index));
            }
        }
        for (PlacementRequest request : requests) {
            if (request.getAnswer().isPlaced() && request.task() != null) {
                measurePlacement(request.line(), request.task(), request.isOffload());
            }
        }
    }

    private void measureGap(TaskTimeline task, Submit submit, Execution source, Execution target) {
        if (source.stopReason() != Reason.SUSPENDED || !source.wasReady() || source.stopUs() > run.getEndUs()) {
            return;
        }
        String op = Objects.toString(Move.findCause(task, source, target, run.getClockErrorUs()), "unspecified");
        addSample(serviceGaps, op, submit, source.stopUs(), task.findReadyUs(target));
        forcedCutoverCount += target.wasReadyAtStart() ? 0 : 1;
    }

    private void measurePlacement(HistoryLine request, Submit submit, boolean isOffload) {
        TaskTimeline task = run.getTask(submit.task());
        String op = isOffload ? "offload" : "submit";
        task.findSourceReleaseUs(request)
                .ifPresent(releaseUs -> addSample(sourceReleases, op, submit, request.scheduledUs(), releaseUs));
        task.findTarget(request, run.getClockErrorUs()).ifPresent(target -> {
            addSample(timesToReady, op, submit, request.scheduledUs(), task.findReadyUs(target));
            startedCount++;
            long answeredUs = requireNonNull(request.answer().answeredUs());
            warmCount += run.isModelLoaded(target, submit.model(), answeredUs) ? 1 : 0;
        });
    }

    private static void addSample(List<Sample> samples, String op, Submit submit, long startUs, long endUs) {
        if (endUs != Interval.NEVER) {
            samples.add(new Sample(
                    op.toLowerCase(Locale.ROOT),
                    submit.kind().name().toLowerCase(Locale.ROOT),
                    (endUs - startUs) / 1e3));
        }
    }

    Breakdown getServiceGapMs() {
        return Breakdown.of(serviceGaps);
    }

    Breakdown getSourceReleaseMs() {
        return Breakdown.of(sourceReleases);
    }

    Breakdown getTimeToReadyMs() {
        return Breakdown.of(timesToReady);
    }

    int getForcedCutoverCount() {
        return forcedCutoverCount;
    }

    double getWarmShare() {
        return Reporter.divideOrZero(warmCount, startedCount);
    }
}
