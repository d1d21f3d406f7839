package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.edgebid.node.proto.ReplicationMessage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** Changes real messages by their descriptors, so that it covers fields that are added later. */
record MessageMutator(SplittableRandom random) {
    private static final long[] EXTREMES = {
        0, -1, 999, 1000, 1 << 30, Integer.MAX_VALUE, Integer.MIN_VALUE, 1L << 60, Long.MAX_VALUE, Long.MIN_VALUE
    };

    static ReplicationMessage parseMessage(ByteString bytes) {
        try {
            return ReplicationMessage.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    /** Adds a field with another value each time to the message and to every message in it. */
    Message addUnknownFields(Message message) {
        Message.Builder builder = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (value instanceof Message child) {
                builder.setField(field, addUnknownFields(child));
            } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                builder.setField(
                        field,
                        ((List<?>) value)
                                .stream()
                                        .map(child -> addUnknownFields((Message) child))
                                        .toList());
            }
        });
        return builder.mergeUnknownFields(createVarintField(1000, random.nextLong()))
                .build();
    }

    /** Makes one change that a receiver can detect: an unknown enum value or oneof case, or a negative number. */
    Message invalidateField(Message message) {
        return mutateNestedMessage(message, target -> {
            FieldDescriptor field = drawElement(target.getDescriptorForType().getFields());
            if (field.getRealContainingOneof() != null) {
                return addUnknownFields(target.toBuilder()
                        .clearOneof(field.getRealContainingOneof())
                        .build());
            }
            return switch (field.getType()) {
                case ENUM -> mutateField(target, field, _ -> 10 + random.nextInt(100));
                case INT32, INT64 -> mutateField(target, field, _ -> random.nextInt(Integer.MIN_VALUE, 0));
                default -> target;
            };
        });
    }

    /** Makes any change, after which the message may be well-formed but false. */
    ByteString corruptMessage(ByteString bytes) {
        if (random.nextInt(8) == 0) {
            return corruptBytes(bytes);
        }
        Message message = parseMessage(bytes);
        do {
            message = mutateNestedMessage(message, target -> {
                FieldDescriptor field =
                        drawElement(target.getDescriptorForType().getFields());
                return random.nextInt(6) == 0
                        ? target.toBuilder().clearField(field).build()
                        : mutateField(target, field, this::drawNumber);
            });
        } while (random.nextInt(3) == 0);
        return message.toByteString();
    }

    private long drawNumber(long original) {
        return switch (random.nextInt(3)) {
            case 0 -> EXTREMES[random.nextInt(EXTREMES.length)];
            case 1 -> random.nextInt(12);
            default -> original + random.nextInt(-3, 4);
        };
    }

    private ByteString corruptBytes(ByteString bytes) {
        if (bytes.isEmpty() || random.nextBoolean()) {
            return bytes.substring(0, random.nextInt(bytes.size() + 1));
        }
        byte[] copy = bytes.toByteArray();
        copy[random.nextInt(copy.length)] = (byte) random.nextInt();
        return ByteString.copyFrom(copy);
    }

    private Message mutateField(Message message, FieldDescriptor field, LongUnaryOperator numberChange) {
        Message.Builder builder = message.toBuilder();
        if (!field.isRepeated()) {
            return builder.setField(field, mutateValue(field, message.getField(field), numberChange))
                    .build();
        }
        List<?> elements = (List<?>) message.getField(field);
        return elements.isEmpty()
                ? message
                : builder.addRepeatedField(field, mutateValue(field, drawElement(elements), numberChange))
                        .build();
    }

    private Object mutateValue(FieldDescriptor field, Object value, LongUnaryOperator numberChange) {
        return switch (field.getJavaType()) {
            case INT -> (int) numberChange.applyAsLong((Integer) value);
            case LONG -> numberChange.applyAsLong((Long) value);
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) numberChange.applyAsLong(0));
            case BOOLEAN -> !(Boolean) value;
            case BYTE_STRING -> corruptBytes((ByteString) value);
            default -> value;
        };
    }

    private Message mutateNestedMessage(Message message, UnaryOperator<Message> mutation) {
        List<FieldDescriptor> children = message.getAllFields().keySet().stream()
                .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
                .toList();
        if (children.isEmpty() || random.nextInt(message instanceof ReplicationMessage ? 10 : 2) == 0) {
            return mutation.apply(message);
        }
        FieldDescriptor field = drawElement(children);
        if (!field.isRepeated()) {
            return message.toBuilder()
                    .setField(field, mutateNestedMessage((Message) message.getField(field), mutation))
                    .build();
        }
        int index = random.nextInt(message.getRepeatedFieldCount(field));
        Message element = mutateNestedMessage((Message) message.getRepeatedField(field, index), mutation);
        return message.toBuilder().setRepeatedField(field, index, element).build();
    }

    private static UnknownFieldSet createVarintField(int number, long value) {
        return UnknownFieldSet.newBuilder()
                .addField(
                        number,
                        UnknownFieldSet.Field.newBuilder().addVarint(value).build())
                .build();
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
