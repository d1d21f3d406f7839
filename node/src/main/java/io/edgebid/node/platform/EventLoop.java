package io.edgebid.node.platform;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs all of a node's logic, one task at a time, and has its monotonic clock. */
public interface EventLoop {
    /** Returns nanoseconds since an arbitrary moment before the node started: never negative, below 2^61. */
    long nanoTime();

    /** Returns {@link #nanoTime} between two steps of work that a time slice bounds. The simulator can charge a cost for each. */
    default long readSliceClock() {
        return nanoTime();
    }

    /** Returns the processor time that the loop has used. Called on the loop. The default suits one whose tasks take none. */
    default long getProcessorNanos() {
        return 0;
    }

    /** Returns the threads that take turns to run this loop. */
    default List<Executor> listThreads() {
        return List.of(this::execute);
    }

    /** Called on the loop. It costs several system calls. */
    default LoopTimes readTimes() {
        return new LoopTimes(getProcessorNanos(), 0, 0);
    }

    /** Runs {@code task} after those already queued, never inside this call. Callable from any thread. */
    void execute(Runnable task);

    void schedule(long delayNanos, Runnable task);

    /**
     * Runs {@code work}, which may block on the {@link Disk}, beside the loop, and then passes its result to {@code
     * onFinished} on the loop. Whatever it throws is fatal. Calls may overlap and finish in any order, so {@code work}
     * uses only thread-safe data, and files that nothing else uses meanwhile. The caller limits how many it has pending.
     *
     * <p>The default suits a loop whose tasks take no time.
     */
    default <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished) {
        execute(() -> {
            T result = work.get();
            execute(() -> onFinished.accept(result));
        });
    }

    /** As {@link #executeInBackground}, for the write that a commit waits for. It never queues behind other work. */
    default void executeLogWrite(Runnable write, Runnable onFinished) {
        executeInBackground(
                () -> {
                    write.run();
                    return onFinished;
                },
                Runnable::run);
    }
}
