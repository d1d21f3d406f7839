package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.proto.RaftEntry;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;

/** Converts MicroRaft's entries and snapshots to and from protobuf. */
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
                encoded.setMembershipChange(MembershipCodec.encodeChange(entry.getIndex(), change));
            default -> throw new IllegalArgumentException("unknown operation at log index " + entry.getIndex());
        }
        return encoded.build();
    }

    static LogEntry decodeEntry(RaftEntry entry, GroupSize size, long nowNanos) {
        Object operation = switch (entry.getOperationCase()) {
            case DATA -> new Operation.Data(entry.getData(), nowNanos - entry.getAgeNanos());
            case NEW_TERM_GROUP_EPOCH -> new Operation.NewTerm(entry.getNewTermGroupEpoch());
            case MEMBERSHIP_CHANGE -> MembershipCodec.decodeChange(entry.getMembershipChange(), size);
            case OPERATION_NOT_SET ->
                throw new IllegalArgumentException("unknown operation at log index " + entry.getIndex());
        };
        return MODELS.createLogEntryBuilder()
                .setIndex(entry.getIndex())
                .setTerm(entry.getTerm())
                .setOperation(operation)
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
