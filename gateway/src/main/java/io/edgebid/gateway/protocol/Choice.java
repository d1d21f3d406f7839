package io.edgebid.gateway.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/** A part of one choice of a reply, as in a chunk of the OpenAI API. */
@JsonInclude(JsonInclude.Include.ALWAYS)
public record Choice(
        int index,
        ObjectNode delta,
        @Nullable ObjectNode logprobs,
        @Nullable String finishReason) {}
