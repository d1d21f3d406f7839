package io.edgebid.node.server;

import io.edgebid.core.model.WorkLimits;
import io.edgebid.node.platform.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Passes tasks from one event loop to another, in order. Those of one pass of the source share a wake-up. */
final class LoopMailbox {
    private final EventLoop source;
    private final EventLoop target;
    private List<Runnable> tasks = new ArrayList<>();

    LoopMailbox(EventLoop source, EventLoop target) {
        this.source = source;
        this.target = target;
    }

    /** Called on the source loop. */
    void sendTask(Runnable task) {
        if (tasks.isEmpty()) {
            source.execute(this::flushTasks);
        }
        tasks.add(task);
        // The target starts on a burst while the source reads the rest.
        if (tasks.size() >= WorkLimits.MAX_REQUESTS_PER_BATCH) {
            flushTasks();
        }
    }

    /** Called on the source loop. Passes the tasks on before the end of its pass. */
    void flushTasks() {
        if (tasks.isEmpty()) {
            return;
        }
        List<Runnable> batch = tasks;
        tasks = new ArrayList<>();
        // A timer runs only after the target has polled its sockets, which a steady supply of plain tasks would
        // prevent.
        target.execute(() -> target.schedule(0, () -> batch.forEach(Runnable::run)));
    }
}
