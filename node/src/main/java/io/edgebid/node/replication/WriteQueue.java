package io.edgebid.node.replication;

import com.google.protobuf.MessageLite;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Performs a node's replication writes in order, beside the event loop, since any of them may stall. Only the syncs
 * of consecutive appends overlap. A caller that acts as
 * if a write were already durable calls {@link #holdEffects}: to other nodes, this one is then blocked until it is.
 */
final class WriteQueue {
    /** The oldest is dropped beyond this, like a lost message. */
    private static final int MAX_HELD_EFFECT_COUNT = 64;

    interface Action {
        void run() throws IOException;
    }

    /** An action that runs at most once, on whichever thread first needs it. */
    private static final class Step {
        private final Action action;
        private boolean attempted;
        private boolean succeeded;
        private @Nullable IOException failure;

        Step(Action action) {
            this.action = action;
        }

        synchronized void tryOnce() {
            if (!attempted) {
                attempted = true;
                try {
                    action.run();
                    succeeded = true;
                } catch (IOException e) {
                    failure = e;
                }
            }
        }

        synchronized void waitUntilSucceeded() throws IOException {
            tryOnce();
            if (!succeeded) {
                throw failure != null ? failure : new IOException("the write ended with an unchecked exception");
            }
        }
    }

    private static final class Write {
        final Step whole;
        /** For an append: the part that must precede the next append, which is all but the sync. */
        final @Nullable Step orderedPart;

        final Runnable onDurable;
        final Queue<Runnable> heldEffects = new ArrayDeque<>();
        long startNanos;
        boolean ended;

        Write(Step whole, @Nullable Step orderedPart, Runnable onDurable) {
            this.whole = whole;
            this.orderedPart = orderedPart;
            this.onDurable = onDurable;
        }
    }

    private final Disk disk;
    private final EventLoop loop;
    /** One write, or only appends. */
    private final Deque<Write> startedWrites = new ArrayDeque<>();

    private final Deque<Write> waitingWrites = new ArrayDeque<>();
    private final OverlapLimit overlapLimit = new OverlapLimit();
    private @Nullable Write barrier;

    WriteQueue(Disk disk, EventLoop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    /** {@code onDurable} runs on the event loop, and must submit no write. */
    void submitWrite(Action action, Runnable onDurable) {
        waitingWrites.add(new Write(new Step(action), null, onDurable));
        startWrites();
    }

    /** As {@link #submitWrite}, but starts during the syncs of earlier appends. {@code file} is called by the writing thread. */
    void submitAppend(Supplier<WriteAheadLog> file, MessageLite record, Runnable onDurable) {
        Append append = new Append(file, record, findLastWrite());
        waitingWrites.add(new Write(new Step(append::writeAndSync), append.orderedPart, onDurable));
        startWrites();
    }

    private static final class Append {
        final Step orderedPart = new Step(this::writeRecord);
        private final Supplier<WriteAheadLog> file;
        private final MessageLite record;
        /** Cleared after use, since each would keep all earlier ones in memory. */
        private @Nullable Step previousPart;

        Append(Supplier<WriteAheadLog> file, MessageLite record, @Nullable Write previous) {
            this.file = file;
            this.record = record;
            this.previousPart = previous == null ? null : previous.orderedPart;
        }

        private void writeRecord() throws IOException {
            if (previousPart != null) {
                previousPart.waitUntilSucceeded();
                previousPart = null;
            }
            file.get().writeRecord(record);
        }

        void writeAndSync() throws IOException {
            orderedPart.waitUntilSucceeded();
            file.get().syncRecords();
        }
    }

    /** Returns whether an append would start at once. */
    boolean canStartAppend() {
        return waitingWrites.isEmpty() && (startedWrites.isEmpty() || canOverlap());
    }

    private boolean canOverlap() {
        return startedWrites.size() < overlapLimit.getCount() && startedWrites.getLast().orderedPart != null;
    }

    private @Nullable Write findLastWrite() {
        return waitingWrites.isEmpty() ? startedWrites.peekLast() : waitingWrites.getLast();
    }

    /** Makes later calls of {@link #runEffect} wait for the writes submitted so far. */
    void holdEffects() {
        barrier = findLastWrite();
    }

    boolean isEmpty() {
        return findLastWrite() == null;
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
        while (!isEmpty()) {
            if (startedWrites.isEmpty()) {
                var _ = takeWaitingWrite();
            }
            finishFirstWrite();
        }
    }

    /** Returns how long the oldest write in progress has taken, or 0 if there is none. Inside its callback, it still is. */
    long getElapsedNanos() {
        return startedWrites.isEmpty() ? 0 : loop.nanoTime() - startedWrites.getFirst().startNanos;
    }

    private void startWrites() {
        while (!waitingWrites.isEmpty()
                && (startedWrites.isEmpty() || (waitingWrites.getFirst().orderedPart != null && canOverlap()))) {
            boolean overlapping = !startedWrites.isEmpty();
            Write write = takeWaitingWrite();
            loop.executeLogWrite(write.whole::tryOnce, () -> {
                write.ended = true;
                if (write.orderedPart != null) {
                    overlapLimit.recordSync(loop.nanoTime() - write.startNanos, overlapping);
                }
                // In order, since the kernel reports a failed write to only one of the syncs that cover it.
                while (!startedWrites.isEmpty() && startedWrites.getFirst().ended) {
                    finishFirstWrite();
                }
                startWrites();
            });
        }
    }

    private Write takeWaitingWrite() {
        Write write = waitingWrites.removeFirst();
        write.startNanos = loop.nanoTime();
        startedWrites.add(write);
        return write;
    }

    private void finishFirstWrite() {
        Write write = startedWrites.getFirst();
        try {
            write.whole.waitUntilSucceeded();
        } catch (IOException e) {
            throw LogStore.describeFailure(disk, "write", e);
        }
        write.onDurable.run();
        startedWrites.removeFirst();
        if (write.equals(barrier)) {
            barrier = null;
        }
        write.heldEffects.forEach(Runnable::run);
    }
}
