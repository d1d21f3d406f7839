package io.edgebid.core.checkpoint;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerCommands;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.StateAudit;
import io.edgebid.core.proto.StateHolder;
import io.edgebid.core.proto.StateVersion;
import io.edgebid.core.proto.StoredState;
import io.edgebid.core.proto.TaskRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Collects the state store's garbage. Only a task's origin knows that a copy is obsolete, so a silent one's copies stay. */
public record StateAuditor(LeaderContext context, WorkerCommands commands) {
    public void handleIdleCopies(int node, List<StoredState> copies) {
        if (copies.isEmpty()) {
            return;
        }
        Map<String, List<StoredState>> copiesByOrigin = copies.stream()
                .collect(Collectors.groupingBy(copy -> copy.getKey().getOrigin(), TreeMap::new, Collectors.toList()));
        copiesByOrigin.forEach((origin, listed) -> {
            if (context.getDirectory().containsOrigin(origin)) {
                sendAudit(origin, StateAudit.newBuilder().setNode(node).addAllCopies(listed));
            } else {
                commands.removeStateCopies(node, listed);
            }
        });
    }

    public void handleAudit(String site, StateAudit audit) {
        if (audit.getIsReply()) {
            commands.removeStateCopies(
                    audit.getNode(),
                    audit.getCopiesList().stream()
                            .filter(copy -> copy.getKey().getOrigin().equals(site))
                            .toList());
            return;
        }
        if (context.isReconciling() || context.isAwaitingPeers()) {
            return;
        }
        StateHolder holder =
                StateHolder.newBuilder().setSite(site).setNode(audit.getNode()).build();
        List<StoredState> obsolete = audit.getCopiesList().stream()
                .filter(copy -> context.isLocal(copy.getKey().getOrigin()) && isObsolete(copy, holder))
                .toList();
        if (!obsolete.isEmpty()) {
            // A deposed leader would not know its successor's tasks.
            context.requireLeadership();
            sendAudit(site, audit.toBuilder().setIsReply(true).clearCopies().addAllCopies(obsolete));
        }
    }

    private boolean isObsolete(StoredState copy, StateHolder holder) {
        TaskRecord task = context.getLedger().getTasks().findById(copy.getKey().getTaskId());
        long fencingToken = copy.getState().getFencingToken();
        if (task == null || TaskTable.hasEnded(task) || FencingToken.getEpoch(fencingToken) < task.getFirstEpoch()) {
            return true;
        }
        Checkpoint named = Placements.findLatestCheckpoint(context, task);
        if (named.getStored().getKey().equals(copy.getKey())) {
            // Until the task works again, as after a restore, an unlisted copy may be the only one.
            return task.getPlacement().getReady()
                    && !named.getStored().getHoldersList().contains(holder)
                    && !StateReferences.isNewer(
                            copy.getState(), named.getStored().getState());
        }
        // The report of a later state may be on its way.
        StateVersion version = Checkpoints.getVersion(named);
        return version.getFencingToken() > fencingToken
                || (version.getFencingToken() == fencingToken
                        && version.getElapsedMs() > copy.getState().getRunningTimeMs());
    }

    private void sendAudit(String site, StateAudit.Builder audit) {
        context.send(site, SiteMessage.newBuilder().setStateAudit(audit));
    }
}
