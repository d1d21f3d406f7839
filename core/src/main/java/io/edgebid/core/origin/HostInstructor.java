package io.edgebid.core.origin;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Confirm;
import io.edgebid.core.proto.RelayedRelease;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashSet;
import java.util.Set;

/** Sends each host the confirm, suspend or release that a task's record calls for, until the host has replied. */
final class HostInstructor {
    private static final long RESEND_SLACK = Timing.fromMillis(150);

    private final LeaderContext context;
    private final PeerTable peers;
    private final SiteLeaseGrantor leases;
    private final Set<String> taskIdsAwaitingResend = new HashSet<>();

    HostInstructor(LeaderContext context, PeerTable peers, SiteLeaseGrantor leases) {
        this.context = context;
        this.peers = peers;
        this.leases = leases;
    }

    /** Returns whether the task is active at a host that owes no reply about it. Only such a task can move. */
    boolean isSettled(TaskRecord task) {
        return task.getPlacement().getConfirmed()
                && !task.hasRequest()
                && !TaskTable.hasEnded(task)
                && !leases.isRevoked(task.getPlacement().getSite());
    }

    void instructHost(TaskRecord task) {
        if (!task.hasPlacement() || isSettled(task)) {
            return;
        }
        String taskId = task.getSpec().getId();
        String host = task.getPlacement().getSite();
        if (TaskTable.hasEnded(task)) {
            context.send(
                    host,
                    SiteMessage.newBuilder()
                            .setRelease(Release.newBuilder()
                                    .setAttempt(Placements.toAttempt(taskId, task.getPlacement()))
                                    .setAcknowledgementRequired(true)));
            relayRelease(task);
        } else if (leases.isRevoked(host)) {
            // A host that comes back can hand its tasks over without the wait, or the witnesses.
            context.send(host, Placements.createSuspend(task));
        } else {
            sendConfirm(task);
        }
        if (taskIdsAwaitingResend.add(taskId)) {
            context.schedule(
                    RESEND_SLACK + (context.isLocal(host) ? 0 : peers.getReplyTimeout(peers.getPeer(host))),
                    () -> resend(taskId));
        }
    }

    void sendConfirm(TaskRecord task) {
        String host = task.getPlacement().getSite();
        Confirm.Builder confirm = Confirm.newBuilder()
                .setAttempt(Placements.toAttempt(task.getSpec().getId(), task.getPlacement()))
                .setEpoch(task.getEpoch())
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

    /** The witnesses keep a task running while the link to its host is down, so they must also be able to stop it. */
    private void relayRelease(TaskRecord task) {
        String host = task.getPlacement().getSite();
        if (context.isLocal(host) || !peers.isSilent(peers.getPeer(host))) {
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
