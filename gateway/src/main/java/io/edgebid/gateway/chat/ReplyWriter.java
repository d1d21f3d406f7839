package io.edgebid.gateway.chat;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.Choice;
import io.edgebid.gateway.protocol.ChoiceBuilder;
import io.netty.buffer.ByteBuf;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a reply in the format of the OpenAI API. For a slow client it joins the parts, so that the reply takes little more
 * memory than its text, and never slows the model's server.
 */
final class ReplyWriter {
    private static final byte[] CHUNK_END = "]}\n\n".getBytes(UTF_8);

    private final ChatRequest request;
    private final ClientResponse response;
    private final ObjectNode header = JsonNodeFactory.instance.objectNode();
    private final byte[] chunkStart;
    private @Nullable ChoiceBuilder unsent;
    private boolean roleSent;

    ReplyWriter(ChatRequest request, String replyId, ClientResponse response) {
        this.request = request;
        this.response = response;
        header.put("id", replyId)
                .put("object", request.streaming() ? "chat.completion.chunk" : "chat.completion")
                .put("created", Instant.now().getEpochSecond())
                .put("model", request.model());
        String fields = Json.toText(header);
        chunkStart = ("data: " + fields.substring(0, fields.length() - 1)
                        + (request.includesUsage() ? ",\"usage\":null" : "") + ",\"choices\":[")
                .getBytes(UTF_8);
    }

    long getUnsentBytes() {
        return unsent == null ? 0 : unsent.getSizeBytes();
    }

    void writePart(Choice part) {
        if (unsent == null && request.streaming() && response.isWritable()) {
            sendPart(part);
        } else {
            unsent = unsent == null ? new ChoiceBuilder(0) : unsent;
            unsent.addChoice(part);
        }
    }

    void flushParts() {
        ChoiceBuilder parts = unsent;
        if (parts != null && request.streaming()) {
            unsent = null;
            sendPart(parts.build());
        }
    }

    /** Proxies close a stream that is silent for long. */
    void sendKeepAlive() {
        if (request.streaming() && response.isWritable()) {
            response.sendEvents(response.getAllocator().buffer().writeBytes(":\n\n".getBytes(UTF_8)), false);
        }
    }

    void writeRest(List<Choice> rest, @Nullable ObjectNode usage) {
        List<Choice> choices = new ArrayList<>();
        for (Choice part : rest) {
            ChoiceBuilder choice = part.index() == 0 && unsent != null ? unsent : new ChoiceBuilder(part.index());
            choice.addChoice(part);
            choices.add(choice.build());
        }
        if (request.streaming()) {
            sendLastChunks(choices, usage);
        } else {
            sendCompletion(choices, usage);
        }
    }

    private void sendPart(Choice part) {
        ByteBuf events = response.getAllocator().buffer();
        appendRoleOnce(events, 0);
        response.sendEvents(appendChunk(events, part), false);
    }

    private void sendLastChunks(List<Choice> choices, @Nullable ObjectNode usage) {
        ByteBuf events = response.getAllocator().buffer();
        for (Choice choice : choices) {
            appendRoleOnce(events, choice.index());
            if (!choice.delta().isEmpty() || choice.logprobs() != null) {
                appendChunk(events, new Choice(choice.index(), choice.delta(), choice.logprobs(), null));
            }
            appendChunk(events, new Choice(choice.index(), header.objectNode(), null, choice.finishReason()));
        }
        if (request.includesUsage() && usage != null) {
            header.set("usage", usage);
            header.putArray("choices");
            events.writeCharSequence("data: " + Json.toText(header) + "\n\n", UTF_8);
        }
        events.writeCharSequence("data: [DONE]\n\n", UTF_8);
        response.sendEvents(events, true);
    }

    private void appendRoleOnce(ByteBuf events, int index) {
        if (index > 0 || !roleSent) {
            roleSent = true;
            appendChunk(
                    events,
                    new Choice(
                            index, header.objectNode().put("role", "assistant").put("content", ""), null, null));
        }
    }

    private ByteBuf appendChunk(ByteBuf events, Choice choice) {
        return events.writeBytes(chunkStart).writeBytes(Json.toBytes(choice)).writeBytes(CHUNK_END);
    }

    private void sendCompletion(List<Choice> choices, @Nullable ObjectNode usage) {
        for (Choice choice : choices) {
            ObjectNode result = header.withArray("choices").addObject().put("index", choice.index());
            ObjectNode message = result.putObject("message")
                    .put("role", "assistant")
                    .put("content", choice.delta().has("tool_calls") ? null : "")
                    .putNull("refusal")
                    .setAll(choice.delta());
            for (JsonNode call : message.path("tool_calls")) {
                ((ObjectNode) call).remove("index");
                ((ObjectNode) call).withObjectProperty("function").putIfAbsent("arguments", header.textNode(""));
            }
            result.put("finish_reason", choice.finishReason()).set("logprobs", choice.logprobs());
        }
        response.sendJson(usage == null ? header : header.set("usage", usage));
    }
}
