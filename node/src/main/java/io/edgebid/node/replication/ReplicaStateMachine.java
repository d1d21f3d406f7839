package io.edgebid.node.replication;

import static java.util.Objects.requireNonNullElseGet;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.node.proto.CommitPoint;
import io.edgebid.node.proto.FirstSnapshot;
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
    static final long FIRST_INDEX = 1;

    private final LocalNode local;
    private final RaftMember member;
    private final Replica replica;
    /** Those of the first snapshot, until the group's first entry commits them. */
    private List<RaftEntry> recoveredEntries = List.of();

    ReplicaStateMachine(LocalNode local, RaftMember member) {
        this.local = local;
        this.member = member;
        this.replica = local.getReplica();
    }

    /**
     * Packs {@code log} into the first snapshot of a new group, so that a voter stores either all of it or none.
     *
     * @param groupCommitted whether the group of {@code log} is known to have committed an entry
     */
    static SnapshotEntry createFirstSnapshot(
            Replica replica,
            LogStore.StoredLog log,
            boolean groupCommitted,
            Membership membership,
            GroupSize size,
            long nowNanos) {
        FirstSnapshot.Builder snapshot = log.snapshotIndex() == FIRST_INDEX
                ? parseFirstSnapshot(log.snapshot()).toBuilder()
                : FirstSnapshot.newBuilder().setState(log.snapshot());
        // Otherwise repeated recoveries would accumulate entries without limit.
        if (groupCommitted && snapshot.getRecoveredEntriesCount() > 0) {
            replica.decodeSnapshot(snapshot.getState(), nowNanos).run();
            applyRecoveredEntries(replica, snapshot.getRecoveredEntriesList());
            snapshot.setState(SnapshotPart.joinParts(replica.takeSnapshot())).clearRecoveredEntries();
        }
        snapshot.addAllRecoveredEntries(log.entries());
        RaftGroupMembersView members = MembershipCodec.decodeMembership(
                membership.toBuilder().setLogIndex(FIRST_INDEX).build(), size);
        List<ByteString> chunks = splitSnapshot(snapshot.build().toByteString());
        return EntryCodec.MODELS
                .createSnapshotEntryBuilder()
                .setIndex(FIRST_INDEX)
                .setGroupMembersView(members)
                .setSnapshotChunks(IntStream.range(0, chunks.size())
                        .mapToObj(index -> EntryCodec.createChunk(
                                0, FIRST_INDEX, members, index, chunks.size(), chunks.get(index), nowNanos))
                        .toList())
                .build();
    }

    private static FirstSnapshot parseFirstSnapshot(ByteString bytes) {
        try {
            return FirstSnapshot.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new InapplicableDataException("the first snapshot is malformed", e);
        }
    }

    private static void applyRecoveredEntries(Replica replica, List<RaftEntry> entries) {
        for (RaftEntry entry : entries) {
            switch (entry.getOperationCase()) {
                case DATA -> replica.applyEntry(entry.getData(), OptionalLong.empty());
                case NEW_TERM_GROUP_EPOCH -> replica.applyNewTerm(entry.getNewTermGroupEpoch());
                case MEMBERSHIP_CHANGE -> {}
                case OPERATION_NOT_SET ->
                    throw new InapplicableDataException("unknown operation at log index " + entry.getIndex(), null);
            }
        }
    }

    /** Returns at least one chunk. */
    static List<ByteString> splitSnapshot(ByteString snapshot) {
        return IntStream.iterate(0, offset -> offset <= snapshot.size(), offset -> offset + SnapshotPart.MAX_BYTES)
                .mapToObj(offset ->
                        snapshot.substring(offset, Math.min(snapshot.size(), offset + SnapshotPart.MAX_BYTES)))
                .toList();
    }

    @Override
    public @Nullable Object runOperation(long index, Object operation) {
        member.runIfOpen(() -> applyOperation(index, (Operation) operation));
        return null;
    }

    private void applyOperation(long index, Operation operation) {
        applyRecoveredEntries(replica, recoveredEntries);
        recoveredEntries = List.of();
        switch (operation) {
            case Operation.Data data -> replica.applyEntry(data.bytes(), OptionalLong.of(data.appendedNanos()));
            case Operation.NewTerm newTerm -> {
                replica.applyNewTerm(newTerm.groupEpoch());
                onInternalCommit(index);
                member.onNewTermApplied(
                        index, member.getState().log().getLogEntry(index).getTerm());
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
                .setMembership(MembershipCodec.encodeMembership(members))
                .build();
        member.runIfOpen(() -> local.recordCommitPoint(commitPoint));
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
        // MicroRaft then drops entries from memory, which the file needs until it has the snapshot.
        member.getWriter().submitAllEntries();
        long takenNanos = local.getLoop().nanoTime();
        member.runIfOpen(() ->
                replica.takeSnapshot().forEach(part -> chunkConsumer.accept(new DatedSnapshotPart(part, takenNanos))));
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        List<ByteString> bytes = chunks.stream()
                .map(chunk -> ((SnapshotPart) chunk).encodeBytes())
                .toList();
        member.runIfOpen(() -> requireNonNullElseGet(
                        local.getSnapshotReceiver().findInstallation(index, bytes),
                        () -> decodeSnapshot(index, bytes, ((DatedSnapshotPart) chunks.getFirst()).takenNanos()))
                .run());
    }

    /** Has the contract of {@link Replica#decodeSnapshot}. */
    Runnable decodeSnapshot(long index, List<ByteString> chunks, long takenNanos) {
        ByteString bytes = ByteString.copyFrom(chunks);
        if (index == FIRST_INDEX) {
            return decodeFirstSnapshot(bytes, takenNanos);
        }
        Runnable installation = replica.decodeSnapshot(bytes, takenNanos);
        return () -> {
            installation.run();
            recoveredEntries = List.of();
            SnapshotEntry snapshot = member.getState().log().snapshotEntry();
            recordCommitPoint(snapshot, snapshot.getGroupMembersView());
        };
    }

    /** It is no commit point, since it may not have reached a quorum yet. */
    private Runnable decodeFirstSnapshot(ByteString bytes, long takenNanos) {
        try {
            FirstSnapshot snapshot = parseFirstSnapshot(bytes);
            Runnable installation = replica.decodeSnapshot(snapshot.getState(), takenNanos);
            return () -> {
                installation.run();
                recoveredEntries = snapshot.getRecoveredEntriesList();
            };
        } catch (InapplicableDataException e) {
            return () -> {
                throw e;
            };
        }
    }

    @Override
    public Object getNewTermOperation() {
        // Replica counts groups from 0.
        return new Operation.NewTerm(member.getGroup().getEpoch() - 1);
    }
}
