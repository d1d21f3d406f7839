package io.edgebid.node.executor.server;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The tasks that have an instruction for their server. Each is here at most once, and decides the instruction in its turn. */
final class InstructionQueue {
    private final SequencedSet<ServerTask> tasks = new LinkedHashSet<>();

    /** An urgent task goes first: a stop must not wait behind other tasks' checkpoints. */
    synchronized void addTask(ServerTask task, boolean urgent) {
        if (urgent) {
            tasks.addFirst(task);
        } else {
            tasks.add(task);
        }
        notifyAll();
    }

    synchronized void removeTask(ServerTask task) {
        tasks.remove(task);
    }

    synchronized ServerTask takeTask() throws InterruptedException {
        while (tasks.isEmpty()) {
            wait();
        }
        return tasks.removeFirst();
    }
}
