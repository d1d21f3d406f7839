package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;

/**
 * The state machine behind a {@link ReplicatedLog}. After an {@link InapplicableDataException} the node withdraws from
 * replication, and the next call is {@link #onLeadershipLost} or installs a snapshot. Any other exception stops the
 * node.
 */
public interface Replica {
    /** Returns the highest format of entries and snapshots that this replica can apply. */
    int getFormatVersion();

    /** Returns the format that a new member needs to apply the state so far, and to lead from it. Only called while leading. */
    int getStateFormatVersion();

    /**
     * Applies a committed entry.
     *
     * @param appendedNanos when the leader appended it, on this node's clock; empty if recovered from a disk
     */
    void applyEntry(ByteString entry, OptionalLong appendedNanos);

    /**
     * Applies the first entry of a leader's term.
     *
     * @param groupEpoch stored in that entry: 0 for the site's first group, higher after each recovery without a quorum
     */
    void applyNewTerm(long groupEpoch);

    /** Returns at least one part, without serializing the state. */
    List<SnapshotPart> takeSnapshot();

    /**
     * Returns the action that replaces the whole state, or that throws if {@code snapshot} is inapplicable. Callable from any
     * thread, and changes nothing itself. An empty {@code snapshot} is the initial state.
     *
     * @param takenNanos on this node's clock; the snapshot was taken then or earlier
     */
    Runnable decodeSnapshot(ByteString snapshot, long takenNanos);

    /** This node leads, and has applied every entry up to and including its own new-term entry. Once per term. */
    void onLeadershipGained();

    /** No callback of an earlier append or confirmation runs after this. */
    void onLeadershipLost();
}
