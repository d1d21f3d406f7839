package io.edgebid.node.executor.health;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OomKillsTest {
    @Test
    void namesOnlyAnOomKillThatShortlyPrecedesAFailure(@TempDir Path directory) throws Exception {
        Path vmstat = Files.writeString(directory.resolve("vmstat"), "pgfault 1\noom_kill 3\n");
        OomKills kills = new OomKills(vmstat);
        Files.writeString(vmstat, "pgfault 2\noom_kill 3\n");
        assertThat(kills.describeExit(137, 0)).isEqualTo("the command exited with status 137");

        Files.writeString(vmstat, "pgfault 3\noom_kill 4\n");
        kills.update(fromMillis(1000));

        assertThat(kills.describeExit(137, fromMillis(2000))).contains("OOM killer");
        assertThat(kills.describeExit(0, fromMillis(2000))).doesNotContain("OOM");
        assertThat(kills.describeExit(137, fromMillis(7000))).doesNotContain("OOM");
    }
}
