package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import java.util.Collection;

/** Sums what the site gains when some tasks leave it. Forwarding its own task takes some of the uplink back. */
final class FreedResources {
    private final LeaderContext context;
    private final CapacityProjection projection;
    private Resources excluded;

    /** The sum leaves out {@code leaving}, although those tasks no longer keep a server's weights in use. */
    FreedResources(LeaderContext context, Collection<Reservation> leaving) {
        this.context = context;
        this.projection = new CapacityProjection(context.getLedger().getCapacity()).removeAll(leaving);
        this.excluded = projection.getFreed();
    }

    /** Returns the task's own resources and its share of its server's weights, by which tasks can be compared. */
    static Resources estimateShare(LeaderContext context, Reservation reservation) {
        long weightsMib = context.getLedger()
                .getCapacity()
                .getDeviceUsage(reservation.getMachine())
                .computeWeightsShareMib(reservation);
        return Resources.of(reservation)
                .plus(new Resources(0, weightsMib, 0))
                .minus(computeForwarding(context, reservation));
    }

    Resources getTotal() {
        return projection.getFreed().minus(excluded);
    }

    void add(Reservation reservation) {
        projection.remove(reservation);
        excluded = excluded.plus(computeForwarding(context, reservation));
    }

    FreedResources addAll(Collection<Reservation> reservations) {
        reservations.forEach(this::add);
        return this;
    }

    void remove(Reservation reservation) {
        projection.restore(reservation);
        excluded = excluded.minus(computeForwarding(context, reservation));
    }

    private static Resources computeForwarding(LeaderContext context, Reservation reservation) {
        TaskSpec spec = reservation.getSpec();
        return context.isLocal(reservation.getOrigin())
                ? new Resources(0, 0, Math.min(spec.getUplinkMbps(), spec.getForwardingMbps()))
                : Resources.ZERO;
    }
}
