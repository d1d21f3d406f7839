package io.edgebid.node.executor.resource;

import io.edgebid.core.model.Timing;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many processes launch or load at once, so that a burst cannot starve the node of the processor or the disk that
 * its leases need. The others wait by priority, and then in order (journal/launch-queue.md). Callable from any thread.
 */
public final class LaunchQueue {
    /** Above that of any task, since many wait for it. */
    public static final int SERVER_PRIORITY = Integer.MAX_VALUE;
    /** A process that computes without ever getting ready must not block the others. */
    public static final long MAX_PERMIT_DURATION = Timing.fromMillis(10_000);

    /** The node takes no more launches than it can begin within this time. */
    private static final long MAX_BACKLOG_DURATION = Timing.fromMillis(30_000);
    /** The weight of the latest launch in their mean duration is one over this. */
    private static final int SMOOTHING_COUNT = 8;

    private final int maxActiveCount;
    private final Executor dispatcher;
    private final LongSupplier clock;
    private final NavigableSet<Permit> waiting = new TreeSet<>(
            Comparator.comparingInt((Permit permit) -> -permit.priority).thenComparingLong(permit -> permit.index));
    private int activeCount;
    private long nextIndex;
    private long meanDurationNanos;

    /** Permits are granted on {@code dispatcher}, so all starts of one command of the leader compete by priority. */
    public LaunchQueue(int maxActiveCount, Executor dispatcher, LongSupplier clock) {
        this.clock = clock;
        this.maxActiveCount = maxActiveCount;
        this.dispatcher = dispatcher;
    }

    public int getMaxActiveCount() {
        return maxActiveCount;
    }

    public synchronized Permit requestPermit(int priority) {
        Permit permit = new Permit(priority, nextIndex++);
        waiting.add(permit);
        dispatcher.execute(this::grantPermits);
        return permit;
    }

    /** Returns how many more launches it can take, or {@link Integer#MAX_VALUE} if none waits or none has been measured. */
    public synchronized int countSpareLaunches() {
        return waiting.isEmpty() || meanDurationNanos == 0
                ? Integer.MAX_VALUE
                : Math.clamp(
                        maxActiveCount * MAX_BACKLOG_DURATION / meanDurationNanos - waiting.size(),
                        0,
                        Integer.MAX_VALUE);
    }

    private void grantPermits() {
        for (Permit permit = takePermit(); permit != null; permit = takePermit()) {
            permit.grant.complete(true);
        }
    }

    private synchronized @Nullable Permit takePermit() {
        Permit permit = activeCount < maxActiveCount ? waiting.pollFirst() : null;
        if (permit != null) {
            activeCount++;
            permit.active = true;
            permit.grantNanos = clock.getAsLong();
        }
        return permit;
    }

    private synchronized void releasePermit(Permit permit) {
        waiting.remove(permit);
        if (permit.active) {
            permit.active = false;
            activeCount--;
            long durationNanos = clock.getAsLong() - permit.grantNanos;
            meanDurationNanos += (durationNanos - meanDurationNanos) / (meanDurationNanos == 0 ? 1 : SMOOTHING_COUNT);
            if (!waiting.isEmpty()) {
                dispatcher.execute(this::grantPermits);
            }
        }
    }

    /** One process's turn. */
    public final class Permit {
        private final int priority;
        private final long index;
        private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
        private boolean active;
        private long grantNanos;

        private Permit(int priority, long index) {
            this.priority = priority;
            this.index = index;
        }

        public CompletableFuture<?> getGrant() {
            return grant;
        }

        /** Gives up the permit, or the position in the queue. It may be called twice. */
        public void release() {
            releasePermit(this);
        }
    }
}
