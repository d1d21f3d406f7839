package io.edgebid.gateway;

import static io.edgebid.gateway.LoopbackServer.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chat completions through a gateway and real adapters, whose servers generate a token only when the test lets them. */
class ChatTest extends AbstractGatewayTest {
    private static final String STREAM = "'stream': true, 'stream_options': {'include_usage': true}, 'max_tokens': 8";
    private static final int MANY = 1_000_000;

    private GatewayServer gateway;
    private CountingServer source;
    private CountingServer winner;

    @BeforeEach
    void startHosts() throws Exception {
        source = addHost(true);
        winner = addHost(true);
        winner.tokenPermits.release(MANY);
        gateway = startGateway("token", "");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void streamContinuesAtTheNextExecution(boolean stopsSource) throws Exception {
        Reply reply = new Reply(createChat(gateway, "count", STREAM));
        source.tokenPermits.release(3);
        waitUntil(() -> reply.joinField("content").equals(countTo(3)));

        site.moveTask(getOnlyTask(), 1, stopsSource);
        reply.waitForEnd();

        assertThat(reply.joinField("content")).isEqualTo(countTo(8));
        assertThat(reply.joinField("role")).isEqualTo("assistant");
        assertThat(reply.chunks.stream().map(chunk -> chunk.path("id")).distinct())
                .hasSize(1);
        assertThat(reply.chunks.getLast().path("usage"))
                .isEqualTo(parseJson("{'prompt_tokens': 6, 'completion_tokens': 8, 'total_tokens': 14}"));
        assertThat(reply.done).isTrue();
        assertThat(winner.generatedCount).hasValue(5);
        waitForMetric("requests_total{status=\"200\"} 1.0");
        assertThat(fetchMetrics(createRequest(gateway, "/metrics")))
                .contains("first_token_seconds_count 1", "reply_pause_seconds_count 1");
    }

    /** The gateway copies a token's text unparsed, and decodes it only for a continuation or a joined reply. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void textThatJsonEscapesSurvivesAMove(boolean streaming) throws Exception {
        var response = client.sendAsync(
                createChat(gateway, "escapes", "'max_tokens': 5, 'stream': " + streaming)
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        interruptAfter(3);

        String text = response.join()
                .body()
                .lines()
                .filter(line -> line.contains("{"))
                .map(line -> Json.parse(line.substring(line.indexOf('{')).getBytes(UTF_8), JsonNode.class, line))
                .flatMap(chunk -> chunk.findValuesAsText("content").stream())
                .collect(Collectors.joining());
        assertThat(text).isEqualTo(countTo(5).replace(" ", CountingServer.ESCAPED_SEPARATOR));
    }

    @Test
    void completionWithoutAStreamSurvivesAMove() throws Exception {
        var response = client.sendAsync(
                createChat(gateway, "tool", "'max_tokens': 5").build(), HttpResponse.BodyHandlers.ofByteArray());
        interruptAfter(4);

        JsonNode completion = Json.parse(response.join().body(), JsonNode.class, "response");
        assertThat(completion.path("object").asText()).isEqualTo("chat.completion");
        assertThat(completion.at("/choices/0")).isEqualTo(parseJson("""
                {'index': 0, 'finish_reason': 'length', 'logprobs': null, 'message': {'role': 'assistant', 'content': ' 0 1', 'refusal': null,
                 'tool_calls': [{'id': 'call', 'type': 'function', 'function': {'name': 'f', 'arguments': ' 2 3 4'}}]}}"""));
    }

    @Test
    void toolCallArrivesWhole() throws Exception {
        Reply reply = new Reply(createChat(gateway, "tool", STREAM));
        interruptAfter(5);
        reply.waitForEnd();

        assertThat(reply.joinField("content")).isEqualTo(countTo(2));
        assertThat(reply.chunks.stream().flatMap(chunk -> chunk.findValuesAsText("arguments").stream()))
                .containsExactly(" 2 3 4 5 6 7");
    }

    @Test
    void interruptedReasoningIsSentOnce() throws Exception {
        Reply reply = new Reply(createChat(gateway, "reason", STREAM));
        interruptAfter(3);
        reply.waitForEnd();

        assertThat(reply.joinField("reasoning_content")).isEqualTo(countTo(4));
        assertThat(reply.joinField("content")).isEqualTo(" 4 5 6 7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'response_format': {'type': 'json_object'}", "'grammar': 'root'", "'n': 2"})
    void constrainedReplyIsGeneratedAgainFromItsStart(String field) throws Exception {
        Reply reply = new Reply(createChat(gateway, "count", STREAM + ", " + field));
        interruptAfter(5);
        reply.waitForEnd();

        assertThat(reply.joinField("content")).isEqualTo(countTo(8).repeat(field.startsWith("'n'") ? 2 : 1));
        assertThat(winner.requests.getLast().path("messages")).hasSize(1);
    }

    @Test
    void serverThatCannotContinueNeverGetsAPrefix() throws Exception {
        CountingServer restarting = addHost(false);
        Reply reply = new Reply(createChat(gateway, "count", STREAM));
        source.tokenPermits.release(3);
        waitUntil(() -> reply.joinField("content").equals(countTo(3)));

        site.moveTask(getOnlyTask(), 2, true);
        reply.waitForEnd();

        assertThat(reply.chunks.getLast().at("/error/code").asText()).isEqualTo("reply_interrupted");
        assertThat(reply.done).isFalse();
        assertThat(restarting.requests).isEmpty();

        Reply held = new Reply(createChat(gateway, "count", STREAM));
        restarting.tokenPermits.release(3);
        waitUntil(() -> restarting.generatedCount.get() == 3);
        site.moveTask(getOnlyTask(), 1, true);
        held.waitForEnd();
        assertThat(held.joinField("content")).isEqualTo(countTo(8));
        assertThat(winner.generatedCount).hasValue(8);
    }

    @Test
    void winnerPrefillsALongHistory() throws Exception {
        String message = "word ".repeat(300);
        Reply reply = new Reply(createChat(gateway, message, STREAM));
        waitUntil(() -> !site.checkpointsByTask.isEmpty());

        site.prepareTask(getOnlyTask(), 1);
        waitUntil(() -> site.reports.contains("edgebid:prepared 0"));

        assertThat(winner.requests.getLast().at("/messages/0/content").asText()).isEqualTo(message);
        assertThat(winner.generatedCount).hasValue(1);
        assertThat(reply.chunks).isEmpty();
    }

    @Test
    void nextTurnFindsItsTaskThroughAnyGatewayAndAnIdleTaskEnds() throws Exception {
        source.tokenPermits.release(MANY);
        String settings = "models: {assistant: {idle_timeout_s: 5}}";
        GatewayServer first = startGateway("token", settings);
        GatewayServer second = startGateway("token", settings);
        fetchJson(createChat(first, "hello", "'max_tokens': 2"), 200);
        String task = getOnlyTask();

        fetchJson(createChat(second, "", """
                'max_tokens': 2, 'messages': [{'role': 'user', 'content': 'hello'}, {'role': 'assistant', 'content': ' 0 1'},
                {'role': 'user', 'content': 'more'}]"""), 200);
        assertThat(getOnlyTask()).isEqualTo(task);

        waitUntil(() -> site.listTaskIds().isEmpty());
        fetchJson(createChat(first, "hello", "'max_tokens': 2"), 200);
    }

    @Test
    void concurrentRequestsThatBeginAlikeGetATaskEach() throws Exception {
        GatewayServer other = startGateway("token", "");
        List<Reply> replies = List.of(gateway, gateway, other, other).stream()
                .map(target -> new Reply(createChat(target, "count", STREAM)))
                .toList();
        waitUntil(() -> source.requests.size() == 4);
        source.tokenPermits.release(MANY);

        assertThat(site.listTaskIds()).hasSize(4);
        assertThat(replies).allSatisfy(reply -> {
            reply.waitForEnd();
            assertThat(reply.joinField("content")).isEqualTo(countTo(8));
        });
    }

    @Test
    void fullCityReusesAnIdleTaskAndRefusesOnlyWhenAllAreBusy() throws Exception {
        site.maxTaskCount = 1;
        fetchJson(createChat(gateway, "first", "'max_tokens': 1"), 200);
        Reply reply = new Reply(createChat(gateway, "second", STREAM));
        waitUntil(() -> source.requests.size() == 2);

        assertThat(fetchErrorCode(createChat(gateway, "third", STREAM), 503)).isEqualTo("no_capacity");
        source.tokenPermits.release(MANY);
        reply.waitForEnd();
        assertThat(reply.joinField("content")).isEqualTo(countTo(8));
    }

    @Test
    void adapterRejectsTheKeyOfAnotherTokenUntilTheTaskIsUpdated() throws Exception {
        fetchJson(createChat(gateway, "count", "'max_tokens': 1"), 200);
        String endpoint = site.getEndpoint(getOnlyTask());

        fetchJson(createChat(startGateway("rotated", ""), "count", "'max_tokens': 1"), 200);

        assertThat(site.getEndpoint(getOnlyTask())).isNotEqualTo(endpoint);
    }

    @Test
    void gatewaySendsNothingToAnAdapterWithAnotherCertificate() throws Exception {
        fetchJson(createChat(gateway, "count", "'max_tokens': 1"), 200);
        String endpoint = site.getEndpoint(getOnlyTask()).replaceFirst("=.*", "=" + "0".repeat(64));
        site.markReady(getOnlyTask(), "a", 100, endpoint, true);
        GatewayServer shortTimeout = startGateway("token", "models: {assistant: {ready_timeout_s: 2}}");

        assertThat(fetchErrorCode(createChat(shortTimeout, "count", "'max_tokens': 1"), 504))
                .isEqualTo("task_not_ready");
        assertThat(source.requests).hasSize(1);
    }

    @Test
    void errorsHaveTheFormatOfTheApi() throws Exception {
        source.tokenPermits.release(MANY);

        assertThat(fetchJson(createChat(gateway, "invalid", STREAM), 400)).isEqualTo(parseJson("""
                {'error': {'message': 'the context is too small', 'type': 'invalid_request_error', 'param': null, 'code': null}}"""));
        assertThat(fetchErrorCode(createChat(gateway, "count", "'model': 'absent'"), 404))
                .isEqualTo("model_not_found");
        source.requests.clear();
        assertThat(fetchErrorCode(createChat(gateway, "crash", STREAM), 502)).isEqualTo("server_failed");
        assertThat(source.requests).hasSize(3);
    }

    @Test
    void cancelledTaskEndsItsReply() throws Exception {
        Reply reply = new Reply(createChat(gateway, "count", STREAM));
        source.tokenPermits.release(1);
        waitUntil(() -> !reply.chunks.isEmpty());

        site.maxTaskCount = 0;
        site.endTask(getOnlyTask(), "cancelled");
        reply.waitForEnd();

        assertThat(reply.chunks.getLast().at("/error/code").asText()).isEqualTo("task_cancelled");
        waitForMetric("requests_total{status=\"503\"} 1.0");
    }

    @Test
    void vanishedClientCancelsItsCompletion() throws Exception {
        try (Socket _ = sendRawChat("count", MANY)) {
            waitUntil(() -> !source.requests.isEmpty());
        }
        waitUntil(() -> {
            source.tokenPermits.release();
            return source.abortedCount.get() == 1;
        });
        waitForMetric("requests_total{status=\"499\"} 1.0");
    }

    @Test
    void taskThatNeverStartsIsCancelledWhenItsClientLeaves() throws Exception {
        site.startsTasks = false;
        try (Socket _ = sendRawChat("count", 1)) {
            waitUntil(() -> !site.listTaskIds().isEmpty());
        }
        waitUntil(() -> site.listTaskIds().isEmpty());
    }

    @Test
    void historyThatIsTooLongForACheckpointIsAnswered() throws Exception {
        JsonNode completion = fetchJson(createChat(gateway, "word ".repeat(1_000_000), "'max_tokens': 1"), 200);

        assertThat(completion.at("/usage/prompt_tokens").asInt()).isEqualTo(1_000_005);
        assertThat(site.checkpointsByTask).isEmpty();
    }

    /** The reply is larger than the sockets' buffers. HTTP/1.0 leaves it without chunk headers. */
    @Test
    void slowClientDelaysNoServerAndGetsEveryToken() throws Exception {
        int tokenCount = 10_000;
        source.tokenPermits.release(MANY);
        try (Socket socket = sendRawChat("large", tokenCount)) {
            waitUntil(() -> source.generatedCount.get() == tokenCount);
            waitForMetric("requests_total{status=\"200\"} 1.0");
            String response = new String(socket.getInputStream().readAllBytes(), UTF_8);

            assertThat(response).endsWith("data: [DONE]\n\n");
            assertThat(response.substring(response.indexOf("data:"))
                                    .chars()
                                    .filter(letter -> letter == 'x')
                                    .count()
                            - response.lines()
                                    .filter(line -> line.contains("index"))
                                    .count())
                    .isEqualTo(999L * tokenCount);
            assertThat(response.lines().filter(line -> line.startsWith("data:")).count())
                    .isLessThan(tokenCount);
        }
    }

    private Socket sendRawChat(String message, int tokenCount) throws IOException {
        String body = parseJson(
                        "{'model': 'assistant', 'stream': true, 'max_tokens': %d, 'messages': [{'role': 'user', 'content': '%s'}]}"
                                .formatted(tokenCount, message))
                .toString();
        Socket socket = new Socket();
        socket.setReceiveBufferSize(4096);
        socket.connect(new InetSocketAddress(
                InetAddress.ofLiteral("127.0.0.1"),
                URI.create(gateway.getBaseUrl()).getPort()));
        socket.getOutputStream()
                .write("POST /v1/chat/completions HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(body.length(), body)
                        .getBytes(UTF_8));
        return socket;
    }

    private void waitForMetric(String line) throws Exception {
        waitUntil(() -> fetchMetrics(createRequest(gateway, "/metrics")).contains(line));
    }

    private void interruptAfter(int tokenCount) throws Exception {
        source.tokenPermits.release(tokenCount);
        waitUntil(() -> source.generatedCount.get() == tokenCount);
        site.moveTask(getOnlyTask(), 1, true);
    }

    private String getOnlyTask() {
        assertThat(site.listTaskIds()).hasSize(1);
        return site.listTaskIds().getFirst();
    }

    private static String countTo(int count) {
        return IntStream.range(0, count).mapToObj(number -> " " + number).collect(Collectors.joining());
    }

    /** A stream that is read in the background. */
    private final class Reply {
        final List<JsonNode> chunks = new CopyOnWriteArrayList<>();
        volatile boolean done;

        private final CompletableFuture<Void> end;

        Reply(HttpRequest.Builder request) {
            end = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofLines())
                    .thenAcceptAsync(response -> response.body().forEach(this::addLine), Thread::startVirtualThread);
        }

        private void addLine(String line) {
            done |= line.equals("data: [DONE]");
            if (line.startsWith("data: {")) {
                chunks.add(Json.parse(line.substring("data: ".length()).getBytes(UTF_8), JsonNode.class, line));
            }
        }

        void waitForEnd() {
            end.join();
        }

        String joinField(String name) {
            return chunks.stream()
                    .flatMap(chunk -> chunk.findValuesAsText(name).stream())
                    .collect(Collectors.joining());
        }
    }
}
