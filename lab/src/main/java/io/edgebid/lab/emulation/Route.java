package io.edgebid.lab.emulation;

import java.util.random.RandomGenerator;

/** The round trip and jitter between two sites, summed over the links of a path. */
public record Route(long rttNanos, long jitterNanos) implements Comparable<Route> {
    static final Route LOCAL = new Route(0, 0);
    private static final double NANOS_PER_MILLISECOND = 1e6;

    static Route of(Link link) {
        return new Route(
                Math.round(link.rttMs() * NANOS_PER_MILLISECOND), Math.round(link.jitterMs() * NANOS_PER_MILLISECOND));
    }

    public double getMeanRttMs() {
        return (rttNanos + jitterNanos / 2.0) / NANOS_PER_MILLISECOND;
    }

    /** Returns a one-way delay: each direction has half of the round trip and half of the jitter. */
    long drawDelayNanos(RandomGenerator random) {
        return Math.ceilDiv(rttNanos + (jitterNanos == 0 ? 0 : random.nextLong(jitterNanos)), 2);
    }

    Route plus(Route other) {
        return new Route(rttNanos + other.rttNanos, jitterNanos + other.jitterNanos);
    }

    /** Jitter breaks ties, so that both directions of a pair get the same route. */
    @Override
    public int compareTo(Route other) {
        int order = Long.compare(rttNanos, other.rttNanos);
        return order != 0 ? order : Long.compare(jitterNanos, other.jitterNanos);
    }
}
