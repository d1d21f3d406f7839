package io.edgebid.core.negotiation;

import io.edgebid.core.peer.RttEstimator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The second step of selection: the weight of each likely bidder. Pure.
 *
 * <p>A wait is twice the {@linkplain SiteEstimate#distanceNanos distance} to the winner, so only sites within a radius
 * get a weight. Within it the far ones come first, since tighter limits and slower origins need the near ones. The
 * radius widens once the room within it is needed. journal/selection.md has the measurements.
 *
 * @param radiusNanos the radius while room is ample
 * @param growth how many tasks the sites are gaining per second
 * @param steering see {@link NegotiationPolicy#steering}
 */
record BidderScorer(long radiusNanos, double growth, LimitDistribution limits, double steering) {
    /** Beyond the radius, room is reserved for this much further demand. A longer burst renews that as it goes. */
    private static final double FORECAST_SECONDS = 2;

    /** Origins spread over more room than they are expected to take between reports (journal/selection.md). */
    private static final double SPREAD_PER_UNCERTAINTY = 1.5;
    /** Of the eligible room, for the start of a burst, when no report shows growth yet. */
    private static final double MIN_SPREAD_SHARE = 0.05;

    /** A site's nearness rises by this with each spread of room that lies beyond it, and by 1 if it is reserved. */
    private static final double NEARNESS_PER_SPREAD = 0.75;

    /** The cost of a certain decline. A cost of 1 divides a weight by e. */
    private static final double RISK_COST = 8;

    /** Outweighs the size of any site, and is less than the discount of a cold one. */
    private static final double AVOIDANCE_COST = 14;

    /**
     * Returns a weight for each site within the limit: 0 if it is not to be asked.
     *
     * @param sites in ascending order of round trips
     * @param marginNanos a site this near to the limit is beyond the radius, since its bid would often fail the latency test
     */
    double[] scoreSites(List<SiteEstimate> sites, long limitNanos, long marginNanos) {
        int eligibleCount = 0;
        double eligibleRoom = 0;
        double uncertainty = 0;
        double totalRoom = 0;
        for (SiteEstimate site : sites) {
            totalRoom += site.getExpectedRoom();
            if (site.rttNanos() <= limitNanos) {
                eligibleCount++;
                eligibleRoom = totalRoom;
                uncertainty += site.uncertainty();
            }
        }
        // All origins draw from stale reports, so they must spread over at least what they take meanwhile.
        double spread = Math.max(1, Math.max(SPREAD_PER_UNCERTAINTY * uncertainty, MIN_SPREAD_SHARE * eligibleRoom));
        int reservedCount = countReservedSites(sites.subList(0, eligibleCount), totalRoom);
        List<Integer> indexes = listIndexesByDistance(sites, reservedCount, eligibleCount);
        int count = reservedCount;
        // Even the slowest origin spreads its tasks over the sites that are equally near.
        long reachNanos = count < eligibleCount
                ? Math.max(radiusNanos, sites.get(indexes.get(count)).distanceNanos() + RttEstimator.NOISE)
                : radiusNanos;
        for (double room = 0; count < eligibleCount; count++) {
            SiteEstimate site = sites.get(indexes.get(count));
            // The first site beyond the radius counts too.
            if (room >= spread
                    && (site.rttNanos() + marginNanos > limitNanos
                            || (site.distanceNanos() > reachNanos
                                    && sites.get(indexes.get(count - 1)).distanceNanos() >= radiusNanos))) {
                break;
            }
            room += site.getExpectedRoom();
        }
        double[] weights = new double[eligibleCount];
        double fartherRoom = 0;
        for (int index : indexes.subList(0, count).reversed()) {
            SiteEstimate site = sites.get(index);
            double nearness = NEARNESS_PER_SPREAD * fartherRoom / spread + (index < reservedCount ? 1 : 0);
            double cost = steering * nearness + RISK_COST * site.estimateRisk() + (site.avoided() ? AVOIDANCE_COST : 0);
            // In proportion to size among sites that are equally full, and more than that to the emptier ones.
            weights[index] =
                    Math.max(Double.MIN_NORMAL, site.room() * site.room() / site.size() * StrictMath.exp(-cost));
            fartherRoom += site.getExpectedRoom();
        }
        return weights;
    }

    /** The reserved sites come first. */
    private static List<Integer> listIndexesByDistance(List<SiteEstimate> sites, int reservedCount, int count) {
        List<Integer> indexes = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            indexes.add(index);
        }
        indexes.subList(reservedCount, count)
                .sort(Comparator.comparingLong(index -> sites.get(index).distanceNanos()));
        return indexes;
    }

    /**
     * Returns how many of the nearest sites the tighter tasks need. Within the radius a reserve costs little time, so it
     * suffices for a burst that takes all of {@code totalRoom}.
     */
    private int countReservedSites(List<SiteEstimate> sites, double totalRoom) {
        double forecast = Math.min(totalRoom, FORECAST_SECONDS * growth);
        int reservedCount = 0;
        double room = 0;
        double confinedShare =
                sites.isEmpty() ? 0 : limits.getShareBelow(sites.getFirst().rttNanos());
        for (int count = 1; count < sites.size() && steering > 0; count++) {
            room += sites.get(count - 1).getExpectedRoom();
            // The tasks that can use only the first count sites. If there are more than before, some can use the last.
            double share = limits.getShareBelow(sites.get(count).rttNanos());
            double demand = sites.get(count - 1).rttNanos() < radiusNanos ? totalRoom : forecast;
            if (share > confinedShare && room < demand * share) {
                reservedCount = count;
            }
            confinedShare = share;
        }
        return reservedCount;
    }
}
