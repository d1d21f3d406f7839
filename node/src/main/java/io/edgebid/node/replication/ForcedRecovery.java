package io.edgebid.node.replication;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.PeerStatus;
import io.edgebid.node.proto.PeerStatusOrBuilder;
import io.edgebid.node.proto.ReplicationMessage;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One operator's order: checks that no reachable node has a leader and that the operator accepts the loss, then lets them
 * recover without the others.
 */
final class ForcedRecovery {
    private static final long POLL_PERIOD_NANOS = 100_000_000;
    /** Longer than a failover, so that an election in progress is not taken for a lost quorum. */
    private static final int SURVEY_POLL_COUNT = 7;

    private static final int MAX_POLL_COUNT = 50;

    private final LocalNode local;
    private final StatusTable peers;
    private final GroupRecovery recovery;
    private final RecoveryLoss acceptedLoss;
    /** An idle standby has no timer. */
    private final Runnable onPermitted;

    private final Consumer<RecoveryResult> onResult;
    private final long startNanos;
    private int pollCount;
    private long lastPollNanos;
    private GroupId oldGroup = GroupId.getDefaultInstance();
    /** Null until the first order is sent. */
    private @Nullable RecoverySurvey survey;

    ForcedRecovery(
            LocalNode local,
            StatusTable peers,
            GroupRecovery recovery,
            RecoveryLoss acceptedLoss,
            Runnable onPermitted,
            Consumer<RecoveryResult> onResult) {
        this.local = local;
        this.peers = peers;
        this.recovery = recovery;
        this.acceptedLoss = acceptedLoss;
        this.onPermitted = onPermitted;
        this.onResult = onResult;
        this.startNanos = local.getLoop().nanoTime();
    }

    void pollSite() {
        GroupId group = local.getCommitPoint().getPosition().getGroup();
        if (pollCount <= SURVEY_POLL_COUNT) {
            oldGroup = group;
        }
        if (pollCount < SURVEY_POLL_COUNT) {
            sendRequests(PeerStatus.Request.PROBE);
        } else if (LogOrder.isNewer(group, oldGroup)) {
            onResult.accept(new RecoveryResult(
                    Status.RECOVERED,
                    "Started a new group with voters %s from %s."
                            .formatted(local.getVoters(), survey == null ? "the newest log" : survey.description())));
        } else if (hasOldLeader()) {
            boolean ordered = pollCount > SURVEY_POLL_COUNT;
            onResult.accept(
                    ordered
                            ? createUnknownResult("The old group elected a leader after the recovery had begun.")
                            : new RecoveryResult(Status.REFUSED, "The site has a quorum and needs no recovery."));
        } else if (local.getLoop().nanoTime() - startNanos >= MAX_POLL_COUNT * POLL_PERIOD_NANOS) {
            onResult.accept(createUnknownResult("No new group has committed within 5 s."));
        } else {
            orderRecovery();
        }
    }

    private void orderRecovery() {
        if (survey == null) {
            // A node that was heard just before the order may have failed since.
            peers.expireStatuses(startNanos);
            survey = RecoverySurvey.surveySite(local, peers);
        }
        if (survey.loss().compareTo(acceptedLoss) > 0) {
            onResult.accept(new RecoveryResult(Status.REFUSED, survey.describeRefusal()));
        } else {
            recovery.permitForcedRecovery(local.getLoop().nanoTime(), survey.position());
            onPermitted.run();
            sendRequests(PeerStatus.Request.FORCE_RECOVERY);
        }
    }

    /** A node that has got the order may have left the old group, and may found the new one later. */
    private static RecoveryResult createUnknownResult(String cause) {
        return new RecoveryResult(
                Status.UNKNOWN,
                cause + " The recovery may still take effect: check the site's status before trying again.");
    }

    private boolean hasOldLeader() {
        return showsOldLeader(local.describeStatus())
                || peers.listPeers().stream()
                        .anyMatch(peer -> peer.receivedNanos() >= lastPollNanos && showsOldLeader(peer.status()));
    }

    /** A voter with a failing disk can elect a leader that never commits. */
    private boolean showsOldLeader(PeerStatusOrBuilder status) {
        return status.getHasLeader()
                && !status.getTermUncommitted()
                && status.getGroup().equals(oldGroup);
    }

    private void sendRequests(PeerStatus.Request request) {
        pollCount++;
        lastPollNanos = local.getLoop().nanoTime();
        local.getOtherNodes().forEach(node -> sendRequest(node, request));
        local.getLoop().schedule(POLL_PERIOD_NANOS, this::pollSite);
    }

    /** The echo makes an order expire on its way, or in a paused node's socket. A node without a status ignores orders. */
    private void sendRequest(int node, PeerStatus.Request request) {
        PeerStatus.Builder status = local.describeStatus().setRequest(request);
        if (survey != null) {
            status.setMinForcedPosition(survey.position());
        }
        peers.findPeer(node)
                .map(StatusTable.ReceivedStatus::status)
                .filter(PeerStatus::hasSentNanos)
                .ifPresent(latest -> status.setEchoNanos(latest.getSentNanos()));
        local.sendMessage(
                peers.getEndpoint(node), ReplicationMessage.newBuilder().setStatus(status));
    }
}
