package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The types of device that a task or model can use. In JSON it is an object with the slots that a task takes on each type, or a
 * list of the types on which it takes its {@code accelerator_slots}.
 *
 * @param slotCountsByType with {@link #OWN_SLOTS} for each type of a list
 */
public record DeviceTypes(SortedMap<String, Integer> slotCountsByType) {
    public static final int MAX_COUNT = 16;
    public static final int OWN_SLOTS = 0;

    private static final int MAX_SLOT_COUNT = 1024;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static DeviceTypes parse(JsonNode json) {
        if (!json.isContainerNode()) {
            throw new IllegalArgumentException("expected a list of types, or an object with the slots on each type");
        }
        ApiLimits.checkRange("the number of types", json.size(), 1, MAX_COUNT);
        SortedMap<String, Integer> slotCountsByType = new TreeMap<>();
        if (json.isArray()) {
            json.forEach(type -> addType(slotCountsByType, type.isTextual() ? type.asText() : "", OWN_SLOTS));
        }
        for (Map.Entry<String, JsonNode> cost : json.properties()) {
            JsonNode slots = cost.getValue();
            if (!slots.canConvertToExactIntegral() || !slots.canConvertToInt()) {
                throw new IllegalArgumentException(
                        "the slots on " + cost.getKey() + " must be a whole number, got " + slots);
            }
            addType(
                    slotCountsByType,
                    cost.getKey(),
                    ApiLimits.checkRange("the slots on " + cost.getKey(), slots.asInt(), 1, MAX_SLOT_COUNT));
        }
        return new DeviceTypes(slotCountsByType);
    }

    /** Each of {@code words} is TYPE=SLOTS, or each is a type alone. */
    public static DeviceTypes parseWords(List<String> words) {
        ObjectNode costs = JsonNodeFactory.instance.objectNode();
        ArrayNode types = costs.arrayNode();
        for (String word : words) {
            if (word.matches(".*=\\d{1,9}")) {
                int index = word.lastIndexOf('=');
                costs.put(word.substring(0, index), Integer.parseInt(word.substring(index + 1)));
            } else {
                types.add(word);
            }
        }
        if (!costs.isEmpty() && !types.isEmpty()) {
            throw new IllegalArgumentException("either each device type must have its slots, or none, got " + words);
        }
        return parse(costs.isEmpty() ? types : costs);
    }

    @JsonValue
    public Object toJson() {
        return hasCosts() ? slotCountsByType : slotCountsByType.keySet();
    }

    public boolean hasCosts() {
        return !slotCountsByType.containsValue(OWN_SLOTS);
    }

    private static void addType(Map<String, Integer> slotCountsByType, String text, int slotCount) {
        String type = text.strip().toLowerCase(Locale.ROOT);
        if (!type.matches("\\w[\\w./:-]{0,63}")) {
            throw new IllegalArgumentException(
                    "a type must be a text of 1 to 64 ASCII letters, digits and, after the first, _./:-");
        }
        if (slotCountsByType.put(type, slotCount) != null) {
            throw new IllegalArgumentException("the type " + type + " appears twice");
        }
    }
}
