package io.edgebid.core.origin;

import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;

/**
 * Every state of a move, as its origin sees it.
 *
 * <pre>
 * Queued --&gt; Negotiating --+--&gt; Suspending ---------------------------+--&gt; Starting --&gt; Done
 *                          |      |   | slow stop                     |
 *                          |ready |   +----------------+              |
 *                          |      v                    v              |
 *                          +--&gt; Preparing -------&gt; CuttingOver -------+
 *                          |        |  prepared, or the deadline      |
 *                          |        +-- the source is lost -----------+
 *                          +-- the task runs nowhere -----------------+
 *                          +-- and no site has room: AwaitingCapacity +
 * </pre>
 *
 * <p>Queued, Negotiating, AwaitingCapacity and Suspending are <em>undecided</em>. They exist only in a {@link Move}, so
 * {@link MoveCoordinator} can refuse without hearing from anyone, and a new leader starts again from the repeated
 * request. A requested move that is Suspending also leaves its winner in the record, and a new leader takes it to
 * CuttingOver. The others are a function of the task's record, so they outlive both the leader and the request.
 * {@link Origin} and {@link Preparations} change that record. {@link PreparationDriver} sends the messages of Preparing,
 * and {@link HostInstructor} repeats those of each later state until it has changed.
 *
 * <p>Only the step to {@link Starting} advances the epoch. Every state can end in {@link Done}, with a refusal if its
 * request is still open. {@link RequestTimer} sees to it that none keeps a request waiting past its deadline.
 */
sealed interface MoveState {
    /** Waits for the release of a winner that it replaces, and then in the {@link AdmissionQueue}. */
    record Queued() implements MoveState {}

    /** Asks the origin's own capacity, and then other sites. */
    record Negotiating() implements MoveState {}

    /** No site has room for a task that runs nowhere, so the origin moves others away. */
    record AwaitingCapacity() implements MoveState {}

    /**
     * The winner holds capacity and needs no preparation, and the source is asked to stop. A stop that outlasts
     * {@code commitNanos} might also outlast the hold and the request.
     */
    record Suspending(Placement winner, long commitNanos) implements MoveState {}

    /**
     * The task runs at its source, while the winner commits the capacity, which answers the request, loads the model and
     * restores checkpoints. If the winner is lost, the task has never stopped, and an acknowledged move stays owed.
     */
    record Preparing(Placement winner) implements MoveState {}

    /**
     * The source is asked to stop, and the winner has committed the capacity or is asked to. The move waits for the stop
     * or the end of the source's lease. If the winner is lost first, the task resumes at its source.
     */
    record CuttingOver(Placement winner) implements MoveState {}

    /** The task runs nowhere, and the winner is asked to start it under a new epoch. */
    record Starting(Placement winner) implements MoveState {}

    /** No move is in progress. */
    record Done() implements MoveState {}

    /** Returns the state of the decided move in the record. */
    static MoveState of(TaskRecord task) {
        if (task.hasPreparation()) {
            Placement winner = task.getPreparation().getWinner();
            return task.getPreparation().getSourceRunning() ? new Preparing(winner) : new CuttingOver(winner);
        }
        boolean starting = task.hasPlacement() && (!task.getPlacement().getConfirmed() || task.hasRequest());
        return starting ? new Starting(task.getPlacement()) : new Done();
    }

    default boolean isDecided() {
        return switch (this) {
            case Queued _, Negotiating _, AwaitingCapacity _, Suspending _ -> false;
            case Preparing _, CuttingOver _, Starting _, Done _ -> true;
        };
    }

    /** The transitions of the diagram. */
    default boolean canChangeTo(MoveState next) {
        return switch (next) {
            case Queued _ -> false;
            case Negotiating _ -> this instanceof Queued;
            case AwaitingCapacity _, Suspending _ -> this instanceof Negotiating;
            case Preparing _ -> this instanceof Negotiating || this instanceof Suspending;
            case CuttingOver _ -> this instanceof Suspending || this instanceof Preparing;
            case Starting _ -> !(this instanceof Queued || this instanceof Done);
            case Done _ -> true;
        };
    }
}
