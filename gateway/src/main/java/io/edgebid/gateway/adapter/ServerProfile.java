package io.edgebid.gateway.adapter;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.gateway.protocol.ApiError;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the adapter has found out about its server.
 *
 * @param model the name under which it serves its model
 * @param continuesReplies it extends a final message of the assistant. Otherwise it would start a new one, or repeat it
 */
record ServerProfile(String model, boolean continuesReplies) {
    private static final long POLL_INTERVAL_MS = 50;

    /** A prefix of one letter, and the space that a tokenizer may put before it. */
    private static final int MAX_PREFIX_TOKEN_COUNT = 2;

    private static final String ECHO_PREFIX = "One, two, three,";

    private record Response(List<JsonNode> values, @Nullable ApiError error) {
        int getPromptTokenCount() {
            return values.isEmpty()
                    ? 0
                    : values.getLast().at("/usage/prompt_tokens").asInt();
        }
    }

    /** Blocks until the server has loaded, and then sends it four requests for one token. */
    static ServerProfile probeServer(ChatServer server, Consumer<String> log) throws InterruptedException {
        String lastFailure = "";
        while (true) {
            Response listing = runCall(server, server::listModels);
            String model = listing.error() == null
                    ? listing.values().getFirst().at("/data/0/id").asText()
                    : "";
            Response plain = listing.error() == null ? completeChat(server, model, null, false) : listing;
            ApiError error = plain.error();
            if (error == null) {
                return new ServerProfile(model, testContinuation(server, model, plain.getPromptTokenCount()));
            }
            if (!error.message().equals(lastFailure)) {
                lastFailure = error.message();
                log.accept("waiting for the server: " + lastFailure);
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    /** A server that ignores the request to continue closes the assistant's turn and opens another, which takes tokens. */
    private static boolean testContinuation(ChatServer server, String model, int plainTokenCount) {
        int continuedTokenCount = completeChat(server, model, "A", true).getPromptTokenCount();
        int closedTokenCount = completeChat(server, model, "A", false).getPromptTokenCount();
        boolean echoes = completeChat(server, model, ECHO_PREFIX, true).values().stream()
                .anyMatch(chunk -> chunk.at("/choices/0/delta/content").asText().contains(ECHO_PREFIX));
        return continuedTokenCount > plainTokenCount
                && (continuedTokenCount <= plainTokenCount + MAX_PREFIX_TOKEN_COUNT
                        || continuedTokenCount < closedTokenCount)
                && !echoes;
    }

    static ObjectNode createProbeRequest() {
        ObjectNode request = JsonNodeFactory.instance.objectNode().put("max_tokens", 1);
        request.putArray("messages").addObject().put("role", "user").put("content", "Count.");
        return request;
    }

    private static Response completeChat(ChatServer server, String model, @Nullable String prefix, boolean continued) {
        ObjectNode request = createProbeRequest();
        if (prefix != null) {
            ObjectNode message = request.objectNode().put("content", prefix);
            if (continued) {
                ServerRequests.appendPrefix(request, message);
            } else {
                request.withArray("messages").add(message.put("role", "assistant"));
            }
        }
        ServerRequests.requestStream(request, model);
        return runCall(server, (onValue, onEnd) -> server.streamCompletion(request, onValue, onEnd));
    }

    private static Response runCall(
            ChatServer server, BiConsumer<Consumer<JsonNode>, Consumer<@Nullable ApiError>> call) {
        List<JsonNode> values = new ArrayList<>();
        CompletableFuture<Response> response = new CompletableFuture<>();
        server.loop().execute(() -> call.accept(values::add, error -> response.complete(new Response(values, error))));
        return response.join();
    }
}
