package io.edgebid.gateway.chat;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.Choice;
import io.edgebid.gateway.protocol.ChoiceBuilder;
import io.edgebid.gateway.protocol.TextLine;
import java.io.ByteArrayOutputStream;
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
    private static final byte[] TEXT_START = "{\"index\":0,\"delta\":{\"content\":\"".getBytes(UTF_8);
    private static final byte[] TEXT_END = "\"},\"logprobs\":null,\"finish_reason\":null}".getBytes(UTF_8);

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

    void writeText(TextLine text) {
        ChoiceBuilder backlog = findBacklog();
        if (backlog == null) {
            sendRoleOnce();
            response.sendEvents(chunkStart, TEXT_START, text.escapedText(), TEXT_END, CHUNK_END);
        } else {
            backlog.addText(text);
        }
    }

    void writePart(Choice part) {
        ChoiceBuilder backlog = findBacklog();
        if (backlog == null) {
            sendPart(part);
        } else {
            backlog.addChoice(part);
        }
    }

    /** Returns null if the next part can be sent at once. */
    private @Nullable ChoiceBuilder findBacklog() {
        if (unsent == null && !(request.streaming() && response.isWritable())) {
            unsent = new ChoiceBuilder(0);
        }
        return unsent;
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
            response.sendEvents(":\n\n".getBytes(UTF_8));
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
        sendRoleOnce();
        response.sendEvents(chunkStart, Json.toBytes(part), CHUNK_END);
    }

    private void sendRoleOnce() {
        if (!roleSent) {
            roleSent = true;
            response.sendEvents(chunkStart, Json.toBytes(createRole(0)), CHUNK_END);
        }
    }

    private void sendLastChunks(List<Choice> choices, @Nullable ObjectNode usage) {
        ByteArrayOutputStream events = new ByteArrayOutputStream();
        for (Choice choice : choices) {
            if (choice.index() > 0 || !roleSent) {
                appendChunk(events, createRole(choice.index()));
            }
            if (!choice.delta().isEmpty() || choice.logprobs() != null) {
                appendChunk(events, new Choice(choice.index(), choice.delta(), choice.logprobs(), null));
            }
            appendChunk(events, new Choice(choice.index(), header.objectNode(), null, choice.finishReason()));
        }
        if (request.includesUsage() && usage != null) {
            header.set("usage", usage);
            header.putArray("choices");
            events.writeBytes(("data: " + Json.toText(header) + "\n\n").getBytes(UTF_8));
        }
        response.sendLastEvents(events.toByteArray(), "data: [DONE]\n\n".getBytes(UTF_8));
    }

    private Choice createRole(int index) {
        return new Choice(index, header.objectNode().put("role", "assistant").put("content", ""), null, null);
    }

    private void appendChunk(ByteArrayOutputStream events, Choice choice) {
        events.writeBytes(chunkStart);
        events.writeBytes(Json.toBytes(choice));
        events.writeBytes(CHUNK_END);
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
