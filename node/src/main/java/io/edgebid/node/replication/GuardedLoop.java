package io.edgebid.node.replication;

import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.Platform;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An event loop that stops for good at the first exception. MicroRaft catches what its callbacks throw and continues,
 * so every write, send and replica call goes through {@link #runGuarded}.
 */
final class GuardedLoop implements EventLoop {
    private final Platform platform;
    private boolean stopped;

    GuardedLoop(Platform platform) {
        this.platform = platform;
    }

    /** Runs {@code action} now, unless the loop has stopped. */
    void runGuarded(Runnable action) {
        if (stopped) {
            return;
        }
        try {
            action.run();
        } catch (RuntimeException | Error e) {
            if (!stopped) {
                stopped = true;
                platform.fatalErrorHandler().accept(e);
            }
        }
    }

    void stop() {
        stopped = true;
    }

    @Override
    public long nanoTime() {
        return platform.loop().nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        platform.loop().execute(() -> runGuarded(task));
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        platform.loop().schedule(delayNanos, () -> runGuarded(task));
    }

    @Override
    public <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished) {
        Supplier<Runnable> guardedWork = () -> {
            try {
                T result = work.get();
                return () -> onFinished.accept(result);
            } catch (RuntimeException e) {
                return () -> {
                    throw e;
                };
            }
        };
        platform.loop().executeInBackground(guardedWork, this::runGuarded);
    }

    @Override
    public void executeLogWrite(Runnable write, Runnable onFinished) {
        platform.loop().executeLogWrite(write, () -> runGuarded(onFinished));
    }
}
