package io.edgebid.node.executor;

import io.edgebid.node.platform.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Divides one machine's prefill rate equally among the tasks that have tokens left and a loaded model. */
final class PrefillScheduler {
    private final EventLoop loop;
    private final double nanosPerToken;
    private final List<Job> jobs = new ArrayList<>();
    /** The time up to which {@link Job#remainingNanos} is current. */
    private long advancedNanos;
    /** Timers cannot be cancelled, so each but the latest does nothing. */
    private long timerId;

    PrefillScheduler(EventLoop loop, double tokensPerS) {
        this.loop = loop;
        this.nanosPerToken = 1e9 / tokensPerS;
    }

    Prefill createPrefill(long loadedNanos) {
        return new Job(loadedNanos);
    }

    /** Steps from one start or end of a job to the next, so that a late timer costs no work. */
    private void advanceTo(long nowNanos) {
        for (boolean ended = false; !ended; ) {
            long eventNanos = findNextEventNanos();
            ended = eventNanos > nowNanos;
            long stepEndNanos = Math.clamp(nowNanos, advancedNanos, eventNanos);
            long shareNanos = (stepEndNanos - advancedNanos) / Math.max(1, countActiveJobs());
            for (Job job : List.copyOf(jobs)) {
                if (job.isActive()) {
                    job.consumeShare(shareNanos, stepEndNanos);
                }
            }
            advancedNanos = stepEndNanos;
        }
    }

    private long findNextEventNanos() {
        long activeCount = countActiveJobs();
        long eventNanos = Long.MAX_VALUE;
        for (Job job : jobs) {
            eventNanos = Math.min(
                    eventNanos, job.isActive() ? advancedNanos + job.remainingNanos * activeCount : job.loadedNanos);
        }
        return eventNanos;
    }

    private long countActiveJobs() {
        return jobs.stream().filter(Job::isActive).count();
    }

    private void scheduleNextEvent() {
        long id = ++timerId;
        if (!jobs.isEmpty()) {
            loop.schedule(Math.max(0, findNextEventNanos() - loop.nanoTime()), () -> {
                if (id == timerId) {
                    advanceTo(loop.nanoTime());
                    scheduleNextEvent();
                }
            });
        }
    }

    private final class Job implements Prefill {
        private final long loadedNanos;
        /** How long it would still take with the machine to itself. */
        private long remainingNanos;

        private long endNanos;
        private Runnable onEnded = () -> {};

        Job(long loadedNanos) {
            this.loadedNanos = loadedNanos;
            this.endNanos = loadedNanos;
        }

        @Override
        public void addTokens(long newTokenCount, long totalTokenCount, long nowNanos) {
            advanceTo(nowNanos);
            setRemainingNanos(Math.min(remainingNanos + toNanos(newTokenCount), toNanos(totalTokenCount)), nowNanos);
        }

        @Override
        public void restart(long totalTokenCount, long nowNanos) {
            advanceTo(nowNanos);
            setRemainingNanos(toNanos(totalTokenCount), nowNanos);
        }

        @Override
        public long getEndNanos() {
            return endNanos;
        }

        @Override
        public void notifyAtEnd(long nowNanos, Runnable newOnEnded) {
            onEnded = newOnEnded;
            if (remainingNanos == 0 && endNanos > nowNanos) {
                loop.schedule(endNanos - nowNanos, newOnEnded);
            }
        }

        @Override
        public long estimateSharedNanos(long tokenCount) {
            return toNanos(tokenCount);
        }

        @Override
        public void cancel() {
            onEnded = () -> {};
            if (remainingNanos > 0) {
                advanceTo(loop.nanoTime());
                jobs.remove(this);
                scheduleNextEvent();
            }
        }

        boolean isActive() {
            return loadedNanos <= advancedNanos;
        }

        void consumeShare(long shareNanos, long stepEndNanos) {
            remainingNanos -= shareNanos;
            if (remainingNanos == 0) {
                endNanos = stepEndNanos;
                jobs.remove(this);
                loop.execute(onEnded);
            }
        }

        private void setRemainingNanos(long nanos, long nowNanos) {
            remainingNanos = nanos;
            jobs.remove(this);
            if (nanos > 0) {
                jobs.add(this);
            }
            endNanos = nanos > 0 ? Long.MAX_VALUE : Math.max(nowNanos, loadedNanos);
            scheduleNextEvent();
        }

        private long toNanos(long tokenCount) {
            return Math.round(tokenCount * nanosPerToken);
        }
    }
}
