package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ReservationOrBuilder;

/** The site lease that an execution needs in order to start. */
final class SiteLeases {
    /** An execution with less of its site lease left would only stop again. */
    private static final long MIN_REMAINDER = Timing.fromMillis(500);

    private SiteLeases() {}

    static boolean allowsStart(LeaderContext context, SiteLeaseHolder holder, ReservationOrBuilder reservation) {
        return context.isLocal(reservation.getOrigin())
                || holder.getExpiryNanos(holder.getLeaseId(reservation)) > context.getNowNanos() + MIN_REMAINDER;
    }
}
