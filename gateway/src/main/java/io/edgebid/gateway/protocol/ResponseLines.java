package io.edgebid.gateway.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/** Passes the one HTTP response of a channel to a listener, line by line. It drops a line that breaks off. */
public final class ResponseLines extends SimpleChannelInboundHandler<Object> {
    /** Gets nothing after {@code onEnd}, which comes once. An exception from another method ends the response. */
    public interface Listener {
        void onStatus(int status);

        void onLine(byte[] line);

        /** {@code failure} is null if the response is complete. */
        void onEnd(@Nullable String failure);
    }

    private final Listener listener;
    private boolean ended;

    private ResponseLines(Listener listener) {
        this.listener = listener;
    }

    /** {@code pipeline} must end with an HTTP decoder. */
    public static void addHandlers(ChannelPipeline pipeline, Listener listener) {
        pipeline.addLast(
                new ContentUnwrapper(),
                new LineBasedFrameDecoder(ReplyRequest.MAX_REPLY_BYTES, true, true),
                new ResponseLines(listener));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (ended) {
            return;
        }
        switch (message) {
            case HttpResponse response -> listener.onStatus(response.status().code());
            case ByteBuf line -> {
                if (line.isReadable()) {
                    listener.onLine(ByteBufUtil.getBytes(line));
                }
            }
            case LastHttpContent _ -> endResponse(context, null);
            default -> {}
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        endResponse(context, "the connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        endResponse(context, cause.toString());
    }

    private void endResponse(ChannelHandlerContext context, @Nullable String failure) {
        if (!ended) {
            ended = true;
            listener.onEnd(failure);
            var _ = context.close();
        }
    }

    private static final class ContentUnwrapper extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (message instanceof HttpResponse) {
                context.fireChannelRead(message);
            } else if (message instanceof HttpContent content) {
                context.fireChannelRead(content.content());
            }
            if (message instanceof LastHttpContent last && last.decoderResult().isSuccess()) {
                context.fireChannelRead(Unpooled.wrappedBuffer(new byte[] {'\n'}));
                context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
            }
        }
    }
}
