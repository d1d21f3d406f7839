package io.edgebid.lab.emulation;

/**
 * An undirected link between two sites.
 *
 * @param jitterMs the bound of a uniform random extra on the round trip
 */
public record Link(String from, String to, double rttMs, double jitterMs) {
    private static final int MAX_DELAY_MS = 3_600_000;

    public Link {
        if (!(rttMs >= 0 && rttMs <= MAX_DELAY_MS && jitterMs >= 0 && jitterMs <= MAX_DELAY_MS)) {
            throw new IllegalArgumentException(
                    "rtt_ms and jitter_ms must be from 0 to " + MAX_DELAY_MS + ", got " + rttMs + " and " + jitterMs);
        }
    }
}
