package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.WitnessReply;
import io.edgebid.core.proto.WitnessRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * Grants site leases in an origin's absence, for any generation that this site has not durably revoked. A site that has started
 * again may have lost a revocation with its disks. So it grants only to a host that quotes the nonce of its current group of
 * voters, which the host gets from an origin that has heard that group and has not revoked.
 */
public final class Witness {
    private record SitePair(String origin, String host) {
        static SitePair of(LeaseId lease) {
            return new SitePair(lease.getOrigin(), lease.getHost());
        }
    }

    private final LeaderContext context;
    private final LeaseExtensions extensions;
    private final Map<SitePair, Long> grantNanos = new HashMap<>();

    public Witness(LeaderContext context) {
        this.context = context;
        this.extensions = new LeaseExtensions(context);
    }

    public void handleLeaseRequest(Peer host, LeaseRequest request) {
        LeaseId lease = request.getLease();
        if (!lease.getHost().equals(host.getId())
                || !context.getDirectory().containsSite(lease.getOrigin())
                || context.getLedger().isRevoked(lease)
                || mayHaveLostRevocation(request)) {
            return;
        }
        grantNanos.put(SitePair.of(lease), context.getNowNanos());
        context.requireLeadership();
        context.send(
                host.getId(),
                SiteMessage.newBuilder()
                        .setLeaseGrant(LeaseGrant.newBuilder().setLease(lease).setStart(host.getLatestTime())));
    }

    /** While one of the three sites has a ledger format before 5 there is no nonce, and only a known loss counts. */
    private boolean mayHaveLostRevocation(LeaseRequest request) {
        Ledger ledger = context.getLedger();
        return (request.hasWitnessNonce() && request.getWitnessNonce() != ledger.getGroupNonce())
                || (request.getWitnessNonce() == 0 && ledger.getHistoryId() != 0);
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
        // An earlier leader may have granted until this term began.
        long lastGrantNanos = grantNanos.getOrDefault(SitePair.of(lease), context.getStartNanos());
        WitnessReply.Builder reply = WitnessReply.newBuilder().setCityExtensionNanos(extensions.getCityMaxNanos());
        if (request.hasSiteIdsDigest()
                && request.getSiteIdsDigest() != context.getDirectory().computeSiteIdsDigest()) {
            context.getDirectory().getSites().forEach(site -> reply.addSiteIds(site.id()));
        }
        context.send(
                origin,
                SiteMessage.newBuilder()
                        .setWitnessReply(reply.setLease(lease)
                                .setSilenceNanos(context.getObservedAge(lastGrantNanos))
                                .setRevoked(context.getLedger().isRevoked(lease))
                                .setRemainingNanos(Math.max(
                                        0, Timing.addDrift(Timing.SITE_LEASE) - context.getAge(lastGrantNanos)))));
    }
}
