package io.edgebid.node.transport;

import static io.edgebid.core.model.FrameLimits.MAX_FRAME_BYTES;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.proto.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/**
 * The wire format: a 4-byte body length and an 8-byte send time, both big-endian, then a protobuf {@link Frame}. A
 * message with an empty body only tests the connection. One with an unknown body, from a later release, is skipped.
 */
final class FrameCodec extends ByteToMessageDecoder {

    static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

    private static final long MAX_QUEUEING_NANOS = 1_000_000_000;

    private boolean failed;

    /**
     * A positive {@code sentNanos} is a time on the clock that an emulated city shares. Otherwise it is relative to when the
     * sender wrote the frame to its socket.
     */
    record ReceivedFrame(Frame frame, long sentNanos) {
        long getQueueingNanos() {
            return -Math.clamp(sentNanos, -MAX_QUEUEING_NANOS, 0);
        }
    }

    /** {@code sentNanos} is a time on the shared clock, or a negated one for {@link #writeQueueingDelays}. */
    static void writeFrame(ByteBuf output, Frame frame, long sentNanos) {
        byte[] body = frame.toByteArray();
        output.writeInt(body.length).writeLong(sentNanos).writeBytes(body);
    }

    /** Makes each negated send time in {@code messages} relative to {@code nowNanos}. */
    static void writeQueueingDelays(ByteBuf messages, long nowNanos) {
        for (int index = 0; index < messages.writerIndex(); index += HEADER_BYTES + messages.getInt(index)) {
            long sentNanos = messages.getLong(index + Integer.BYTES);
            if (sentNanos < 0) {
                messages.setLong(index + Integer.BYTES, -sentNanos - nowNanos);
            }
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
        if (failed) {
            input.skipBytes(input.readableBytes());
        }
        if (input.readableBytes() < HEADER_BYTES) {
            return;
        }
        long length = input.getUnsignedInt(input.readerIndex());
        if (length > MAX_FRAME_BYTES) {
            throw rejectInput("a frame must be at most " + MAX_FRAME_BYTES + " bytes, got " + length);
        }
        if (input.readableBytes() < HEADER_BYTES + length) {
            return;
        }
        long sentNanos = input.skipBytes(Integer.BYTES).readLong();
        if (length > 0) {
            byte[] body = new byte[(int) length];
            input.readBytes(body);
            Frame frame = parseFrame(body);
            if (frame.getBodyCase() != Frame.BodyCase.BODY_NOT_SET) {
                frames.add(new ReceivedFrame(frame, sentNanos));
            }
        }
    }

    private Frame parseFrame(byte[] body) {
        try {
            return Frame.parseFrom(body);
        } catch (InvalidProtocolBufferException e) {
            throw rejectInput("malformed frame: " + e.getMessage());
        }
    }

    private CorruptedFrameException rejectInput(String message) {
        failed = true;
        return new CorruptedFrameException(message);
    }
}
