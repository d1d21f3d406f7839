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
import io.edgebid.lab.usage.RunUsage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Measures how long tasks produce no results, and how soon their sources are relieved. */
final class ServiceTimes {
    /** The upper bound of each class of state size, and its name. */
    private static final NavigableMap<Integer, String> STATE_CLASSES = new TreeMap<>(Map.of(
            0,
            "no state",
            4 << 10,
            "up to 4 KiB",
            64 << 10,
            "up to 64 KiB",
            1 << 20,
            "up to 1 MiB",
            16 << 20,
            "up to 16 MiB",
            Integer.MAX_VALUE,
            "over 16 MiB"));

    private final RunIndex run;
    private final long startUs;
    private final Map<Integer, List<Double>> gapsMsByStateClass = new TreeMap<>();
    private final List<Sample> serviceGaps = new ArrayList<>();
    private final List<Sample> sourceReleases = new ArrayList<>();
    private final List<Sample> timesToReady = new ArrayList<>();
    private long movedStateBytes;
    private long lastMoveEndUs;
    private int forcedCutoverCount;
    private int startedCount;
    private int warmCount;

    ServiceTimes(RunIndex run, List<PlacementRequest> requests, long startUs) {
        this.run = run;
        this.startUs = startUs;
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
        long readyUs = task.findReadyUs(target);
        addSample(serviceGaps, op, submit, source.stopUs(), readyUs);
        if (readyUs != Interval.NEVER) {
            gapsMsByStateClass
                    .computeIfAbsent(STATE_CLASSES.ceilingKey(submit.getStateBytes()), _ -> new ArrayList<>())
                    .add((readyUs - source.stopUs()) / 1e3);
            if (source.stopUs() >= startUs) {
                movedStateBytes += submit.getStateBytes();
                lastMoveEndUs = Math.max(lastMoveEndUs, readyUs);
            }
        }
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

    /** Returns the classes that have a gap, from the smallest. */
    Map<String, Percentiles> getServiceGapMsByStateSize() {
        Map<String, Percentiles> gapsMs = new LinkedHashMap<>();
        gapsMsByStateClass.forEach((maxBytes, samples) -> gapsMs.put(
                requireNonNull(STATE_CLASSES.get(maxBytes)),
                Percentiles.of(samples.stream().mapToDouble(Double::doubleValue))));
        return gapsMs;
    }

    /** Returns null if no state moved, or no node was sampled. */
    @Nullable
    StateCost measureStateCost(RunUsage usage) {
        return movedStateBytes == 0 || usage.series().isEmpty()
                ? null
                : StateCost.of(movedStateBytes, usage.measureUsage(startUs, lastMoveEndUs));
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
