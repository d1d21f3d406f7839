package io.edgebid.gateway.chat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.protocol.SessionParameters;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A client's request, checked as far as the gateway relies on it. The model's server checks the rest.
 *
 * @param conversation the same at each turn of a conversation, and at every gateway
 */
record ChatRequest(
        ChatClient client,
        ByteBuffer body,
        String model,
        boolean streaming,
        boolean includesUsage,
        String conversation) {
    private static final int CONVERSATION_LENGTH = 24;
    private static final int MAX_CHOICE_COUNT = 128;

    static ChatRequest parseRequest(byte[] body, ChatClient client) {
        ObjectNode request;
        try {
            request = Json.parse(body, ObjectNode.class, "request body");
        } catch (InvalidInputException e) {
            throw new ApiError(400, "invalid_json", String.valueOf(e.getMessage())).toException();
        }
        checkField(request, "model", true, "a name of 1 to 256 bytes", ChatRequest::isName);
        checkField(
                request,
                "messages",
                true,
                "a list of at least one object with a role",
                value -> value.isArray()
                        && !value.isEmpty()
                        && value.valueStream()
                                .allMatch(message -> message.path("role").isTextual()));
        checkField(request, "stream", false, "true or false", JsonNode::isBoolean);
        checkField(request, "stream_options", false, "an object", JsonNode::isObject);
        checkCount(request, "n", MAX_CHOICE_COUNT);
        checkCount(request, "max_tokens", Integer.MAX_VALUE);
        checkCount(request, "max_completion_tokens", Integer.MAX_VALUE);
        return new ChatRequest(
                client,
                ByteBuffer.wrap(body),
                request.path("model").asText(),
                request.path("stream").asBoolean(),
                request.path("stream_options").path("include_usage").asBoolean(),
                identifyConversation(request, client.digest()));
    }

    /** Each turn repeats the messages up to the user's first one. */
    private static String identifyConversation(ObjectNode request, String client) {
        List<Object> identity = new ArrayList<>(List.of(client, request.path("model")));
        for (String key : List.of("user", "safety_identifier", "prompt_cache_key")) {
            identity.add(request.path(key).asText(""));
        }
        if (!request.hasNonNull("prompt_cache_key")) {
            for (JsonNode message : request.path("messages")) {
                identity.add(
                        List.of(message.path("role"), message.path("content").toString()));
                if (message.path("role").asText().equals("user")) {
                    break;
                }
            }
        }
        return SessionParameters.computeDigest(Json.toText(identity)).substring(0, CONVERSATION_LENGTH);
    }

    private static boolean isName(JsonNode value) {
        try {
            ApiLimits.checkName("model", value.textValue());
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static void checkCount(ObjectNode request, String key, int maximum) {
        checkField(
                request,
                key,
                false,
                "a whole number from 1 to " + maximum,
                value -> value.canConvertToInt()
                        && value.canConvertToExactIntegral()
                        && value.asInt() >= 1
                        && value.asInt() <= maximum);
    }

    private static void checkField(
            ObjectNode request, String key, boolean required, String expected, Predicate<JsonNode> isValid) {
        if (request.hasNonNull(key) ? !isValid.test(request.path(key)) : required) {
            throw new ApiError(400, key + " must be " + expected, key, "invalid_value").toException();
        }
    }
}
