package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.origin.TaskWriter.Start;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Preparation;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.TaskRecord;
import org.jspecify.annotations.Nullable;

/**
 * The moves that are {@link MoveState.Preparing} or {@link MoveState.Prepared}.
 *
 * <p>A winner has no epoch, so it can be dropped at any moment without a reply. Its capacity cannot leak: the record
 * commits before the winner hears of it, the winner lists the reservation in each lease renewal, and the origin
 * releases whatever its records do not name.
 */
final class Preparations {
    private final LeaderContext context;
    private final SiteLeaseGrantor leases;
    private final HostInstructor hosts;
    private final ForwardingUplink forwarding;
    private final TaskWriter writer;

    Preparations(
            LeaderContext context,
            SiteLeaseGrantor leases,
            HostInstructor hosts,
            ForwardingUplink forwarding,
            TaskWriter writer) {
        this.context = context;
        this.leases = leases;
        this.hosts = hosts;
        this.forwarding = forwarding;
        this.writer = writer;
    }

    /** A client is told that a task on a silent host has not moved. Any other move waits, since that host may be stopping it. */
    boolean canPrepare(TaskRecord task, boolean requested) {
        return context.getLedger().hasFormat(3)
                && !(requested && hosts.isSilent(task.getPlacement().getSite()));
    }

    /** Commits the decision for a task that is still stopping. {@link RequestTimer} answers an {@code early} one. */
    void prepareWinner(TaskRecord task, Placement winner, @Nullable OpenRequest request, boolean early) {
        if (!context.isLocal(winner.getSite())) {
            leases.openGeneration(winner.getSite());
        }
        Preparation.Builder preparation =
                Preparation.newBuilder().setWinner(winner).setEarly(early);
        if (request != null) {
            preparation.setRequest(request);
        }
        hosts.instructHost(writer.saveTask(task.toBuilder().setPreparation(preparation)));
    }

    void handleWinnerStatus(TaskRecord task, PlacementStatus status) {
        Placement winner = task.getPreparation().getWinner();
        switch (status.getPhase()) {
            case PLACEMENT_PHASE_SUSPENDED -> {
                leases.recordStatus(winner.getSite());
                if (!winner.getPrepared()) {
                    TaskRecord.Builder prepared = task.toBuilder();
                    prepared.getPreparationBuilder().getWinnerBuilder().setPrepared(true);
                    writer.saveTask(
                            task.getPreparation().getEarly() ? prepared : answerPlaced(prepared, Start.PREPARING));
                }
            }
            case PLACEMENT_PHASE_GONE, PLACEMENT_PHASE_RETURNED, PLACEMENT_PHASE_COMPLETED ->
                writer.saveTask(dropWinner(task.toBuilder(), RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED));
            case PLACEMENT_PHASE_CONFIRMED, PLACEMENT_PHASE_STARTED, PLACEMENT_PHASE_READY, UNRECOGNIZED -> {}
        }
    }

    /** A confirm to a silent winner would keep the task down until that winner's lease is over. */
    void handleSilentSite(String site) {
        for (TaskRecord task : context.getLedger().getTasks().listPreparingAt(site)) {
            writer.saveTask(dropWinner(task.toBuilder(), RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED));
            context.endTransaction();
        }
    }

    /** Answers the request of the task's preparation, if that is open. */
    TaskRecord.Builder answerPlaced(TaskRecord.Builder task, Start start) {
        Preparation preparation = task.getPreparation();
        if (preparation.hasRequest()) {
            writer.answerPlaced(task, preparation.getRequest(), preparation.getWinner(), start)
                    .getPreparationBuilder()
                    .clearRequest();
        }
        return task;
    }

    /**
     * Ends the preparation of a task that no longer runs. Returns the winner, at which the caller must place the task, or
     * null if there is none that can take it.
     */
    @Nullable
    Placement takeWinner(TaskRecord.Builder task) {
        if (!task.hasPreparation()) {
            return null;
        }
        Preparation preparation = task.getPreparation();
        if (leases.isRevoked(preparation.getWinner().getSite())) {
            dropWinner(task, RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED);
            return null;
        }
        if (!hosts.acceptsCheckpoint(preparation.getWinner().getSite(), task.getCheckpoint())) {
            dropWinner(task, RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE);
            return null;
        }
        if (!forwarding.fits(Placements.replacePlacement(task.clone(), preparation.getWinner()))) {
            dropWinner(task, RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK);
            return null;
        }
        if (preparation.hasRequest()) {
            task.setRequest(preparation.getRequest());
        }
        task.clearPreparation();
        return preparation.getWinner();
    }

    /** Releases the winner, if the task has one, and refuses its request with {@code reason} if that is still open. */
    TaskRecord.Builder dropWinner(TaskRecord.Builder task, RefusalReason reason) {
        if (!task.hasPreparation()) {
            return task;
        }
        Preparation preparation = task.getPreparation();
        hosts.sendRelease(task.getSpec().getId(), preparation.getWinner());
        if (preparation.hasRequest()) {
            writer.refuseDecided(task, preparation.getRequest(), preparation.getWinner(), reason);
        }
        return TaskWriter.markFault(task).clearPreparation();
    }
}
