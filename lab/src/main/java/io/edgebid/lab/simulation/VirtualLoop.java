package io.edgebid.lab.simulation;

import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.EventQueue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The thread and the clock of one process lifetime.
 *
 * <p>A task takes no time unless it calls {@link #block}. It then still runs to its end at once, but its clock jumps
 * ahead, and both its later {@linkplain #emit effects} and the next task wait until virtual time has caught up.
 */
final class VirtualLoop implements EventLoop {
    private static final double MIN_CLOCK_RATE = 0.99;
    /** The promises assume that rates differ by at most 2%. */
    private static final double MAX_CLOCK_RATE = MIN_CLOCK_RATE * 1.02;

    private static final long MAX_CLOCK_ORIGIN_NANOS = 1L << 50;
    private static final int MAX_TASK_COUNT_PER_INSTANT = 10_000_000;

    private final EventQueue events;
    private final Consumer<Throwable> errorHandler;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final long startNanos;
    private final long clockOriginNanos;
    private final double clockRate;
    private long blockedUntilNanos;
    private boolean insideTask;
    /** A task is running, or has ended at a time that the event queue has not reached. */
    private boolean busy;

    private boolean paused;
    private boolean throttled;
    private long stoppedClockNanos;
    private long processorNanos;
    private long stepNanos;
    private long killNanos = Long.MAX_VALUE;

    VirtualLoop(EventQueue events, RandomGenerator random, Consumer<Throwable> errorHandler) {
        this.errorHandler = errorHandler;
        this.events = events;
        this.startNanos = events.getNowNanos();
        this.clockOriginNanos = random.nextLong(MAX_CLOCK_ORIGIN_NANOS) >> random.nextInt(50);
        // Half of all clocks are at one of the limits, where a missing drift margin shows.
        double fraction = Math.clamp(random.nextDouble(-0.5, 1.5), 0, 1);
        this.clockRate = MIN_CLOCK_RATE + fraction * (MAX_CLOCK_RATE - MIN_CLOCK_RATE);
    }

    @Override
    public long readSliceClock() {
        block(stepNanos);
        processorNanos += stepNanos;
        return nanoTime();
    }

    @Override
    public long nanoTime() {
        return clockOriginNanos + (long) ((getVirtualNanos() - startNanos - stoppedClockNanos) * clockRate);
    }

    @Override
    public long getProcessorNanos() {
        return processorNanos;
    }

    /** Makes each {@link #readSliceClock} take {@code stepNanos} of processor time. */
    void setStepNanos(long stepNanos) {
        this.stepNanos = stepNanos;
    }

    void addProcessorNanos(long durationNanos) {
        processorNanos += durationNanos;
    }

    /** Converts a reading of {@link #nanoTime} to virtual time. */
    long toVirtualNanos(long clockNanos) {
        return startNanos + stoppedClockNanos + toVirtualDuration(clockNanos - clockOriginNanos);
    }

    @Override
    public void execute(Runnable task) {
        if (busy) {
            tasks.add(task);
        } else {
            schedule(0, task);
        }
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        // One more nanosecond, so that rounding never makes a timer fire early.
        events.scheduleAt(getVirtualNanos() + toVirtualDuration(delayNanos) + 1, () -> dispatch(task));
    }

    /** The work runs as one task, but the time for which it blocks delays only {@code onFinished}. */
    @Override
    public <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished) {
        execute(() -> {
            T result = work.get();
            schedule(0, () -> onFinished.accept(result));
            blockedUntilNanos = events.getNowNanos();
        });
    }

    /** Runs {@code task} as soon as this loop can, which may be inside this call. */
    void dispatch(Runnable task) {
        if (!isKilled()) {
            tasks.add(task);
            runTasks();
        }
    }

    /** Blocks the running task for {@code durationNanos} of virtual time. */
    void block(long durationNanos) {
        blockedUntilNanos = getVirtualNanos() + durationNanos;
    }

    /** Applies an effect outside the process at the running task's own time, unless the process is dead by then. */
    void emit(Runnable effect) {
        if (isKilled()) {
            return;
        }
        if (blockedUntilNanos <= events.getNowNanos()) {
            effect.run();
            return;
        }
        events.scheduleAt(blockedUntilNanos, () -> {
            if (events.getNowNanos() <= killNanos) {
                effect.run();
            }
        });
    }

    boolean isPaused() {
        return paused;
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        events.schedule(0, this::runTasks);
    }

    /** Holds tasks back as a pause does, but independently of one. */
    void setThrottled(boolean throttled) {
        this.throttled = throttled;
        events.schedule(0, this::runTasks);
    }

    /** Pauses this loop, and leaves the pause out of its clock. Timers that are due meanwhile fire at its end. */
    void pauseWithClock(long durationNanos) {
        setPaused(true);
        events.schedule(durationNanos, () -> {
            stoppedClockNanos += durationNanos;
            setPaused(false);
        });
    }

    boolean isKilled() {
        return killNanos != Long.MAX_VALUE;
    }

    /** Inside one of this loop's tasks, keeps the effects that the task has emitted so far and drops the rest. */
    void kill() {
        killNanos = Math.min(killNanos, insideTask ? getVirtualNanos() : events.getNowNanos());
        tasks.clear();
    }

    /** Returns the running task's own time, which is ahead of the event queue while it is blocked. */
    long getVirtualNanos() {
        return Math.max(events.getNowNanos(), blockedUntilNanos);
    }

    private long toVirtualDuration(long clockNanos) {
        return (long) Math.ceil(clockNanos / clockRate);
    }

    private void runTasks() {
        for (int taskCount = 0; !busy && !paused && !throttled && !isKilled() && !tasks.isEmpty(); taskCount++) {
            if (taskCount == MAX_TASK_COUNT_PER_INSTANT) {
                throw new IllegalStateException("livelock: " + taskCount + " tasks ran while no time passed");
            }
            busy = true;
            insideTask = true;
            try {
                tasks.remove().run();
            } catch (RuntimeException e) {
                errorHandler.accept(e);
            }
            insideTask = false;
            if (blockedUntilNanos > events.getNowNanos()) {
                events.scheduleAt(blockedUntilNanos, this::unblock);
            } else {
                busy = false;
            }
        }
    }

    private void unblock() {
        busy = false;
        runTasks();
    }
}
