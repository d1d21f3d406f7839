package io.edgebid.node.replication;

import static io.edgebid.node.replication.EntryCodec.MODELS;

import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.MembershipChange;
import io.edgebid.node.proto.Resize;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Converts memberships to and from MicroRaft's. That has two kinds of members which are no nodes, and which never answer. See
 * journal/raft-library.md.
 */
final class MembershipCodec {
    /**
     * Fills a group of five or six up to an odd number of voters whose majority is its commit quorum. MicroRaft would commit
     * with half of an even number, and lower its quorums during a replacement.
     */
    private record Vacancy(int index) implements RaftEndpoint {
        @Override
        public Object getId() {
            return this;
        }
    }

    /** A learner that carries a planned resize through MicroRaft's snapshots. */
    private record ResizeCarrier(Resize resize) implements RaftEndpoint {
        @Override
        public Object getId() {
            return this;
        }

        /** That of a message differs between runs. */
        @Override
        public int hashCode() {
            return resize.getVoterCount();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof ResizeCarrier carrier && resize.equals(carrier.resize);
        }
    }

    private MembershipCodec() {}

    static Membership encodeMembership(RaftGroupMembersView view) {
        return encodeMembership(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
    }

    static Membership encodeMembership(
            long logIndex, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
        Membership.Builder membership = Membership.newBuilder().setLogIndex(logIndex);
        for (RaftEndpoint member : members) {
            if (member instanceof ResizeCarrier carrier) {
                membership.setResize(carrier.resize());
            } else if (member instanceof Endpoint endpoint && voters.contains(endpoint)) {
                membership.addVoters(endpoint.encode());
            } else if (member instanceof Endpoint endpoint) {
                membership.addLearners(endpoint.encode());
            }
        }
        return membership.build();
    }

    static RaftGroupMembersView decodeMembership(Membership membership, GroupSize size) {
        List<RaftEndpoint> voters = new ArrayList<>();
        membership.getVotersList().forEach(voter -> voters.add(Endpoint.decode(voter)));
        while (size != GroupSize.THREE && voters.size() < 2 * size.getCommitQuorum() - 1) {
            voters.add(new Vacancy(voters.size()));
        }
        List<RaftEndpoint> members = new ArrayList<>(voters);
        membership.getLearnersList().forEach(learner -> members.add(Endpoint.decode(learner)));
        if (membership.hasResize()) {
            members.add(new ResizeCarrier(membership.getResize()));
        }
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(membership.getLogIndex())
                .setMembers(members)
                .setVotingMembers(voters)
                .build();
    }

    static MembershipChange encodeChange(long logIndex, UpdateRaftGroupMembersOp change) {
        MembershipChange.Builder encoded = MembershipChange.newBuilder()
                .setResult(encodeMembership(logIndex, change.getMembers(), change.getVotingMembers()));
        return change.getEndpoint() instanceof Endpoint endpoint
                ? encoded.setMode(MembershipChange.Mode.valueOf(change.getMode().name()))
                        .setMember(endpoint.encode())
                        .build()
                : encoded.setMode(MembershipChange.Mode.PLAN_RESIZE).build();
    }

    static UpdateRaftGroupMembersOp decodeChange(MembershipChange change, GroupSize size) {
        RaftGroupMembersView result = decodeMembership(change.getResult(), size);
        boolean resize = change.getMode() == MembershipChange.Mode.PLAN_RESIZE;
        return MODELS.createUpdateRaftGroupMembersOpBuilder()
                .setMode(
                        resize
                                ? MembershipChangeMode.ADD_LEARNER
                                : MembershipChangeMode.valueOf(change.getMode().name()))
                .setEndpoint(
                        resize
                                ? new ResizeCarrier(change.getResult().getResize())
                                : Endpoint.decode(change.getMember()))
                .setMembers(result.getMembers())
                .setVotingMembers(result.getVotingMembers())
                .build();
    }
}
