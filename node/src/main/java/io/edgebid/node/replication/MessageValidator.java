package io.edgebid.node.replication;

import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Site;
import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.LogPosition;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.MembershipChange;
import io.edgebid.node.proto.PeerStatus;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.proto.RaftPacket;
import io.edgebid.node.proto.ReplicationMessage;
import io.edgebid.node.proto.Resize;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Checks everything about a peer's message that MicroRaft and the recovery assume, before either sees it. */
final class MessageValidator {
    // Far above any real value, and far enough from the limits of their types for arithmetic.
    private static final long MAX_COUNTER = 1L << 60;
    private static final int MAX_TERM = 1 << 30;

    /** The chunks of a snapshot must fit one array. */
    private static final int MAX_CHUNK_COUNT = Integer.MAX_VALUE / SnapshotPart.MAX_BYTES;

    private MessageValidator() {}

    /** Throws {@link IllegalArgumentException} if {@code message} is malformed, or of an incompatible release. */
    static void checkMessage(ReplicationMessage message) {
        checkRange("max_ledger_format", message.getMaxLedgerFormat(), Formats.RELEASE_0_5, Integer.MAX_VALUE);
        switch (message.getBodyCase()) {
            case RAFT -> checkPacket(message.getRaft());
            case STATUS -> checkStatus(message.getStatus());
            case FAST_HEARTBEAT ->
                checkCounter("timeout_nanos", message.getFastHeartbeat().getTimeoutNanos());
            case BODY_NOT_SET -> {}
        }
    }

    private static void checkPacket(RaftPacket packet) {
        checkGroup(packet.getGroup(), 1);
        checkRange("term", packet.getTerm(), 0, MAX_TERM);
        checkRange("log_term", packet.getLogTerm(), 0, packet.getTerm());
        checkCounter("log_index", packet.getLogIndex());
        checkCounter("commit_index", packet.getCommitIndex());
        checkCounter("query_sequence", packet.getQuerySequence());
        checkCounter("flow_sequence", packet.getFlowSequence());
        checkCounter("append_sequence", packet.getAppendSequence());
        checkRange("chunk_index", packet.getChunkIndex(), 0, MAX_CHUNK_COUNT - 1);
        switch (packet.getType()) {
            case APPEND_REQUEST -> checkEntries(packet);
            case SNAPSHOT_REQUEST -> {
                checkCounter("snapshot_age_nanos", packet.getSnapshotAgeNanos());
                checkRange("chunk_count", packet.getChunkCount(), packet.getChunkIndex() + 1, MAX_CHUNK_COUNT);
                checkMembership(packet.getMembership(), packet.getGroup(), packet.getLogIndex());
            }
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown packet type " + packet.getTypeValue());
            default -> {}
        }
    }

    private static void checkEntries(RaftPacket request) {
        // Every log starts with a snapshot, which an entry cannot replace.
        checkRange("log_index", request.getLogIndex(), ReplicaStateMachine.FIRST_INDEX, MAX_COUNTER);
        long index = request.getLogIndex();
        int term = request.getLogTerm();
        for (RaftEntry entry : request.getEntriesList()) {
            index++;
            checkRange("entry index", entry.getIndex(), index, index);
            checkRange("entry term", entry.getTerm(), term, request.getTerm());
            checkCounter("age_nanos", entry.getAgeNanos());
            term = entry.getTerm();
            switch (entry.getOperationCase()) {
                case DATA -> {}
                case NEW_TERM_GROUP_EPOCH -> checkCounter("new_term_group_epoch", entry.getNewTermGroupEpoch());
                case MEMBERSHIP_CHANGE -> checkChange(entry.getMembershipChange(), request.getGroup(), index);
                case OPERATION_NOT_SET -> throw new IllegalArgumentException("unknown operation at log index " + index);
            }
        }
    }

    private static void checkChange(MembershipChange change, GroupId group, long index) {
        if (change.getMode() == MembershipChange.Mode.UNRECOGNIZED) {
            throw new IllegalArgumentException("unknown membership change " + change.getModeValue());
        }
        checkNode(change.getMember().getNode());
        checkMembership(change.getResult(), group, index);
    }

    private static void checkStatus(PeerStatus status) {
        checkGroup(status.getGroup(), 0);
        checkPosition(status.getPosition());
        checkPosition(status.getFinalPosition());
        checkCounter("outside_group_nanos", status.getOutsideGroupNanos());
        checkPosition(status.getMinForcedPosition());
        checkGroup(status.getFence().getGroup(), 0);
        checkPosition(status.getFence().getPosition());
        status.getFence().getNodesList().forEach(MessageValidator::checkNode);
        if (status.getCommitPoint().hasPosition()) {
            LogPosition position = status.getCommitPoint().getPosition();
            checkPosition(position);
            checkMembership(status.getCommitPoint().getMembership(), position.getGroup(), position.getIndex());
        }
    }

    private static void checkMembership(Membership membership, GroupId group, long maxIndex) {
        GroupSize size = GroupSize.decode(group);
        checkRange("membership log_index", membership.getLogIndex(), ReplicaStateMachine.FIRST_INDEX, maxIndex);
        checkRange(
                "voter count",
                membership.getVotersCount(),
                size == GroupSize.THREE ? 1 : size.getCommitQuorum(),
                size.getVoterCount());
        if (membership.hasResize()) {
            checkResize(membership.getResize());
        }
        Set<Member> members = new HashSet<>();
        Stream.concat(membership.getVotersList().stream(), membership.getLearnersList().stream())
                .forEach(member -> {
                    checkNode(member.getNode());
                    if (!members.add(member)) {
                        throw new IllegalArgumentException("the membership repeats " + Endpoint.decode(member));
                    }
                });
    }

    private static void checkResize(Resize resize) {
        GroupSize size = GroupSize.decode(resize.getVoterCount());
        resize.getNodesList().forEach(MessageValidator::checkNode);
        checkRange(
                "count of distinct resize nodes",
                Set.copyOf(resize.getNodesList()).size(),
                Math.max(size.getVoterCount(), resize.getNodesCount()),
                size == GroupSize.THREE ? GroupSize.FIVE.getVoterCount() - 1 : size.getVoterCount());
    }

    private static void checkPosition(LogPosition position) {
        checkGroup(position.getGroup(), 0);
        checkRange("position term", position.getTerm(), 0, MAX_TERM);
        checkCounter("position index", position.getIndex());
    }

    private static void checkGroup(GroupId group, long minEpoch) {
        checkRange("epoch", group.getEpoch(), minEpoch, MAX_COUNTER);
        var _ = GroupSize.decode(group);
    }

    private static void checkNode(int node) {
        checkRange("node", node, 0, Site.MAX_MACHINE_COUNT - 1);
    }

    private static void checkCounter(String field, long value) {
        checkRange(field, value, 0, MAX_COUNTER);
    }

    private static void checkRange(String field, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s must be from %d to %d, got %d".formatted(field, minimum, maximum, value));
        }
    }
}
