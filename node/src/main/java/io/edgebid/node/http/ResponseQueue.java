package io.edgebid.node.http;

import io.edgebid.api.ApiException;
import io.edgebid.api.ApiHeaders;
import io.edgebid.api.ProblemType;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the requests of one connection one at a time, as RFC 9112 requires of pipelined requests with side effects.
 * Each starts once the previous response is written, so a client that does not read accumulates no responses.
 */
final class ResponseQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ResponseQueue.class);
    private static final AsciiString LEADER_HEADER = AsciiString.cached(ApiHeaders.LEADER);

    private record Exchange(HttpRequest head, Consumer<Responder> handler) {}

    private final Channel channel;
    private final BooleanSupplier leadership;
    private final ApiObserver observer;
    private final Queue<Exchange> exchanges = new ArrayDeque<>(1);
    private Runnable emptyCallback = () -> {};
    private boolean inputEnded;
    private boolean outputEnded;

    ResponseQueue(Channel channel, BooleanSupplier leadership, ApiObserver observer) {
        this.observer = observer;
        this.channel = channel;
        this.leadership = leadership;
    }

    int size() {
        return exchanges.size();
    }

    void addExchange(HttpRequest head, Consumer<Responder> handler) {
        exchanges.add(new Exchange(head, handler));
        if (exchanges.size() == 1) {
            startExchange(exchanges.element());
        }
    }

    /** Sets what runs whenever the last due response has been written to a connection that stays open. */
    void onEmpty(Runnable callback) {
        emptyCallback = callback;
    }

    /** The client sends nothing more, but may still read. Closes the connection once no response is due. */
    void endInput() {
        inputEnded = true;
        if (exchanges.isEmpty() || outputEnded) {
            var _ = channel.close();
        }
    }

    private void startExchange(Exchange exchange) {
        Responder responder = new Responder(this, exchange.head());
        try {
            exchange.handler().accept(responder);
        } catch (ApiException e) {
            responder.sendProblem(e.getProblem());
        } catch (RuntimeException e) {
            LOG.error("An API request failed", e);
            responder.sendProblem(ProblemType.INTERNAL_ERROR.createProblem("the node's log has the cause"));
        }
    }

    void writeResponse(HttpRequest head, FullHttpResponse response) {
        startResponse(head, response);
        if (head.method().equals(HttpMethod.HEAD)) {
            response.content().clear();
        }
        channel.writeAndFlush(response).addListener(write -> finishExchange(head, write.isSuccess()));
    }

    ResponseStream startStream(HttpRequest head, HttpResponse response) {
        if (head.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
            // HTTP/1.0 has no chunks, so only closing the connection ends the body.
            HttpUtil.setKeepAlive(head, false);
        } else if (!head.method().equals(HttpMethod.HEAD)) {
            HttpUtil.setTransferEncodingChunked(response, true);
        }
        startResponse(head, response);
        channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        ResponseStream stream = new ResponseStream(channel, write -> finishExchange(head, write.isSuccess()));
        if (head.method().equals(HttpMethod.HEAD)) {
            stream.end();
        }
        return stream;
    }

    private void startResponse(HttpRequest head, HttpResponse response) {
        observer.onResponse(response.status().code());
        HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), HttpUtil.isKeepAlive(head));
        response.headers()
                .add(LEADER_HEADER, String.valueOf(leadership.getAsBoolean()))
                .add(HttpHeaderNames.DATE, HttpDate.getCurrentText());
    }

    private void finishExchange(HttpRequest head, boolean written) {
        if (written && HttpUtil.isKeepAlive(head)) {
            exchanges.remove();
            if (!exchanges.isEmpty()) {
                startExchange(exchanges.element());
            } else if (inputEnded) {
                var _ = channel.close();
            } else {
                emptyCallback.run();
            }
        } else if (written && !inputEnded && channel instanceof DuplexChannel socket) {
            outputEnded = true;
            // Closing with unread input would reset the connection before the client has read the response.
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            (tls == null ? channel.newSucceededFuture() : tls.closeOutbound()).addListener(_ -> {
                var _ = socket.shutdownOutput();
            });
        } else {
            var _ = channel.close();
        }
    }
}
