package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.ApiHeaders;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RequestError;
import io.edgebid.core.proto.ShedResult;
import io.edgebid.core.proto.Shortage;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskView;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.platform.JitWarmUp;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests through an in-memory server with fixed replies. A burst may be a node's first traffic, and would
 * otherwise pay for class loading, Jackson's introspection and interpreted code (journal/http-server.md).
 */
public final class ApiWarmUp implements NodeService {
    private static final int REQUESTS_PER_ROUND = 4;

    private static final Answer PLACED = Answer.newBuilder()
            .setOutcome(Outcome.OUTCOME_PLACED)
            .setRttMs(1.25)
            .build();
    private static final Answer REFUSED = Answer.newBuilder()
            .setOutcome(Outcome.OUTCOME_REFUSED)
            .addCandidates(CandidateView.newBuilder()
                    .setRttMs(1.25)
                    .setShortage(Shortage.newBuilder().setResource(DeclineReason.DECLINE_REASON_MEMORY)))
            .build();

    private ApiWarmUp() {}

    /** With {@code tls}, each round also has a handshake. */
    public static void exerciseRequestPath(ApiServer.@Nullable Tls tls) {
        EmbeddedChannel channel = new EmbeddedChannel(createServer());
        ApiServer http2Server = createServer();
        if (tls != null) {
            http2Server.requireTls(tls.serverHandlerFactory());
        }
        TaskSubmission task =
                new TaskSubmission("task", TaskKind.CAMERA, "model", 1, 1, 1, 1, 1, 1, 1, 1, null, null, null);
        String submission = Json.toText(task);
        sendRequest(channel, "POST /v1/shed", "{\"task_count\":2}", 200);
        sendRequest(channel, "DELETE /v1/tasks/task", "", 200);
        sendRequest(channel, "GET /v1/site", "", 200);
        sendRequest(channel, "GET /livez", "", 200);
        sendRequest(channel, "GET /v1/holds", "", 503);
        JitWarmUp.repeatRounds(_ -> {
            SslHandler clientTls =
                    tls == null ? null : tls.clientHandlerFactory().apply(channel.alloc());
            try (Http2WarmUp http2 = new Http2WarmUp(http2Server, clientTls)) {
                for (int count = 0; count < REQUESTS_PER_ROUND; count++) {
                    sendRequest(channel, "POST /v1/tasks", submission, 200);
                    sendRequest(channel, "POST /v1/tasks/task/offload", "", 200);
                    http2.addRequest("/v1/tasks", submission);
                    http2.addRequest("/v1/tasks/task/offload", "");
                    http2.exchangeFrames();
                }
            }
        });
        channel.finishAndReleaseAll();
    }

    private static ApiServer createServer() {
        return new ApiServer(TokenFile.ofOperator("token"), new ApiWarmUp(), ApiServer.Limits.DEFAULT);
    }

    private static void sendRequest(EmbeddedChannel channel, String methodAndPath, String body, int expectedStatus) {
        String request = String.join(
                "\r\n",
                methodAndPath + " HTTP/1.1",
                "Authorization: Bearer token",
                ApiHeaders.IDEMPOTENCY_KEY + ": key",
                ApiHeaders.REQUEST_AGE_MS + ": 0",
                "Content-Length: " + body.length(),
                "",
                body);
        channel.writeInbound(channel.alloc().ioBuffer().writeBytes(request.getBytes(UTF_8)));
        String response = ((ByteBuf) channel.outboundMessages().element()).toString(UTF_8);
        channel.releaseOutbound();
        if (!response.startsWith("HTTP/1.1 " + expectedStatus)) {
            throw new IllegalStateException(
                    "warm-up of " + methodAndPath + " expected status " + expectedStatus + ", got " + response);
        }
    }

    @Override
    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        ClientReply.Builder reply = ClientReply.newBuilder();
        switch (request.getOperationCase()) {
            case SUBMIT -> reply.setAnswer(REFUSED);
            case OFFLOAD_TASK_ID -> reply.setAnswer(PLACED);
            case SHED_TASK_COUNT ->
                reply.setShed(ShedResult.newBuilder().addResults(PLACED).addResults(REFUSED));
            case CANCEL_TASK_ID -> reply.setTask(TaskView.getDefaultInstance());
            case GET_SITE -> reply.setSite(SiteView.getDefaultInstance());
            default -> reply.setError(RequestError.getDefaultInstance());
        }
        onReply.accept(reply.build());
    }

    @Override
    public NodeStatus getStatus() {
        return new NodeStatus(null, true, true);
    }

    @Override
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<RecoveryResult> onResult) {
        throw new UnsupportedOperationException("the warm-up does not request recovery");
    }
}
