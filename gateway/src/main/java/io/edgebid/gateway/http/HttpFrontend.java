package io.edgebid.gateway.http;

import io.edgebid.gateway.metrics.GatewayMetrics;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sets up the connections of the gateway's HTTP listener. Thread-safe. */
public final class HttpFrontend {
    private static final int MAX_CONNECTION_COUNT = 50_000;
    private static final int MAX_HEADER_BYTES = 16 << 10;

    /** Beyond the socket's own buffer. Further tokens are joined, which takes far less memory than their chunks. */
    private static final WriteBufferWaterMark WRITE_BUFFER = new WriteBufferWaterMark(2 << 10, 8 << 10);

    final Routes routes;
    final MemoryBudget budget;
    final GatewayMetrics metrics;
    final AtomicInteger openRequestCount = new AtomicInteger();

    private final @Nullable SslContext tls;
    private final AtomicInteger connectionCount = new AtomicInteger();

    public HttpFrontend(Routes routes, MemoryBudget budget, @Nullable SslContext tls, GatewayMetrics metrics) {
        this.routes = routes;
        this.budget = budget;
        this.tls = tls;
        this.metrics = metrics;
        metrics.registerGauge("connections", "Open HTTP connections.", connectionCount::get);
        metrics.registerGauge(
                "open_requests", "Requests that have not ended, this one included.", openRequestCount::get);
        metrics.registerGauge("free_memory_bytes", "What further requests and replies may take.", budget::getFreeBytes);
    }

    public int getOpenRequestCount() {
        return openRequestCount.get();
    }

    public void initializeChannel(Channel channel) {
        channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
        if (connectionCount.incrementAndGet() > MAX_CONNECTION_COUNT) {
            var _ = channel.close();
            return;
        }
        channel.config().setWriteBufferWaterMark(WRITE_BUFFER);
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
                        new HttpConnection(this));
    }
}
