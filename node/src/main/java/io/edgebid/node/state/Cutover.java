package io.edgebid.node.state;

import io.edgebid.core.model.Timing;
import io.edgebid.core.state.CongestionWindow;
import io.edgebid.core.state.StateStore;

/**
 * Decides when a moving task has been copied enough. Rounds of changes go to the winner while the task works, for as
 * long as each is at most half of the previous one, so all of them cost less than twice the first.
 */
final class Cutover {
    enum Step {
        SEND_CHANGES,
        REQUEST_SAVE,
        AWAIT_TURN,
        NONE
    }

    private final StateStore.MovingTask task;
    private long lastRoundBytes = Long.MAX_VALUE;
    private long remainingBytes;
    private boolean saveRequested;
    private long stopNanos = Timing.NEVER;

    Cutover(StateStore.MovingTask task) {
        this.task = task;
    }

    /**
     * Chooses the next step while nothing is on its way to the winner.
     *
     * @param unsentBytes the saved changes that the winner lacks
     */
    Step chooseStep(ChangeMeter changes, long unsentBytes, CongestionWindow<?> window, long nowNanos) {
        if (stopNanos != Timing.NEVER) {
            // Another upload would delay that of the final state, unless that is long in coming.
            return unsentBytes > 0 && nowNanos - stopNanos > Timing.READINESS_TIMEOUT ? Step.SEND_CHANGES : Step.NONE;
        }
        if (saveRequested) {
            return Step.NONE;
        }
        remainingBytes = Math.min(changes.getStateBytes(), unsentBytes + changes.predictUnsavedBytes(nowNanos));
        boolean fitsWindow = remainingBytes <= window.getWindowBytes(nowNanos) / 4;
        boolean roundDue;
        if (lastRoundBytes != Long.MAX_VALUE) {
            roundDue = !changes.isMeasured() || (!fitsWindow && remainingBytes <= lastRoundBytes / 2);
        } else if (changes.isMostlyRewritten()) {
            // The copy would be obsolete, and only serves to find the link's rate.
            roundDue = remainingBytes > window.getWindowBytes(nowNanos) && !window.hasMetQueue(nowNanos);
        } else {
            roundDue = unsentBytes > 0 || !fitsWindow;
        }
        if (!roundDue) {
            return Step.AWAIT_TURN;
        }
        return unsentBytes > 0 ? Step.SEND_CHANGES : Step.REQUEST_SAVE;
    }

    /** Returns what the final state is expected to add, as of the latest {@link #chooseStep}. */
    long getRemainingBytes() {
        return remainingBytes;
    }

    /** Returns whether the round under way has found the link's rate, and is of no other use. */
    boolean isRoundObsolete(ChangeMeter changes, CongestionWindow<?> window, long nowNanos) {
        return stopNanos == Timing.NEVER && changes.isMostlyRewritten() && window.hasMetQueue(nowNanos);
    }

    void recordRound(long bytes) {
        lastRoundBytes = bytes;
    }

    void requestSave() {
        saveRequested = true;
        task.requestSave();
    }

    /** A failed save ends no request: the stop would lose what the task has done since its last state. */
    void recordSave() {
        saveRequested = false;
    }

    void requestStop(long nowNanos) {
        if (stopNanos == Timing.NEVER) {
            stopNanos = nowNanos;
            task.requestStop();
        }
    }
}
