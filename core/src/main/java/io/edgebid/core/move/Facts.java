package io.edgebid.core.move;

import io.edgebid.core.model.SavedState;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/** What the reconciler may read beside its task. No result changes during one call. A site may be the origin itself. */
public interface Facts {
    enum MachineState {
        LIVE,
        /** Its tasks cannot be stopped until it reports or its lease is over. */
        SILENT,
        /** Silent, and not worth waiting for. */
        ABSENT
    }

    String getOrigin();

    /** Returns an id above those of all earlier calls of the reconciler, under any leader. */
    long getFreshId();

    /** Returns the epoch up to which entries that the origin has lost may have placed the task. */
    long getMinimumEpoch();

    /** Returns whether the origin may have forgotten an execution, so that no task may start. */
    boolean isStartBlocked();

    /** Returns whether the origin is short of processor time, so that a delay is no evidence of a fault. */
    boolean isSaturated();

    /** Returns whether another site would kill the task once the origin has shut down, since no witness renews its lease. */
    boolean isShutdownEndingRemoteLease(TaskSpec spec);

    SavedState getSavedState();

    /** Returns whether the task has a large state that no ledger names yet, so that no winner can copy it. */
    boolean isFirstStatePending();

    /** Returns whether the site is known to be unable to take a {@linkplain SavedState#stored stored} state. */
    boolean lacksStateStore(String site);

    /** Returns whether a newer state is on its way from a witness or an earlier host. */
    boolean isFetchingState();

    /** Returns whether the task has a state that cannot be stored, so that a move would lose it. */
    boolean isStateOversized();

    /** Returns when the task last moved, or {@link Timing#NEVER}. */
    long getMoveNanos();

    /** Returns whether the origin has the uplink to forward the task's stream once {@code winner} replaces {@code source}. */
    boolean canForward(Allocation winner, @Nullable Allocation source);

    /** Returns {@code LIVE} for a machine of another site. */
    MachineState getMachineState(Allocation allocation);

    /** Returns whether the site gets no more leases, although it may still be running its tasks. */
    boolean isRevoked(String site);

    /** Returns whether a reply of the site is overdue. */
    boolean isSilent(String site);

    /** Returns when the site last declined a task only because of holds, or {@link Timing#NEVER}. */
    long getHeldDeclineNanos(String site);

    long getRttNanos(String site);

    /** Returns a value that the mean round trip is very unlikely to be under. */
    long getMinRttNanos(String site);

    /** Returns whether a delay on the link has ended so recently that other links may not have been probed since. */
    boolean hasLinkJustRecovered(String site);

    /** Returns whether a round trip that began at or after {@code sinceNanos} puts the winner within its latency limit. */
    boolean isVerifiedWithinLimit(Allocation winner, long sinceNanos);

    long getResendDelayNanos(String site);
}
