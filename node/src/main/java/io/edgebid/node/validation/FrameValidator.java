package io.edgebid.node.validation;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.validation.MessageSchema.Field;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link FrameRules} to one frame. It scans the serialized form, which has only the fields that are set
 * and needs no reflection, and builds a new frame only if something must change (journal/peer-input.md).
 */
final class FrameValidator {
    static final MessageSchema FRAME_SCHEMA = MessageSchema.of(Frame.getDescriptor());

    /**
     * @param frame satisfies the rules; null if no part of the original can be used
     * @param problem the first invalid value; null if there was none, although unknown fields may have been removed
     */
    record Result(@Nullable Frame frame, @Nullable String problem) {}

    private final String siteId;
    private final byte[] bytes;
    private final CodedInputStream input;
    private @Nullable String firstProblem;

    private FrameValidator(String siteId, byte[] bytes) {
        this.siteId = siteId;
        this.bytes = bytes;
        this.input = CodedInputStream.newInstance(bytes);
    }

    /** {@code siteId} is that of the receiver. */
    static Result validateFrame(Frame frame, String siteId) {
        FrameValidator validator = new FrameValidator(siteId, frame.toByteArray());
        try {
            ByteString repaired = validator.repairMessage(FRAME_SCHEMA, validator.bytes.length, false);
            return new Result(repaired == null ? frame : Frame.parseFrom(repaired), validator.firstProblem);
        } catch (InvalidValueException e) {
            return new Result(null, e.getMessage());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read a frame that protobuf has serialized", e);
        }
    }

    /** Reads up to the offset {@code end}. Returns the message's replacement, or null if it needs none. */
    private @Nullable ByteString repairMessage(MessageSchema schema, int end, boolean strict)
            throws IOException, InvalidValueException {
        ByteString repaired = null;
        int copiedEnd = getOffset();
        long presentMask = 0;
        int previousTag = 0;
        int listSize = 0;
        while (getOffset() < end) {
            int tagOffset = getOffset();
            int tag = input.readTag();
            listSize = tag == previousTag ? listSize + 1 : 1;
            previousTag = tag;
            Field field = schema.findField(tag);
            ByteString replacement;
            if (field != null) {
                presentMask |= field.mask;
                checkListSize(field, listSize);
                replacement = repairField(field, strict || field.strict);
            } else if (strict || (schema.union && presentMask == 0)) {
                throw new InvalidValueException(
                        schema.descriptor.getName() + " has the unknown field " + WireFormat.getTagFieldNumber(tag));
            } else {
                input.skipField(tag);
                replacement = ByteString.EMPTY;
            }
            if (replacement != null) {
                repaired = appendRange(repaired, copiedEnd, tagOffset).concat(replacement);
                copiedEnd = getOffset();
            }
        }
        checkPresence(schema, presentMask);
        return repaired == null ? null : appendRange(repaired, copiedEnd, end);
    }

    /** Returns the replacement of the field with its tag, or null if it needs none. */
    private @Nullable ByteString repairField(Field field, boolean strict) throws IOException, InvalidValueException {
        if (field.wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            return repairScalar(field, strict);
        }
        int length = input.readRawVarint32();
        int end = getOffset() + length;
        try {
            ByteString content = repairContent(field, end, strict);
            return content == null
                    ? null
                    : encodeField(field, UnknownFieldSet.Field.newBuilder().addLengthDelimited(content));
        } catch (InvalidValueException e) {
            if (!field.omissible) {
                throw e;
            }
            recordProblem(e.getMessage());
            input.skipRawBytes(end - getOffset());
            return ByteString.EMPTY;
        }
    }

    private @Nullable ByteString repairContent(Field field, int end, boolean strict)
            throws IOException, InvalidValueException {
        if (field.packed) {
            for (int listSize = 1; getOffset() < end; listSize++) {
                checkListSize(field, listSize);
                var _ = repairScalar(field, /* strict= */ true);
            }
            return null;
        }
        if (field.embedded != null) {
            try {
                var _ = field.embedded.getParserForType().parseFrom(bytes, getOffset(), end - getOffset());
            } catch (InvalidProtocolBufferException e) {
                throw createException(field, "cannot be parsed: " + e.getMessage());
            }
        }
        return field.schema != null ? repairMessage(field.schema, end, strict) : repairText(field, end - getOffset());
    }

    private @Nullable ByteString repairText(Field field, int length) throws IOException, InvalidValueException {
        int start = getOffset();
        input.skipRawBytes(length);
        int maxBytes = field.textLimit.maxBytes();
        if (length <= maxBytes) {
            if (field.otherSite
                    && copyRange(start, start + length).toStringUtf8().equals(siteId)) {
                throw createException(field, "must not be the receiver's site");
            }
            return null;
        }
        if (!field.textLimit.prose()) {
            throw createException(field, "must have at most " + maxBytes + " bytes, got " + length);
        }
        int end = start + maxBytes;
        // A continuation byte of UTF-8 is 10xxxxxx.
        while ((bytes[end] & 0xC0) == 0x80) {
            end--;
        }
        return copyRange(start, end);
    }

    private @Nullable ByteString repairScalar(Field field, boolean strict) throws IOException, InvalidValueException {
        return switch (field.type) {
            case INT32 -> repairInteger(field, input.readInt32());
            case INT64, UINT64, UINT32 -> repairInteger(field, input.readInt64());
            case SINT32, SINT64 -> repairInteger(field, input.readSInt64());
            case SFIXED32 -> repairInteger(field, input.readSFixed32());
            case SFIXED64 -> repairInteger(field, input.readSFixed64());
            case FLOAT, DOUBLE -> {
                double value = field.type == FieldDescriptor.Type.FLOAT ? input.readFloat() : input.readDouble();
                if (!(value >= (double) field.range.min() && value <= (double) field.range.max())) {
                    throw createRangeException(field, value);
                }
                yield null;
            }
            case ENUM -> repairEnum(field, input.readEnum(), strict);
            default -> {
                // Every value of the remaining types is valid.
                input.skipField(field.descriptor.getLiteType().getWireType());
                yield null;
            }
        };
    }

    private static @Nullable ByteString repairInteger(Field field, long value) throws InvalidValueException {
        if (value >= field.range.min() && value <= field.range.max()) {
            return null;
        }
        if (value < field.range.min() || !field.range.saturating()) {
            throw createRangeException(field, value);
        }
        return encodeField(field, UnknownFieldSet.Field.newBuilder().addVarint(field.range.max()));
    }

    private @Nullable ByteString repairEnum(Field field, int number, boolean strict) throws InvalidValueException {
        if (field.descriptor.getEnumType().findValueByNumber(number) != null) {
            return null;
        }
        InvalidValueException unknown = createException(field, "has the unknown value " + number);
        if (strict || field.fallback == null) {
            throw unknown;
        }
        recordProblem(unknown.getMessage());
        return encodeField(field, UnknownFieldSet.Field.newBuilder().addVarint(field.fallback.getNumber()));
    }

    private static void checkListSize(Field field, int listSize) throws InvalidValueException {
        if (listSize > field.maxListSize) {
            throw createException(field, "must have at most " + field.maxListSize + " elements");
        }
    }

    private static void checkPresence(MessageSchema schema, long presentMask) throws InvalidValueException {
        if (schema.union && presentMask == 0) {
            throw new InvalidValueException(schema.descriptor.getName() + " is empty");
        }
        for (int index = 0; index < schema.requiredFields.size(); index++) {
            Field field = schema.requiredFields.get(index);
            if ((presentMask & field.mask) == 0) {
                throw createException(field, "is required");
            }
        }
    }

    private int getOffset() {
        return input.getTotalBytesRead();
    }

    private void recordProblem(@Nullable String problem) {
        if (firstProblem == null) {
            firstProblem = problem;
        }
    }

    private ByteString appendRange(@Nullable ByteString prefix, int start, int end) {
        return prefix == null ? copyRange(start, end) : prefix.concat(copyRange(start, end));
    }

    private ByteString copyRange(int start, int end) {
        return ByteString.copyFrom(bytes, start, end - start);
    }

    private static ByteString encodeField(Field field, UnknownFieldSet.Field.Builder value) {
        return value.build().toByteString(field.descriptor.getNumber());
    }

    private static InvalidValueException createRangeException(Field field, Number value) {
        return createException(
                field, "must be from " + field.range.min() + " to " + field.range.max() + ", got " + value);
    }

    private static InvalidValueException createException(Field field, String predicate) {
        return new InvalidValueException(
                field.descriptor.getContainingType().getName() + "." + field.descriptor.getName() + " " + predicate);
    }

    /** Has no stack trace, since one frame can cause thousands. */
    private static final class InvalidValueException extends Exception {
        InvalidValueException(String message) {
            super(message, null, false, false);
        }
    }
}
