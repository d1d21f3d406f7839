package io.edgebid.cli.site;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.EventType;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Judges the version that one task was last given, from a series of its statuses. */
final class TaskUpdate {
    private static final String UPDATE_CAUSE = "update";

    enum State {
        UNSENT,
        /** The origin has refused the version, or has not answered the request. */
        NOT_PLACED,
        STARTING,
        READY,
        FAILED,
        /** The task has completed, or another client has cancelled it. */
        ENDED,
        /** The origin has stopped answering. */
        UNKNOWN
    }

    final FleetChange change;

    private State state = State.UNSENT;
    private @Nullable String failure;
    private long waitStartNanos;
    private long readySinceNanos;
    private long lastReadyNanos;
    private long readyFencingToken;

    TaskUpdate(FleetChange change) {
        this.change = change;
    }

    State getState() {
        return state;
    }

    @Nullable
    String getFailure() {
        return failure;
    }

    /** {@code requestFailure} is null if the origin has placed the version. */
    void recordAnswer(@Nullable String requestFailure, long nowNanos) {
        state = requestFailure == null ? State.STARTING : State.NOT_PLACED;
        failure = requestFailure;
        waitStartNanos = nowNanos;
    }

    void recordSilence(String cause) {
        state = State.UNKNOWN;
        failure = "its readiness is unknown: " + cause;
    }

    boolean isRefused() {
        return state == State.NOT_PLACED && change.withFailure(failure).isRefused();
    }

    boolean isWatched() {
        return state == State.STARTING || state == State.READY;
    }

    boolean hasBeenReadyFor(Duration duration) {
        return state == State.READY && lastReadyNanos - readySinceNanos >= duration.toNanos();
    }

    /** {@code status} is null if the task no longer exists. */
    void recordStatus(
            @Nullable TaskStatus status, Supplier<List<TaskEvent>> history, long nowNanos, Duration readyTimeout) {
        if (status == null || (status.state() != TaskState.RUNNING && status.state() != TaskState.PENDING)) {
            state = State.ENDED;
            return;
        }
        // Until the update has started, the other fields describe the old version.
        boolean updating = UPDATE_CAUSE.equals(status.delayedMove())
                || (status.move() != null && UPDATE_CAUSE.equals(status.move().cause()));
        if (updating) {
            failure = PlacementAnswer.DELAY_FAULT.equals(status.delay()) ? findStartFailure(history.get()) : null;
        } else if (status.failureCount() > 0) {
            failure = requireNonNullElse(status.lastFailure(), "its execution failed");
        }
        if (failure != null) {
            state = State.FAILED;
        } else if (!updating && status.ready()) {
            recordReadiness(status.fencingToken(), nowNanos);
        } else {
            recordWait(status, nowNanos, readyTimeout);
        }
    }

    private void recordReadiness(long fencingToken, long nowNanos) {
        if (state != State.READY || fencingToken != readyFencingToken) {
            readySinceNanos = nowNanos;
            readyFencingToken = fencingToken;
        }
        state = State.READY;
        lastReadyNanos = nowNanos;
    }

    /** The timeout does not restart at a brief readiness, so a version that flaps cannot hold a rollout for ever. */
    private void recordWait(TaskStatus status, long nowNanos, Duration readyTimeout) {
        state = State.STARTING;
        if (nowNanos - waitStartNanos >= readyTimeout.toNanos()) {
            state = State.FAILED;
            failure = "not ready after " + readyTimeout.toSeconds() + " s"
                    + (status.notReadyReason() == null ? "" : ": " + status.notReadyReason());
        }
    }

    /** A task that has passed its batch may move later, and gets the whole timeout for that. */
    void restartTimeout(long nowNanos) {
        waitStartNanos = nowNanos;
    }

    /** Returns null if only a lost message or a silent site delays the start. */
    private static @Nullable String findStartFailure(List<TaskEvent> history) {
        for (TaskEvent event : history.reversed()) {
            if (event.type() == EventType.PREPARATION_ABORTED || event.type() == EventType.FAILED) {
                return requireNonNullElse(event.detail(), "it did not start");
            }
            if (event.type() == EventType.PLACED
                    && event.move() != null
                    && event.move().automatic() == null) {
                break;
            }
        }
        return null;
    }
}
