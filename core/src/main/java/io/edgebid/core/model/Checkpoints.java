package io.edgebid.core.model;

import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.StateVersion;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The limits of a checkpoint, and the rules by which a host and an origin replace a stored one. */
public final class Checkpoints {
    /** The largest state that a message or a ledger row contains. A larger one is in the state store. */
    public static final int MAX_INLINE_BYTES = 4096;
    /** The largest state that a node has in its heap: one that is reported in a line, or that is a blob. */
    public static final int MAX_STATE_BYTES = 1 << 20;

    /**
     * The checkpoint error of a task whose state is over {@link #MAX_STATE_BYTES}, which no planned move may stop. The
     * text is part of the protocol: every release stores it and passes it on.
     */
    public static final String TOO_LARGE_ERROR =
            "the latest checkpoint was dropped: it has more than 1048576 bytes, so the task is not moved";

    /** Begins the error of a task whose state its node's store has refused, and which no planned move may stop either. */
    public static final String NOT_STORED_ERROR_PREFIX =
            "the latest checkpoint was not stored, so the task is not moved: ";

    public static final String LATE_STATE_ERROR =
            "it restarted from an older checkpoint, since its last state was on a node that was down or cut off";

    public static final String COPY_DELAY_ERROR =
            "its origin's copy of its checkpoint is behind, so the loss of its host"
                    + " may lose more than 10 s: a link or disk is slow, or its state changes faster than checkpoint_rate_mbps";

    /** What is left of the 10 s after the interval between a task's blobs, their copies at the host, and a renewal. */
    public static final long MAX_COPY_DELAY = Timing.fromMillis(5000);

    /** What a crash may lose. */
    public static final long MAX_LOSS_MS = 10_000;

    /** A running time is stored this often even without a new state, since only a leader's memory has it in between. */
    private static final long RUNNING_TIME_INTERVAL_MS = 7000;

    /** A late state that is more executions behind than this counts as lost, although it may have been used. */
    public static final int MAX_VERSION_COUNT = 4;

    private static final Comparator<StateVersion> VERSION_ORDER =
            Comparator.comparingLong(StateVersion::getFencingToken).thenComparingLong(StateVersion::getElapsedMs);

    private Checkpoints() {}

    /** Returns whether the state travels apart from its message, which may then arrive seconds late. */
    public static boolean hasBlob(Checkpoint checkpoint) {
        return checkpoint.hasBlob();
    }

    public static boolean isTooLarge(String checkpointError) {
        return checkpointError.equals(TOO_LARGE_ERROR) || checkpointError.startsWith(NOT_STORED_ERROR_PREFIX);
    }

    public static boolean hasState(Checkpoint checkpoint) {
        return checkpoint.hasStored()
                || checkpoint.hasBlob()
                || !checkpoint.getState().isEmpty();
    }

    /** Statuses can arrive out of order, and most have no state. */
    public static boolean hasNewerState(Checkpoint reported, Checkpoint stored) {
        if (hasSameKey(reported, stored)) {
            return StateReferences.isNewer(
                    reported.getStored().getState(), stored.getStored().getState());
        }
        return hasState(reported)
                && !hasSameState(reported, stored)
                && (hasComparableVersions(reported, stored)
                        ? VERSION_ORDER.compare(getVersion(reported), getVersion(stored)) > 0
                        : reported.getElapsedMs() > stored.getElapsedMs());
    }

    private static boolean hasSameKey(Checkpoint first, Checkpoint second) {
        return first.hasStored()
                && first.getStored().getKey().equals(second.getStored().getKey());
    }

    /** The same for the state of an execution that has been replaced, whose running time alone proves nothing. */
    public static boolean hasNewerLateState(Checkpoint late, Checkpoint stored) {
        return hasComparableVersions(late, stored) && hasNewerState(late, stored);
    }

    /** A state of release 0.4.0 has no version, and a lost one may be reported again with the same version. */
    private static boolean hasComparableVersions(Checkpoint reported, Checkpoint stored) {
        return reported.getVersionsCount() > 0 && hasState(stored) == (stored.getVersionsCount() > 0);
    }

    /** Returns the version of the checkpoint's state, or the default instance. */
    public static StateVersion getVersion(Checkpoint checkpoint) {
        return checkpoint.getVersionsCount() == 0
                ? StateVersion.getDefaultInstance()
                : checkpoint.getVersionsList().getLast();
    }

    /** Returns the versions of a state of an execution that has started from {@code initial}. */
    public static List<StateVersion> appendVersion(Checkpoint initial, StateVersion version) {
        return Stream.concat(initial.getVersionsList().stream(), Stream.of(version))
                .skip(Math.max(0, initial.getVersionsCount() + 1 - MAX_VERSION_COUNT))
                .toList();
    }

    /** Marks the state as the one with which its execution has ended in order. */
    public static Checkpoint markFinal(Checkpoint checkpoint) {
        return checkpoint.getVersionsCount() == 0
                ? checkpoint
                : checkpoint.toBuilder()
                        .setVersions(
                                checkpoint.getVersionsCount() - 1,
                                getVersion(checkpoint).toBuilder().setIsFinal(true))
                        .build();
    }

    public static boolean hasSameState(Checkpoint first, Checkpoint second) {
        return first.getState().equals(second.getState())
                && first.getBlob().equals(second.getBlob())
                && first.getStored().equals(second.getStored());
    }

    /** Returns {@code reported}, with the stored state if it has none. */
    public static Checkpoint merge(Checkpoint stored, Checkpoint reported) {
        if (hasState(reported)) {
            return reported;
        }
        return reported.getElapsedMs() == 0
                ? stored
                : stored.toBuilder().setElapsedMs(reported.getElapsedMs()).build();
    }

    public static Checkpoint raiseElapsed(Checkpoint checkpoint, long elapsedMs) {
        return elapsedMs > checkpoint.getElapsedMs()
                ? checkpoint.toBuilder().setElapsedMs(elapsedMs).build()
                : checkpoint;
    }

    /**
     * Returns whether to store the running time of {@code reported}. It has a field of its own, since in the stored
     * checkpoint it would outrank a state whose blob is still being copied.
     */
    public static boolean isRunningTimeDue(Checkpoint reported, Checkpoint stored, long storedRunningTimeMs) {
        return countRunningTimeIntervals(reported.getElapsedMs())
                > countRunningTimeIntervals(Math.max(stored.getElapsedMs(), storedRunningTimeMs));
    }

    /** A running time is reported and stored whenever this rises. */
    public static long countRunningTimeIntervals(long elapsedMs) {
        return elapsedMs / RUNNING_TIME_INTERVAL_MS;
    }

    /**
     * Returns whether a task that has continued to {@code stored} without {@code late} has lost more than is promised. The
     * state of {@code late} may be omitted.
     */
    public static boolean isLoss(Checkpoint late, Checkpoint stored) {
        if (late.getVersionsCount() == 0) {
            return hasNewerState(late, stored) && late.getElapsedMs() - stored.getElapsedMs() > MAX_LOSS_MS;
        }
        StateVersion version = getVersion(late);
        long continuedMs = stored.getVersionsCount() == 0 && hasState(stored) ? stored.getElapsedMs() : 0;
        for (StateVersion earlier : stored.getVersionsList()) {
            if (earlier.getFencingToken() <= version.getFencingToken()) {
                continuedMs = earlier.getElapsedMs();
            }
        }
        boolean sameContent = hasSameKey(late, stored)
                ? StateReferences.hasSameContent(
                        late.getStored().getState(), stored.getStored().getState())
                : hasState(late) && hasSameState(late, stored);
        return !sameContent && version.getElapsedMs() - continuedMs > (version.getIsFinal() ? 0 : MAX_LOSS_MS);
    }

    /** Returns whether the status has the last state of an execution. */
    public static boolean isStopped(PlacementStatus status) {
        return status.getPhase() == PlacementPhase.PLACEMENT_PHASE_COMPLETED
                || status.getPhase() == PlacementPhase.PLACEMENT_PHASE_SUSPENDED
                || status.getPhase() == PlacementPhase.PLACEMENT_PHASE_RETURNED;
    }

    /** Keeps the running time and the versions. */
    public static Checkpoint.Builder clearState(Checkpoint.Builder checkpoint) {
        return checkpoint.clearState().clearStored().clearBlob();
    }

    public static PlacementStatus removeBlob(PlacementStatus status) {
        return status.getCheckpoint().hasBlob()
                ? status.toBuilder()
                        .setCheckpoint(status.getCheckpoint().toBuilder().clearBlob())
                        .build()
                : status;
    }
}
