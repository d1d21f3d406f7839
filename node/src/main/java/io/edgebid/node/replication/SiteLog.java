package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.Platform;
import io.edgebid.node.proto.PeerStatus;
import io.edgebid.node.proto.RaftPacket;
import io.edgebid.node.proto.ReplicationMessage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ReplicatedLog} on MicroRaft. Deterministic, given its {@link Platform}. See docs/replication.md. */
public final class SiteLog implements ReplicatedLog {
    public static final int MAX_ENTRY_BYTES = 256 * 1024;

    private static final Logger LOGGER = LoggerFactory.getLogger(SiteLog.class);
    private static final long TRANSFER_TIMEOUT_NANOS = 400_000_000;
    /** How long a shutdown waits for the last writes, after which another voter can vouch for this node's disk. */
    private static final long CLOSE_TIMEOUT_NANOS = 5_000_000_000L;

    private static final long WARNING_PERIOD_NANOS = 10_000_000_000L;

    /** Members, groups and fences are compared as messages, so a later release's field would make equal ones differ. */
    private static final Parser<ReplicationMessage> MESSAGE_PARSER =
            DiscardUnknownFieldsParser.wrap(ReplicationMessage.parser());

    private final EventLoop platformLoop;
    private final LocalNode local;
    private final GuardedLoop loop;
    private final StatusTable peers;
    private final GroupRecovery recovery;
    private final LeaderReachability reachability;
    private @Nullable VoterReplacement replacement;
    private boolean started;
    private boolean tickScheduled;
    private long nextWarningNanos = Long.MIN_VALUE;

    public SiteLog(NodeId id, Site site, Platform platform, Replica replica, SnapshotInterval snapshotInterval) {
        this(id, site, platform, replica, snapshotInterval, GroupSize.SIX);
    }

    SiteLog(
            NodeId id,
            Site site,
            Platform platform,
            Replica replica,
            SnapshotInterval snapshotInterval,
            GroupSize maxSize) {
        this.platformLoop = platform.loop();
        this.local = new LocalNode(id, site, platform, replica, snapshotInterval, maxSize);
        this.loop = local.getLoop();
        this.peers = new StatusTable(loop);
        this.recovery = new GroupRecovery(local, peers);
        this.reachability = new LeaderReachability(local, peers);
    }

    @Override
    public void start() {
        loop.execute(() -> {
            local.loadState();
            started = true;
            runTick();
            if (!local.getVoters().contains(local.getId().index())) {
                local.getVoters().forEach(node -> local.sendStatus(node, PeerStatus.Request.PROBE));
            }
        });
    }

    private void runTick() {
        peers.expireStatuses();
        local.leaveGroupIfExcluded();
        recovery.searchForGroup();
        RaftMember member = local.getMember();
        if (member != null) {
            member.checkLeaderHealth();
            member.compactLog();
            // A recovery's writes must not wait for a probe.
            if (member.hasLeader()) {
                local.getStore().probeDisk();
            }
        }
        findReplacement().ifPresent(current -> {
            current.contactStandbys();
            current.advanceReplacement();
            if (member != null && current.isResizeCommitted()) {
                recovery.startResize(member);
            }
        });
        // An idle standby has no timer.
        if (member != null || recovery.isSearching() || local.isWithdrawn()) {
            scheduleTick();
        }
    }

    private void scheduleTick() {
        if (!tickScheduled) {
            tickScheduled = true;
            // Every second tick of the node.
            loop.schedule(Timing.TICK_INTERVAL + Timing.computeTickDelay(loop.nanoTime()), () -> {
                tickScheduled = false;
                if (started) {
                    runTick();
                }
            });
        }
    }

    /** Returns the current leadership's voter replacement, if this node leads. */
    private Optional<VoterReplacement> findReplacement() {
        if (replacement == null || !replacement.isCurrent()) {
            RaftMember member = local.getMember();
            replacement = member == null || member.getLeadershipTerm() == 0
                    ? null
                    : new VoterReplacement(local, member, peers);
        }
        return Optional.ofNullable(replacement);
    }

    @Override
    public void receive(int node, ByteString bytes) {
        loop.execute(() -> {
            if (!started || !local.getOtherNodes().contains(node)) {
                return;
            }
            parseMessage(node, bytes).ifPresent(message -> handleMessage(node, message));
        });
    }

    @Override
    public void handleDisconnection(int node) {
        // Like a message, so that it follows the node's last ones.
        loop.execute(() ->
                findMember().ifPresent(member -> member.getFailureDetector().handleDisconnection(node)));
    }

    @Override
    public void recordLoad() {
        findMember().ifPresent(member -> member.getHeartbeats().recordLoad());
    }

    @Override
    public boolean hasLoad() {
        return findMember().filter(member -> member.getHeartbeats().hasLoad()).isPresent();
    }

    @Override
    public long getTotalSyncNanos() {
        return local.getStore().getTotalSyncNanos();
    }

    private Optional<RaftMember> findMember() {
        return Optional.ofNullable(local.getMember());
    }

    private Optional<ReplicationMessage> parseMessage(int node, ByteString bytes) {
        try {
            ReplicationMessage message = MESSAGE_PARSER.parseFrom(bytes);
            MessageValidator.checkMessage(message);
            return Optional.of(message);
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            if (loop.nanoTime() >= nextWarningNanos) {
                nextWarningNanos = loop.nanoTime() + WARNING_PERIOD_NANOS;
                LOGGER.warn(
                        "{} dropped a replication message from node {}, which is malformed or of an incompatible release: {}",
                        local.getId(),
                        node,
                        e.getMessage());
            }
            return Optional.empty();
        }
    }

    private void handleMessage(int node, ReplicationMessage message) {
        Endpoint sender = new Endpoint(node, message.getSenderIncarnation());
        peers.recordFormat(sender, message.getMaxLedgerFormat());
        peers.setDiskSlow(node, message.getDiskSlow());
        if (message.getLeaving()) {
            peers.markLeaving(sender);
        }
        boolean addressed =
                message.getRecipientIncarnation() == local.getEndpoint().incarnation();
        if (message.hasStatus()) {
            handleStatus(sender, message.getStatus(), addressed);
        } else if (message.hasRaft() && addressed) {
            handlePacket(sender, message.getRaft());
        } else if (message.hasFastHeartbeat() && addressed) {
            findMember()
                    .ifPresent(member -> member.getFailureDetector()
                            .handleHeartbeat(sender, message.getFastHeartbeat().getTimeoutNanos()));
        }
        if (addressed) {
            scheduleTick();
        }
    }

    private void handlePacket(Endpoint sender, RaftPacket packet) {
        if (local.getMember() == null) {
            local.joinGroup(packet.getGroup(), sender);
        }
        RaftMember member = local.getMember();
        if (member != null && member.getGroup().equals(packet.getGroup())) {
            member.receivePacket(sender, packet);
            if (member.hasLearner()) {
                findReplacement().ifPresent(VoterReplacement::advanceReplacement);
            }
        }
    }

    /** Acts only on a status {@code addressed} to this incarnation, since any other may be arbitrarily old. */
    private void handleStatus(Endpoint sender, PeerStatus status, boolean addressed) {
        local.recordCommitPoint(status.getCommitPoint());
        if (addressed) {
            peers.expireStatuses();
            peers.recordStatus(sender, status);
            switch (status.getRequest()) {
                case ACCEPT_FENCE -> recovery.handleFence(status.getFence());
                case FORCE_RECOVERY ->
                    recovery.permitForcedRecovery(status.getEchoNanos(), status.getMinForcedPosition());
                case RECORD_FINAL_POSITION -> local.recordFinalPosition(sender, status.getPosition());
                case REPORT_UNREACHABLE_LEADER -> reachability.handleReport();
                case TRANSFER_LEADERSHIP -> loop.execute(() -> reachability.handleTransferRequest(sender.node()));
                case NONE, PROBE, UNRECOGNIZED -> {}
            }
            recovery.handleStatus(sender, status);
            findReplacement().ifPresent(VoterReplacement::advanceReplacement);
        }
        local.leaveGroupIfExcluded();
        if (status.getRequest() != PeerStatus.Request.NONE) {
            boolean needsStatus =
                    !addressed && (recovery.isSearching() || findReplacement().isPresent());
            local.sendMessage(
                    sender,
                    ReplicationMessage.newBuilder()
                            .setStatus(local.describeStatus()
                                    .setRequest(needsStatus ? PeerStatus.Request.PROBE : PeerStatus.Request.NONE)
                                    .setEchoNanos(status.getSentNanos())));
        }
    }

    @Override
    public void append(ByteString entry, Runnable onCommitted) {
        if (entry.size() > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "entry must be at most " + MAX_ENTRY_BYTES + " bytes, got " + entry.size());
        }
        RaftMember member = local.getMember();
        if (member != null) {
            member.appendEntry(entry, onCommitted);
        }
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed) {
        RaftMember member = local.getMember();
        if (member != null) {
            member.confirmLeadership(onConfirmed);
        }
    }

    @Override
    public List<Integer> getVoters() {
        return local.getVoters();
    }

    @Override
    public boolean isVoter() {
        return local.getMember() != null
                && local.getStore()
                        .getPosition()
                        .getGroup()
                        .equals(local.getCommitPoint().getPosition().getGroup())
                && local.getCommitPoint()
                        .getMembership()
                        .getVotersList()
                        .contains(local.getEndpoint().encode());
    }

    @Override
    public boolean isWithdrawn() {
        return local.isWithdrawn();
    }

    @Override
    public boolean isFailingVoter() {
        return local.getStore().isLatestSyncFailing() && local.hasSpareVoter() && isVoter();
    }

    @Override
    public boolean isRedundant() {
        return local.getVoters().size() == local.getCommittedSize().getVoterCount()
                && local.getOtherNodes().containsAll(local.getVoters());
    }

    @Override
    public int getCommitQuorum() {
        return local.getCommittedSize().getCommitQuorum(local.getVoters().size());
    }

    @Override
    public int getFailureTolerance() {
        RaftMember member = local.getMember();
        return member == null
                ? 0
                : Math.max(0, member.listHealthyVoters(peers::isDiskSlow).size() - member.getQuorum());
    }

    @Override
    public int getRackTolerance() {
        RaftMember member = local.getMember();
        return member == null
                ? 0
                : local.getSite().computeRackTolerance(member.listHealthyVoters(peers::isDiskSlow), member.getQuorum());
    }

    @Override
    public long getLastIndex() {
        RaftMember member = local.getMember();
        return member == null ? 0 : member.getLastIndex();
    }

    @Override
    public long getStoredIndex(int node) {
        RaftMember member = local.getMember();
        return member == null ? 0 : member.getStoredIndex(node);
    }

    @Override
    public int getCommonFormatVersion() {
        RaftMember member = local.getMember();
        // The nodes that will fill the group may have an older release, and this process may not have heard them yet.
        if (member == null
                || member.getMembership().getVotersCount()
                        < Math.min(
                                member.getSize().getVoterCount(),
                                local.getOtherNodes().size() + 1)) {
            return 0;
        }
        return member.getState().remoteMembers().stream()
                .filter(Endpoint.class::isInstance)
                .mapToInt(endpoint -> peers.getFormatVersion((Endpoint) endpoint))
                .reduce(local.getReplica().getFormatVersion(), Math::min);
    }

    @Override
    public void replaceSite(Site site) {
        local.replaceSite(site);
        // An idle standby may have become one of the first voters.
        loop.execute(this::scheduleTick);
    }

    @Override
    public long getPreviousLeaderEndNanos() {
        return findMember().orElseThrow().getPreviousLeaderEndNanos();
    }

    @Override
    public void restartTerm() {
        loop.execute(() -> {
            RaftMember member = local.getMember();
            if (member != null) {
                member.restartTerm();
            }
        });
    }

    @Override
    public void transferLeadership(int node) {
        loop.execute(() -> findMember().ifPresent(member -> member.transferLeadership(node)));
    }

    @Override
    public void offerLeadership(int node) {
        loop.execute(() -> findMember().ifPresent(member -> member.offerLeadership(node)));
    }

    @Override
    public void probeLeader(int leader) {
        loop.execute(() -> reachability.probeLeader(leader));
    }

    @Override
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<RecoveryResult> onResult) {
        loop.execute(new ForcedRecovery(local, peers, recovery, acceptedLoss, this::scheduleTick, onResult)::pollSite);
    }

    @Override
    public void transferLeadership(Runnable onFinished) {
        Runnable finishTransfer = addTimeout(onFinished, TRANSFER_TIMEOUT_NANOS);
        loop.execute(() -> {
            RaftMember member = local.getMember();
            if (member == null) {
                platformLoop.execute(finishTransfer);
            } else {
                member.transferLeadership(() -> platformLoop.execute(finishTransfer));
            }
        });
    }

    @Override
    public void announceShutdown() {
        local.markLeaving();
    }

    @Override
    public void stop(Runnable onStopped) {
        transferLeadership(() -> {
            started = false;
            loop.runGuarded(local::leaveGroupAtShutdown);
            Runnable finishStop = () -> {
                loop.stop();
                onStopped.run();
            };
            local.getStore().getWrites().runEffect(addTimeout(finishStop, CLOSE_TIMEOUT_NANOS));
        });
    }

    /** Returns a task that runs {@code action} once. It runs by itself after {@code timeoutNanos}. */
    private Runnable addTimeout(Runnable action, long timeoutNanos) {
        AtomicBoolean finished = new AtomicBoolean();
        Runnable task = () -> {
            if (!finished.getAndSet(true)) {
                action.run();
            }
        };
        platformLoop.schedule(timeoutNanos, task);
        return task;
    }
}
