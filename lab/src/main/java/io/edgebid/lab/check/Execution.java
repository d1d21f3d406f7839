package io.edgebid.lab.check;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One uninterrupted run of a task on one machine.
 *
 * @param readyUs when it could first produce results, or {@link Interval#NEVER}
 * @param completedUs when its worker first knew that the task had completed, or {@link Interval#NEVER}
 * @param endUs the last time at which it is known to have worked
 * @param stopUs the time of its stop line, or {@link Interval#NEVER}
 */
public record Execution(
        String task,
        String site,
        int machine,
        long fencingToken,
        long startUs,
        long readyUs,
        long completedUs,
        long endUs,
        long stopUs,
        @Nullable Reason stopReason,
        StateVersions state) {
    static final long MAX_STEP_INTERVAL_US = 200_000;

    /** The versions are null if the task declares no state, and the final one also if a fault ended it. */
    public record StateVersions(
            @Nullable Long restoredVersion,
            boolean valid,
            @Nullable Long finalVersion) {}

    /** Passes on the executions of one process lifetime. */
    static void parseLog(List<ExecutionLine> lines, Consumer<Execution> consumer) {
        // A list, because a faulty worker may start a task twice.
        Map<String, List<ExecutionLine>> startsByTask = new LinkedHashMap<>();
        Map<String, Long> readyUsByTask = new HashMap<>();
        Map<String, Long> completedUsByTask = new HashMap<>();
        long lastStepUs = Long.MIN_VALUE;
        for (ExecutionLine line : lines) {
            switch (line.event()) {
                case START ->
                    startsByTask
                            .computeIfAbsent(line.task(), _ -> new ArrayList<>(1))
                            .add(line);
                case READY -> readyUsByTask.putIfAbsent(line.task(), line.timeUs());
                case COMPLETED -> completedUsByTask.putIfAbsent(line.task(), line.timeUs());
                case STEP -> lastStepUs = line.timeUs();
                case STOP -> {
                    for (ExecutionLine start : startsByTask.getOrDefault(line.task(), List.of())) {
                        consumer.accept(of(start, readyUsByTask, completedUsByTask, lastStepUs, line));
                    }
                    startsByTask.remove(line.task());
                    readyUsByTask.remove(line.task());
                    completedUsByTask.remove(line.task());
                }
                case MODEL_LOADING, MODEL_LOADED, MODEL_UNLOADED -> {}
            }
        }
        for (List<ExecutionLine> starts : startsByTask.values()) {
            for (ExecutionLine start : starts) {
                consumer.accept(of(start, readyUsByTask, completedUsByTask, lastStepUs, null));
            }
        }
    }

    private static Execution of(
            ExecutionLine start,
            Map<String, Long> readyUsByTask,
            Map<String, Long> completedUsByTask,
            long lastStepUs,
            @Nullable ExecutionLine stop) {
        if (start.task() == null || start.site() == null || start.machine() == null || start.fencingToken() == null) {
            throw new InvalidInputException(
                    "executions: a start needs task, site, machine and fencing_token, got " + Json.toText(start));
        }
        long stopUs = stop == null ? Interval.NEVER : stop.timeUs();
        Reason reason = stop == null ? null : stop.reason();
        long lastWorkUs = Math.max(start.timeUs(), lastStepUs);
        boolean endsAtStop = reason != Reason.LEASE_EXPIRED && stopUs - lastWorkUs <= MAX_STEP_INTERVAL_US;
        return new Execution(
                start.task(),
                start.site(),
                start.machine(),
                start.fencingToken(),
                start.timeUs(),
                readyUsByTask.getOrDefault(start.task(), Interval.NEVER),
                completedUsByTask.getOrDefault(start.task(), reason == Reason.COMPLETED ? stopUs : Interval.NEVER),
                endsAtStop ? Math.max(stopUs, lastWorkUs) : lastWorkUs,
                stopUs,
                reason,
                new StateVersions(
                        start.stateVersion(),
                        !Boolean.FALSE.equals(start.stateValid()),
                        stop == null ? null : stop.stateVersion()));
    }

    /** Also true if a fault cut its exit short. */
    public boolean hasCompleted() {
        return completedUs != Interval.NEVER;
    }

    /** Returns when it exited after its completion, or its last work if a fault cut that exit short. Otherwise {@link Interval#NEVER}. */
    public long getCompletedExitUs() {
        if (!hasCompleted()) {
            return Interval.NEVER;
        }
        return stopReason == Reason.COMPLETED ? stopUs : endUs;
    }

    public boolean wasReady() {
        return readyUs != Interval.NEVER;
    }

    /** Returns whether it was ready within one step of its start, as an execution is that had nothing to load. */
    public boolean wasReadyAtStart() {
        return wasReady() && readyUs - startUs <= MAX_STEP_INTERVAL_US;
    }

    String formatLocation() {
        return "machine " + machine + " of " + site + " with fencing token " + fencingToken;
    }
}
