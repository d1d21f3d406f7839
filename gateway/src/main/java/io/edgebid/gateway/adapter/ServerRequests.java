package io.edgebid.gateway.adapter;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;

/** Edits a chat completion request for the server. Each server ignores the other's extensions. */
final class ServerRequests {
    static final List<String> TOKEN_LIMIT_KEYS = List.of("max_tokens", "max_completion_tokens");

    /** The keys that decide the prompt. */
    static final List<String> PROMPT_KEYS = List.of("messages", "tools", "chat_template_kwargs", "reasoning_effort");

    /** Any other key may constrain the output, and the server would apply that from the start of a continuation. */
    private static final Set<String> CONTINUABLE_KEYS = Set.of("""
            messages model stream stream_options max_tokens max_completion_tokens temperature top_p top_k min_p typical_p
            seed stop frequency_penalty presence_penalty repetition_penalty repeat_penalty logit_bias logprobs top_logprobs
            tools parallel_tool_calls user safety_identifier prompt_cache_key metadata store service_tier reasoning_effort
            verbosity chat_template_kwargs cache_prompt ignore_eos""".split("\\s+"));

    private ServerRequests() {}

    /** Returns whether a reply to {@code request} can be continued from any prefix of its text. */
    static boolean isContinuable(ObjectNode request) {
        JsonNode messages = request.path("messages");
        return !messages.path(messages.size() - 1).path("role").asText().equals("assistant")
                && request.propertyStream().allMatch(field -> isContinuable(field.getKey(), field.getValue()));
    }

    private static boolean isContinuable(String key, JsonNode value) {
        return value.isNull()
                || switch (key) {
                    case "n" -> value.asInt() == 1;
                    case "response_format" -> value.path("type").asText().equals("text");
                    case "tool_choice" -> List.of("auto", "none").contains(value.asText());
                    default -> CONTINUABLE_KEYS.contains(key);
                };
    }

    /** {@code llama-server} continues a final message of the assistant by default, and vLLM with these two keys. */
    static void appendPrefix(ObjectNode request, ObjectNode prefix) {
        request.withArray("messages").addObject().put("role", "assistant").setAll(prefix);
        request.put("continue_final_message", true).put("add_generation_prompt", false);
    }

    /** A chunk can have several tokens, so this also asks vLLM and {@code llama-server} for a count in each. */
    static void requestStream(ObjectNode request, String model) {
        request.put("model", model).put("stream", true).put("timings_per_token", true);
        request.putObject("stream_options").put("include_usage", true).put("continuous_usage_stats", true);
    }
}
