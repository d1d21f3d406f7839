package io.edgebid.core.checkpoint;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.proto.BlobReference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Removes a blob from the ledger once every live voter has searched for it in vain, so that its task can continue. */
public final class LostBlobs {
    private final LeaderContext context;
    private final Quorum quorum;
    private final WorkerLeases workers;
    private final ExecutionSupervisor supervisor;
    private final Origin origin;
    private final StatusRelay relay;
    private final Map<BlobReference, Set<Integer>> reportersByBlob = new HashMap<>();

    public LostBlobs(
            LeaderContext context,
            Quorum quorum,
            WorkerLeases workers,
            ExecutionSupervisor supervisor,
            Origin origin,
            StatusRelay relay) {
        this.context = context;
        this.quorum = quorum;
        this.workers = workers;
        this.supervisor = supervisor;
        this.origin = origin;
        this.relay = relay;
    }

    public void handleReport(int node, BlobReference blob) {
        Set<BlobReference> namedBlobs = context.getLedger().viewBlobs();
        reportersByBlob.keySet().retainAll(namedBlobs);
        if (!namedBlobs.contains(blob)) {
            return;
        }
        Set<Integer> reporters = reportersByBlob.computeIfAbsent(blob, _ -> new HashSet<>());
        reporters.add(node);
        if (!reporters.contains(context.getNode().index())
                || !quorum.getVoters().stream().filter(workers::isReporting).allMatch(reporters::contains)) {
            return;
        }
        reportersByBlob.remove(blob);
        String error = "its checkpoint of %d bytes is lost: no disk of site %s has it"
                .formatted(blob.getSize(), context.getSiteId());
        List.copyOf(context.getLedger().getTasks().viewAll()).stream()
                .filter(task -> task.getFallbackCheckpoint().getBlob().equals(blob))
                .forEach(task -> {
                    origin.getResults().removeFallback(task);
                    context.endTransaction();
                });
        List.copyOf(context.getLedger().getTasks().viewAll()).stream()
                .filter(task -> task.getCheckpoint().getBlob().equals(blob))
                .forEach(task -> {
                    origin.dropCheckpoint(task, error);
                    origin.getResults().restoreFallback(task.getSpec().getId());
                    context.endTransaction();
                });
        context.getLedger()
                .getReservations()
                .streamHosted(_ -> true)
                .filter(reservation -> reservation.getCheckpoint().getBlob().equals(blob))
                .toList()
                .forEach(reservation -> {
                    if (context.isLocal(reservation.getOrigin())) {
                        origin.getResults()
                                .restoreFallback(reservation.getSpec().getId());
                    }
                    supervisor.dropCheckpoint(reservation, error);
                    context.endTransaction();
                });
        supervisor.dropLateStates(blob);
        relay.dropBlob(blob);
    }
}
