package io.edgebid.lab.emulation;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnresolvedAddressException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's copy of a queue that nodes on several hosts share. Each node reports its own work to the others in UDP
 * datagrams, and appends theirs. A copy therefore lacks at most {@link #REPORT_THRESHOLD_NANOS} of each other node's
 * work, plus what is in transit.
 */
final class ReplicatedBacklog implements Backlog, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedBacklog.class);

    /** Bounds the reports of a saturated queue to 1,000 a second. */
    private static final long REPORT_THRESHOLD_NANOS = 1_000_000;

    private static final int REPORT_BYTES = 2 * Long.BYTES;

    private final Backlog copy = Backlog.createLocal();
    private final AtomicLong unreportedNanos = new AtomicLong();
    private final ExecutorService reportExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("uplink-sender").daemon().factory());
    private final DatagramChannel channel;
    private final List<InetSocketAddress> peers;
    private final LongSupplier clock;

    /** {@code channel} is bound, and {@code clock} gives Unix time in nanoseconds. */
    ReplicatedBacklog(DatagramChannel channel, List<InetSocketAddress> peers, LongSupplier clock) {
        this.channel = channel;
        this.peers = peers;
        this.clock = clock;
        Thread.ofPlatform().name("uplink-receiver").daemon().start(this::receiveReports);
    }

    @Override
    public long appendWork(long nowNanos, long durationNanos) {
        long earlierNanos = unreportedNanos.getAndAdd(durationNanos);
        if (earlierNanos < REPORT_THRESHOLD_NANOS && earlierNanos + durationNanos >= REPORT_THRESHOLD_NANOS) {
            reportExecutor.execute(() -> sendReport(nowNanos));
        }
        return copy.appendWork(nowNanos, durationNanos);
    }

    @Override
    public void close() throws IOException {
        reportExecutor.close();
        channel.close();
    }

    private void sendReport(long arrivalNanos) {
        ByteBuffer report =
                ByteBuffer.allocate(REPORT_BYTES).putLong(arrivalNanos).putLong(unreportedNanos.getAndSet(0));
        for (InetSocketAddress peer : peers) {
            try {
                channel.send(report.rewind(), new InetSocketAddress(peer.getHostString(), peer.getPort()));
            } catch (IOException | UnresolvedAddressException e) {
                // Its host is down or cut off, so its nodes do not use the queue either.
                LOG.debug("cannot report the uplink's use to {}", peer, e);
            }
        }
    }

    private void receiveReports() {
        ByteBuffer report = ByteBuffer.allocate(REPORT_BYTES);
        try {
            while (true) {
                channel.receive(report.clear());
                if (!report.hasRemaining()) {
                    // At its own time, so that the reports that a paused node reads late add no backlog.
                    var _ = copy.appendWork(Math.min(report.getLong(0), clock.getAsLong()), report.getLong(Long.BYTES));
                }
            }
        } catch (ClosedChannelException _) {
            // The end of this thread.
        } catch (IOException e) {
            LOG.error("this node no longer sees how others use the site's bandwidth_mbps", e);
        }
    }
}
