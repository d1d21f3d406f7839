package io.edgebid.core.origin;

import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;

/**
 * Every state of a move, as its origin sees it.
 *
 * <pre>
 * Queued --&gt; Negotiating --&gt; Suspending --------------------------------&gt; Starting --&gt; Done
 *             |   |             |                                            ^  ^
 *             |   |             +-- slow stop --&gt; Preparing --&gt; Prepared ----+  |
 *             |   +-- the task runs nowhere ------------------------------------+
 *             +-- and no site has room --&gt; AwaitingCapacity --------------------+
 * </pre>
 *
 * <p>The first four are <em>undecided</em>. They exist only in a {@link Move}, so {@link MoveCoordinator} can refuse
 * without hearing from anyone, and a new leader starts again from the repeated request. The others are a function of
 * the task's record, so they outlive both the leader and the request. {@link Origin} changes that record, and
 * {@link HostInstructor} repeats each state's messages until it has changed.
 *
 * <p>Only the step to {@link Starting} advances the epoch. Every state can end in {@link Done}, with a refusal if its
 * request is still open. {@link RequestTimer} sees to it that none keeps a request waiting past its deadline.
 */
sealed interface MoveState {
    /** Waits in the {@link AdmissionQueue}. */
    record Queued() implements MoveState {}

    /** Asks the origin's own capacity, and then other sites. */
    record Negotiating() implements MoveState {}

    /** No site has room for a task that runs nowhere, so the origin moves others away. */
    record AwaitingCapacity() implements MoveState {}

    /**
     * The winner holds capacity, and the source is asked to stop. A stop that outlasts {@code prepareNanos} might also
     * outlast the hold and the request.
     */
    record Suspending(Placement winner, long prepareNanos) implements MoveState {}

    /** The source is still stopping, and the winner is asked to commit the capacity. A stop leads straight to Starting. */
    record Preparing(Placement winner) implements MoveState {}

    /**
     * The winner has committed the capacity, and the request is answered. The move waits for the source to stop or to
     * lose its lease. If the winner is lost first, the task resumes at its source and an acknowledged move stays owed.
     */
    record Prepared(Placement winner) implements MoveState {}

    /** The task runs nowhere, and the winner is asked to start it under a new epoch. */
    record Starting(Placement winner) implements MoveState {}

    /** No move is in progress. */
    record Done() implements MoveState {}

    /** Returns the state of the decided move in the record. */
    static MoveState of(TaskRecord task) {
        if (task.hasPreparation()) {
            Placement winner = task.getPreparation().getWinner();
            return winner.getPrepared() ? new Prepared(winner) : new Preparing(winner);
        }
        boolean starting = task.hasPlacement() && (!task.getPlacement().getConfirmed() || task.hasRequest());
        return starting ? new Starting(task.getPlacement()) : new Done();
    }

    default boolean isDecided() {
        return switch (this) {
            case Queued _, Negotiating _, AwaitingCapacity _, Suspending _ -> false;
            case Preparing _, Prepared _, Starting _, Done _ -> true;
        };
    }

    /** The transitions of the diagram. */
    default boolean canChangeTo(MoveState next) {
        return switch (next) {
            case Queued _ -> false;
            case Negotiating _ -> this instanceof Queued;
            case AwaitingCapacity _, Suspending _ -> this instanceof Negotiating;
            case Preparing _ -> this instanceof Suspending;
            case Prepared _ -> this instanceof Preparing;
            case Starting _ -> !(this instanceof Queued || this instanceof Done);
            case Done _ -> true;
        };
    }
}
