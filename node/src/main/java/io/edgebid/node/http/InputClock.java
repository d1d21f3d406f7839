package io.edgebid.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Dates the input of one API connection, before TLS. The kernel reports only when the last byte arrived, so in a stall's
 * backlog each earlier byte counts as old as the stall. The last byte is passed on by itself: a request that is complete
 * without it was followed by something, be it another request, a frame or a TLS alert.
 */
final class InputClock extends ChannelInboundHandlerAdapter {
    /** A longer backlog may have filled the receive window, and its end has then waited in the client's kernel. */
    private static final int MAX_DATED_BACKLOG_BYTES = 16 << 10;

    /** @param measured false if {@code nanos} is only a lower bound */
    record Arrival(long nanos, boolean measured) {}

    private final StallDetector stalls;
    private final Channel channel;

    /** The kernel's time before the latest read. Afterwards it could be that of data that the read did not return. */
    private long receiptNanos;

    /** The input that has not been passed on arrived after this time, since a read had emptied the socket then. */
    private long minArrivalNanos = Long.MIN_VALUE;

    private OptionalLong stallStartNanos = OptionalLong.empty();
    private long backlogBytes;
    private boolean socketEmptied;
    /** Read, but still queued for the TLS handshake's turn. */
    private long queuedBytes;

    /** Null on an in-memory channel. */
    private @Nullable Arrival arrival;

    /** Called before the first read of {@code channel}. */
    @SuppressWarnings("deprecation")
    InputClock(StallDetector stalls, Channel channel) {
        this.stalls = stalls;
        this.channel = channel;
        if (channel instanceof SocketChannel) {
            RecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
            channel.config()
                    .setRecvByteBufAllocator(
                            () -> new ReadObserver((RecvByteBufAllocator.ExtendedHandle) allocator.newHandle()));
            channel.pipeline().addFirst(this);
        }
    }

    /** Returns the arrival of the bytes that the pipeline is processing. */
    Arrival getArrival() {
        return arrival == null ? new Arrival(System.nanoTime(), true) : arrival;
    }

    /** Returns a time by which all input so far had arrived. */
    long readLatestArrivalNanos() {
        long idleNanos = readIdleNanos();
        return System.nanoTime() - idleNanos;
    }

    /** Returns the time since the kernel last received data, to within its timer tick. */
    private long readIdleNanos() {
        return channel instanceof EpollSocketChannel socket && socket.isActive()
                ? TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv())
                : 0;
    }

    /** Passes {@code input} to the handler after {@code context}, which sees it arrive at {@code inputArrival}. */
    void forwardInput(ChannelHandlerContext context, ByteBuf input, Arrival inputArrival) {
        arrival = inputArrival;
        context.fireChannelRead(input);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        queuedBytes -= input.readableBytes();
        if (stallStartNanos.isPresent()) {
            long earliestNanos = Math.max(stallStartNanos.getAsLong(), minArrivalNanos);
            Arrival earliest = new Arrival(Math.min(receiptNanos, earliestNanos), false);
            if (!hasReadWholeBacklog() || !(channel instanceof EpollSocketChannel)) {
                forwardInput(context, input, earliest);
                return;
            }
            forwardInput(context, input.readRetainedSlice(input.readableBytes() - 1), earliest);
        }
        forwardInput(context, input, new Arrival(receiptNanos, true));
    }

    /** Returns whether the latest read left no input in either kernel, and none is queued for the handshake's turn. */
    private boolean hasReadWholeBacklog() {
        return socketEmptied && queuedBytes == 0 && backlogBytes <= MAX_DATED_BACKLOG_BYTES;
    }

    /** Netty calls nothing but the buffer allocator before a read. */
    @SuppressWarnings("deprecation")
    private final class ReadObserver extends RecvByteBufAllocator.DelegatingHandle
            implements RecvByteBufAllocator.ExtendedHandle {
        private long nextReceiptNanos;
        private long readStartNanos;
        private long previousReadStartNanos;

        ReadObserver(RecvByteBufAllocator.ExtendedHandle delegate) {
            super(delegate);
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            // In this order, a pause between the two calls makes the input look older, and never younger.
            readStartNanos = System.nanoTime();
            nextReceiptNanos = readStartNanos - readIdleNanos();
            return super.allocate(allocator);
        }

        @Override
        public void lastBytesRead(int length) {
            super.lastBytesRead(length);
            if (length > 0) {
                if (hasReadWholeBacklog()) {
                    minArrivalNanos = previousReadStartNanos;
                }
                previousReadStartNanos = readStartNanos;
                OptionalLong currentStall = stalls.findStallStart();
                backlogBytes = length + (currentStall.equals(stallStartNanos) ? backlogBytes : 0);
                stallStartNanos = currentStall;
                receiptNanos = nextReceiptNanos;
                socketEmptied = length < attemptedBytesRead();
                queuedBytes += length;
            }
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
            return ((RecvByteBufAllocator.ExtendedHandle) delegate()).continueReading(hasMoreData);
        }
    }
}
