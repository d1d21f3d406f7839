package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Site;
import java.util.function.Consumer;

/**
 * One node's part in its site's replicated log, as a voter, a learner or a standby that can become one. Every call
 * and callback runs on the node's event loop, and no callback runs inside a call.
 */
public interface ReplicatedLog extends Quorum {
    /** The most appends and leadership confirmations that may be incomplete at once. */
    int MAX_IN_FLIGHT_COUNT = 16;

    void start();

    /** Handles the {@code replication} body of a frame from {@code node} of the same site. */
    void receive(int node, ByteString message);

    /** Notes that no connection to {@code node} of the same site is left. If it leads, it has probably failed. */
    void handleDisconnection(int node);

    /** Notes that someone waits for this leader, whose failure should therefore be detected quickly for a while. */
    void recordLoad();

    /** Returns whether this leader has had load recently. Its followers may then suspect even a short pause. */
    boolean hasLoad();

    /** Returns how long the syncs of appended entries have taken since this process started. */
    long getTotalSyncNanos();

    /**
     * Appends an entry while leading. {@code onCommitted} runs once the entry is durable on a quorum and applied here.
     * If an append fails, no later append of the same leadership commits, and {@link Replica#onLeadershipLost} follows.
     */
    void append(ByteString entry, Runnable onCommitted);

    /** Runs {@code onConfirmed} once a quorum has shown, after this call, that this node still leads. */
    void confirmLeadership(Runnable onConfirmed);

    /** Returns whether this process lifetime is a voting member. */
    boolean isVoter();

    /** Returns whether the site has its full number of voters without this node. */
    boolean isRedundant();

    /** Returns whether this node takes no part in replication, because it could not apply the log. */
    boolean isWithdrawn();

    /** Returns whether this node is a voter that a quorum can do without, and its disk is too slow for one that needs it. */
    boolean isFailingVoter();

    /** Uses the nodes that {@code site} now has. */
    void replaceSite(Site site);

    /**
     * Returns a time after which no earlier leader can have started an append or confirmation that succeeds. It precedes the
     * current term only after a recovery. Only called while leading.
     */
    long getPreviousLeaderEndNanos();

    /** If this node leads, ends its term and starts an election at once, which it normally wins. */
    void restartTerm();

    /** Passes leadership to another voter, if this node has it and one responds, then runs {@code onFinished}. */
    void transferLeadership(Runnable onFinished);

    /** Passes leadership to {@code node}, if this node has it and that voter responds. */
    void transferLeadership(int node);

    /** Passes leadership to a voter with better links, unless this node does not lead, has only just begun, or did so lately. */
    void offerLeadership(int node);

    /** Called at each tick while this node gets no lease from {@code leader}. Has a voter lead that it reaches. */
    void probeLeader(int leader);

    /**
     * Starts a new group from the newest log among the reachable nodes, on an operator's order, although a voter is
     * missing. Refuses if the site has a quorum, or would lose more than {@code acceptedLoss}.
     */
    void forceRecovery(RecoveryLoss acceptedLoss, Consumer<RecoveryResult> onResult);

    /** Has standbys replace this node and the others that shut down, if their exit would end the quorum. */
    void announceShutdown();

    /** Hands over leadership if this node has it, closes the log, then runs {@code onStopped}. */
    void stop(Runnable onStopped);

    /** What {@link #forceRecovery} did, with a sentence for the operator. */
    record RecoveryResult(Status status, String detail) {
        public enum Status {
            RECOVERED,
            /** No node has got the order, so nothing has changed. */
            REFUSED,
            /** The order may still take effect. */
            UNKNOWN
        }

        public boolean recovered() {
            return status == Status.RECOVERED;
        }
    }
}
