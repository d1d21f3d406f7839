package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.proto.CommitPoint;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.RaftEntry;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes what one member commits to the {@link Replica}. */
final class ReplicaStateMachine implements StateMachine, InternalCommitAware {
    /** Every group's log starts with a snapshot at this index, in term 0. */
    private static final long FIRST_INDEX = 1;

    private static final int CHUNK_BYTES = 512 * 1024;

    private final LocalNode local;
    private final RaftMember member;
    private final Replica replica;

    ReplicaStateMachine(LocalNode local, RaftMember member) {
        this.local = local;
        this.member = member;
        this.replica = local.getReplica();
    }

    /** Applies all of {@code log} to {@code replica}, and returns the result as the first snapshot of a new group. */
    static SnapshotEntry createFirstSnapshot(Replica replica, LogStore.StoredLog log, List<Member> voters) {
        replica.installSnapshot(log.snapshot());
        for (RaftEntry entry : log.entries()) {
            if (entry.hasData()) {
                replica.applyEntry(entry.getData(), OptionalLong.empty());
            } else if (entry.hasNewTermGroupEpoch()) {
                replica.applyNewTerm(entry.getNewTermGroupEpoch());
            }
        }
        RaftGroupMembersView members = EntryCodec.decodeMembership(Membership.newBuilder()
                .setLogIndex(FIRST_INDEX)
                .addAllVoters(voters)
                .build());
        List<ByteString> chunks = splitSnapshot(replica.takeSnapshot());
        return EntryCodec.MODELS
                .createSnapshotEntryBuilder()
                .setIndex(FIRST_INDEX)
                .setGroupMembersView(members)
                .setSnapshotChunks(IntStream.range(0, chunks.size())
                        .mapToObj(index -> EntryCodec.createChunk(
                                0, FIRST_INDEX, members, index, chunks.size(), chunks.get(index)))
                        .toList())
                .build();
    }

    /** Returns at least one chunk. */
    private static List<ByteString> splitSnapshot(ByteString snapshot) {
        return IntStream.iterate(0, offset -> offset <= snapshot.size(), offset -> offset + CHUNK_BYTES)
                .mapToObj(offset -> snapshot.substring(offset, Math.min(snapshot.size(), offset + CHUNK_BYTES)))
                .toList();
    }

    @Override
    public @Nullable Object runOperation(long index, Object operation) {
        local.getLoop().runGuarded(() -> applyOperation(index, (Operation) operation));
        return null;
    }

    private void applyOperation(long index, Operation operation) {
        switch (operation) {
            case Operation.Data data -> replica.applyEntry(data.bytes(), OptionalLong.of(data.appendedNanos()));
            case Operation.NewTerm newTerm -> {
                replica.applyNewTerm(newTerm.groupEpoch());
                onInternalCommit(index);
                member.onNewTermApplied(
                        member.getState().log().getLogEntry(index).getTerm());
            }
        }
    }

    /** MicroRaft calls this for each committed membership change. */
    @Override
    public void onInternalCommit(long index) {
        RaftState state = member.getState();
        recordCommitPoint(
                state.log().getLogEntry(index),
                state.committedGroupMembers().populate(EntryCodec.MODELS.createRaftGroupMembersViewBuilder()));
    }

    private void recordCommitPoint(BaseLogEntry entry, RaftGroupMembersView members) {
        CommitPoint commitPoint = CommitPoint.newBuilder()
                .setPosition(LogOrder.createPosition(member.getGroup(), entry))
                .setMembership(EntryCodec.encodeMembership(members))
                .build();
        local.getLoop().runGuarded(() -> local.recordCommitPoint(commitPoint));
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
        local.getLoop().runGuarded(() -> splitSnapshot(replica.takeSnapshot()).forEach(chunkConsumer));
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        ByteString bytes =
                ByteString.copyFrom(chunks.stream().map(ByteString.class::cast).toList());
        local.getLoop().runGuarded(() -> replica.installSnapshot(bytes));
        // The first snapshot may not have reached a quorum yet.
        if (index > FIRST_INDEX) {
            SnapshotEntry snapshot = member.getState().log().snapshotEntry();
            recordCommitPoint(snapshot, snapshot.getGroupMembersView());
        }
    }

    @Override
    public Object getNewTermOperation() {
        // Replica counts groups from 0.
        return new Operation.NewTerm(member.getGroup().getEpoch() - 1);
    }
}
