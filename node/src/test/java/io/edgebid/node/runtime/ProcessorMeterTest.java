package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.LoopTimes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProcessorMeterTest implements EventLoop {
    private final ProcessorMeter meter = new ProcessorMeter(this, () -> true, () -> true, _ -> {});
    private Runnable timer;
    private long dueNanos;
    private long nowNanos;
    private long processorNanos;
    private long runQueueNanos;
    private long ownContentionNanos;

    @BeforeEach
    void startMeter() {
        meter.start();
    }

    @Test
    void countsShortWaitsInTheRunQueue() {
        runCycles(1000, 1, 4, () -> runQueueNanos += Timing.fromMillis(4));

        assertThat(meter.getReport().getWaitRatio()).isCloseTo(4, within(0.1f));
        assertThat(meter.getReport().getStarved()).isTrue();
    }

    @Test
    void countsTimeThatIsStolenWhileTheLoopIsBusy() {
        runCycles(50, 40, 60, () -> {});

        assertThat(meter.getReport().getWaitRatio()).isBetween(1f, 1.5f);
    }

    @Test
    void ignoresLatenessThatItsOwnWorkExplains() {
        runCycles(50, 100, 0, () -> {});

        assertThat(meter.getReport().getWaitRatio()).isZero();
    }

    @Test
    void ignoresWaitsForOtherThreadsOfItsProcess() {
        runCycles(1000, 1, 4, () -> {
            runQueueNanos += Timing.fromMillis(4);
            ownContentionNanos += Timing.fromMillis(4);
        });

        assertThat(meter.getReport().getWaitRatio()).isZero();
    }

    @Test
    void takesNoSinglePauseForStarvation() {
        runCycles(1, 0, 5000, () -> {});

        assertThat(meter.getReport().getWaitRatio()).isPositive();
        assertThat(meter.getSustainedWaitRatio()).isZero();
        assertThat(meter.getReport().getStarved()).isFalse();
    }

    /** In each cycle the loop works, with a chance for timers after each millisecond, and then has no processor. */
    private void runCycles(int cycleCount, int workMillis, int waitMillis, Runnable onWaited) {
        for (int cycle = 0; cycle < cycleCount; cycle++) {
            for (int step = 0; step < workMillis; step++) {
                nowNanos += Timing.fromMillis(1);
                processorNanos += Timing.fromMillis(1);
                runDueTimer();
            }
            nowNanos += Timing.fromMillis(waitMillis);
            onWaited.run();
            runDueTimer();
        }
    }

    private void runDueTimer() {
        if (nowNanos >= dueNanos) {
            timer.run();
        }
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long getProcessorNanos() {
        return processorNanos;
    }

    @Override
    public LoopTimes readTimes() {
        return new LoopTimes(processorNanos, runQueueNanos, ownContentionNanos);
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        dueNanos = nowNanos + delayNanos;
        timer = task;
    }
}
