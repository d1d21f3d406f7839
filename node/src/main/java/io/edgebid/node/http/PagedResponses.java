package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.edgebid.api.ProblemType;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.node.runtime.NodeService;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;

/**
 * Streams the responses of one route, whose pages come from the leader. A response requests a page only once its client
 * has read the previous one, and all of them take turns, so that placements keep most of the event loop.
 */
final class PagedResponses {
    static final int MAX_OPEN_COUNT = 64;

    /** All responses together pause for this multiple of the time that they spend formatting. */
    private static final int PAUSE_FACTOR = 4;

    private static final Duration MAX_PAUSE = Duration.ofMillis(250);
    /** Each failure takes the forwarder's whole timeout, so this outlasts an election. */
    private static final int MAX_FAILURE_COUNT = 3;

    /**
     * A client that has stopped reading shows only once its buffers are full, which takes hours for an idle stream. So
     * while no further response can open, each gets this whitespace before a page, ten times in a read timeout.
     */
    private static final byte[] PADDING = " ".repeat(16 << 10).getBytes(US_ASCII);

    private static final int PADDINGS_PER_READ_TIMEOUT = 10;

    /** The position in one response. */
    interface Source {
        ClientRequest createRequest();

        /** Formats a page and moves the position behind it. */
        byte[] consumePage(ClientReply reply);

        boolean hasNextPage();

        default Duration getMinPause() {
            return Duration.ZERO;
        }
    }

    private final NodeService service;
    private final String contentType;
    private final Duration readTimeout;
    private int openCount;
    private long nextTurnNanos = System.nanoTime();

    /** A client that leaves a page unread for {@code readTimeout} is disconnected. */
    PagedResponses(NodeService service, String contentType, Duration readTimeout) {
        this.service = service;
        this.contentType = contentType;
        this.readTimeout = readTimeout;
    }

    /** The first page determines the status. After a later failure the connection closes inside the body. */
    void sendResponse(Source source, Responder responder) {
        service.handleRequest(source.createRequest(), reply -> {
            if (reply.hasError()) {
                responder.sendProblem(ApiConversions.toProblem(reply.getError()));
                return;
            }
            long startNanos = System.nanoTime();
            byte[] page = source.consumePage(reply);
            if (!source.hasNextPage()) {
                responder.sendBody(HttpResponseStatus.OK, contentType, page);
            } else if (openCount < MAX_OPEN_COUNT) {
                new OpenResponse(source, responder).writePage(page, startNanos);
            } else {
                responder.sendProblem(ProblemType.TOO_MANY_CONNECTIONS.createProblem(
                        "a node streams at most " + MAX_OPEN_COUNT + " responses of this route at once"));
            }
        });
    }

    /** Returns the pause before the next page of a response whose last page took from {@code startNanos} until now. */
    private long reserveTurn(long startNanos) {
        long nowNanos = System.nanoTime();
        long pauseNanos = Math.max(0, nextTurnNanos - nowNanos) + PAUSE_FACTOR * (nowNanos - startNanos);
        nextTurnNanos = nowNanos + Math.min(pauseNanos, MAX_PAUSE.toNanos());
        return nextTurnNanos - nowNanos;
    }

    private final class OpenResponse {
        private final Source source;
        private final Responder responder;
        private final ResponseStream stream;
        private long pageCount;
        private long paddingNanos = System.nanoTime();
        private int failureCount;
        private boolean blocked;

        OpenResponse(Source source, Responder responder) {
            this.source = source;
            this.responder = responder;
            this.stream = responder.startStream(contentType);
            openCount++;
            stream.onClose(() -> openCount--);
            stream.onWritable(() -> {
                if (blocked) {
                    requestPage();
                }
            });
        }

        void writePage(byte[] page, long startNanos) {
            pageCount++;
            if (openCount == MAX_OPEN_COUNT
                    && page.length > 0
                    && startNanos - paddingNanos >= readTimeout.toNanos() / PADDINGS_PER_READ_TIMEOUT) {
                paddingNanos = startNanos;
                stream.write(PADDING);
            }
            stream.write(responder.filterContent(page));
            if (source.hasNextPage()) {
                long pauseNanos =
                        Math.max(reserveTurn(startNanos), source.getMinPause().toNanos());
                stream.schedule(Duration.ofNanos(pauseNanos), this::requestPage);
            } else {
                stream.end();
            }
        }

        private void requestPage() {
            blocked = !stream.isWritable();
            if (!blocked) {
                service.handleRequest(source.createRequest(), this::handleReply);
                return;
            }
            long blockedPageCount = pageCount;
            stream.schedule(readTimeout, () -> {
                if (blocked && pageCount == blockedPageCount) {
                    stream.abort();
                }
            });
        }

        private void handleReply(ClientReply reply) {
            if (reply.hasError()) {
                failureCount++;
                stream.schedule(MAX_PAUSE, failureCount < MAX_FAILURE_COUNT ? this::requestPage : stream::abort);
            } else {
                failureCount = 0;
                long startNanos = System.nanoTime();
                writePage(source.consumePage(reply), startNanos);
            }
        }
    }
}
