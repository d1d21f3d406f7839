package io.edgebid.node.replication;

import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Site;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.MembershipChange;
import io.edgebid.node.proto.MembershipChange.Mode;
import io.edgebid.node.proto.PeerStatus;
import io.edgebid.node.proto.Resize;
import io.microraft.impl.state.RaftState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a group complete, live and spread over racks during one leadership: adds a learner, waits until it has caught up,
 * removes the voter that it replaces, then promotes it. Promoting first would make one voter too many, with which two quorums
 * need not overlap enough. It also plans a resize, once the site has the nodes for another size.
 */
final class VoterReplacement {
    private static final Logger LOGGER = LoggerFactory.getLogger(VoterReplacement.class);
    private static final long VOTER_TIMEOUT_NANOS = 5_000_000_000L;
    private static final long LEARNER_TIMEOUT_NANOS = 3_000_000_000L;
    private static final int MAX_LEARNER_LAG_COUNT = 2 * ReplicatedLog.MAX_IN_FLIGHT_COUNT;

    private final LocalNode local;
    private final RaftMember leader;
    private final StatusTable peers;
    private final int term;
    private final GroupSize size;
    private List<Member> announcedVoters = List.of();
    private int announcementIndex;
    private boolean changePending;
    /** The latest tick at which no resize was due. */
    private long sizeMatchedNanos;

    VoterReplacement(LocalNode local, RaftMember leader, StatusTable peers) {
        this.local = local;
        this.leader = leader;
        this.peers = peers;
        this.term = leader.getLeadershipTerm();
        this.size = leader.getSize();
        this.sizeMatchedNanos = local.getLoop().nanoTime();
    }

    boolean isCurrent() {
        return leader.getLeadershipTerm() == term;
    }

    /**
     * Looks for standbys if one is needed. Otherwise tells them the voters: all after a change, else one per tick, which it
     * also asks for its status if that could improve the group.
     */
    void contactStandbys() {
        List<Integer> nodes = new ArrayList<>(local.getOtherNodes());
        if (needsResize()) {
            nodes.forEach(node -> local.sendStatus(node, PeerStatus.Request.PROBE));
            return;
        }
        sizeMatchedNanos = local.getLoop().nanoTime();
        nodes.removeAll(
                leader.listResponsiveVoters().stream().map(Endpoint::node).toList());
        List<Member> voters = local.getCommitPoint().getMembership().getVotersList();
        if (needsVoter() || countLackingVoters() > 0) {
            nodes.forEach(node -> local.sendStatus(node, PeerStatus.Request.PROBE));
        } else if (!voters.equals(announcedVoters)) {
            announcedVoters = voters;
            nodes.forEach(node -> local.sendStatus(node, PeerStatus.Request.NONE));
        } else if (!nodes.isEmpty()) {
            announcementIndex = (announcementIndex + 1) % nodes.size();
            int node = nodes.get(announcementIndex);
            local.sendStatus(
                    node, findCrowdedVoter(node).isPresent() ? PeerStatus.Request.PROBE : PeerStatus.Request.NONE);
        }
    }

    /** Starts the next membership change, if one is due. */
    void advanceReplacement() {
        if (changePending || !isCurrent()) {
            return;
        }
        Membership membership = leader.getMembership();
        if (membership.getLearnersCount() > 0) {
            advanceLearner(Endpoint.decode(membership.getLearners(0)));
            return;
        }
        findDeletedVoter()
                .map(voter -> createChange(Mode.REMOVE_MEMBER, voter))
                .or(() -> chooseLearner().map(standby -> createChange(Mode.ADD_LEARNER, standby)))
                .or(this::planResize)
                .ifPresent(this::changeMembership);
    }

    private Optional<Endpoint> chooseLearner() {
        boolean needed = needsVoter();
        // Each status of a standby leads here, so the usual case must not visit them all.
        if (!needed && (needsResize() || !hasCrowdedRack())) {
            return Optional.empty();
        }
        List<Integer> liveVoters = new ArrayList<>(List.of(local.getId().index()));
        leader.listResponsiveVoters().forEach(voter -> liveVoters.add(voter.node()));
        Membership membership = leader.getMembership();
        // Any voter may come to found the resized group, of which it must then be one.
        return listStandbys().stream()
                .filter(standby -> !membership.hasResize()
                        || membership.getResize().getNodesList().contains(standby.node()))
                .filter(standby -> needed
                        ? !liveVoters.contains(standby.node())
                        : findCrowdedVoter(standby.node()).isPresent())
                // A restarted voter comes first, since other sites are connected to its node.
                .min(Comparator.comparing(
                                (Endpoint standby) -> !local.getVoters().contains(standby.node()))
                        .thenComparingInt(standby -> local.getSite().countInDomain(liveVoters, standby.node())));
    }

    private void advanceLearner(Endpoint learner) {
        RaftState state = leader.getState();
        long requiredIndex =
                Math.max(state.committedGroupMembers().getLogIndex(), state.commitIndex() - MAX_LEARNER_LAG_COUNT);
        if (hasFailed(learner, LEARNER_TIMEOUT_NANOS)) {
            changeMembership(createChange(Mode.REMOVE_MEMBER, learner));
        } else if (leader.isResponsive(learner) && leader.getMatchIndex(learner) >= requiredIndex) {
            // A node is never two voters, since its disk would count twice in a recovery.
            Optional<Endpoint> redundant = leader.listOtherVoters().stream()
                    .filter(voter -> voter.node() == learner.node())
                    .findFirst();
            if (isComplete()) {
                redundant = redundant
                        .or(this::findFailedVoter)
                        .or(() -> findCrowdedVoter(learner.node()))
                        .or(() -> Optional.of(learner));
            }
            changeMembership(
                    redundant.isPresent()
                            ? createChange(Mode.REMOVE_MEMBER, redundant.get())
                            : createChange(Mode.ADD_OR_PROMOTE_TO_FOLLOWER, learner));
        }
    }

    /** A site that has shrunk to two nodes has no standby to wait for, and every recovery would wait for this voter. */
    private Optional<Endpoint> findDeletedVoter() {
        return local.getOtherNodes().size() == 1 && size == GroupSize.THREE && isComplete()
                ? findFailedVoter().filter(voter -> !local.getOtherNodes().contains(voter.node()))
                : Optional.empty();
    }

    private boolean hasCrowdedRack() {
        List<Integer> voters = local.getVoters();
        return voters.stream()
                .anyMatch(voter -> local.getSite().countInDomain(voters, voter) > size.getFailureTolerance());
    }

    /** Returns a follower whose rack's failure would end the quorum, if {@code node} has a rack with fewer voters. */
    private Optional<Endpoint> findCrowdedVoter(int node) {
        Site site = local.getSite();
        List<Integer> voters = RecoveryQuorum.listNodes(leader.getMembership().getVotersList());
        List<Endpoint> followers = leader.listResponsiveVoters();
        int minCount = Math.max(size.getFailureTolerance() + 1, site.countInDomain(voters, node) + 2);
        return followers.size() < size.getVoterCount() - 1 || voters.contains(node)
                ? Optional.empty()
                : followers.stream()
                        .filter(voter -> site.countInDomain(voters, voter.node()) >= minCount)
                        .max(Comparator.comparingInt(voter -> site.countInDomain(voters, voter.node())));
    }

    private boolean needsResize() {
        return leader.getMembership().hasResize()
                || (local.getTargetSize() != size && local.getReplica().getStateFormatVersion() >= Formats.RELEASE_0_6);
    }

    /** Plans only with nodes that are all present, since a plan cannot be withdrawn. */
    private Optional<MembershipChange> planResize() {
        Membership membership = leader.getMembership();
        if (!needsResize() || membership.hasResize()) {
            return Optional.empty();
        }
        Site site = local.getSite();
        List<Integer> voters = new ArrayList<>(RecoveryQuorum.listNodes(membership.getVotersList()));
        voters.retainAll(site.listNodes());
        List<Integer> standbys = listStandbys().stream().map(Endpoint::node).toList();
        GroupSize newSize = local.getTargetSize();
        // A machine that stays down keeps a group of three from six voters, but not from five.
        if (size == GroupSize.THREE
                && voters.size() + standbys.size() == GroupSize.FIVE.getVoterCount()
                && newSize == GroupSize.SIX
                && local.getLoop().nanoTime() - sizeMatchedNanos > VOTER_TIMEOUT_NANOS) {
            newSize = GroupSize.FIVE;
        }
        List<Integer> nodes = site.chooseVoters(voters, standbys, newSize.getVoterCount());
        int maxNodeCount = newSize == GroupSize.THREE ? GroupSize.FIVE.getVoterCount() - 1 : newSize.getVoterCount();
        // A standby of an earlier release would reject every status of the new group.
        if (nodes.size() < newSize.getVoterCount()
                || nodes.size() > maxNodeCount
                || leader.listResponsiveVoters().size() + 1 < voters.size()
                || peers.hasFormatBelow(local.getOtherNodes(), Formats.RELEASE_0_6)) {
            return Optional.empty();
        }
        Resize.Builder resize = Resize.newBuilder()
                .setVoterCount(newSize.encode())
                .addAllNodes(nodes)
                .setGroupEpoch(leader.getGroup().getEpoch());
        LOGGER.info("{} plans a group of {} voters among nodes {}", local.getId(), newSize.getVoterCount(), nodes);
        return Optional.of(MembershipChange.newBuilder()
                .setMode(Mode.PLAN_RESIZE)
                .setResult(membership.toBuilder().setResize(resize))
                .build());
    }

    boolean isResizeCommitted() {
        return !changePending && isCurrent() && leader.getMembership().hasResize();
    }

    private boolean isComplete() {
        return leader.listOtherVoters().size() + 1 == size.getVoterCount();
    }

    private boolean needsVoter() {
        return !isComplete() || findFailedVoter().isPresent();
    }

    private Optional<Endpoint> findFailedVoter() {
        return leader.listOtherVoters().stream()
                .filter(voter -> hasFailed(voter, VOTER_TIMEOUT_NANOS))
                .findFirst()
                .or(this::findLeavingVoter);
    }

    /** Returns a voter to replace before a shutdown ends the quorum. A silent one goes first, since the change needs that quorum. */
    private Optional<Endpoint> findLeavingVoter() {
        long lackingCount = countLackingVoters();
        if (lackingCount <= 0 || listStandbys().size() + leader.getMembership().getLearnersCount() < lackingCount) {
            return Optional.empty();
        }
        return leader.listOtherVoters().stream()
                .filter(voter -> !isStaying(voter))
                .min(Comparator.comparing(leader::isResponsive));
    }

    /** Returns how many voters a quorum will lack once those that shut down have exited. */
    private long countLackingVoters() {
        if (size == GroupSize.THREE) {
            // Its recovery needs every voter, so a site that stops one node after another would then need its standby
            // too.
            return 0;
        }
        if (!local.isLeaving() && leader.listOtherVoters().stream().noneMatch(peers::isLeaving)) {
            // To a leader with a backlog, every follower seems silent.
            return 0;
        }
        long stayingCount =
                leader.listOtherVoters().stream().filter(this::isStaying).count() + (local.isLeaving() ? 0 : 1);
        return leader.getQuorum() - stayingCount;
    }

    private boolean isStaying(Endpoint follower) {
        return leader.isResponsive(follower) && !peers.isLeaving(follower);
    }

    /** A member whose node has a new incarnation has failed without waiting for {@code timeoutNanos}. */
    private boolean hasFailed(Endpoint member, long timeoutNanos) {
        return !leader.isResponsive(member)
                && (leader.getSilenceNanos(member) > timeoutNanos
                        || streamNonMembers().anyMatch(standby -> standby.node() == member.node()));
    }

    /** Lists the nodes that could join the group, and lead it. */
    private List<Endpoint> listStandbys() {
        int minFormat = local.getReplica().getStateFormatVersion();
        return streamNonMembers()
                .filter(standby -> peers.getFormatVersion(standby) >= minFormat && !peers.isLeaving(standby))
                .toList();
    }

    private Stream<Endpoint> streamNonMembers() {
        return peers.listPeers().stream()
                .filter(peer -> !peer.status().hasGroup()
                        && !peer.status().getWithdrawn()
                        && !LogOrder.isNewer(peer.status().getPosition().getGroup(), leader.getGroup())
                        && !leader.getState().isKnownMember(peer.endpoint()))
                .map(StatusTable.ReceivedStatus::endpoint);
    }

    private MembershipChange createChange(Mode mode, Endpoint endpoint) {
        LOGGER.info("{} changes the membership: {} {}", local.getId(), mode, endpoint);
        Member member = endpoint.encode();
        Membership membership = leader.getMembership();
        List<Member> voters = new ArrayList<>(membership.getVotersList());
        voters.remove(member);
        Membership.Builder result = membership.toBuilder().clearVoters().addAllVoters(voters);
        if (!membership.getVotersList().contains(member)) {
            result.clearLearners();
        }
        if (mode == Mode.ADD_LEARNER) {
            result.addLearners(member);
        } else if (mode == Mode.ADD_OR_PROMOTE_TO_FOLLOWER) {
            result.addVoters(member);
        }
        return MembershipChange.newBuilder()
                .setMode(mode)
                .setMember(member)
                .setResult(result)
                .build();
    }

    private void changeMembership(MembershipChange change) {
        changePending = true;
        leader.changeMembership(change, () -> {
            changePending = false;
            advanceReplacement();
        });
    }
}
