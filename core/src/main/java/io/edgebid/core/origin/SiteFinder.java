package io.edgebid.core.origin;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Allocation;
import io.edgebid.core.move.Goal;
import io.edgebid.core.move.Goal.Target;
import io.edgebid.core.move.Input;
import io.edgebid.core.move.Search;
import io.edgebid.core.move.Search.Restriction;
import io.edgebid.core.move.Task.Request;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.negotiation.Manager;
import io.edgebid.core.negotiation.NegotiationResult;
import io.edgebid.core.negotiation.Refusals;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureLocation;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.restore.TransferQueues;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Finds a winner for a {@link Search}: at this site, by a negotiation, or else by making room here. It moves nothing. */
public final class SiteFinder {
    /** The largest shed fits. */
    private static final int MAX_SEARCH_COUNT = 10_000;

    private record DeferredAward(SiteSearch open, NegotiationResult.Awarded awarded) {}

    private final LeaderContext context;
    private final Manager manager;
    private final CapacityPolicy capacity;
    private final WorkerLeases workers;
    private final AdmissionQueue admission;
    private final ForwardingUplink forwarding;
    private final TransferQueues transfers;
    private final List<SiteSearch> unplacedSearches = new ArrayList<>();
    /** The winners of a shed whose states may not leave in time, until the uplink's rate is known. */
    private final List<DeferredAward> deferredAwards = new ArrayList<>();

    private int searchCount;
    private int backgroundSearchCount;

    SiteFinder(
            LeaderContext context,
            Manager manager,
            CapacityPolicy capacity,
            WorkerLeases workers,
            AdmissionQueue admission,
            ForwardingUplink forwarding) {
        this.context = context;
        this.manager = manager;
        this.capacity = capacity;
        this.workers = workers;
        this.admission = admission;
        this.forwarding = forwarding;
        this.transfers = new TransferQueues(context);
    }

    public int getForegroundSearchCount() {
        return searchCount - backgroundSearchCount;
    }

    /** Returns how many open searches are for moves that {@linkplain Demand#isBackground can wait}. */
    public int getBackgroundSearchCount() {
        return backgroundSearchCount;
    }

    void startSearch(SiteSearch open) {
        Request request = open.search.request();
        backgroundSearchCount += isBackground(open) ? 1 : 0;
        if (++searchCount > MAX_SEARCH_COUNT) {
            refuse(open, RefusalReason.REFUSAL_REASON_OVERLOADED);
        } else if (request == null) {
            findSite(open, /* admitted= */ true);
        } else {
            admission.enqueue(
                    request.idempotencyKey(),
                    open.search.spec().getPriority(),
                    open.search.startNanos(),
                    () -> findSite(open, /* admitted= */ true),
                    () -> refuseUnadmitted(open));
        }
    }

    void closeSearch(SiteSearch open) {
        open.closed = true;
        searchCount--;
        backgroundSearchCount -= isBackground(open) ? 1 : 0;
    }

    private static boolean isBackground(SiteSearch open) {
        return open.search.request() == null
                && Demand.isBackground(open.search.goal().cause());
    }

    /** Lists why each site that was asked, this one first, cannot take the task. */
    List<CandidateView> listCandidates(SiteSearch closed) {
        List<CandidateView> candidates = new ArrayList<>();
        if (closed.localDecline != null) {
            candidates.add(capacity.describeDecline(closed.search.spec(), closed.localDecline));
        }
        if (closed.result instanceof NegotiationResult.Refused refused) {
            candidates.addAll(refused.candidates());
        }
        return candidates;
    }

    /**
     * Returns the searches since the last call whose task runs nowhere and that no other site took. The caller must end
     * each with {@link #placeLocally} or {@link #refuseUnplaced}.
     */
    public List<SiteSearch> takeUnplacedSearches() {
        List<SiteSearch> taken = List.copyOf(unplacedSearches);
        unplacedSearches.clear();
        return taken;
    }

    /** Returns whether this site has room for the task, and if so awards it, or refuses it for the preferred version. */
    public boolean placeLocally(SiteSearch open) {
        Demand demand = open.getDemand();
        Announcement.Builder terms = demand.createAnnouncement();
        // A second try follows the refusal of the other sites.
        Admission admitted = capacity.admit(
                context.getSiteId(), terms.setLastResort(terms.getLastResort() || open.localDecline != null));
        open.localDecline = admitted instanceof Admission.Declined(DeclineReason reason) ? reason : null;
        if (open.localDecline == null && capacity.admitsPreferredSpec(context.getSiteId(), terms)) {
            refuse(open, RefusalReason.REFUSAL_REASON_TASK_BUSY);
        } else if (admitted instanceof Admission.Admitted(int machine)) {
            // A task that runs nowhere is confirmed in this same transaction, so it needs no hold.
            ReservationState state = getRow(open).hasPlacement()
                    ? ReservationState.RESERVATION_STATE_AWARDED
                    : ReservationState.RESERVATION_STATE_SUSPENDED;
            Reservation reservation = context.writeReservation(
                    capacity.assignMachine(context.createReservation(demand.spec(), state), machine, terms)
                            .setCause(demand.cause()));
            Allocation.Id id =
                    new Allocation.Id(context.getSiteId(), reservation.getAttemptId(), reservation.getHoldId());
            award(open, id, machine, 0, capacity.getRestores().estimateReadiness(reservation));
        }
        return open.localDecline == null;
    }

    public void refuseUnplaced(SiteSearch open) {
        refuse(
                open,
                open.result instanceof NegotiationResult.Refused refused
                        ? Refusals.combineReasons(open.getDemand(), refused.reason(), open.localDecline)
                        : RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK);
    }

    /** The open requests of an origin that is cut off wait for the network, so its refusal names that cause. */
    private void refuseUnadmitted(SiteSearch open) {
        if (manager.isCutOff()) {
            findSite(open, /* admitted= */ false);
        } else {
            refuse(open, RefusalReason.REFUSAL_REASON_OVERLOADED);
        }
    }

    private void findSite(SiteSearch open, boolean admitted) {
        Demand demand = createDemand(open);
        open.demand = demand;
        String siteId = context.getSiteId();
        if (context.isTable()) {
            negotiateForTable(open, demand);
        } else if (siteId.equals(demand.targetSite())) {
            if (!placeLocally(open)) {
                awaitWorkerReports(open, () -> refuse(open, Refusals.combineReasons(demand, null, open.localDecline)));
            }
        } else if (demand.targetSite() != null || siteId.equals(demand.sourceSite()) || !placeLocally(open)) {
            // A task that cannot leave must take no holds, or its retries could keep another task from the same room.
            if (!forwarding.canLeave(getRow(open))) {
                handleNoWinner(open);
            } else if (admitted) {
                manager.negotiate(demand, result -> handleResult(open, result));
            } else {
                handleResult(open, manager.explainCutOff(demand));
            }
        }
    }

    /** A failover table has no machines, so it asks its home site first, as an origin tries its own. */
    private void negotiateForTable(SiteSearch open, Demand demand) {
        String home = context.getHomeSiteId();
        Consumer<NegotiationResult> onResult = result -> handleResult(open, result);
        if (context.getSiteId().equals(demand.targetSite())) {
            manager.negotiate(demand.withTarget(home, demand.deadlineNanos()), onResult);
        } else if (demand.targetSite() != null || home.equals(demand.sourceSite()) || demand.failures() != null) {
            manager.negotiate(demand, onResult);
        } else {
            long deadlineNanos = Math.min(demand.deadlineNanos(), context.getNowNanos() + Timing.REPLY_TIMEOUT);
            manager.negotiate(demand.withTarget(home, deadlineNanos), result -> {
                if (result instanceof NegotiationResult.Awarded || open.closed) {
                    onResult.accept(result);
                } else {
                    manager.negotiate(demand, onResult);
                }
            });
        }
    }

    private Demand createDemand(SiteSearch open) {
        Search search = open.search;
        Goal goal = search.goal();
        TaskRecord row = getRow(open);
        FailureHistory.Builder failures =
                goal.spec() == null ? row.getFailures().toBuilder() : FailureHistory.newBuilder();
        for (Allocation failed : open.avoidedMachines) {
            FailureHistories.addPenalty(
                    failures,
                    FailureLocation.newBuilder()
                            .setSite(failed.getSite())
                            .setMachine(failed.machine())
                            .build());
        }
        Target target = goal.target();
        Demand demand = new Demand(
                search.restriction() == Restriction.DISTRICTS_OF_UPDATE
                        ? Demand.restrictDistricts(search.spec(), row.getPendingMove())
                        : search.spec(),
                goal.avoidedSite(),
                search.startNanos() + Timing.DECISION_DEADLINE,
                goal.cause(),
                target == null ? null : target.site(),
                target == null ? null : target.machine(),
                (goal.spec() == null && row.hasFailures()) || !open.avoidedMachines.isEmpty() ? failures.build() : null,
                null,
                findRestoreMs(row));
        return search.restriction() == Restriction.YIELD_TO_STABLE ? demand.withPreferredSpec(row.getSpec()) : demand;
    }

    /** A task without a placement is not prepared, so its restore takes no turn. */
    private int findRestoreMs(TaskRecord row) {
        Reservation local = context.isLocal(row.getPlacement().getSite())
                ? context.getLedger()
                        .getReservations()
                        .findByHoldId(row.getPlacement().getHoldId())
                : null;
        if (local != null) {
            return capacity.getRestores().getRestoreMs(local);
        }
        return row.hasPlacement() ? row.getCheckpoint().getRestoreMs() : 0;
    }

    private void handleResult(SiteSearch open, NegotiationResult result) {
        open.result = result;
        if (result instanceof NegotiationResult.Awarded awarded) {
            handleAward(open, awarded);
        } else if (!open.closed) {
            awaitWorkerReports(open, () -> handleNoWinner(open));
        }
    }

    private void handleAward(SiteSearch open, NegotiationResult.Awarded awarded) {
        Placement winner = awarded.placement();
        if (open.closed) {
            context.send(
                    winner.getSite(),
                    Placements.createRelease(
                            Placements.toAttempt(open.search.spec().getId(), winner)));
        } else if (!awaitsUplinkRate(open)) {
            award(open, TaskCodec.decodeId(winner), winner.getMachine(), winner.getRttMs(), awarded.readiness());
        } else {
            if (deferredAwards.isEmpty()) {
                context.schedule(Timing.TICK_INTERVAL / 2, this::retryDeferredAwards);
            }
            open.deferred = true;
            deferredAwards.add(new DeferredAward(open, awarded));
        }
    }

    private void retryDeferredAwards() {
        List<DeferredAward> due = List.copyOf(deferredAwards);
        deferredAwards.clear();
        due.forEach(deferred -> handleAward(deferred.open(), deferred.awarded()));
    }

    /** A shed stops what it has placed at its deadline, so it lets its first states measure the uplink for the others. */
    private boolean awaitsUplinkRate(SiteSearch open) {
        if (open.search.overrun() != Search.Overrun.REFUSE
                || context.getAge(open.search.startNanos()) >= Timing.PREPARATION_DEADLINE - Timing.TICK_INTERVAL) {
            return false;
        }
        TaskRecord row = getRow(open);
        long sizeBytes = Placements.findStoredBytes(context, row);
        return sizeBytes > 0
                && context.isLocal(row.getPlacement().getSite())
                && !transfers.hasAmpleRate(sizeBytes, workers.sumMoveBytesPerSecond());
    }

    /** A new leader does not know all of its room yet, so it tries a task that it has declined again before it gives up. */
    private void awaitWorkerReports(SiteSearch open, Runnable onDeclined) {
        if (open.localDecline == null || !workers.isAwaitingWorkers()) {
            onDeclined.run();
            return;
        }
        context.schedule(Timing.TIMER_RESOLUTION, () -> {
            if (!open.closed && !placeLocally(open)) {
                awaitWorkerReports(open, onDeclined);
            }
        });
    }

    private void handleNoWinner(SiteSearch open) {
        Demand demand = open.getDemand();
        // No task is evicted for an update of one that runs.
        if (!context.isTable()
                && demand.sourceSite() == null
                && demand.allowsSite(context.getSite())
                && !getRow(open).hasPlacement()) {
            unplacedSearches.add(open);
        } else if (!Demand.allowsLastResort(context.getSiteId(), open.localDecline, demand.createAnnouncement())
                || !placeLocally(open)) {
            refuseUnplaced(open);
        }
    }

    private void award(SiteSearch open, Allocation.Id id, int machine, double rttMs, Readiness readiness) {
        TaskRecord row = getRow(open);
        String source = row.getPlacement().getSite();
        long leavingBytes =
                row.hasPlacement() && !source.equals(id.site()) ? Placements.findStoredBytes(context, row) : 0;
        // An earlier measurement is of the transfers' slow start.
        long bytesPerSecond = leavingBytes > 0 && open.deferred ? workers.sumMoveBytesPerSecond() : 0;
        open.onResult.accept(new Input.Awarded(
                id,
                machine,
                rttMs,
                transfers.includeTransfer(readiness, source, leavingBytes, rttMs, searchCount, bytesPerSecond),
                open.result == null ? 0 : open.result.roundCount()));
        if (getRow(open).hasPreparation()) {
            transfers.addTransfer(source, row.getSpec().getId(), leavingBytes);
        }
        Request request = open.search.request();
        if (request != null
                && !getRow(open).getPreparation().getSourceRunning()
                && !getRow(open).hasRequest()) {
            // It waits for its task's stop, unless it has been answered.
            admission.recordStop(request.idempotencyKey(), rttMs);
        }
    }

    private static void refuse(SiteSearch open, RefusalReason reason) {
        if (!open.closed) {
            open.onResult.accept(new Input.NotAwarded(reason));
        }
    }

    private TaskRecord getRow(SiteSearch open) {
        return requireNonNullElse(
                context.getLedger().getTasks().findLive(open.search.spec().getId()), open.row);
    }
}
