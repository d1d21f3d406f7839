package io.edgebid.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.platform.EventQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class VirtualLoopTest {
    private final EventQueue events = new EventQueue();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Throwable> errors = new ArrayList<>();
    private final VirtualLoop loop = new VirtualLoop(events, random, errors::add);
    private final List<String> log = new ArrayList<>();

    @Test
    void blockingDelaysLaterEffectsAndTheNextTask() {
        loop.dispatch(() -> {
            loop.emit(createLogAction("before"));
            loop.block(500);
            loop.emit(createLogAction("after"));
        });
        loop.dispatch(createLogAction("next"));
        events.advanceTime(1000);

        assertThat(log).containsExactly("before at 0", "after at 500", "next at 500");
    }

    @Test
    void killWhileBlockedDropsLaterEffects() {
        loop.dispatch(() -> {
            loop.block(500);
            loop.emit(createLogAction("acknowledgement"));
        });
        events.schedule(499, loop::kill);
        events.advanceTime(1000);

        assertThat(log).isEmpty();
    }

    @Test
    void killInsideTaskKeepsOnlyEarlierEffects() {
        loop.dispatch(() -> {
            loop.block(500);
            loop.emit(createLogAction("first"));
            loop.kill();
            loop.emit(createLogAction("second"));
        });
        events.advanceTime(1000);

        assertThat(log).containsExactly("first at 500");
    }

    @Test
    void pausedLoopQueuesTasksWhileItsClockCounts() {
        long startNanos = loop.nanoTime();
        loop.setPaused(true);
        loop.dispatch(createLogAction("frame"));
        loop.schedule(10, createLogAction("timer"));
        events.schedule(1000, () -> loop.setPaused(false));
        events.advanceTime(1000);

        assertThat(log).containsExactly("frame at 1000", "timer at 1000");
        assertThat(loop.nanoTime() - startNanos).isBetween(989L, 1010L);
    }

    @Test
    void clockRatesDifferByUpToTwoPercentAndTimersNeverFireEarly() {
        long delayNanos = 1_000_000_000;
        LongSummaryStatistics dueNanos = new LongSummaryStatistics();
        for (int index = 0; index < 100; index++) {
            VirtualLoop other = new VirtualLoop(events, random, errors::add);
            long startNanos = other.nanoTime();
            other.schedule(delayNanos, () -> {
                assertThat(other.nanoTime() - startNanos).isBetween(delayNanos, delayNanos + 3);
                dueNanos.accept(events.getNowNanos());
            });
        }
        events.advanceTime(2 * delayNanos);

        assertThat((double) dueNanos.getMax() / dueNanos.getMin()).isBetween(1.0199, 1.0201);
    }

    @Test
    void exceptionReachesTheErrorHandler() {
        IllegalStateException error = new IllegalStateException();
        loop.dispatch(() -> {
            throw error;
        });

        assertThat(errors).containsExactly(error);
    }

    private Runnable createLogAction(String name) {
        return () -> log.add(name + " at " + events.getNowNanos());
    }
}
