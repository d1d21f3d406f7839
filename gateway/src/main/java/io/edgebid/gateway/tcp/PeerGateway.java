package io.edgebid.gateway.tcp;

import io.edgebid.gateway.protocol.Sockets;
import io.edgebid.gateway.routing.Endpoints;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The gateways of another site, through which this one reaches its tasks there over TLS. */
public record PeerGateway(List<URI> urls, String key, SslContext tls) {
    private static final int RESPONSE_TIMEOUT_S = 5;

    /** The result's listeners must add their handlers at once: the task's first bytes may follow the response. */
    Future<Channel> openTunnel(EventLoop loop, URI endpoint) {
        URI url = urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
        Promise<Channel> tunnel = loop.newPromise();
        Future<Channel> connection = Sockets.openConnection(
                loop,
                url.getHost(),
                url.getPort(),
                channel -> channel.pipeline()
                        .addLast(
                                tls.newHandler(channel.alloc(), url.getHost(), url.getPort()),
                                new ReadTimeoutHandler(RESPONSE_TIMEOUT_S),
                                new HttpClientCodec(),
                                new ConnectHandler(Endpoints.formatAddress(endpoint), key, tunnel)));
        connection.addListener(_ -> {
            if (!connection.isSuccess()) {
                tunnel.tryFailure(connection.cause());
            }
        });
        return tunnel;
    }

    /** Omits the key. */
    @Override
    public String toString() {
        return urls.toString();
    }

    private static final class ConnectHandler extends ChannelInboundHandlerAdapter {
        private final String target;
        private final String key;
        private final Promise<Channel> tunnel;

        ConnectHandler(String target, String key, Promise<Channel> tunnel) {
            this.target = target;
            this.key = key;
            this.tunnel = tunnel;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            FullHttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.CONNECT, target);
            request.headers().set(HttpHeaderNames.HOST, target).set(HttpHeaderNames.AUTHORIZATION, "Bearer " + key);
            var _ = context.writeAndFlush(request);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ReferenceCountUtil.release(message);
            if (message instanceof HttpResponse response && !response.status().equals(HttpResponseStatus.OK)) {
                exceptionCaught(context, new IOException("the site's gateway answered " + response.status()));
            } else if (message instanceof LastHttpContent && !tunnel.isDone()) {
                context.pipeline().remove(this).remove(ReadTimeoutHandler.class);
                tunnel.setSuccess(context.channel());
                context.pipeline().remove(HttpClientCodec.class);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            tunnel.tryFailure(new IOException("the site's gateway closed the connection"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            tunnel.tryFailure(cause);
            var _ = context.close();
        }
    }
}
