package io.edgebid.core.controller;

import io.edgebid.core.failover.FailoverTables;
import io.edgebid.core.failover.OriginController;
import io.edgebid.core.failover.RequestRouter.Route;
import io.edgebid.core.failover.TableHost;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.leader.TimeSlice;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.peer.EnvelopeRouter;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.BlobReport;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.CommitteeStatus;
import io.edgebid.core.proto.ForwardedRequest;
import io.edgebid.core.proto.LeaderNotice;
import io.edgebid.core.proto.LeaseExtension;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.PeerSummary;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A site's leader for one term: a deterministic function from inputs and the time to ledger records and messages. The
 * caller supplies the clock and the randomness, commits each {@link Output}, and only then releases its messages.
 */
public final class SiteController implements OriginController {
    /** A new leader first lets its workers report, or it would take all of their machines for unavailable. */
    private static final long WORKER_REPORT_DELAY = Timing.fromMillis(20);

    /** The same for the only worker that has not reported, which is probably the failed leader's. */
    private static final long LAST_REPORT_DELAY = Timing.fromMillis(2);

    /** A request that waits for the election of a failover table is routed again after about a round trip. */
    private static final long ELECTION_POLL_INTERVAL = Timing.fromMillis(20);

    private final LeaderContext context;
    private final Quorum quorum;
    private final NegotiationPolicy policy;
    private final Components components;
    private final FailoverTables failover;
    private final MessageDispatcher dispatcher;
    private final SiteViews views;
    private final RequestHandler requestHandler;
    private final LeaderNotifier notifier;
    private final RollbackDetector rollbackDetector;

    /** Null unless this term began with a ledger that may lack entries. */
    private final @Nullable Reconciler reconciler;

    private final RequestInbox inbox = new RequestInbox();
    private final List<Runnable> deferredInputs = new ArrayList<>();
    private final List<Output.NodeFrame> firstNotices = new ArrayList<>();
    private boolean started;

    /**
     * Starts a term.
     *
     * @param inherited the last notice with peer summaries that this node had from an earlier leader
     * @param leaderContactNanos when this node last heard an earlier leader
     * @param unixMillisClock labels events, and raises the epochs after a restart of the site
     */
    public SiteController(
            LeaderContext context,
            NegotiationPolicy policy,
            LeaderNotice inherited,
            long leaderContactNanos,
            Quorum quorum,
            LongSupplier unixMillisClock) {
        this.context = context;
        this.quorum = quorum;
        this.policy = policy;
        raiseFormat();
        this.reconciler = context.getLedger().mayLackEntries() ? new Reconciler(context) : null;
        this.rollbackDetector = new RollbackDetector(
                context,
                leaderContactNanos == Timing.NEVER,
                inherited.getPeerWaitEnded() || inherited.getReady(),
                unixMillisClock);
        this.components = new Components(context, policy, inherited.getPeersList(), quorum, unixMillisClock);
        components.workers.inheritNodesWithoutStateStore(inherited.getNodesWithoutStateStoreList());
        this.failover = new FailoverTables(context, this, quorum, components.eventWriter);
        this.dispatcher = new MessageDispatcher(context, components, failover);
        this.views = new SiteViews(context, components, quorum, failover);
        components.eventQueries.setOmissionCheck(failover.getRequestRouter()::isOmittingTasks);
        this.requestHandler = new RequestHandler(context, components, views);
        this.notifier = new LeaderNotifier(context, components, inherited.getReady());

        // The workers renew their leases only once they know this leader, and these notices depend on no record.
        notifier.tick(quorum.getVoters(), (node, frame) -> firstNotices.add(new Output.NodeFrame(node, frame.build())));
        components.origin.expireReadiness(leaderContactNanos);
        context.schedule(WORKER_REPORT_DELAY, this::start);
    }

    @Override
    public OriginController createTableController(LeaderContext tableContext, List<PeerSummary> peers) {
        SiteController table = new SiteController(
                tableContext,
                policy,
                LeaderNotice.newBuilder().addAllPeers(peers).setReady(true).build(),
                context.getNowNanos(),
                quorum,
                components.eventWriter::getUnixMillis);
        table.requestHandler.setSiteHandler(requestHandler);
        if (context.isLocal(tableContext.getHomeSiteId())) {
            table.components.returns = components.createReturnPlanner(context, table.components);
        }
        return table;
    }

    @Override
    public Origin getOrigin() {
        return components.origin;
    }

    @Override
    public RequestTable getRequests() {
        return components.requests;
    }

    @Override
    public PeerTable getPeers() {
        return components.peers;
    }

    @Override
    public EnvelopeRouter getRouter() {
        return components.router;
    }

    @Override
    public ClientReply executeBulkRequest(ClientRequest request) {
        return requestHandler.executeBulkRequest(request);
    }

    /** The request waits for an {@link #endBatch}, behind every other kind of input. */
    @Override
    public void handleRequest(int node, ForwardedRequest forwarded, long nowNanos) {
        inbox.addRequest(new RequestTable.Caller(node, forwarded.getCallId()), forwarded.getRequest(), nowNanos);
    }

    @Override
    public void handleEnvelope(String site, SiteEnvelope envelope, long arrivalNanos, long nowNanos) {
        advanceTime(nowNanos);
        if (!context.getDirectory().containsSite(site)) {
            return;
        }
        long receiptNanos = Math.min(arrivalNanos, nowNanos);
        if (envelope.getTable().getFromTable()) {
            runWhenWorkersKnown(() -> {
                if (new TableHost(context).acceptEnvelope(site, envelope)) {
                    openEnvelope(TableIds.getTableId(envelope.getTable().getOrigin()), envelope, receiptNanos);
                }
            });
        } else if (envelope.hasTable()) {
            failover.handleHostEnvelope(site, envelope, receiptNanos);
        } else if (!context.isLocal(site)) {
            runWhenWorkersKnown(() -> openEnvelope(site, envelope, receiptNanos));
        }
    }

    public void handleWorkerReport(int node, WorkerReport report, long nowNanos) {
        advanceTime(nowNanos);
        if (reconciler != null) {
            reconciler.handleWorkerReport(report);
        }
        components.models.handleReport(node, report);
        components.checkpoints.handleWorkerReport(node, report);
        new ModelRegistry(context, components.workers).handleReport(node, report);
        components.stateAuditor.handleIdleCopies(node, report.getIdleCopiesList());
        dispatcher.endTransaction();
        if (!started && components.workers.countUnreportedNodes() <= 1) {
            context.schedule(LAST_REPORT_DELAY, this::start);
        }
    }

    /** See {@link io.edgebid.core.lease.WorkerLeases#extendLeases}. It runs no timer, so it takes little time. */
    public @Nullable LeaseExtension extendLeases(int node, LeaseExtension request, long nowNanos) {
        return components.workers.extendLeases(node, request, nowNanos);
    }

    /** See {@link io.edgebid.core.lease.WorkerLeases#setPreviousLeader}. */
    public void setPreviousLeader(int node) {
        components.workers.setPreviousLeader(node);
    }

    /** See {@link io.edgebid.core.lease.WorkerLeases#setPreviousLeaderEndNanos}. */
    public void setPreviousLeaderEndNanos(long endNanos) {
        components.workers.setPreviousLeaderEndNanos(endNanos);
    }

    /** A dial to the node has failed, so its machines take no tasks until it reports again. */
    public void handleDisconnection(int node, long nowNanos) {
        advanceTime(nowNanos);
        components.workers.markDisconnected(node);
    }

    public void handleCommitteeStatus(int node, CommitteeStatus status, long nowNanos) {
        advanceTime(nowNanos);
        components.workers.getCommittees().handleStatus(node, status);
        dispatcher.endTransaction();
    }

    /** Returns whether a reply of the site is overdue, and not because it still follows a term that this site has lost. */
    public boolean isUnanswered(String site) {
        if (!context.getDirectory().containsSite(site)) {
            return false;
        }
        Peer peer = components.peers.getPeer(site);
        return peer.getSilenceNanos(context.getNowNanos()) >= Timing.REPLY_TIMEOUT
                && peer.getEchoTerm() <= context.getLedger().getTerm();
    }

    /** Returns whether {@code site} has stopped hearing this leader, although none of its own envelopes was lost, as in a cut. */
    public boolean isOneWay(String site) {
        // A leader that is short of time reads its replies late, and so would a successor.
        if (!isUnanswered(site)
                || context.isAwaitingPeers()
                || context.getTimers().getDelay().isSaturated()) {
            return false;
        }
        Peer peer = components.peers.getPeer(site);
        return peer.getEchoTerm() == context.getLedger().getTerm() && !peer.isLossy(context.getNowNanos());
    }

    public void handleBlobReport(int node, BlobReport report, long nowNanos) {
        advanceTime(nowNanos);
        runWhenWorkersKnown(() -> {
            switch (report.getBodyCase()) {
                case STORE_RESULT -> {
                    components.blobs.handleResult(node, report.getStoreResult());
                }
                case DELETION_REQUEST ->
                    components.blobs.handleDeletionRequest(
                            node, components.statusRelay.omitKeptBlobs(report.getDeletionRequest()));
                case LOST -> components.lostBlobs.handleReport(node, report.getLost());
                case BODY_NOT_SET -> {}
            }
        });
    }

    /** Returns when {@link #endBatch} next has work to do. */
    @Override
    public long getNextDueNanos() {
        return context.isNextBatchRequested() || (started && !inbox.isEmpty())
                ? context.getNowNanos()
                : Math.min(context.getTimers().getNextDueNanos(), failover.getNextDueNanos());
    }

    @Override
    public void advanceTime(long nowNanos) {
        long previousNanos = context.getNowNanos();
        context.setTime(nowNanos);
        if (components.origin.expireReadiness(previousNanos)) {
            // After a pause. Other hosts repeat their statuses with each renewal, and this site does so once its
            // workers have reported.
            context.schedule(Timing.WORKER_HEARTBEAT_INTERVAL, components.supervisor::start);
        }
        // First, so that overdue holds go before anything else is admitted.
        components.bidder.expireHolds();
        Runnable timer = context.getTimers().pollDue(nowNanos);
        if (timer != null) {
            TimeSlice slice = context.startSlice();
            do {
                timer.run();
                dispatcher.endTransaction();
                timer = slice.isOver() ? null : context.getTimers().pollDue(nowNanos);
            } while (timer != null);
        }
    }

    /** Takes the decisions that gain from seeing a whole batch of inputs. Called after each batch. */
    @Override
    public void endBatch(long nowNanos) {
        advanceTime(nowNanos);
        context.startBatch();
        failover.deliverLocalInputs();
        components.blobs.startCopies();
        if (started) {
            inbox.takeBatch(components.requests.getAdmission().isBacklogged(), context.startSlice(), entry -> {
                executeRequest(entry);
                dispatcher.endTransaction();
            });
        }
        failover.endBatch();
        dispatcher.endTransaction();
        components.bidder.reviseBids();
        advancePlacements();
        dispatcher.endTransaction();
        components.eventQueries.reviewWaitingQueries();
    }

    /** Admitted requests go first, so a leader admits only as many as it has time for. */
    private void advancePlacements() {
        TimeSlice slice = context.startSlice();
        do {
            components.manager.advanceNegotiations(slice, dispatcher::endTransaction);
            if (slice.isOver()) {
                context.requestNextBatch();
                return;
            }
        } while (components.reclaimer.advance(dispatcher::endTransaction)
                || components.requests.getAdmission().admitWaiting(slice, dispatcher::endTransaction));
    }

    private void executeRequest(RequestInbox.Entry entry) {
        Route route = failover.getRequestRouter().routeRequest(entry.caller(), entry.request(), entry.firstSentNanos());
        if (route == Route.DELAYED) {
            context.schedule(ELECTION_POLL_INTERVAL, () -> executeRequest(entry));
        } else if (route == Route.SITE) {
            executeOwnRequest(entry);
        }
    }

    private void executeOwnRequest(RequestInbox.Entry entry) {
        if (reconciler != null && context.isReconciling() && !entry.request().hasRemoveSiteId()) {
            components.requests.sendReply(entry.caller(), reconciler.describeWait());
        } else {
            requestHandler.handleRequest(entry.caller(), entry.request(), entry.firstSentNanos());
        }
    }

    /** Describes the site without confirming that this node still leads it. */
    public SiteView describeSite() {
        return views.describeSite().getSite();
    }

    /** Returns whether this term has found entries lost. The caller must start another once that is committed. */
    public boolean hasDetectedRollback() {
        return rollbackDetector.isDetected();
    }

    /** Returns whether the next output has records to commit. */
    public boolean hasRecords() {
        return context.hasRecords();
    }

    /** Returns whether no message or command waits for the next output. */
    public boolean isOutputDeferrable() {
        return context.isOutputDeferrable() && !components.workers.getCommands().hasCommands();
    }

    /** Returns the frames for this site's nodes that wait for no commit. */
    public List<Output.NodeFrame> takeImmediateFrames() {
        List<Output.NodeFrame> frames = components.workers.getCommands().takeImmediateFrames();
        components.blobs.drainFrames(frames);
        frames.addAll(firstNotices);
        firstNotices.clear();
        failover.drainAnswers(frames);
        return frames;
    }

    /** Returns everything decided since the last call, or null if there is nothing. */
    @Override
    public @Nullable Output takeOutput() {
        components.cachePlanner.evictForAssignments();
        components.workers.getCommands().flush(components.supervisor::listPreparedHoldIds);
        return context.takeOutput();
    }

    /** Lets the site messages of a committed output leave with the next {@link #sendEnvelopes}. */
    public void releaseSiteMessages(Output output) {
        context.releaseSiteMessages(output);
    }

    /** Sends what waits for no commit, stamping each envelope with {@code clock} as it leaves. */
    public void sendEnvelopes(EnvelopeRouter.Sink sink, LongSupplier clock) {
        failover.sendEnvelopes(sink, clock);
    }

    private void start() {
        if (started) {
            return;
        }
        started = true;
        components.origin.start();
        components.quarantines.start();
        components.supervisor.start();
        components.prober.start();
        for (String origin : List.copyOf(context.getLedger().getReservations().listHostedOrigins())) {
            // No site can act for that table any more.
            if (TableIds.isTable(origin) && !context.getDirectory().containsOrigin(origin)) {
                components.host.removeSite(origin);
            }
        }
        dispatcher.endTransaction();
        deferredInputs.forEach(this::runWhenWorkersKnown);
        deferredInputs.clear();
        context.schedule(0, this::tick);
    }

    private void tick() {
        long startNanos = context.readClock();
        raiseFormat();

        rollbackDetector.tick();
        if (reconciler != null) {
            reconciler.tick(components.grantor, components.origin);
        }
        components.supervisor.tick();
        dispatcher.endTransaction();
        components.blobs.tick(dispatcher::endTransaction);
        components.statusRelay.tick();
        components.grantor.tick(components.origin);
        components
                .grantor
                .takeHostsToAudit()
                .forEach(host -> components.origin.auditHost(host, LeaseRequest.getDefaultInstance()));
        dispatcher.endTransaction();
        if (!context.isReconciling()) {
            components.scheduler.tick(dispatcher::endTransaction);
        }
        components.evictions.tick();
        components.evacuator.tick(dispatcher::endTransaction);
        components.drainer.tick(dispatcher::endTransaction);
        components.shedder.tick(dispatcher::endTransaction);
        components.loadShedder.tick(dispatcher::endTransaction);
        components.returns.tick(dispatcher::endTransaction);
        components.claims.expireClaims();
        components.prober.tick();
        failover.tick();
        components.cachePlanner.tick();
        notifier.tick(quorum.getVoters(), context::sendToNode);
        Retention.removeExpiredRows(context);
        // Ticks get at most half of the time. One that outlasted its interval would otherwise run before every input.
        long pauseEndNanos = context.getNowNanos() + 2 * (context.readClock() - startNanos);
        context.scheduleAt(pauseEndNanos + Timing.computeTickDelay(pauseEndNanos), this::tick);
    }

    /** Precedes every other record of a term, so that none is written in a format below the minimum. */
    private void raiseFormat() {
        if (context.getLedger().hasFormat(Ledger.FORMAT_VERSION)) {
            return;
        }

        int version = Math.max(Formats.RELEASE_0_5, quorum.getCommonFormatVersion());
        if (!context.getLedger().hasFormat(version)) {
            context.write(LedgerRecord.newBuilder().setPutFormatVersion(version));
        }
    }

    private void openEnvelope(String site, SiteEnvelope envelope, long arrivalNanos) {
        rollbackDetector.handleEnvelope(site, envelope);
        if (rollbackDetector.isDetected()) {
            return;
        }
        if (components.router.receive(components.peers.getPeer(site), envelope, arrivalNanos)) {
            components.manager.handleLeaderChange(site);
            components.bidder.handleLeaderChange(site);
            components.origin.handleLeaderChange(site);
            components.host.handleLeaderChange(site);
            components.statusRelay.handleLeaderChange(site);
        }
        boolean stale = !components.router.isCurrent(components.peers.getPeer(site), envelope);
        for (SiteMessage message : envelope.getMessagesList()) {
            if (reconciler == null || reconciler.filterMessage(site, message, stale)) {
                dispatcher.dispatch(site, message, stale);
            }
            dispatcher.endTransaction();
        }
    }

    private void runWhenWorkersKnown(Runnable input) {

        if (started) {
            input.run();
            dispatcher.endTransaction();
        } else {
            deferredInputs.add(input);
        }
    }
}
