package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrame;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One HTTP/2 connection with prior knowledge, through Netty's multiplexer, which the product does not use. */
final class Http2TestClient implements AutoCloseable {
    final Channel channel;

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    /** {@code body} fails if the stream closes before its end. */
    record Stream(Channel channel, CompletableFuture<Http2Headers> headers, CompletableFuture<String> body) {
        int readStatus() {
            return Integer.parseInt(headers.join().status().toString());
        }

        Stream sendHeaders(Http2Headers request, boolean last) {
            var _ = channel.writeAndFlush(new DefaultHttp2HeadersFrame(request, last));
            return this;
        }

        Stream sendContent(String content, boolean last) {
            var _ = channel.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.copiedBuffer(content, UTF_8), last));
            return this;
        }
    }

    Http2TestClient(SocketAddress address, Http2Settings settings) {
        channel = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(Http2FrameCodecBuilder.forClient()
                        .initialSettings(settings)
                        .encoderEnforceMaxConcurrentStreams(true)
                        .gracefulShutdownTimeoutMillis(0)
                        .build())
                .connect(address)
                .syncUninterruptibly()
                .channel();
        channel.pipeline().addLast(new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
    }

    /** Sends a request without a body, with the token and the pairs of names and values in {@code headers}. */
    Stream sendRequest(String methodAndPath, String... headers) {
        return openStream()
                .sendHeaders(createHeaders(methodAndPath, headers).add("authorization", "Bearer secret"), true);
    }

    /** Sends the headers and the token of a request whose body follows. */
    Stream startRequest(String methodAndPath) {
        return openStream().sendHeaders(createHeaders(methodAndPath).add("authorization", "Bearer secret"), false);
    }

    static Http2Headers createHeaders(String methodAndPath, String... headers) {
        String[] parts = methodAndPath.split(" ", 2);
        Http2Headers result = new DefaultHttp2Headers()
                .method(parts[0])
                .path(parts[1])
                .scheme("http")
                .authority("node");
        for (int index = 0; index < headers.length; index += 2) {
            result.add(headers[index], headers[index + 1]);
        }
        return result;
    }

    Stream openStream() {
        ResponseCollector collector = new ResponseCollector();
        Channel stream = new Http2StreamChannelBootstrap(channel)
                .handler(collector)
                .open()
                .syncUninterruptibly()
                .getNow();
        return new Stream(stream, collector.headers, collector.body);
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static final class ResponseCollector extends SimpleChannelInboundHandler<Http2StreamFrame> {
        final CompletableFuture<Http2Headers> headers = new CompletableFuture<>();
        final CompletableFuture<String> body = new CompletableFuture<>();
        private final StringBuilder text = new StringBuilder();

        @Override
        protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
            if (frame instanceof Http2HeadersFrame head) {
                headers.complete(head.headers());
                finishBody(head.isEndStream());
            } else if (frame instanceof Http2DataFrame data) {
                text.append(data.content().toString(UTF_8));
                finishBody(data.isEndStream());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            headers.completeExceptionally(new IllegalStateException("the stream closed"));
            body.completeExceptionally(new IllegalStateException("the stream closed"));
        }

        private void finishBody(boolean last) {
            if (last) {
                body.complete(text.toString());
            }
        }
    }
}
