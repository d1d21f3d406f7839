package io.edgebid.node.runtime;

import io.edgebid.api.NodeHealth.Reason;
import io.edgebid.core.forwarding.RequestForwarder;
import io.edgebid.core.model.Timing;
import io.edgebid.core.worker.Worker;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** Decides whether a node is ready, and takes it through the steps of {@link Node#stop}. */
final class NodeLifecycle {
    /** How long a shutdown waits for a leader if the worker has no lease, and for open requests once it has released it. */
    private static final long SHUTDOWN_WAIT_TIMEOUT = Timing.fromMillis(2000);

    /** When a whole site is stopped, its voters hear within this time that other workers still need their quorum. */
    private static final long VOTER_EXIT_DELAY = Timing.fromMillis(300);

    /** How long a node whose tasks have stopped waits for its own disk, which may have stalled. */
    static final long FLUSH_TIMEOUT = Timing.fromMillis(20_000);

    private static final long SHUTDOWN_POLL_INTERVAL = Timing.fromMillis(5);

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final Worker worker;
    private final RequestForwarder forwarder;
    private final LeaderTracker leaders;
    private long workerStoppingNanos;
    private long shutdownDeadlineNanos;
    private long workerBusyNanos;
    private long releaseNanos = Timing.NEVER;
    private boolean joined;
    private boolean stopping;
    private boolean leaseReleased;
    private boolean stopped;

    NodeLifecycle(EventLoop loop, ReplicatedLog log, Worker worker, RequestForwarder forwarder, LeaderTracker leaders) {
        this.loop = loop;
        this.log = log;
        this.worker = worker;
        this.forwarder = forwarder;
        this.leaders = leaders;
    }

    /** Returns null if the node is ready. {@code completeVoter} says whether it is a voter that has the site's blobs. */
    @Nullable
    Reason findNotReadyReason(boolean completeVoter) {
        if (stopping) {
            return Reason.STOPPING;
        }
        if (log.isWithdrawn()) {
            return Reason.WITHDRAWN;
        }
        if (!worker.hasLease(loop.nanoTime())) {
            return leaders.getLeader() == null ? Reason.NO_LEADER : Reason.NO_WORKER_LEASE;
        }
        if (leaders.isReconciling()) {
            return Reason.RECONCILING;
        }
        if (!leaders.isLeaderReady()) {
            return Reason.MEASURING_PEERS;
        }
        if (log.isFailingVoter()) {
            return Reason.SLOW_DISK;
        }
        // A restarted voter counts as failed until it has rejoined. Later changes of voters do not affect readiness.
        joined |= completeVoter || log.isRedundant();
        return joined ? null : Reason.JOINING;
    }

    boolean isStopped() {
        return stopped;
    }

    /** Runs {@code onIdle} once only the log remains to be closed. */
    void shutDown(long evacuationNanos, Runnable onIdle) {
        stopping = true;
        log.announceShutdown();
        log.transferLeadership(() -> {
            workerStoppingNanos = loop.nanoTime();
            workerBusyNanos = loop.nanoTime();
            shutdownDeadlineNanos = loop.nanoTime() + SHUTDOWN_WAIT_TIMEOUT;
            worker.shutDown(loop.nanoTime(), evacuationNanos, () -> {
                leaseReleased = true;
                releaseNanos = loop.nanoTime();
                shutdownDeadlineNanos = loop.nanoTime() + SHUTDOWN_WAIT_TIMEOUT;
            });
            waitUntilIdle(onIdle);
        });
    }

    /** A pause or a slow commit delays the notices, so their absence counts only once it has ended the others' leases. */
    private boolean mayVoterExit(long nowNanos) {
        long noticeNanos = leaders.getWorkerStoppingNanos();
        return nowNanos - Math.max(workerStoppingNanos, noticeNanos) >= VOTER_EXIT_DELAY
                && (leaders.isQuorumReleasedSince(releaseNanos)
                        || nowNanos - Math.max(releaseNanos, noticeNanos) >= Timing.WORKER_LEASE);
    }

    private void waitUntilIdle(Runnable onIdle) {
        long nowNanos = loop.nanoTime();
        // Tasks may take minutes to move and stop. Without a leader, the end of the lease ends them.
        boolean handingOver = !leaseReleased && nowNanos < worker.getLeaseExpiryNanos();
        boolean idle =
                (leaseReleased && !forwarder.hasOpenCalls()) || (!handingOver && nowNanos >= shutdownDeadlineNanos);
        if (!worker.isIdle()) {
            workerBusyNanos = nowNanos;
        }
        boolean saved = worker.isIdle() && (worker.isFlushed() || nowNanos - workerBusyNanos >= FLUSH_TIMEOUT);
        if (idle && saved && (!log.isVoter() || mayVoterExit(nowNanos))) {
            stopped = true;
            onIdle.run();
        } else {
            loop.schedule(SHUTDOWN_POLL_INTERVAL, () -> waitUntilIdle(onIdle));
        }
    }
}
