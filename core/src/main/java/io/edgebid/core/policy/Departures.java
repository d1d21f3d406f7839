package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Departure;
import io.edgebid.core.proto.DrainMessage;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.RefusalReason;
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

/** Follows the tasks that a drain has stopped until they work again, which only their origins know. */
public final class Departures {

    /** Short against a model's load, which is what a drain waits for. */
    private static final long POLL_INTERVAL = Timing.fromMillis(250);

    private final LeaderContext context;
    private final Ledger ledger;
    /** When this leader first saw each departure. */
    private final Map<Long, Long> startNanosByHoldId = new HashMap<>();

    /** The tasks that each origin last reported as pending. */
    private final Map<String, Set<Long>> unplacedHoldIdsByOrigin = new HashMap<>();

    private long pollNanos = Timing.NEVER;

    public Departures(LeaderContext context) {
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
        unplacedHoldIdsByOrigin.put(sender, Set.copyOf(message.getUnplacedHoldIdsList()));
    }

    /** Asks each origin about its tasks, and forgets those whose drain has ended. */
    void tick() {
        if (context.getAge(pollNanos) < POLL_INTERVAL) {
            return;
        }
        pollNanos = context.getNowNanos();
        removeDepartures(departure -> !ledger.getCapacity().isDraining(departure.getMachine())
                || !context.getDirectory().containsSite(departure.getOrigin()));
        Map<String, DrainMessage.Builder> queriesByOrigin = new LinkedHashMap<>();
        for (Departure departure : ledger.listDepartures()) {
            Departure.Builder query = queriesByOrigin
                    .computeIfAbsent(departure.getOrigin(), _ -> DrainMessage.newBuilder())
                    .addDeparturesBuilder()
                    .mergeFrom(departure);
            long ageMs = (long) Timing.toMillis(getAge(departure));
            if (departure.hasReadyTimeoutMs()) {
                query.setReadyTimeoutMs(Math.max(0, departure.getReadyTimeoutMs() - ageMs));
            }
        }
        queriesByOrigin.forEach(
                (origin, query) -> context.send(origin, SiteMessage.newBuilder().setDrain(query)));
    }

    /** Returns why the task is not merely loading, or null. Waiting would not help such a task, so it holds no other back. */
    @Nullable
    RefusalReason findRefusalReason(Departure departure) {
        if (unplacedHoldIdsByOrigin
                .getOrDefault(departure.getOrigin(), Set.of())
                .contains(departure.getHoldId())) {
            return RefusalReason.REFUSAL_REASON_NO_CAPACITY;
        }
        return getAge(departure) > Cutovers.MAX_PREPARATION ? RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED : null;
    }

    private void answerQuery(String host, List<Departure> departures) {
        DrainMessage.Builder reply = DrainMessage.newBuilder();
        for (Departure departure : departures) {
            TaskRecord task = ledger.getTasks().findById(departure.getTaskId());
            if (task == null || TaskTable.hasEnded(task) || hasArrived(task, departure)) {
                reply.addArrivedHoldIds(departure.getHoldId());
            } else if (!task.hasPlacement()) {
                reply.addUnplacedHoldIds(departure.getHoldId());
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

    private static boolean hasArrived(TaskRecord task, Departure departure) {
        boolean runningSuffices = departure.hasReadyTimeoutMs() && departure.getReadyTimeoutMs() == 0;
        return TaskCounts.getVisibleState(task) == TaskState.TASK_STATE_RUNNING
                && task.getPlacement().getFencingToken() > departure.getFencingToken()
                && (task.getPlacement().getReady() || runningSuffices);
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
