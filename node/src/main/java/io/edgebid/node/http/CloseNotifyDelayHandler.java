package io.edgebid.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a client's {@code close_notify} from the TLS handler while responses are due. In TLS 1.3 that alert closes
 * only the client's direction, but Netty's OpenSSL engine closes both.
 *
 * <p>The alert is encrypted and may be padded, so it looks like any record. But nothing follows it, and the TLS handler
 * cannot read it without its last byte. A pipelined request that lacks that byte would have waited for its turn anyway.
 */
final class CloseNotifyDelayHandler extends ChannelInboundHandlerAdapter {
    private record LastByte(byte value, InputClock.Arrival arrival) {}

    private final ResponseQueue responses;
    private final InputClock clock;
    private @Nullable LastByte withheldByte;
    /** The end of the input must not overtake {@link #withheldByte}. */
    private boolean shutdownWithheld;

    CloseNotifyDelayHandler(ResponseQueue responses, InputClock clock) {
        this.responses = responses;
        this.clock = clock;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        responses.onNoResponseDue(() -> {
            if (withheldByte != null) {
                // As a task of its own, since the last response may complete inside the TLS handler.
                context.executor().execute(() -> resumeInput(context));
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (!input.isReadable()) {
            input.release();
            return;
        }
        int lastIndex = input.writerIndex() - 1;
        LastByte lastByte = new LastByte(input.getByte(lastIndex), clock.getArrival());
        forwardWithheldByte(context);
        clock.forwardInput(context, input.writerIndex(lastIndex), lastByte.arrival());
        withheldByte = lastByte;
        if (!responses.isResponseDue()) {
            forwardWithheldByte(context);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && withheldByte != null) {
            shutdownWithheld = true;
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    private void resumeInput(ChannelHandlerContext context) {
        if (withheldByte != null && !responses.isResponseDue()) {
            forwardWithheldByte(context);
            context.fireChannelReadComplete();
            if (shutdownWithheld) {
                context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
            }
        }
    }

    private void forwardWithheldByte(ChannelHandlerContext context) {
        LastByte lastByte = withheldByte;
        withheldByte = null;
        if (lastByte != null && context.channel().isActive()) {
            clock.forwardInput(context, Unpooled.wrappedBuffer(new byte[] {lastByte.value()}), lastByte.arrival());
        }
    }
}
