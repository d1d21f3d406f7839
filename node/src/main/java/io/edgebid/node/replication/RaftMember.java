package io.edgebid.node.replication;

import static io.edgebid.node.replication.EntryCodec.MODELS;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.MembershipChange;
import io.edgebid.node.proto.RaftPacket;
import io.microraft.QueryPolicy;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.report.RaftNodeReport;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One incarnation's MicroRaft node in one group. */
final class RaftMember {
    /** Far above the in-flight limit, so that the log always has room for a new leader's first entry. */
    private static final int MAX_PENDING_ENTRY_COUNT = 1024;

    private static final int MAX_BATCH_ENTRY_COUNT = 256;
    /** A site without requests commits at most this many between two calls of {@link #compactLog}. */
    private static final int MAX_IDLE_ENTRY_COUNT = 6;
    /** Limits the elections at a site whose disks are all slow, or whose voters each lack a link. */
    private static final long MIN_TRANSFER_INTERVAL_NANOS = 30_000_000_000L;

    private final LocalNode local;
    private final GroupId group;
    private final RaftScheduler scheduler;
    private final ReplicaStateMachine stateMachine;
    private final RaftTransport transport;
    private final RaftNodeImpl node;
    private final LogWriter writer;
    private final FollowerSelector selector;
    private final AppendPipeline pipeline;
    private final FastHeartbeats heartbeats;
    private final FailureDetector failureDetector;
    private final DuplicateAppendFilter appendFilter = new DuplicateAppendFilter();
    private final LogTruncation truncation = new LogTruncation();
    /** When the oldest unanswered pre-vote request to each node was sent. */
    private final Map<Integer, Long> preVoteNanosByNode = new HashMap<>();
    /** The term in which the replica has been told that it leads, or 0. */
    private int leadershipTerm;

    private @Nullable Endpoint latestVoter;
    private long leadershipNanos;
    /** Known only to a founder, and only in its group's first term. */
    private long previousQuorumEndNanos = Long.MAX_VALUE;

    private long nextTransferNanos;
    private long receivedTransferNanos = Timing.NEVER;
    private long previousCommitIndex;

    private RaftMember(LocalNode local, GroupId group, RaftNode.RaftNodeBuilder builder) {
        this.local = local;
        this.group = group;
        this.scheduler = new RaftScheduler(
                local.getLoop(), local.getRandom(), () -> getWriter().flushLeaderLog(), () -> leadershipTerm != 0);
        this.stateMachine = new ReplicaStateMachine(local, this);
        this.transport = new RaftTransport(local, this);
        this.node = (RaftNodeImpl) builder.setGroupId(group)
                .setConfig(RaftScheduler.configureTimeouts()
                        .setCommitCountToTakeSnapshot(
                                local.getSnapshotInterval().entryCount())
                        .setMaxPendingLogEntryCount(MAX_PENDING_ENTRY_COUNT)
                        .setAppendEntriesRequestBatchSize(MAX_BATCH_ENTRY_COUNT)
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .build())
                .setExecutor(scheduler)
                .setClock(scheduler.withZone(ZoneOffset.UTC))
                .setRandom(scheduler.createElectionRandom())
                .setTransport(transport)
                .setStateMachine(stateMachine)
                .setStore(new StoreAdapter())
                .setRaftNodeReportListener(this::handleReport)
                .build();
        this.writer = new LogWriter(local, this, node);
        this.selector = new FollowerSelector(local, this);
        this.pipeline = new AppendPipeline(node, selector, local.getLoop());
        this.heartbeats = new FastHeartbeats(local, this);
        this.failureDetector = new FailureDetector(local.getLoop(), scheduler, node);
    }

    /** Creates the only member that has the group's first snapshot, and so the only one that can be elected at first. */
    static RaftMember createFounder(
            LocalNode local, GroupId group, SnapshotEntry snapshot, long previousQuorumEndNanos) {
        Endpoint self = local.getEndpoint();
        RestoredRaftState state = new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(self)
                        .setVoting(true)
                        .build(),
                MembershipCodec.decodeMembership(
                        Membership.newBuilder().addVoters(self.encode()).build(), GroupSize.THREE),
                MODELS.createRaftTermPersistentStateBuilder().setTerm(0).build(),
                snapshot,
                List.of());
        RaftMember founder = new RaftMember(local, group, RaftNode.newBuilder().setRestoredState(state));
        founder.previousQuorumEndNanos = previousQuorumEndNanos;
        return founder;
    }

    /** Creates a member with an empty log. It starts no election until its log says that it is a voter. */
    static RaftMember createJoiner(LocalNode local, GroupId group, Endpoint contact) {
        return new RaftMember(
                local,
                group,
                RaftNode.newBuilder().setLocalEndpoint(local.getEndpoint()).setInitialGroupMembers(List.of(contact)));
    }

    void start() {
        node.start().join();
    }

    private void handleReport(RaftNodeReport report) {
        if (report.getReason() == RaftNodeReport.RaftNodeReportReason.TAKE_SNAPSHOT) {
            truncation.finishTruncation(getState().log());
            runIfOpen(() -> local.getStore().compactLog(group, getState().log()));
        }
        if (report.getRole() != RaftRole.LEADER) {
            endLeadership();
        }
    }

    /** Runs a callback of MicroRaft, which continues its current task after this member has been closed. */
    void runIfOpen(Runnable callback) {
        if (!isClosed()) {
            local.runOrWithdraw(callback);
        }
    }

    void receivePacket(Endpoint sender, RaftPacket packet) {
        failureDetector.recordContact(sender);
        if (getState().isVotingMember(sender)) {
            latestVoter = sender;
        }
        Long sentNanos =
                packet.getType() == RaftPacket.Type.PRE_VOTE_RESPONSE ? preVoteNanosByNode.remove(sender.node()) : null;
        if (sentNanos != null) {
            scheduler.setPreVoteRoundTrip(local.getLoop().nanoTime() - sentNanos);
        }
        if (packet.getType() == RaftPacket.Type.TRIGGER_ELECTION) {
            receivedTransferNanos = local.getLoop().nanoTime();
        }
        if (failureDetector.contestPreVote(sender, packet)) {
            return;
        }
        if (packet.getType() == RaftPacket.Type.SNAPSHOT_REQUEST) {
            local.getSnapshotReceiver().receiveRequest(this, packet, () -> deliverPacket(sender, packet));
        } else if (packet.getType() != RaftPacket.Type.APPEND_REQUEST
                || appendFilter.acceptRequest(packet.getTerm(), packet.getAppendSequence())) {
            deliverPacket(sender, packet);
        }
    }

    void recordPreVoteRequest(Endpoint recipient) {
        preVoteNanosByNode.putIfAbsent(recipient.node(), local.getLoop().nanoTime());
    }

    private void deliverPacket(Endpoint sender, RaftPacket packet) {
        transport.deliverPacket(node, sender, packet);
    }

    void appendEntry(ByteString entry, Runnable onCommitted) {
        Operation operation = new Operation.Data(entry, local.getLoop().nanoTime());
        submitAsLeader(() -> node.replicate(operation), /* append= */ true, onCommitted);
    }

    void confirmLeadership(Runnable onConfirmed) {
        submitAsLeader(
                () -> node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()),
                /* append= */ false,
                onConfirmed);
    }

    /** {@code change} must start from {@link #getMembership}. It fails while an earlier one has not committed. */
    void changeMembership(MembershipChange change, Runnable onCommitted) {
        submitAsLeader(
                () -> node.replicate(MembershipCodec.decodeChange(change, getSize())),
                /* append= */ false,
                onCommitted);
    }

    /** Runs {@code request} within the current leadership. A failure ends it, so no later request is appended. */
    private void submitAsLeader(Supplier<CompletableFuture<?>> request, boolean append, Runnable onSuccess) {
        int term = leadershipTerm;
        scheduler.submit(() -> {
            if (term == 0 || term != leadershipTerm) {
                return;
            }
            FollowerSelector.Request timed = selector.startRequest(append);
            observeFuture(request.get(), succeeded -> {
                if (term == leadershipTerm) {
                    if (succeeded) {
                        selector.completeRequest(timed);
                        onSuccess.run();
                    } else {
                        stepDown();
                    }
                }
            });
            if (isRaftLeader()) {
                // It runs after the requests that are already queued, so they share a message and a sync.
                node.submitLeaderFlushTask(getState().leaderState());
            }
        });
    }

    private void observeFuture(CompletableFuture<?> future, Consumer<Boolean> onCompleted) {
        var _ = future.whenComplete(
                (_, failure) -> local.getLoop().runGuarded(() -> onCompleted.accept(failure == null)));
    }

    void onNewTermApplied(long index, int term) {
        if (index > ReplicaStateMachine.FIRST_INDEX + 1) {
            previousQuorumEndNanos = Long.MAX_VALUE;
        }
        if (isRaftLeader() && term == getState().term()) {
            leadershipTerm = term;
            leadershipNanos = local.getLoop().nanoTime();
            local.getLoop().runGuarded(local.getReplica()::onLeadershipGained);
        }
    }

    private void endLeadership() {
        if (leadershipTerm != 0) {
            leadershipTerm = 0;
            selector.reset();
            local.getLoop().runGuarded(local.getReplica()::onLeadershipLost);
        }
    }

    private void stepDown() {
        endLeadership();
        int term = getState().term();
        // Deferred, since the caller may be inside MicroRaft.
        scheduler.submit(() -> {
            if (isRaftLeader() && getState().term() == term) {
                node.toFollower(term);
            }
        });
    }

    /** Passes leadership, if this member has it, to the responsive voter with the longest log. */
    void transferLeadership(Runnable onFinished) {
        Optional<Endpoint> successor = leadershipTerm == 0
                ? Optional.empty()
                : listResponsiveVoters().stream().max(Comparator.comparingLong(this::getMatchIndex));
        if (successor.isEmpty()) {
            onFinished.run();
        } else {
            transferLeadership(successor.get(), onFinished);
        }
    }

    /** See {@link ReplicatedLog#offerLeadership}. An earlier request may concern the previous leader. */
    void offerLeadership(int successorNode) {
        long nowNanos = local.getLoop().nanoTime();
        // If the last transfer has not ended the saturation, that follows the leadership, and each voter would pass it
        // on.
        boolean futile = scheduler.isSaturated() && nowNanos - receivedTransferNanos < MIN_TRANSFER_INTERVAL_NANOS;
        if (!futile && nowNanos >= nextTransferNanos && nowNanos - leadershipNanos > Timing.WORKER_HEARTBEAT_INTERVAL) {
            transferLeadership(successorNode);
        }
    }

    void transferLeadership(int successorNode) {
        if (leadershipTerm != 0) {
            listResponsiveVoters().stream()
                    .filter(voter -> voter.node() == successorNode)
                    .findFirst()
                    .ifPresent(successor -> {
                        nextTransferNanos = local.getLoop().nanoTime() + MIN_TRANSFER_INTERVAL_NANOS;
                        transferLeadership(successor, () -> {});
                    });
        }
    }

    private void transferLeadership(Endpoint successor, Runnable onFinished) {
        // MicroRaft rejects appends during a transfer and accepts them again if it fails.
        endLeadership();
        observeFuture(node.transferLeadership(successor), _ -> {
            stepDown();
            onFinished.run();
        });
    }

    /** The votes are requested as in a leadership transfer, so the followers do not wait for a timeout. */
    void restartTerm() {
        scheduler.submit(() -> {
            if (leadershipTerm == 0) {
                return;
            }
            endLeadership();
            node.toFollower(getState().term());
            if (getQuorum() > 1) {
                node.toCandidate(/* sticky= */ false);
            } else {
                node.toSingletonLeader();
            }
        });
    }

    /** Lists none unless this member leads. A voter with a slow disk still answers heartbeats, but cannot stand in for another. */
    List<Integer> listHealthyVoters(IntPredicate isDiskSlow) {
        List<Integer> nodes = new ArrayList<>();
        if (isRaftLeader()) {
            listResponsiveVoters().stream()
                    .map(Endpoint::node)
                    .filter(voter -> !isDiskSlow.test(voter))
                    .forEach(nodes::add);
            if (!local.getStore().isLatestSyncStalled()) {
                nodes.add(local.getId().index());
            }
        }
        return nodes;
    }

    int getQuorum() {
        return getState().leaderElectionQuorumSize();
    }

    /** Gives up leadership without a quorum or with a slow disk. */
    void checkLeaderHealth() {
        long nowNanos = local.getLoop().nanoTime();
        // MicroRaft's own quorum check counts a learner's responses as a voter's.
        if (isRaftLeader() && hasLearner() && listResponsiveVoters().size() + 1 < getQuorum()) {
            stepDown();
        } else if (isRaftLeader()
                && local.isAbstaining()
                && listResponsiveVoters().size() < getQuorum()) {
            stepDown();
        } else if (leadershipTerm != 0 && local.getStore().isDiskSlow() && nowNanos >= nextTransferNanos) {
            nextTransferNanos = nowNanos + MIN_TRANSFER_INTERVAL_NANOS;
            transferLeadership(() -> {});
        }
    }

    /** Takes a snapshot once the entries are large. All voters do so together, which would delay the commits of a burst. */
    void compactLog() {
        long commitIndex = getState().commitIndex();
        boolean burst = commitIndex - previousCommitIndex > MAX_IDLE_ENTRY_COUNT;
        previousCommitIndex = commitIndex;
        if (local.getStore().needsCompaction(local.getSnapshotInterval().minBytes(), burst ? 2 : 1)) {
            var _ = node.takeSnapshot();
        }
    }

    /** Blocks until the whole log is durable. */
    private void saveLog() {
        runIfOpen(() -> local.getStore().saveLog(group, getState().log()));
    }

    void close() {
        scheduler.close();
        endLeadership();
    }

    boolean isClosed() {
        return scheduler.isClosed();
    }

    /** Returns the voter that this member heard last. */
    @Nullable
    Endpoint findLiveVoter() {
        return latestVoter;
    }

    List<Endpoint> listResponsiveVoters() {
        return listOtherVoters().stream().filter(this::isResponsive).toList();
    }

    List<Endpoint> listOtherVoters() {
        return getState().remoteVotingMembers().stream()
                .filter(Endpoint.class::isInstance)
                .map(Endpoint.class::cast)
                .toList();
    }

    /** Returns the latest membership in this member's log, which may not have committed. */
    Membership getMembership() {
        RaftGroupMembersState members = getState().effectiveGroupMembers();
        return MembershipCodec.encodeMembership(
                members.getLogIndex(), members.getMembers(), members.getVotingMembers());
    }

    GroupSize getSize() {
        return GroupSize.decode(group);
    }

    /** For a leader only, as are {@link #getSilenceNanos} and {@link #getMatchIndex}. */
    boolean isResponsive(Endpoint follower) {
        return getSilenceNanos(follower) < RaftScheduler.LEADER_TIMEOUT_NANOS;
    }

    long getSilenceNanos(Endpoint follower) {
        return scheduler.getElapsedNanos(
                getState().leaderState().getFollowerState(follower).responseTimestamp());
    }

    long getMatchIndex(Endpoint follower) {
        return getState().leaderState().getFollowerState(follower).matchIndex();
    }

    long getLastIndex() {
        return isRaftLeader() ? getState().log().lastLogOrSnapshotIndex() : 0;
    }

    long getStoredIndex(int voter) {
        if (!isRaftLeader()) {
            return 0;
        }
        return voter == local.getId().index()
                ? local.getStore().getSavedIndex()
                : listOtherVoters().stream()
                        .filter(other -> other.node() == voter)
                        .mapToLong(this::getMatchIndex)
                        .max()
                        .orElse(0);
    }

    boolean hasLeader() {
        return isRaftLeader() || !node.isLeaderHeartbeatTimeoutElapsed();
    }

    boolean hasCommittedTerm() {
        RaftLog log = getState().log();
        long index = getState().commitIndex();
        BaseLogEntry entry = log.containsLogEntry(index) ? log.getLogEntry(index) : log.snapshotEntry();
        return entry.getTerm() == getState().term();
    }

    boolean hasLearner() {
        return getState().memberCount() > getState().votingMemberCount();
    }

    private boolean isRaftLeader() {
        return getState().role() == RaftRole.LEADER;
    }

    /** Returns whether MicroRaft has stopped, which it does on applying this member's removal. */
    boolean isTerminated() {
        return node.getStatus() == RaftNodeStatus.TERMINATED;
    }

    int getLeadershipTerm() {
        return leadershipTerm;
    }

    long getPreviousLeaderEndNanos() {
        return Math.min(leadershipNanos, previousQuorumEndNanos);
    }

    GroupId getGroup() {
        return group;
    }

    RaftState getState() {
        return node.state();
    }

    ReplicaStateMachine getStateMachine() {
        return stateMachine;
    }

    LogWriter getWriter() {
        return writer;
    }

    AppendPipeline getPipeline() {
        return pipeline;
    }

    FastHeartbeats getHeartbeats() {
        return heartbeats;
    }

    FailureDetector getFailureDetector() {
        return failureDetector;
    }

    RaftScheduler getScheduler() {
        return scheduler;
    }

    /** Ignores most calls, since {@link LogStore} reads what is unsaved from MicroRaft's log at each flush. */
    private final class StoreAdapter implements RaftStore {
        /** The flush that follows a snapshot's chunks need not wait, since the file still has their entries. */
        private boolean hasUnflushedChunks;

        @Override
        public void flush() {
            boolean followsChunks = hasUnflushedChunks;
            hasUnflushedChunks = false;
            if (isRaftLeader() && !followsChunks) {
                // A lone voter that has just become leader, and counts its log as durable after this call.
                saveLog();
            } else {
                writer.startSaving();
            }
        }

        @Override
        public void truncateLogEntriesFrom(long index) {
            local.getStore().truncateEntries(index);
        }

        @Override
        public void truncateLogEntriesUntil(long index) {
            truncation.prepareTruncation(getState().log(), index);
        }

        @Override
        public void persistLogEntries(List<LogEntry> entries) {}

        @Override
        public void persistSnapshotChunk(SnapshotChunk chunk) {
            hasUnflushedChunks = true;
        }

        @Override
        public void deleteSnapshotChunks(long index, int chunkCount) {}

        @Override
        public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

        @Override
        public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

        @Override
        public void persistAndFlushTerm(RaftTermPersistentState term) {}
    }
}
