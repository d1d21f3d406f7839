package io.edgebid.node.replication;

import io.edgebid.core.model.GroupEpochs;
import io.edgebid.node.proto.Fence;
import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.LogPosition;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.PeerStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a group at a site that has no quorum, which includes its first boot. The node with the newest log has a
 * {@link RecoveryQuorum} accept a fence, then founds the new group from that log. A leader changes its group's size in the
 * same way.
 */
final class GroupRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupRecovery.class);
    /** How long nodes that are not required get to report a newer log. */
    private static final long DISCOVERY_NANOS = 750_000_000;
    /** How long the required nodes may be present without a leader before a recovery starts, or starts again. */
    private static final long STALL_TIMEOUT_NANOS = 3_000_000_000L;

    private static final long FORCE_LIFETIME_NANOS = 600_000_000;
    private static final long WARNING_PERIOD_NANOS = 30_000_000_000L;

    private final LocalNode local;
    private final StatusTable peers;
    private boolean searching;
    private long searchStartNanos;
    private long stallStartNanos;
    private long lastWarningNanos;
    private long forcedUntilNanos = Long.MIN_VALUE;
    private @Nullable FenceAttempt attempt;
    /** Until then, this node follows the leader that is resizing its group, or is that leader. */
    private long resizeEndNanos = Long.MIN_VALUE;

    GroupRecovery(LocalNode local, StatusTable peers) {
        this.local = local;
        this.peers = peers;
    }

    /** Probes the site while this node has no leader and may be needed. Other standbys stay silent. */
    void searchForGroup() {
        boolean needed = !local.hasLeader()
                && (local.getMember() != null
                        || local.getVoters().contains(local.getId().index())
                        || (local.getStore().getPosition().hasGroup() && !local.isLogOutdated())
                        || isForced());
        if (!needed) {
            searching = false;
            return;
        }
        if (!searching) {
            startSearch();
        }
        advanceRecovery();
        sendRequests();
    }

    boolean isSearching() {
        return searching;
    }

    /**
     * Lets this node recover without the missing nodes for a short time from {@code orderNanos}. The operator's node keeps
     * renewing it. A log that ends before {@code minPosition} would lose more than the operator has accepted.
     */
    void permitForcedRecovery(long orderNanos, LogPosition minPosition) {
        if (LogOrder.isNewer(minPosition, local.getStore().getPosition())) {
            return;
        }
        forcedUntilNanos =
                Math.max(forcedUntilNanos, Math.min(orderNanos, local.getLoop().nanoTime()) + FORCE_LIFETIME_NANOS);
    }

    void handleFence(Fence fence) {
        RaftMember member = local.getMember();
        boolean resizing = member != null
                && member.getMembership().hasResize()
                && GroupSize.decode(fence.getGroup()) != member.getSize();
        if ((resizing || !local.hasLeader())
                && fence.getGroup().getEpoch() > local.getFence().getGroup().getEpoch()
                && !LogOrder.isNewer(local.getStore().getPosition(), fence.getPosition())) {
            local.acceptFence(fence);
            if (resizing) {
                resizeEndNanos = local.getLoop().nanoTime() + DISCOVERY_NANOS;
            }
        }
    }

    void handleStatus(Endpoint sender, PeerStatus status) {
        if (attempt != null) {
            attempt.recordStatus(sender, status);
        }
        advanceRecovery();
    }

    /** Ends this leader's group for one of the planned size, if the nodes that this needs are present. */
    void startResize(RaftMember leader) {
        RecoveryQuorum quorum = new RecoveryQuorum(local, peers);
        if (quorum.chooseSize() == leader.getSize() || quorum.mayLoseEntries()) {
            return;
        }
        // The followers accept only the fence of a log that is as new as theirs.
        leader.getWriter().submitAllEntries();
        local.leaveGroup();
        startSearch();
        resizeEndNanos = searchStartNanos + DISCOVERY_NANOS;
        proposeFence(quorum);
    }

    private void startSearch() {
        searching = true;
        searchStartNanos = local.getLoop().nanoTime();
        stallStartNanos = searchStartNanos;
        lastWarningNanos = searchStartNanos;
    }

    /** Takes the next step that the peers' statuses allow. */
    private void advanceRecovery() {
        if (!searching) {
            return;
        }
        long nowNanos = local.getLoop().nanoTime();
        if (local.getStore().getWrites().isHoldingEffects()) {
            // No other node can have answered this one's fence yet.
            stallStartNanos = nowNanos;
            return;
        }
        RecoveryQuorum quorum = new RecoveryQuorum(local, peers);
        boolean founder = nowNanos < resizeEndNanos ? isProposing() : isFounder();
        if (!founder || isBlocked(quorum, nowNanos)) {
            // A node is silent while it syncs the fence, and another fence would only silence it again.
            if (!founder || quorum.listMissingNodes().isEmpty()) {
                attempt = null;
            }
            stallStartNanos = nowNanos;
            return;
        }
        GroupId group = local.getFence().getGroup();
        if (!local.getFence().getNodesList().containsAll(quorum.getPresentNodes())
                || peers.hasStatus(this::hasCompetingFence)
                || GroupSize.decode(group) != quorum.chooseSize()
                || (quorum.mayLoseEntries() && !isNewHistory(group))) {
            attempt = null;
        }
        if (attempt != null && attempt.isCurrent() && attempt.advanceAttempt(quorum)) {
            foundGroup(quorum, attempt, quorum.createMembership(attempt::getMember));
        } else if (nowNanos - stallStartNanos > STALL_TIMEOUT_NANOS
                || (!isProposing() && isDiscoveryComplete(nowNanos) && !hasLiveQuorum())) {
            proposeFence(quorum);
        }
    }

    /** Returns whether nobody has a leader and this node has the newest log. The lowest index that has not withdrawn wins a tie. */
    private boolean isFounder() {
        LogPosition position = local.getStore().getPosition();
        return !local.hasLeader()
                && !local.isWithdrawn()
                && !local.isAbstaining()
                && !peers.hasStatus(PeerStatus::getHasLeader)
                && peers.listPeers().stream()
                        .filter(peer -> !peer.status().getCannotFound() || !local.mayFoundGroup())
                        .noneMatch(peer -> LogOrder.isNewer(peer.status().getPosition(), position)
                                || (peer.status().getPosition().equals(position)
                                        && !peer.status().getWithdrawn()
                                        && (peer.endpoint().node()
                                                        < local.getId().index()
                                                || peer.status().getCannotFound() == local.mayFoundGroup())));
    }

    private boolean isBlocked(RecoveryQuorum quorum, long nowNanos) {
        String unmetPrecondition = isForced() ? null : quorum.findUnmetPrecondition();
        if (unmetPrecondition != null && nowNanos - lastWarningNanos > WARNING_PERIOD_NANOS) {
            lastWarningNanos = nowNanos;
            LOGGER.warn(
                    "{} has no quorum and {}; after a permanent loss, run 'edgebid site recover'",
                    local.getId(),
                    unmetPrecondition);
        }
        return unmetPrecondition != null;
    }

    private boolean isNewHistory(GroupId group) {
        return GroupEpochs.getHistoryId(group.getEpoch())
                > GroupEpochs.getHistoryId(
                        local.getStore().getPosition().getGroup().getEpoch());
    }

    private boolean isDiscoveryComplete(long nowNanos) {
        return peers.listPeers().size() == local.getOtherNodes().size()
                || nowNanos - searchStartNanos >= DISCOVERY_NANOS;
    }

    /** Returns whether enough of the voters' incarnations still exist to elect a leader. */
    private boolean hasLiveQuorum() {
        List<Membership> memberships = local.getStore().getLatestMemberships();
        List<Member> voters =
                memberships.isEmpty() ? List.of() : memberships.getFirst().getVotersList();
        long liveCount = voters.stream()
                .filter(voter -> voter.getIncarnation() != 0
                        && getMember(voter.getNode()).equals(voter))
                .count();
        GroupSize size = GroupSize.decode(local.getStore().getPosition().getGroup());
        return liveCount >= size.getCommitQuorum(voters.size());
    }

    private void proposeFence(RecoveryQuorum quorum) {
        LogPosition position = local.getStore().getPosition();
        long highestEpoch = Stream.concat(
                        RecoveryQuorum.streamFences(local, peers).map(Fence::getGroup),
                        Stream.of(
                                position.getGroup(),
                                local.getCommitPoint().getPosition().getGroup()))
                .mapToLong(GroupId::getEpoch)
                .reduce(0, Math::max);
        if (quorum.mayLoseEntries()) {
            highestEpoch = GroupEpochs.startHistory(
                    highestEpoch, local.getUnixMillis(), quorum.getDisks().hasNewestLog(LogSource.LOG_SOURCE_RESTORED));
        }
        local.acceptFence(Fence.newBuilder()
                .setGroup(GroupId.newBuilder()
                        .setEpoch(highestEpoch + 1)
                        .setNonce(local.getRandom().nextLong())
                        .setVoterCount(quorum.chooseSize().encode()))
                .setPosition(position)
                .addAllNodes(quorum.getPresentNodes())
                .build());
        attempt = new FenceAttempt(local, peers);
        stallStartNanos = local.getLoop().nanoTime();
        if (quorum.getPresentNodes().size() == 1) {
            foundGroup(quorum, attempt, quorum.createMembership(this::getMember));
        } else {
            sendRequests();
        }
    }

    private void sendRequests() {
        for (int node : local.getOtherNodes()) {
            boolean fenced = isProposing() && local.getFence().getNodesList().contains(node);
            local.sendStatus(
                    peers.getEndpoint(node), fenced ? PeerStatus.Request.ACCEPT_FENCE : PeerStatus.Request.PROBE);
        }
    }

    private void foundGroup(RecoveryQuorum quorum, FenceAttempt accepted, Membership membership) {
        LOGGER.info(
                "{} starts group {} with voters {}",
                local.getId(),
                local.getFence().getGroup().getEpoch(),
                RecoveryQuorum.listNodes(membership.getVotersList()));
        if (isNewHistory(local.getFence().getGroup())) {
            LOGGER.warn(
                    "{} continues from a log that may lack committed entries: the site serves nothing until the executions"
                            + " that it has forgotten have stopped, and raises its fencing tokens",
                    local.getId());
        }
        // Absent nodes may still be a quorum of the old group after a forced recovery.
        local.foundGroup(membership, quorum.mayLoseEntries() ? Long.MAX_VALUE : accepted.findQuorumEndNanos());
        searching = false;
    }

    private boolean hasCompetingFence(PeerStatus status) {
        return status.getFence().getGroup().getEpoch()
                        >= local.getFence().getGroup().getEpoch()
                && !status.getFence().equals(local.getFence());
    }

    private Member getMember(int node) {
        return (node == local.getId().index() ? local.getEndpoint() : peers.getEndpoint(node)).encode();
    }

    private boolean isProposing() {
        return attempt != null && attempt.isCurrent();
    }

    private boolean isForced() {
        return local.getLoop().nanoTime() < forcedUntilNanos;
    }
}
