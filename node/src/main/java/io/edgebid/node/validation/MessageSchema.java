package io.edgebid.node.validation;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.ProtocolMessageEnum;
import com.google.protobuf.WireFormat;
import io.edgebid.node.validation.FrameRules.Range;
import io.edgebid.node.validation.FrameRules.TextLimit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link FrameRules} of one message type, resolved once and indexed by field number. */
final class MessageSchema {
    final Descriptor descriptor;
    final List<Field> requiredFields;
    /** The message is one oneof, so it means nothing if its member is unknown. */
    final boolean union;

    private final @Nullable Field[] fieldsByNumber;

    static final class Field {
        final FieldDescriptor descriptor;
        final FieldDescriptor.Type type;
        final boolean packed;
        final int wireType;
        /** This field's bit in a set of the fields of its message. */
        final long mask;

        final Range range;
        final TextLimit textLimit;
        final int maxListSize;
        final boolean omissible;
        final boolean strict;
        final boolean otherSite;
        final @Nullable ProtocolMessageEnum fallback;
        final @Nullable Message embedded;
        /** Of a message, embedded or not. */
        final @Nullable MessageSchema schema;

        private Field(FieldDescriptor descriptor, Map<Descriptor, MessageSchema> schemas) {
            this.descriptor = descriptor;
            type = descriptor.getType();
            packed = descriptor.isPacked();
            wireType = packed
                    ? WireFormat.WIRETYPE_LENGTH_DELIMITED
                    : descriptor.getLiteType().getWireType();
            mask = 1L << descriptor.getIndex();
            range = requireNonNullElse(findRule(FrameRules.NUMBER_RANGES, descriptor), getDefaultRange(type));
            textLimit = requireNonNullElse(findRule(FrameRules.TEXT_LIMITS, descriptor), FrameRules.DEFAULT_TEXT_LIMIT);
            maxListSize = requireNonNullElse(findRule(FrameRules.MAX_LIST_SIZES, descriptor), FrameRules.FRAME_BOUNDED);
            omissible = isListed(FrameRules.OMISSIBLE_FIELDS, descriptor);
            strict = isListed(FrameRules.STRICT_FIELDS, descriptor);
            otherSite = isListed(FrameRules.OTHER_SITE_FIELDS, descriptor);
            fallback = type == FieldDescriptor.Type.ENUM ? findFallback(descriptor) : null;
            embedded = findRule(FrameRules.EMBEDDED_MESSAGES, descriptor);
            if (type == FieldDescriptor.Type.MESSAGE) {
                schema = resolveSchema(descriptor.getMessageType(), schemas);
            } else {
                schema = embedded == null ? null : resolveSchema(embedded.getDescriptorForType(), schemas);
            }
        }
    }

    private MessageSchema(Descriptor descriptor, Map<Descriptor, MessageSchema> schemas) {
        this.descriptor = descriptor;
        List<Field> fields = descriptor.getFields().stream()
                .map(field -> new Field(field, schemas))
                .toList();
        requiredFields = fields.stream()
                .filter(field -> isListed(FrameRules.REQUIRED_FIELDS, field.descriptor))
                .toList();
        union = descriptor.getRealOneofs().size() == 1
                && descriptor.getRealOneofs().getFirst().getFieldCount() == fields.size();
        int maxNumber = fields.stream()
                .mapToInt(field -> field.descriptor.getNumber())
                .max()
                .orElse(0);
        fieldsByNumber = new Field[maxNumber + 1];
        fields.forEach(field -> fieldsByNumber[field.descriptor.getNumber()] = field);
    }

    /** {@code descriptor} must not contain itself. */
    static MessageSchema of(Descriptor descriptor) {
        return resolveSchema(descriptor, new HashMap<>());
    }

    /** Returns null for an unknown field, which includes a known number with another wire type. */
    @Nullable
    Field findField(int tag) {
        int number = WireFormat.getTagFieldNumber(tag);
        Field field = number < fieldsByNumber.length ? fieldsByNumber[number] : null;
        return field != null && field.wireType == WireFormat.getTagWireType(tag) ? field : null;
    }

    static <T> @Nullable T findRule(Map<String, T> rules, FieldDescriptor field) {
        return rules.get(findKey(rules.keySet(), field));
    }

    private static boolean isListed(Set<String> keys, FieldDescriptor field) {
        return !findKey(keys, field).isEmpty();
    }

    /** Returns the longest key that matches, or an empty one. */
    private static String findKey(Set<String> keys, FieldDescriptor field) {
        String longest = "";
        for (String key : keys) {
            if (key.length() > longest.length() && field.getFullName().endsWith(key)) {
                longest = key;
            }
        }
        return longest;
    }

    private static MessageSchema resolveSchema(Descriptor descriptor, Map<Descriptor, MessageSchema> schemas) {
        MessageSchema schema = schemas.get(descriptor);
        if (schema == null) {
            schema = new MessageSchema(descriptor, schemas);
            schemas.put(descriptor, schema);
        }
        return schema;
    }

    private static @Nullable ProtocolMessageEnum findFallback(FieldDescriptor field) {
        return FrameRules.ENUM_FALLBACKS.stream()
                .filter(value -> value.getDescriptorForType().equals(field.getEnumType()))
                .findAny()
                .orElse(null);
    }

    private static Range getDefaultRange(FieldDescriptor.Type type) {
        return switch (type) {
            case INT64, UINT64 -> FrameRules.INT64_RANGE;
            case SINT32, SINT64, SFIXED32, SFIXED64 -> FrameRules.SIGNED_RANGE;
            case FLOAT, DOUBLE -> FrameRules.DECIMAL_RANGE;
            default -> FrameRules.INT32_RANGE;
        };
    }
}
