package io.edgebid.node.state;

import io.edgebid.core.model.Timing;

/** How fast a running task's state changes, by its last two saves. Sizes are nominal, and in whole chunks. */
final class ChangeMeter {
    private long stateBytes;
    private long changedBytes;
    private long saveNanos = Timing.NEVER;
    /** 0 until a save has had a base. */
    private long intervalNanos;

    /** Starts from a load, or from a save without a base. */
    void recordWholeState(long newStateBytes, long nowNanos) {
        stateBytes = newStateBytes;
        saveNanos = nowNanos;
        intervalNanos = 0;
    }

    void recordChanges(long newStateBytes, long newChangedBytes, long nowNanos) {
        stateBytes = newStateBytes;
        changedBytes = newChangedBytes;
        intervalNanos = Math.max(1, nowNanos - saveNanos);
        saveNanos = nowNanos;
    }

    boolean isMeasured() {
        return intervalNanos > 0;
    }

    long getStateBytes() {
        return stateBytes;
    }

    boolean isMostlyRewritten() {
        return isMeasured() && 2 * changedBytes > stateBytes;
    }

    boolean isWhollyRewritten() {
        return isMeasured() && changedBytes == stateBytes;
    }

    /** A rewrite only bounds the rate from below, so the next save is expected to be one too. */
    long predictUnsavedBytes(long nowNanos) {
        if (!isMeasured() || isMostlyRewritten()) {
            return stateBytes;
        }
        return (long) Math.min((double) stateBytes, (double) changedBytes * (nowNanos - saveNanos) / intervalNanos);
    }
}
