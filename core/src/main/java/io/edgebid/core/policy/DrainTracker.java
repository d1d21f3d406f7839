package io.edgebid.core.policy;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainMessage;
import io.edgebid.core.proto.DrainProgress;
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
public final class DrainTracker {

    /** Short against a model's load, which is what a drain waits for. */
    private static final long POLL_INTERVAL = Timing.fromMillis(250);

    /** The restart after a single failure usually works. */
    private static final int MIN_FAILURE_COUNT = 2;

    private record Reply(Set<Long> unplacedHoldIds, Set<Long> failingHoldIds, long receivedNanos) {}

    private static final Reply NO_REPLY = new Reply(Set.of(), Set.of(), Timing.NEVER);

    private final LeaderContext context;
    private final ExecutionSupervisor supervisor;
    private final Ledger ledger;
    /** When this leader first saw each row. */
    private final Map<Long, Long> startNanosByHoldId = new HashMap<>();

    private final Map<String, Reply> repliesByOrigin = new HashMap<>();

    private long pollNanos = Timing.NEVER;

    public DrainTracker(LeaderContext context, ExecutionSupervisor supervisor) {
        this.supervisor = supervisor;
        this.context = context;
        this.ledger = context.getLedger();
    }

    public void handleMessage(String sender, DrainMessage message) {
        if (message.getDrainProgressCount() > 0) {
            answerQuery(sender, message.getDrainProgressList());
            return;
        }
        Set<Long> arrivedHoldIds = Set.copyOf(message.getArrivedHoldIdsList());
        removeDrainProgress(
                progress -> progress.getOrigin().equals(sender) && arrivedHoldIds.contains(progress.getHoldId()));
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
        removeDrainProgress(progress -> !ledger.getCapacity().isDraining(progress.getMachine())
                || !context.getDirectory().containsOrigin(progress.getOrigin())
                || isGuestReadyHere(progress));
        Map<String, DrainMessage.Builder> queriesByOrigin = new LinkedHashMap<>();
        for (DrainProgress progress : ledger.listDrainProgress()) {
            startNanosByHoldId.putIfAbsent(progress.getHoldId(), context.getNowNanos());
            queriesByOrigin
                    .computeIfAbsent(progress.getOrigin(), _ -> DrainMessage.newBuilder())
                    .addDrainProgress(progress);
        }
        queriesByOrigin.forEach(
                (origin, query) -> context.send(origin, SiteMessage.newBuilder().setDrain(query)));
    }

    /** Returns why the task is not merely loading, or null. Waiting would not help such a task, so it holds no other back. */
    @Nullable
    RefusalReason findRefusalReason(DrainProgress progress) {
        Reply reply = getReply(progress);
        if (isOriginSilent(progress) && !isLoadingHere(progress)) {
            return RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE;
        }
        if (reply.unplacedHoldIds().contains(progress.getHoldId())) {
            return RefusalReason.REFUSAL_REASON_NO_CAPACITY;
        }
        if (isFailing(progress)) {
            return RefusalReason.REFUSAL_REASON_TASK_BUSY;
        }
        return getAge(progress) > Cutovers.MAX_PREPARATION ? RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED : null;
    }

    boolean isFailing(DrainProgress progress) {
        return getReply(progress).failingHoldIds().contains(progress.getHoldId());
    }

    private Reply getReply(DrainProgress progress) {
        return repliesByOrigin.getOrDefault(progress.getOrigin(), NO_REPLY);
    }

    private boolean isOriginSilent(DrainProgress progress) {
        return Math.min(getAge(progress), context.getAge(getReply(progress).receivedNanos())) > Timing.REQUEST_TIMEOUT;
    }

    /** An origin that replies is asked instead, so that it shows the task as ready by the time that the drain is done. */
    private boolean isGuestReadyHere(DrainProgress progress) {
        Reservation moved = findMovedReservation(progress);
        return moved != null && supervisor.isReady(moved) && isOriginSilent(progress);
    }

    private boolean isLoadingHere(DrainProgress progress) {
        Reservation moved = findMovedReservation(progress);
        return moved != null && !keepsFailing(moved.getFailures(), progress);
    }

    /** Returns the task's reservation if it has moved to another machine of this site. */
    private @Nullable Reservation findMovedReservation(DrainProgress progress) {
        Reservation reservation = ledger.getReservations().findByHoldId(progress.getHoldId());
        return reservation != null
                        && reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                        && reservation.getMachine() != progress.getMachine()
                ? reservation
                : null;
    }

    private void answerQuery(String host, List<DrainProgress> rows) {
        DrainMessage.Builder reply = DrainMessage.newBuilder();
        for (DrainProgress progress : rows) {
            TaskRecord task = ledger.getTasks().findById(progress.getTaskId());
            if (task == null || TaskTable.hasEnded(task) || hasArrived(task, progress)) {
                reply.addArrivedHoldIds(progress.getHoldId());
            } else if (!task.hasPlacement()) {
                reply.addUnplacedHoldIds(progress.getHoldId());
            } else if (keepsFailing(task.getFailures(), progress)) {
                reply.addFailingHoldIds(progress.getHoldId());
            }
        }
        if (reply.getArrivedHoldIdsCount() > 0) {
            // A deposed leader would not know the tasks of its successor.
            context.requireLeadership();
        }
        context.send(host, SiteMessage.newBuilder().setDrain(reply));
    }

    private long getAge(DrainProgress progress) {
        return context.getAge(startNanosByHoldId.computeIfAbsent(progress.getHoldId(), _ -> context.getNowNanos()));
    }

    /** The count alone may be of failures before the move, from which the task had recovered. */
    private static boolean keepsFailing(FailureHistory failures, DrainProgress progress) {
        return failures.getFailureCount() >= MIN_FAILURE_COUNT
                && failures.getFencingToken() > progress.getFencingToken();
    }

    private static boolean hasArrived(TaskRecord task, DrainProgress progress) {
        return TaskCounts.getVisibleState(task) == TaskState.TASK_STATE_RUNNING
                && task.getPlacement().getFencingToken() > progress.getFencingToken()
                && task.getPlacement().getReady();
    }

    private void removeDrainProgress(Predicate<DrainProgress> isOver) {
        for (DrainProgress progress : ledger.listDrainProgress()) {
            if (isOver.test(progress)) {
                startNanosByHoldId.remove(progress.getHoldId());
                context.write(LedgerRecord.newBuilder().setRemoveDrainProgressHoldId(progress.getHoldId()));
                context.endTransaction();
            }
        }
    }
}
