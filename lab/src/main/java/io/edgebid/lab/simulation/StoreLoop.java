package io.edgebid.lab.simulation;

import io.edgebid.node.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The thread of a state store. It shares its node's loop, but can be blocked alone, as by a write to a frozen file system. */
final class StoreLoop implements EventLoop {
    private final VirtualLoop loop;
    private final Queue<Runnable> blockedTasks = new ArrayDeque<>();
    private boolean blocked;

    StoreLoop(VirtualLoop loop) {
        this.loop = loop;
    }

    void setBlocked(boolean newBlocked) {
        loop.dispatch(() -> {
            blocked = newBlocked;
            while (!blocked && !blockedTasks.isEmpty()) {
                blockedTasks.remove().run();
            }
        });
    }

    /** Called on the node's loop. */
    void runTask(Runnable task) {
        if (blocked) {
            blockedTasks.add(task);
        } else {
            task.run();
        }
    }

    @Override
    public long nanoTime() {
        return loop.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> runTask(task));
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, () -> runTask(task));
    }

    @Override
    public <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished) {
        loop.executeInBackground(work, result -> runTask(() -> onFinished.accept(result)));
    }
}
