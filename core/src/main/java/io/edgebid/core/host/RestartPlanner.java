package io.edgebid.core.host;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.health.MachineSelector;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.ResourcesByMachine;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.ClaimTable;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.Eviction;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/** Decides where and when a confirmed task without an execution gets its next one. */
final class RestartPlanner {

    private final LeaderContext context;
    private final WorkerLeases workers;
    private final SiteLeaseHolder siteLeases;
    private final MachineSelector selector;
    private final ClaimTable claims;
    private final RestartBackoff backoff;
    /** The tasks whose origin was asked to move them since their last failure. */
    private final Set<Long> evictedHoldIds = new HashSet<>();

    RestartPlanner(
            LeaderContext context,
            WorkerLeases workers,
            SiteLeaseHolder siteLeases,
            MachineSelector selector,
            ClaimTable claims,
            RestartBackoff backoff) {
        this.context = context;
        this.workers = workers;
        this.siteLeases = siteLeases;
        this.selector = selector;
        this.claims = claims;
        this.backoff = backoff;
    }

    /** Gives the task an execution, on another machine if need be, or returns it if it cannot run here. It may also have to wait. */
    void assignExecution(Reservation.Builder reservation) {
        if (hasObsoleteEpoch(context, reservation)) {
            // A new epoch under which nothing starts would invalidate the state that the dead machine has saved.
            boolean resumable = !workers.isDead(reservation.getMachine())
                    || changeMachine(reservation, admitElsewhere(reservation, _ -> true));
            reservation.setState(
                    resumable
                            ? ReservationState.RESERVATION_STATE_SUSPENDED
                            : ReservationState.RESERVATION_STATE_RETURNED);
            return;
        }
        boolean fits = reassignOnMachine(reservation);
        // A first start stays where it was prepared.
        boolean starved = reservation.getStartCount() > 0
                && workers.getStarvedWorkers().containsMachine(reservation.getMachine());
        if (!fits || starved || !workers.isAvailable(reservation.getMachine())) {
            fits |= changeMachine(reservation, admitElsewhere(reservation, _ -> true));
        } else if (!backoff.isWaiting(reservation) && shouldLeave(reservation)) {
            // The move follows the backoff, so moving never makes a task restart sooner.
            leaveMachine(reservation);
        }
        if (!fits
                || workers.isDead(reservation.getMachine())
                // Its lease lasts until its slowest task has stopped.
                || workers.isLeaving(reservation.getMachine())
                // The site's own tasks wait here instead, since they may get no lease elsewhere while it is down.
                || (!context.isLocal(reservation.getOrigin())
                        && workers.getShutdowns().isLeaseLossImminent())
                || reservation.getStartCount() == FencingToken.MAX_START_COUNT) {
            reservation.setState(ReservationState.RESERVATION_STATE_RETURNED);
        } else if (workers.isAvailable(reservation.getMachine())
                && SiteLeases.allowsStart(context, siteLeases, reservation)
                && !backoff.isWaiting(reservation)) {
            evictedHoldIds.remove(reservation.getHoldId());
            reservation.setExecutionId(context.generateId()).setStartCount(reservation.getStartCount() + 1);
            if (reservation.getCheckpoint().hasStored()) {
                reservation.setCheckpoint(StateReferences.addHolder(
                        reservation.getCheckpoint(), context.getSite(), reservation.getMachine()));
            }
        }
    }

    /**
     * Returns whether lost entries may have used the reservation's next tokens, or released a guest. Its execution may run on, but another needs
     * a new epoch, under which the origin resumes a suspended task.
     */
    static boolean hasObsoleteEpoch(LeaderContext context, ReservationOrBuilder reservation) {
        return context.isLocal(reservation.getOrigin())
                ? reservation.getEpoch() <= context.getLedger().getTasks().getMinimumEpoch()
                : reservation.getGroupNonce() != context.getLedger().getGroupNonce();
    }

    /** Returns whether a new execution fits on the task's machine, and if so sets its devices there. */
    boolean reassignOnMachine(Reservation.Builder reservation) {
        return workers.getCapabilities().supportsTask(reservation.getMachine(), reservation.getSpec())
                && workers.getCapabilities().hasRoomToStart(reservation)
                && (!workers.isAvailable(reservation.getMachine())
                        || selector.getDevices().reassignDevices(reservation));
    }

    void handleEvictionRefusal(Reservation reservation) {
        if (evictedHoldIds.contains(reservation.getHoldId())) {
            backoff.endDelay(reservation);
        }
    }

    /** Finds room on another machine of this site that is not quarantined. */
    Admission admitElsewhere(ReservationOrBuilder reservation, IntPredicate isEligible) {
        return selectMachine(reservation, isEligible, /* lastResort= */ true);
    }

    /** Puts the task, or a hold for it, on the machine that {@link #admitElsewhere} has found. */
    Reservation.Builder assignMachine(Reservation.Builder reservation, int machine, FailureHistory failures) {
        return selector.getDevices().assignMachine(reservation, machine, failures);
    }

    private Admission selectMachine(ReservationOrBuilder reservation, IntPredicate isEligible, boolean lastResort) {
        // Only a drained task keeps running if it finds no machine, so only it yields to pending tasks.
        boolean drained = reservation.getExecutionId() != 0 && !workers.isLeaving(reservation.getMachine());
        TaskSpec spec = reservation.getSpec();
        ResourcesByMachine claimed = claims.sumClaims(
                spec.getPriority(), drained ? MoveCause.MOVE_CAUSE_DRAIN : MoveCause.MOVE_CAUSE_RECOVERY);
        boolean keepsLease = !workers.getShutdowns().isShutdownEndingQuorum();
        return selector.selectMachine(
                reservation.getOrigin(),
                Announcement.newBuilder()
                        .setSpec(RelocationHolds.toMachineDemand(reservation))
                        .setRunning(true)
                        .setCause(MoveCause.MOVE_CAUSE_RECOVERY)
                        .setLastResort(lastResort)
                        .setFailures(reservation.getFailures()),
                isEligible.and(machine -> keepsLease
                        && machine != reservation.getMachine()
                        && fitsSiteTotal(reservation, machine)
                        && (claimed.getOnMachine(machine).isZero()
                                || selector.fitsBesideClaims(machine, spec, claimed))));
    }

    /** A move may add a server's weights to the site, whose total is tighter than its machines' while one is overfull. */
    private boolean fitsSiteTotal(ReservationOrBuilder reservation, int machine) {
        int addedMib = selector.getDevices().computeAddedWeightsMib(machine, reservation.getSpec());
        Reservation stored = context.getLedger().getReservations().findByHoldId(reservation.getHoldId());
        if (addedMib == 0 || stored == null) {
            return true;
        }
        Capacity capacity = context.getLedger().getCapacity();
        long freedMib =
                new CapacityProjection(capacity).removeAll(List.of(stored)).getFreedWeightsMib();
        return addedMib - freedMib <= Math.max(0, capacity.getFree().memoryMib());
    }

    private boolean shouldLeave(ReservationOrBuilder reservation) {
        FailureHistory history = reservation.getFailures();
        return history.getFencingToken() == FencingToken.of(reservation.getEpoch(), reservation.getStartCount())
                && history.getMachine() == reservation.getMachine()
                && (context.getLedger()
                                .getCapacity()
                                .getHealth(reservation.getMachine())
                                .getQuarantined()
                        || selector.getDevices().endangersServer(reservation)
                        || FailureHistories.shouldLeave(history, context.getSiteId(), reservation.getMachine()));
    }

    /** Tries this site's machines and the other sites, in the order that the history suggests. */
    private void leaveMachine(Reservation.Builder reservation) {
        long holdId = reservation.getHoldId();
        boolean evicted = evictedHoldIds.contains(holdId);
        boolean prefersThisSite =
                evicted || !FailureHistories.suspectsSite(reservation.getFailures(), context.getSiteId());
        if ((prefersThisSite
                        && changeMachine(reservation, selectMachine(reservation, _ -> true, /* lastResort= */ false)))
                || evicted) {
            return;
        }
        evictedHoldIds.add(holdId);
        context.schedule(2 * Timing.REQUEST_TIMEOUT, () -> evictedHoldIds.remove(holdId));
        backoff.delayRestart(reservation, Timing.REQUEST_TIMEOUT);
        context.send(
                reservation.getOrigin(),
                SiteMessage.newBuilder()
                        .setEviction(Eviction.newBuilder()
                                .setAttempt(ReservationTable.toAttempt(reservation.build()))
                                .setCause(MoveCause.MOVE_CAUSE_FAILURE)));
    }

    private boolean changeMachine(Reservation.Builder reservation, Admission admission) {
        if (admission instanceof Admission.Admitted(int machine)) {
            assignMachine(reservation.setId(context.generateId()), machine, reservation.getFailures());
            return true;
        }
        return false;
    }
}
