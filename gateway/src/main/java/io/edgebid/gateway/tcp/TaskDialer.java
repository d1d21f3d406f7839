package io.edgebid.gateway.tcp;

import io.edgebid.api.Hosts;
import io.edgebid.gateway.protocol.Sockets;
import io.edgebid.gateway.routing.Endpoints;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.util.Map;

/**
 * Connects to a task's endpoint, and never in clear text across sites.
 *
 * @param singleHost the whole city runs on this host's loopback, so no connection leaves it
 */
public record TaskDialer(String ownSite, Map<String, PeerGateway> peersBySite, boolean singleHost) {
    Future<Channel> connectToTask(EventLoop loop, String site, String endpointText) {
        URI endpoint = Endpoints.parseEndpoint(endpointText);
        PeerGateway peer = peersBySite.get(site);
        if (endpoint == null) {
            return loop.newFailedFuture(new IOException("its endpoint has no host and port: " + endpointText));
        }
        if (!site.equals(ownSite) && peer != null) {
            return peer.openTunnel(loop, endpoint);
        }
        if (site.equals(ownSite) || (singleHost && Hosts.isLoopback(endpoint.getHost()))) {
            return Sockets.openConnection(
                    loop,
                    endpoint.getHost(),
                    endpoint.getPort(),
                    channel -> channel.config().setAutoRead(false));
        }
        return loop.newFailedFuture(new IOException("it runs at site " + site + ", which peers does not list"));
    }
}
