package io.edgebid.core.policy;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.proto.BlockedTaskView;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainState;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Reservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** Empties the machines, or the site, that an operator has marked. A task that fits nowhere else keeps running. */
public final class Drainer {
    private static final int MAX_LISTED_TASK_COUNT = 1000;

    private final LeaderContext context;
    private final Evictions evictions;
    private final ExecutionSupervisor supervisor;
    private final Capacity capacity;
    private final ReservationTable reservations;
    private final ScanBudget scanBudget = new ScanBudget();

    public Drainer(LeaderContext context, Evictions evictions, ExecutionSupervisor supervisor) {
        this.context = context;
        this.evictions = evictions;
        this.supervisor = supervisor;
        this.capacity = context.getLedger().getCapacity();
        this.reservations = context.getLedger().getReservations();
    }

    /** Starts or ends the drain if the request says so, and returns its progress. */
    public DrainView handleRequest(DrainRequest request) {
        if (request.hasDraining()) {
            context.write(LedgerRecord.newBuilder().setPutDrainState(applyRequest(request)));
        }
        boolean draining = request.hasMachine()
                ? capacity.isDraining(request.getMachine())
                : capacity.getDrainState().getSite();
        IntPredicate isIncluded = machine -> !request.hasMachine() || machine == request.getMachine();
        List<Reservation> remaining = listCommitted(isIncluded);
        long holdCount = reservations.listHolds().stream()
                .filter(hold -> isIncluded.test(hold.getMachine()))
                .count();
        List<BlockedTaskView> blocked = new ArrayList<>();
        for (Reservation reservation : remaining) {
            RefusalReason reason = evictions.findFailure(reservation, MoveCause.MOVE_CAUSE_DRAIN);
            if (reason != null && capacity.isDraining(reservation.getMachine())) {
                blocked.add(BlockedTaskView.newBuilder()
                        .setOrigin(reservation.getOrigin())
                        .setTaskId(reservation.getSpec().getId())
                        .setMachine(reservation.getMachine())
                        .setReason(reason)
                        .build());
            }
        }
        return DrainView.newBuilder()
                .setDraining(draining)
                .setRemainingTaskCount(remaining.size() + (int) holdCount)
                .setBlockedTaskCount(blocked.size())
                .addAllBlockedTasks(blocked.subList(0, Math.min(blocked.size(), MAX_LISTED_TASK_COUNT)))
                .build();
    }

    /** Moves each task to another machine of the site, or else asks its origin, and runs {@code afterEach} after each. */
    public void tick(Runnable afterEach) {
        if (capacity.getDrainState().equals(DrainState.getDefaultInstance())
                || !scanBudget.tryScanReservations(context)) {
            return;
        }
        List<Reservation> remaining = new ArrayList<>(listCommitted(capacity::isDraining));
        remaining.sort(Comparator.comparing(Reservation::getSpec, Demand.URGENCY_ORDER));
        for (Reservation reservation : remaining) {
            if (evictions.isEvictable(reservation, MoveCause.MOVE_CAUSE_DRAIN)) {
                if (!supervisor.relocate(reservation) && evictions.canStartBackground()) {
                    evictions.evict(reservation, MoveCause.MOVE_CAUSE_DRAIN);
                }
                afterEach.run();
            }
        }
    }

    private DrainState.Builder applyRequest(DrainRequest request) {
        DrainState.Builder state = capacity.getDrainState().toBuilder();
        if (!request.hasMachine()) {
            return state.setSite(request.getDraining());
        }
        Set<Integer> machines = new TreeSet<>(state.getMachinesList());
        if (request.getDraining()) {
            machines.add(request.getMachine());
        } else {
            machines.remove(request.getMachine());
        }
        return state.clearMachines().addAllMachines(machines);
    }

    private List<Reservation> listCommitted(IntPredicate isIncluded) {
        return reservations
                .streamHosted(isIncluded)
                .filter(ReservationTable::isCommitment)
                .toList();
    }
}
