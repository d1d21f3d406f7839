package io.edgebid.node.runtime;

import io.edgebid.api.NodeHealth.Reason;
import io.edgebid.core.controller.SiteController;
import io.edgebid.core.gateway.Gateway;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.MoveDurationListener;
import io.edgebid.core.leader.SchedulingDelay;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.BlobReport;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.CommitteeMessage;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LeaderNotice;
import io.edgebid.core.proto.PeerSummary;
import io.edgebid.core.proto.RelayedEnvelope;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.worker.FallbackLease;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.Worker;
import io.edgebid.node.blob.BlobService;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.FrameReceiver;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.platform.Platform;
import io.edgebid.node.replication.ReplicatedLog;
import io.edgebid.node.replication.SiteLog;
import io.edgebid.node.validation.FrameFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All of one node's logic: its part of the site's log, its worker, its gateway and, while it leads, the controller. */
public final class Node implements NodeService, PausableNode, FrameReceiver {
    /** How long a shutdown waits for a leader if the worker has no lease, and for open requests once it has released it. */
    private static final long SHUTDOWN_WAIT_TIMEOUT = Timing.fromMillis(2000);

    /** When a whole site is stopped, its voters hear within this time that other workers still need their quorum. */
    private static final long VOTER_EXIT_DELAY = Timing.fromMillis(300);

    private static final long SHUTDOWN_POLL_INTERVAL = Timing.fromMillis(5);

    /** Bounds the rate of elections, since a peer repeats its input as soon as it sees a new leader. */
    private static final long FAILED_TERM_DELAY = Timing.fromMillis(100);

    /** A live leader sends notices more often. After this a lower term is accepted, so a wrong one does not last. */
    private static final long NOTICE_RETENTION = Timing.fromMillis(3000);

    private final NodeSettings settings;
    private final Platform platform;
    private final EventLoop loop;
    private final NodeObserver observer;
    private final LedgerReplica replica;
    private final ReplicatedLog log;
    private final BlobService blobs;
    private final Worker worker;
    private final FallbackLease fallbackLease;
    private final Gateway gateway;
    private final FrameFilter filter;
    private final SchedulingDelay schedulingDelay = new SchedulingDelay();
    private Directory directory;
    private @Nullable LeaderRuntime leadership;
    private @Nullable NodeId leader;
    private LeaderNotice latestNotice = LeaderNotice.getDefaultInstance();
    private LeaderNotice latestSummary = LeaderNotice.getDefaultInstance();
    private List<NodeId> connectedNodes = List.of();
    private long noticeNanos = Timing.NEVER;
    private MoveDurationListener moveDurationListener = MoveDurationListener.NONE;
    private long failedTermCount;
    private long shutdownDeadlineNanos;
    /** When a worker of the site was last known to be shutting down. */
    private long workerStoppingNanos = Timing.NEVER;

    private boolean gatewayTickScheduled;
    private boolean joined;
    private boolean blobsCopied;
    private boolean stopping;
    private boolean leaseReleased;
    private boolean stopped;

    public Node(NodeSettings settings, Platform platform, TaskExecutor executor, NodeObserver observer) {
        this.settings = settings;
        this.platform = platform;
        this.loop = platform.loop();
        this.observer = observer;
        this.directory = settings.directory();
        Site site = directory.getSite(settings.id().site());
        long incarnation = platform.random().nextLong();
        this.blobs = new BlobService(settings.id(), loop, platform.disk(), this::send, new BlobOwner());
        this.worker = new Worker(
                incarnation,
                executor,
                blobs,
                observer,
                report -> sendToLeader(Frame.newBuilder().setWorkerReport(report)));
        worker.setMachines(site.machines(), settings.id().index());
        this.fallbackLease = new FallbackLease(
                settings.id().index(), incarnation, loop.nanoTime(), worker, this::sendCommitteeMessage);
        this.gateway = new Gateway(
                incarnation, request -> sendToLeader(Frame.newBuilder().setRequest(request)));
        this.filter = new FrameFilter(settings.id(), this::send, this::sendToSite, platform.recoverableErrorHandler());
        this.replica = new LedgerReplica(site, loop, observer, this::startLeading, this::stopLeading);
        this.log = new SiteLog(settings.id(), site, platform, replica, settings.snapshotInterval());
    }

    public void start() {
        blobs.start();
        log.start();
        stepWorker();
    }

    /** Uses a new directory. A controller has one directory for its whole term, so a leader starts a new term. */
    public void replaceDirectory(Directory newDirectory) {
        if (!Set.copyOf(newDirectory.getSites()).equals(Set.copyOf(directory.getSites()))) {
            directory = newDirectory;
            log.replaceSite(directory.getSite(settings.id().site()));
            worker.setMachines(
                    directory.getSite(settings.id().site()).machines(),
                    settings.id().index());
            log.restartTerm();
        }
    }

    /**
     * Hands over leadership, lets the tasks move for at most {@code evacuationNanos}, stops the rest and releases their
     * lease, answers open requests, and closes the log.
     */
    public void stop(long evacuationNanos, Runnable onStopped) {
        stopping = true;
        log.transferLeadership(() -> {
            workerStoppingNanos = loop.nanoTime();
            shutdownDeadlineNanos = loop.nanoTime() + SHUTDOWN_WAIT_TIMEOUT;
            worker.shutDown(loop.nanoTime(), evacuationNanos, () -> {
                leaseReleased = true;
                shutdownDeadlineNanos = loop.nanoTime() + SHUTDOWN_WAIT_TIMEOUT;
            });
            closeWhenIdle(onStopped);
        });
    }

    private void closeWhenIdle(Runnable onStopped) {
        // Tasks may take minutes to move and stop. Without a leader, the end of the lease ends them.
        boolean handingOver = !leaseReleased && loop.nanoTime() < worker.getLeaseExpiryNanos();
        boolean idle = (leaseReleased && !gateway.hasOpenCalls())
                || (!handingOver && loop.nanoTime() >= shutdownDeadlineNanos);
        if (idle && (!log.isVoter() || loop.nanoTime() - workerStoppingNanos >= VOTER_EXIT_DELAY)) {
            stopped = true;
            stopLeading();
            log.stop(onStopped);
        } else {
            loop.schedule(SHUTDOWN_POLL_INTERVAL, () -> closeWhenIdle(onStopped));
        }
    }

    @Override
    public void receive(NodeId sender, Frame frame, long arrivalNanos) {
        // Other sites send only envelopes and blobs, and this one never sends envelopes.
        if (sender.site().equals(settings.id().site()) == frame.hasEnvelope() && !frame.hasBlobTransfer()) {
            return;
        }
        if (frame.hasReplication()) {
            log.receive(sender.index(), frame.getReplication());
        } else if (frame.hasEnvelope() && leadership == null) {
            // Unchanged, since the leader may understand more of it.
            sendToLeader(Frame.newBuilder()
                    .setRelayed(
                            RelayedEnvelope.newBuilder().setSite(sender.site()).setEnvelope(frame.getEnvelope())));
        } else if (!stopped
                && (leadership != null || isFromLeader(frame) || frame.hasBlobTransfer() || frame.hasCommittee())) {
            Frame valid = filter.filterFrame(sender, frame);
            if (valid != null) {
                dispatchFrame(sender, valid, arrivalNanos);
            }
        }
    }

    @Override
    public void handleDisconnection(NodeId peer) {
        if (peer.site().equals(settings.id().site())) {
            log.handleDisconnection(peer.index());
        }
    }

    /** A closed connection alone says nothing about a worker: a certificate rotation closes those of healthy nodes. */
    @Override
    public void handleDialFailure(NodeId peer) {
        if (peer.site().equals(settings.id().site())) {
            deliverIfLeading(controller -> controller.handleDisconnection(peer.index(), loop.nanoTime()));
        }
    }

    private static boolean isFromLeader(Frame frame) {
        return frame.hasWorkerCommand() || frame.hasReply() || frame.hasLeaderNotice() || frame.hasBlobCommand();
    }

    private static boolean startsPlacement(Frame frame) {
        if (frame.hasRequest()) {
            return RequestClasses.classifyRequest(frame.getRequest().getRequest())
                    != RequestClass.REQUEST_CLASS_CONTROL;
        }
        for (SiteMessage message : frame.getEnvelope().getMessagesList()) {
            if (message.hasAnnouncement()) {
                return true;
            }
        }
        return false;
    }

    private void dispatchFrame(NodeId sender, Frame frame, long arrivalNanos) {
        long nowNanos = loop.nanoTime();
        if (isFromLeader(frame)) {
            gateway.recordLeaderContact(nowNanos);
        } else if (startsPlacement(frame)) {
            log.recordLoad();
        }
        switch (frame.getBodyCase()) {
            case ENVELOPE ->
                deliverIfLeading(controller ->
                        controller.handleEnvelope(sender.site(), frame.getEnvelope(), arrivalNanos, nowNanos));
            case RELAYED ->
                deliverIfLeading(controller -> controller.handleEnvelope(
                        frame.getRelayed().getSite(), frame.getRelayed().getEnvelope(), nowNanos, nowNanos));
            case REQUEST ->
                deliverIfLeading(controller -> controller.handleRequest(sender.index(), frame.getRequest(), nowNanos));
            case WORKER_REPORT ->
                deliverIfLeading(
                        controller -> controller.handleWorkerReport(sender.index(), frame.getWorkerReport(), nowNanos));
            case WORKER_COMMAND -> worker.handleCommand(frame.getWorkerCommand(), nowNanos);
            case REPLY -> gateway.handleReply(frame.getReply(), nowNanos);
            case LEADER_NOTICE -> handleLeaderNotice(sender, frame.getLeaderNotice());
            case BLOB_TRANSFER -> blobs.handleTransfer(sender, frame.getBlobTransfer());
            case BLOB_COMMAND -> blobs.handleCommand(sender, frame.getBlobCommand());
            case BLOB_REPORT ->
                deliverIfLeading(
                        controller -> controller.handleBlobReport(sender.index(), frame.getBlobReport(), nowNanos));
            case COMMITTEE -> handleCommitteeMessage(sender.index(), frame.getCommittee(), nowNanos);
            case REPLICATION, BODY_NOT_SET -> {}
        }
    }

    private void handleCommitteeMessage(int node, CommitteeMessage message, long nowNanos) {
        fallbackLease.handleMessage(node, message, nowNanos);
        if (message.hasStatus()) {
            deliverIfLeading(controller -> controller.handleCommitteeStatus(node, message.getStatus(), nowNanos));
        }
    }

    @Override
    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        try {
            gateway.handleRequest(request, onReply, loop.nanoTime());
            scheduleGatewayTick();
        } catch (RuntimeException | Error e) {
            // The HTTP server would answer 500 and continue, although the node's state is now unknown.
            platform.fatalErrorHandler().accept(e);
        }
    }

    @Override
    public NodeStatus getStatus() {
        // A restarted voter counts as failed until it has rejoined. Later changes of voters do not affect readiness.
        boolean serving =
                latestNotice.getReady() && worker.hasLease(loop.nanoTime()) && !stopping && !log.isWithdrawn();
        // A new voter is a whole copy of its site, as a backup needs, only once it has the blobs too.
        blobsCopied = log.isVoter() && (blobsCopied || blobs.hasBlobs(replica.viewBlobs(/* current= */ true)));
        joined |= serving && (blobsCopied || log.isRedundant());
        return new NodeStatus(
                serving && joined ? null : findNotReadyReason(),
                leadership != null,
                blobsCopied,
                schedulingDelay.isSaturated());
    }

    private Reason findNotReadyReason() {
        if (stopping) {
            return Reason.STOPPING;
        }
        if (log.isWithdrawn()) {
            return Reason.WITHDRAWN;
        }
        if (!worker.hasLease(loop.nanoTime())) {
            return leader == null ? Reason.NO_LEADER : Reason.NO_WORKER_LEASE;
        }
        return latestNotice.getReady() ? Reason.JOINING : Reason.MEASURING_PEERS;
    }

    /** Calls {@code onMeasured} at once if this node leads its site, and otherwise never. */
    public void measureSite(Consumer<SiteStatistics> onMeasured) {
        deliverIfLeading(controller -> onMeasured.accept(SiteStatistics.measureLedger(
                controller.describeSite(),
                directory.getSite(settings.id().site()).machines(),
                replica.getLedger(),
                loop.nanoTime())));
    }

    public List<Assignment> listRunningAssignments() {
        return worker.listRunningAssignments();
    }

    @Override
    public boolean isBusy() {
        return schedulingDelay.isBusy() || log.hasLoad();
    }

    @Override
    public long getLiveRowBytes() {
        return replica.getLiveRowBytes();
    }

    @Override
    public void transferLeadership(Runnable onFinished) {
        log.transferLeadership(onFinished);
    }

    public long getLeaseExpiryCount() {
        return worker.getLeaseExpiryCount();
    }

    public long getInvalidFrameCount() {
        return filter.getInvalidFrameCount();
    }

    /** Returns how many of this node's terms as leader an exception has ended. */
    public long getFailedTermCount() {
        return failedTermCount;
    }

    /** Applies to the current term too. */
    public void setMoveDurationListener(MoveDurationListener listener) {
        moveDurationListener = listener;
    }

    @Override
    public void forceRecovery(Consumer<ReplicatedLog.RecoveryResult> onResult) {
        log.forceRecovery(onResult);
    }

    private void startLeading(Ledger ledger) {
        if (!stopped) {
            LeaderContext context =
                    new LeaderContext(settings.id(), directory, ledger, platform.random(), loop.nanoTime());
            context.setMoveDurationListener(
                    (measure, kind, durationNanos) -> moveDurationListener.onDuration(measure, kind, durationNanos));
            SiteController controller = new SiteController(
                    context,
                    settings.policy(),
                    latestSummary,
                    gateway.getLeaderContactNanos(),
                    log,
                    platform.wallClock()::millis);
            leadership =
                    new LeaderRuntime(context, controller, log, replica, loop, this::send, observer, this::abandonTerm);
        }
    }

    private void stopLeading() {
        if (leadership != null) {
            leadership.close();
            leadership = null;
        }
    }

    /**
     * Everything that the controller has changed is its own copy, so a new term recovers from its defect. A halt would
     * also stop this machine's tasks, and the input's sender would then halt the next leader (journal/peer-input.md).
     */
    private void abandonTerm(RuntimeException error) {
        failedTermCount++;
        stopLeading();
        platform.recoverableErrorHandler().accept(error);
        loop.schedule(FAILED_TERM_DELAY, log::restartTerm);
    }

    private void deliverIfLeading(Consumer<SiteController> input) {
        if (leadership != null) {
            leadership.deliver(input);
        }
    }

    private void handleLeaderNotice(NodeId sender, LeaderNotice notice) {
        if (notice.getTerm() < latestNotice.getTerm() && loop.nanoTime() - noticeNanos < NOTICE_RETENTION) {
            return;
        }
        boolean leaderChanged = notice.getTerm() != latestNotice.getTerm();
        noticeNanos = loop.nanoTime();
        latestNotice = notice;
        if (notice.getWorkerStopping()) {
            workerStoppingNanos = noticeNanos;
        }
        leader = sender;
        if (leaderChanged) {
            worker.handleLeaderChange(loop.nanoTime());
            gateway.handleLeaderChange(loop.nanoTime());
        }
        if (notice.getPeersCount() > 0 || !log.isVoter()) {
            latestSummary = notice;
            connectToPeers(notice.getPeersList());
        }
    }

    /** Every voter connects to every voter of its site's peers, so that no failover waits for a handshake. */
    private void connectToPeers(List<PeerSummary> peers) {
        List<NodeId> nodes = new ArrayList<>();
        for (PeerSummary peer : peers) {
            if (peer.getCandidate()) {
                peer.getVotersList().forEach(voter -> nodes.add(new NodeId(peer.getSite(), voter)));
            }
        }
        if (!nodes.equals(connectedNodes)) {
            connectedNodes = nodes;
            platform.network().keepConnected(nodes);
        }
    }

    private void stepWorker() {
        if (!stopped) {
            worker.step(loop.nanoTime());
            fallbackLease.step(loop.nanoTime());
            blobs.tick();
            long nowNanos = loop.nanoTime();
            long dueNanos = nowNanos + Timing.computeTickDelay(nowNanos);
            loop.schedule(dueNanos - nowNanos, () -> {
                schedulingDelay.addSample(dueNanos, loop.nanoTime());
                stepWorker();
            });
        }
    }

    private void scheduleGatewayTick() {
        if (!gatewayTickScheduled && gateway.hasOpenCalls()) {
            gatewayTickScheduled = true;
            loop.schedule(Gateway.TICK_INTERVAL, () -> {
                gatewayTickScheduled = false;
                gateway.tick(loop.nanoTime());
                scheduleGatewayTick();
            });
        }
    }

    private void sendToSite(String site, SiteMessage.Builder message) {
        // A relayed envelope can name any site.
        if (leadership != null && !site.equals(settings.id().site()) && directory.containsSite(site)) {
            leadership.sendImmediately(site, message);
        }
    }

    private void sendCommitteeMessage(int node, CommitteeMessage.Builder message) {
        // The leader that named the member may have had a newer directory.
        if (node < directory.getSite(settings.id().site()).machines().size()) {
            send(
                    new NodeId(settings.id().site(), node),
                    Frame.newBuilder().setCommittee(message).build());
        }
    }

    private void sendToLeader(Frame.Builder frame) {
        if (leader != null) {
            send(leader, frame.build());
        }
    }

    private void send(NodeId destination, Frame frame) {
        if (destination.equals(settings.id())) {
            loop.execute(() -> receive(destination, frame, loop.nanoTime()));
        } else {
            platform.network().send(destination, frame);
        }
    }

    private final class BlobOwner implements BlobService.Owner {
        @Override
        public Set<BlobReference> viewLedgerBlobs() {
            Set<BlobReference> namedBlobs = replica.viewBlobs(/* current= */ false);
            return namedBlobs.isEmpty() || log.isVoter() ? namedBlobs : Set.of();
        }

        @Override
        public List<BlobReference> listWorkerBlobs() {
            return worker.listBlobs();
        }

        @Override
        public List<Integer> listVoters() {
            return Stream.concat(
                            log.getVoters().stream(), Stream.ofNullable(leader).map(NodeId::index))
                    .distinct()
                    .toList();
        }

        @Override
        public List<Integer> listNodes(String site) {
            return directory.containsSite(site) ? directory.getSite(site).listNodes() : List.of();
        }

        @Override
        public Site getSite() {
            return directory.getSite(settings.id().site());
        }

        @Override
        public void sendToLeader(BlobReport.Builder report) {
            Node.this.sendToLeader(Frame.newBuilder().setBlobReport(report));
        }
    }
}
