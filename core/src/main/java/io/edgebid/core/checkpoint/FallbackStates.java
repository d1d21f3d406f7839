package io.edgebid.core.checkpoint;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Formats;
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
 * A task at another site needs none, since its host has its state.
 */
public final class FallbackStates {
    private record Copy(long id, long holdId, Checkpoint checkpoint, Set<Integer> holders) {}

    private final LeaderContext context;
    private final Quorum quorum;
    private final WorkerLeases workers;
    private final BlobReplicator replicator;
    private final Origin origin;
    private final SequencedSet<Long> waitingHoldIds = new LinkedHashSet<>();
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
    void replaceState(long holdId, Checkpoint stored, Runnable store) {
        Checkpoint previous = getCheckpoint(holdId);
        if (!replicator.isOnAllVoters(stored.getBlob()) && findTask(holdId) != null) {
            waitingHoldIds.add(holdId);
            if (replicator.isOnAllVoters(previous.getBlob())) {
                saveFallback(holdId, previous);
            }
        }
        store.run();
        if (replicator.isOnAllVoters(getCheckpoint(holdId).getBlob())) {
            waitingHoldIds.remove(holdId);
            saveFallback(holdId, null);
        }
    }

    public void handleResult(int node, StoreBlobResult result) {
        if (copy != null && copy.id() == result.getCopyId()) {
            if (result.getStored()) {
                copy.holders().add(node);
            } else {
                waitingHoldIds.add(copy.holdId());
                copy = null;
            }
        }
    }

    public void tick() {
        List<Integer> voters =
                quorum.getVoters().stream().filter(workers::isReporting).toList();
        if (copy != null && copy.holders().containsAll(voters)) {
            boolean required =
                    !replicator.isOnAllVoters(getCheckpoint(copy.holdId()).getBlob());
            saveFallback(copy.holdId(), required ? copy.checkpoint() : null);
            copy = null;
        }
        while (copy == null && !waitingHoldIds.isEmpty()) {
            long holdId = waitingHoldIds.removeFirst();
            if (getCheckpoint(holdId).hasBlob()) {
                copy = new Copy(context.generateId(), holdId, getCheckpoint(holdId), new HashSet<>());
                sentNanos = Timing.NEVER;
            }
        }
        if (copy != null && context.getAge(sentNanos) >= Timing.PLANNING_INTERVAL) {
            instructVoters(copy, voters);
        }
    }

    /** Also those that have the blob, which would otherwise delete it once the reservation has a later one. */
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

    private void saveFallback(long holdId, @Nullable Checkpoint fallback) {
        TaskRecord task = findTask(holdId);
        if (task != null && (fallback != null || task.hasFallbackCheckpoint())) {
            origin.getResults().saveFallback(task, fallback);
        }
    }

    private Checkpoint getCheckpoint(long holdId) {
        Reservation reservation = context.getLedger().getReservations().findByHoldId(holdId);
        return reservation == null ? Checkpoint.getDefaultInstance() : reservation.getCheckpoint();
    }

    /** Finds the site's own task that is placed at the reservation, if the ledger's format has fallbacks. */
    private @Nullable TaskRecord findTask(long holdId) {
        Reservation reservation = context.getLedger().getReservations().findByHoldId(holdId);
        if (reservation == null
                || !context.isLocal(reservation.getOrigin())
                || !context.getLedger().hasFormat(Formats.RELEASE_0_5)) {
            return null;
        }
        TaskRecord task =
                context.getLedger().getTasks().findById(reservation.getSpec().getId());
        return task != null && !TaskTable.hasEnded(task) && task.getPlacement().getHoldId() == holdId ? task : null;
    }
}
