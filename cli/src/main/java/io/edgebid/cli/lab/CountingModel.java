package io.edgebid.cli.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * The demo's stand-in for {@code llama-server}: an OpenAI-compatible server that needs no download. It answers every
 * message by counting, so a lost or repeated token shows in the text. Each word is a token.
 */
public final class CountingModel {
    static final int LAST_NUMBER = 120;

    private static final Duration TOKEN_INTERVAL = Duration.ofMillis(50);

    private CountingModel() {}

    /** The argument is the port. */
    public static void main(String[] arguments) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), Integer.parseInt(arguments[0])), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                if (exchange.getRequestMethod().equals("GET")) {
                    exchange.getResponseBody().write(Json.toBytes(Map.of("data", List.of(Map.of("id", "counter")))));
                } else {
                    streamReply(
                            exchange, Json.parse(exchange.getRequestBody().readAllBytes(), JsonNode.class, "request"));
                }
            }
        });
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    private static void streamReply(HttpExchange exchange, JsonNode request) throws IOException {
        List<Long> wordCounts = request.path("messages")
                .valueStream()
                .map(message -> (long) message.path("content").asText().strip().split("\\s+", -1).length)
                .toList();
        long priorCount = request.path("continue_final_message").asBoolean() ? wordCounts.getLast() : 0;
        int maxCount = request.path("max_completion_tokens")
                .asInt(request.path("max_tokens").asInt(LAST_NUMBER));
        long tokenCount = Math.clamp(LAST_NUMBER - priorCount, 0, maxCount);
        for (long number = priorCount + 1; number <= priorCount + tokenCount; number++) {
            sendChunk(
                    exchange,
                    Map.of("choices", List.of(Map.of("delta", Map.of("content", (number == 1 ? "" : " ") + number)))));
            if (number < priorCount + tokenCount) {
                LockSupport.parkNanos(TOKEN_INTERVAL.toNanos());
            }
        }
        long promptCount = wordCounts.stream().mapToLong(Long::longValue).sum();
        sendChunk(
                exchange,
                Map.of(
                        "choices",
                        List.of(Map.of("finish_reason", priorCount + tokenCount < LAST_NUMBER ? "length" : "stop")),
                        "usage",
                        Map.of(
                                "prompt_tokens",
                                promptCount,
                                "completion_tokens",
                                tokenCount,
                                "total_tokens",
                                promptCount + tokenCount)));
    }

    private static void sendChunk(HttpExchange exchange, Object chunk) throws IOException {
        exchange.getResponseBody().write(("data: " + Json.toText(chunk) + "\n\n").getBytes(UTF_8));
        exchange.getResponseBody().flush();
    }
}
