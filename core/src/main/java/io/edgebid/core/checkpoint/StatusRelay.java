package io.edgebid.core.checkpoint;

import io.edgebid.core.checkpoint.BlobReplicator.RequestKey;
import io.edgebid.core.checkpoint.BlobReplicator.Source;
import io.edgebid.core.host.StateSender;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.BlobDeletion;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.RelayedStatus;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Carries completions and checkpoints through a witness to an origin that their host cannot reach. The witness keeps
 * them until the origin has them, so they also reach an origin that returns after the host is lost.
 *
 * <p>A relayed status never counts as contact with the host.
 */
public final class StatusRelay {
    private final LeaderContext context;
    private final PeerTable peers;
    private final BlobReplicator replicator;
    private final Origin origin;
    private final StateSender states;
    private final RelayTable table;
    private long resendNanos = Timing.NEVER;

    public StatusRelay(
            LeaderContext context, PeerTable peers, BlobReplicator replicator, Origin origin, StateSender states) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        this.origin = origin;
        this.states = states;
        this.table = new RelayTable(context);
    }

    public void handleMessage(String sender, RelayedStatus relayed) {
        if (!hasKnownOrigin(relayed)) {
            return;
        }
        if (context.isLocal(relayed.getHost())) {
            if (relayed.getAcknowledged()) {
                states.handleAcknowledgement(sender, relayed);
            }
        } else if (context.isLocal(relayed.getOrigin())) {
            applyStatus(sender, relayed);
        } else if (relayed.getAcknowledged() && sender.equals(relayed.getOrigin())) {
            removeStatus(relayed);
        } else if (!relayed.getAcknowledged() && sender.equals(relayed.getHost())) {
            if (relayed.hasStatus()) {
                acceptStatus(relayed);
            } else if (isPeerReachable(relayed.getOrigin())) {
                context.sendImmediately(
                        sender,
                        SiteMessage.newBuilder()
                                .setRelayedStatus(relayed.toBuilder().setAcknowledged(true)));
            }
        }
    }

    /** Repeats what is unacknowledged. A silent origin gets only one status, which it answers once it is back. */
    public void tick() {
        if (context.getAge(resendNanos) < Timing.SITE_LEASE_RENEWAL_INTERVAL) {
            return;
        }
        resendNanos = context.getNowNanos();
        table.removeStatuses(relayed -> !hasKnownOrigin(relayed));
        for (Collection<RelayedStatus> statuses : table.listByOrigin()) {
            statuses.stream()
                    .limit(isPeerReachable(statuses.iterator().next().getOrigin()) ? statuses.size() : 1)
                    .forEach(this::forwardStatus);
        }
    }

    /** A site that has started again restarts its pending tasks once its peers have replied, so this must precede the reply. */
    public void handleLeaderChange(String site) {
        table.streamStatuses()
                .filter(relayed -> relayed.getOrigin().equals(site))
                .forEach(this::forwardStatus);
    }

    /** Drops what is kept for an origin that an operator has declared permanently stopped. */
    public void removeOrigin(String site) {
        table.removeStatuses(relayed -> relayed.getOrigin().equals(site));
    }

    /** Returns the request without the blobs that this site keeps as a witness. */
    public BlobDeletion omitKeptBlobs(BlobDeletion request) {
        Set<BlobReference> kept = table.streamStatuses()
                .map(relayed -> relayed.getStatus().getCheckpoint().getBlob())
                .collect(Collectors.toSet());
        List<BlobReference> others = request.getBlobsList().stream()
                .filter(blob -> !kept.contains(blob))
                .toList();
        return request.toBuilder().clearBlobs().addAllBlobs(others).build();
    }

    void dropBlob(BlobReference blob) {
        table.dropBlob(blob);
    }

    /** The results of a host that has left the city still count. */
    private boolean hasKnownOrigin(RelayedStatus relayed) {
        return context.getDirectory().containsSite(relayed.getOrigin());
    }

    /** A status is kept only with a blob that this site has, since the host may be lost before it has delivered another. */
    private void acceptStatus(RelayedStatus relayed) {
        PlacementStatus status = relayed.getStatus();
        Runnable onStored = () -> {
            if (keepStatus(relayed) && Checkpoints.isStopped(status)) {
                acknowledgeStatus(relayed.getHost(), relayed);
            }
        };
        if (!status.getCheckpoint().hasBlob()) {
            onStored.run();
            return;
        }
        if (Checkpoints.isStopped(status) && isPeerReachable(relayed.getOrigin())) {
            // The origin then delays the task's restart for as long as the host keeps sending.
            forwardStatus(relayed);
        }
        if (Placements.isCompletion(status)) {
            keepStatus(relayed.toBuilder().setStatus(describeExit(status)).build());
        }
        fetchBlob(relayed.getHost(), relayed, onStored);
    }

    /** Returns a status that says only that the version has completed, so that it does not run again without its blob. */
    private static PlacementStatus describeExit(PlacementStatus completion) {
        return completion.toBuilder()
                .setPhase(PlacementPhase.PLACEMENT_PHASE_STARTED)
                .setCompleted(true)
                .setCheckpoint(Checkpoint.newBuilder()
                        .setElapsedMs(completion.getCheckpoint().getElapsedMs()))
                .build();
    }

    /** Returns whether a failover of this site keeps it too. */
    private boolean keepStatus(RelayedStatus relayed) {
        RelayedStatus kept = table.findStatus(relayed);
        PlacementStatus merged =
                kept == null ? relayed.getStatus() : mergeStatuses(kept.getStatus(), relayed.getStatus());
        if (kept != null && merged.equals(kept.getStatus())) {
            return table.putStatus(kept);
        }
        RelayedStatus numbered = relayed.toBuilder()
                .setStatus(merged)
                .setId(context.generateId())
                .build();
        if (isPeerReachable(relayed.getOrigin())) {
            forwardStatus(numbered);
        }
        return table.putStatus(numbered);
    }

    private void removeStatus(RelayedStatus acknowledgement) {
        RelayedStatus kept = table.findStatus(acknowledgement);
        if (kept != null && kept.getId() == acknowledgement.getId()) {
            table.removeStatus(kept);
        }
    }

    private void forwardStatus(RelayedStatus relayed) {
        context.sendImmediately(relayed.getOrigin(), SiteMessage.newBuilder().setRelayedStatus(relayed));
    }

    private void applyStatus(String witness, RelayedStatus relayed) {
        PlacementStatus status = relayed.getStatus();
        TaskRecord task =
                context.getLedger().getTasks().findById(status.getAttempt().getTaskId());
        if (!status.getCheckpoint().hasBlob()
                || context.getLedger()
                        .viewBlobs()
                        .contains(status.getCheckpoint().getBlob())) {
            recordStatus(witness, relayed, status);
        } else if (task == null
                || Placements.isEndedBy(task, relayed.getHost(), status)
                || !origin.getResults().needsState(status)) {
            recordStatus(witness, relayed, Checkpoints.removeBlob(status));
        } else {
            if (Placements.isCompletion(status)
                    && Placements.matches(task.getPlacement(), relayed.getHost(), status.getAttempt())) {
                origin.handleRelayedStatus(relayed.getHost(), describeExit(status));
            }
            origin.getStateFetches().recordRequest(relayed.getHost(), status);
            fetchBlob(witness, relayed, () -> recordStatus(witness, relayed, status));
        }
    }

    private void recordStatus(String witness, RelayedStatus relayed, PlacementStatus status) {
        origin.getStateFetches().recordArrival(status);
        origin.handleRelayedStatus(relayed.getHost(), status);
        acknowledgeStatus(witness, relayed);
    }

    private void acknowledgeStatus(String sender, RelayedStatus relayed) {
        // A deposed leader's record would not commit, and its successor would not have what it keeps.
        context.requireLeadership();
        context.send(
                sender,
                SiteMessage.newBuilder()
                        .setRelayedStatus(relayed.toBuilder()
                                .setStatus(PlacementStatus.newBuilder()
                                        .setAttempt(relayed.getStatus().getAttempt())
                                        .setEpoch(relayed.getStatus().getEpoch()))
                                .setAcknowledged(true)));
    }

    private void fetchBlob(String site, RelayedStatus relayed, Runnable onStored) {
        Attempt attempt = relayed.getStatus().getAttempt();
        replicator.storeBlob(
                new RequestKey(
                        site,
                        "relay %s %d %d".formatted(relayed.getOrigin(), attempt.getId(), attempt.getHoldId()),
                        /* urgent= */ false),
                relayed.getStatus().getCheckpoint().getBlob(),
                new Source(site, peers.getPeer(site).getVoters()),
                onStored);
    }

    private boolean isPeerReachable(String site) {
        return context.getAge(peers.getPeer(site).getReceiptNanos()) < Timing.READINESS_TIMEOUT;
    }

    /** Statuses pass each other while their blobs are fetched. A completion and the newest state both remain. */
    private static PlacementStatus mergeStatuses(PlacementStatus kept, PlacementStatus status) {
        if (status.getEpoch() != kept.getEpoch()) {
            return status.getEpoch() > kept.getEpoch() ? status : kept;
        }
        boolean outdated = kept.getPhase() == PlacementPhase.PLACEMENT_PHASE_COMPLETED
                || (kept.getCompleted() && !Placements.isCompletion(status));
        Checkpoint newest = !Checkpoints.hasState(status.getCheckpoint())
                        || Checkpoints.hasNewerState(kept.getCheckpoint(), status.getCheckpoint())
                ? kept.getCheckpoint()
                : status.getCheckpoint();
        long elapsedMs = Math.max(
                kept.getCheckpoint().getElapsedMs(), status.getCheckpoint().getElapsedMs());
        return (outdated ? kept : status)
                .toBuilder()
                        .setCheckpoint(Checkpoints.raiseElapsed(newest, elapsedMs))
                        .build();
    }
}
