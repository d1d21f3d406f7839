package io.edgebid.core.failover;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LeaderTime;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.SiteMessage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Spares a confirm the proof of its sender's leadership. A deposed leader may still have the authority lease, so a site lease must
 * start before such a proof. A confirm that repeats the start of a proven grant extends no lease. To a successor it is only a delayed
 * message, since its sender hears no host that the successor has fenced.
 */
final class ProvenGrants {
    private final Map<String, LeaderTime> startsByHost = new HashMap<>();

    /** Call it once a quorum has confirmed the leadership behind {@code message}. */
    void recordGrant(String host, SiteMessage message) {
        LeaseGrant grant = message.hasConfirm() ? message.getConfirm().getLease() : message.getLeaseGrant();
        if (grant.hasStart()) {
            startsByHost.put(host, grant.getStart());
        }
    }

    /** Returns null unless {@code message} is a confirm, and its lease would be no older than one that is due for renewal. */
    @Nullable
    SiteMessage backdateConfirm(String host, SiteMessage message) {
        LeaderTime proven = startsByHost.get(host);
        LeaderTime start = message.getConfirm().getLease().getStart();
        if (!message.hasConfirm()
                || proven == null
                || proven.getTerm() != start.getTerm()
                || start.getNanos() - proven.getNanos() >= Timing.SITE_LEASE_RENEWAL_INTERVAL) {
            return null;
        }
        SiteMessage.Builder backdated = message.toBuilder();
        backdated.getConfirmBuilder().getLeaseBuilder().setStart(proven);
        return backdated.build();
    }
}
