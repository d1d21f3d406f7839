package io.edgebid.core.checkpoint;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.proto.BlobCommand;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.StoreBlob;
import io.edgebid.core.proto.StoreBlobResult;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each voter's disk a usable backup while it is too slow for the large states of the site's own tasks. The task's
 * record then also names an earlier state that every voter has, and these are renewed one at a time, at that disk's rate.
 */
public final class FallbackStates {
    /** A later task can have the same id. */
    private record TaskKey(String taskId, long firstEpoch) {}

    private record Copy(long id, TaskKey key, Checkpoint checkpoint, Set<Integer> holders) {}

    private final LeaderContext context;
    private final Quorum quorum;
    private final WorkerLeases workers;
    private final BlobReplicator replicator;
    private final Origin origin;
    private final SequencedSet<TaskKey> waitingKeys = new LinkedHashSet<>();
    private @Nullable Copy copy;
    private long sentNanos = Timing.NEVER;

    public FallbackStates(
            LeaderContext context, Quorum quorum, WorkerLeases workers, BlobReplicator replicator, Origin origin) {
        this.context = context;
        this.quorum = quorum;
        this.workers = workers;
        this.replicator = replicator;
        this.origin = origin;
    }

    /** Runs {@code store}, which may replace the state of the reservation by {@code stored}. */
    void replaceLocalState(long holdId, Checkpoint stored, Runnable store) {
        Reservation reservation = context.getLedger().getReservations().findByHoldId(holdId);
        TaskRecord task = reservation == null || !context.isLocal(reservation.getOrigin())
                ? null
                : context.getLedger().getTasks().findById(reservation.getSpec().getId());
        replaceState(task != null && task.getPlacement().getHoldId() == holdId ? task : null, stored, store);
    }

    /** The same for the origin's copy of the state of a task at another site. */
    void replaceRemoteState(String taskId, Checkpoint stored, Runnable store) {
        replaceState(context.getLedger().getTasks().findById(taskId), stored, store);
    }

    private void replaceState(@Nullable TaskRecord task, Checkpoint stored, Runnable store) {
        if (task == null) {
            store.run();
            return;
        }
        TaskKey key = new TaskKey(task.getSpec().getId(), task.getFirstEpoch());
        Checkpoint previous = getCheckpoint(key);
        if (!replicator.isOnAllVoters(stored.getBlob())) {
            waitingKeys.add(key);
            if (replicator.isOnAllVoters(previous.getBlob())) {
                saveFallback(key, previous);
            }
        }
        store.run();
        if (replicator.isOnAllVoters(getCheckpoint(key).getBlob())) {
            waitingKeys.remove(key);
            saveFallback(key, null);
        }
    }

    public void handleResult(int node, StoreBlobResult result) {
        if (copy != null && copy.id() == result.getCopyId()) {
            if (result.getStored()) {
                copy.holders().add(node);
            } else {
                waitingKeys.add(copy.key());
                copy = null;
            }
        }
    }

    public void tick() {
        List<Integer> voters =
                quorum.getVoters().stream().filter(workers::isReporting).toList();
        if (copy != null && copy.holders().containsAll(voters)) {
            boolean required =
                    !replicator.isOnAllVoters(getCheckpoint(copy.key()).getBlob());
            saveFallback(copy.key(), required ? copy.checkpoint() : null);
            copy = null;
        }
        while (copy == null && !waitingKeys.isEmpty()) {
            TaskKey key = waitingKeys.removeFirst();
            if (getCheckpoint(key).hasBlob()) {
                copy = new Copy(context.generateId(), key, getCheckpoint(key), new HashSet<>());
                sentNanos = Timing.NEVER;
            }
        }
        if (copy != null && context.getAge(sentNanos) >= Timing.PLANNING_INTERVAL) {
            instructVoters(copy, voters);
        }
    }

    /** Also those that have the blob, which would otherwise delete it once the task has a later one. */
    private void instructVoters(Copy open, List<Integer> voters) {
        sentNanos = context.getNowNanos();
        StoreBlob.Builder store = StoreBlob.newBuilder()
                .setCopyId(open.id())
                .setBlob(open.checkpoint().getBlob())
                .setSourceSite(context.getSiteId())
                .addAllSourceNodes(voters);
        voters.forEach(node -> context.sendToNode(
                node, Frame.newBuilder().setBlobCommand(BlobCommand.newBuilder().setStore(store))));
    }

    private void saveFallback(TaskKey key, @Nullable Checkpoint fallback) {
        TaskRecord task = findTask(key);
        if (task != null && (fallback != null || task.hasFallbackCheckpoint())) {
            origin.getResults().saveFallback(task, fallback);
        }
    }

    /** While the task is at this site, its reservation has its latest state. */
    private Checkpoint getCheckpoint(TaskKey key) {
        TaskRecord task = findTask(key);
        if (task == null) {
            return Checkpoint.getDefaultInstance();
        }
        Reservation reservation = context.isLocal(task.getPlacement().getSite())
                ? context.getLedger()
                        .getReservations()
                        .findByHoldId(task.getPlacement().getHoldId())
                : null;
        return reservation == null ? task.getCheckpoint() : reservation.getCheckpoint();
    }

    private @Nullable TaskRecord findTask(TaskKey key) {
        TaskRecord task = context.getLedger().getTasks().findById(key.taskId());
        return task != null && !TaskTable.hasEnded(task) && task.getFirstEpoch() == key.firstEpoch() ? task : null;
    }
}
