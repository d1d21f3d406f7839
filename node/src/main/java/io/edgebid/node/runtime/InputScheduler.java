package io.edgebid.node.runtime;

import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.node.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;

/**
 * Lets the event loop turn to Raft, the worker and the leases after each time slice of the controller's inputs. An input
 * runs at once unless the slice is used up. The rest wait in one queue for each kind, and the queues take turns
 * (journal/overloaded-leader.md).
 */
final class InputScheduler {
    enum Lane {
        /** Envelopes that renew a site lease, once the others wait for long. */
        LEASE,
        WORKER,
        SITE,
        CLIENT
    }

    private record Input(long queuedNanos, Runnable task) {}

    private final EventLoop loop;
    private final Map<Lane, Queue<Input>> inputsByLane = new EnumMap<>(Lane.class);
    /** The lanes that have inputs, in the order of their turns. */
    private final Queue<Queue<Input>> turns = new ArrayDeque<>();

    private long usedNanos;
    private boolean sliceScheduled;

    InputScheduler(EventLoop loop) {
        this.loop = loop;
    }

    void submitInput(Lane lane, Runnable task) {
        if (!sliceScheduled) {
            runInput(task);
            scheduleSliceIfUsed();
            return;
        }
        Queue<Input> inputs = getInputs(lane);
        if (inputs.isEmpty()) {
            turns.add(inputs);
        }
        inputs.add(new Input(loop.nanoTime(), task));
    }

    /** Returns how long the oldest input of {@code lane} has waited. */
    long getDelayNanos(Lane lane) {
        Input oldest = getInputs(lane).peek();
        return oldest == null ? 0 : loop.nanoTime() - oldest.queuedNanos();
    }

    private Queue<Input> getInputs(Lane lane) {
        return inputsByLane.computeIfAbsent(lane, _ -> new ArrayDeque<>());
    }

    private void runInput(Runnable task) {
        long startNanos = loop.nanoTime();
        task.run();
        usedNanos += loop.readSliceClock() - startNanos;
    }

    private void scheduleSliceIfUsed() {
        sliceScheduled = usedNanos >= WorkLimits.TIME_SLICE;
        if (sliceScheduled) {
            // Unlike a plain task, a timer runs only after the loop has polled its sockets.
            loop.schedule(0, this::runSlice);
        }
    }

    private void runSlice() {
        usedNanos = 0;
        // No sender waits for an older input any more. Dropping it is like a lost frame, and bounds the queues.
        long minQueuedNanos = loop.nanoTime() - Timing.REQUEST_TIMEOUT;
        while (!turns.isEmpty() && usedNanos < WorkLimits.TIME_SLICE) {
            Queue<Input> inputs = turns.remove();
            Input input = inputs.remove();
            if (!inputs.isEmpty()) {
                turns.add(inputs);
            }
            if (input.queuedNanos() >= minQueuedNanos) {
                runInput(input.task());
            }
        }
        scheduleSliceIfUsed();
    }
}
