package io.edgebid.node.http;

import io.edgebid.api.ApiException;
import io.edgebid.api.ApiHeaders;
import io.edgebid.api.Problem;
import io.edgebid.api.ProblemType;
import io.edgebid.api.ProcessText;
import io.edgebid.api.json.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the one response to a request. */
public final class Responder {
    private static final Logger LOG = LoggerFactory.getLogger(Responder.class);
    private static final AsciiString LEADER_HEADER = AsciiString.cached(ApiHeaders.LEADER);
    private static final AsciiString TRUE = AsciiString.cached("true");
    private static final AsciiString FALSE = AsciiString.cached("false");

    /** Encodes one response for one version of HTTP. It omits the body of a response to HEAD. */
    interface Writer {
        void setHeader(CharSequence name, CharSequence value);

        void writeResponse(HttpResponseStatus status, byte[] body);

        /** Writes status 200 and the headers. */
        ResponseStream startStream();
    }

    private final ApiServer server;
    private final Writer writer;
    private boolean hidesProcessText;

    private Responder(ApiServer server, Writer writer) {
        this.server = server;
        this.writer = writer;
    }

    /** Runs {@code handler}, and responds in its place if it throws. */
    static void runHandler(Consumer<Responder> handler, ApiServer server, Writer writer) {
        Responder responder = new Responder(server, writer);
        try {
            handler.accept(responder);
        } catch (ApiException e) {
            responder.sendProblem(e.getProblem());
        } catch (RuntimeException e) {
            LOG.error("An API request failed", e);
            responder.sendProblem(ProblemType.INTERNAL_ERROR.createProblem("the node's log has the cause"));
        }
    }

    public void sendJson(Object body) {
        sendJson(HttpResponseStatus.OK, Json.toBytes(body));
    }

    public void sendJson(HttpResponseStatus status, byte[] json) {
        sendBody(status, HttpHeaderValues.APPLICATION_JSON, json);
    }

    public void sendProblem(Problem problem) {
        sendBody(HttpResponseStatus.valueOf(problem.status()), "application/problem+json", Json.toBytes(problem));
    }

    public void sendBody(HttpResponseStatus status, CharSequence contentType, byte[] content) {
        byte[] body = filterContent(content);
        setCommonHeaders(status, contentType);
        writer.setHeader(HttpHeaderNames.CONTENT_LENGTH, Integer.toString(body.length));
        writer.writeResponse(status, body);
    }

    /** Sends status 200 and returns the body, whose length is not known yet. */
    public ResponseStream startStream(String contentType) {
        setCommonHeaders(HttpResponseStatus.OK, contentType);
        return writer.startStream();
    }

    public Responder withHeader(CharSequence name, String value) {
        writer.setHeader(name, value);
        return this;
    }

    Responder withProcessText(boolean permitted) {
        hidesProcessText = !permitted;
        return this;
    }

    /** Each part of a stream must pass through this. */
    byte[] filterContent(byte[] content) {
        return hidesProcessText ? ProcessText.hideInJson(content) : content;
    }

    private void setCommonHeaders(HttpResponseStatus status, CharSequence contentType) {
        server.getRouter().getObserver().onResponse(status.code());
        writer.setHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
        writer.setHeader(LEADER_HEADER, server.getStatus().leader() ? TRUE : FALSE);
        writer.setHeader(HttpHeaderNames.DATE, HttpDate.getCurrentText());
    }
}
