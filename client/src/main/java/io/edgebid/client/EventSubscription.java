package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.edgebid.api.ApiException;
import io.edgebid.api.EventFilter;
import io.edgebid.api.EventType;
import io.edgebid.api.Problem;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.json.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringEncoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Follows a site's events. When a node fails or falls silent, it resumes behind the last delivered line on the next
 * node, so its listener gets each event once and in order, or else a gap.
 */
public final class EventSubscription implements AutoCloseable {
    /** Three heartbeat intervals. */
    private static final long SILENCE_TIMEOUT_MS = 3_000;

    /** A stream without a cursor starts when a node gets the request. Later than this, that is no longer "now". */
    private static final long MAX_START_DELAY_NANOS = MILLISECONDS.toNanos(2_000);

    private static final long MIN_RETRY_DELAY_MS = 20;
    private static final long MAX_RETRY_DELAY_MS = 1_000;
    private static final int MAX_LINE_BYTES = 1 << 20;

    private final EventLoop loop;
    private final List<NodeConnections> nodes;
    private final String authorization;
    /** At a failover witness, the site whose events it follows. */
    private final @Nullable String origin;

    private final EventFilter filter;
    private final Consumer<TaskEvent> listener;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private volatile @Nullable Channel channel;
    private @Nullable String cursor;
    private int nodeIndex;
    private long retryDelayMs = MIN_RETRY_DELAY_MS;

    EventSubscription(
            EventLoop loop,
            List<NodeConnections> nodes,
            String authorization,
            @Nullable String origin,
            @Nullable String cursor,
            EventFilter filter,
            Consumer<TaskEvent> listener) {
        this.loop = loop;
        this.nodes = nodes;
        this.authorization = authorization;
        this.origin = origin;
        this.cursor = cursor;
        this.filter = filter;
        this.listener = listener;
        // Spreads the work of formatting events over the site's nodes.
        this.nodeIndex = ThreadLocalRandom.current().nextInt(nodes.size());
        loop.execute(this::connectToNextNode);
    }

    /**
     * Returns a future that completes when the subscription or its transport is closed. It fails with the listener's
     * exception, or with {@link ApiException} if a node rejects the request with a 4xx status.
     */
    public CompletableFuture<Void> getCompletion() {
        return completion.copy();
    }

    @Override
    public void close() {
        completion.complete(null);
        Channel current = channel;
        if (current != null && current.isOpen()) {
            var _ = current.close();
        }
    }

    private void connectToNextNode() {
        if (completion.isDone() || loop.isShuttingDown()) {
            completion.complete(null);
            return;
        }
        nodeIndex = (nodeIndex + 1) % nodes.size();
        NodeConnections node = nodes.get(nodeIndex);
        Future<Channel> connection = node.openChannel();
        // A paused node's kernel accepts the connection, and then the handshake waits.
        Future<?> timer = loop.schedule(() -> connection.cancel(false), SILENCE_TIMEOUT_MS, MILLISECONDS);
        connection.addListener(_ -> {
            timer.cancel(false);
            if (connection.isSuccess()) {
                sendRequest(node, connection.getNow());
            } else {
                scheduleReconnection();
            }
        });
    }

    private void scheduleReconnection() {
        // Unlike the timer's task, its listener also runs when closing the transport cancels the timer.
        loop.schedule(() -> {}, retryDelayMs, MILLISECONDS).addListener(_ -> connectToNextNode());
        retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
    }

    private void sendRequest(NodeConnections node, Channel connected) {
        channel = connected;
        if (completion.isDone()) {
            close();
            return;
        }
        connected.closeFuture().addListener(_ -> scheduleReconnection());
        BodyDecoder body = new BodyDecoder();
        connected
                .pipeline()
                .addLast(
                        new ReadTimeoutHandler(SILENCE_TIMEOUT_MS, MILLISECONDS),
                        new HttpClientCodec(),
                        body,
                        new LineBasedFrameDecoder(MAX_LINE_BYTES),
                        new LineHandler(body));
        HttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, formatTarget());
        request.headers()
                .add(HttpHeaderNames.HOST, node.getUrl().getRawAuthority())
                .add(HttpHeaderNames.AUTHORIZATION, authorization);
        connected.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    private String formatTarget() {
        QueryStringEncoder target = new QueryStringEncoder("/v1/events");
        if (origin != null) {
            target.addParam("origin", origin);
        }
        if (cursor != null) {
            target.addParam("after", cursor);
        }
        if (filter.taskId() != null) {
            target.addParam("task", filter.taskId());
        }
        if (!filter.types().isEmpty()) {
            String types = filter.types().stream().map(Enum::name).collect(Collectors.joining(","));
            target.addParam("type", types.toLowerCase(Locale.ROOT));
        }
        return target.toString();
    }

    void failSubscription(Throwable cause) {
        completion.completeExceptionally(cause);
        close();
    }

    /** Passes on the bytes of the body. It terminates the body of an error, which is one line without a line feed. */
    private static final class BodyDecoder extends SimpleChannelInboundHandler<HttpObject> {
        int status;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
            if (message.decoderResult().isFailure()) {
                throw new IOException("malformed or truncated HTTP response");
            }
            if (message instanceof HttpResponse head) {
                status = head.status().code();
            }
            if (message instanceof HttpContent content) {
                context.fireChannelRead(content.content().retain());
            }
            if (message instanceof LastHttpContent) {
                context.fireChannelRead(Unpooled.wrappedBuffer(new byte[] {'\n'}));
                var _ = context.close();
            }
        }
    }

    private final class LineHandler extends SimpleChannelInboundHandler<ByteBuf> {
        private final BodyDecoder body;

        LineHandler(BodyDecoder body) {
            this.body = body;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
            // Lines that follow a malformed one must not move the cursor past it.
            if (completion.isDone() || !context.channel().isActive() || !line.isReadable()) {
                return;
            }
            if (body.status == 200) {
                TaskEvent event = parseLine(line, TaskEvent.class);
                boolean late = cursor == null && System.nanoTime() - startNanos > MAX_START_DELAY_NANOS;
                cursor = event.cursor();
                retryDelayMs = MIN_RETRY_DELAY_MS;
                try {
                    if (late) {
                        listener.accept(
                                TaskEvent.createMarker(EventType.GAP, event.cursor(), event.time(), "late_start"));
                    }
                    listener.accept(event);
                } catch (Throwable e) {
                    failSubscription(e);
                }
            } else if (body.status < 500) {
                failSubscription(new ApiException(parseLine(line, Problem.class)));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }

        private static <T> T parseLine(ByteBuf line, Class<T> type) {
            return Json.parse(ByteBufUtil.getBytes(line), type, "response body", Json.UnknownKeys.IGNORE);
        }
    }
}
