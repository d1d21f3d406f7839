package io.edgebid.gateway.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import io.edgebid.api.json.Json;
import java.io.ByteArrayOutputStream;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Joins consecutive parts of a choice, in time linear in their size. Its result is only for serialization. */
public final class ChoiceBuilder {
    /** A later value of these replaces the earlier one. Any other text continues it. */
    private static final Set<String> REPLACED_KEYS = Set.of("id", "type", "name");

    /** An estimate of the heap that a node of a JSON tree takes. */
    private static final int NODE_BYTES = 64;

    private final int index;
    private final ObjectNode delta = JsonNodeFactory.instance.objectNode();
    private @Nullable ObjectNode logprobs;
    private @Nullable String finishReason;
    private long sizeBytes;
    /** Follows the content of {@code delta}: the start of a JSON string. Most replies never need it decoded. */
    private @Nullable ByteArrayOutputStream escapedText;

    public ChoiceBuilder(int index) {
        this.index = index;
    }

    public void addChoice(Choice part) {
        addDelta(part.delta());
        if (part.logprobs() != null) {
            logprobs = logprobs == null ? delta.objectNode() : logprobs;
            mergeObject(logprobs, part.logprobs());
        }
        finishReason = part.finishReason() == null ? finishReason : part.finishReason();
    }

    public void addDelta(ObjectNode part) {
        decodeText();
        mergeObject(delta, part);
    }

    public void addText(TextLine text) {
        if (escapedText == null) {
            escapedText = new ByteArrayOutputStream();
            escapedText.write('"');
        }
        escapedText.writeBytes(text.escapedText());
    }

    public Choice build() {
        decodeText();
        return new Choice(index, delta, logprobs, finishReason);
    }

    public CharSequence getContent() {
        decodeText();
        return getContent(delta);
    }

    /** {@code delta} is that of a built choice. */
    static CharSequence getContent(ObjectNode delta) {
        return delta.get("content") instanceof POJONode text ? (StringBuilder) text.getPojo() : "";
    }

    /** Returns an estimate of the heap that the choice takes. */
    public long getSizeBytes() {
        return sizeBytes + (escapedText == null ? 0 : (long) Character.BYTES * escapedText.size());
    }

    private void decodeText() {
        if (escapedText != null) {
            escapedText.write('"');
            JsonNode text = Json.parse(escapedText.toByteArray(), JsonNode.class, "the adapter's text");
            escapedText = null;
            mergeObject(delta, delta.objectNode().set("content", text));
        }
    }

    private void mergeObject(ObjectNode target, JsonNode part) {
        part.forEachEntry((key, value) -> {
            JsonNode current = target.get(key);
            if (value.isNull() || "".equals(value.textValue()) || (value.isArray() && value.isEmpty())) {
                return;
            }
            if (value.isTextual() && !REPLACED_KEYS.contains(key)) {
                sizeBytes += (long) Character.BYTES * value.textValue().length();
                StringBuilder text =
                        current instanceof POJONode node ? (StringBuilder) node.getPojo() : new StringBuilder();
                target.putPOJO(key, text.append(value.textValue()));
            } else if (value.isObject()) {
                mergeObject(current instanceof ObjectNode object ? object : target.putObject(key), value);
            } else if (value.isArray()) {
                ArrayNode array = current instanceof ArrayNode existing ? existing : target.putArray(key);
                value.forEach(element -> mergeElement(array, element));
            } else {
                target.set(key, value);
            }
        });
    }

    /** The parts of one tool call share an {@code index}. Other elements are complete. */
    private void mergeElement(ArrayNode target, JsonNode element) {
        JsonNode elementIndex = element.get("index");
        if (elementIndex == null) {
            sizeBytes += (long) NODE_BYTES * countNodes(element);
            target.add(element);
            return;
        }
        ObjectNode existing = target.valueStream()
                .filter(candidate -> elementIndex.equals(candidate.get("index")))
                .map(ObjectNode.class::cast)
                .findFirst()
                .orElseGet(target::addObject);
        mergeObject(existing, element);
    }

    private static int countNodes(JsonNode node) {
        return 1 + node.valueStream().mapToInt(ChoiceBuilder::countNodes).sum();
    }
}
