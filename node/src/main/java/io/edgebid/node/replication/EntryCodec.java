package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.MembershipChange;
import io.edgebid.node.proto.RaftEntry;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Converts MicroRaft's entries, memberships and snapshots to and from protobuf. */
final class EntryCodec {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private EntryCodec() {}

    static RaftEntry encodeEntry(LogEntry entry, long nowNanos) {
        RaftEntry.Builder encoded =
                RaftEntry.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
        switch (entry.getOperation()) {
            case Operation.Data data -> encoded.setData(data.bytes()).setAgeNanos(nowNanos - data.appendedNanos());
            case Operation.NewTerm newTerm -> encoded.setNewTermGroupEpoch(newTerm.groupEpoch());
            case UpdateRaftGroupMembersOp change ->
                encoded.setMembershipChange(MembershipChange.newBuilder()
                        .setMode(MembershipChange.Mode.valueOf(change.getMode().name()))
                        .setMember(((Endpoint) change.getEndpoint()).encode())
                        .setResult(encodeMembership(entry.getIndex(), change.getMembers(), change.getVotingMembers())));
            default -> throw new IllegalArgumentException("unknown operation at log index " + entry.getIndex());
        }
        return encoded.build();
    }

    static LogEntry decodeEntry(RaftEntry entry, long nowNanos) {
        Object operation = switch (entry.getOperationCase()) {
            case DATA -> new Operation.Data(entry.getData(), nowNanos - entry.getAgeNanos());
            case NEW_TERM_GROUP_EPOCH -> new Operation.NewTerm(entry.getNewTermGroupEpoch());
            case MEMBERSHIP_CHANGE -> decodeChange(entry.getMembershipChange());
            case OPERATION_NOT_SET ->
                throw new IllegalArgumentException("unknown operation at log index " + entry.getIndex());
        };
        return MODELS.createLogEntryBuilder()
                .setIndex(entry.getIndex())
                .setTerm(entry.getTerm())
                .setOperation(operation)
                .build();
    }

    private static UpdateRaftGroupMembersOp decodeChange(MembershipChange change) {
        RaftGroupMembersView result = decodeMembership(change.getResult());
        return MODELS.createUpdateRaftGroupMembersOpBuilder()
                .setMode(MembershipChangeMode.valueOf(change.getMode().name()))
                .setEndpoint(Endpoint.decode(change.getMember()))
                .setMembers(result.getMembers())
                .setVotingMembers(result.getVotingMembers())
                .build();
    }

    static Membership encodeMembership(RaftGroupMembersView view) {
        return encodeMembership(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
    }

    private static Membership encodeMembership(
            long logIndex, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
        Membership.Builder membership = Membership.newBuilder().setLogIndex(logIndex);
        for (RaftEndpoint endpoint : members) {
            Member member = ((Endpoint) endpoint).encode();
            if (voters.contains(endpoint)) {
                membership.addVoters(member);
            } else {
                membership.addLearners(member);
            }
        }
        return membership.build();
    }

    static RaftGroupMembersView decodeMembership(Membership membership) {
        List<RaftEndpoint> members = Stream.concat(
                        membership.getVotersList().stream(), membership.getLearnersList().stream())
                .<RaftEndpoint>map(Endpoint::decode)
                .toList();
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(membership.getLogIndex())
                .setMembers(members)
                .setVotingMembers(members.subList(0, membership.getVotersCount()))
                .build();
    }

    static SnapshotChunk createChunk(
            int term,
            long index,
            RaftGroupMembersView members,
            int chunkIndex,
            int chunkCount,
            ByteString bytes,
            long takenNanos) {
        return MODELS.createSnapshotChunkBuilder()
                .setTerm(term)
                .setIndex(index)
                .setGroupMembersView(members)
                .setSnapshotChunkIndex(chunkIndex)
                .setSnapshotChunkCount(chunkCount)
                .setOperation(new DatedSnapshotPart(SnapshotPart.wrapBytes(bytes), takenNanos))
                .build();
    }
}
