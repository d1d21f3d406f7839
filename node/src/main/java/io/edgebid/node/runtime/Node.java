package io.edgebid.node.runtime;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.controller.SiteController;
import io.edgebid.core.forwarding.LeaderClock;
import io.edgebid.core.forwarding.RequestForwarder;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.MoveDurationListener;
import io.edgebid.core.leader.SchedulingDelay;
import io.edgebid.core.lease.CommitteeRetirement;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.BlobReport;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.CommitteeMessage;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LeaseExtension;
import io.edgebid.core.proto.RelayedEnvelope;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.StoredState;
import io.edgebid.core.proto.WorkerReport;
import io.edgebid.core.state.ReplicaSelector;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.TaskStateStore;
import io.edgebid.core.worker.Worker;
import io.edgebid.node.blob.BlobService;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.FrameReceiver;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.platform.Platform;
import io.edgebid.node.replication.ReplicatedLog;
import io.edgebid.node.replication.SiteLog;
import io.edgebid.node.runtime.InputScheduler.Lane;
import io.edgebid.node.state.StatePlatform;
import io.edgebid.node.state.StateService;
import io.edgebid.node.storage.ExecutionFile;
import io.edgebid.node.validation.FrameFilter;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of one node's logic: its part of the site's log, its worker, its forwarder and, while it leads, the controller. */
public final class Node implements NodeService, PausableNode, FrameReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
    /** Bounds the rate of elections, since a peer repeats its input as soon as it sees a new leader. */
    private static final long FAILED_TERM_DELAY = Timing.fromMillis(100);

    private final NodeSettings settings;
    private final Platform platform;
    private final EventLoop loop;
    private final NodeObserver observer;
    private final long incarnation;
    private final LedgerReplica replica;
    private final ReplicatedLog log;
    private final BlobService blobs;
    private final @Nullable StateService stateService;
    private final @Nullable TaskStateStore states;
    private final ExecutionFile executionFile;
    private final Worker worker;

    private final RequestForwarder forwarder;
    private final long startNanos;

    private final FrameFilter filter;
    private final LeaderTracker leaders;
    private final NodeLifecycle lifecycle;
    private final SchedulingDelay schedulingDelay = new SchedulingDelay();
    private final UplinkMonitor uplink;
    private final SlowLeaderMonitor slowLeaderMonitor = new SlowLeaderMonitor();
    private final ProcessorMeter processorMeter;
    private Directory directory;
    /** As of the last step. Empty on a node that is no member of the log's group. */
    private List<Integer> voters = List.of();

    private @Nullable LeaderRuntime leadership;
    private MoveDurationListener moveDurationListener = MoveDurationListener.NONE;
    private double reportedWaitRatio;
    private long failedTermCount;
    private boolean forwarderTickScheduled;
    private boolean blobsCopied;

    /** Without a {@code statePlatform}, the node's large states are blobs, as are those of release 0.5.0. */
    public Node(
            NodeSettings settings,
            Platform platform,
            @Nullable StatePlatform statePlatform,
            TaskExecutor executor,
            NodeObserver observer) {
        this.settings = settings;
        this.platform = platform;
        this.loop = platform.loop();
        this.observer = observer;
        this.directory = settings.directory();
        this.leaders = new LeaderTracker(settings.id(), platform.network(), this::handleLeaderChange);
        Site site = getOwnSite();
        this.incarnation = platform.random().nextLong();
        this.blobs = new BlobService(settings.id(), loop, platform.disk(), this::send, new BlobOwner());
        if (statePlatform == null) {
            this.stateService = null;
            this.states = null;
        } else {
            this.stateService = new StateService(
                    new StateService.Settings(settings.id(), statePlatform.format(), statePlatform.limitBytes()),
                    statePlatform.loop(),
                    loop::execute,
                    platform.disk(),
                    statePlatform.network());
            this.states = new TaskStateStore(
                    stateService,
                    loop::nanoTime,
                    statePlatform.secrets(),
                    () -> new ReplicaSelector(settings.id(), directory, voters));
        }
        this.executionFile = new ExecutionFile(loop, platform.disk());
        this.worker = new Worker(incarnation, executor, blobs, states, executionFile, observer, this::sendWorkerReport);
        worker.setMachines(site.machines(), settings.id().index());
        this.startNanos = loop.nanoTime();
        this.forwarder = new RequestForwarder(
                incarnation,
                (request, nowNanos) -> sendToLeader(
                        Frame.newBuilder().setRequest(leaders.getClock().dateRequest(request, nowNanos))));
        this.filter = new FrameFilter(settings.id(), this::send, this::sendToSite, platform.recoverableErrorHandler());
        this.replica = new LedgerReplica(site, loop, observer, this::startLeading, this::stopLeading);
        this.log = new SiteLog(settings.id(), site, platform, replica, settings.snapshotInterval());
        this.uplink = new UplinkMonitor(loop, log::offerLeadership);
        this.processorMeter =
                new ProcessorMeter(loop, () -> !isStopped(), () -> leadership != null, this::checkProcessor);
        this.lifecycle = new NodeLifecycle(loop, log, worker, forwarder, leaders);
    }

    public void start() {
        blobs.start();
        if (states != null) {
            states.start();
            limitStateRate();
        }
        worker.recoverExecutions(executionFile.readExecutions(), loop.nanoTime());
        log.start();
        processorMeter.start();
        stepWorker();
    }

    /** Uses a new directory. A controller has one directory for its whole term, so a leader starts a new term. */
    public void replaceDirectory(Directory newDirectory) {
        if (!Set.copyOf(newDirectory.getSites()).equals(Set.copyOf(directory.getSites()))) {
            directory = newDirectory;
            log.replaceSite(getOwnSite());
            worker.setMachines(getOwnSite().machines(), settings.id().index());
            limitStateRate();
            log.restartTerm();
        }
    }

    /**
     * Hands over leadership, lets the tasks move for at most {@code evacuationNanos}, stops the rest and releases their
     * lease, answers open requests, and closes the log.
     */
    public void stop(long evacuationNanos, Runnable onStopped) {
        lifecycle.shutDown(evacuationNanos, () -> {
            stopLeading();
            log.stop(log.isVoter() ? () -> completeBlobs(onStopped) : onStopped);
        });
    }

    /** A stopped voter's disk is its site's backup, so it needs each blob that its ledger names. */
    private void completeBlobs(Runnable onEnded) {
        blobs.completeBlobs(replica.viewBlobs(/* current= */ true), NodeLifecycle.FLUSH_TIMEOUT, missingCount -> {
            if (missingCount > 0) {
                LOGGER.warn(
                        "{} stops without {} of its site's large checkpoints: back up another voter",
                        settings.id(),
                        missingCount);
            }
            onEnded.run();
        });
    }

    @Override
    public void receive(NodeId sender, Frame frame, long arrivalNanos) {
        routeFrame(sender, frame, arrivalNanos, /* validated= */ false);
    }

    @Override
    public void receiveValid(NodeId sender, Frame frame, long arrivalNanos) {
        routeFrame(sender, frame, arrivalNanos, /* validated= */ true);
    }

    /** Returns whether {@code frame} may be passed to {@link #receiveValid}. Callable from any thread. */
    public boolean isValid(Frame frame) {
        // The log validates its own messages.
        return !frame.hasReplication() && filter.isValidFrame(frame);
    }

    private void routeFrame(NodeId sender, Frame frame, long arrivalNanos, boolean validated) {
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
        } else if (frame.hasBlobTransfer()
                || (!lifecycle.isStopped()
                        && (leadership != null
                                || isFromLeader(frame)
                                || frame.getCommittee().hasCommittee()))) {
            Frame valid = validated ? frame : filter.filterFrame(sender, frame);
            if (valid != null) {
                dispatchFrame(sender, valid, arrivalNanos);
            }
        }
    }

    /** Takes a frame of the state store's network, on that store's loop. */
    public void receiveStateFrame(NodeId sender, Frame frame, long arrivalNanos) {
        if (stateService != null && frame.hasStateTransfer() && !sender.equals(settings.id())) {
            if (filter.isValidTransfer(frame)) {
                stateService.handleTransfer(sender, frame.getStateTransfer(), arrivalNanos);
            } else {
                // Reports it like any other invalid frame.
                loop.execute(() -> filter.filterFrame(sender, frame));
            }
        }
    }

    @Override
    public void handleDisconnection(NodeId peer) {
        if (peer.site().equals(settings.id().site())) {
            log.handleDisconnection(peer.index());
        }
        recordLostFrames(peer);
    }

    /** A closed connection alone says nothing about a worker: a certificate rotation closes those of healthy nodes. */
    @Override
    public void handleDialFailure(NodeId peer) {
        if (peer.site().equals(settings.id().site())) {
            submitInput(Lane.WORKER, controller -> controller.handleDisconnection(peer.index(), loop.nanoTime()));
        }
        recordLostFrames(peer);
    }

    private void recordLostFrames(NodeId peer) {
        if (peer.equals(leaders.getLeader())) {
            forwarder.handleDisconnection(loop.nanoTime());
        }
    }

    private static boolean isFromLeader(Frame frame) {
        return frame.hasWorkerCommand()
                || frame.hasExtension()
                || frame.hasReply()
                || frame.hasLeaderNotice()
                || frame.hasBlobCommand();
    }

    private static boolean startsPlacement(Frame frame) {
        if (frame.hasRequest()) {
            RequestClass requestClass =
                    RequestClasses.classifyRequest(frame.getRequest().getRequest());
            return requestClass != RequestClass.REQUEST_CLASS_CONTROL
                    && requestClass != RequestClass.REQUEST_CLASS_MAINTENANCE;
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
            forwarder.recordLeaderContact(nowNanos);
        } else if (startsPlacement(frame)) {
            log.recordLoad();
        }
        switch (frame.getBodyCase()) {
            case ENVELOPE ->
                submitEnvelope(frame.getEnvelope(), controller -> {
                    controller.handleEnvelope(
                            sender.site(), frame.getEnvelope(), Math.min(arrivalNanos, nowNanos), loop.nanoTime());
                    if (!controller.isOneWay(sender.site())) {
                        uplink.recordDirectEnvelope();
                    }
                });
            case RELAYED ->
                submitEnvelope(frame.getRelayed().getEnvelope(), controller -> {
                    String site = frame.getRelayed().getSite();
                    controller.handleEnvelope(site, frame.getRelayed().getEnvelope(), nowNanos, loop.nanoTime());
                    if (controller.isUnanswered(site)) {
                        uplink.recordRelayedEnvelope(sender.index());
                    }
                });
            case REQUEST ->
                LeaderClock.findSentNanos(frame.getRequest(), incarnation, Math.min(arrivalNanos, nowNanos))
                        .ifPresent(sentNanos -> submitInput(
                                Lane.CLIENT,
                                controller -> controller.handleRequest(sender.index(), frame.getRequest(), sentNanos)));
            case WORKER_REPORT -> handleWorkerReport(sender.index(), frame.getWorkerReport());
            case WORKER_COMMAND -> worker.handleCommand(frame.getWorkerCommand(), nowNanos);
            case EXTENSION_REQUEST -> {
                if (leadership != null) {
                    leadership.extendLeases(sender, frame.getExtensionRequest());
                }
            }
            case EXTENSION -> worker.handleExtension(frame.getExtension(), nowNanos);
            case REPLY -> forwarder.handleReply(frame.getReply(), nowNanos);
            case LEADER_NOTICE ->
                leaders.handleNotice(
                        sender,
                        frame.getLeaderNotice(),
                        log.isVoter() ? log.getVoters().size() : 0,
                        Math.min(arrivalNanos, nowNanos),
                        nowNanos);
            case BLOB_TRANSFER -> blobs.handleTransfer(sender, frame.getBlobTransfer());
            case BLOB_COMMAND -> blobs.handleCommand(sender, frame.getBlobCommand());
            case BLOB_REPORT ->
                submitInput(
                        Lane.WORKER,
                        controller ->
                                controller.handleBlobReport(sender.index(), frame.getBlobReport(), loop.nanoTime()));
            case COMMITTEE -> handleCommitteeMessage(sender, frame.getCommittee(), nowNanos);
            case REPLICATION, NODE_CALL, STATE_TRANSFER, BODY_NOT_SET -> {}
        }
    }

    private void handleWorkerReport(int node, WorkerReport report) {
        if (node != settings.id().index()) {
            slowLeaderMonitor.recordReport(node, report, loop.nanoTime());
        }
        submitInput(Lane.WORKER, controller -> controller.handleWorkerReport(node, report, loop.nanoTime()));
    }

    private void handleCommitteeMessage(NodeId sender, CommitteeMessage message, long nowNanos) {
        if (message.hasCommittee()) {
            send(
                    sender,
                    Frame.newBuilder()
                            .setCommittee(CommitteeMessage.newBuilder()
                                    .setStatus(CommitteeRetirement.createStatus(
                                            message.getCommittee(), nowNanos - startNanos)))
                            .build());
        } else if (message.hasStatus()) {
            deliverIfLeading(
                    controller -> controller.handleCommitteeStatus(sender.index(), message.getStatus(), nowNanos));
        }
    }

    @Override
    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        handleRequest(request, request::getAgeNanos, onReply);
    }

    @Override
    public void handleRequest(ClientRequest request, LongSupplier ageNanos, Consumer<ClientReply> onReply) {
        try {
            // In this order, a pause between the two readings cannot make the request younger.
            long nowNanos = loop.nanoTime();
            forwarder.handleRequest(
                    request.toBuilder().setAgeNanos(ageNanos.getAsLong()).build(), onReply, nowNanos);
            scheduleForwarderTick();
        } catch (RuntimeException | Error e) {
            // The HTTP server would answer 500 and continue, although the node's state is now unknown.
            platform.fatalErrorHandler().accept(e);
        }
    }

    @Override
    public NodeStatus getStatus() {
        // A new voter is a whole copy of its site, as a backup needs, only once it has the blobs too.
        blobsCopied = log.isVoter() && (blobsCopied || blobs.hasBlobs(replica.viewBlobs(/* current= */ true)));
        return new NodeStatus(lifecycle.findNotReadyReason(blobsCopied), leadership != null, blobsCopied);
    }

    /** Calls {@code onMeasured} at once if this node leads its site, and otherwise never. */
    public void measureSite(Consumer<SiteStatistics> onMeasured) {
        deliverIfLeading(controller -> onMeasured.accept(SiteStatistics.measureLedger(
                controller.describeSite(), getOwnSite(), replica.getLedger(), loop.nanoTime())));
    }

    /** See {@link StateService#collectStates}, here for the site's own tasks. */
    public void collectStates(Consumer<StateService.PinnedStates> onPinned) {
        Ledger ledger = replica.getLedger();
        List<StoredState> stored = ledger.getTasks().viewAll().stream()
                .map(task ->
                        Placements.findLatestCheckpoint(ledger, settings.id().site(), task))
                .filter(Checkpoint::hasStored)
                .map(Checkpoint::getStored)
                .toList();
        Objects.requireNonNull(stateService, "the node has no state store").collectStates(stored, onPinned);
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
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<ReplicatedLog.RecoveryResult> onResult) {
        log.forceRecovery(acceptedLoss, onResult);
    }

    private void startLeading(Ledger ledger) {
        if (!lifecycle.isStopped()) {
            LeaderContext context =
                    new LeaderContext(settings.id(), directory, ledger, platform.random(), loop.nanoTime());
            context.setMoveDurationListener(
                    (measure, kind, durationNanos) -> moveDurationListener.onDuration(measure, kind, durationNanos));
            SiteController controller = new SiteController(
                    context,
                    settings.policy(),
                    leaders.getLatestSummary(),
                    forwarder.getLeaderContactNanos(),
                    log,
                    platform.wallClock()::millis);
            controller.setPreviousLeaderEndNanos(log.getPreviousLeaderEndNanos());
            NodeId previousLeader = leaders.getLeader();
            if (previousLeader != null && !previousLeader.equals(settings.id())) {
                controller.setPreviousLeader(previousLeader.index());
                slowLeaderMonitor.recordLeaderChange(loop.nanoTime());
            }
            uplink.recordDirectEnvelope();
            leadership = new LeaderRuntime(
                    context, controller, log, replica, loop, this::sendAsLeader, observer, this::abandonTerm);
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

    private void submitInput(Lane lane, Consumer<SiteController> input) {
        if (leadership != null) {
            leadership.submitInput(lane, input);
        }
    }

    private void submitEnvelope(SiteEnvelope envelope, Consumer<SiteController> input) {
        if (leadership != null) {
            leadership.submitInput(leadership.selectLane(envelope), input);
        }
    }

    private void handleLeaderChange() {
        requestExtension();
        worker.handleLeaderChange(loop.nanoTime());
        forwarder.handleLeaderChange(loop.nanoTime());
        if (stateService != null) {
            stateService.setLeader(Objects.requireNonNull(leaders.getLeader()));
        }
    }

    private boolean isStopped() {
        return lifecycle.isStopped();
    }

    /** Each node of the site gets an equal share of its {@code checkpoint_rate_mbps}. */
    private void limitStateRate() {
        Integer rateMbps = getOwnSite().policy().checkpointRateMbps();
        if (stateService != null) {
            stateService.setUplink(getOwnSite().uplinkMbps());
            stateService.setRateLimit(
                    rateMbps == null
                            ? Double.POSITIVE_INFINITY
                            : (double) rateMbps / getOwnSite().listNodes().size());
        }
    }

    private Site getOwnSite() {
        return directory.getSite(settings.id().site());
    }

    private void stepWorker() {
        if (!lifecycle.isStopped()) {
            voters = log.getVoters();
            worker.step(loop.nanoTime());
            requestExtension();
            probeSilentLeader();
            blobs.tick();
            long nowNanos = loop.nanoTime();
            long dueNanos = nowNanos + Timing.computeTickDelay(nowNanos);
            loop.schedule(dueNanos - nowNanos, () -> {
                schedulingDelay.addSample(dueNanos, loop.nanoTime());
                stepWorker();
            });
        }
    }

    private void checkProcessor(ProcessorMeter.Sample sample) {
        if (leadership != null) {
            slowLeaderMonitor
                    .selectSuccessor(sample, processorMeter.getSustainedWaitRatio(), voters, loop.nanoTime())
                    .ifPresent(log::transferLeadership);
        } else if (log.isVoter()
                && SlowLeaderMonitor.isReportOutdated(
                        reportedWaitRatio, processorMeter.getReport().getWaitRatio())) {
            worker.sendHeartbeat(loop.nanoTime());
        }
    }

    private void requestExtension() {
        LeaseExtension request = leaders.extendsLeases() ? worker.createExtensionRequest(loop.nanoTime()) : null;
        if (request != null) {
            sendToLeader(Frame.newBuilder().setExtensionRequest(request));
        }
    }

    /** Only a worker whose lease has missed a renewal asks. */
    private void probeSilentLeader() {
        NodeId leader = leaders.getLeader();
        if (leader != null && !leader.equals(settings.id()) && worker.isRenewalOverdue(loop.nanoTime())) {
            log.probeLeader(leader.index());
        }
    }

    private void scheduleForwarderTick() {
        if (!forwarderTickScheduled && forwarder.hasOpenCalls()) {
            forwarderTickScheduled = true;
            loop.schedule(RequestForwarder.TICK_INTERVAL, () -> {
                forwarderTickScheduled = false;
                forwarder.tick(loop.nanoTime());
                scheduleForwarderTick();
            });
        }
    }

    private void sendToSite(String site, SiteMessage.Builder message) {
        // A relayed envelope can name any site.
        if (leadership != null && !site.equals(settings.id().site()) && directory.containsSite(site)) {
            leadership.sendImmediately(site, message);
        }
    }

    private void sendWorkerReport(WorkerReport report) {
        reportedWaitRatio = processorMeter.getReport().getWaitRatio();
        sendToLeader(Frame.newBuilder().setWorkerReport(report.toBuilder().setProcessor(processorMeter.getReport())));
    }

    private void sendToLeader(Frame.Builder frame) {
        NodeId leader = leaders.getLeader();
        if (leader != null) {
            send(leader, frame.build());
        }
    }

    /** Dates a notice as it leaves, which may be long after the controller wrote it. */
    private void sendAsLeader(NodeId destination, Frame frame) {
        if (frame.hasLeaderNotice()) {
            Frame.Builder dated = frame.toBuilder();
            dated.getLeaderNoticeBuilder()
                    .getSentBuilder()
                    .setIncarnation(incarnation)
                    .setNanos(loop.nanoTime());
            send(destination, dated.build());
        } else {
            send(destination, frame);
        }
    }

    private void send(NodeId destination, Frame frame) {
        if (destination.equals(settings.id())) {
            // What a leader sends itself has passed no boundary. Requests and reports carry what clients and tasks
            // wrote.
            loop.execute(() -> routeFrame(destination, frame, loop.nanoTime(), /* validated= */ isFromLeader(frame)));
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
                            log.getVoters().stream(),
                            Stream.ofNullable(leaders.getLeader()).map(NodeId::index))
                    .distinct()
                    .toList();
        }

        @Override
        public List<Integer> listNodes(String site) {
            return directory.containsSite(site) ? directory.getSite(site).listNodes() : List.of();
        }

        @Override
        public Site getSite() {
            return getOwnSite();
        }

        @Override
        public void sendToLeader(BlobReport.Builder report) {
            Node.this.sendToLeader(Frame.newBuilder().setBlobReport(report));
        }
    }
}
