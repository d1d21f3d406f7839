package io.edgebid.core.origin;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Confirm;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Prepare;
import io.edgebid.core.proto.RelayedRelease;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashSet;
import java.util.Set;

/** Sends each host the prepare, confirm, suspend or release that a task's record calls for, until the host has replied. */
final class HostInstructor {

    /** Beyond a reply's timeout, since the host first exchanges messages with its worker. */
    private static final long RESEND_SLACK = Timing.fromMillis(150);

    private final LeaderContext context;
    private final PeerTable peers;
    private final SiteLeaseGrantor leases;
    private final StateFetches stateFetches;
    private final Set<String> taskIdsAwaitingResend = new HashSet<>();

    HostInstructor(LeaderContext context, PeerTable peers, SiteLeaseGrantor leases, StateFetches stateFetches) {
        this.context = context;
        this.peers = peers;
        this.leases = leases;
        this.stateFetches = stateFetches;
    }

    /** Returns whether the task is active at a host that owes no reply about it. Only such a task can move. */
    boolean isSettled(TaskRecord task) {
        return task.hasPlacement()
                && MoveState.of(task) instanceof MoveState.Done
                && !TaskTable.hasEnded(task)
                && !mustStop(task);
    }

    /** Returns whether the task is active at its source while a winner prepares. */
    boolean isRunningForMove(TaskRecord task) {
        return MoveState.of(task) instanceof MoveState.Preparing && !mustStop(task);
    }

    /** Returns whether the origin takes the task back from its placement, whether or not it has another. */
    boolean mustStop(TaskRecord task) {
        return task.getVersionCompleted()
                || leases.isRevoked(task.getPlacement().getSite());
    }

    void instructHost(TaskRecord task) {
        if (!task.hasPlacement() || isSettled(task) || isRunningForMove(task)) {
            return;
        }
        String taskId = task.getSpec().getId();
        String host = task.getPlacement().getSite();
        if (TaskTable.hasEnded(task)) {
            sendAcknowledgedRelease(taskId, task.getPlacement());
            relayRelease(task);
        } else if (MoveState.of(task) instanceof MoveState.Starting(Placement winner) && !mustStop(task)) {
            if (Checkpoints.hasBlob(task.getCheckpoint())
                    && !winner.getCommitted()
                    && !winner.getConfirmed()
                    && !context.isLocal(host)) {
                // The confirm takes effect only once the checkpoint has arrived, which may outlast the hold.
                sendPrepare(task, winner, Prepare.newBuilder());
            }
            // It would start without the newer state that is being fetched.
            if (!stateFetches.isFetching(taskId)) {
                sendConfirm(task);
            }
        } else {
            // A revoked host that comes back can hand its tasks over without the wait, or the witnesses.
            boolean refusable =
                    task.getPreparation().hasRequest() && !Preparations.isIrrevocable(task.getPreparation());
            // A moved task could not start again while this site awaits its peers.
            if (mustStop(task) || !context.isAwaitingPeers()) {
                context.send(host, Placements.createSuspend(task, refusable));
            }
            if (MoveState.of(task) instanceof MoveState.CuttingOver(Placement winner) && !winner.getCommitted()) {
                sendPrepare(task, winner, Prepare.newBuilder());
            }
        }
        if (taskIdsAwaitingResend.add(taskId)) {
            context.schedule(getResendDelay(host), () -> resend(taskId));
        }
    }

    long getResendDelay(String site) {
        return RESEND_SLACK + (context.isLocal(site) ? 0 : peers.getReplyTimeout(peers.getPeer(site)));
    }

    long getRttNanos(String site) {
        return context.isLocal(site) ? 0 : peers.getPeer(site).getRtt().getMedianNanos();
    }

    /** Returns a value that the mean round trip is very unlikely to be under. */
    long getMinRttNanos(String site) {
        return context.isLocal(site) ? 0 : peers.getPeer(site).getRtt().getLowerBoundNanos();
    }

    /** No task starts anywhere without this message, so it waits while this site may have forgotten an execution. */
    void sendConfirm(TaskRecord task) {
        if (context.isReconciling() || context.isAwaitingPeers()) {
            return;
        }
        String host = task.getPlacement().getSite();
        Confirm.Builder confirm = Confirm.newBuilder()
                .setAttempt(Placements.toAttempt(task.getSpec().getId(), task.getPlacement()))
                .setEpoch(task.getEpoch())
                .setFirstEpoch(task.getFirstEpoch())
                .setOriginLeaseId(task.getPlacement().getOriginLeaseId())
                .setParameters(task.getSpec().getParameters())
                .setCheckpoint(task.getCheckpoint());
        if (task.hasFailures()) {
            confirm.setFailures(task.getFailures());
        }
        if (!context.isLocal(host)) {
            confirm.setLease(requireNonNull(leases.createGrant(host), "a placed task has no site lease"));
        }
        context.send(host, SiteMessage.newBuilder().setConfirm(confirm));
    }

    /** Frees the capacity of an attempt that cannot be running. */
    void sendRelease(String taskId, Placement placement) {
        context.send(placement.getSite(), Placements.createRelease(Placements.toAttempt(taskId, placement)));
    }

    /** The host replies that the attempt is gone, with a load report, once it has freed the capacity. */
    void sendAcknowledgedRelease(String taskId, Placement placement) {
        context.send(
                placement.getSite(),
                SiteMessage.newBuilder()
                        .setRelease(Release.newBuilder()
                                .setAttempt(Placements.toAttempt(taskId, placement))
                                .setAcknowledgementRequired(true)));
    }

    /** Returns whether another site's reply is overdue. */
    boolean isSilent(String site) {
        return !context.isLocal(site) && peers.isSilent(peers.getPeer(site));
    }

    void sendPrepare(TaskRecord task, Placement winner, Prepare.Builder prepare) {
        String host = winner.getSite();
        Attempt attempt = Placements.toAttempt(task.getSpec().getId(), winner);
        prepare.setAttempt(attempt);
        if (context.isLocal(host)) {
            context.send(host, SiteMessage.newBuilder().setPrepare(prepare));
            return;
        }
        LeaseGrant grant = leases.createGrant(host);
        if (grant != null) {
            context.send(host, SiteMessage.newBuilder().setPrepare(prepare.setLease(grant)));
        }
    }

    /** The witnesses keep a task running while the link to its host is down, so they must also be able to stop it. */
    private void relayRelease(TaskRecord task) {
        String host = task.getPlacement().getSite();
        if (!isSilent(host)) {
            return;
        }
        RelayedRelease.Builder release = RelayedRelease.newBuilder()
                .setOrigin(context.getSiteId())
                .setHost(host)
                .setAttempt(Placements.toAttempt(task.getSpec().getId(), task.getPlacement()));
        leases.listWitnesses(host)
                .forEach(witness ->
                        context.send(witness, SiteMessage.newBuilder().setRelayedRelease(release)));
    }

    private void resend(String taskId) {
        taskIdsAwaitingResend.remove(taskId);
        TaskRecord task = context.getLedger().getTasks().findById(taskId);
        if (task != null) {
            instructHost(task);
        }
    }
}
