package io.edgebid.lab.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PagedBytesTest {
    @Test
    void agreesWithAnArrayThroughWritesHolesAndTruncations() {
        SplittableRandom random = new SplittableRandom(1);
        PagedBytes actual = new PagedBytes(new byte[0]);
        byte[] expected = new byte[0];

        for (int step = 0; step < 500; step++) {
            int offset = random.nextBoolean() ? random.nextInt(300_000) : random.nextInt(4) << 16;
            if (random.nextInt(3) == 0) {
                actual.setSize(offset);
                expected = Arrays.copyOf(expected, offset);
            } else {
                byte[] data = new byte[random.nextInt(random.nextBoolean() ? 100 : 150_000)];
                random.nextBytes(data);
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
}
