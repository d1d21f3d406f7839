package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.WitnessReply;
import io.edgebid.core.proto.WitnessRequest;
import io.edgebid.core.proto.WitnessedLease;
import java.util.HashMap;
import java.util.Map;

/**
 * Grants site leases in an origin's absence, for any generation that this site has not durably revoked. A site that has lost
 * entries may have forgotten a revocation, so it grants only what the origin has confirmed since.
 */
public final class Witness {
    private record SitePair(String origin, String host) {
        static SitePair of(LeaseId lease) {
            return new SitePair(lease.getOrigin(), lease.getHost());
        }
    }

    private final LeaderContext context;
    private final Map<SitePair, Long> grantNanos = new HashMap<>();

    public Witness(LeaderContext context) {
        this.context = context;
    }

    public void handleLeaseRequest(Peer host, LeaseId lease) {
        if (!lease.getHost().equals(host.getId())
                || !context.getDirectory().containsSite(lease.getOrigin())
                || context.getLedger().isRevoked(lease)
                || context.getLedger().getWitnessedHistoryId(lease)
                        != context.getLedger().getHistoryId()) {
            return;
        }
        grantNanos.put(SitePair.of(lease), context.getNowNanos());
        context.requireLeadership();
        context.send(
                host.getId(),
                SiteMessage.newBuilder()
                        .setLeaseGrant(LeaseGrant.newBuilder().setLease(lease).setStart(host.getLatestTime())));
    }

    public void handleWitnessRequest(String origin, WitnessRequest request) {
        LeaseId lease = request.getLease();
        // The host may have left the directory, while its origin still waits for the revocation.
        if (!lease.getOrigin().equals(origin)) {
            return;
        }
        if (request.getRevoke() && !context.getLedger().isRevoked(lease)) {
            context.write(LedgerRecord.newBuilder().setPutRevocation(lease));
        }
        if (request.getHistoryId() == context.getLedger().getHistoryId()
                && request.getHistoryId() != context.getLedger().getWitnessedHistoryId(lease)
                && context.getLedger().hasFormat(Formats.RELEASE_0_5)) {
            context.write(LedgerRecord.newBuilder()
                    .setPutWitnessedLease(
                            WitnessedLease.newBuilder().setLease(lease).setHistoryId(request.getHistoryId())));
        }
        // An earlier leader may have granted until this term began.
        long lastGrantNanos = grantNanos.getOrDefault(SitePair.of(lease), context.getStartNanos());
        context.send(
                origin,
                SiteMessage.newBuilder()
                        .setWitnessReply(WitnessReply.newBuilder()
                                .setLease(lease)
                                .setSilenceNanos(context.getObservedAge(lastGrantNanos))
                                .setHistoryId(context.getLedger().getWitnessedHistoryId(lease))
                                .setRevoked(context.getLedger().isRevoked(lease))
                                .setRemainingNanos(Math.max(
                                        0, Timing.addDrift(Timing.SITE_LEASE) - context.getAge(lastGrantNanos)))));
    }
}
