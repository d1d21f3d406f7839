package io.edgebid.node.replication;

import io.edgebid.node.proto.RaftPacket;
import io.edgebid.node.proto.ReplicationMessage;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * Saves one member's entries beside the event loop, and withholds whatever says that they are durable until they are: a
 * follower's acknowledgements, and a leader's own share of a quorum. See journal/commit-path.md.
 */
final class LogWriter {
    private static final long MAX_SILENCE_NANOS = RaftScheduler.HEARTBEAT_PERIOD_NANOS / 2;

    private record Acknowledgement(Endpoint leader, RaftPacket.Builder packet) {}

    private final LocalNode local;
    private final RaftMember member;
    private final RaftNodeImpl node;
    private final LogStore store;

    /** At most one for each unsaved entry. */
    private final Deque<Acknowledgement> acknowledgements = new ArrayDeque<>();

    /** Of the latest response. */
    private long sentNanos;

    private long sentQuerySequence;

    LogWriter(LocalNode local, RaftMember member, RaftNodeImpl node) {
        this.local = local;
        this.member = member;
        this.node = node;
        this.store = local.getStore();
    }

    /** Never blocks, since any sync may stall. */
    void startSaving() {
        member.runIfOpen(() -> store.startSaving(member.getGroup(), node.state().log(), this::handleSaved));
    }

    /** Also takes the entries that would wait for one of the appends in progress. */
    void submitAllEntries() {
        member.runIfOpen(() -> store.submitLog(member.getGroup(), node.state().log(), this::handleSaved));
    }

    /** Replaces MicroRaft's task, which would count the leader's whole log as durable. */
    void flushLeaderLog() {
        startSaving();
        LeaderState leader = node.state().leaderState();
        if (leader == null || member.isClosed()) {
            return;
        }
        leader.flushTaskSubmitted(false);
        member.getPipeline().sendUnsentRequests();
        if (store.getSavedIndex() > leader.flushedLogIndex()) {
            leader.flushedLogIndex(store.getSavedIndex());
            node.tryAdvanceCommitIndex();
        }
    }

    /** Sends {@code packet}, a success response, once the entries that it acknowledges are durable. */
    void sendAcknowledgement(Endpoint leader, RaftPacket.Builder packet) {
        // MicroRaft does not flush entries that it already holds, and a snapshot is saved only once installed.
        startSaving();
        if (member.isClosed()) {
            return;
        }
        if (!store.hasCurrentLog() || packet.getLogIndex() <= store.getSavedIndex()) {
            sendPacket(leader, packet);
            return;
        }
        // A leadership check needs no sync, and the leader would step down after a silence as long as a slow one.
        if (!acknowledgements.isEmpty()
                && !store.isDiskStalled()
                && (packet.getQuerySequence() != sentQuerySequence
                        || local.getLoop().nanoTime() - sentNanos >= MAX_SILENCE_NANOS)) {
            sendPacket(leader, packet.clone().setLogIndex(store.getSavedIndex()).clearFlowSequence());
        }
        // No lambda: this first runs in a burst, where linking one would stall the loop (journal/commit-path.md).
        for (Iterator<Acknowledgement> earlier = acknowledgements.iterator(); earlier.hasNext(); ) {
            if (earlier.next().packet().getLogIndex() == packet.getLogIndex()) {
                earlier.remove();
            }
        }
        acknowledgements.add(new Acknowledgement(leader, packet));
    }

    private void handleSaved() {
        member.getScheduler().recordStall(store.getLastSyncNanos());
        member.getScheduler().execute(() -> {
            // A later leader may have replaced the entries.
            acknowledgements.removeIf(
                    waiting -> waiting.packet().getTerm() != node.state().term());
            while (!acknowledgements.isEmpty()
                    && acknowledgements.getFirst().packet().getLogIndex() <= store.getSavedIndex()) {
                Acknowledgement due = acknowledgements.removeFirst();
                sendPacket(due.leader(), due.packet());
            }
            flushLeaderLog();
        });
    }

    private void sendPacket(Endpoint leader, RaftPacket.Builder packet) {
        sentNanos = local.getLoop().nanoTime();
        sentQuerySequence = packet.getQuerySequence();
        local.sendMessage(leader, ReplicationMessage.newBuilder().setRaft(packet));
    }
}
