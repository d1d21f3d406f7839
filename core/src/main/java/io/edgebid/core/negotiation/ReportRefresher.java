package io.edgebid.core.negotiation;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Probe;
import io.edgebid.core.proto.SiteMessage;
import java.util.HashMap;
import java.util.Map;

/** Keeps a client's request from being refused for lack of capacity by load reports that are older than it. */
final class ReportRefresher {
    private final LeaderContext context;
    private final PeerTable peers;
    private final Map<Peer, Long> requestNanosByPeer = new HashMap<>();

    ReportRefresher(LeaderContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
    }

    /**
     * Requests the reports that have ruled out sites without an announcement, and returns whether any is awaited. All
     * negotiations share a site's request, which is sent at most once per {@link Timing#REPLY_TIMEOUT}.
     */
    boolean refreshReports(Negotiation negotiation) {
        // A client waits for these, and any other move is tried again.
        boolean requested = switch (negotiation.demand.cause()) {
            case MOVE_CAUSE_SUBMISSION, MOVE_CAUSE_OFFLOAD, MOVE_CAUSE_UPDATE -> true;
            default -> false;
        };
        // A site that does not reply must not turn the refusal into a missed deadline.
        if (!requested || context.getNowNanos() >= negotiation.demand.deadlineNanos() - Timing.HANDOVER_BUDGET) {
            return false;
        }
        boolean awaited = false;
        for (Peer peer : peers.getCandidates()) {
            if (peer.getLoad().getReportNanos() < negotiation.startNanos && mayHaveRoom(negotiation, peer)) {
                awaited = true;
                requestReport(peer);
            }
        }
        return awaited;
    }

    private boolean mayHaveRoom(Negotiation negotiation, Peer peer) {
        return negotiation.allowsSite(peer)
                && negotiation.isWithinLimit(peer)
                && !negotiation.offers.containsKey(peer)
                && peer.getLoad().fitsDeclared(negotiation.resources)
                && !peers.isSilent(peer);
    }

    private void requestReport(Peer peer) {
        if (context.getAge(requestNanosByPeer.getOrDefault(peer, Timing.NEVER)) >= Timing.REPLY_TIMEOUT) {
            requestNanosByPeer.put(peer, context.getNowNanos());
            context.sendImmediately(
                    peer.getId(),
                    SiteMessage.newBuilder().setProbe(Probe.newBuilder().setReportRequested(true)));
        }
    }
}
