package io.edgebid.node.runtime;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import java.util.function.IntConsumer;

/**
 * Notices that a leader's own machine has lost its route to the other sites. They then address every voter, so their
 * envelopes arrive only through the followers. If the whole site is cut off, none arrives at all.
 */
final class UplinkMonitor {
    private final EventLoop loop;
    private final IntConsumer onCutOff;
    private long directNanos;

    /** {@code onCutOff} gets the index of a node that other sites still reach. */
    UplinkMonitor(EventLoop loop, IntConsumer onCutOff) {
        this.loop = loop;
        this.onCutOff = onCutOff;
    }

    /** Notes an envelope from a site that hears this leader. Also called at the start of a term, when other sites still address the previous leader. */
    void recordDirectEnvelope() {
        directNanos = loop.nanoTime();
    }

    /** Notes an envelope that {@code node} has relayed from a site that has not heard this leader lately. */
    void recordRelayedEnvelope(int node) {
        if (isIsolated()) {
            // The sender's direct copy may be just behind.
            loop.schedule(Timing.TICK_INTERVAL, () -> {
                if (isIsolated()) {
                    onCutOff.accept(node);
                }
            });
        }
    }

    private boolean isIsolated() {
        return loop.nanoTime() - directNanos > Timing.SITE_LEASE_RENEWAL_INTERVAL;
    }
}
