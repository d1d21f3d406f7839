package io.edgebid.node.transport;

import static io.edgebid.core.model.FrameLimits.MAX_FRAME_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.edgebid.core.proto.Frame;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The wire format: a 4-byte body length and an 8-byte send time, both big-endian, then a protobuf {@link Frame}. A
 * message with an empty body only tests the connection. One with an unknown body, from a later release, is skipped.
 */
final class FrameCodec {
    static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

    private static final long MAX_QUEUEING_NANOS = 1_000_000_000;

    private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    /** Null while the header is incomplete. */
    private @Nullable ByteBuffer body;

    /**
     * A positive {@code sentNanos} is a time on the clock that an emulated city shares. Otherwise it is relative to when the
     * sender wrote the frame to its socket.
     */
    record ReceivedFrame(Frame frame, long sentNanos) {
        long getQueueingNanos() {
            return -Math.clamp(sentNanos, -MAX_QUEUEING_NANOS, 0);
        }
    }

    /** {@code sentNanos} is a time on the shared clock, or a negated one for {@link #writeQueueingDelay}. */
    static byte[] encodeMessage(Frame frame, long sentNanos) {
        int length = frame.getSerializedSize();
        byte[] message = new byte[HEADER_BYTES + length];
        ByteBuffer.wrap(message).putInt(length).putLong(sentNanos);
        try {
            frame.writeTo(CodedOutputStream.newInstance(message, HEADER_BYTES, length));
        } catch (IOException e) {
            throw new IllegalStateException("a frame is longer than its serialized size of " + length + " bytes", e);
        }
        return message;
    }

    /** Makes a negated send time in {@code message} relative to {@code nowNanos}. */
    static void writeQueueingDelay(byte[] message, long nowNanos) {
        ByteBuffer buffer = ByteBuffer.wrap(message);
        long sentNanos = buffer.getLong(Integer.BYTES);
        if (sentNanos < 0) {
            buffer.putLong(Integer.BYTES, -sentNanos - nowNanos);
        }
    }

    /**
     * Consumes {@code input} up to the end of the next frame. Returns null, having consumed all of it, if none ends in it.
     *
     * @throws CorruptedFrameException after which this codec must not be used again
     */
    @Nullable
    ReceivedFrame decodeFrame(ByteBuffer input) {
        while (fillBuffer(header, input)) {
            if (body == null) {
                body = allocateBody(Integer.toUnsignedLong(header.getInt(0)));
            }
            if (!fillBuffer(body, input)) {
                break;
            }
            Frame frame = parseFrame(UnsafeByteOperations.unsafeWrap(body.flip()));
            body = null;
            header.clear();
            if (frame.getBodyCase() != Frame.BodyCase.BODY_NOT_SET) {
                return new ReceivedFrame(frame, header.getLong(Integer.BYTES));
            }
        }
        return null;
    }

    /** Returns whether {@code target} is full. */
    private static boolean fillBuffer(ByteBuffer target, ByteBuffer input) {
        int length = Math.min(target.remaining(), input.remaining());
        if (length > 0) {
            input.get(target.array(), target.arrayOffset() + target.position(), length);
            target.position(target.position() + length);
        }
        return !target.hasRemaining();
    }

    private static ByteBuffer allocateBody(long length) {
        if (length > MAX_FRAME_BYTES) {
            throw new CorruptedFrameException("a frame must be at most " + MAX_FRAME_BYTES + " bytes, got " + length);
        }
        return ByteBuffer.allocate((int) length);
    }

    private static Frame parseFrame(ByteString bytes) {
        try {
            CodedInputStream input = bytes.newCodedInput();
            // Chunks of state are written and dropped at once. Any other bytes may be kept, and would keep their whole
            // frame.
            input.enableAliasing(
                    WireFormat.getTagFieldNumber(bytes.newCodedInput().readTag()) == Frame.STATE_TRANSFER_FIELD_NUMBER);
            return Frame.parseFrom(input);
        } catch (IOException e) {
            throw new CorruptedFrameException("malformed frame: " + e.getMessage());
        }
    }
}
