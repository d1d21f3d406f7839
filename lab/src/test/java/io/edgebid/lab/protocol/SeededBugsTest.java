package io.edgebid.lab.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SeededBugsTest {
    @Test
    void everyMutationAppliesToTheCurrentSource() throws IOException, InterruptedException {
        Process runner = new ProcessBuilder("../tools/test/seeded-bugs", "--check")
                .redirectErrorStream(true)
                .start();
        String output = new String(runner.getInputStream().readAllBytes(), UTF_8);

        assertThat(runner.waitFor()).as("%s", output).isZero();
        assertThat(output.lines())
                .filteredOn(line -> line.endsWith(": applies"))
                .hasSizeGreaterThanOrEqualTo(20);
    }
}
