package io.edgebid.node.runtime;

import io.edgebid.core.forwarding.LeaderClock;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LeaderNotice;
import io.edgebid.core.proto.PeerSummary;
import io.edgebid.node.platform.Network;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node knows from the notices of its site's leaders. */
final class LeaderTracker {
    /** A live leader sends notices more often. After this a lower term is accepted, so a wrong one does not last. */
    private static final long NOTICE_RETENTION = Timing.fromMillis(3000);

    private final NodeId self;
    private final Network network;
    private final Runnable onLeaderChanged;
    private final LeaderClock clock = new LeaderClock();
    private @Nullable NodeId leader;
    private LeaderNotice latestNotice = LeaderNotice.getDefaultInstance();
    private LeaderNotice latestSummary = LeaderNotice.getDefaultInstance();
    private List<NodeId> connectedNodes = List.of();
    private long releaseNoticeNanos = Timing.NEVER;
    private long noticeNanos = Timing.NEVER;
    private long workerStoppingNanos = Timing.NEVER;

    LeaderTracker(NodeId self, Network network, Runnable onLeaderChanged) {
        this.self = self;
        this.network = network;
        this.onLeaderChanged = onLeaderChanged;
    }

    @Nullable
    NodeId getLeader() {
        return leader;
    }

    LeaderClock getClock() {
        return clock;
    }

    boolean isLeaderReady() {
        return latestNotice.getReady();
    }

    boolean extendsLeases() {
        return latestNotice.getExtendsLeases();
    }

    boolean isReconciling() {
        return latestNotice.getReconciling();
    }

    /** Returns the last notice with peer summaries, from which a new leader starts. */
    LeaderNotice getLatestSummary() {
        return latestSummary;
    }

    /** Returns when a leader last said that a worker of the site is shutting down. */
    long getWorkerStoppingNanos() {
        return workerStoppingNanos;
    }

    /** Returns whether a notice after {@code timeNanos} has said that no worker needs the voters, and none has revoked that. */
    boolean isQuorumReleasedSince(long timeNanos) {
        return releaseNoticeNanos > timeNanos;
    }

    /** {@code voterCount} is that of this node's group, or 0 if it is no voter. */
    void handleNotice(NodeId sender, LeaderNotice notice, int voterCount, long arrivalNanos, long nowNanos) {
        if (notice.getTerm() < latestNotice.getTerm() && nowNanos - noticeNanos < NOTICE_RETENTION) {
            return;
        }
        boolean leaderChanged = notice.getTerm() != latestNotice.getTerm();
        // The first notice of a leader that is new, or was paused, precedes its workers' reports.
        if (notice.getWorkerStopping() || latestNotice.getWorkerStopping()) {
            workerStoppingNanos = nowNanos;
        }
        if (notice.getWorkerStopping()) {
            releaseNoticeNanos = Timing.NEVER;
        } else if (!leaderChanged) {
            releaseNoticeNanos = nowNanos;
        }
        noticeNanos = nowNanos;
        latestNotice = notice;
        clock.recordNotice(notice, arrivalNanos);
        leader = sender;
        if (leaderChanged) {
            onLeaderChanged.run();
        }
        if (notice.getPeersCount() > 0 || voterCount == 0) {
            latestSummary = notice;
            connectToPeers(notice.getPeersList(), voterCount);
        }
    }

    /**
     * Connects each of two sites' leaders to every voter of the other, so that no failover waits for a handshake. Followers connect
     * to each other, for two failovers at once, only between groups of three: two groups of six would need 36 connections, not 11.
     */
    private void connectToPeers(List<PeerSummary> peers, int voterCount) {
        List<NodeId> nodes = new ArrayList<>();
        for (PeerSummary peer : peers) {
            if (peer.getCandidate()) {
                boolean toAll =
                        self.equals(leader) || Math.max(voterCount, peer.getVotersCount()) <= Site.MIN_VOTER_COUNT;
                (toAll ? peer.getVotersList() : List.of(peer.getLeader()))
                        .forEach(node -> nodes.add(new NodeId(peer.getSite(), node)));
            }
        }
        if (!nodes.equals(connectedNodes)) {
            connectedNodes = nodes;
            network.keepConnected(nodes);
        }
    }
}
