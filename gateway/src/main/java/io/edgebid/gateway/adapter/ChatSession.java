package io.edgebid.gateway.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.protocol.ReplyEvent;
import io.edgebid.gateway.protocol.ReplyRequest;
import io.edgebid.gateway.protocol.SessionParameters;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.security.MessageDigest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One task of the {@code openai} adapter, which generates one reply at a time. Confined to the adapter's loop. */
final class ChatSession {
    private static final byte[] LINE_FEED = {'\n'};

    private final String id;
    private final SessionParameters parameters;
    private final ChatServer server;
    private final ServerProfile profile;
    private final PrefillMeter prefills;
    private final NodeReports reports;
    private final ChatHistory history = new ChatHistory();
    private boolean serving;
    private long idleSinceNanos;
    /** A prefill, or the reply that goes to {@code stream}. */
    private ChatServer.@Nullable Call call;

    /** Of {@code call}. */
    private PrefillMeter.@Nullable Prefill prefill;

    /** How much of the conversation the server has been sent. */
    private long cachedBytes;

    private long reportedRestoreMs;
    private @Nullable Channel stream;
    private String replyId = "";

    ChatSession(
            String id,
            SessionParameters parameters,
            ChatServer server,
            ServerProfile profile,
            PrefillMeter prefills,
            NodeReports reports) {
        this.prefills = prefills;
        this.id = id;
        this.parameters = parameters;
        this.server = server;
        this.profile = profile;
        this.reports = reports;
    }

    /** A failed prefill fails nothing: the next request then gets the server's error itself. */
    void prefillHistory(String checkpoint) {
        if (checkpoint.isEmpty()) {
            reports.sendReport("prepared", id);
            return;
        }
        ObjectNode request = Json.parse(checkpoint.getBytes(UTF_8), ObjectNode.class, "checkpoint");
        ServerRequests.requestStream(request.put("max_tokens", 1), profile.model());
        long startNanos = System.nanoTime();
        ObjectNode usage = request.objectNode();
        startPrefill(checkpoint.length());
        call = server.streamCompletion(
                request,
                chunk -> {
                    if (chunk.get("usage") instanceof ObjectNode reported) {
                        usage.setAll(reported);
                    }
                },
                error -> {
                    call = null;
                    endPrefill(error == null);
                    reports.log()
                            .accept("prefill for %s: %s in %d ms"
                                    .formatted(
                                            id,
                                            error == null
                                                    ? usage.path("prompt_tokens")
                                                                    .asInt() + " tokens"
                                                    : "status " + error.status(),
                                            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
                    reports.sendReport("prepared", id);
                });
    }

    /** The server keeps what an unfinished prefill has cached, and the next request does the rest. */
    void startServing() {
        cancelCall();
        serving = true;
        idleSinceNanos = System.nanoTime();
    }

    void stopServing() {
        serving = false;
        endReply(ReplyEvent.INTERRUPTED);
    }

    boolean isServing() {
        return serving;
    }

    boolean acceptsAuthorization(String header) {
        return MessageDigest.isEqual(
                SessionParameters.computeDigest(header).getBytes(UTF_8),
                parameters.authorizationSha256().getBytes(UTF_8));
    }

    boolean isBusyWithOtherReply(String newReplyId) {
        return stream != null && !replyId.equals(newReplyId);
    }

    void reportCheckpoint() {
        String checkpoint = history.takeCheckpoint();
        if (checkpoint.isEmpty()) {
            reports.sendReport("checkpoint", id);
        } else {
            reports.sendReport("checkpoint", id, checkpoint);
        }
    }

    /** Runs once a second. */
    void checkProgress() {
        if (!serving) {
            return;
        }
        long restoreMs = prefills.estimatePrefillMs(Math.max(cachedBytes, history.getSizeBytes()));
        if (restoreMs != reportedRestoreMs) {
            reportedRestoreMs = restoreMs;
            reports.sendReport("restore_ms", id, Long.toString(restoreMs));
        }
        if (stream == null
                && System.nanoTime() - idleSinceNanos >= TimeUnit.SECONDS.toNanos(parameters.idleTimeoutS())) {
            serving = false;
            reports.sendReport("completed", id);
        } else if (history.isReportDue()) {
            reportCheckpoint();
        } else {
            reports.sendReport("heartbeat", id);
        }
    }

    /** Writes the reply's events to {@code newStream}, whose headers have been sent. */
    void startReply(Channel newStream, ReplyRequest prior, ObjectNode request) {
        endReply(ReplyEvent.INTERRUPTED);
        stream = newStream;
        replyId = prior.replyId();
        newStream.closeFuture().addListener(_ -> {
            if (newStream.equals(stream)) {
                endReply(ReplyEvent.INTERRUPTED);
            }
        });
        cachedBytes = Math.max(cachedBytes, history.getSizeBytes());
        history.startTurn(request, prior);
        startPrefill(history.getSizeBytes());
        if (history.isReportDue()) {
            reportCheckpoint();
        }
        try {
            ReplyTranslator translator = new ReplyTranslator(request, prior, profile);
            call = server.streamCompletion(
                    translator.getServerRequest(),
                    chunk -> relayChunk(newStream, translator, chunk),
                    error -> endReply(error == null ? translator.finishReply() : ReplyEvent.ofError(error)));
        } catch (ApiError.RequestException e) {
            endReply(ReplyEvent.ofError(e.getError()));
        }
    }

    private void relayChunk(Channel target, ReplyTranslator translator, JsonNode chunk) {
        try {
            ReplyEvent event = translator.translateChunk(chunk);
            if (event != null && event.part() != null) {
                endPrefill(/* completed= */ true);
                history.getReply().addDelta(event.part().delta());
                var _ = target.writeAndFlush(new DefaultHttpContent(formatLine(event)));
            }
        } catch (ApiError.RequestException e) {
            endReply(ReplyEvent.ofError(e.getError()));
        }
    }

    private void endReply(ReplyEvent event) {
        cancelCall();
        Channel ended = stream;
        if (ended != null) {
            stream = null;
            idleSinceNanos = System.nanoTime();
            var _ = ended.writeAndFlush(new DefaultLastHttpContent(formatLine(event)));
        }
    }

    private void startPrefill(long sizeBytes) {
        prefill = prefills.startPrefill(sizeBytes - cachedBytes);
        cachedBytes = sizeBytes;
    }

    private void endPrefill(boolean completed) {
        if (prefill != null) {
            prefill.endPrefill(completed);
        }
    }

    private void cancelCall() {
        endPrefill(/* completed= */ false);
        if (call != null) {
            call.cancelCall();
            call = null;
        }
    }

    private static ByteBuf formatLine(ReplyEvent event) {
        return Unpooled.copiedBuffer(event.formatLine(), LINE_FEED);
    }
}
