package io.edgebid.node.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.edgebid.api.ApiException;
import io.edgebid.api.ApiHeaders;
import io.edgebid.node.config.TokenFile.Role;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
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
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Receives the requests of one HTTP/2 connection, which run concurrently. It listens to frames directly, since Netty's
 * multiplexer would create a channel and a pipeline for each request (journal/multiplexing.md).
 */
final class Http2ApiConnection extends Http2EventAdapter {
    /** RFC 9113's recommended minimum, which a client may use before it has read the settings. */
    static final int MAX_UNAUTHENTICATED_STREAM_COUNT = 100;

    static final int MAX_STREAM_COUNT = 8_192;
    /** The headers of open streams, incomplete request bodies and unsent response bodies together. */
    static final int MAX_BUFFERED_BYTES = 64 << 20;

    static final int MAX_UNAUTHENTICATED_BUFFERED_BYTES = 128 << 10;
    /** Lets a distant client send a burst of submissions in one round trip. */
    private static final int RECEIVE_WINDOW_INCREMENT_BYTES = 4 << 20;

    private static final int MAX_RESPONSES_PER_FLUSH = 64;
    /** As RFC 9113 counts the size of a header list. */
    private static final int HEADER_OVERHEAD_BYTES = 32;

    private static final long UNKNOWN_SEND_TIME = Long.MIN_VALUE;

    private final ApiServer server;
    private final Channel channel;
    private final ApiServer.Limits limits;
    private final InputClock clock;
    private final Http2Connection connection = new DefaultHttp2Connection(/* server= */ true);
    private final Http2Connection.PropertyKey requestKey = connection.newKey();
    private final Http2ConnectionHandler codec;
    private final ArrivalEstimator arrivalEstimator = new ArrivalEstimator();
    /** In order of arrival. */
    private final SequencedSet<StreamRequest> incompleteRequests = new LinkedHashSet<>();
    /** Those that the current read has completed or rejected. */
    private final List<ReceivedRequest> receivedRequests = new ArrayList<>();

    private long bufferedBytes;
    private boolean authenticated;
    private boolean timerScheduled;

    private record ReceivedRequest(StreamRequest stream, InputClock.Arrival arrival) {}

    private static final class StreamRequest {
        final IncomingRequest request;
        final Http2Exchange exchange;
        final long startNanos = System.nanoTime();
        int headerBytes;
        long sentMs = UNKNOWN_SEND_TIME;

        StreamRequest(IncomingRequest request, Http2Exchange exchange) {
            this.request = request;
            this.exchange = exchange;
        }
    }

    /** Appends its handlers to the pipeline of {@code channel}, whose next input must be the client's preface. */
    Http2ApiConnection(ApiServer server, Channel channel, ApiServer.Limits limits, InputClock clock) {
        this.server = server;
        this.channel = channel;
        this.limits = limits;
        this.clock = clock;
        // The default distributor maintains a tree of priorities, which RFC 9113 deprecates.
        connection
                .remote()
                .flowController(
                        new DefaultHttp2RemoteFlowController(connection, new UniformStreamByteDistributor(connection)));
        connection.addListener(this);
        codec = new Http2ConnectionHandlerBuilder()
                .connection(connection)
                .frameListener(this)
                .initialSettings(new Http2Settings()
                        .maxConcurrentStreams(MAX_UNAUTHENTICATED_STREAM_COUNT)
                        .maxHeaderListSize(ApiConnection.MAX_LINE_BYTES + ApiConnection.MAX_HEADER_BYTES))
                .gracefulShutdownTimeoutMillis(0)
                .build();
        channel.pipeline()
                .addLast(codec, new FlushConsolidationHandler(MAX_RESPONSES_PER_FLUSH, true), new ChannelListener());
        server.limitBuffering(channel);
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
            boolean endOfStream)
            throws Http2Exception {
        Http2Stream stream = connection.stream(streamId);
        StreamRequest current = stream.getProperty(requestKey);
        // Otherwise these are trailers, which no route reads.
        if (current == null) {
            current = createRequest(context, streamId, headers);
            stream.setProperty(requestKey, current);
            if (endOfStream || current.request.isRejected()) {
                addReceivedRequest(current);
                return;
            }
            incompleteRequests.add(current);
            if (headers.contains(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE, /* caseInsensitive= */ true)) {
                Http2Headers interim = new DefaultHttp2Headers().status(HttpResponseStatus.CONTINUE.codeAsText());
                var _ = codec.encoder().writeHeaders(context, streamId, interim, 0, false, context.newPromise());
            }
        } else if (endOfStream) {
            finishRequest(current);
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
        StreamRequest current = connection.stream(streamId).getProperty(requestKey);
        if (incompleteRequests.contains(current)) {
            int previousSize = current.request.getBodySize();
            current.request.appendContent(data);
            countBufferedBytes(current.request.getBodySize() - previousSize);
            if (endOfStream || current.request.isRejected()) {
                finishRequest(current);
            }
        }
        return data.readableBytes() + padding;
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
        if (errorCode != Http2Error.NO_ERROR.code()) {
            var _ = channel.close();
        }
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        StreamRequest current = stream.getProperty(requestKey);
        if (current != null) {
            removeIncompleteRequest(current);
            countBufferedBytes(-current.headerBytes);
            current.exchange.markClosed();
        }
    }

    private StreamRequest createRequest(ChannelHandlerContext context, int streamId, Http2Headers headers)
            throws Http2Exception {
        HttpMethod method = parseMethod(streamId, headers);
        ApiRequest.HeaderSource headerSource =
                name -> toText(headers.get(AsciiString.of(name).toLowerCase()));
        Role role = server.authenticateRequest(channel, headerSource.findHeader(HttpHeaderNames.AUTHORIZATION));
        if (role != null && !authenticated) {
            raiseLimits(context);
        }
        IncomingRequest request = new IncomingRequest(
                server.getRouter(),
                method,
                headers.path().toString(),
                headerSource,
                role,
                headers.getLong(HttpHeaderNames.CONTENT_LENGTH, 0));
        StreamRequest created = new StreamRequest(
                request,
                new Http2Exchange(
                        context, codec.encoder(), streamId, method.equals(HttpMethod.HEAD), this::countBufferedBytes));
        for (Map.Entry<CharSequence, CharSequence> header : headers) {
            created.headerBytes += header.getKey().length() + header.getValue().length() + HEADER_OVERHEAD_BYTES;
        }
        countBufferedBytes(created.headerBytes);
        String sentText = headerSource.findHeader(ApiHeaders.SENT_MS);
        if (sentText != null && !request.isRejected()) {
            try {
                created.sentMs = arrivalEstimator.unwrapSendTime(
                        ApiRequest.parseInteger(ApiHeaders.SENT_MS, sentText, 0, Integer.MAX_VALUE));
            } catch (ApiException e) {
                request.reject(e.getProblem());
            }
        }
        return created;
    }

    private static HttpMethod parseMethod(int streamId, Http2Headers headers) throws Http2Exception {
        try {
            if (headers.method() != null && headers.path() != null) {
                return HttpMethod.valueOf(headers.method().toString());
            }
        } catch (IllegalArgumentException _) {
            // Reported below.
        }
        throw Http2Exception.streamError(
                streamId, Http2Error.PROTOCOL_ERROR, "a request needs a valid :method and a :path");
    }

    private static @Nullable String toText(@Nullable CharSequence value) {
        return value == null ? null : value.toString();
    }

    /** Only a client with a token may keep many requests in memory. */
    private void raiseLimits(ChannelHandlerContext context) throws Http2Exception {
        authenticated = true;
        var _ = codec.encoder()
                .writeSettings(
                        context, new Http2Settings().maxConcurrentStreams(MAX_STREAM_COUNT), context.newPromise());
        connection
                .local()
                .flowController()
                .incrementWindowSize(connection.connectionStream(), RECEIVE_WINDOW_INCREMENT_BYTES);
    }

    private void finishRequest(StreamRequest current) {
        if (removeIncompleteRequest(current)) {
            addReceivedRequest(current);
        }
    }

    private void addReceivedRequest(StreamRequest current) {
        receivedRequests.add(new ReceivedRequest(current, clock.getArrival()));
    }

    private boolean removeIncompleteRequest(StreamRequest current) {
        boolean removed = incompleteRequests.remove(current);
        if (removed) {
            countBufferedBytes(-current.request.getBodySize());
        }
        return removed;
    }

    private void countBufferedBytes(int difference) {
        bufferedBytes += difference;
        server.getBuffers().countBytes(channel, difference);
        if (difference > 0
                && bufferedBytes > (authenticated ? MAX_BUFFERED_BYTES : MAX_UNAUTHENTICATED_BUFFERED_BYTES)) {
            var _ = channel.close();
        }
    }

    /** Runs after a whole read, since its last request helps to date the earlier ones. */
    private void handleReceivedRequests() {
        if (receivedRequests.isEmpty()) {
            return;
        }
        List<ReceivedRequest> batch = List.copyOf(receivedRequests);
        receivedRequests.clear();
        long latestArrivalNanos = clock.readLatestArrivalNanos();
        for (ReceivedRequest received : batch) {
            if (received.stream().sentMs != UNKNOWN_SEND_TIME
                    && received.arrival().measured()) {
                arrivalEstimator.recordRequest(received.stream().sentMs, latestArrivalNanos);
            }
        }
        for (ReceivedRequest received : batch) {
            StreamRequest current = received.stream();
            // The client of a closed connection or stream has given up, perhaps during a pause of this node.
            if (!current.exchange.isClosed() && !connection.goAwaySent()) {
                long arrivalNanos = received.arrival().nanos();
                if (current.sentMs != UNKNOWN_SEND_TIME && arrivalEstimator.canEstimate()) {
                    arrivalNanos = Math.min(
                            arrivalEstimator.estimateArrivalNanos(current.sentMs),
                            received.arrival().measured() ? arrivalNanos : latestArrivalNanos);
                }
                Responder.runHandler(current.request.createHandler(arrivalNanos), server, current.exchange);
            }
        }
    }

    /** Starts the timer only when a read ends inside a request, so that the usual request needs none. */
    private void scheduleRequestTimeout() {
        if (!timerScheduled && !incompleteRequests.isEmpty()) {
            timerScheduled = true;
            var _ = channel.eventLoop()
                    .schedule(this::expireRequests, computeRemainingNanos(incompleteRequests.getFirst()), NANOSECONDS);
        }
    }

    private void expireRequests() {
        timerScheduled = false;
        while (!incompleteRequests.isEmpty() && computeRemainingNanos(incompleteRequests.getFirst()) <= 0) {
            StreamRequest expired = incompleteRequests.getFirst();
            expired.request.reject(limits.createTimeoutProblem());
            finishRequest(expired);
        }
        handleReceivedRequests();
        scheduleRequestTimeout();
    }

    private long computeRemainingNanos(StreamRequest current) {
        return current.startNanos + limits.requestTimeout().toNanos() - System.nanoTime();
    }

    private final class ChannelListener extends ChannelInboundHandlerAdapter {
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            handleReceivedRequests();
            scheduleRequestTimeout();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent) {
                var _ = context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            ApiConnection.closeAfterFailure(context, cause);
        }
    }
}
