package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ReservationOrBuilder;

/** The site lease that an execution needs in order to start. */
final class SiteLeases {

    private SiteLeases() {}

    static boolean allowsStart(LeaderContext context, SiteLeaseHolder holder, ReservationOrBuilder reservation) {
        // With less left, the execution would stop before a heartbeat could bring its worker a renewal.
        return context.isLocal(reservation.getOrigin())
                || holder.getExpiryNanos(holder.getLeaseId(reservation))
                        > context.getNowNanos() + Timing.WORKER_HEARTBEAT_INTERVAL;
    }
}
