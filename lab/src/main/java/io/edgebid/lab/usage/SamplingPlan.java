package io.edgebid.lab.usage;

import static io.edgebid.api.ApiLimits.checkRange;

/**
 * The body of {@code POST /v1/usage}, which replaces any earlier plan. The node takes a sample every {@code intervalMs} for
 * {@code burstMs}, and then every second until {@code totalMs} have passed. Nodes that do not lead are many, and
 * reported only together, so they take an eighth as many.
 *
 * @param includesHost whether this node also samples its host's cores
 */
public record SamplingPlan(int intervalMs, long burstMs, long totalMs, boolean includesHost) {
    private static final int MAX_INTERVAL_MS = 1_000;

    private static final int MIN_INTERVAL_MS = 50;
    private static final int NON_LEADER_INTERVAL_FACTOR = 8;
    private static final int SAMPLES_PER_BURST = 40;
    /** Covers the time until every node has its plan, and the last request's deadline. */
    private static final int BURST_MARGIN_MS = 3_500;

    public SamplingPlan {
        checkRange("interval_ms", intervalMs, MIN_INTERVAL_MS, MAX_INTERVAL_MS);
    }

    int computeIntervalMs(long elapsedMs, boolean leader) {
        int factor = leader || includesHost ? 1 : NON_LEADER_INTERVAL_FACTOR;
        return elapsedMs < burstMs ? Math.min(factor * intervalMs, MAX_INTERVAL_MS) : MAX_INTERVAL_MS;
    }

    /** Returns the plan for timed events that span {@code eventsMs}, in a run that goes on for up to {@code afterMs}. */
    public static SamplingPlan of(long eventsMs, long afterMs, boolean includesHost) {
        long burstMs = eventsMs + BURST_MARGIN_MS;
        return new SamplingPlan(
                Math.clamp(eventsMs / SAMPLES_PER_BURST, MIN_INTERVAL_MS, MAX_INTERVAL_MS),
                burstMs,
                burstMs + afterMs,
                includesHost);
    }
}
