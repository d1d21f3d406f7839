package io.edgebid.node.replication;

import io.edgebid.core.model.Timing;
import io.edgebid.node.proto.PeerStatus;

/**
 * Moves the leadership away from a voter that has its quorum, but no link to another node of the site. That node would lose
 * its worker lease, and with it its tasks. So it tells the followers that it still reaches, and they ask to lead.
 */
final class LeaderReachability {
    private final LocalNode local;
    private final StatusTable peers;
    private int probedLeader = -1;
    private long probeStartNanos;
    private long firstTransferRequestNanos;
    private long transferRequestNanos = Timing.NEVER;
    private long probeNanos = Timing.NEVER;

    LeaderReachability(LocalNode local, StatusTable peers) {
        this.local = local;
        this.peers = peers;
    }

    /** Probes the voters, and reports {@code leader} to the others once it has left several probes unanswered. */
    void probeLeader(int leader) {
        long nowNanos = local.getLoop().nanoTime();
        boolean answered = peers.findPeer(leader)
                .filter(peer -> peer.receivedNanos() >= probeStartNanos)
                .isPresent();
        if (answered || leader != probedLeader || nowNanos - probeNanos > Timing.LEADER_CHANGE_TIMEOUT) {
            probeStartNanos = nowNanos;
        }
        probedLeader = leader;
        probeNanos = nowNanos;
        boolean unreachable = nowNanos - probeStartNanos >= Timing.LEADER_CHANGE_TIMEOUT;
        peers.expireStatuses();
        for (int voter : local.getVoters()) {
            // A report counts only if it names the voter's incarnation, which shows that their link works both ways.
            local.sendStatus(
                    peers.getEndpoint(voter),
                    unreachable && voter != leader
                            ? PeerStatus.Request.REPORT_UNREACHABLE_LEADER
                            : PeerStatus.Request.PROBE);
        }
    }

    /** A leader that stalls answers probes late, so it hands over only if the requests outlast its stalls. */
    void handleTransferRequest(int follower) {
        long nowNanos = local.getLoop().nanoTime();
        if (nowNanos - transferRequestNanos > Timing.LEADER_CHANGE_TIMEOUT) {
            firstTransferRequestNanos = nowNanos;
        }
        transferRequestNanos = nowNanos;
        RaftMember member = local.getMember();
        if (member != null
                && nowNanos - firstTransferRequestNanos >= member.getScheduler().getStallAllowanceNanos()) {
            member.offerLeadership(follower);
        }
    }

    void handleReport() {
        RaftMember member = local.getMember();
        if (member != null && member.hasLeader() && member.getState().leader() instanceof Endpoint leader) {
            local.sendStatus(leader, PeerStatus.Request.TRANSFER_LEADERSHIP);
        }
    }
}
