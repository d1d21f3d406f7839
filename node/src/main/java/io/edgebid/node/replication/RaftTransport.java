package io.edgebid.node.replication;

import io.edgebid.node.proto.RaftPacket;
import io.edgebid.node.proto.ReplicationMessage;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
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
import org.jspecify.annotations.Nullable;

/** Carries one member's Raft messages, and corrects MicroRaft's handling of some. See journal/raft-library.md. */
final class RaftTransport implements Transport {
    /** An append this recent replaces a heartbeat, so a follower hears its leader at least every 1.5 periods. */
    private static final long RECENT_APPEND_NANOS = RaftScheduler.HEARTBEAT_PERIOD_NANOS / 2;

    private final LocalNode local;
    private final RaftMember member;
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
        member.getPipeline().recordPacket(recipient, packet, local.getLoop().nanoTime());
        if (message instanceof AppendEntriesRequest) {
            packet.setAppendSequence(++appendCount)
                    .setTimeoutExtensionPercent(member.getScheduler().getOwnExtensionPercent());
            member.getScheduler().recordLeaderExtension(packet.getTimeoutExtensionPercent());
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
                        ? !member.getScheduler().isHeartbeatRunning() || hasRecentAppend(recipient)
                        : !member.getScheduler().isHeartbeatRunning()
                                && member.getPipeline().tryDeferRequest(recipient);
            case InstallSnapshotRequest request -> !request.isSenderLeader();
            default -> false;
        };
    }

    private boolean hasRecentAppend(Endpoint recipient) {
        return member.getPipeline().hasSentSince(recipient, local.getLoop().nanoTime() - RECENT_APPEND_NANOS);
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    void deliverPacket(RaftNodeImpl node, Endpoint sender, RaftPacket packet) {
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
        member.getScheduler().recordLeaderExtension(packet.getTimeoutExtensionPercent());
        AppendPipeline pipeline = member.getPipeline();
        node.handle(PacketCodec.decodeMessage(
                sender, pipeline.adjustPacket(sender, packet), local.getLoop().nanoTime()));
        pipeline.finishPacket(sender, packet);
    }
}
