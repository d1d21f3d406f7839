package io.edgebid.core.policy;

import io.edgebid.core.cache.ModelTable;
import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import java.util.List;

/** Moves the tasks by which a model server exceeds the limit that its measured load gives: within the site if it can. */
public final class LoadShedder {
    private static final MoveCause CAUSE = MoveCause.MOVE_CAUSE_WATERMARK;

    private final LeaderContext context;
    private final ModelTable models;
    private final Evictions evictions;
    private final ExecutionSupervisor supervisor;
    private final ScanBudget scanBudget = new ScanBudget();

    public LoadShedder(LeaderContext context, ModelTable models, Evictions evictions, ExecutionSupervisor supervisor) {
        this.context = context;
        this.models = models;
        this.evictions = evictions;
        this.supervisor = supervisor;
    }

    /** Runs {@code afterEach} after each move that it starts. */
    public void tick(Runnable afterEach) {
        List<ModelTable.TaskLimit> limits = models.listExceededLimits();
        if (!limits.isEmpty() && scanBudget.tryScanReservations(context)) {
            limits.forEach(limit -> shedTasks(limit, afterEach));
        }
    }

    private void shedTasks(ModelTable.TaskLimit limit, Runnable afterEach) {
        List<Reservation> staying = context.getLedger().getReservations().listHostedOnMachine(limit.machine()).stream()
                .filter(reservation -> limit.appliesTo(reservation)
                        && ReservationTable.isCommitment(reservation)
                        && !evictions.isOpen(reservation)
                        && !evictions.isLeaving(reservation)
                        && !supervisor.isRelocating(reservation))
                .toList();
        int excessCount = staying.size() - limit.taskCount();
        if (excessCount <= 0) {
            return;
        }
        List<Reservation> running = staying.stream()
                .filter(reservation -> reservation.getExecutionId() != 0)
                .toList();
        for (Reservation reservation :
                evictions.startChoice(List.of(), EvictionChoice.Cost.IGNORED).rank(running, Resources.ZERO)) {
            if (excessCount > 0 && startMove(reservation)) {
                excessCount--;
                afterEach.run();
            }
        }
    }

    private boolean startMove(Reservation reservation) {
        if (supervisor.relocate(reservation, CAUSE)) {
            return true;
        }
        boolean evictable = evictions.canStartBackground() && evictions.isEvictable(reservation, CAUSE);
        if (evictable) {
            evictions.evict(reservation, CAUSE);
        }
        return evictable;
    }
}
