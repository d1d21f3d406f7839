package io.edgebid.gateway.protocol;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;

/** Sets up both ends of the connection between a gateway and an adapter, which carries many replies at once. */
public final class Http2Pipelines {
    private static final int PING_INTERVAL_S = 2;
    private static final int MAX_UNANSWERED_PING_COUNT = 2;
    private static final int MAX_IDLE_PING_COUNT = 30;

    /** Above the tasks of one server, each of which has one reply at a time. */
    private static final int MAX_STREAM_COUNT = 1024;

    private static final int WINDOW_BYTES = 1 << 20;

    private Http2Pipelines() {}

    /** {@code streamHandler} is added to each stream that the peer opens. */
    public static void addHandlers(Channel channel, SslContext tls, ChannelHandler streamHandler) {
        Http2FrameCodec codec = (tls.isServer()
                        ? Http2FrameCodecBuilder.forServer()
                        : Http2FrameCodecBuilder.forClient())
                .initialSettings(Http2Settings.defaultSettings()
                        .maxConcurrentStreams(MAX_STREAM_COUNT)
                        .initialWindowSize(WINDOW_BYTES))
                // Each client that disconnects resets a stream.
                .decoderEnforceMaxRstFramesPerWindow(0, 0)
                .encoderEnforceMaxRstFramesPerWindow(0, 0)
                .gracefulShutdownTimeoutMillis(0)
                .build();
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(PING_INTERVAL_S, 0, 0),
                        tls.newHandler(channel.alloc()),
                        new FlushConsolidationHandler(
                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES,
                                /* consolidateWhenNoReadInProgress= */ true),
                        codec,
                        new Http2MultiplexHandler(streamHandler),
                        new KeepAliveHandler(codec));
    }

    /** Closes a connection whose peer has vanished, or that has had no stream for a minute. */
    private static final class KeepAliveHandler extends ChannelInboundHandlerAdapter {
        private final Http2FrameCodec codec;
        private int unansweredCount;
        private int idleCount;
        private int lastStreamId;

        KeepAliveHandler(Http2FrameCodec codec) {
            this.codec = codec;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!(event instanceof IdleStateEvent silence)) {
                return;
            }
            var connection = codec.connection();
            int streamId = (connection.isServer() ? connection.remote() : connection.local()).lastStreamCreated();
            idleCount = connection.numActiveStreams() == 0 && streamId == lastStreamId ? idleCount + 1 : 0;
            lastStreamId = streamId;
            unansweredCount = silence.isFirst() ? 0 : unansweredCount + 1;
            var _ = unansweredCount >= MAX_UNANSWERED_PING_COUNT || idleCount >= MAX_IDLE_PING_COUNT
                    ? context.close()
                    : context.writeAndFlush(new DefaultHttp2PingFrame(0));
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ReferenceCountUtil.release(message);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
