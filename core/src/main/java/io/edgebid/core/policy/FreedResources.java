package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.FreedWeights;
import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import java.util.Collection;

/** Sums what the site gains when some tasks leave. A server's weights count only once all of its tasks do. */
final class FreedResources {
    private final LeaderContext context;
    private final FreedWeights weights;
    private final long earlierWeightsMib;
    private Resources taskResources = Resources.ZERO;

    /** The sum leaves out {@code leaving}, although those tasks no longer keep a server's weights in use. */
    FreedResources(LeaderContext context, Collection<Reservation> leaving) {
        this.context = context;
        this.weights = new FreedWeights(context.getLedger().getCapacity());
        leaving.forEach(weights::add);
        this.earlierWeightsMib = weights.getTotalMib();
    }

    /** Returns the task's own resources and its share of its server's weights, by which tasks can be compared. */
    static Resources estimateShare(LeaderContext context, Reservation reservation) {
        long weightsMib = FreedWeights.computeShareMib(context.getLedger().getCapacity(), reservation);
        return computeTaskResources(context, reservation).plus(new Resources(0, weightsMib, 0));
    }

    Resources getTotal() {
        return taskResources.plus(new Resources(0, weights.getTotalMib() - earlierWeightsMib, 0));
    }

    void add(Reservation reservation) {
        weights.add(reservation);
        taskResources = taskResources.plus(computeTaskResources(context, reservation));
    }

    FreedResources addAll(Collection<Reservation> reservations) {
        reservations.forEach(this::add);
        return this;
    }

    void remove(Reservation reservation) {
        weights.remove(reservation);
        taskResources = taskResources.minus(computeTaskResources(context, reservation));
    }

    /** Forwarding its own task takes some of the site's uplink back. */
    private static Resources computeTaskResources(LeaderContext context, Reservation reservation) {
        TaskSpec spec = reservation.getSpec();
        return context.isLocal(reservation.getOrigin())
                ? Resources.of(reservation).getExcessOver(new Resources(0, 0, spec.getForwardingMbps()))
                : Resources.of(reservation);
    }
}
