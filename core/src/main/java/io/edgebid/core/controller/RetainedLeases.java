package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Revokes the known site leases of an origin that has lost entries, except where that would destroy a state that is too large to
 * store, and the host shows that the lost entries changed nothing there.
 *
 * <p>A task that is ready one lease after the loss has a lease that those entries did not end. If the host then has nothing but
 * running tasks in the ledger's epochs, nothing that was forgotten can start under that lease.
 */
final class RetainedLeases {
    private final LeaderContext context;
    private final Map<String, Generation> generationsByHost = new HashMap<>();
    private final Set<String> verifiedHosts = new HashSet<>();

    RetainedLeases(LeaderContext context) {
        this.context = context;
        for (Generation generation : context.getLedger().listGrantedGenerations()) {
            if (!generation.getRevoked()
                    && generation.getPreviousWitnessesCount() == 0
                    && context.getLedger().getTasks().listPlacedAt(generation.getSite()).stream()
                            .anyMatch(task -> Checkpoints.isTooLarge(task.getCheckpointError()))) {
                generationsByHost.put(generation.getSite(), generation);
                // The lost entries may have ended these leases.
                writeGeneration(generation.toBuilder().clearOriginLeaseId().clearTaskLeases());
            } else {
                writeGeneration(generation.toBuilder().setRevoked(true).clearTaskLeasesKept());
            }
        }
    }

    /** Takes a request that is the host's newest, and recent. */
    void handleLeaseRequest(String host, LeaseRequest request, long maxExtensionNanos) {
        Generation generation = generationsByHost.get(host);
        List<PlacementStatus> statuses = request.getStatusesList();
        if (generation != null
                && context.isLocal(request.getLease().getOrigin())
                && request.getLease().getGenerationId() == generation.getId()
                && request.getWitnessVersion() == generation.getWitnessVersion()
                && request.getAfterAttemptId() == 0
                && !request.hasLastAttemptId()
                && context.getAge(context.getStartNanos()) > Timing.addDrift(Timing.SITE_LEASE + maxExtensionNanos)
                && statuses.stream().anyMatch(status -> status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY)
                && statuses.stream().allMatch(status -> isKnownAndRunning(host, status))) {
            verifiedHosts.add(host);
        }
    }

    /** Revokes the lease of each host that is silent, or has not been verified in time. */
    void tick(SiteLeaseGrantor grantor, SiteLeaseGrantor.Listener listener, long maxExtensionNanos) {
        for (String host : List.copyOf(generationsByHost.keySet())) {
            if (isUndecided(host)
                    && (!grantor.isInContact(host)
                            || context.getAge(context.getStartNanos())
                                    > Timing.LINK_TIMEOUT + Timing.addDrift(maxExtensionNanos))) {
                generationsByHost.remove(host);
                Generation generation = context.getLedger().findGrantedGeneration(host);
                if (generation != null) {
                    writeGeneration(generation.toBuilder().setRevoked(true));
                    listener.onLeaseRevoked(host);
                }
            }
        }
    }

    boolean isUndecided(String host) {
        return generationsByHost.containsKey(host) && !isVerified(host);
    }

    boolean isVerified(String host) {
        return verifiedHosts.contains(host);
    }

    private boolean isKnownAndRunning(String host, PlacementStatus status) {
        TaskRecord task =
                context.getLedger().getTasks().findById(status.getAttempt().getTaskId());
        return task != null
                && !TaskTable.hasEnded(task)
                && Placements.matches(task.getPlacement(), host, status.getAttempt())
                && status.getEpoch() == task.getEpoch()
                && (status.getPhase() == PlacementPhase.PLACEMENT_PHASE_STARTED
                        || status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY);
    }

    private void writeGeneration(Generation.Builder generation) {
        context.write(LedgerRecord.newBuilder().setPutGrantedGeneration(generation));
        context.endTransaction();
    }
}
