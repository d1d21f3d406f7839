package io.edgebid.node.replication;

import static io.edgebid.node.replication.EntryCodec.MODELS;

import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.proto.RaftPacket;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/** Converts MicroRaft's messages to and from protobuf. */
final class PacketCodec {
    /** A request ends with the entry that reaches this size. The follower acknowledges only what it received. */
    private static final int MAX_BATCH_BYTES = 512 * 1024;

    private PacketCodec() {}

    static RaftPacket.Builder encodeMessage(RaftMessage message, long nowNanos) {
        RaftPacket.Builder packet =
                RaftPacket.newBuilder().setGroup((GroupId) message.getGroupId()).setTerm(message.getTerm());
        return switch (message) {
            case AppendEntriesRequest request -> encodeAppendRequest(request, packet, nowNanos);
            case AppendEntriesSuccessResponse response ->
                packet.setType(RaftPacket.Type.APPEND_SUCCESS)
                        .setLogIndex(response.getLastLogIndex())
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber());
            case AppendEntriesFailureResponse response ->
                packet.setType(RaftPacket.Type.APPEND_FAILURE)
                        .setLogIndex(response.getExpectedNextIndex())
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber());
            case InstallSnapshotRequest request -> encodeSnapshotRequest(request, packet, nowNanos);
            case InstallSnapshotResponse response ->
                packet.setType(RaftPacket.Type.SNAPSHOT_RESPONSE)
                        .setLogIndex(response.getSnapshotIndex())
                        .setChunkIndex(response.getRequestedSnapshotChunkIndex())
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber());
            case PreVoteRequest request ->
                packet.setType(RaftPacket.Type.PRE_VOTE_REQUEST)
                        .setLogTerm(request.getLastLogTerm())
                        .setLogIndex(request.getLastLogIndex());
            case PreVoteResponse response ->
                packet.setType(RaftPacket.Type.PRE_VOTE_RESPONSE).setGranted(response.isGranted());
            case VoteRequest request ->
                packet.setType(RaftPacket.Type.VOTE_REQUEST)
                        .setLogTerm(request.getLastLogTerm())
                        .setLogIndex(request.getLastLogIndex())
                        .setSticky(request.isSticky());
            case VoteResponse response ->
                packet.setType(RaftPacket.Type.VOTE_RESPONSE).setGranted(response.isGranted());
            case TriggerLeaderElectionRequest request ->
                packet.setType(RaftPacket.Type.TRIGGER_ELECTION)
                        .setLogTerm(request.getLastLogTerm())
                        .setLogIndex(request.getLastLogIndex());
            default -> throw new IllegalArgumentException("unknown Raft message " + message.getClass());
        };
    }

    private static RaftPacket.Builder encodeAppendRequest(
            AppendEntriesRequest request, RaftPacket.Builder packet, long nowNanos) {
        int byteCount = 0;
        for (LogEntry entry : request.getLogEntries()) {
            RaftEntry encoded = EntryCodec.encodeEntry(entry, nowNanos);
            packet.addEntries(encoded);
            byteCount += encoded.getSerializedSize();
            if (byteCount >= MAX_BATCH_BYTES) {
                break;
            }
        }
        return packet.setType(RaftPacket.Type.APPEND_REQUEST)
                .setLogTerm(request.getPreviousLogTerm())
                .setLogIndex(request.getPreviousLogIndex())
                .setCommitIndex(request.getCommitIndex())
                .setQuerySequence(request.getQuerySequenceNumber())
                .setFlowSequence(request.getFlowControlSequenceNumber());
    }

    private static RaftPacket.Builder encodeSnapshotRequest(
            InstallSnapshotRequest request, RaftPacket.Builder packet, long nowNanos) {
        SnapshotChunk chunk = request.getSnapshotChunk();
        if (chunk != null) {
            DatedSnapshotPart part = (DatedSnapshotPart) chunk.getOperation();
            packet.setChunkIndex(chunk.getSnapshotChunkIndex())
                    .setChunk(part.encodeBytes())
                    .setSnapshotAgeNanos(nowNanos - part.takenNanos());
        }
        return packet.setType(RaftPacket.Type.SNAPSHOT_REQUEST)
                .setLogTerm(request.getSnapshotTerm())
                .setLogIndex(request.getSnapshotIndex())
                .setChunkCount(request.getTotalSnapshotChunkCount())
                .setMembership(MembershipCodec.encodeMembership(request.getGroupMembersView()))
                .setQuerySequence(request.getQuerySequenceNumber())
                .setFlowSequence(request.getFlowControlSequenceNumber());
    }

    static RaftMessage decodeMessage(Endpoint sender, RaftPacket packet, long nowNanos) {
        GroupId group = packet.getGroup();
        int term = packet.getTerm();
        return switch (packet.getType()) {
            case APPEND_REQUEST ->
                MODELS.createAppendEntriesRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogTerm(packet.getLogTerm())
                        .setPreviousLogIndex(packet.getLogIndex())
                        .setCommitIndex(packet.getCommitIndex())
                        .setLogEntries(packet.getEntriesList().stream()
                                .map(entry -> EntryCodec.decodeEntry(entry, GroupSize.decode(group), nowNanos))
                                .toList())
                        .setQuerySequenceNumber(packet.getQuerySequence())
                        .setFlowControlSequenceNumber(packet.getFlowSequence())
                        .build();
            case APPEND_SUCCESS ->
                MODELS.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(packet.getLogIndex())
                        .setQuerySequenceNumber(packet.getQuerySequence())
                        .setFlowControlSequenceNumber(packet.getFlowSequence())
                        .build();
            case APPEND_FAILURE ->
                MODELS.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setExpectedNextIndex(packet.getLogIndex())
                        .setQuerySequenceNumber(packet.getQuerySequence())
                        .setFlowControlSequenceNumber(packet.getFlowSequence())
                        .build();
            case SNAPSHOT_REQUEST -> decodeSnapshotRequest(sender, packet, nowNanos);
            case SNAPSHOT_RESPONSE ->
                MODELS.createInstallSnapshotResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setSnapshotIndex(packet.getLogIndex())
                        .setRequestedSnapshotChunkIndex(packet.getChunkIndex())
                        .setQuerySequenceNumber(packet.getQuerySequence())
                        .setFlowControlSequenceNumber(packet.getFlowSequence())
                        .build();
            case PRE_VOTE_REQUEST ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(packet.getLogTerm())
                        .setLastLogIndex(packet.getLogIndex())
                        .build();
            case PRE_VOTE_RESPONSE ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(packet.getGranted())
                        .build();
            case VOTE_REQUEST ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(packet.getLogTerm())
                        .setLastLogIndex(packet.getLogIndex())
                        .setSticky(packet.getSticky())
                        .build();
            case VOTE_RESPONSE ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(packet.getGranted())
                        .build();
            case TRIGGER_ELECTION ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(packet.getLogTerm())
                        .setLastLogIndex(packet.getLogIndex())
                        .build();
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("unknown Raft packet type " + packet.getTypeValue());
        };
    }

    static RaftGroupMembersView decodeMembership(RaftPacket packet) {
        return MembershipCodec.decodeMembership(packet.getMembership(), GroupSize.decode(packet.getGroup()));
    }

    static SnapshotChunk decodeChunk(RaftPacket packet, long nowNanos) {
        return EntryCodec.createChunk(
                packet.getLogTerm(),
                packet.getLogIndex(),
                decodeMembership(packet),
                packet.getChunkIndex(),
                packet.getChunkCount(),
                packet.getChunk(),
                nowNanos - packet.getSnapshotAgeNanos());
    }

    private static RaftMessage decodeSnapshotRequest(Endpoint sender, RaftPacket packet, long nowNanos) {
        return MODELS.createInstallSnapshotRequestBuilder()
                .setGroupId(packet.getGroup())
                .setSender(sender)
                .setTerm(packet.getTerm())
                .setSenderLeader(true)
                .setSnapshotTerm(packet.getLogTerm())
                .setSnapshotIndex(packet.getLogIndex())
                .setTotalSnapshotChunkCount(packet.getChunkCount())
                .setSnapshotChunk(packet.hasChunk() ? decodeChunk(packet, nowNanos) : null)
                .setSnapshottedMembers(List.of(sender))
                .setGroupMembersView(decodeMembership(packet))
                .setQuerySequenceNumber(packet.getQuerySequence())
                .setFlowControlSequenceNumber(packet.getFlowSequence())
                .build();
    }
}
