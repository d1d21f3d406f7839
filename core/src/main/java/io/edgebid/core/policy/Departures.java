package io.edgebid.core.policy;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Departure;
import io.edgebid.core.proto.DrainMessage;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows the tasks that a drain has stopped until they work again. Once one has left the site, only its origin knows. */
public final class Departures {

    /** Short against a model's load, which is what a drain waits for. */
    private static final long POLL_INTERVAL = Timing.fromMillis(250);

    /** The restart after a single failure usually works. */
    private static final int MIN_FAILURE_COUNT = 2;

    private record Reply(Set<Long> unplacedHoldIds, Set<Long> failingHoldIds, long receivedNanos) {}

    private static final Reply NO_REPLY = new Reply(Set.of(), Set.of(), Timing.NEVER);

    private final LeaderContext context;
    private final ExecutionSupervisor supervisor;
    private final Ledger ledger;
    /** When this leader first saw each departure. */
    private final Map<Long, Long> startNanosByHoldId = new HashMap<>();

    private final Map<String, Reply> repliesByOrigin = new HashMap<>();

    private long pollNanos = Timing.NEVER;

    public Departures(LeaderContext context, ExecutionSupervisor supervisor) {
        this.supervisor = supervisor;
        this.context = context;
        this.ledger = context.getLedger();
    }

    public void handleMessage(String sender, DrainMessage message) {
        if (message.getDeparturesCount() > 0) {
            answerQuery(sender, message.getDeparturesList());
            return;
        }
        Set<Long> arrivedHoldIds = Set.copyOf(message.getArrivedHoldIdsList());
        removeDepartures(
                departure -> departure.getOrigin().equals(sender) && arrivedHoldIds.contains(departure.getHoldId()));
        repliesByOrigin.put(
                sender,
                new Reply(
                        Set.copyOf(message.getUnplacedHoldIdsList()),
                        Set.copyOf(message.getFailingHoldIdsList()),
                        context.getNowNanos()));
    }

    /** Asks each origin about its tasks, and forgets those whose drain has ended. */
    void tick() {
        if (context.getAge(pollNanos) < POLL_INTERVAL) {
            return;
        }
        pollNanos = context.getNowNanos();
        removeDepartures(departure -> !ledger.getCapacity().isDraining(departure.getMachine())
                || !context.getDirectory().containsSite(departure.getOrigin())
                || isGuestReadyHere(departure));
        Map<String, DrainMessage.Builder> queriesByOrigin = new LinkedHashMap<>();
        for (Departure departure : ledger.listDepartures()) {
            startNanosByHoldId.putIfAbsent(departure.getHoldId(), context.getNowNanos());
            queriesByOrigin
                    .computeIfAbsent(departure.getOrigin(), _ -> DrainMessage.newBuilder())
                    .addDepartures(departure);
        }
        queriesByOrigin.forEach(
                (origin, query) -> context.send(origin, SiteMessage.newBuilder().setDrain(query)));
    }

    /** Returns why the task is not merely loading, or null. Waiting would not help such a task, so it holds no other back. */
    @Nullable
    RefusalReason findRefusalReason(Departure departure) {
        Reply reply = getReply(departure);
        if (isOriginSilent(departure) && !isLoadingHere(departure)) {
            return RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE;
        }
        if (reply.unplacedHoldIds().contains(departure.getHoldId())) {
            return RefusalReason.REFUSAL_REASON_NO_CAPACITY;
        }
        if (isFailing(departure)) {
            return RefusalReason.REFUSAL_REASON_TASK_BUSY;
        }
        return getAge(departure) > Cutovers.MAX_PREPARATION ? RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED : null;
    }

    boolean isFailing(Departure departure) {
        return getReply(departure).failingHoldIds().contains(departure.getHoldId());
    }

    private Reply getReply(Departure departure) {
        return repliesByOrigin.getOrDefault(departure.getOrigin(), NO_REPLY);
    }

    private boolean isOriginSilent(Departure departure) {
        return Math.min(getAge(departure), context.getAge(getReply(departure).receivedNanos()))
                > Timing.REQUEST_TIMEOUT;
    }

    /** An origin that replies is asked instead, so that it shows the task as ready by the time that the drain is done. */
    private boolean isGuestReadyHere(Departure departure) {
        Reservation moved = findMovedReservation(departure);
        return moved != null && supervisor.isReady(moved) && isOriginSilent(departure);
    }

    private boolean isLoadingHere(Departure departure) {
        Reservation moved = findMovedReservation(departure);
        return moved != null && !keepsFailing(moved.getFailures(), departure);
    }

    /** Returns the task's reservation if it has moved to another machine of this site. */
    private @Nullable Reservation findMovedReservation(Departure departure) {
        Reservation reservation = ledger.getReservations().findByHoldId(departure.getHoldId());
        return reservation != null
                        && reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                        && reservation.getMachine() != departure.getMachine()
                ? reservation
                : null;
    }

    private void answerQuery(String host, List<Departure> departures) {
        DrainMessage.Builder reply = DrainMessage.newBuilder();
        for (Departure departure : departures) {
            TaskRecord task = ledger.getTasks().findById(departure.getTaskId());
            if (task == null || TaskTable.hasEnded(task) || hasArrived(task, departure)) {
                reply.addArrivedHoldIds(departure.getHoldId());
            } else if (!task.hasPlacement()) {
                reply.addUnplacedHoldIds(departure.getHoldId());
            } else if (keepsFailing(task.getFailures(), departure)) {
                reply.addFailingHoldIds(departure.getHoldId());
            }
        }
        if (reply.getArrivedHoldIdsCount() > 0) {
            // A deposed leader would not know the tasks of its successor.
            context.requireLeadership();
        }
        context.send(host, SiteMessage.newBuilder().setDrain(reply));
    }

    private long getAge(Departure departure) {
        return context.getAge(startNanosByHoldId.computeIfAbsent(departure.getHoldId(), _ -> context.getNowNanos()));
    }

    /** The count alone may be of failures before the move, from which the task had recovered. */
    private static boolean keepsFailing(FailureHistory failures, Departure departure) {
        return failures.getFailureCount() >= MIN_FAILURE_COUNT
                && failures.getFencingToken() > departure.getFencingToken();
    }

    private static boolean hasArrived(TaskRecord task, Departure departure) {
        return TaskCounts.getVisibleState(task) == TaskState.TASK_STATE_RUNNING
                && task.getPlacement().getFencingToken() > departure.getFencingToken()
                && task.getPlacement().getReady();
    }

    private void removeDepartures(Predicate<Departure> isOver) {
        for (Departure departure : ledger.listDepartures()) {
            if (isOver.test(departure)) {
                startNanosByHoldId.remove(departure.getHoldId());
                context.write(LedgerRecord.newBuilder().setRemoveDepartureHoldId(departure.getHoldId()));
                context.endTransaction();
            }
        }
    }
}
