package io.edgebid.core.model;

/** Limits one origin's holds at a site, so that a paused manager cannot make that look full. Origins predict it too. */
public final class HoldCap {
    /** A manager with fewer holds is not capped, so that it can fill a small site. */
    private static final int UNCAPPED_HOLD_COUNT = 16;

    /** Of the uncommitted capacity. Leaves room for other managers if one fails while it has holds. */
    private static final double MAX_HELD_SHARE = 0.5;

    private HoldCap() {}

    /** {@code uncommitted} includes {@code held}. */
    public static boolean isReached(int holdCount, Resources held, Resources uncommitted) {
        return holdCount >= UNCAPPED_HOLD_COUNT && held.getDominantShare(uncommitted) >= MAX_HELD_SHARE;
    }
}
