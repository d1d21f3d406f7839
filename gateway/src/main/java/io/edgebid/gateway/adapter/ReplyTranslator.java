package io.edgebid.gateway.adapter;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.protocol.Choice;
import io.edgebid.gateway.protocol.ChoiceBuilder;
import io.edgebid.gateway.protocol.ReplyEvent;
import io.edgebid.gateway.protocol.ReplyRequest;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a server's chunks into events. It releases only text from which another execution can continue. It holds
 * everything else until the reply is complete, so another execution can generate that again unnoticed.
 */
final class ReplyTranslator {
    private final ObjectNode request;
    private final ReplyRequest prior;
    private final boolean releasesText;
    private final SortedMap<Integer, ChoiceBuilder> heldChoices = new TreeMap<>();
    private int maxTokenCount = Integer.MAX_VALUE;
    /** Of this execution. */
    private int tokenCount;

    private @Nullable ObjectNode usage;

    /** Takes over {@code request}. */
    ReplyTranslator(ObjectNode request, ReplyRequest prior, ServerProfile server) {
        this.request = request;
        this.prior = prior;
        this.releasesText = server.continuesReplies() && ServerRequests.isContinuable(request);
        if (isContinuation()) {
            if (!releasesText) {
                throw createError("the task has moved to a server that cannot continue a reply");
            }
            ServerRequests.appendPrefix(request, prior.prefix());
        }
        for (String key : ServerRequests.TOKEN_LIMIT_KEYS) {
            int limit = request.path(key).asInt();
            if (limit > 0) {
                maxTokenCount = Math.min(maxTokenCount, limit - prior.tokenCount());
                request.put(key, limit - prior.tokenCount());
            }
        }
        ServerRequests.requestStream(request, server.model());
    }

    ObjectNode getServerRequest() {
        return request;
    }

    /** Returns null if it holds all of {@code chunk}. Throws {@link ApiError.RequestException} to end the reply. */
    @Nullable
    ReplyEvent translateChunk(JsonNode chunk) {
        if (chunk.get("usage") instanceof ObjectNode reported) {
            usage = reported;
        }
        for (JsonNode choice : chunk.path("choices")) {
            int index = choice.path("index").asInt();
            ObjectNode delta =
                    choice.get("delta") instanceof ObjectNode object ? object : JsonNodeFactory.instance.objectNode();
            delta.remove("role");
            heldChoices
                    .computeIfAbsent(index, ChoiceBuilder::new)
                    .addChoice(new Choice(
                            index,
                            delta,
                            choice.get("logprobs") instanceof ObjectNode logprobs ? logprobs : null,
                            choice.path("finish_reason").textValue()));
            tokenCount +=
                    delta.valueStream().anyMatch(value -> !value.asText("").isEmpty()) ? 1 : 0;
        }
        tokenCount = chunk.path("usage")
                .path("completion_tokens")
                .asInt(chunk.path("timings").path("predicted_n").asInt(tokenCount));
        if (heldChoices.values().stream().mapToLong(ChoiceBuilder::getSizeBytes).sum() > ReplyRequest.MAX_REPLY_BYTES) {
            throw new ApiError(400, "reply_too_large", "the reply exceeds 32 MiB; lower max_tokens or top_logprobs")
                    .toException();
        }
        return releasesText ? releaseText() : null;
    }

    private @Nullable ReplyEvent releaseText() {
        ChoiceBuilder held = heldChoices.get(0);
        if (held == null) {
            return null;
        }
        Choice part = held.build();
        if (isContinuation()
                && (part.delta().has("reasoning_content") || part.delta().has("reasoning"))) {
            throw createError("the server began to reason again, so the reply cannot be continued");
        }
        CharSequence content = held.getContent();
        // A template may trim a prefix, after which the model would repeat the white space. A continuation also needs
        // at least one token left.
        if (content.isEmpty()
                || Character.isWhitespace(content.charAt(content.length() - 1))
                || part.delta().has("tool_calls")
                || part.finishReason() != null
                || tokenCount >= maxTokenCount) {
            return null;
        }
        heldChoices.remove(0);
        return ReplyEvent.ofPart(part, prior.tokenCount() + tokenCount);
    }

    /** Follows the last chunk. */
    ReplyEvent finishReply() {
        List<Choice> rest =
                heldChoices.values().stream().map(ChoiceBuilder::build).toList();
        if (rest.size() < Math.max(1, request.path("n").asInt())
                || rest.stream().anyMatch(choice -> choice.finishReason() == null)) {
            return ReplyEvent.ofError(
                    new ApiError(502, "server_failed", "the model's server ended a reply without a finish_reason"));
        }
        if (usage != null && isContinuation()) {
            // The server has counted the prefix as prompt. Its details describe only this execution.
            int promptCount = Math.max(0, usage.path("prompt_tokens").asInt() - prior.tokenCount());
            int completionCount = usage.path("completion_tokens").asInt() + prior.tokenCount();
            usage.removeAll()
                    .put("prompt_tokens", promptCount)
                    .put("completion_tokens", completionCount)
                    .put("total_tokens", promptCount + completionCount);
        }
        return ReplyEvent.ofRest(rest, usage);
    }

    private boolean isContinuation() {
        return !prior.prefix().isEmpty();
    }

    private static ApiError.RequestException createError(String message) {
        return new ApiError(502, "reply_interrupted", message).toException();
    }
}
