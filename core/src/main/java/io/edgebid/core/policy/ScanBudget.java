package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.TokenBucket;

/** Limits the rate at which a policy examines rows, so that a large site scans less often instead of missing deadlines. */
final class ScanBudget {
    /** 100,000 rows a second, a small part of a leader's time. */
    private static final long NANOS_PER_ROW = 10_000;

    /** Lets two scans of the largest table run in a row. */
    private static final long BURST_ALLOWANCE = Timing.fromMillis(500);

    private final TokenBucket bucket = new TokenBucket(BURST_ALLOWANCE);

    boolean tryScanReservations(LeaderContext context) {
        return tryScanRows(context.getLedger().getReservations().getRowCount(), context.getNowNanos());
    }

    /** The same for a scan that also sorts the rows, where two comparisons cost about as much as a row's scan. */
    boolean tryRankReservations(LeaderContext context) {
        int rowCount = context.getLedger().getReservations().getRowCount();
        int comparisonCount = rowCount * (Integer.SIZE - Integer.numberOfLeadingZeros(rowCount));
        return tryScanRows(rowCount + comparisonCount / 2, context.getNowNanos());
    }

    /** Returns whether the scan may run now, and if so counts it. */
    boolean tryScanRows(int rowCount, long nowNanos) {
        if (nowNanos < bucket.getNextNanos()) {
            return false;
        }
        bucket.recordCost(rowCount * NANOS_PER_ROW, nowNanos);
        return true;
    }
}
