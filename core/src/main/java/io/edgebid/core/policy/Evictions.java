package io.edgebid.core.policy;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Eviction;
import io.edgebid.core.proto.EvictionRefusal;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveNotice;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A host's requests that origins, itself included, move tasks away. Only an origin moves a task, and only once another
 * site has won it, so a lost, repeated or refused eviction stops nothing.
 */
public final class Evictions {

    /** An overloaded site finds new room elsewhere within this time. */
    private static final long MAX_RETRY_DELAY = Timing.fromMillis(4000);

    private record OpenEviction(MoveCause cause, long sentNanos, long cutoverNanos) {}

    /**
     * A winner is preparing the task, which stops by {@code cutoverNanos}.
     *
     * @param sheddingNanos the earliest cutover that an accepted eviction for the watermark has asked for, which a slow
     *     winner postpones; or {@link Long#MAX_VALUE}
     */
    private record Notice(long cutoverNanos, long receivedNanos, long sheddingNanos) {}

    /** Includes the cause, since a move that makes room may use capacity that a background move was denied. */
    private record FailureKey(long holdId, MoveCause cause) {}

    private record Failure(RefusalReason reason, long timeNanos, long retryDelayNanos) {}

    private final LeaderContext context;
    private final PeerTable peers;
    private final MoveScheduler scheduler;
    private final ExecutionSupervisor supervisor;
    private final ReservationTable reservations;
    private final Map<Long, OpenEviction> openByHoldId = new LinkedHashMap<>();
    private final Map<Long, Notice> noticesByHoldId = new HashMap<>();
    private final Map<FailureKey, Failure> failures = new LinkedHashMap<>();

    /**
     * How many evictions may be open. It triples in each round that succeeds and falls with each refusal, so that a site
     * sheds quickly into free room, and troubles a full city little (journal/automatic-move-rate.md).
     */
    private int backgroundWindow = WorkLimits.MIN_BACKGROUND_MOVE_COUNT;

    private long lastEvictionNanos = Timing.NEVER;
    /** The open evictions that were overdue when they were last counted. */
    private int overdueCount;

    public Evictions(LeaderContext context, PeerTable peers, MoveScheduler scheduler, ExecutionSupervisor supervisor) {
        this.context = context;
        this.peers = peers;
        this.scheduler = scheduler;
        this.supervisor = supervisor;
        this.reservations = context.getLedger().getReservations();
    }

    public void handleRefusal(String origin, EvictionRefusal refusal) {
        Reservation reservation = reservations.findByAttempt(origin, refusal.getAttempt());
        if (reservation != null) {
            recordFailure(reservation.getHoldId(), refusal.getReason());
        }
    }

    public void handleNotice(String origin, MoveNotice notice) {
        Reservation reservation = reservations.findByAttempt(origin, notice.getAttempt());
        if (reservation != null && notice.getWithdrawn()) {
            noticesByHoldId.remove(reservation.getHoldId());
        } else if (reservation != null) {
            long nowNanos = context.getNowNanos();
            OpenEviction open = openByHoldId.remove(reservation.getHoldId());
            Notice previous = noticesByHoldId.get(reservation.getHoldId());
            long sheddingNanos = Math.min(
                    open != null && open.cause() == MoveCause.MOVE_CAUSE_WATERMARK
                            ? open.cutoverNanos()
                            : Long.MAX_VALUE,
                    previous == null ? Long.MAX_VALUE : previous.sheddingNanos());
            noticesByHoldId.put(
                    reservation.getHoldId(),
                    new Notice(nowNanos + notice.getRemainingNanos(), nowNanos, sheddingNanos));
            if (open != null) {
                failures.remove(new FailureKey(reservation.getHoldId(), open.cause()));
                growWindow(1);
            }
        }
    }

    /** Removes the entries of tasks that have left or whose winner is lost, and times out the evictions that got no reply. */
    public void tick() {
        noticesByHoldId.entrySet().removeIf(entry -> {
            Reservation reservation = reservations.findByHoldId(entry.getKey());
            return reservation == null
                    || (context.getAge(entry.getValue().receivedNanos()) > Timing.READINESS_TIMEOUT
                            && !isLeaving(reservation));
        });
        failures.keySet().removeIf(key -> reservations.findByHoldId(key.holdId()) == null);
        removeFinishedEvictions();
        new LinkedHashMap<>(openByHoldId).forEach((holdId, open) -> {
            if (isOverdue(open) && !isLeaving(requireNonNull(reservations.findByHoldId(holdId)))) {
                recordFailure(holdId, RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE);
            }
        });
        countOverdueEvictions();
        if (context.getAge(lastEvictionNanos) > Timing.BURST_DURATION) {
            backgroundWindow = WorkLimits.MIN_BACKGROUND_MOVE_COUNT;
        }
    }

    /** Frees the window of the evictions whose tasks have left, without waiting for the next tick. */
    void refreshWindow() {
        removeFinishedEvictions();
        countOverdueEvictions();
    }

    private void removeFinishedEvictions() {
        int openCount = openByHoldId.size();
        openByHoldId.keySet().removeIf(holdId -> reservations.findByHoldId(holdId) == null);
        growWindow(openCount - openByHoldId.size());
    }

    private void countOverdueEvictions() {
        overdueCount =
                (int) openByHoldId.values().stream().filter(this::isOverdue).count();
    }

    /** {@code leaving} are the tasks that the choice can count on to leave anyway. */
    EvictionChoice startChoice(List<Reservation> leaving, EvictionChoice.Cost cost) {
        return new EvictionChoice(context, peers, leaving, cost);
    }

    void evict(Reservation reservation, MoveCause cause) {
        evict(reservation, cause, getDefaultCutoverNanos(cause));
    }

    /** The task stops by {@code cutoverNanos} if it has a winner, also one that is preparing it already. */
    void evict(Reservation reservation, MoveCause cause, long cutoverNanos) {
        lastEvictionNanos = context.getNowNanos();
        openByHoldId.put(reservation.getHoldId(), new OpenEviction(cause, context.getNowNanos(), cutoverNanos));
        context.send(
                reservation.getOrigin(),
                SiteMessage.newBuilder()
                        .setEviction(Eviction.newBuilder()
                                .setAttempt(ReservationTable.toAttempt(reservation))
                                .setMaxPreparationNanos(Math.max(0, cutoverNanos - context.getNowNanos()))
                                .setCause(cause)));
    }

    /** Returns whether asking is worthwhile. Only its origin knows whether a foreign task is in its cooldown. */
    boolean isEvictable(Reservation reservation, MoveCause cause) {
        return isEvictable(reservation, cause, getDefaultCutoverNanos(cause));
    }

    /** The same for a task that must stop by {@code cutoverNanos}, which a move in progress may not ensure. */
    boolean isEvictable(Reservation reservation, MoveCause cause, long cutoverNanos) {
        Failure failure = failures.get(new FailureKey(reservation.getHoldId(), cause));
        if (reservation.getState() != ReservationState.RESERVATION_STATE_CONFIRMED
                || openByHoldId.containsKey(reservation.getHoldId())
                || isMovingFor(reservation.getHoldId(), cause, cutoverNanos)
                || supervisor.isStopping(reservation)
                || supervisor.isRelocating(reservation)
                || (failure != null && context.getAge(failure.timeNanos()) < failure.retryDelayNanos())) {
            return false;
        }
        // A drain can move a task within the site whatever its origin says, and otherwise lists the refusal.
        if (!context.isLocal(reservation.getOrigin()) || cause == MoveCause.MOVE_CAUSE_DRAIN) {
            return true;
        }
        TaskRecord task =
                context.getLedger().getTasks().findById(reservation.getSpec().getId());
        return task != null && scheduler.findEvictionRefusal(task, cause) == null;
    }

    /** Returns whether the origin is looking for the task's winner, or that winner is preparing. */
    boolean isOpen(Reservation reservation) {
        return openByHoldId.containsKey(reservation.getHoldId())
                || noticesByHoldId.containsKey(reservation.getHoldId());
    }

    /** Returns whether the task is stopping or has stopped for a move. */
    boolean isLeaving(Reservation reservation) {
        return supervisor.isStopping(reservation)
                || reservation.getState() == ReservationState.RESERVATION_STATE_SUSPENDED;
    }

    /** The limit is on negotiations, so a task that is slow to stop does not count. */
    boolean canStartBackground() {
        return openByHoldId.size() - overdueCount < backgroundWindow;
    }

    /** Returns whether the latest evictions have mostly found a winner. */
    boolean areSucceeding() {
        return backgroundWindow > WorkLimits.MIN_BACKGROUND_MOVE_COUNT;
    }

    /** Returns why the latest eviction of the task for this cause failed, or null if none did. */
    @Nullable
    RefusalReason findFailure(Reservation reservation, MoveCause cause) {
        Failure failure = failures.get(new FailureKey(reservation.getHoldId(), cause));
        return failure == null ? null : failure.reason();
    }

    /** Lets each task be asked again at once for this cause. */
    void clearFailures(MoveCause cause) {
        failures.keySet().removeIf(key -> key.cause() == cause);
    }

    /** Lists the tasks of the open evictions, and of the other moves that satisfy an eviction with these terms. */
    List<Reservation> listLeaving(MoveCause cause, long cutoverNanos) {
        Set<Long> holdIds = new TreeSet<>(openByHoldId.keySet());
        supervisor.listSuspending().forEach(reservation -> holdIds.add(reservation.getHoldId()));
        noticesByHoldId.keySet().stream()
                .filter(holdId -> isMovingFor(holdId, cause, cutoverNanos))
                .forEach(holdIds::add);
        return holdIds.stream()
                .flatMap(holdId -> Stream.ofNullable(reservations.findByHoldId(holdId)))
                .toList();
    }

    /** Returns whether the task has stopped for a move that its origin, which is silent, has not finished. */
    boolean isAbandoned(Reservation reservation) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_SUSPENDED
                && !context.isLocal(reservation.getOrigin())
                && (!context.getDirectory().containsOrigin(reservation.getOrigin())
                        || peers.getPeer(reservation.getOrigin()).getSilenceNanos(context.getNowNanos())
                                > Timing.REQUEST_TIMEOUT);
    }

    /** An eviction and its notice each take time, so the origin's deadline is somewhat later than the one asked for. */
    private boolean isMovingFor(long holdId, MoveCause cause, long cutoverNanos) {
        Notice notice = noticesByHoldId.get(holdId);
        if (notice == null) {
            return false;
        }
        long stopNanos = cause == MoveCause.MOVE_CAUSE_WATERMARK
                ? Math.min(notice.cutoverNanos(), notice.sheddingNanos())
                : notice.cutoverNanos();
        return stopNanos <= Math.max(cutoverNanos, context.getNowNanos()) + Timing.HANDOVER_BUDGET;
    }

    long getDefaultCutoverNanos(MoveCause cause) {
        return context.getNowNanos() + Cutovers.getDefaultMaxPreparation(cause);
    }

    private void growWindow(int successCount) {
        resizeWindow(2 * successCount);
    }

    private void resizeWindow(int change) {
        backgroundWindow = Math.clamp(
                backgroundWindow + change, WorkLimits.MIN_BACKGROUND_MOVE_COUNT, WorkLimits.MAX_OPEN_REQUEST_COUNT);
    }

    private boolean isOverdue(OpenEviction open) {
        return context.getAge(open.sentNanos()) > Timing.REQUEST_TIMEOUT;
    }

    private void recordFailure(long holdId, RefusalReason reason) {
        OpenEviction open = openByHoldId.remove(holdId);
        if (open != null) {
            resizeWindow(-1);
            failures.compute(
                    new FailureKey(holdId, open.cause()),
                    (_, previous) -> new Failure(
                            reason,
                            context.getNowNanos(),
                            previous == null
                                    ? Timing.MOVE_RETRY_INTERVAL
                                    : Math.min(2 * previous.retryDelayNanos(), MAX_RETRY_DELAY)));
        }
    }
}
