package io.edgebid.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.UncheckedBooleanSupplier;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells when the bytes of a connection's current read reached the kernel, so that a busy node does not take its own delay
 * for the link's. The result is never too early, since leases and latency limits rely on it. This is the connection's buffer
 * allocator because Netty calls nothing else before a read.
 */
final class ArrivalClock extends FixedRecvByteBufAllocator {
    private ByteBuf readBuffer;
    private LongSupplier clock;
    private final LongSupplier unixClock;
    private @Nullable SocketPeeker peeker;
    private long peekedLength;
    private long arrivalNanos = Long.MAX_VALUE;
    /** When the socket last had no unread bytes, and the wall clock's offset then. */
    private long emptyNanos;

    private long emptyOffsetNanos;

    ArrivalClock(Channel channel, ByteBuf readBuffer, LongSupplier clock) {
        this(channel, readBuffer, clock, () -> ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()));
    }

    /** Called before the channel's first read. Every read overwrites {@code readBuffer}, which must be unreleasable. */
    ArrivalClock(Channel channel, ByteBuf readBuffer, LongSupplier clock, LongSupplier unixClock) {
        super(readBuffer.capacity());
        this.readBuffer = readBuffer;
        this.clock = clock;
        this.unixClock = unixClock;
        maxMessagesPerRead(channel.metadata().defaultMaxMessagesPerRead());
        channel.config().setRecvByteBufAllocator(this);
    }

    /** As the constructor, but also for a channel that has been read on another loop, which keeps its first allocator. */
    static ArrivalClock attachClock(Channel channel, ByteBuf readBuffer, LongSupplier clock) {
        if (channel.config().getRecvByteBufAllocator() instanceof ArrivalClock attached) {
            attached.readBuffer = readBuffer;
            attached.clock = clock;
            return attached;
        }
        return new ArrivalClock(channel, readBuffer, clock);
    }

    /** Costs one more system call for each read from now on. Without epoll, bytes arrive when they are read. */
    void enableTimestamps(Channel channel) {
        if (channel instanceof EpollSocketChannel socket) {
            peeker = new SocketPeeker(socket);
            emptyOffsetNanos = unixClock.getAsLong() - clock.getAsLong();
            emptyNanos = clock.getAsLong();
        }
    }

    long getArrivalNanos() {
        return Math.min(arrivalNanos, clock.getAsLong());
    }

    @Override
    @SuppressWarnings("deprecation")
    public Handle newHandle() {
        return new PeekingHandle((ExtendedHandle) super.newHandle());
    }

    private void peekSocket(SocketPeeker socket, int maxLength) {
        peekedLength = socket.peekBytes(maxLength);
        long unixNanos = unixClock.getAsLong();
        long nowNanos = clock.getAsLong();
        // If the wall clock was set meanwhile, the timestamp has either offset. The lower one gives the later time.
        long offsetNanos = Math.min(emptyOffsetNanos, unixNanos - nowNanos);
        arrivalNanos = socket.getUnixNanos() > unixNanos
                ? nowNanos
                : Math.max(emptyNanos, socket.getUnixNanos() - offsetNanos);
        if (peekedLength < maxLength) {
            emptyNanos = nowNanos;
            emptyOffsetNanos = unixNanos - nowNanos;
        }
    }

    @SuppressWarnings("deprecation")
    private final class PeekingHandle extends DelegatingHandle implements ExtendedHandle {
        PeekingHandle(ExtendedHandle delegate) {
            super(delegate);
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            ByteBuf buffer = readBuffer.clear();
            if (peeker != null) {
                peekSocket(peeker, buffer.writableBytes());
            }
            return buffer;
        }

        @Override
        public void lastBytesRead(int length) {
            super.lastBytesRead(length);
            if (length > peekedLength) {
                // More bytes arrived after the peek.
                arrivalNanos = Long.MAX_VALUE;
            }
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
            return ((ExtendedHandle) delegate()).continueReading(hasMoreData);
        }
    }
}
