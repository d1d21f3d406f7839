package io.edgebid.node.replication;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.proto.RaftPacket;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import org.jspecify.annotations.Nullable;

/**
 * Starts a follower's pre-vote before the leader timeout, if the leader's connection closes or its {@link FastHeartbeats}
 * stop. A wrong suspicion costs two messages, since an election needs another voter that has no leader either.
 */
final class FailureDetector {
    /** A timer can run before the messages that arrived while this process was blocked. */
    private static final long READ_DELAY_NANOS = Timing.fromMillis(2);

    /** Longer than an election within a site. Followers that notice a failure together start theirs this far apart. */
    private static final long RANK_DELAY_NANOS = Timing.fromMillis(10);

    private final EventLoop loop;
    private final RaftScheduler scheduler;
    private final RaftNodeImpl node;
    private final RaftState state;
    /** The leader, while it sends fast heartbeats. */
    private @Nullable Endpoint monitoredLeader;

    private long timeoutNanos;
    private long contactNanos;
    private boolean checkScheduled;

    FailureDetector(EventLoop loop, RaftScheduler scheduler, RaftNodeImpl node) {
        this.loop = loop;
        this.scheduler = scheduler;
        this.node = node;
        this.state = node.state();
    }

    void handleHeartbeat(Endpoint sender, long advertisedTimeoutNanos) {
        if (sender.equals(state.leader())) {
            monitoredLeader = advertisedTimeoutNanos > 0 ? sender : null;
            timeoutNanos = Math.min(advertisedTimeoutNanos, RaftScheduler.LEADER_TIMEOUT_NANOS);
            recordContact(sender);
            if (!checkScheduled) {
                checkSilence(/* confirmed= */ false);
            }
        }
    }

    void recordContact(Endpoint sender) {
        if (sender.equals(monitoredLeader)) {
            contactNanos = loop.nanoTime();
        }
    }

    void handleDisconnection(int otherNode) {
        if (state.leader() instanceof Endpoint leader && leader.node() == otherNode) {
            scheduler.execute(this::suspectLeader);
        }
    }

    /**
     * Returns whether this voter has answered {@code packet} with a request of its own, as the better candidate. Two
     * that notice a failure together would otherwise grant each other's pre-vote, and then split the vote.
     */
    boolean contestPreVote(Endpoint sender, RaftPacket packet) {
        if (packet.getType() != RaftPacket.Type.PRE_VOTE_REQUEST || !state.isVotingMember(sender)) {
            return false;
        }
        BaseLogEntry last = state.log().lastLogOrSnapshotEntry();
        int logOrder = last.getTerm() == packet.getLogTerm()
                ? Long.compare(last.getIndex(), packet.getLogIndex())
                : Integer.compare(last.getTerm(), packet.getLogTerm());
        if (state.role() == RaftRole.CANDIDATE) {
            // MicroRaft starts a pre-vote even just after it has voted.
            return logOrder >= 0 && packet.getTerm() <= state.term() + 1;
        }
        boolean preferred = state.preCandidateState() != null
                && packet.getTerm() == state.term() + 1
                && (logOrder == 0 ? ((Endpoint) state.localEndpoint()).node() < sender.node() : logOrder > 0);
        if (preferred) {
            // The sender may have refused the previous request, when it still had a leader.
            scheduler.execute(node::runPreVote);
        }
        return preferred;
    }

    private void checkSilence(boolean confirmed) {
        checkScheduled = false;
        if (monitoredLeader == null || !monitoredLeader.equals(state.leader())) {
            monitoredLeader = null;
            return;
        }
        // This node's own stalls count too: the leader may share its processors or its disk.
        long allowedNanos = Math.max(timeoutNanos, scheduler.getFastTimeoutNanos());
        long remainingNanos = contactNanos + allowedNanos - loop.nanoTime();
        if (allowedNanos >= RaftScheduler.LEADER_TIMEOUT_NANOS) {
            monitoredLeader = null;
        } else if (remainingNanos <= 0 && confirmed) {
            suspectLeader();
        } else {
            checkScheduled = true;
            scheduler.scheduleNanos(
                    remainingNanos > 0 ? remainingNanos : READ_DELAY_NANOS, () -> checkSilence(remainingNanos <= 0));
        }
    }

    private void suspectLeader() {
        monitoredLeader = null;
        if (state.role() == RaftRole.FOLLOWER) {
            scheduler.expireLeaderTimeout();
            int rank = computeRank();
            node.leader(null);
            if (rank == 0) {
                node.runPreVote();
                return;
            }
            int term = state.term();
            scheduler.scheduleNanos(rank * RANK_DELAY_NANOS, () -> {
                if (state.term() == term && state.role() == RaftRole.FOLLOWER && state.preCandidateState() == null) {
                    node.runPreVote();
                }
            });
        }
    }

    /** Of two followers, the better one contests the other's pre-vote. Of five, one can win its pre-vote without that one. */
    private int computeRank() {
        int rank = 0;
        for (RaftEndpoint voter : state.remoteVotingMembers()) {
            if (state.leaderElectionQuorumSize() > 2
                    && voter instanceof Endpoint other
                    && !other.equals(state.leader())
                    && other.node() < ((Endpoint) state.localEndpoint()).node()) {
                rank++;
            }
        }
        return rank;
    }
}
