package io.edgebid.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.proto.Frame;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the decoder, on corrupt streams in random segments, with a reader of the whole stream. */
class FrameCodecFuzzTest {
    private record Result(List<Object> frames, int rejectionCount) {}

    @Test
    void decodesUpToTheFirstInvalidFrame() {
        int seedCount = Integer.getInteger("seedCount", 2000);
        int rejectionCount = 0;
        for (int seed = 0; seed < seedCount; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] stream = createCorruptStream(random);
            List<ByteBuffer> segments = splitStream(stream, random);

            Result result = decodeSegments(segments);

            assertThat(result).as("seed %d", seed).isEqualTo(readStream(ByteBuffer.wrap(stream)));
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

    private static List<ByteBuffer> splitStream(byte[] stream, SplittableRandom random) {
        List<ByteBuffer> segments = new ArrayList<>();
        for (int offset = 0;
                offset < stream.length;
                offset += segments.getLast().remaining()) {
            segments.add(ByteBuffer.wrap(stream, offset, 1 + random.nextInt(stream.length - offset)));
        }
        return segments;
    }

    private static Result decodeSegments(List<ByteBuffer> segments) {
        FrameCodec codec = new FrameCodec();
        List<Object> frames = new ArrayList<>();
        try {
            for (ByteBuffer segment : segments) {
                while (segment.hasRemaining()) {
                    Optional.ofNullable(codec.decodeFrame(segment)).ifPresent(frames::add);
                }
            }
        } catch (CorruptedFrameException _) {
            return new Result(frames, 1);
        }
        return new Result(frames, 0);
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
