package io.edgebid.node.transport;

import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.LoopTimes;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's logic on the thread of its sockets, so that no frame waits for a second thread to wake up. While it has much work,
 * it runs on a thread of its own instead, and the two work in parallel (journal/thread-handoffs.md).
 *
 * <p>Only the thread that currently runs the loop passes it on, and never during a task. So tasks run one at a time, in order.
 */
public final class MigratingEventLoop implements EventLoop {
    /** At this share of the time, a frame waits about as long for a shared thread as for a wake-up. */
    private static final double MAX_SHARED_WORK_SHARE = 0.2;

    /** The work beyond that share after which the loop leaves the network's thread. It returns once it has made up for it. */
    private static final long MAX_EXCESS_WORK = WorkLimits.TIME_SLICE;

    private record Timer(long dueNanos, long sequenceNumber, Runnable task) {}

    private final NettyEventLoop networkThread;
    private final NettyEventLoop ownThread;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean passRequested = new AtomicBoolean();
    /** In one queue, since the two threads' timers would not fire in order. */
    private final Queue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequenceNumber));

    private long timerCount;
    private volatile NettyEventLoop currentThread;
    private boolean networkThreadBlocked;
    private long excessWorkNanos;
    private long passEndNanos = Timing.NEVER;
    /** Null from a migration until the next pass. */
    private @Nullable NettyEventLoop meteredThread;
    /** Added to the current thread's times, it gives those of the loop. */
    private long processorOffsetNanos;

    private long runQueueOffsetNanos;

    /** The two threads must have the same clock. The caller closes them. */
    public MigratingEventLoop(NettyEventLoop networkThread, NettyEventLoop ownThread) {
        this.networkThread = networkThread;
        this.ownThread = ownThread;
        this.currentThread = networkThread;
        // A burst should not wait for the thread to start.
        ownThread.execute(() -> {});
    }

    @Override
    public long nanoTime() {
        return ownThread.nanoTime();
    }

    @Override
    public long getProcessorNanos() {
        return processorOffsetNanos + currentThread.getProcessorNanos();
    }

    @Override
    public LoopTimes readTimes() {
        LoopTimesReader reader = currentThread.getTimesReader();
        return reader.createTimes(getProcessorNanos(), runQueueOffsetNanos + reader.readRunQueueNanos());
    }

    @Override
    public List<Executor> listThreads() {
        return List.of(ownThread::execute, networkThread::execute);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        requestPass();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        synchronized (timers) {
            timers.add(new Timer(nanoTime() + Math.clamp(delayNanos, 0, -Timing.NEVER), timerCount++, task));
        }
        currentThread.schedule(delayNanos, this::queueDueTimers);
    }

    @Override
    public <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished) {
        ownThread.executeInBackground(work, onFinished, this::execute);
    }

    @Override
    public void executeLogWrite(Runnable write, Runnable onFinished) {
        ownThread.executeLogWrite(write, onFinished, this::execute);
    }

    /** Called on the network's thread, outside this loop's tasks. The loop uses its own thread until {@code wait} returns. */
    public void blockNetworkThread(Runnable wait) {
        synchronized (this) {
            networkThreadBlocked = true;
            if (currentThread.equals(networkThread)) {
                migrateTo(ownThread);
            }
        }
        // The requests for these may be waiting on the network's thread.
        queueDueTimers();
        submitPass();
        wait.run();
        synchronized (this) {
            networkThreadBlocked = false;
        }
    }

    private synchronized boolean tryReturnToNetworkThread() {
        if (!networkThreadBlocked) {
            migrateTo(networkThread);
        }
        return !networkThreadBlocked;
    }

    private void queueDueTimers() {
        long nowNanos = nanoTime();
        synchronized (timers) {
            while (!timers.isEmpty() && timers.element().dueNanos() <= nowNanos) {
                tasks.add(timers.remove().task());
            }
        }
        if (!tasks.isEmpty()) {
            requestPass();
        }
    }

    private void requestPass() {
        if (!passRequested.getAndSet(true)) {
            submitPass();
        }
    }

    private void submitPass() {
        NettyEventLoop thread = currentThread;
        thread.execute(() -> {
            if (thread.equals(currentThread)) {
                runPass(thread);
            } else {
                submitPass();
            }
        });
    }

    private void runPass(NettyEventLoop thread) {
        if (meteredThread == null) {
            meteredThread = thread;
            processorOffsetNanos -= thread.getProcessorNanos();
            runQueueOffsetNanos -= thread.getTimesReader().readRunQueueNanos();
        }
        boolean shared = thread.equals(networkThread);
        long startNanos = nanoTime();
        excessWorkNanos = Math.max(0, excessWorkNanos - (long) (MAX_SHARED_WORK_SHARE * (startNanos - passEndNanos)));
        if (!shared && excessWorkNanos == 0 && tryReturnToNetworkThread()) {
            submitPass();
            return;
        }
        passEndNanos = startNanos;
        while (!tasks.isEmpty() && !(shared && excessWorkNanos == MAX_EXCESS_WORK)) {
            thread.runTask(tasks.remove());
            long nowNanos = nanoTime();
            excessWorkNanos = Math.min(
                    MAX_EXCESS_WORK,
                    excessWorkNanos + (long) ((1 - MAX_SHARED_WORK_SHARE) * (nowNanos - passEndNanos)));
            passEndNanos = nowNanos;
        }
        if (shared && excessWorkNanos == MAX_EXCESS_WORK) {
            migrateTo(ownThread);
        }
        passRequested.set(false);
        if (!tasks.isEmpty()) {
            requestPass();
        }
    }

    /** The caller then touches none of the loop's state. */
    private void migrateTo(NettyEventLoop thread) {
        if (meteredThread != null) {
            processorOffsetNanos += meteredThread.getProcessorNanos();
            runQueueOffsetNanos += meteredThread.getTimesReader().readRunQueueNanos();
            meteredThread = null;
        }
        currentThread = thread;
    }
}
