package io.edgebid.gateway.tcp;

import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.protocol.Sockets;
import io.edgebid.gateway.routing.Endpoints;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Connects another site's gateway to a task at this site, on its {@code CONNECT} request.
 *
 * @param taskHosts with the ports, the only addresses that a peer can reach
 */
public record TunnelServer(Set<String> taskHosts, int firstPort, int lastPort) {
    /** Replaces the channel's HTTP codec and its {@code requestHandler} by a relay, or else calls {@code onError}. */
    public void openTunnel(
            Channel peer, Class<? extends ChannelHandler> requestHandler, String target, Consumer<ApiError> onError) {
        URI address = Endpoints.parseEndpoint(target);
        if (address == null
                || !taskHosts.contains(address.getHost())
                || address.getPort() < firstPort
                || address.getPort() > lastPort) {
            onError.accept(new ApiError(403, "forbidden", "the address is not within task_hosts and the task ports"));
            return;
        }
        Future<Channel> connection = Sockets.openConnection(
                peer.eventLoop(),
                address.getHost(),
                address.getPort(),
                channel -> channel.config().setAutoRead(false));
        connection.addListener(_ -> {
            if (!connection.isSuccess()) {
                onError.accept(new ApiError(502, "task_unreachable", "cannot connect: " + connection.cause()));
            } else if (!peer.isActive()) {
                var _ = connection.getNow().close();
            } else {
                var _ = peer.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
                peer.pipeline().remove(requestHandler);
                ByteRelay.joinChannels(peer, connection.getNow());
                peer.pipeline().remove(HttpServerCodec.class);
            }
        });
    }
}
