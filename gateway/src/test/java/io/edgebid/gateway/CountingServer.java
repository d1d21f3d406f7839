package io.edgebid.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An OpenAI-compatible server whose model counts, a word for each token. Like vLLM, it continues a message only on request,
 * and its template trims a message. The user's last message selects a variant.
 */
final class CountingServer extends LoopbackServer {
    /** Starts each word of the variant {@code escapes}. */
    static final String ESCAPED_SEPARATOR = "\r\n\"}\\\u0001\u00e9\ud83d\ude00";

    private static final int TURN_TOKEN_COUNT = 5;

    final List<ObjectNode> requests = new CopyOnWriteArrayList<>();
    /** One for each token, after the first of a request with {@code max_tokens} 1. */
    final Semaphore tokenPermits = new Semaphore(0);

    final AtomicInteger generatedCount = new AtomicInteger();
    final AtomicInteger abortedCount = new AtomicInteger();
    volatile boolean continuesMessages = true;

    CountingServer() throws IOException {}

    @Override
    void handleExchange(HttpExchange exchange) throws IOException, InterruptedException {
        if (exchange.getRequestMethod().equals("GET")) {
            sendJson(exchange, 200, parseJson("{'data': [{'id': 'weights.gguf'}]}"));
            return;
        }
        ObjectNode request = readBody(exchange);
        requests.add(request);
        List<JsonNode> messages = request.path("messages").valueStream().toList();
        boolean continued =
                continuesMessages && request.path("continue_final_message").asBoolean();
        String variant = messages.get(messages.size() - (continued ? 2 : 1))
                .path("content")
                .asText();
        if (!request.path("model").asText().equals("weights.gguf") || variant.equals("invalid")) {
            sendJson(exchange, 400, parseJson("{'error': {'code': 400, 'message': 'the context is too small'}}"));
            return;
        }
        int promptCount = messages.stream()
                        .mapToInt(message -> TURN_TOKEN_COUNT + countWords(message))
                        .sum()
                - (continued ? TURN_TOKEN_COUNT : 0);
        exchange.sendResponseHeaders(200, 0);
        try {
            generateReply(exchange, request, variant, continued ? countWords(messages.getLast()) : 0, promptCount);
        } catch (IOException e) {
            abortedCount.incrementAndGet();
            throw e;
        }
    }

    private void generateReply(
            HttpExchange exchange, ObjectNode request, String variant, int firstNumber, int promptCount)
            throws IOException, InterruptedException {
        int tokenCount = request.path("max_tokens").asInt();
        int choiceCount = request.path("n").asInt(1);
        sendChoice(exchange, 0, "{'role': 'assistant', 'content': ''}", null);
        for (int index = 0; index < tokenCount; index++) {
            if (tokenCount > 1) {
                tokenPermits.acquire();
            }
            String word = " " + (firstNumber + index);
            String delta = switch (variant) {
                case "tool" ->
                    firstNumber + index < 2
                            ? "{'content': '%s'}".formatted(word)
                            : "{'tool_calls': [{'index': 0, 'id': 'call', 'type': 'function', 'function': {'name': 'f', 'arguments': '%s'}}]}"
                                    .formatted(word);
                case "reason" ->
                    "{'%s': '%s'}".formatted(firstNumber == 0 && index < 4 ? "reasoning_content" : "content", word);
                case "escapes" -> Json.toText(Map.of("content", word.replace(" ", ESCAPED_SEPARATOR)));
                case "large" -> "{'content': ' %s'}".formatted("x".repeat(999));
                default -> "{'content': '%s'}".formatted(word);
            };
            if (variant.equals("crash")) {
                return;
            }
            for (int choice = 0; choice < choiceCount; choice++) {
                sendChoice(exchange, choice, delta, null);
            }
            generatedCount.incrementAndGet();
        }
        for (int choice = 0; choice < choiceCount; choice++) {
            sendChoice(exchange, choice, "{}", "'length'");
        }
        String usage = "{'choices': [], 'usage': {'prompt_tokens': %d, 'completion_tokens': %d, 'total_tokens': %d}}"
                .formatted(promptCount, tokenCount, promptCount + tokenCount);
        sendText(exchange, "data: " + parseJson(usage) + "\r\n\r\ndata: [DONE]\r\n\r\n");
    }

    private static void sendChoice(HttpExchange exchange, int index, String delta, String finishReason)
            throws IOException {
        String chunk =
                "{'choices': [{'index': %d, 'delta': %s, 'finish_reason': %s}]}".formatted(index, delta, finishReason);
        sendText(exchange, "data: " + parseJson(chunk) + "\n\n");
    }

    private static int countWords(JsonNode message) {
        return message.path("content").asText().strip().split("\\s+", -1).length;
    }
}
