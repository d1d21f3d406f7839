package io.edgebid.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.proto.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the decoder, on corrupt streams in random segments, with a reader of the whole stream. */
class FrameCodecFuzzTest {
    private record Result(List<Object> frames, int rejectionCount) {}

    @Test
    void decodesUpToTheFirstInvalidFrameAndReleasesEveryBuffer() {
        int seedCount = Integer.getInteger("seedCount", 2000);
        int rejectionCount = 0;
        for (int seed = 0; seed < seedCount; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] stream = createCorruptStream(random);
            List<ByteBuf> segments = splitStream(stream, random);

            Result result = decodeSegments(segments);

            assertThat(result).as("seed %d", seed).isEqualTo(readStream(ByteBuffer.wrap(stream)));
            assertThat(segments).as("seed %d", seed).allMatch(segment -> segment.refCnt() == 0);
            rejectionCount += result.rejectionCount();
        }
        assertThat(rejectionCount).isBetween(seedCount / 10, seedCount * 9 / 10);
    }

    private static byte[] createCorruptStream(SplittableRandom random) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (int index = 0; index < 6; index++) {
            output.writeBytes(
                    switch (random.nextInt(3)) {
                        case 0 -> TestFrames.encodeMessage(TestFrames.createEnvelope(index));
                        case 1 -> TestFrames.encodeMessage(TestFrames.createReplication(random.nextInt(60)));
                        default -> TestFrames.encodeMessage(0, new byte[0]);
                    });
        }
        byte[] stream = output.toByteArray();
        random.ints(random.nextInt(5), 0, stream.length).forEach(index -> stream[index] = (byte) random.nextInt());
        return stream;
    }

    private static List<ByteBuf> splitStream(byte[] stream, SplittableRandom random) {
        List<ByteBuf> segments = new ArrayList<>();
        for (int offset = 0;
                offset < stream.length;
                offset += segments.getLast().readableBytes()) {
            segments.add(Unpooled.copiedBuffer(stream, offset, 1 + random.nextInt(stream.length - offset)));
        }
        return segments;
    }

    private static Result decodeSegments(List<ByteBuf> segments) {
        EmbeddedChannel channel = new EmbeddedChannel(new FrameCodec());
        int rejectionCount = 0;
        for (ByteBuf segment : segments) {
            try {
                channel.writeInbound(segment);
            } catch (CorruptedFrameException _) {
                rejectionCount++;
            }
        }
        channel.finish();
        return new Result(List.copyOf(channel.inboundMessages()), rejectionCount);
    }

    private static Result readStream(ByteBuffer stream) {
        List<Object> frames = new ArrayList<>();
        while (stream.remaining() >= FrameCodec.HEADER_BYTES) {
            int length = stream.getInt();
            long sentNanos = stream.getLong();
            if (length < 0 || length > FrameLimits.MAX_FRAME_BYTES) {
                return new Result(frames, 1);
            }
            if (length > stream.remaining()) {
                break;
            }
            if (length > 0) {
                try {
                    Frame frame = Frame.parseFrom(stream.slice(stream.position(), length));
                    if (frame.getBodyCase() != Frame.BodyCase.BODY_NOT_SET) {
                        frames.add(new FrameCodec.ReceivedFrame(frame, sentNanos));
                    }
                } catch (InvalidProtocolBufferException _) {
                    return new Result(frames, 1);
                }
                stream.position(stream.position() + length);
            }
        }
        return new Result(frames, 0);
    }
}
