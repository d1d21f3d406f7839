package io.edgebid.lab.profile;

/**
 * The least times that a run's network and disks allow.
 *
 * @param radiusMs see {@link PlacementRadius}
 * @param networkRttMs what the real network adds to every round trip
 * @param syncMs the mean sync of the median voter during the run
 * @param lastRequestMs when the last request was due, since the first
 */
public record Limits(long radiusMs, double networkRttMs, double syncMs, double lastRequestMs) {
    /** Two round trips to the winner, one of the client, three commits, and two round trips to workers. */
    double computeWaitMs() {
        return 2 * (radiusMs + networkRttMs) + networkRttMs + 3 * computeCommitMs() + 2 * networkRttMs;
    }

    /** The news of the stop goes from a worker to the winner's worker, and each of the two sites commits it. */
    double computeGapMs() {
        return (radiusMs + networkRttMs) / 2 + networkRttMs + 2 * computeCommitMs();
    }

    double computeAnsweredMs() {
        return lastRequestMs + computeWaitMs();
    }

    private double computeCommitMs() {
        return networkRttMs + syncMs;
    }
}
