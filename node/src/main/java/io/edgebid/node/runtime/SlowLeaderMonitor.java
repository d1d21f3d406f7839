package io.edgebid.node.runtime;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.WorkerReport;
import io.edgebid.node.platform.EventLoop;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a voter waits for a processor while others of its site do not. Lateness that its own work explains does not
 * count, since a successor would have the same work (journal/slow-machines.md).
 */
final class SlowLeaderMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowLeaderMonitor.class);

    /** Shares no factor with a tick or the period of a processor quota, so the samples fall on every phase of those. */
    private static final long SAMPLE_INTERVAL = Timing.fromMillis(137);

    /** Several times the lateness of a timer on a host with idle cores. */
    private static final long MIN_STALL = Timing.fromMillis(10);

    /** Of the last eight samples. A pause or a few collections stall fewer. */
    private static final int MIN_STALL_COUNT = 4;

    /** After stalls that began with this node's leadership, and so would follow that to a successor. */
    private static final long OFFER_DELAY = Timing.fromMillis(30_000);

    private final EventLoop loop;
    private final BooleanSupplier isVoter;
    private final IntConsumer onSlow;
    /** When each node that is fit to lead last told this one, as its leader. */
    private final Map<Integer, Long> reportNanosByNode = new TreeMap<>();

    /** One bit for each sample, the latest lowest. */
    private byte stalls;

    /** The first stall since the latest time without any. */
    private long firstStallNanos;

    private long leadershipNanos = Timing.NEVER;
    private long nextOfferNanos = Timing.NEVER;

    private boolean sampling;
    /** Since the latest time without stalls. */
    private boolean warned;

    /** {@code onSlow} gets, in turn, each node that would lead better. */
    SlowLeaderMonitor(EventLoop loop, BooleanSupplier isVoter, IntConsumer onSlow) {
        this.loop = loop;
        this.isVoter = isVoter;
        this.onSlow = onSlow;
    }

    /** Samples for as long as this node votes, since that costs wake-ups. */
    void startSampling() {
        if (sampling || !isVoter.getAsBoolean()) {
            return;
        }
        sampling = true;
        long dueNanos = loop.nanoTime() + SAMPLE_INTERVAL;
        long startProcessorNanos = loop.getProcessorNanos();
        loop.schedule(SAMPLE_INTERVAL, () -> {
            addSample(loop.nanoTime() - dueNanos - (loop.getProcessorNanos() - startProcessorNanos));
            sampling = false;
            startSampling();
        });
    }

    void recordLeadership() {
        leadershipNanos = loop.nanoTime();
    }

    boolean isProcessorAvailable() {
        return sampling && stalls == 0;
    }

    void recordReport(int node, WorkerReport report) {
        if (report.getProcessorAvailable()
                && !(report.getDiskSlow() || report.getEvacuating() || report.getShuttingDown())) {
            reportNanosByNode.put(node, loop.nanoTime());
        } else {
            reportNanosByNode.remove(node);
        }
    }

    private void addSample(long stallNanos) {
        firstStallNanos = stalls == 0 ? loop.nanoTime() : firstStallNanos;
        stalls = (byte) (stalls << 1 | (stallNanos >= MIN_STALL ? 1 : 0));
        warned &= stalls != 0;
        if (Integer.bitCount(Byte.toUnsignedInt(stalls)) < MIN_STALL_COUNT) {
            return;
        }
        if (firstStallNanos >= leadershipNanos && firstStallNanos - leadershipNanos < Byte.SIZE * SAMPLE_INTERVAL) {
            nextOfferNanos = leadershipNanos + OFFER_DELAY;
        }
        if (loop.nanoTime() < nextOfferNanos) {
            return;
        }
        reportNanosByNode.forEach((node, reportNanos) -> {
            // An earlier report cannot tell whether the cause of the stalls affects that node too.
            if (reportNanos - firstStallNanos >= 2 * SAMPLE_INTERVAL
                    && loop.nanoTime() - reportNanos < Timing.WORKER_HEARTBEAT_INTERVAL + Timing.REPLY_TIMEOUT) {
                warnOnce(node);
                onSlow.accept(node);
            }
        });
    }

    private void warnOnce(int successorNode) {
        if (!warned) {
            warned = true;
            LOGGER.warn(
                    "this leader is short of processor time: {} of its last {} timers ran over {} ms late, so it offers its leadership to node {}",
                    MIN_STALL_COUNT,
                    Byte.SIZE,
                    (long) Timing.toMillis(MIN_STALL),
                    successorNode);
        }
    }
}
