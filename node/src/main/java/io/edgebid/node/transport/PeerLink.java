package io.edgebid.node.transport;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Another node: one connection to it, and the frames not yet written to that connection. */
final class PeerLink {
    /** Enough for the chunks of a Raft snapshot. */
    private static final int IN_SITE_QUEUE_BYTES = 8 << 20;

    private static final int CROSS_SITE_QUEUE_BYTES = 1 << 20;
    /** More than the largest congestion window. */
    private static final int BULK_QUEUE_BYTES = 20 << 20;

    private static final long MAX_QUEUE_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long DUPLICATE_TIMEOUT_NANOS =
            TimeUnit.MILLISECONDS.toNanos(2L * Connection.ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
    private static final Comparator<NodeId> NODE_ORDER =
            Comparator.comparing(NodeId::site).thenComparingInt(NodeId::index);

    private final NodeId id;

    private final EventLoop loop;
    private final boolean inSite;
    private final boolean forBlobs;
    private final int maxQueueBytes;
    /** If both nodes have dialed, both keep the connection that the lower one dialed. */
    private final boolean prefersDialed;

    private volatile @Nullable Connection preferredConnection;
    private volatile @Nullable Connection otherConnection;
    private List<byte[]> queue = new ArrayList<>();
    private int queuedBytes;
    private long queueStartNanos;

    PeerLink(NodeId self, NodeId id, EventLoop loop, boolean forBlobs, boolean bulk) {
        this.forBlobs = forBlobs;
        this.id = id;

        this.loop = loop;
        inSite = self.site().equals(id.site());
        maxQueueBytes = bulk ? BULK_QUEUE_BYTES : inSite ? IN_SITE_QUEUE_BYTES : CROSS_SITE_QUEUE_BYTES;
        prefersDialed = NODE_ORDER.compare(self, id) < 0;
    }

    NodeId getId() {
        return id;
    }

    List<Connection> listConnections() {
        return Stream.of(preferredConnection, otherConnection)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean isInSite() {
        return inSite;
    }

    boolean isForBlobs() {
        return forBlobs;
    }

    boolean isConnected() {
        return preferredConnection != null || otherConnection != null;
    }

    boolean hasSentSince(long timeNanos) {
        return queueStartNanos > timeNanos;
    }

    boolean hasQueuedFrames() {
        return !queue.isEmpty();
    }

    /** Queues {@code frame} for the next {@link #flushFrames}, or drops it if the queue is full. */
    void queueFrame(Frame frame, long sentNanos) {
        if (!isConnected() && loop.nanoTime() - queueStartNanos > MAX_QUEUE_AGE_NANOS) {
            discardFrames();
        }
        if (queue.isEmpty()) {
            queueStartNanos = loop.nanoTime();
        }
        if (queuedBytes < maxQueueBytes) {
            queue.add(FrameCodec.encodeMessage(frame, sentNanos));
            queuedBytes += queue.getLast().length;
        }
    }

    /** Writes the queue, or drops it if the peer has stopped reading. Needs a connection. */
    void flushFrames() {
        Connection connection = preferredConnection != null ? preferredConnection : otherConnection;
        if (connection == null || queue.isEmpty()) {
            return;
        }
        List<byte[]> messages = queue;
        discardFrames();
        if (connection.getChannel().isWritable()) {
            long nowNanos = loop.nanoTime();
            for (byte[] message : messages) {
                FrameCodec.writeQueueingDelay(message, nowNanos);
            }
            connection.writeMessages(messages);
        }
    }

    void discardFrames() {
        queue = new ArrayList<>();
        queuedBytes = 0;
    }

    void addConnection(Connection connection) {
        connection
                .getChannel()
                .config()
                .setWriteBufferWaterMark(new WriteBufferWaterMark(maxQueueBytes, maxQueueBytes));
        Connection replaced;
        if (connection.isDialed() == prefersDialed) {
            replaced = preferredConnection;
            preferredConnection = connection;
        } else {
            replaced = otherConnection;
            otherConnection = connection;
        }
        // A node dials again only after it has lost its previous connection.
        if (replaced != null) {
            replaced.close();
        }
        flushFrames();
        if (preferredConnection != null && otherConnection != null) {
            resolveDuplicate(preferredConnection, otherConnection);
        }
    }

    void removeConnection(Connection connection) {
        if (connection.equals(preferredConnection)) {
            preferredConnection = null;
        } else if (connection.equals(otherConnection)) {
            otherConnection = null;
        }
    }

    /**
     * Either both nodes dialed at once, or the peer lost its end of one connection in a power loss or a partition. A
     * write tells which: a half-open {@code preferred} is reset or times out, and {@code other} then stays.
     */
    private void resolveDuplicate(Connection preferred, Connection other) {
        preferred.writeMessages(List.of(new byte[FrameCodec.HEADER_BYTES]));
        loop.schedule(DUPLICATE_TIMEOUT_NANOS, () -> {
            if (preferred.equals(preferredConnection)) {
                other.close();
            }
        });
    }
}
