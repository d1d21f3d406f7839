package io.edgebid.node.runtime;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ProcessorReport;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.LoopTimes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Measures how long the event loop waits for a processor, for each unit of its own work. That ratio describes the machine: it
 * is about the same for a busy leader and an idle follower (journal/slow-machines.md).
 *
 * <p>The kernel counts the waits in its run queues. Time that a hypervisor or a stop takes from a running thread shows only
 * as a timer's lateness that the loop's own work does not explain.
 */
final class ProcessorMeter {
    /** Shares no factor with a tick or the period of a processor quota, so the timers fall on every phase of those. */
    private static final long SAMPLE_INTERVAL = Timing.fromMillis(137);

    /** The work between two timers hides a stall of its own length, so a leader that works or stalls sets them this often, and takes twice the samples. */
    private static final long SHORT_TIMER_INTERVAL = Timing.fromMillis(7);

    /** The share of a sample that the loop must work or wait for the next one to have short timers. */
    private static final double BUSY_SHARE = 0.1;

    /** Of the samples that a report describes. */
    private static final long REPORT_PERIOD = Timing.fromMillis(1000);

    /** The least work that a ratio assumes, as a share of the time. An idle node's ticks take more. */
    private static final double MIN_WORK_SHARE = 0.002;

    /** A machine is starved once its loop waits for this share of the time, and at least {@link #STARVED_RATIO}. */
    private static final double STARVED_SHARE = 0.05;

    private static final double STARVED_RATIO = 3;

    record Sample(long elapsedNanos, long workNanos, long waitNanos) {
        double getWaitRatio() {
            return (double) waitNanos / Math.max(1, workNanos);
        }
    }

    private final EventLoop loop;
    private final BooleanSupplier isRunning;
    private final BooleanSupplier isLeader;
    private final Consumer<Sample> onSample;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private LoopTimes startTimes = new LoopTimes(0, 0, 0);
    private long startNanos;
    private long stallNanos;
    private long totalElapsedNanos;
    private Sample trimmedTotal = new Sample(0, 0, 0);
    private ProcessorReport report = ProcessorReport.getDefaultInstance();

    ProcessorMeter(EventLoop loop, BooleanSupplier isRunning, BooleanSupplier isLeader, Consumer<Sample> onSample) {
        this.loop = loop;
        this.isRunning = isRunning;
        this.isLeader = isLeader;
        this.onSample = onSample;
    }

    void start() {
        startTimes = loop.readTimes();
        startNanos = loop.nanoTime();
        scheduleTimer(SAMPLE_INTERVAL, startTimes.processorNanos());
    }

    ProcessorReport getReport() {
        return report;
    }

    /** Returns the recent ratio without the sample that waited longest, so a single pause does not count. */
    double getSustainedWaitRatio() {
        return trimmedTotal.getWaitRatio();
    }

    private void scheduleTimer(long delayNanos, long startProcessorNanos) {
        long dueNanos = loop.nanoTime() + delayNanos;
        loop.schedule(delayNanos, () -> {
            if (!isRunning.getAsBoolean()) {
                return;
            }
            long nowNanos = loop.nanoTime();
            long processorNanos = loop.getProcessorNanos();
            stallNanos += Math.max(0, nowNanos - dueNanos - (processorNanos - startProcessorNanos));
            scheduleTimer(
                    nowNanos - startNanos < SAMPLE_INTERVAL / 2 ? delayNanos : endSample(nowNanos), processorNanos);
        });
    }

    /** Returns the interval of the next sample's timers. */
    private long endSample(long nowNanos) {
        LoopTimes times = loop.readTimes();
        long elapsedNanos = nowNanos - startNanos;
        // Another machine would have this node's compiler, collector and API threads too.
        long waitNanos = Math.max(stallNanos, times.runQueueNanos() - startTimes.runQueueNanos())
                - Math.max(0, times.ownContentionNanos() - startTimes.ownContentionNanos());
        Sample sample = new Sample(
                elapsedNanos,
                Math.max(times.processorNanos() - startTimes.processorNanos(), (long) (MIN_WORK_SHARE * elapsedNanos)),
                // A pause says no more about the next second, the longer it was.
                Math.clamp(waitNanos, 0, SAMPLE_INTERVAL));
        startTimes = times;
        startNanos = nowNanos;
        stallNanos = 0;
        addSample(sample);
        onSample.accept(sample);
        return isLeader.getAsBoolean() && sample.workNanos() + sample.waitNanos() > BUSY_SHARE * elapsedNanos
                ? SHORT_TIMER_INTERVAL
                : SAMPLE_INTERVAL;
    }

    private void addSample(Sample added) {
        samples.addLast(added);
        totalElapsedNanos += added.elapsedNanos();
        // A machine that runs only once a second still has several.
        while (samples.size() > REPORT_PERIOD / SAMPLE_INTERVAL && totalElapsedNanos > REPORT_PERIOD) {
            totalElapsedNanos -= samples.removeFirst().elapsedNanos();
        }
        long workNanos = 0;
        long waitNanos = 0;
        long maxWaitNanos = 0;
        for (Sample sample : samples) {
            workNanos += sample.workNanos();
            waitNanos += sample.waitNanos();
            maxWaitNanos = Math.max(maxWaitNanos, sample.waitNanos());
        }
        trimmedTotal = new Sample(totalElapsedNanos, workNanos, waitNanos - maxWaitNanos);
        report = ProcessorReport.newBuilder()
                .setWaitRatio((float) new Sample(totalElapsedNanos, workNanos, waitNanos).getWaitRatio())
                .setStarved(trimmedTotal.waitNanos() >= STARVED_SHARE * totalElapsedNanos
                        && trimmedTotal.getWaitRatio() >= STARVED_RATIO)
                .build();
    }
}
