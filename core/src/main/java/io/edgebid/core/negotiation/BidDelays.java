package io.edgebid.core.negotiation;

import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * How much longer than a round trip each site has recently taken to bid, and how long it says that it commits. A bid waits for a commit, as the start of its task
 * will, so it shows a slow disk or processor (journal/slow-machines.md).
 */
final class BidDelays {
    /** A smaller difference costs less than a farther site would. */
    private static final long MIN_EXCESS = Timing.fromMillis(20);

    private record Average(long delayNanos, long sampleNanos) {}

    private final Map<Peer, Average> averagesByPeer = new LinkedHashMap<>();
    private long bidLimitNanos = Timing.REPLY_TIMEOUT;
    private long commitLimitNanos = Timing.REPLY_TIMEOUT;
    /** Of the sites that are not slow. */
    private long meanCommitNanos;

    /** Takes the time from an announcement to its bid. */
    void recordBid(Peer peer, long durationNanos, long nowNanos) {
        long delayNanos = Math.max(0, durationNanos - peer.getRtt().getMedianNanos());
        averagesByPeer.merge(
                peer,
                new Average(delayNanos, nowNanos),
                (previous, _) -> new Average((previous.delayNanos() + delayNanos) / 2, nowNanos));
    }

    /** A slow site gets few announcements, so its delay is forgotten, and it is tried again. */
    void updateLimits(List<Peer> candidates, long nowNanos) {
        averagesByPeer.values().removeIf(average -> nowNanos - average.sampleNanos() > Timing.MAX_BURST_DURATION);
        bidLimitNanos = computeLimit(averagesByPeer.values().stream().mapToLong(Average::delayNanos));
        long[] commitsNanos = candidates.stream()
                .filter(peer -> hasRecentReport(peer, nowNanos))
                .mapToLong(BidDelays::getCommitLatencyNanos)
                .toArray();
        commitLimitNanos = computeLimit(LongStream.of(commitsNanos));
        meanCommitNanos = (long) LongStream.of(commitsNanos)
                .filter(nanos -> nanos <= commitLimitNanos)
                .average()
                .orElse(0);
    }

    /**
     * Returns how much longer than usual a commit at the site and one at this origin take together. Each of a move's two
     * round trips waits for both, so they count as distance. A quick origin gains nothing by going farther.
     */
    long estimateExcessNanos(Peer peer, long ownCommitNanos) {
        return getCommitLatencyNanos(peer) - meanCommitNanos + Math.max(0, ownCommitNanos - meanCommitNanos);
    }

    /** Returns the delay beyond which a bid is overdue. */
    long getBidLimitNanos() {
        return bidLimitNanos;
    }

    /** A report tells an origin that has asked the site nothing lately. Bids also show what the site cannot measure. */
    boolean isSlow(Peer peer, long nowNanos) {
        Average average = averagesByPeer.get(peer);
        return (average != null && average.delayNanos() > bidLimitNanos)
                || (getCommitLatencyNanos(peer) > commitLimitNanos && hasRecentReport(peer, nowNanos));
    }

    /** The median includes what delays every site, such as this origin's own backlog. */
    private static long computeLimit(LongStream delaysNanos) {
        long[] sortedNanos = delaysNanos.sorted().toArray();
        return sortedNanos.length == 0
                ? Timing.REPLY_TIMEOUT
                : 2 * sortedNanos[(sortedNanos.length - 1) / 2] + MIN_EXCESS;
    }

    private static boolean hasRecentReport(Peer peer, long nowNanos) {
        return nowNanos - peer.getLoad().getReportNanos() <= Timing.MAX_BURST_DURATION;
    }

    private static long getCommitLatencyNanos(Peer peer) {
        return Timing.fromMillis(peer.getLoad().getReport().getCommitLatencyMs());
    }
}
