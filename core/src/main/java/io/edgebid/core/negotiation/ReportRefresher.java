package io.edgebid.core.negotiation;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Probe;
import io.edgebid.core.proto.SiteMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps a client's request from being refused for lack of capacity by load reports that are older than it. */
final class ReportRefresher {
    /** Bounds an origin's requests to about 500 a second. */
    private static final long INTERVAL_PER_SITE = Timing.fromMillis(2);

    private final LeaderContext context;
    private final PeerTable peers;
    private final Map<Peer, Long> requestNanosByPeer = new HashMap<>();

    ReportRefresher(LeaderContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
    }

    /**
     * Requests the reports that have ruled out sites without an announcement, and returns whether any is awaited. All
     * negotiations share a site's request, so a task with few sites, which is the one to be refused first, waits least.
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
        List<Peer> sites = peers.getCandidates().stream()
                .filter(peer -> mayHaveRoom(negotiation, peer))
                .toList();
        long intervalNanos = Math.min(Timing.REPLY_TIMEOUT, sites.size() * INTERVAL_PER_SITE);
        boolean awaited = false;
        for (Peer peer : sites) {
            if (peer.getLoad().getReportNanos() < negotiation.startNanos) {
                awaited = true;
                requestReport(peer, Math.max(intervalNanos, peer.getRtt().getMedianNanos()));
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

    private void requestReport(Peer peer, long intervalNanos) {
        if (context.getAge(requestNanosByPeer.getOrDefault(peer, Timing.NEVER)) >= intervalNanos) {
            requestNanosByPeer.put(peer, context.getNowNanos());
            context.sendImmediately(
                    peer.getId(),
                    SiteMessage.newBuilder().setProbe(Probe.newBuilder().setReportRequested(true)));
        }
    }
}
