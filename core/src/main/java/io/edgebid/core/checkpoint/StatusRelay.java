package io.edgebid.core.checkpoint;

import io.edgebid.core.checkpoint.BlobReplicator.RequestKey;
import io.edgebid.core.checkpoint.BlobReplicator.Source;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.BlobDeletion;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.RelayedStatus;
import io.edgebid.core.proto.SiteMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Carries completions and checkpoints through a witness to an origin that their host cannot reach. The witness keeps
 * them until the origin has them, so they also reach an origin that returns after the host is lost.
 *
 * <p>Nothing here is durable, since the host's ledger has it all. A relayed status never counts as contact with the host.
 */
public final class StatusRelay {
    /** For each origin: the tasks of several hosts at their limit. Beyond it the oldest status is dropped. */
    private static final int MAX_STATUS_COUNT = 4 * ReservationTable.MAX_COUNT_PER_FOREIGN_ORIGIN;

    private record Key(String host, Attempt attempt) {}

    private final LeaderContext context;
    private final PeerTable peers;
    private final BlobReplicator replicator;
    private final Origin origin;
    private final Map<String, SequencedMap<Key, RelayedStatus>> statusesByOrigin = new LinkedHashMap<>();
    private long resendNanos = Timing.NEVER;

    public StatusRelay(LeaderContext context, PeerTable peers, BlobReplicator replicator, Origin origin) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        this.origin = origin;
    }

    public void handleMessage(String sender, RelayedStatus relayed) {
        if (context.isLocal(relayed.getHost())
                || !context.getDirectory().containsSite(relayed.getHost())
                || !context.getDirectory().containsSite(relayed.getOrigin())) {
            return;
        }
        if (context.isLocal(relayed.getOrigin())) {
            applyStatus(sender, relayed);
        } else if (relayed.getAcknowledged() && sender.equals(relayed.getOrigin())) {
            removeStatus(relayed);
        } else if (!relayed.getAcknowledged() && sender.equals(relayed.getHost())) {
            acceptStatus(relayed);
        }
    }

    /** Repeats what is unacknowledged. A silent origin gets only one status, which it answers once it is back. */
    public void tick() {
        if (statusesByOrigin.isEmpty() || context.getAge(resendNanos) < Timing.SITE_LEASE_RENEWAL_INTERVAL) {
            return;
        }
        resendNanos = context.getNowNanos();
        statusesByOrigin.entrySet().removeIf(entry -> entry.getValue().isEmpty() || isOldRelease(entry.getKey()));
        statusesByOrigin.forEach((site, statuses) -> statuses.values().stream()
                .limit(isHeard(site) ? MAX_STATUS_COUNT : 1)
                .forEach(this::forwardStatus));
    }

    /** Returns the request without the blobs that this site keeps as a witness. */
    public BlobDeletion omitKeptBlobs(BlobDeletion request) {
        Set<BlobReference> kept = statusesByOrigin.values().stream()
                .flatMap(statuses -> statuses.values().stream())
                .map(relayed -> relayed.getStatus().getCheckpoint().getBlob())
                .collect(Collectors.toSet());
        List<BlobReference> others = request.getBlobsList().stream()
                .filter(blob -> !kept.contains(blob))
                .toList();
        return request.toBuilder().clearBlobs().addAllBlobs(others).build();
    }

    private void acceptStatus(RelayedStatus relayed) {
        PlacementStatus status = relayed.getStatus();
        if (Placements.isCompletion(status)) {
            keepStatus(relayed.toBuilder()
                    .setStatus(Checkpoints.removeBlob(status))
                    .build());
        } else if (status.getCheckpoint().hasBlob()) {
            fetchBlob(relayed.getHost(), relayed, () -> keepStatus(relayed));
        } else {
            keepStatus(relayed);
        }
    }

    private void keepStatus(RelayedStatus relayed) {
        SequencedMap<Key, RelayedStatus> statuses =
                statusesByOrigin.computeIfAbsent(relayed.getOrigin(), _ -> new LinkedHashMap<>());
        RelayedStatus kept = statuses.get(toKey(relayed));
        if (kept != null && !isNewer(relayed.getStatus(), kept.getStatus())) {
            return;
        }
        RelayedStatus numbered = relayed.toBuilder().setId(context.generateId()).build();
        statuses.putLast(toKey(relayed), numbered);
        if (statuses.size() > MAX_STATUS_COUNT) {
            statuses.pollFirstEntry();
        }
        if (isHeard(relayed.getOrigin())) {
            forwardStatus(numbered);
        }
    }

    private void removeStatus(RelayedStatus acknowledgement) {
        SequencedMap<Key, RelayedStatus> statuses = statusesByOrigin.get(acknowledgement.getOrigin());
        if (statuses != null) {
            statuses.computeIfPresent(
                    toKey(acknowledgement), (_, kept) -> kept.getId() == acknowledgement.getId() ? null : kept);
        }
    }

    private void forwardStatus(RelayedStatus relayed) {
        context.sendImmediately(relayed.getOrigin(), SiteMessage.newBuilder().setRelayedStatus(relayed));
    }

    private void applyStatus(String witness, RelayedStatus relayed) {
        PlacementStatus status = relayed.getStatus();
        if (status.getCheckpoint().hasBlob()
                && origin.getResults().needsState(status)
                && !context.getLedger()
                        .viewBlobs()
                        .contains(status.getCheckpoint().getBlob())) {
            origin.getStateFetches().recordRequest(relayed.getHost(), status);
            fetchBlob(witness, relayed, () -> recordStatus(witness, relayed, status));
        } else {
            recordStatus(
                    witness, relayed, origin.getResults().needsState(status) ? status : Checkpoints.removeBlob(status));
        }
    }

    private void recordStatus(String witness, RelayedStatus relayed, PlacementStatus status) {
        origin.getStateFetches().recordArrival(status);
        origin.handleRelayedStatus(relayed.getHost(), status);
        // A deposed leader's record would not commit.
        context.requireLeadership();
        context.send(
                witness,
                SiteMessage.newBuilder()
                        .setRelayedStatus(relayed.toBuilder()
                                .setStatus(PlacementStatus.newBuilder().setAttempt(status.getAttempt()))
                                .setAcknowledged(true)));
    }

    private void fetchBlob(String site, RelayedStatus relayed, Runnable onStored) {
        Attempt attempt = relayed.getStatus().getAttempt();
        if (context.getLedger().hasFormat(Formats.RELEASE_0_3)) {
            replicator.storeBlob(
                    new RequestKey(
                            site,
                            "relay %s %d %d".formatted(relayed.getOrigin(), attempt.getId(), attempt.getHoldId()),
                            /* urgent= */ false),
                    relayed.getStatus().getCheckpoint().getBlob(),
                    new Source(site, peers.getPeer(site).getVoters()),
                    onStored);
        }
    }

    private boolean isHeard(String site) {
        return context.getAge(peers.getPeer(site).getReceiptNanos()) < Timing.READINESS_TIMEOUT;
    }

    /** Such an origin ignores a relayed status. */
    private boolean isOldRelease(String site) {
        Peer peer = peers.getPeer(site);
        return isHeard(site) && !peer.hasFormat(Formats.RELEASE_0_5);
    }

    private static boolean isNewer(PlacementStatus status, PlacementStatus kept) {
        if (status.getEpoch() != kept.getEpoch()) {
            return status.getEpoch() > kept.getEpoch();
        }
        return Placements.isCompletion(status)
                || (!Placements.isCompletion(kept)
                        && status.getCheckpoint().getElapsedMs()
                                > kept.getCheckpoint().getElapsedMs());
    }

    private static Key toKey(RelayedStatus relayed) {
        return new Key(relayed.getHost(), relayed.getStatus().getAttempt());
    }
}
