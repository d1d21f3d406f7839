package io.edgebid.core.move;

import io.edgebid.core.model.Readiness;
import io.edgebid.core.move.Task.Request;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import org.jspecify.annotations.Nullable;

/** Something that has happened to a task. */
public sealed interface Input {
    /** Only time has passed, or a new leader sees the task for the first time. */
    record Tick() implements Input {}

    /** A submission, offload, recall or update, by the cause of its goal. */
    record Requested(Request request, long firstSentNanos, long cutoverNanos, Search.Overrun overrun)
            implements Input {}

    /** Another copy of an open request, which may be the older one. */
    record RequestRepeated(String idempotencyKey, long firstSentNanos) implements Input {}

    record Cancelled() implements Input {}

    /**
     * A policy moves the task off its host, or brings forward the cutover of the move that is being prepared. A
     * watermark waits for a slow winner, its own or that move's.
     */
    record Evicted(MoveCause cause, long cutoverNanos) implements Input {}

    /** The origin has room for one more search, which the task takes if it is pending, has a pending move or is too far. */
    record Scheduled(boolean overLatencyLimit) implements Input {}

    /** The winner has durably recorded the award. */
    record Awarded(Allocation.Id id, int machine, double rttMs, Readiness readiness, int roundCount) implements Input {}

    record NotAwarded(RefusalReason reason) implements Input {}

    /** A host's report of an allocation. {@code stale} means that only its lasting facts count. */
    record Status(Allocation.Id id, long epoch, boolean stale, Observation observation) implements Input {}

    /** The current version has completed under an allocation that the task no longer has. */
    record CompletedElsewhere(long runningTimeMs) implements Input {}

    /** The task does not run under {@code epoch}, and never will again. */
    record LeaseEnded(long epoch) implements Input {}

    record WinnerUnreachable() implements Input {}

    /** The site's previous leader may have lost what it was sent. */
    record LeaderChanged(String site) implements Input {}

    /** The host should have listed the current allocation and did not, as after it lost data. */
    record Unlisted() implements Input {}

    sealed interface Observation {}

    /** Expired, released or never held, for good. */
    record Gone() implements Observation {}

    /** It cannot run at that site any more. */
    record Returned() implements Observation {}

    record Completed(long runningTimeMs) implements Observation {}

    /**
     * The capacity is committed, and runs only under a higher epoch.
     *
     * @param epochObsolete the host has restarted as a whole, and stopped the task by itself
     * @param preparedRevision the newest revision that it has restored, of those up to {@code acceptedRevision}
     * @param failure of its preparation, which a host may still report after the confirm
     */
    record Suspended(
            boolean epochObsolete,
            long acceptedRevision,
            long preparedRevision,
            boolean catchUpRequired,
            @Nullable PreparationFailure failure)
            implements Observation {}

    /** {@code machineLost} means that the failure says nothing about the version. {@code detail} is only shown. */
    record PreparationFailure(boolean machineLost, String detail) {}

    /**
     * It is confirmed, and runs whenever it can.
     *
     * @param checkpointRequestId the request that the saved state answers, or 0
     * @param commitRequired it could not restart on its machine, so it stops only once its winner has committed
     */
    record Active(Service service, long runningTimeMs, long checkpointRequestId, boolean commitRequired)
            implements Observation {}

    /** Whether a stop would interrupt results. */
    enum Service {
        /** It is ready, starting from a preparation, or its host does not know. */
        POSSIBLE,
        /** It has been serving, and its machine is silent or it is moving within its site. */
        INTERRUPTED,
        STARTING,
        DOWN
    }
}
