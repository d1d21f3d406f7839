package io.edgebid.node.replication;

import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Performs a node's replication writes in order, beside the event loop, since any of them may stall. A caller that acts as
 * if a write were already durable calls {@link #holdEffects}: to other nodes, this one is then blocked until it is.
 */
final class WriteQueue {
    /** The oldest is dropped beyond this, like a lost message. */
    private static final int MAX_HELD_EFFECT_COUNT = 64;

    interface Action {
        void run() throws IOException;
    }

    private static final class Write {
        final Action action;
        final Runnable onDurable;
        final Queue<Runnable> heldEffects = new ArrayDeque<>();
        private boolean attempted;
        private boolean durable;
        private @Nullable IOException failure;

        Write(Action action, Runnable onDurable) {
            this.action = action;
            this.onDurable = onDurable;
        }

        /** Runs the action unless an earlier call has tried to. Callable from any thread. */
        synchronized void runOnce() {
            if (!attempted) {
                attempted = true;
                try {
                    action.run();
                    durable = true;
                } catch (IOException e) {
                    failure = e;
                }
            }
        }

        synchronized void waitUntilDurable() throws IOException {
            runOnce();
            if (!durable) {
                throw failure != null ? failure : new IOException("the write ended with an unchecked exception");
            }
        }
    }

    private final Disk disk;
    private final EventLoop loop;
    /** The first is in progress. */
    private final Deque<Write> writes = new ArrayDeque<>();

    private @Nullable Write barrier;
    private long startNanos;

    WriteQueue(Disk disk, EventLoop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    /** {@code onDurable} runs on the event loop, and must submit no write. */
    void submitWrite(Action action, Runnable onDurable) {
        writes.add(new Write(action, onDurable));
        if (writes.size() == 1) {
            startFirstWrite();
        }
    }

    /** Makes later calls of {@link #runEffect} wait for the writes submitted so far. */
    void holdEffects() {
        barrier = writes.peekLast();
    }

    boolean isEmpty() {
        return writes.isEmpty();
    }

    boolean isHoldingEffects() {
        return barrier != null;
    }

    /** Runs {@code effect}, such as the sending of a message, once nothing that it may depend on can be lost. */
    void runEffect(Runnable effect) {
        if (barrier == null) {
            effect.run();
            return;
        }
        if (barrier.heldEffects.size() == MAX_HELD_EFFECT_COUNT) {
            barrier.heldEffects.remove();
        }
        barrier.heldEffects.add(effect);
    }

    /** Blocks the event loop, which performs the writes that have not begun. */
    void waitUntilDurable() {
        while (!writes.isEmpty()) {
            finishFirstWrite();
        }
    }

    /** Returns how long the write in progress has taken, or 0 if there is none. Inside its callback, it still is. */
    long getElapsedNanos() {
        return writes.isEmpty() ? 0 : loop.nanoTime() - startNanos;
    }

    private void startFirstWrite() {
        Write write = writes.getFirst();
        startNanos = loop.nanoTime();
        loop.executeLogWrite(write::runOnce, () -> {
            if (write.equals(writes.peekFirst())) {
                finishFirstWrite();
                if (!writes.isEmpty()) {
                    startFirstWrite();
                }
            }
        });
    }

    private void finishFirstWrite() {
        Write write = writes.getFirst();
        try {
            write.waitUntilDurable();
        } catch (IOException e) {
            throw LogStore.describeFailure(disk, "write", e);
        }
        write.onDurable.run();
        writes.removeFirst();
        startNanos = loop.nanoTime();
        if (write.equals(barrier)) {
            barrier = null;
        }
        write.heldEffects.forEach(Runnable::run);
    }
}
