package io.edgebid.node.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.edgebid.node.platform.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides when to dial each unconnected peer. It limits concurrent dials rather than their rate, so that dialing
 * slows down by itself when processors are busy, and handshakes never queue up in front of a Raft heartbeat.
 */
final class DialScheduler {
    /** The backoff doubles with each attempt, and reaches its maximum at this one. */
    private static final int MAX_BACKOFF_ATTEMPT = 3;
    /** After this long a dial no longer counts as concurrent, so that unreachable peers cannot block the others. */
    private static final long CONCURRENCY_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);
    /** A shorter-lived connection counts as a failure: in TLS 1.3 a client is rejected after its handshake ends. */
    private static final long STABLE_CONNECTION_NANOS = MILLISECONDS.toNanos(2000);

    private enum Priority {
        IN_SITE(100, Integer.MAX_VALUE),
        FRAMES_QUEUED(250, 8),
        BACKGROUND(5000, 2);

        final long maxBackoffNanos;
        final int maxConcurrentDialCount;

        Priority(long maxBackoffMillis, int maxConcurrentDialCount) {
            this.maxBackoffNanos = MILLISECONDS.toNanos(maxBackoffMillis);
            this.maxConcurrentDialCount = maxConcurrentDialCount;
        }

        static Priority of(Peer peer) {
            return peer.isInSite() ? IN_SITE : peer.hasQueuedFrames() ? FRAMES_QUEUED : BACKGROUND;
        }
    }

    private static final class DialHistory {
        int attemptCount;
        long lastAttemptNanos;
        boolean inProgress;
    }

    private final EventLoop loop;
    private final Consumer<Peer> dialer;
    private final Map<Peer, DialHistory> histories = new HashMap<>();
    private final Set<DialHistory> concurrentDials = new HashSet<>();
    /** Least recently dialed first. */
    private final Set<Peer> waitingPeers = new LinkedHashSet<>();

    private Set<Peer> keptPeers = Set.of();
    private long nextScanNanos = Long.MAX_VALUE;

    /** {@code dialer} starts a dial, whose end must be reported to {@link #onDialEnded}. */
    DialScheduler(EventLoop loop, Consumer<Peer> dialer) {
        this.loop = loop;
        this.dialer = dialer;
    }

    void setKeptPeers(Collection<Peer> peers) {
        keptPeers = Set.copyOf(peers);
        // In directory order, all nodes of a city would dial the same node at the same time.
        List<Peer> shuffled = new ArrayList<>(peers);
        Collections.shuffle(shuffled);
        shuffled.forEach(this::requestDial);
    }

    /** Dials {@code peer} when its backoff and priority allow, if it still needs a connection then. */
    void requestDial(Peer peer) {
        if (needsDial(peer)) {
            waitingPeers.add(peer);
            scheduleScan(loop.nanoTime());
        }
    }

    void onDialEnded(Peer peer) {
        DialHistory history = getHistory(peer);
        history.inProgress = false;
        if (concurrentDials.remove(history)) {
            scheduleScan(loop.nanoTime());
        }
        requestDial(peer);
    }

    void onDisconnected(Peer peer) {
        DialHistory history = getHistory(peer);
        if (loop.nanoTime() - history.lastAttemptNanos > STABLE_CONNECTION_NANOS) {
            history.attemptCount = 0;
        }
        requestDial(peer);
    }

    private void scheduleScan(long dueNanos) {
        if (dueNanos < nextScanNanos) {
            nextScanNanos = dueNanos;
            loop.schedule(dueNanos - loop.nanoTime(), () -> {
                if (nextScanNanos == dueNanos) {
                    dialDuePeers();
                }
            });
        }
    }

    private void dialDuePeers() {
        long nowNanos = loop.nanoTime();
        nextScanNanos = Long.MAX_VALUE;
        concurrentDials.removeIf(dial -> nowNanos - dial.lastAttemptNanos >= CONCURRENCY_TIMEOUT_NANOS);
        waitingPeers.removeIf(peer -> !needsDial(peer));
        long earliestNanos = Long.MAX_VALUE;
        for (Peer peer : List.copyOf(waitingPeers)) {
            Priority priority = Priority.of(peer);
            long dueNanos = concurrentDials.size() < priority.maxConcurrentDialCount
                    ? computeBackoffEnd(getHistory(peer), priority)
                    : nowNanos + CONCURRENCY_TIMEOUT_NANOS;
            if (dueNanos <= nowNanos) {
                startDial(peer, nowNanos);
            } else {
                earliestNanos = Math.min(earliestNanos, dueNanos);
            }
        }
        scheduleScan(earliestNanos);
    }

    private void startDial(Peer peer, long nowNanos) {
        waitingPeers.remove(peer);
        DialHistory history = getHistory(peer);
        history.attemptCount = Math.min(history.attemptCount + 1, MAX_BACKOFF_ATTEMPT);
        history.lastAttemptNanos = nowNanos;
        history.inProgress = true;
        if (!peer.isInSite()) {
            concurrentDials.add(history);
        }
        dialer.accept(peer);
    }

    private static long computeBackoffEnd(DialHistory history, Priority priority) {
        if (history.attemptCount == 0) {
            return 0;
        }
        return history.lastAttemptNanos + (priority.maxBackoffNanos >> (MAX_BACKOFF_ATTEMPT - history.attemptCount));
    }

    private boolean needsDial(Peer peer) {
        return !peer.isConnected()
                && (peer.hasQueuedFrames() || keptPeers.contains(peer))
                && !getHistory(peer).inProgress;
    }

    private DialHistory getHistory(Peer peer) {
        return histories.computeIfAbsent(peer, _ -> new DialHistory());
    }
}
