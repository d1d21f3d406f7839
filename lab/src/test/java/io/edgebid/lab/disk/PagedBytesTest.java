package io.edgebid.lab.disk;

import static io.edgebid.node.executor.SparseChunks.CHUNK_BYTES;
import static io.edgebid.node.executor.SparseChunks.EDGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedBytesTest {
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.95})
    void agreesWithAnArrayThroughWritesHolesAndTruncations(double sparseShare) {
        SplittableRandom random = new SplittableRandom(1);
        PagedBytes actual = new PagedBytes(new byte[0]);
        byte[] expected = new byte[0];

        for (int step = 0; step < 500; step++) {
            int offset = random.nextBoolean() ? random.nextInt(300_000) : random.nextInt(4) << 16;
            boolean sparse = random.nextDouble() < sparseShare;
            offset -= sparse ? offset % CHUNK_BYTES : 0;
            if (random.nextInt(3) == 0) {
                actual.setSize(offset);
                expected = Arrays.copyOf(expected, offset);
            } else {
                byte[] data = new byte[random.nextInt(random.nextBoolean() ? 100 : 150_000)];
                random.nextBytes(data);
                data = sparse ? toSparseChunks(data) : data;
                actual.writeBytes(offset, ByteBuffer.wrap(data));
                expected = Arrays.copyOf(expected, Math.max(expected.length, offset + data.length));
                System.arraycopy(data, 0, expected, offset, data.length);
            }

            int start = random.nextInt(expected.length + 1);
            assertThat(Arrays.mismatch(actual.toByteArray(), expected)).isEqualTo(-1);
            assertThat(Arrays.mismatch(
                            actual.copyBytes(start, 70_000),
                            Arrays.copyOfRange(expected, start, Math.min(expected.length, start + 70_000))))
                    .isEqualTo(-1);
        }
    }

    private static byte[] toSparseChunks(byte[] data) {
        byte[] chunks = Arrays.copyOf(data, data.length - data.length % CHUNK_BYTES);
        for (int start = 0; start < chunks.length; start += CHUNK_BYTES) {
            Arrays.fill(chunks, start + EDGE_BYTES, start + CHUNK_BYTES - EDGE_BYTES, (byte) 0);
        }
        return chunks;
    }
}
