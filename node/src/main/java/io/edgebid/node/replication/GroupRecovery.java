package io.edgebid.node.replication;

import io.edgebid.core.model.GroupEpochs;
import io.edgebid.core.model.Site;
import io.edgebid.node.proto.CommitPoint;
import io.edgebid.node.proto.Fence;
import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.LogPosition;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.PeerStatus;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a group at a site that has no quorum, which includes its first boot. The node with the newest log has every
 * node that could hold a committed entry accept a fence, then founds the new group from that log. The safety argument
 * is in docs/replication.md.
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
    /** The incarnation with which this node proposed its fence. The attempt ends with that incarnation. */
    private @Nullable Endpoint proposer;

    GroupRecovery(LocalNode local, StatusTable peers) {
        this.local = local;
        this.peers = peers;
    }

    /** Probes the site while this node has no leader and may be needed. Other standbys stay silent. */
    void searchForGroup() {
        boolean wasSearching = searching;
        searching = !local.hasLeader()
                && (local.getMember() != null
                        || local.getVoters().contains(local.getId().index())
                        || (local.getStore().getPosition().hasGroup() && !isLogOutdated())
                        || isForced());
        if (!searching) {
            return;
        }
        if (!wasSearching) {
            searchStartNanos = local.getLoop().nanoTime();
            stallStartNanos = searchStartNanos;
            lastWarningNanos = searchStartNanos;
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
        if (!local.hasLeader()
                && fence.getGroup().getEpoch() > local.getFence().getGroup().getEpoch()
                && !LogOrder.isNewer(local.getStore().getPosition(), fence.getPosition())) {
            local.acceptFence(fence);
        }
    }

    /** Takes the next step that the peers' statuses allow. */
    void advanceRecovery() {
        if (!searching) {
            return;
        }
        long nowNanos = local.getLoop().nanoTime();
        if (local.getStore().getWrites().isHoldingEffects()) {
            // No other node can have answered this one's fence yet.
            stallStartNanos = nowNanos;
            return;
        }
        SiteDisks disks = new SiteDisks(local, peers);
        SequencedSet<Integer> nodes = listRequiredNodes(disks);
        List<Integer> missingNodes =
                nodes.stream().filter(node -> !isPresent(node)).toList();
        nodes.removeAll(missingNodes);
        if (!isFounder() || isBlocked(missingNodes, disks, nowNanos)) {
            // A node is silent while it syncs the fence, and another fence would only silence it again.
            if (!isFounder() || missingNodes.isEmpty()) {
                proposer = null;
            }
            stallStartNanos = nowNanos;
            return;
        }
        boolean entriesLost = disks.mayLackEntries() || findObstacle(missingNodes, disks) != null;
        if (!local.getFence().getNodesList().containsAll(nodes)
                || peers.hasStatus(this::hasCompetingFence)
                || (entriesLost && !isNewHistory(local.getFence().getGroup()))) {
            proposer = null;
        }
        if (isProposing() && nodes.stream().allMatch(this::hasAcceptedFence)) {
            foundGroup(nodes);
        } else if (nowNanos - stallStartNanos > STALL_TIMEOUT_NANOS
                || (!isProposing() && isDiscoveryComplete(nowNanos) && !hasLiveQuorum())) {
            proposeFence(nodes, entriesLost, disks.hasNewestLog(LogSource.LOG_SOURCE_RESTORED));
        }
    }

    /** Returns this node, then each node that may hold a committed entry which this node's log lacks, voters first. */
    private SequencedSet<Integer> listRequiredNodes(SiteDisks disks) {
        SequencedSet<Integer> nodes = new LinkedHashSet<>(List.of(local.getId().index()));
        List<Membership> memberships = local.getStore().getLatestMemberships();
        memberships.forEach(membership -> membership.getVotersList().forEach(voter -> nodes.add(voter.getNode())));
        if (memberships.isEmpty()) {
            nodes.addAll(local.getVoters());
        } else if (memberships.getFirst().getVotersCount() < Site.VOTER_COUNT) {
            // The learner's promotion can commit on the learner and only one of these voters.
            memberships.getFirst().getLearnersList().forEach(learner -> nodes.add(learner.getNode()));
        }
        if (!memberships.isEmpty()) {
            Membership latest = memberships.getFirst();
            boolean quorumProven = hasFixedQuorum(memberships) && disks.hasProvenQuorum(latest);
            nodes.removeIf(
                    node -> !isPresent(node) && (quorumProven || (isCommitted(latest) && !hasMember(latest, node))));
        }
        streamFences().filter(this::mayHaveNewerGroup).forEach(fence -> nodes.addAll(fence.getNodesList()));
        return nodes;
    }

    /** Returns whether any later entry, also a change of members, can commit only on one of any two latest voters. */
    private boolean hasFixedQuorum(List<Membership> memberships) {
        Membership latest = memberships.getFirst();
        return (latest.getLearnersCount() == 0 || latest.getVotersCount() == Site.VOTER_COUNT)
                && memberships.stream()
                        .anyMatch(each ->
                                isCommitted(each) && each.getVotersList().equals(latest.getVotersList()));
    }

    /** The previous membership then no longer matters. */
    private boolean isCommitted(Membership membership) {
        CommitPoint commitPoint = local.getCommitPoint();
        return commitPoint
                        .getPosition()
                        .getGroup()
                        .equals(local.getStore().getPosition().getGroup())
                && commitPoint.getMembership().equals(membership);
    }

    private static boolean hasMember(Membership membership, int node) {
        return Stream.concat(membership.getVotersList().stream(), membership.getLearnersList().stream())
                .anyMatch(member -> member.getNode() == node);
    }

    private Stream<Fence> streamFences() {
        return Stream.concat(
                Stream.of(local.getFence()),
                peers.listPeers().stream().map(peer -> peer.status().getFence()));
    }

    private boolean mayHaveNewerGroup(Fence fence) {
        return LogOrder.isNewer(fence.getGroup(), local.getStore().getPosition().getGroup())
                && !LogOrder.isNewer(local.getCommitPoint().getPosition(), fence.getPosition());
    }

    /** Returns whether nobody has a leader and this node has the newest log. The lowest index that has not withdrawn wins a tie. */
    private boolean isFounder() {
        LogPosition position = local.getStore().getPosition();
        return !local.hasLeader()
                && !local.isWithdrawn()
                && !local.isAbstaining()
                && peers.listPeers().stream()
                        .noneMatch(peer -> peer.status().getHasLeader()
                                || LogOrder.isNewer(peer.status().getPosition(), position)
                                || (peer.status().getPosition().equals(position)
                                        && !peer.status().getWithdrawn()
                                        && peer.endpoint().node()
                                                < local.getId().index()));
    }

    private boolean isBlocked(List<Integer> missingNodes, SiteDisks disks, long nowNanos) {
        String obstacle = isForced() ? null : findObstacle(missingNodes, disks);
        if (obstacle != null && nowNanos - lastWarningNanos > WARNING_PERIOD_NANOS) {
            lastWarningNanos = nowNanos;
            LOGGER.warn(
                    "{} has no quorum and {}; after a permanent loss, run 'edgebid site recover'",
                    local.getId(),
                    obstacle);
        }
        return obstacle != null;
    }

    /** Returns why this node's log may lack a committed entry, unless an operator has accepted that by restoring it. */
    private @Nullable String findObstacle(List<Integer> missingNodes, SiteDisks disks) {
        return (!missingNodes.isEmpty() || isLogOutdated())
                ? "waits for " + (missingNodes.isEmpty() ? "a node with the committed log" : "nodes " + missingNodes)
                : findDiskObstacle(disks);
    }

    private @Nullable String findDiskObstacle(SiteDisks disks) {
        if (!local.getStore().getPosition().hasGroup()
                && !disks.listAbsentNodes().isEmpty()) {
            // Any of them may have been a voter since the first three lost their disks.
            return "no log, and waits for nodes %s, which may have one".formatted(disks.listAbsentNodes());
        }
        if (disks.mayLackEntries() && !disks.isNewestLogRestored()) {
            return "may lack committed entries, since the disks of nodes %s are empty or copied"
                    .formatted(disks.listUntrustedVoters());
        }
        return null;
    }

    private boolean isNewHistory(GroupId group) {
        return GroupEpochs.getHistoryId(group.getEpoch())
                > GroupEpochs.getHistoryId(
                        local.getStore().getPosition().getGroup().getEpoch());
    }

    private boolean isLogOutdated() {
        return LogOrder.isNewer(
                local.getCommitPoint().getPosition(), local.getStore().getPosition());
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
                .filter(voter -> getMember(voter.getNode()).equals(voter))
                .count();
        return liveCount > voters.size() / 2;
    }

    private void proposeFence(SequencedSet<Integer> nodes, boolean entriesLost, boolean restored) {
        LogPosition position = local.getStore().getPosition();
        long highestEpoch = Stream.concat(
                        streamFences().map(Fence::getGroup),
                        Stream.of(
                                position.getGroup(),
                                local.getCommitPoint().getPosition().getGroup()))
                .mapToLong(GroupId::getEpoch)
                .reduce(0, Math::max);
        if (entriesLost) {
            highestEpoch = GroupEpochs.startHistory(highestEpoch, local.getUnixMillis(), restored);
        }
        local.acceptFence(Fence.newBuilder()
                .setGroup(GroupId.newBuilder()
                        .setEpoch(highestEpoch + 1)
                        .setNonce(local.getRandom().nextLong()))
                .setPosition(position)
                .addAllNodes(nodes)
                .build());
        proposer = local.getEndpoint();
        stallStartNanos = local.getLoop().nanoTime();
        if (nodes.size() == 1) {
            foundGroup(nodes);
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

    private void foundGroup(SequencedSet<Integer> nodes) {
        List<Integer> voters = nodes.stream().limit(Site.VOTER_COUNT).toList();

        LOGGER.info(
                "{} starts group {} with voters {}",
                local.getId(),
                local.getFence().getGroup().getEpoch(),
                voters);
        if (isNewHistory(local.getFence().getGroup())) {
            LOGGER.warn(
                    "{} continues from a log that may lack committed entries: the site serves nothing until the executions"
                            + " that it has forgotten have stopped, and raises its fencing tokens",
                    local.getId());
        }
        local.foundGroup(voters.stream().map(this::getMember).toList());
        searching = false;
    }

    private boolean hasCompetingFence(PeerStatus status) {
        return status.getFence().getGroup().getEpoch()
                        >= local.getFence().getGroup().getEpoch()
                && !status.getFence().equals(local.getFence());
    }

    private boolean hasAcceptedFence(int node) {
        return node == local.getId().index()
                || peers.findPeer(node)
                        .filter(peer -> peer.status().getFence().equals(local.getFence())
                                && !peer.status().hasGroup())
                        .isPresent();
    }

    private boolean isPresent(int node) {
        return node == local.getId().index() || peers.findPeer(node).isPresent();
    }

    private Member getMember(int node) {
        return (node == local.getId().index() ? local.getEndpoint() : peers.getEndpoint(node)).encode();
    }

    private boolean isProposing() {
        return local.getEndpoint().equals(proposer) && local.getMember() == null;
    }

    private boolean isForced() {
        return local.getLoop().nanoTime() < forcedUntilNanos;
    }
}
