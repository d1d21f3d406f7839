package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.model.Replies;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Reservation;
import java.util.Comparator;
import java.util.List;

/**
 * Moves all tasks off each node that has got SIGTERM, as a drain does but all at once. The node stops those that are
 * left when no more can move, or at its own deadline.
 */
public final class Evacuator {
    private final LeaderContext context;
    private final WorkerLeases workers;
    private final Evictions evictions;
    private final Drainer drainer;
    private List<Integer> evacuatingNodes = List.of();

    public Evacuator(LeaderContext context, WorkerLeases workers, Evictions evictions, Drainer drainer) {
        this.context = context;
        this.workers = workers;
        this.evictions = evictions;
        this.drainer = drainer;
    }

    /** Runs {@code afterEach} after each move that it starts. */
    public void tick(Runnable afterEach) {
        List<Integer> nodes = workers.getShutdowns().listEvacuatingNodes();
        if (!evacuatingNodes.containsAll(nodes)) {
            // The refusals of an earlier drain say nothing about this moment.
            evictions.clearFailures(MoveCause.MOVE_CAUSE_DRAIN);
        }
        evacuatingNodes = nodes;
        for (int node : nodes) {
            // A whole site stops at once, so that its shutdown is quick.
            if (!workers.getShutdowns().isAnyRemaining() || !moveTasks(node, afterEach)) {
                workers.endEvacuation(node);
            }
        }
    }

    /** Returns whether a task of the node is moving, or still may. */
    private boolean moveTasks(int node, Runnable afterEach) {
        List<Reservation> movable = context.getLedger()
                .getReservations()
                .streamHosted(
                        machine -> context.getSite().machines().get(machine).node() == node)
                .filter(reservation -> reservation.getExecutionId() != 0 && !isBlocked(reservation))
                .sorted(Comparator.comparing(Reservation::getSpec, Demand.URGENCY_ORDER))
                .toList();
        for (Reservation reservation : movable) {
            if (evictions.isEvictable(reservation, MoveCause.MOVE_CAUSE_DRAIN) && drainer.startMove(reservation)) {
                afterEach.run();
            }
        }
        return !movable.isEmpty();
    }

    private boolean isBlocked(Reservation reservation) {
        RefusalReason reason = evictions.findFailure(reservation, MoveCause.MOVE_CAUSE_DRAIN);
        return reason != null && !Replies.isTransient(reason) && !evictions.isOpen(reservation);
    }
}
