package io.edgebid.node.replication;

import io.edgebid.core.model.Site;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.PeerStatus;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps three live voters during one leadership: adds a learner, waits until it has caught up, removes the failed
 * voter, then promotes the learner. Promoting first would make four voters, with which the learner's crash stalls the
 * group and MicroRaft commits without a majority.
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
    private List<Member> announcedVoters = List.of();
    private int announcementIndex;
    private boolean changePending;

    VoterReplacement(LocalNode local, RaftMember leader, StatusTable peers) {
        this.local = local;
        this.leader = leader;
        this.peers = peers;
        this.term = leader.getLeadershipTerm();
    }

    boolean isCurrent() {
        return leader.getLeadershipTerm() == term;
    }

    /** Looks for standbys if one is needed. Otherwise tells them the voters: all after a change, else one per tick. */
    void contactStandbys() {
        List<Integer> nodes = new ArrayList<>(local.getOtherNodes());
        nodes.removeAll(
                leader.listResponsiveVoters().stream().map(Endpoint::node).toList());
        List<Member> voters = local.getCommitPoint().getMembership().getVotersList();
        if (needsVoter()) {
            nodes.forEach(node -> local.sendStatus(node, PeerStatus.Request.PROBE));
        } else if (!voters.equals(announcedVoters)) {
            announcedVoters = voters;
            nodes.forEach(node -> local.sendStatus(node, PeerStatus.Request.NONE));
        } else if (!nodes.isEmpty()) {
            announcementIndex = (announcementIndex + 1) % nodes.size();
            local.sendStatus(nodes.get(announcementIndex), PeerStatus.Request.NONE);
        }
    }

    /** Starts the next membership change, if one is due. */
    void advanceReplacement() {
        if (changePending || !isCurrent()) {
            return;
        }
        RaftState state = leader.getState();
        for (RaftEndpoint endpoint : state.remoteMembers()) {
            if (!state.isVotingMember(endpoint)) {
                advanceLearner((Endpoint) endpoint);
                return;
            }
        }
        Optional<Endpoint> deletedVoter = findDeletedVoter();
        if (deletedVoter.isPresent()) {
            changeMembership(deletedVoter.get(), MembershipChangeMode.REMOVE_MEMBER);
        } else if (needsVoter()) {
            // A restarted voter comes first, since other sites are connected to its node.
            listStandbys().stream()
                    .filter(standby -> peers.getFormatVersion(standby)
                            >= local.getReplica().getStateFormatVersion())
                    .min(Comparator.comparing(standby -> !local.getVoters().contains(standby.node())))
                    .ifPresent(standby -> changeMembership(standby, MembershipChangeMode.ADD_LEARNER));
        }
    }

    private void advanceLearner(Endpoint learner) {
        RaftState state = leader.getState();
        long requiredIndex =
                Math.max(state.committedGroupMembers().getLogIndex(), state.commitIndex() - MAX_LEARNER_LAG_COUNT);
        if (hasFailed(learner, LEARNER_TIMEOUT_NANOS)) {
            changeMembership(learner, MembershipChangeMode.REMOVE_MEMBER);
        } else if (leader.isResponsive(learner) && leader.getMatchIndex(learner) >= requiredIndex) {
            if (state.votingMemberCount() < Site.VOTER_COUNT) {
                changeMembership(learner, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
            } else {
                Endpoint redundant = leader.listOtherVoters().stream()
                        .filter(voter -> voter.node() == learner.node())
                        .findFirst()
                        .or(this::findFailedVoter)
                        .orElse(learner);
                changeMembership(redundant, MembershipChangeMode.REMOVE_MEMBER);
            }
        }
    }

    /** A site that has shrunk to two nodes has no standby to wait for, and every recovery would wait for this voter. */
    private Optional<Endpoint> findDeletedVoter() {
        return local.getOtherNodes().size() == 1 && leader.getState().votingMemberCount() == Site.VOTER_COUNT
                ? findFailedVoter().filter(voter -> !local.getOtherNodes().contains(voter.node()))
                : Optional.empty();
    }

    private boolean needsVoter() {
        return leader.getState().votingMemberCount() < Site.VOTER_COUNT
                || findFailedVoter().isPresent();
    }

    private Optional<Endpoint> findFailedVoter() {
        return leader.listOtherVoters().stream()
                .filter(voter -> hasFailed(voter, VOTER_TIMEOUT_NANOS))
                .findFirst();
    }

    /** A member whose node has a new incarnation has failed without waiting for {@code timeoutNanos}. */
    private boolean hasFailed(Endpoint member, long timeoutNanos) {
        return !leader.isResponsive(member)
                && (leader.getSilenceNanos(member) > timeoutNanos
                        || listStandbys().stream().anyMatch(standby -> standby.node() == member.node()));
    }

    private List<Endpoint> listStandbys() {
        return peers.listPeers().stream()
                .filter(peer -> !peer.status().hasGroup()
                        && !peer.status().getWithdrawn()
                        && !LogOrder.isNewer(peer.status().getPosition().getGroup(), leader.getGroup())
                        && !leader.getState().isKnownMember(peer.endpoint()))
                .map(StatusTable.ReceivedStatus::endpoint)
                .toList();
    }

    private void changeMembership(Endpoint endpoint, MembershipChangeMode mode) {
        LOGGER.info("{} changes the membership: {} {}", local.getId(), mode, endpoint);
        changePending = true;
        leader.changeMembership(endpoint, mode, () -> {
            changePending = false;
            advanceReplacement();
        });
    }
}
