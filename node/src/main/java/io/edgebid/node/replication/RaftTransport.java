package io.edgebid.node.replication;

import io.edgebid.node.proto.RaftPacket;
import io.edgebid.node.proto.ReplicationMessage;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries one member's Raft messages, and corrects MicroRaft's handling of some. See journal/raft-library.md. */
final class RaftTransport implements Transport {
    /** An append this recent replaces a heartbeat, so a follower hears its leader at least every 1.5 periods. */
    private static final long RECENT_APPEND_NANOS = RaftScheduler.HEARTBEAT_PERIOD_NANOS / 2;

    /** The latest append request to a follower that awaits a response. {@code lastIndex} is the index at its end. */
    private record SentRequest(int term, long flowSequence, long lastIndex, long querySequence, long sentNanos) {}

    private final LocalNode local;
    private final RaftMember member;
    private final Map<Integer, SentRequest> requestsByNode = new HashMap<>();
    private long appendCount;

    RaftTransport(LocalNode local, RaftMember member) {
        this.local = local;
        this.member = member;
    }

    @Override
    public void send(@Nullable RaftEndpoint target, RaftMessage message) {
        // The target is null if a snapshot completes while no leader is known.
        if (!(target instanceof Endpoint recipient) || member.isClosed() || isRedundant(recipient, message)) {
            return;
        }
        if (local.isAbstaining() && isElectionMessage(message)) {
            return;
        }
        RaftPacket.Builder packet =
                PacketCodec.encodeMessage(message, local.getLoop().nanoTime());
        if (message instanceof AppendEntriesRequest request) {
            if (request.getFlowControlSequenceNumber() != 0) {
                requestsByNode.put(
                        recipient.node(),
                        new SentRequest(
                                request.getTerm(),
                                request.getFlowControlSequenceNumber(),
                                request.getPreviousLogIndex()
                                        + request.getLogEntries().size(),
                                request.getQuerySequenceNumber(),
                                local.getLoop().nanoTime()));
            }
            packet.setAppendSequence(++appendCount);
        } else if (message instanceof AppendEntriesSuccessResponse) {
            member.getWriter().sendAcknowledgement(recipient, packet);
            return;
        } else if (message instanceof PreVoteRequest) {
            member.recordPreVoteRequest(recipient);
        } else if (message instanceof AppendEntriesFailureResponse) {
            packet.setCommitIndex(member.getState().commitIndex());
        }
        local.sendMessage(recipient, ReplicationMessage.newBuilder().setRaft(packet));
    }

    private static boolean isElectionMessage(RaftMessage message) {
        return message instanceof PreVoteRequest
                || message instanceof PreVoteResponse
                || message instanceof VoteRequest
                || message instanceof VoteResponse;
    }

    private boolean isRedundant(Endpoint recipient, RaftMessage message) {
        return switch (message) {
            // With no sequence number it has only the commit index, which the next append or heartbeat also has.
            case AppendEntriesRequest request ->
                request.getFlowControlSequenceNumber() == 0
                        && (!member.getScheduler().isHeartbeatRunning() || hasRecentAppend(recipient));
            case InstallSnapshotRequest request -> !request.isSenderLeader();
            default -> false;
        };
    }

    private boolean hasRecentAppend(Endpoint recipient) {
        SentRequest request = requestsByNode.get(recipient.node());
        return request != null && local.getLoop().nanoTime() - request.sentNanos() < RECENT_APPEND_NANOS;
    }

    /**
     * Makes the response to a request count for its repetition too. MicroRaft repeats a request after about 100 ms, and
     * would send nothing more until the repetition is answered, which doubles each round trip of a slow site.
     */
    RaftPacket matchRepeatedRequest(Endpoint sender, RaftPacket packet) {
        SentRequest latest = requestsByNode.get(sender.node());
        return packet.getType() == RaftPacket.Type.APPEND_SUCCESS
                        && latest != null
                        && packet.getTerm() == latest.term()
                        && packet.getFlowSequence() != 0
                        && packet.getFlowSequence() < latest.flowSequence()
                        && packet.getLogIndex() >= latest.lastIndex()
                        && packet.getQuerySequence() >= latest.querySequence()
                ? packet.toBuilder().setFlowSequence(latest.flowSequence()).build()
                : packet;
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    static void deliverPacket(RaftNodeImpl node, Endpoint sender, RaftPacket packet, long nowNanos) {
        RaftState state = node.state();
        // MicroRaft would count the follower as holding every entry until the log reaches that index.
        if (packet.getType() == RaftPacket.Type.APPEND_SUCCESS
                && packet.getLogIndex() > state.log().lastLogOrSnapshotIndex()) {
            return;
        }
        // MicroRaft ignores the term of a rejected pre-vote, which can leave two survivors without a leader for good.
        if (packet.getType() == RaftPacket.Type.PRE_VOTE_RESPONSE && packet.getTerm() > state.term() + 1) {
            node.toFollower(packet.getTerm());
        }
        RaftPacket corrected =
                packet.getType() == RaftPacket.Type.APPEND_FAILURE ? rewindNextIndex(state, sender, packet) : packet;
        node.handle(PacketCodec.decodeMessage(sender, corrected, nowNanos));
        if (packet.getType() == RaftPacket.Type.APPEND_SUCCESS) {
            sendWaitingEntries(node, sender);
        }
    }

    /** After a response that acknowledges no new entry, MicroRaft would leave later entries to the next heartbeat. */
    private static void sendWaitingEntries(RaftNodeImpl node, Endpoint sender) {
        FollowerState follower = findFollower(node.state(), sender);
        if (follower != null && follower.nextIndex() <= node.state().log().lastLogOrSnapshotIndex()) {
            // It sends nothing while another request is unanswered.
            node.sendAppendEntriesRequest(sender);
        }
    }

    private static @Nullable FollowerState findFollower(RaftState state, Endpoint endpoint) {
        LeaderState leader = state.leaderState();
        return leader == null ? null : leader.getFollowerStateOrNull(endpoint);
    }

    /** Continues from the follower's commit index, where MicroRaft would go back one entry per round trip. */
    private static RaftPacket rewindNextIndex(RaftState state, Endpoint sender, RaftPacket failure) {
        FollowerState follower = findFollower(state, sender);
        if (follower == null || failure.getTerm() != state.term() || failure.getLogIndex() != follower.nextIndex()) {
            return failure;
        }
        // MicroRaft subtracts one more when it handles the failure.
        follower.nextIndex(
                Math.min(follower.nextIndex(), Math.max(failure.getCommitIndex(), follower.matchIndex()) + 2));
        return failure.toBuilder().setLogIndex(follower.nextIndex()).build();
    }
}
