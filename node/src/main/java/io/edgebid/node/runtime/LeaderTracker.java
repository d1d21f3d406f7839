package io.edgebid.node.runtime;

import io.edgebid.core.forwarding.LeaderClock;
import io.edgebid.core.model.NodeId;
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

    private final Network network;
    private final Runnable onLeaderChanged;
    private final LeaderClock clock = new LeaderClock();
    private @Nullable NodeId leader;
    private LeaderNotice latestNotice = LeaderNotice.getDefaultInstance();
    private LeaderNotice latestSummary = LeaderNotice.getDefaultInstance();
    private List<NodeId> connectedNodes = List.of();
    private long noticeNanos = Timing.NEVER;
    private long workerStoppingNanos = Timing.NEVER;

    LeaderTracker(Network network, Runnable onLeaderChanged) {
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

    /** Returns whether the latest notice has arrived after {@code timeNanos}, and says that no worker needs the voters. */
    boolean isQuorumReleasedSince(long timeNanos) {
        return noticeNanos > timeNanos && !latestNotice.getWorkerStopping();
    }

    /** {@code voter} says whether this node is one. */
    void handleNotice(NodeId sender, LeaderNotice notice, boolean voter, long arrivalNanos, long nowNanos) {
        if (notice.getTerm() < latestNotice.getTerm() && nowNanos - noticeNanos < NOTICE_RETENTION) {
            return;
        }
        boolean leaderChanged = notice.getTerm() != latestNotice.getTerm();
        // The first notice of a leader that is new, or was paused, precedes its workers' reports.
        if (notice.getWorkerStopping() || latestNotice.getWorkerStopping()) {
            workerStoppingNanos = nowNanos;
        }
        noticeNanos = nowNanos;
        latestNotice = notice;
        clock.recordNotice(notice, arrivalNanos);
        leader = sender;
        if (leaderChanged) {
            onLeaderChanged.run();
        }
        if (notice.getPeersCount() > 0 || !voter) {
            latestSummary = notice;
            connectToPeers(notice.getPeersList());
        }
    }

    /** Every voter connects to every voter of its site's peers, so that no failover waits for a handshake. */
    private void connectToPeers(List<PeerSummary> peers) {
        List<NodeId> nodes = new ArrayList<>();
        for (PeerSummary peer : peers) {
            if (peer.getCandidate()) {
                peer.getVotersList().forEach(voter -> nodes.add(new NodeId(peer.getSite(), voter)));
            }
        }
        if (!nodes.equals(connectedNodes)) {
            connectedNodes = nodes;
            network.keepConnected(nodes);
        }
    }
}
