package io.edgebid.lab.simulation.random;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class RandomRunTest {
    @Test
    void sameSeedGivesSameTrace() {
        long previousHash = 0;
        for (long seed = 1; seed <= 4; seed++) {
            long hash = hashTrace(seed);

            assertThat(hashTrace(seed)).as("seed %d", seed).isEqualTo(hash).isNotEqualTo(previousHash);
            previousHash = hash;
        }
    }

    private static long hashTrace(long seed) {
        CRC32C hash = new CRC32C();
        RandomRun.simulateSeed(seed, line -> hash.update(line.getBytes(UTF_8)));
        return hash.getValue();
    }
}
