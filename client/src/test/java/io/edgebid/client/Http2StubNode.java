package io.edgebid.client;

import io.edgebid.api.json.Json;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** As {@link StubNode}, over HTTP/2 with at most 100 streams. It answers pings by itself. */
final class Http2StubNode implements AutoCloseable {
    record Exchange(Channel stream, Http2Headers headers) {
        Channel getConnection() {
            return stream.parent();
        }

        Exchange sendResponse(Object body) {
            var _ = stream.write(new DefaultHttp2HeadersFrame(
                    new DefaultHttp2Headers().status("200").add("edgebid-leader", "true")));
            var _ = stream.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(Json.toBytes(body)), true));
            return this;
        }
    }

    private final BlockingQueue<Exchange> requests = new LinkedBlockingQueue<>();
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Channel listener = new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                    channel.pipeline()
                            .addLast(
                                    Http2FrameCodecBuilder.forServer()
                                            .gracefulShutdownTimeoutMillis(0)
                                            .build(),
                                    new Http2MultiplexHandler(new RequestCollector()));
                }
            })
            .bind(InetAddress.ofLiteral("127.0.0.1"), 0)
            .syncUninterruptibly()
            .channel();

    URI getUrl() {
        return URI.create("http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
    }

    /** Stops the node, as a pause does, until the returned future is completed. */
    CompletableFuture<Boolean> pauseNode() {
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        loop.execute(resumed::join);
        return resumed;
    }

    /** The calling test needs a timeout. */
    Exchange takeRequest() throws InterruptedException {
        return requests.take();
    }

    /** Discards all further input of {@code connection}, as a host without power does. */
    static void silenceConnection(Channel connection) {
        connection.pipeline().addFirst(new SimpleChannelInboundHandler<Object>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, Object message) {}
        });
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ChannelHandler.Sharable
    private final class RequestCollector extends SimpleChannelInboundHandler<Http2HeadersFrame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Http2HeadersFrame frame) {
            requests.add(new Exchange(context.channel(), frame.headers()));
        }
    }
}
