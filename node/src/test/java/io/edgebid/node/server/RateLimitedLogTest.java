package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.platform.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateLimitedLogTest {
    @Test
    void countsOmittedMessagesAndKeepsEachOnOneLine() {
        ManualEventLoop loop = new ManualEventLoop();
        List<String> lines = new ArrayList<>();
        RateLimitedLog log = new RateLimitedLog(loop, lines::add);

        for (int index = 0; index < 25; index++) {
            log.accept("message " + index);
        }
        loop.advanceMillis(10_000);
        log.accept("two\nlines");

        assertThat(lines).hasSize(12).endsWith("message 9", "omitted 15 more messages in 10 s", "two?lines");
    }
}
