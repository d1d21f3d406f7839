package io.edgebid.lab.protocol.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventDetails;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Changes and generates any message from its descriptor, with extreme values and with those that it has seen. */
final class MessageMutator {
    private static final int MAX_SEEN_COUNT = 16;

    private static final List<Long> NUMBERS = LongStream.of(
                    0,
                    3,
                    9,
                    999,
                    1_000_000_000,
                    1L << 27,
                    1L << 31,
                    900_719_925_473L,
                    2_000_000_000_000L,
                    1L << 53,
                    1L << 59)
            .flatMap(number -> LongStream.of(number - 1, number, number + 1, -number))
            .boxed()
            .toList();
    private static final List<Double> DECIMALS =
            List.of(0.0, -1.0, 1e-300, 3.6e6, 2e9, 1e300, Double.NaN, Double.POSITIVE_INFINITY);
    private static final List<Integer> TEXT_SIZES = List.of(0, 1, 256, 257, 1024, 2048, 2049, 4096, 4097, 300_000);
    private static final List<Integer> LIST_SIZES = List.of(1, 1, 2, 3, 16, 32, 1000, 5000);

    private final RandomGenerator random;
    private final List<String> siteIds;
    /** By field name, so that an id or a message also appears where it was never sent. */
    private final Map<String, List<Object>> seenValues = new HashMap<>();

    MessageMutator(RandomGenerator random, List<String> siteIds) {
        this.random = random;
        this.siteIds = siteIds;
    }

    void recordValues(Message message) {
        message.getAllFields().forEach((field, value) -> {
            for (Object element : field.isRepeated() ? (List<?>) value : List.of(value)) {
                List<Object> values = seenValues.computeIfAbsent(getKey(field), _ -> new ArrayList<>());
                if (values.size() == MAX_SEEN_COUNT) {
                    values.remove(random.nextInt(MAX_SEEN_COUNT));
                }
                values.add(element);
                if (element instanceof Message nested) {
                    recordValues(nested);
                }
            }
        });
    }

    /** Makes one to three changes, mostly deep in the message. */
    Message mutateMessage(Message message) {
        Message mutated = changeField(message);
        for (int count = 0; count < 2 && random.nextInt(3) == 0; count++) {
            mutated = changeField(mutated);
        }
        return mutated;
    }

    Message generateMessage(Message prototype) {
        Message.Builder builder = prototype.newBuilderForType();
        for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
            if (field.getRealContainingOneof() != null) {
                List<FieldDescriptor> members = field.getRealContainingOneof().getFields();
                if (field.equals(members.getFirst())) {
                    addValue(builder, drawElement(members), false);
                }
            } else if (random.nextInt(4) > 0) {
                addValue(builder, field, false);
            }
        }
        return builder.build();
    }

    private Message changeField(Message message) {
        Message.Builder builder = message.toBuilder();
        List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
        List<FieldDescriptor> nestedFields = message.getAllFields().keySet().stream()
                .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && !field.isMapField())
                .toList();
        if (message instanceof Event event && random.nextBoolean()) {
            return changeDetails(event);
        }
        if (!nestedFields.isEmpty()
                && random.nextInt(builder.getDescriptorForType().getRealOneofs().isEmpty() ? 3 : 12) > 0) {
            List<FieldDescriptor> lists =
                    nestedFields.stream().filter(FieldDescriptor::isRepeated).toList();
            FieldDescriptor field = drawElement(!lists.isEmpty() && random.nextBoolean() ? lists : nestedFields);
            if (!field.isRepeated()) {
                return builder.setField(field, changeField((Message) message.getField(field)))
                        .build();
            }
            int index = random.nextInt(message.getRepeatedFieldCount(field));
            return builder.setRepeatedField(field, index, changeField((Message) message.getRepeatedField(field, index)))
                    .build();
        }
        if (fields.isEmpty() || random.nextInt(12) == 0) {
            UnknownFieldSet.Field.Builder value =
                    UnknownFieldSet.Field.newBuilder().addLengthDelimited(drawBytes());
            return builder.mergeUnknownFields(UnknownFieldSet.newBuilder()
                            .addField(99, value.build())
                            .build())
                    .build();
        }
        FieldDescriptor field = drawElement(fields);
        if (random.nextInt(8) == 0) {
            return builder.clearField(field).build();
        }
        addValue(builder, field, random.nextInt(4) > 0);
        return builder.build();
    }

    private Event changeDetails(Event event) {
        try {
            return event.toBuilder()
                    .setDetails(changeField(EventDetails.parseFrom(event.getDetails()))
                            .toByteString())
                    .build();
        } catch (InvalidProtocolBufferException _) {
            // An earlier change has replaced them.
            return event;
        }
    }

    private void addValue(Message.Builder builder, FieldDescriptor field, boolean extreme) {
        Object value = drawValue(builder, field, extreme);
        if (!field.isRepeated()) {
            builder.setField(field, value);
            return;
        }
        int size = value instanceof Message nested
                ? nested.getSerializedSize()
                : String.valueOf(value).length();
        // The transport limits a frame to 4 MiB.
        int count = extreme ? Math.min(drawElement(LIST_SIZES), 1 + 500_000 / (1 + size)) : 1;
        for (int index = 0; index < count; index++) {
            builder.addRepeatedField(field, value);
        }
    }

    private Object drawValue(Message.Builder builder, FieldDescriptor field, boolean extreme) {
        List<Object> seen = seenValues.getOrDefault(getKey(field), List.of());
        boolean nested = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
        if (!seen.isEmpty() && (nested ? random.nextBoolean() : !extreme)) {
            return drawElement(seen);
        }
        long number = extreme ? drawNumber() : random.nextInt(4);
        return switch (field.getJavaType()) {
            case INT -> random.nextBoolean() ? (int) number : Math.clamp(number, Integer.MIN_VALUE, Integer.MAX_VALUE);
            case LONG -> number;
            case FLOAT -> extreme ? drawElement(DECIMALS).floatValue() : (float) number;
            case DOUBLE -> extreme ? drawElement(DECIMALS) : (double) number;
            case BOOLEAN -> random.nextBoolean();
            case STRING -> extreme && random.nextInt(3) > 0 ? drawText() : drawElement(siteIds);
            case BYTE_STRING -> extreme ? drawBytes() : ByteString.EMPTY;
            case ENUM ->
                extreme && random.nextBoolean()
                        ? field.getEnumType().findValueByNumberCreatingIfUnknown(drawElement(List.of(-1, 99)))
                        : drawElement(field.getEnumType().getValues());
            case MESSAGE -> generateMessage(builder.newBuilderForField(field).getDefaultInstanceForType());
        };
    }

    private long drawNumber() {
        return random.nextInt(8) == 0 ? drawElement(List.of(Long.MIN_VALUE, Long.MAX_VALUE)) : drawElement(NUMBERS);
    }

    private String drawText() {
        String unit = drawElement(List.of("x", "\n", "\u20ac"));
        return unit.repeat(
                drawElement(TEXT_SIZES) / ByteString.copyFromUtf8(unit).size());
    }

    private ByteString drawBytes() {
        return ByteString.copyFromUtf8(drawText());
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static String getKey(FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE -> field.getMessageType().getFullName();
            case ENUM -> field.getEnumType().getFullName();
            default -> field.getJavaType() + " " + field.getName();
        };
    }
}
