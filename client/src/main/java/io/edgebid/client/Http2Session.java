package io.edgebid.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.edgebid.api.ApiHeaders;
import io.edgebid.client.NodeConnections.Response;
import io.edgebid.client.NodeConnections.StaleConnectionException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 connection, which carries all requests to its node. Confined to one event loop. */
final class Http2Session extends Http2EventAdapter {
    private static final AsciiString LEADER_HEADER = toHeaderName(ApiHeaders.LEADER);
    private static final AsciiString SENT_HEADER = toHeaderName(ApiHeaders.SENT_MS);
    private static final int RECEIVE_WINDOW_BYTES = 16 << 20;
    private static final int MAX_REQUESTS_PER_FLUSH = 32;
    /** Stream ids and send times are 31-bit numbers, so a connection is replaced well before either runs out. */
    private static final int MAX_COUNTER_VALUE = 1 << 30;

    /** {@code onActivity} runs after every read, and {@code onRoundTrip} gets the nanoseconds of each ping. */
    record Observer(Runnable onActivity, LongConsumer onRoundTrip) {}

    private final Channel channel;
    private final Observer observer;
    private final AsciiString scheme;
    private final AsciiString authority;
    private final Http2Connection connection = new DefaultHttp2Connection(/* server= */ false);
    private final Http2ConnectionHandler codec;
    private final ChannelHandlerContext codecContext;
    private final Promise<Boolean> confirmation;
    private final long startNanos = System.nanoTime();
    private final Map<Integer, Exchange> exchangesByStreamId = new HashMap<>();
    /** Those beyond the node's limit of concurrent streams. */
    private final SequencedSet<Exchange> waitingExchanges = new LinkedHashSet<>();

    private long lastReadNanos = startNanos;
    /** The node has received everything that was written before this time, since it has answered what was written then. */
    private long deliveredNanos = startNanos;

    private boolean reused;

    private static final class Exchange {
        final Supplier<@Nullable Request> requestFactory;
        final Promise<Response> response;
        final long startNanos = System.nanoTime();
        final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
        long writeNanos;
        int status;
        boolean leader;

        Exchange(Supplier<@Nullable Request> requestFactory, Promise<Response> response) {
            this.requestFactory = requestFactory;
            this.response = response;
        }
    }

    /** Sends the preface on {@code channel}, which is connected to {@code url}. */
    Http2Session(Channel channel, URI url, Observer observer) {
        this.observer = observer;
        this.channel = channel;
        scheme = toHeaderName(url.getScheme());
        authority = AsciiString.of(url.getRawAuthority());
        confirmation = channel.eventLoop().newPromise();
        connection
                .remote()
                .flowController(
                        new DefaultHttp2RemoteFlowController(connection, new UniformStreamByteDistributor(connection)));
        // Until the node's settings arrive.
        connection.local().maxActiveStreams(Http2CodecUtil.SMALLEST_MAX_CONCURRENT_STREAMS);
        connection.addListener(this);
        codec = new Http2ConnectionHandlerBuilder()
                .connection(connection)
                .frameListener(this)
                .initialSettings(
                        Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(RECEIVE_WINDOW_BYTES))
                .headerSensitivityDetector((name, _) -> !isRepeated(name))
                .gracefulShutdownTimeoutMillis(0)
                .build();
        channel.pipeline()
                .addLast(codec, new FlushConsolidationHandler(MAX_REQUESTS_PER_FLUSH, true), new ChannelListener());
        codecContext = channel.pipeline().context(codec);
    }

    /** Completes with true once the node has sent its settings, or with false if the connection closes first. */
    Future<Boolean> getConfirmation() {
        return confirmation;
    }

    boolean isAcceptingRequests() {
        return channel.isActive()
                && !connection.goAwayReceived()
                && !connection.goAwaySent()
                && connection.local().lastStreamCreated() < MAX_COUNTER_VALUE
                && getUptimeMs() < MAX_COUNTER_VALUE;
    }

    /** Creates the request once a stream is free. Cancelling {@code response} closes a lagging connection. */
    void sendRequest(Supplier<@Nullable Request> requestFactory, Promise<Response> response) {
        Exchange exchange = new Exchange(requestFactory, response);
        waitingExchanges.add(exchange);
        response.addListener(_ -> {
            if (response.isCancelled()) {
                abandonExchange(exchange);
            }
        });
        startWaitingExchanges();
    }

    void sendPing() {
        var _ = codec.encoder().writePing(codecContext, /* ack= */ false, System.nanoTime(), codecContext.newPromise());
        channel.flush();
    }

    /** Closes the connection once it accepts no more requests and has none open. */
    void closeIfDrained() {
        if (exchangesByStreamId.isEmpty() && !isAcceptingRequests()) {
            var _ = channel.close();
        }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        if (!confirmation.isDone()) {
            connection
                    .local()
                    .flowController()
                    .incrementWindowSize(connection.connectionStream(), RECEIVE_WINDOW_BYTES);
            confirmation.trySuccess(true);
        }
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long sentNanos) {
        deliveredNanos = Math.max(deliveredNanos, sentNanos);
        observer.onRoundTrip().accept(Math.max(0, System.nanoTime() - sentNanos));
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream) {
        Exchange exchange = exchangesByStreamId.get(streamId);
        if (exchange == null) {
            return;
        }
        if (headers.status() != null) {
            exchange.status = AsciiString.of(headers.status()).parseInt();
            exchange.leader = headers.contains(LEADER_HEADER, "true");
        }
        if (endOfStream) {
            finishExchange(streamId, exchange);
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
            throws Http2Exception {
        Exchange exchange = exchangesByStreamId.get(streamId);
        if (exchange != null) {
            if (exchange.body.size() + data.readableBytes() > NodeConnections.MAX_RESPONSE_BYTES) {
                throw Http2Exception.streamError(
                        streamId,
                        Http2Error.CANCEL,
                        "the response exceeds %d bytes",
                        NodeConnections.MAX_RESPONSE_BYTES);
            }
            exchange.body.writeBytes(ByteBufUtil.getBytes(data));
            if (endOfStream) {
                finishExchange(streamId, exchange);
            }
        }
        return data.readableBytes() + padding;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        // After a failure of the whole connection, failExchanges reports the cause.
        if (channel.isActive() && !connection.goAwaySent()) {
            Exchange exchange = exchangesByStreamId.remove(stream.id());
            if (exchange != null) {
                IOException failure = new IOException("the request's stream was reset");
                // The node closed an idle connection while the request was in transit.
                exchange.response.tryFailure(
                        reused && connection.goAwayReceived() ? new StaleConnectionException(failure) : failure);
            }
        }
    }

    /** Serves the newest waiting request first: behind a standing queue, the oldest is about to time out anyway. */
    private void startWaitingExchanges() {
        while (!waitingExchanges.isEmpty() && connection.local().canOpenStream() && isAcceptingRequests()) {
            writeRequest(waitingExchanges.removeLast());
        }
    }

    private void writeRequest(Exchange exchange) {
        Request request = exchange.requestFactory.get();
        if (request == null) {
            exchange.response.tryFailure(new NodeConnections.UnsentRequestException());
            return;
        }
        Http2Headers headers = new DefaultHttp2Headers(/* validate= */ false)
                .method(request.method().asciiName())
                .scheme(scheme)
                .authority(authority)
                .path(request.target());
        request.headers().forEach((name, value) -> headers.add(name.toLowerCase(), value));
        headers.addLong(SENT_HEADER, getUptimeMs());
        int streamId = connection.local().incrementAndGetNextStreamId();
        exchange.writeNanos = System.nanoTime();
        exchangesByStreamId.put(streamId, exchange);
        boolean hasBody = request.body().length > 0;
        codec.encoder()
                .writeHeaders(codecContext, streamId, headers, 0, !hasBody, codecContext.newPromise())
                .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
        if (hasBody) {
            ByteBuf body = Unpooled.wrappedBuffer(request.body());
            var _ = codec.encoder().writeData(codecContext, streamId, body, 0, true, codecContext.newPromise());
        }
        channel.flush();
    }

    private void finishExchange(int streamId, Exchange exchange) {
        exchangesByStreamId.remove(streamId);
        reused = true;
        deliveredNanos = Math.max(deliveredNanos, exchange.writeNanos);
        exchange.response.trySuccess(new Response(exchange.status, exchange.leader, exchange.body.toByteArray()));
    }

    /**
     * Leaves the stream open on a live connection: the node answers every request, and treats many resets as an attack.
     * A power loss closes no connection, so a silent one is replaced. The error code makes a paused node drop its input.
     * So is one that may still deliver the request, which its node could take for a new one.
     */
    private void abandonExchange(Exchange exchange) {
        boolean live = waitingExchanges.remove(exchange)
                ? reused && lastReadNanos - exchange.startNanos >= 0
                : deliveredNanos - exchange.writeNanos > 0;
        if (!live && channel.isActive() && !connection.goAwaySent()) {
            var _ = codec.goAway(
                    codecContext, 0, Http2Error.CANCEL.code(), Unpooled.EMPTY_BUFFER, codecContext.newPromise());
            var _ = channel.close();
        }
    }

    private void failExchanges(Throwable cause) {
        confirmation.trySuccess(false);
        Throwable failure = reused ? new StaleConnectionException(cause) : cause;
        List<Exchange> exchanges = Stream.concat(exchangesByStreamId.values().stream(), waitingExchanges.stream())
                .toList();
        exchangesByStreamId.clear();
        waitingExchanges.clear();
        exchanges.forEach(exchange -> exchange.response.tryFailure(failure));
    }

    private long getUptimeMs() {
        return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    /** Only these headers enter HPACK's table, from which the others' unique values would evict them. */
    private static boolean isRepeated(CharSequence name) {
        return HttpHeaderNames.AUTHORIZATION.contentEquals(name)
                || HttpHeaderNames.CONTENT_TYPE.contentEquals(name)
                || (name.charAt(0) == ':'
                        && !Http2Headers.PseudoHeaderName.PATH.value().contentEquals(name));
    }

    private static AsciiString toHeaderName(String text) {
        return AsciiString.cached(text.toLowerCase(Locale.ROOT));
    }

    private final class ChannelListener extends ChannelInboundHandlerAdapter {
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            lastReadNanos = System.nanoTime();
            observer.onActivity().run();
            startWaitingExchanges();
            closeIfDrained();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            failExchanges(new IOException("connection closed"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
            failExchanges(cause);
        }
    }
}
