package io.edgebid.core.negotiation;

/**
 * What an origin expects of a site that is likely to bid. Amounts are numbers of tasks of the announced size.
 *
 * @param distanceNanos the round trip, plus what a commit there and one here take beyond the usual
 * @param size what fits when it is empty
 * @param room what fits by its last report, less this origin's unanswered announcements
 * @param uncertainty what other origins have probably taken since that report
 * @param borderline the round trip is so near the task's limit that jitter often fails a bid's latency test
 * @param avoided it is much slower than most sites, or would decline because of this origin's holds and tasks
 */
record SiteEstimate(
        long rttNanos,
        long distanceNanos,
        int size,
        double room,
        double uncertainty,
        boolean borderline,
        boolean avoided) {
    /** The probability that a link just within a task's limit fails the sample that verifies a bid. */
    private static final double BORDERLINE_RISK = 0.7;

    double getExpectedRoom() {
        return borderline || avoided ? 0 : Math.max(0, room - uncertainty);
    }

    /** Returns the probability of a wasted round. Other origins' rates are unknown, so what they took is geometric. */
    double estimateRisk() {
        return Math.max(StrictMath.pow(uncertainty / (1 + uncertainty), room), borderline ? BORDERLINE_RISK : 0);
    }
}
