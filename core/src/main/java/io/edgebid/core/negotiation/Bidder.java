package io.edgebid.core.negotiation;

import io.edgebid.core.cache.ModelTable;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.AttemptKey;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.HoldCap;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Bid;
import io.edgebid.core.proto.Decline;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.Tombstone;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers announcements. Every bid is backed by a durable hold on one machine, which expires unless confirmed. */
public final class Bidder {
    private record OpenAnnouncement(Announcement announcement, long closeNanos) {}

    private final LeaderContext context;
    private final CapacityPolicy capacityPolicy;
    private final SheddingState shedding;
    private final ModelTable models;
    private final NegotiationPolicy policy;
    private final ReservationTable reservations;
    private final Capacity capacity;
    /** Declined only because of other holds, so a bid may still follow. */
    private final Map<AttemptKey, OpenAnnouncement> openAnnouncements = new LinkedHashMap<>();

    /** The bids whose machine had not loaded the model. */
    private final Map<Long, Bid> coldBidsByHoldId = new LinkedHashMap<>();

    /** A hold with a lower id was announced by an earlier leader of that origin. */
    private final Map<String, Long> firstHoldIdsByOrigin = new HashMap<>();

    private final GrowthMeter growthMeter;
    private long reviewedChangeCount;
    private long reviewedModelChangeCount;

    public Bidder(
            LeaderContext context,
            CapacityPolicy capacityPolicy,
            SheddingState shedding,
            ModelTable models,
            NegotiationPolicy policy) {
        this.models = models;
        this.context = context;
        this.capacityPolicy = capacityPolicy;
        this.shedding = shedding;
        this.policy = policy;
        this.reservations = context.getLedger().getReservations();
        this.capacity = context.getLedger().getCapacity();
        this.growthMeter = new GrowthMeter(measureForeignShare(), context.getNowNanos());
    }

    public LoadReport createReport(String origin) {
        LoadReport.Builder report = capacityPolicy.describeRoom(origin);
        models.describeWarmRoom(report, capacityPolicy.getRestores()::isBacklogged);
        return report.setHoldCount(reservations.getHoldCount())
                .setGrowth((float) growthMeter.measureGrowth(measureForeignShare(), context.getNowNanos()))
                .setShedding(shedding.isShedding())
                .setCommitLatencyMs((int) Timing.toMillis(context.getCommitLatencyNanos()))
                .build();
    }

    private double measureForeignShare() {
        return capacity.getForeign().getDominantShare(capacity.getTotal());
    }

    public void handleAnnouncement(String origin, Announcement announcement) {
        if (announcement.getLastResort() && capacityPolicy.isAwaitingWorkers()) {
            // No other site takes the task, and this leader does not know all of its room yet.
            context.schedule(Timing.TIMER_RESOLUTION, () -> handleAnnouncement(origin, announcement));
            return;
        }
        AttemptKey key = new AttemptKey(origin, announcement.getAttemptId());
        Reservation existing = reservations.findByAttemptId(origin, key.attemptId());
        if (existing != null) {
            if (ReservationTable.isHold(existing)) {
                sendBid(existing);
            }
            return;
        }
        if (reservations.hasTombstone(origin, key.attemptId())) {
            return;
        }
        openAnnouncements.remove(key);
        if (announcement.getCause() == MoveCause.MOVE_CAUSE_RECOVERY
                && reservations.hasStateOf(origin, announcement.getSpec().getId())) {
            // The origin may lack that state. It takes it from the next lease renewal, and then releases it.
            sendDecline(origin, announcement, DeclineReason.DECLINE_REASON_HELD, /* revisable= */ false);
            return;
        }
        DeclineReason reason = tryBid(origin, announcement);
        if (reason == DeclineReason.DECLINE_REASON_HELD
                && removeOrphanedHolds(origin, announcement.getSpec().getId())) {
            reason = tryBid(origin, announcement);
        }
        if (reason != null) {
            boolean revisable = reason == DeclineReason.DECLINE_REASON_HELD
                    && announcement.getOpenNanos() > 0
                    && openAnnouncements.size() < WorkLimits.MAX_OPEN_REQUEST_COUNT;
            if (revisable) {
                long openNanos = Math.min(announcement.getOpenNanos(), Timing.DECISION_DEADLINE);
                openAnnouncements.put(key, new OpenAnnouncement(announcement, context.getNowNanos() + openNanos));
            }
            sendDecline(origin, announcement, reason, revisable);
        }
    }

    public void handleLeaderChange(String origin) {
        if (reservations.getHoldTotal(origin).count() > 0) {
            firstHoldIdsByOrigin.put(origin, context.generateId());
        }
    }

    /**
     * Returns whether an earlier leader of the origin had holds for the task. It may have begun to stop the task, so the
     * repeated request must not be refused for them.
     */
    private boolean removeOrphanedHolds(String origin, String taskId) {
        long firstHoldId = firstHoldIdsByOrigin.getOrDefault(origin, 0L);
        Reservation oldest = reservations.findOldestHold();
        if (oldest == null || oldest.getHoldId() >= firstHoldId) {
            return false;
        }
        List<Reservation> orphans = reservations.listHolds().stream()
                .filter(hold -> hold.getHoldId() < firstHoldId
                        && hold.getOrigin().equals(origin)
                        && hold.getSpec().getId().equals(taskId))
                .toList();
        orphans.forEach(context::removeReservation);
        return !orphans.isEmpty();
    }

    public void handleAward(String origin, Attempt attempt) {
        Reservation hold = reservations.findByAttempt(origin, attempt);
        if (hold == null) {
            context.sendGone(origin, attempt);
        } else if (hold.getState() == ReservationState.RESERVATION_STATE_HELD) {
            sendBid(context.writeReservation(hold.toBuilder().setState(ReservationState.RESERVATION_STATE_AWARDED)));
        } else if (hold.getState() == ReservationState.RESERVATION_STATE_AWARDED) {
            sendBid(hold);
        }
    }

    /** Ends an attempt that has no reservation, so that an announcement that arrives later holds nothing. */
    public void cancelAnnouncement(String origin, long attemptId) {
        openAnnouncements.remove(new AttemptKey(origin, attemptId));
        if (reservations.findByAttemptId(origin, attemptId) == null && !reservations.hasTombstone(origin, attemptId)) {
            context.write(LedgerRecord.newBuilder()
                    .setPutTombstone(Tombstone.newBuilder().setOrigin(origin).setAttemptId(attemptId)));
        }
    }

    public void expireHolds() {
        for (Reservation hold = reservations.findOldestHold();
                hold != null && reservations.getExpiryNanos(hold) <= context.getNowNanos();
                hold = reservations.findOldestHold()) {
            context.removeReservation(hold);
            context.endTransaction();
        }
    }

    /** Bids on declined tasks that now fit, and reprices the bids whose model has finished loading. */
    public void reviseBids() {
        if (reviewedChangeCount != context.getLedger().getChangeCount()) {
            openAnnouncements
                    .entrySet()
                    .removeIf(entry -> reviseDecline(entry.getKey().origin(), entry.getValue()));
            reviewedChangeCount = context.getLedger().getChangeCount();
        }
        if (reviewedModelChangeCount != models.getChangeCount()) {
            reviewedModelChangeCount = models.getChangeCount();
            List.copyOf(coldBidsByHoldId.keySet()).forEach(this::reviseColdBid);
        }
    }

    private void reviseColdBid(long holdId) {
        Reservation hold = reservations.findByHoldId(holdId);
        if (hold == null || !ReservationTable.isHold(hold)) {
            coldBidsByHoldId.remove(holdId);
        } else if (capacityPolicy.getRestores().estimateReadiness(hold).loadNanos() == 0) {
            sendBid(hold);
        }
    }

    /** Returns whether the announcement is now closed. */
    private boolean reviseDecline(String origin, OpenAnnouncement open) {
        if (open.closeNanos() <= context.getNowNanos()) {
            return true;
        }
        DeclineReason reason = tryBid(origin, open.announcement());
        if (reason == DeclineReason.DECLINE_REASON_HELD) {
            return false;
        }
        if (reason != null) {
            sendDecline(origin, open.announcement(), reason, false);
        }
        context.endTransaction();
        return true;
    }

    /** Holds capacity and bids, or returns why it cannot. */
    private @Nullable DeclineReason tryBid(String origin, Announcement announcement) {
        if (Demand.isWorking(announcement.getRunning(), announcement.getCause()) && shedding.isShedding()) {
            return DeclineReason.DECLINE_REASON_SHEDDING;
        }
        TaskSpec spec = announcement.getSpec();
        models.getDemand().recordPeerLoad(spec, announcement.getLoadNanos());
        return switch (capacityPolicy.admit(origin, announcement)) {
            case Admission.Declined(DeclineReason reason) -> reason;
            case Admission.Admitted _
            when capacityPolicy.admitsPreferredSpec(origin, announcement) -> DeclineReason.DECLINE_REASON_CLAIMED;
            case Admission.Admitted _ when isAtHoldCap(origin) -> DeclineReason.DECLINE_REASON_HELD;
            case Admission.Admitted(int machine) -> {
                // A cold bid is awarded too. Its origin may still prefer another, and otherwise loses no round trip.
                boolean awarded = announcement.hasReservePrice()
                        && createPrice(0).computeScarcity() <= announcement.getReservePrice();
                ReservationState state =
                        awarded ? ReservationState.RESERVATION_STATE_AWARDED : ReservationState.RESERVATION_STATE_HELD;
                sendBid(context.writeReservation(capacityPolicy
                        .assignMachine(context.createReservation(spec, state), machine, announcement)
                        .setOrigin(origin)
                        .setAttemptId(announcement.getAttemptId())
                        .setCause(announcement.getCause())));
                models.getDemand().recordRequest(spec);
                yield null;
            }
        };
    }

    private boolean isAtHoldCap(String origin) {
        ReservationTable.HoldTotal holds = reservations.getHoldTotal(origin);
        return !context.isLocal(TableIds.getSiteId(origin))
                && HoldCap.isReached(
                        holds.count(), holds.resources(), holds.resources().plus(capacity.getFree()));
    }

    private Price createPrice(long readyNanos) {
        return new Price(readyNanos, capacity.getUtilization(), shedding.isShedding());
    }

    private void sendBid(Reservation hold) {
        Bid previous = coldBidsByHoldId.remove(hold.getHoldId());
        boolean wasDeclined = openAnnouncements.containsKey(new AttemptKey(hold.getOrigin(), hold.getAttemptId()));
        Readiness readiness = capacityPolicy.getRestores().estimateReadiness(hold);
        Bid bid = Bid.newBuilder()
                .setAttempt(ReservationTable.toAttempt(hold))
                .setMachine(hold.getMachine())
                .setPrice(createPrice(readiness.getWaitNanos()).computeTotal())
                .setPreparationRequired(readiness.preparationRequired())
                .setReadyNanos(readiness.loadNanos())
                .setQueueNanos(readiness.queueNanos())
                .setRevision(previous != null ? previous.getRevision() + 1 : wasDeclined ? 1 : 0)
                .setAccepted(hold.getState() == ReservationState.RESERVATION_STATE_AWARDED)
                .build();
        if (readiness.loadNanos() > 0 && policy.bidRevision()) {
            coldBidsByHoldId.put(hold.getHoldId(), bid);
        }
        context.send(hold.getOrigin(), SiteMessage.newBuilder().setBid(bid));
    }

    private void sendDecline(String origin, Announcement announcement, DeclineReason reason, boolean revisable) {
        Attempt.Builder attempt =
                Attempt.newBuilder().setTaskId(announcement.getSpec().getId()).setId(announcement.getAttemptId());
        // A decline promises nothing, so it waits for no commit.
        context.sendImmediately(
                origin,
                SiteMessage.newBuilder()
                        .setDecline(Decline.newBuilder()
                                .setAttempt(attempt)
                                .setReason(reason)
                                .setRevisable(revisable)));
    }
}
