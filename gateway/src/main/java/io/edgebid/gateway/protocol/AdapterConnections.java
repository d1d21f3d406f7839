package io.edgebid.gateway.protocol;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.FingerprintTrustManagerFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLException;

/** One event loop's connection to each adapter. A reply then stays on one thread from its adapter to its client. */
public final class AdapterConnections {
    private final EventLoop loop;
    private final Map<String, Future<Channel>> connectionsByFingerprint = new HashMap<>();

    public AdapterConnections(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code listener} gets nothing unless the result succeeds. */
    Future<Http2StreamChannel> openStream(AdapterEndpoint endpoint, ResponseLines.Listener listener) {
        Promise<Http2StreamChannel> stream = loop.newPromise();
        Future<Channel> connection = connectToAdapter(endpoint);
        connection.addListener(_ -> {
            if (!connection.isSuccess()) {
                stream.setFailure(connection.cause());
                return;
            }
            var _ = new Http2StreamChannelBootstrap(connection.getNow())
                    .handler(Sockets.createInitializer(channel -> {
                        channel.pipeline().addLast(new Http2StreamFrameToHttpObjectCodec(/* isServer= */ false));
                        ResponseLines.addHandlers(channel.pipeline(), listener);
                    }))
                    .open(stream);
        });
        return stream;
    }

    private Future<Channel> connectToAdapter(AdapterEndpoint endpoint) {
        String fingerprint = endpoint.fingerprint();
        Future<Channel> existing = connectionsByFingerprint.get(fingerprint);
        if (existing != null) {
            return existing;
        }
        Future<Channel> connection = Sockets.openConnection(
                loop,
                endpoint.host(),
                endpoint.port(),
                channel -> Http2Pipelines.addHandlers(
                        channel, createTls(fingerprint), Sockets.createInitializer(pushed -> {
                            var _ = pushed.close();
                        })));
        connectionsByFingerprint.put(fingerprint, connection);
        connection.addListener(_ -> {
            Future<?> end = connection.isSuccess() ? connection.getNow().closeFuture() : connection;
            end.addListener(_ -> connectionsByFingerprint.remove(fingerprint, connection));
        });
        return connection;
    }

    private static SslContext createTls(String fingerprint) {
        try {
            return SslContextBuilder.forClient()
                    .protocols("TLSv1.3")
                    .trustManager(FingerprintTrustManagerFactory.builder("SHA-256")
                            .fingerprints(fingerprint)
                            .build())
                    // The fingerprint identifies the adapter, whatever its host's name.
                    .endpointIdentificationAlgorithm(null)
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
