package io.edgebid.node.replication;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.Platform;
import io.edgebid.node.proto.CommitPoint;
import io.edgebid.node.proto.Fence;
import io.edgebid.node.proto.GroupFileRecord;
import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.LogPosition;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.PeerStatus;
import io.edgebid.node.proto.ReplicationMessage;
import io.microraft.model.log.SnapshotEntry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's current incarnation, the group that it has joined, and what it knows about the site's groups. */
final class LocalNode {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalNode.class);
    /** The node then tries again, since only its own copy of the log may have been damaged. */
    private static final int WITHDRAWAL_SECONDS = 30;

    private final NodeId id;
    private final Platform platform;
    private final Replica replica;
    private final SnapshotInterval snapshotInterval;
    private final GroupSize maxSize;

    private final GuardedLoop loop;
    private final LogStore store;
    private final SnapshotReceiver snapshotReceiver = new SnapshotReceiver(this);
    private Site site;
    private Endpoint endpoint;
    private @Nullable RaftMember member;
    private Fence fence = Fence.getDefaultInstance();
    private long firstFenceEpoch;
    private CommitPoint commitPoint = CommitPoint.getDefaultInstance();
    private LogSource source = LogSource.LOG_SOURCE_ORIGINAL;
    private LogPosition sourcePosition = LogPosition.getDefaultInstance();
    private @Nullable Member stoppedVoter;
    private LogPosition finalPosition = LogPosition.getDefaultInstance();
    private List<Integer> voters;
    private List<Integer> otherNodes;
    private GroupSize targetSize;
    private long withdrawnUntilNanos = Long.MIN_VALUE;
    private boolean leaving;
    /** No incarnation of this disk has acknowledged anything since then, unless {@link #member} is set. */
    private long membershipEndNanos;

    LocalNode(
            NodeId id,
            Site site,
            Platform platform,
            Replica replica,
            SnapshotInterval snapshotInterval,
            GroupSize maxSize) {
        this.id = id;
        this.platform = platform;
        this.replica = replica;
        this.snapshotInterval = snapshotInterval;
        this.maxSize = maxSize;
        this.site = site;
        this.otherNodes = listOtherNodes(id, site);
        this.targetSize = maxSize.limitToSite(site);
        this.loop = new GuardedLoop(platform);
        this.store = new LogStore(platform.disk(), loop);
        this.endpoint = drawEndpoint(id, platform);
        this.voters = maxSize.chooseVoters(site);
        this.membershipEndNanos = loop.nanoTime();
    }

    private static Endpoint drawEndpoint(NodeId id, Platform platform) {
        return new Endpoint(id.index(), platform.random().nextLong(1, Long.MAX_VALUE));
    }

    private static List<Integer> listOtherNodes(NodeId id, Site site) {
        return site.listNodes().stream().filter(node -> node != id.index()).toList();
    }

    void replaceSite(Site newSite) {
        site = newSite;
        otherNodes = listOtherNodes(id, site);
        targetSize = maxSize.limitToSite(site);
        if (!commitPoint.hasPosition()) {
            voters = maxSize.chooseVoters(site);
        }
    }

    void loadState() {
        store.loadLog();
        store.discardSnapshotFile();
        GroupFileRecord record = store.getGroupFile().loadRecord();
        fence = record.getFence();
        firstFenceEpoch = record.getFirstFenceEpoch();
        if (record.getCommitPoint().hasPosition()) {
            setCommitPoint(record.getCommitPoint());
        }
        source = record.getSource();
        sourcePosition = record.hasSourcePosition() ? record.getSourcePosition() : store.getPosition();
        if (source != LogSource.LOG_SOURCE_ORIGINAL && !record.hasSourcePosition()) {
            saveGroupRecord();
        }
    }

    /** Joins {@code group} unless it is superseded. Only a group that lists an incarnation sends Raft messages to it. */
    void joinGroup(GroupId group, Endpoint contact) {
        if (!isSuperseded(group) && !isWithdrawn()) {
            member = RaftMember.createJoiner(this, group, contact);
            member.start();
        }
    }

    /** Starts the group of the accepted fence from the stored log. No earlier group has had a quorum since {@code quorumEndNanos}. */
    void foundGroup(Membership firstMembership, long quorumEndNanos) {
        Endpoint founder = endpoint;
        store.startLoading(log -> {
            // Another fence starts a new incarnation.
            if (endpoint.equals(founder) && member == null) {
                startFounder(log.get(), firstMembership, quorumEndNanos);
            }
        });
    }

    private void startFounder(LogStore.StoredLog log, Membership firstMembership, long quorumEndNanos) {
        boolean groupCommitted =
                commitPoint.getPosition().getGroup().equals(store.getPosition().getGroup());
        runOrWithdraw(() -> {
            SnapshotEntry snapshot = ReplicaStateMachine.createFirstSnapshot(
                    replica, log, groupCommitted, firstMembership, GroupSize.decode(fence.getGroup()), loop.nanoTime());
            RaftMember founder = RaftMember.createFounder(this, fence.getGroup(), snapshot, quorumEndNanos);
            member = founder;
            // In this order, a node that cannot install the snapshot does not make its log the newest.
            founder.start();
            founder.getWriter().submitAllEntries();
        });
    }

    /** Runs {@code action} as {@link GuardedLoop#runGuarded} does, but survives data that the replica cannot apply. */
    void runOrWithdraw(Runnable action) {
        loop.runGuarded(() -> {
            try {
                action.run();
            } catch (InapplicableDataException e) {
                LOGGER.error(
                        "{} cannot apply the site's log, and takes no part in replication for {} s: {}. It reads"
                                + " ledger formats up to {}; if other nodes run a later release, upgrade this one",
                        id,
                        WITHDRAWAL_SECONDS,
                        e.getMessage(),
                        replica.getFormatVersion());
                withdrawnUntilNanos = loop.nanoTime() + TimeUnit.SECONDS.toNanos(WITHDRAWAL_SECONDS);
                leaveGroup();
                voters.forEach(node -> sendStatus(node, PeerStatus.Request.NONE));
            }
        });
    }

    /**
     * Returns whether this node takes no part in elections and recoveries, like a dead one. A leader that it elected could
     * commit nothing, and would keep the other voters from recovering without it.
     */
    boolean isAbstaining() {
        return hasSpareVoter() && store.isDiskFailing();
    }

    /** Returns whether a quorum would remain without one of the committed voters. */
    boolean hasSpareVoter() {
        return voters.size() > getCommittedSize().getCommitQuorum();
    }

    GroupSize getCommittedSize() {
        return GroupSize.decode(commitPoint.getPosition().getGroup());
    }

    /** Returns the size that the site's nodes allow. */
    GroupSize getTargetSize() {
        return targetSize;
    }

    boolean isLogOutdated() {
        return LogOrder.isNewer(commitPoint.getPosition(), store.getPosition());
    }

    /** A group of five or six keeps its voters in a recovery, and its founder must be one. A restore starts a group of three. */
    boolean mayFoundGroup() {
        return GroupSize.decode(store.getPosition().getGroup()) == GroupSize.THREE
                || getLogSource() == LogSource.LOG_SOURCE_RESTORED
                || store.getLatestMemberships().getFirst().getVotersList().stream()
                        .anyMatch(voter -> voter.getNode() == id.index());
    }

    void markLeaving() {
        leaving = true;
    }

    boolean isLeaving() {
        return leaving;
    }

    boolean isWithdrawn() {
        return loop.nanoTime() < withdrawnUntilNanos;
    }

    /** Ends the incarnation, so that it never votes or acknowledges again. */
    void leaveGroup() {
        if (member != null) {
            member.close();
            member = null;
            membershipEndNanos = loop.nanoTime();
        }
        store.closeLog();
        endpoint = drawEndpoint(id, platform);
    }

    /**
     * Leaves the group, and tells one other voter where this log ends. That voter can later vouch for this node's disk. Two that
     * could would each be able to continue with a copy of it.
     */
    void leaveGroupAtShutdown() {
        RaftMember current = member;
        if (current != null) {
            Endpoint recipient = current.findLiveVoter();
            current.close();
            store.closeLog();
            if (recipient != null) {
                sendStatus(recipient, PeerStatus.Request.RECORD_FINAL_POSITION);
            }
        }
        leaveGroup();
    }

    /** It is kept only in memory, which cannot be stale. */
    void recordFinalPosition(Endpoint voter, LogPosition position) {
        if (member != null && member.getState().isVotingMember(endpoint)) {
            stoppedVoter = voter.encode();
            finalPosition = position;
        }
    }

    void leaveGroupIfExcluded() {
        if (member != null && (member.isTerminated() || isSuperseded(member.getGroup()) || isRemoved(member))) {
            leaveGroup();
        }
    }

    private boolean isSuperseded(GroupId group) {
        return LogOrder.isNewer(commitPoint.getPosition().getGroup(), group)
                || LogOrder.isNewer(store.getPosition().getGroup(), group);
    }

    /** A leader stops sending to a member when it appends the removal, so the member's own log never shows it. */
    private boolean isRemoved(RaftMember current) {
        if (current.hasLeader()) {
            return false;
        }
        LogPosition logEnd = LogOrder.createPosition(
                current.getGroup(), current.getState().log().lastLogOrSnapshotEntry());
        Membership membership = commitPoint.getMembership();
        return LogOrder.isNewer(commitPoint.getPosition(), logEnd)
                && !membership.getVotersList().contains(endpoint.encode())
                && !membership.getLearnersList().contains(endpoint.encode());
    }

    void acceptFence(Fence newFence) {
        leaveGroup();
        if (!fence.hasGroup()) {
            firstFenceEpoch = newFence.getGroup().getEpoch();
        }
        fence = newFence;
        saveGroupRecord();
    }

    /** Keeps the newest commit point, durably if it has other voters: a standby then prevents a rollback too. */
    void recordCommitPoint(CommitPoint candidate) {
        if (LogOrder.isNewer(candidate.getPosition(), commitPoint.getPosition())) {
            List<Member> previousVoters = commitPoint.getMembership().getVotersList();
            setCommitPoint(candidate);
            if (previousVoters.equals(candidate.getMembership().getVotersList())) {
                return;
            }
            if (voters.contains(id.index())) {
                saveGroupRecord();
            } else {
                // This node may have been replaced because its disk has stalled.
                store.getGroupFile().startSaving(createGroupRecord());
            }
        }
    }

    private void setCommitPoint(CommitPoint newCommitPoint) {
        commitPoint = newCommitPoint;
        voters = commitPoint.getMembership().getVotersList().stream()
                .map(Member::getNode)
                .sorted()
                .toList();
    }

    private void saveGroupRecord() {
        store.getGroupFile().startSaving(createGroupRecord());
        store.getWrites().holdEffects();
    }

    private GroupFileRecord createGroupRecord() {
        return GroupFileRecord.newBuilder()
                .setFence(fence)
                .setCommitPoint(commitPoint)
                .setSource(getLogSource())
                .setSourcePosition(sourcePosition)
                .setFirstFenceEpoch(firstFenceEpoch)
                .build();
    }

    /** Sends to whichever incarnation {@code node} has. */
    void sendStatus(int node, PeerStatus.Request request) {
        sendStatus(new Endpoint(node, 0), request);
    }

    void sendStatus(Endpoint recipient, PeerStatus.Request request) {
        sendMessage(
                recipient,
                ReplicationMessage.newBuilder().setStatus(describeStatus().setRequest(request)));
    }

    PeerStatus.Builder describeStatus() {
        PeerStatus.Builder status = PeerStatus.newBuilder()
                .setSentNanos(loop.nanoTime())
                .setHasLeader(hasLeader())
                .setWithdrawn(isWithdrawn())
                .setDiskFailing(isAbstaining())
                .setPosition(store.getPosition())
                .setSource(getLogSource())
                .setCannotFound(!mayFoundGroup())
                .setFirstFenceEpoch(firstFenceEpoch)
                .setFence(fence)
                .setCommitPoint(commitPoint);
        if (stoppedVoter != null) {
            status.setStoppedVoter(stoppedVoter).setFinalPosition(finalPosition);
        }
        return member == null
                ? status.setOutsideGroupNanos(Math.max(0, loop.nanoTime() - membershipEndNanos))
                : status.setGroup(member.getGroup()).setTermUncommitted(!member.hasCommittedTerm());
    }

    /** A log that has changed since it was marked came from a leader, or has founded a group. */
    private LogSource getLogSource() {
        return store.getPosition().hasGroup() && store.getPosition().equals(sourcePosition)
                ? source
                : LogSource.LOG_SOURCE_ORIGINAL;
    }

    void sendMessage(Endpoint recipient, ReplicationMessage.Builder message) {
        // A membership can list an earlier incarnation of this node, or a node that the site no longer declares.
        if (!otherNodes.contains(recipient.node())) {
            return;
        }
        message.setSenderIncarnation(endpoint.incarnation())
                .setRecipientIncarnation(recipient.incarnation())
                .setMaxLedgerFormat(replica.getFormatVersion())
                .setDiskSlow(store.isLatestSyncStalled())
                .setLeaving(leaving);
        Frame frame = Frame.newBuilder()
                .setReplication(message.build().toByteString())
                .build();
        store.getWrites()
                .runEffect(() ->
                        loop.runGuarded(() -> platform.network().send(new NodeId(id.site(), recipient.node()), frame)));
    }

    boolean hasLeader() {
        return member != null && member.hasLeader();
    }

    Site getSite() {
        return site;
    }

    NodeId getId() {
        return id;
    }

    Endpoint getEndpoint() {
        return endpoint;
    }

    /** Returns null for a standby. */
    @Nullable
    RaftMember getMember() {
        return member;
    }

    long getMembershipEndNanos() {
        return membershipEndNanos;
    }

    Fence getFence() {
        return fence;
    }

    CommitPoint getCommitPoint() {
        return commitPoint;
    }

    List<Integer> getVoters() {
        return voters;
    }

    List<Integer> getOtherNodes() {
        return otherNodes;
    }

    GuardedLoop getLoop() {
        return loop;
    }

    LogStore getStore() {
        return store;
    }

    SnapshotReceiver getSnapshotReceiver() {
        return snapshotReceiver;
    }

    Replica getReplica() {
        return replica;
    }

    long getUnixMillis() {
        return platform.wallClock().millis();
    }

    RandomGenerator getRandom() {
        return platform.random();
    }

    SnapshotInterval getSnapshotInterval() {
        return snapshotInterval;
    }
}
