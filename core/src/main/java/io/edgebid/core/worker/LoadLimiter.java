package io.edgebid.core.worker;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ServerLoad;

/**
 * Derives a model server's task limit from its load, as a congestion window is derived from delays. The limit outlasts the
 * overload: a server that has shed looks healthy, and would otherwise take the same tasks back (journal/load-shedding.md).
 */
final class LoadLimiter {
    /** A queue that will be back under the limit within this time needs no further move. */
    private static final long MAX_DRAIN_TIME = Timing.fromMillis(4000);

    /** Long enough for a queue to show that the latest raise was too much. */
    private static final long RAISE_INTERVAL = Timing.fromMillis(10_000);

    /** The first wait before a server tries again the task count that overloaded it. */
    private static final long MIN_BACKOFF = Timing.fromMillis(30_000);

    /** Bounds how long a limit outlasts its cause. */
    private static final long MAX_BACKOFF = Timing.fromMillis(480_000);

    private double load;
    private long sampleNanos;
    private boolean overloaded;
    /** Each count here is {@link Integer#MAX_VALUE} while it does not apply. */
    private int limit = Integer.MAX_VALUE;

    /** The start of the current observation of a high load. */
    private long observationNanos = Timing.NEVER;

    private double observedLoad;

    /** Since when the load has been low and the limit unchanged. */
    private long lowSinceNanos = Timing.NEVER;

    /** The task count at the last cut. The limit reaches it again only after {@link #backoffNanos}. */
    private int overloadedCount = Integer.MAX_VALUE;

    /** The task count at the last raise, if no cut has followed. */
    private int sustainedCount = Integer.MAX_VALUE;

    private long backoffNanos = MIN_BACKOFF;
    private int raiseStep = 1;

    void addSample(LoadSample sample, long nowNanos) {
        load = sample.load();
        sampleNanos = nowNanos;
        overloaded = load > (overloaded ? sample.low() : sample.high());
        // While tasks are leaving, the load says nothing about the limit.
        if (load > sample.high() && sample.taskCount() <= limit) {
            observeHighLoad(sample);
        } else {
            observationNanos = Timing.NEVER;
        }
        if (load > sample.low() || limit == Integer.MAX_VALUE) {
            lowSinceNanos = Timing.NEVER;
        } else {
            observeLowLoad(sample);
        }
    }

    long getSampleNanos() {
        return sampleNanos;
    }

    ServerLoad describeLoad() {
        return ServerLoad.newBuilder()
                .setValue(Math.min(load, Integer.MAX_VALUE))
                .setOverloaded(overloaded)
                .setTaskLimit(limit == Integer.MAX_VALUE ? 0 : limit)
                .build();
    }

    private void observeHighLoad(LoadSample sample) {
        long elapsedNanos = sampleNanos - observationNanos;
        if (elapsedNanos < Timing.PLANNING_INTERVAL) {
            return;
        }
        boolean persists = observationNanos != Timing.NEVER
                && load - (observedLoad - load) * MAX_DRAIN_TIME / elapsedNanos > sample.high();
        observationNanos = sampleNanos;
        observedLoad = load;
        if (persists && sample.taskCount() > 0) {
            cutLimit(sample);
        }
    }

    private void cutLimit(LoadSample sample) {
        int taskCount = sample.taskCount();
        if (taskCount > sustainedCount) {
            limit = sustainedCount;
            backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF);
        } else {
            // A queue's length is out of proportion to its tasks, so at most half leave. The last one would only move
            // the load.
            limit = Math.max(estimateFittingCount(sample), Math.ceilDiv(taskCount, 2));
        }
        overloadedCount = taskCount;
        sustainedCount = Integer.MAX_VALUE;
        raiseStep = 1;
    }

    private void observeLowLoad(LoadSample sample) {
        int taskCount = sample.taskCount();
        if (lowSinceNanos == Timing.NEVER || taskCount > limit) {
            lowSinceNanos = sampleNanos;
            limit = Math.max(limit, taskCount);
        }
        long elapsedNanos = sampleNanos - lowSinceNanos;
        if (taskCount < limit) {
            if (elapsedNanos >= MAX_BACKOFF) {
                limit = overloadedCount = sustainedCount = Integer.MAX_VALUE;
                backoffNanos = MIN_BACKOFF;
            }
            return;
        }
        // A limit is raised only while it is reached, since fewer tasks prove nothing about it.
        boolean passesOverloadedCount = limit + 1 >= overloadedCount;
        int raised = Math.min(estimateFittingCount(sample), limit + raiseStep);
        if (raised > limit && elapsedNanos >= (passesOverloadedCount ? backoffNanos : RAISE_INTERVAL)) {
            sustainedCount = taskCount;
            limit = passesOverloadedCount ? limit + 1 : Math.min(raised, overloadedCount - 1);
            raiseStep = passesOverloadedCount ? 1 : 2 * (limit - taskCount);
            overloadedCount = passesOverloadedCount ? Integer.MAX_VALUE : overloadedCount;
            lowSinceNanos = sampleNanos;
        }
    }

    /** Returns how many tasks give the low load, if the load is in proportion to them. */
    private static int estimateFittingCount(LoadSample sample) {
        return sample.load() == 0 ? Integer.MAX_VALUE : (int) (sample.taskCount() * sample.low() / sample.load());
    }
}
