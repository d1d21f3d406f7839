package io.edgebid.node.replication;

import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.proto.RaftPacket;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has a leader send new entries and leadership checks at once. MicroRaft sends each follower one request at a time, so an entry
 * would first wait for the previous one's sync. MicroRaft still builds every request, and repeats unanswered ones. See
 * journal/pipelined-log.md.
 */
final class AppendPipeline {
    /** A follower that lacks more entries gets one request at a time, which bounds what is queued for a slow or dead one. */
    private static final int MAX_UNACKNOWLEDGED_COUNT = 2 * ReplicatedLog.MAX_IN_FLIGHT_COUNT;

    /** The latest append request to one follower that asks for a response. */
    private static final class SentRequest {
        int term;
        long flowSequence;
        /** That of the latest request that did not continue an unanswered one. It supersedes all earlier requests. */
        long firstFlowSequence;

        long lastIndex;
        long querySequence;
        long sentNanos;
        /** Of the latest request that asks for no response. */
        long heartbeatNanos;
        /** It reached the end of the log. */
        boolean complete;
    }

    private final RaftNodeImpl node;
    private final FollowerSelector selector;
    private final EventLoop loop;
    private final Map<RaftEndpoint, SentRequest> requestsByFollower = new HashMap<>();
    private boolean continuing;

    AppendPipeline(RaftNodeImpl node, FollowerSelector selector, EventLoop loop) {
        this.node = node;
        this.selector = selector;
        this.loop = loop;
    }

    /** Returns whether a request that MicroRaft has built can wait for the next heartbeat. If so, it counts as never sent. */
    boolean tryDeferRequest(Endpoint recipient) {
        FollowerState follower = findFollower(recipient);
        if (follower == null || !isDeferred(recipient, follower)) {
            return false;
        }
        follower.resetRequestBackoff();
        return true;
    }

    /** A follower that lacks more than its leader's recent entries catches up at full speed. */
    private boolean isDeferred(Endpoint endpoint, FollowerState follower) {
        SentRequest latest = selector.isDeferred(endpoint) ? findRequest(endpoint) : null;
        return latest != null
                && latest.complete
                && follower.matchIndex() > 0
                && loop.nanoTime() - Math.max(latest.sentNanos, latest.heartbeatNanos)
                        < RaftScheduler.HEARTBEAT_PERIOD_NANOS
                && node.state().log().lastLogOrSnapshotIndex() - latest.lastIndex < MAX_UNACKNOWLEDGED_COUNT / 2;
    }

    /** Called for each packet that the member sends. */
    void recordPacket(Endpoint recipient, RaftPacket.Builder packet, long nowNanos) {
        if (packet.getType() == RaftPacket.Type.SNAPSHOT_REQUEST) {
            requestsByFollower.remove(recipient);
        } else if (packet.getType() == RaftPacket.Type.APPEND_REQUEST && packet.getFlowSequence() != 0) {
            SentRequest request = requestsByFollower.get(recipient);
            if (request == null) {
                requestsByFollower.keySet().retainAll(node.state().remoteMembers());
                request = new SentRequest();
                requestsByFollower.put(recipient, request);
            }
            request.term = packet.getTerm();
            request.flowSequence = packet.getFlowSequence();
            request.firstFlowSequence = continuing ? request.firstFlowSequence : packet.getFlowSequence();
            request.lastIndex = packet.getLogIndex() + packet.getEntriesCount();
            request.querySequence = packet.getQuerySequence();
            request.sentNanos = nowNanos;
            request.complete = request.lastIndex == node.state().log().lastLogOrSnapshotIndex();
        } else if (packet.getType() == RaftPacket.Type.APPEND_REQUEST) {
            SentRequest request = findRequest(recipient);
            if (request != null) {
                request.heartbeatNanos = nowNanos;
            }
        }
    }

    boolean hasSentSince(Endpoint follower, long sinceNanos) {
        SentRequest request = requestsByFollower.get(follower);
        return request != null && request.sentNanos > sinceNanos;
    }

    /** Sends each follower the entries and the leadership check that it has not been sent. */
    void sendUnsentRequests() {
        LeaderState leader = node.state().leaderState();
        if (leader != null) {
            for (RaftEndpoint endpoint : node.state().remoteMembers()) {
                if (endpoint instanceof Endpoint follower && !isDeferred(follower, leader.getFollowerState(follower))) {
                    sendUnsentRequest(leader, follower);
                }
            }
        }
    }

    private void sendUnsentRequest(LeaderState leader, RaftEndpoint endpoint) {
        FollowerState follower = leader.getFollowerState(endpoint);
        long lastIndex = node.state().log().lastLogOrSnapshotIndex();
        SentRequest latest = findRequest(endpoint);
        boolean hasNewCheck = latest != null
                && leader.queryState().liveQueriesCount() > 0
                && latest.querySequence
                        < leader.querySequenceNumber(node.state().isVotingMember(endpoint));
        if (!follower.isRequestBackoffSet()) {
            // After a response that acknowledges no new entry, MicroRaft would leave later ones to the next heartbeat.
            if (follower.nextIndex() <= lastIndex || hasNewCheck) {
                node.sendAppendEntriesRequest(endpoint);
            }
            return;
        }
        // Without a match index, the leader is still searching for the end of the follower's log.
        if (latest == null
                || follower.matchIndex() == 0
                || lastIndex - follower.matchIndex() > MAX_UNACKNOWLEDGED_COUNT) {
            return;
        }
        if (latest.lastIndex < lastIndex || hasNewCheck) {
            continuing = true;
            sendEntries(endpoint, follower, latest.lastIndex + 1);
            continuing = false;
        }
    }

    /** Leaves the follower's next index as it was, so that a repetition starts at its first unacknowledged entry. */
    private void sendEntries(RaftEndpoint endpoint, FollowerState follower, long firstIndex) {
        long nextIndex = follower.nextIndex();
        follower.nextIndex(Math.max(nextIndex, firstIndex));
        follower.resetRequestBackoff();
        node.sendAppendEntriesRequest(endpoint);
        follower.nextIndex(nextIndex);
    }

    /** Returns the form of a received packet that MicroRaft is to handle. */
    RaftPacket adjustPacket(Endpoint sender, RaftPacket packet) {
        return switch (packet.getType()) {
            case APPEND_SUCCESS -> matchRepeatedRequest(sender, packet);
            case APPEND_FAILURE -> rewindNextIndex(sender, packet);
            default -> packet;
        };
    }

    /**
     * Makes the response to a request count for its repetition too. MicroRaft repeats a request after about 100 ms, and
     * would then wait for a second response.
     */
    private RaftPacket matchRepeatedRequest(Endpoint sender, RaftPacket success) {
        SentRequest latest = findRequest(sender);
        return latest != null
                        && success.getTerm() == latest.term
                        && success.getFlowSequence() != 0
                        && success.getFlowSequence() < latest.flowSequence
                        && success.getLogIndex() >= latest.lastIndex
                        && success.getQuerySequence() >= latest.querySequence
                ? success.toBuilder().setFlowSequence(latest.flowSequence).build()
                : success;
    }

    /** Continues from the follower's commit index, where MicroRaft would go back one entry per round trip. */
    private RaftPacket rewindNextIndex(Endpoint sender, RaftPacket failure) {
        FollowerState follower = findFollower(sender);
        if (follower == null
                || failure.getTerm() != node.state().term()
                || failure.getLogIndex() != follower.nextIndex()) {
            return failure;
        }
        // MicroRaft subtracts one more when it handles the failure.
        follower.nextIndex(
                Math.min(follower.nextIndex(), Math.max(failure.getCommitIndex(), follower.matchIndex()) + 2));
        return failure.toBuilder().setLogIndex(follower.nextIndex()).build();
    }

    /** Called once MicroRaft has handled {@code packet}. */
    void finishPacket(Endpoint sender, RaftPacket packet) {
        LeaderState leader = node.state().leaderState();
        FollowerState follower = findFollower(sender);
        if (leader == null
                || follower == null
                || packet.getTerm() != node.state().term()) {
            return;
        }
        if (packet.getType() == RaftPacket.Type.APPEND_SUCCESS) {
            sendUnsentRequests();
        } else if (packet.getType() == RaftPacket.Type.APPEND_FAILURE) {
            SentRequest latest = findRequest(sender);
            if (latest != null && packet.getFlowSequence() > latest.firstFlowSequence) {
                // An earlier request was lost. A follower ignores the entries of one that starts below its commit
                // index.
                sendEntries(
                        sender,
                        follower,
                        Math.min(packet.getCommitIndex(), node.state().commitIndex()) + 1);
            }
        }
    }

    private @Nullable SentRequest findRequest(RaftEndpoint follower) {
        SentRequest request = requestsByFollower.get(follower);
        return request != null && request.term == node.state().term() ? request : null;
    }

    private @Nullable FollowerState findFollower(Endpoint endpoint) {
        LeaderState leader = node.state().leaderState();
        return leader == null ? null : leader.getFollowerStateOrNull(endpoint);
    }
}
