package io.edgebid.core.peer;

import java.util.List;

/**
 * The round trip within which origins look for room while it is ample. Each site advertises its own, and origins use
 * the mean: those in the middle of the city then leave their near room to those at its edge (journal/selection.md).
 */
public final class Radius {
    /** The part of a city that one burst is assumed to need until its demand shows. */
    private static final double CAPACITY_SHARE = 0.55;

    private Radius() {}

    /** Returns the radius that a site with these candidates advertises; 0 until it has measured enough of them. */
    static long computeOwnRadius(List<Peer> nearestFirst) {
        long radiusNanos = findEnclosingRtt(nearestFirst);
        return radiusNanos == Long.MAX_VALUE ? 0 : radiusNanos;
    }

    /** Returns the radius that an origin with these candidates uses. */
    public static long computeCommonRadius(List<Peer> nearestFirst) {
        double sumNanos = 0;
        int count = 0;
        for (Peer peer : nearestFirst) {
            sumNanos += peer.getRadiusNanos();
            count += peer.getRadiusNanos() > 0 ? 1 : 0;
        }
        return count == 0 ? findEnclosingRtt(nearestFirst) : (long) (sumNanos / count);
    }

    /** Returns the round trip within which the sites have {@link #CAPACITY_SHARE} of their slots; the maximum if it is unknown. */
    private static long findEnclosingRtt(List<Peer> nearestFirst) {
        double missingSlots = 0;
        for (Peer peer : nearestFirst) {
            missingSlots += CAPACITY_SHARE * peer.getDeclaredSlots();
        }
        for (Peer peer : nearestFirst) {
            missingSlots -= peer.getDeclaredSlots();
            if (missingSlots <= 0) {
                return peer.getRtt().getUpperBoundNanos();
            }
        }
        return Long.MAX_VALUE;
    }
}
