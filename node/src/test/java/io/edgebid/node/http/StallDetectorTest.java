package io.edgebid.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test's thread is the event loop, so each sleep is a stall. */
class StallDetectorTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final StallDetector detector = new StallDetector();

    @BeforeEach
    void startDetector() {
        channel.freezeTime();
        detector.start(channel.eventLoop());
    }

    @Test
    void longerStallDoesNotHideAnEarlierOneWhoseBacklogIsUnread() throws InterruptedException {
        Thread.sleep(310);
        long firstStartNanos = detector.findStallStart().orElseThrow();

        Thread.sleep(600);

        assertThat(detector.findStallStart()).hasValue(firstStartNanos);
    }

    @Test
    void eachStallExpiresAfterTwoTicksOfItsOwn() throws InterruptedException {
        Thread.sleep(600);
        long firstStartNanos = detector.findStallStart().orElseThrow();
        runTick();
        Thread.sleep(310);
        assertThat(detector.findStallStart()).hasValue(firstStartNanos);

        runTick();
        OptionalLong secondStartNanos = detector.findStallStart();
        runTick();

        assertThat(secondStartNanos).isPresent().isNotEqualTo(OptionalLong.of(firstStartNanos));
        assertThat(detector.findStallStart()).isNotEqualTo(secondStartNanos);
    }

    private void runTick() {
        channel.advanceTimeBy(Timing.TICK_INTERVAL, TimeUnit.NANOSECONDS);
        channel.runScheduledPendingTasks();
    }
}
