package io.edgebid.core.model;

/**
 * The epochs of a site's successive groups of voters. The high bits are a <em>history id</em>, which changes only with a
 * group that may lack committed entries: after a restore or a forced recovery.
 *
 * <p>A history id comes from the wall clock, since only that is outside every backup. So it is above every group, term and
 * task epoch that the site has used and forgotten.
 */
public final class GroupEpochs {
    /** Counts the groups of one history. A site would need half a million recoveries to reach {@link #RESTORED_BIT}. */
    private static final int SEQUENCE_BITS = 20;

    /** Set in a history that began from a backup, for which an operator has stopped every machine. */
    private static final long RESTORED_BIT = 1L << (SEQUENCE_BITS - 1);

    /** 2020-01-01. */
    private static final long CLOCK_ORIGIN_UNIX_MILLIS = 1_577_836_800_000L;

    /**
     * Terms and task epochs advance more slowly than this, since each step waits for a commit and commits are paced. Tokens
     * stay below 2^53 and ids below 2^63 until the year 2194.
     */
    private static final int MILLIS_PER_TICK = 10;

    private GroupEpochs() {}

    /** Returns 0 for a site that has never lost entries. */
    public static long getHistoryId(long groupEpoch) {
        return groupEpoch >>> SEQUENCE_BITS;
    }

    /** Returns the lowest epoch of a history that begins at {@code unixMillis}, and after that of {@code previousEpoch}. */
    public static long startHistory(long previousEpoch, long unixMillis, boolean restored) {
        long historyId = Math.max(getHistoryId(previousEpoch) + 1, countTicks(unixMillis));
        return (historyId << SEQUENCE_BITS) | (restored ? RESTORED_BIT : 0);
    }

    public static boolean isRestored(long groupEpoch) {
        return (groupEpoch & RESTORED_BIT) != 0;
    }

    /**
     * Returns the minimum task epoch after a restart at {@code unixMillis}. Nobody checks the clock at a restart, and a later
     * history must begin above this. So it rises half as fast as the clock, from the {@code minimumTerm} of the last reconciliation.
     */
    public static long computeRestartEpoch(long minimumTerm, long unixMillis) {
        return Math.max(0, (minimumTerm + countTicks(unixMillis)) / 2);
    }

    /** Returns a number above every term and task epoch that a site can have reached by {@code unixMillis}. */
    public static long countTicks(long unixMillis) {
        return (unixMillis - CLOCK_ORIGIN_UNIX_MILLIS) / MILLIS_PER_TICK;
    }
}
