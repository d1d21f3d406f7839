package io.edgebid.core.move;

/** An instruction to the host of an allocation. It is sent after the commit of the task, and may be repeated. */
public sealed interface Command {
    Allocation.Id id();

    /** Commits the capacity. Unless {@code revision} is 0, it also loads the model and restores the saved state. */
    record Prepare(Allocation.Id id, long revision, boolean withLargeState) implements Command {}

    record RequestCheckpoint(Allocation.Id id, long requestId) implements Command {}

    /** Tells the source that a winner is preparing its task. */
    record NotifySource(Allocation.Id id, long cutoverNanos) implements Command {}

    /** Tells the source that the task stays, so that it need not wait for the last notice to expire before it evicts the task. */
    record WithdrawNotice(Allocation.Id id) implements Command {}

    /**
     * Stops the task and keeps its capacity.
     *
     * @param unlessIrreversible a task that could not restart on its machine keeps running, and reports that
     * @param unlessReady the same for a task that is ready
     */
    record Suspend(Allocation.Id id, long epoch, boolean unlessIrreversible, boolean unlessReady) implements Command {}

    /** Starts the task from the saved state. */
    record Confirm(Allocation.Id id, long epoch) implements Command {}

    record Release(Allocation.Id id, boolean acknowledgementRequired) implements Command {}
}
