package io.edgebid.node.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.edgebid.node.platform.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Decides when to dial each unconnected peer. It limits concurrent dials rather than their rate, so that dialing slows
 * down by itself when processors are busy and handshakes do not delay Raft heartbeats (journal/transport.md).
 */
final class DialScheduler {
    // How long each phase of a dial counts as concurrent, so that unreachable or paused peers cannot block the others.
    private static final long CONNECT_PERMIT_NANOS = MILLISECONDS.toNanos(50);
    private static final long HANDSHAKE_PERMIT_NANOS = MILLISECONDS.toNanos(1000);
    /** A shorter-lived connection counts as a failure: in TLS 1.3 a client is rejected after its handshake ends. */
    private static final long STABLE_CONNECTION_NANOS = MILLISECONDS.toNanos(2000);

    /** Background dials wait this many times the duration of the previous dial. */
    private static final int BACKGROUND_PAUSE_FACTOR = 5;

    private static final long MAX_BACKGROUND_PAUSE_NANOS = MILLISECONDS.toNanos(500);

    /**
     * All followers of the city dial a site's new leader, so each delays a background dial by up to this much for each site
     * that it connects to. That leader then gets about 20 handshakes a second (journal/full-size-runs.md).
     */
    private static final long BACKGROUND_SPREAD_NANOS = MILLISECONDS.toNanos(250);

    private enum Priority {
        IN_SITE(25, 100, Integer.MAX_VALUE),
        /** Has not been connected since this node started. It dials this node when it starts (journal/full-size-runs.md). */
        ABSENT_IN_SITE(25, 1600, Integer.MAX_VALUE),
        FRAMES_QUEUED(62, 250, 4),
        BACKGROUND(1250, 5000, 1);

        /** The backoff doubles with each attempt, up to its maximum. */
        final long minBackoffNanos;

        final long maxBackoffNanos;
        final int maxConcurrentDialCount;

        Priority(long minBackoffMillis, long maxBackoffMillis, int maxConcurrentDialCount) {
            this.minBackoffNanos = MILLISECONDS.toNanos(minBackoffMillis);
            this.maxBackoffNanos = MILLISECONDS.toNanos(maxBackoffMillis);
            this.maxConcurrentDialCount = maxConcurrentDialCount;
        }

        static Priority of(PeerLink peer, DialHistory history) {
            if (peer.isInSite()) {
                return history.wasConnected ? IN_SITE : ABSENT_IN_SITE;
            }
            return peer.hasQueuedFrames() ? FRAMES_QUEUED : BACKGROUND;
        }
    }

    private static final class DialHistory {
        int attemptCount;
        long lastAttemptNanos;
        /** Random, or all peers of a restarted node would dial it at the same moment. */
        double backoffFraction;

        long earliestBackgroundNanos = Long.MIN_VALUE;
        boolean inProgress;
        boolean wasConnected;
    }

    private final EventLoop loop;
    private final Consumer<PeerLink> dialer;
    private final Map<PeerLink, DialHistory> histories = new HashMap<>();
    private final Map<PeerLink, Long> permitExpiryNanos = new HashMap<>();
    /** Least recently dialed first. */
    private final Set<PeerLink> waitingPeers = new LinkedHashSet<>();

    private volatile Set<PeerLink> keptPeers = Set.of();
    private long backgroundResumeNanos;
    private long nextScanNanos = Long.MAX_VALUE;

    /** {@code dialer} starts a dial, whose end must be reported to {@link #onDialEnded}. */
    DialScheduler(EventLoop loop, Consumer<PeerLink> dialer) {
        this.loop = loop;
        this.dialer = dialer;
    }

    Set<PeerLink> getKeptPeers() {
        return keptPeers;
    }

    void setKeptPeers(Collection<PeerLink> peers) {
        Set<String> keptSites =
                keptPeers.stream().map(peer -> peer.getId().site()).collect(Collectors.toSet());
        long spreadNanos = BACKGROUND_SPREAD_NANOS
                * peers.stream().map(peer -> peer.getId().site()).distinct().count();
        for (PeerLink peer : peers) {
            if (!keptPeers.contains(peer) && keptSites.contains(peer.getId().site())) {
                getHistory(peer).earliestBackgroundNanos =
                        loop.nanoTime() + ThreadLocalRandom.current().nextLong(spreadNanos);
            }
        }
        keptPeers = Set.copyOf(peers);
        // In directory order, all nodes of a city would dial the same node at the same time.
        List<PeerLink> shuffled = new ArrayList<>(peers);
        Collections.shuffle(shuffled);
        shuffled.forEach(this::requestDial);
    }

    /** Dials {@code peer} when its backoff and priority allow, if it still needs a connection then. */
    void requestDial(PeerLink peer) {
        if (needsDial(peer)) {
            waitingPeers.add(peer);
            scheduleScan(loop.nanoTime());
        }
    }

    void onHandshakeStarted(PeerLink peer) {
        holdPermit(peer, HANDSHAKE_PERMIT_NANOS);
    }

    void onDialEnded(PeerLink peer) {
        DialHistory history = getHistory(peer);
        history.inProgress = false;
        if (permitExpiryNanos.remove(peer) != null) {
            long nowNanos = loop.nanoTime();
            long pauseNanos = BACKGROUND_PAUSE_FACTOR * (nowNanos - history.lastAttemptNanos);
            backgroundResumeNanos = nowNanos + Math.min(pauseNanos, MAX_BACKGROUND_PAUSE_NANOS);
            scheduleScan(nowNanos);
        }
        requestDial(peer);
    }

    void onDisconnected(PeerLink peer) {
        DialHistory history = getHistory(peer);
        history.wasConnected = true;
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
        permitExpiryNanos.values().removeIf(expiryNanos -> expiryNanos <= nowNanos);
        long earliestNanos = Long.MAX_VALUE;
        for (PeerLink peer : List.copyOf(waitingPeers)) {
            long dueNanos = computeDueTime(peer, nowNanos);
            if (dueNanos <= nowNanos) {
                dialIfNeeded(peer, nowNanos);
            } else {
                earliestNanos = Math.min(earliestNanos, dueNanos);
            }
        }
        scheduleScan(earliestNanos);
    }

    private void dialIfNeeded(PeerLink peer, long nowNanos) {
        waitingPeers.remove(peer);
        if (!needsDial(peer)) {
            return;
        }
        DialHistory history = getHistory(peer);
        history.attemptCount = Math.min(history.attemptCount + 1, Short.SIZE);
        history.lastAttemptNanos = nowNanos;
        history.backoffFraction = ThreadLocalRandom.current().nextDouble(0.25, 1);
        history.inProgress = true;
        holdPermit(peer, CONNECT_PERMIT_NANOS);
        dialer.accept(peer);
    }

    private void holdPermit(PeerLink peer, long durationNanos) {
        if (!peer.isInSite()) {
            permitExpiryNanos.put(peer, loop.nanoTime() + durationNanos);
        }
    }

    private long computeDueTime(PeerLink peer, long nowNanos) {
        DialHistory history = getHistory(peer);
        Priority priority = Priority.of(peer, history);
        if (permitExpiryNanos.size() >= priority.maxConcurrentDialCount) {
            return nowNanos + CONNECT_PERMIT_NANOS;
        }
        long backoffNanos = history.attemptCount == 0
                ? 0
                : Math.min(priority.maxBackoffNanos, priority.minBackoffNanos << (history.attemptCount - 1));
        long dueNanos = history.lastAttemptNanos + (long) (backoffNanos * history.backoffFraction);
        return priority == Priority.BACKGROUND
                ? Math.max(dueNanos, Math.max(history.earliestBackgroundNanos, backgroundResumeNanos))
                : dueNanos;
    }

    private boolean needsDial(PeerLink peer) {
        return !peer.isConnected()
                && (peer.hasQueuedFrames() || keptPeers.contains(peer))
                && !getHistory(peer).inProgress;
    }

    private DialHistory getHistory(PeerLink peer) {
        return histories.computeIfAbsent(peer, _ -> new DialHistory());
    }
}
