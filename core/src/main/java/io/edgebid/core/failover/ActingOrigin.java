package io.edgebid.core.failover;

import io.edgebid.core.leader.EventWriter;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.RequestTable.Caller;
import io.edgebid.core.peer.EnvelopeRouter;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.ForwardedReply;
import io.edgebid.core.proto.ForwardedRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.PeerSummary;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TableReply;
import io.edgebid.core.proto.TableRoundTrips;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Drives a failover table's controller under one ballot, as a node's runtime drives a site's. A quorum of witnesses takes the place
 * of the log: each message and reply leaves once they have the {@linkplain ChangeTracker binding changes} that it depends on.
 */
final class ActingOrigin {
    private final LeaderContext site;
    private final EventWriter siteEvents;
    private final Consumer<Output.NodeFrame> answerSink;
    private final AuthorityLease lease;
    private final LeaderContext table;
    private final OriginController controller;
    private final TableReplicator replicator;
    private final ChangeTracker changes;
    private final Takeover takeover;
    private final NavigableMap<Long, List<Runnable>> waitingBySequenceNumber = new TreeMap<>();
    private final ProvenGrants provenGrants = new ProvenGrants();
    private long roundTripsNanos = Timing.NEVER;

    ActingOrigin(
            LeaderContext site,
            OriginController siteController,
            EventWriter siteEvents,
            Consumer<Output.NodeFrame> answerSink,
            Campaign won) {
        this.answerSink = answerSink;
        this.site = site;
        this.siteEvents = siteEvents;
        this.lease = won.getLease();
        TableRows inherited = TableRows.decodeRows(won.getRows());
        this.table = TableLedgers.createContext(
                site, lease.getOrigin(), lease.getBallot(), inherited, siteEvents.getUnixMillis());
        List<PeerSummary> peers = new ArrayList<>(siteController.getPeers().summarize());
        peers.add(PeerSummary.newBuilder()
                .setSite(site.getSiteId())
                .setFormatVersion(site.getLedger().getFormatVersion())
                .setCandidate(true)
                .build());
        this.controller = siteController.createTableController(table, peers);
        this.replicator = new TableReplicator(site, lease, won.getVersion(), won.getRows());
        this.changes = new ChangeTracker(table, replicator, inherited);
        this.takeover = new Takeover(table, controller.getOrigin(), controller.getRequests(), inherited);
        controller.getPeers().getPeer(table.getHomeSiteId()).getRtt().pinRtt(0);
        // Also after a change of the leader: the events of its predecessor's last changes may not have committed.
        if (isAtHome() && !inherited.tasks().isEmpty()) {
            siteEvents.appendEvent(EventKind.EVENT_KIND_GAP, "", EventDetails.newBuilder());
        }
        if (!isAtHome()) {
            inherited
                    .roundTrips()
                    .getRttNanosBySiteMap()
                    .forEach((host, rttNanos) ->
                            controller.getPeers().getPeer(host).getRtt().pinRtt(rttNanos));
        }
    }

    AuthorityLease getLease() {
        return lease;
    }

    /** Its rows may not be stored yet, so they only decide where a request goes. */
    Ledger getLedger() {
        return table.getLedger();
    }

    /** Returns whether the table has that task, or an answer under that key. */
    boolean containsRequest(String taskId, String idempotencyKey) {
        return containsTask(taskId) || getLedger().getOutcomes().findByKey(idempotencyKey) != null;
    }

    boolean containsTask(String taskId) {
        return getLedger().getTasks().findById(taskId) != null
                || controller.getOrigin().isSearching(taskId);
    }

    /** Returns whether a host that has not listed its tasks may have carried out {@code request} for an earlier acting origin. */
    boolean mayHaveBeenConfirmed(ClientRequest request) {
        return takeover.isUnadopted(request.hasOffloadTaskId() ? request.getOffloadTaskId() : request.getRecallTaskId())
                && getLedger().getOutcomes().findByKey(request.getIdempotencyKey()) == null;
    }

    /** Requests first wait for the hosts' listings, so that a change of the leader shows no running task as pending. */
    boolean isReady() {
        return takeover.hasEnded() || site.getAge(table.getStartNanos()) >= Timing.LEADER_CHANGE_TIMEOUT;
    }

    void handleReply(String witness, TableReply reply) {
        if (lease.recordReply(witness, reply)) {
            replicator.handleReply(witness, reply);
        }
    }

    /** A task that continues an id of the site's own table gets epochs above {@code minimumEpoch}. */
    void handleRequest(Caller caller, ClientRequest request, long firstSentNanos, long minimumEpoch) {
        advanceTime();
        if (minimumEpoch > getLedger().getTasks().getMinimumEpoch() && takeover.hasEnded()) {
            table.write(LedgerRecord.newBuilder().setPutMinimumEpoch(minimumEpoch));
        }
        controller.handleRequest(
                caller.node(),
                ForwardedRequest.newBuilder()
                        .setCallId(caller.callId())
                        .setRequest(request.toBuilder().clearOrigin())
                        .build(),
                firstSentNanos + request.getAgeNanos());
    }

    /** The reply must wait for {@link #runWhenReadIsStored}. */
    ClientReply executeBulkRequest(ClientRequest request) {
        advanceTime();
        ClientReply reply = controller.executeBulkRequest(request);
        takeOutput();
        return reply;
    }

    /** Runs {@code action} once the witnesses have every binding change that a read has shown so far. */
    void runWhenReadIsStored(Runnable action) {
        runWhenStored(changes.getBindingSequenceNumber(), action);
    }

    private void sendReply(Caller caller, ClientReply reply, Map<Answer, Long> earlyAnswers) {
        Answer answer = reply.getAnswer();
        long sequenceNumber = reply.hasAnswer()
                ? earlyAnswers.getOrDefault(answer, changes.getBindingSequenceNumber(answer.getTaskId()))
                : changes.getBindingSequenceNumber();
        Frame.Builder frame = Frame.newBuilder()
                .setReply(ForwardedReply.newBuilder().setCallId(caller.callId()).setReply(reply));
        runWhenStored(sequenceNumber, () -> {
            if (reply.hasAnswer()) {
                // Every later acting origin gives it too, so it needs nothing from this site's log.
                answerSink.accept(new Output.NodeFrame(caller.node(), frame.build()));
            } else {
                site.requireLeadership();
                site.sendToNode(caller.node(), frame);
            }
        });
    }

    void handleEnvelope(String host, SiteEnvelope envelope, long arrivalNanos) {
        advanceTime();
        SiteEnvelope.Builder passed = envelope.toBuilder().clearTable().clearUncheckedPositions();
        passed.getMessagesBuilderList().forEach(ActingOrigin::removeBlobs);
        controller.handleEnvelope(
                host, takeover.filterEnvelope(host, passed.build()), arrivalNanos, site.getNowNanos());
    }

    void tick() {
        lease.sendRenewals();
        advanceTime();
        takeOutput();
        changes.tick();
        if (isAtHome() && site.getAge(roundTripsNanos) >= Timing.LINK_TIMEOUT) {
            roundTripsNanos = site.getNowNanos();
            TableRoundTrips.Builder roundTrips = TableRoundTrips.newBuilder();
            for (Peer peer : controller.getPeers().getCandidates()) {
                if (peer.getRtt().isMeasured()) {
                    roundTrips.putRttNanosBySite(peer.getId(), peer.getRtt().getMedianNanos());
                }
            }
            replicator.appendRows(List.of(TableRows.encodeRoundTrips(roundTrips.build())));
        }
    }

    void endBatch() {
        advanceTime();
        controller.endBatch(site.getNowNanos());
        takeOutput();
        replicator.sendWrites();
        NavigableMap<Long, List<Runnable>> stored =
                waitingBySequenceNumber.headMap(replicator.getStoredSequenceNumber(), true);
        stored.values().forEach(actions -> actions.forEach(Runnable::run));
        stored.clear();
    }

    long getNextDueNanos() {
        return controller.getNextDueNanos();
    }

    EnvelopeRouter getRouter() {
        return controller.getRouter();
    }

    private boolean isAtHome() {
        return site.isLocal(table.getHomeSiteId());
    }

    private void advanceTime() {
        table.setTime(site.getNowNanos());
        takeover.advanceTime();
        controller.advanceTime(site.getNowNanos());
    }

    private void takeOutput() {
        Output output = controller.takeOutput();
        if (output == null) {
            return;
        }
        List<LedgerRecord> records = output.getEntries().stream()
                .flatMap(entry -> entry.records().stream())
                .toList();
        Map<Answer, Long> earlyAnswers = changes.handleRecords(records);
        for (LedgerRecord record : records) {
            if (record.hasAppendEvent() && isAtHome()) {
                Event event = record.getAppendEvent();
                runWhenStored(
                        changes.getBindingSequenceNumber(),
                        () -> siteEvents.appendEvent(
                                event.getKind(), event.getTaskId(), EventTable.parseDetails(event).toBuilder()));
            }
        }
        output.getSiteMessages()
                .drain((host, messages) ->
                        messages.forEach(message -> sendMessage(host, message, output.isLeadershipRequired())));
        for (Output.NodeFrame frame : output.getNodeFrames()) {
            if (frame.frame().hasReply()) {
                ForwardedReply reply = frame.frame().getReply();
                sendReply(new Caller(frame.node(), reply.getCallId()), reply.getReply(), earlyAnswers);
            }
        }
    }

    private void sendMessage(String host, SiteMessage message, boolean leadershipRequired) {
        long sequenceNumber = switch (message.getBodyCase()) {
            case CONFIRM ->
                changes.getBindingSequenceNumber(
                        message.getConfirm().getAttempt().getTaskId());
            case RELEASE ->
                changes.getBindingSequenceNumber(
                        message.getRelease().getAttempt().getTaskId());
            // Or the statuses of an ended task at this site would answer its suspends in a loop, until its release
            // leaves.
            case SUSPEND ->
                changes.getBindingSequenceNumber(
                        message.getSuspend().getAttempt().getTaskId());
            // A successor learns the effect of these from the host.
            case LEASE_GRANT, PREPARE, CHECKPOINT_REQUEST, MOVE_NOTICE -> 0;
            default -> changes.getHeaderSequenceNumber();
        };
        if (message.hasConfirm() && !site.isLocal(host)) {
            changes.recordConfirm(message.getConfirm());
        }
        // A deposed leader's stop does no harm, so it need not wait because a grant shares its output.
        SiteMessage harmless =
                !leadershipRequired || message.hasSuspend() ? message : provenGrants.backdateConfirm(host, message);
        if (harmless != null) {
            runWhenStored(sequenceNumber, () -> table.getSendableMessages().add(host, harmless));
            return;
        }
        runWhenStored(
                sequenceNumber,
                () -> site.runAfterCommit(() -> {
                    provenGrants.recordGrant(host, message);
                    table.getSendableMessages().add(host, message);
                }));
    }

    /** Runs {@code action} at the end of a batch. */
    private void runWhenStored(long sequenceNumber, Runnable action) {
        waitingBySequenceNumber
                .computeIfAbsent(sequenceNumber, _ -> new ArrayList<>())
                .add(action);
    }

    /** A table has no disks for a blob, which a worker uses only if its state store has failed. */
    private static void removeBlobs(SiteMessage.Builder message) {
        if (message.getStatus().getCheckpoint().hasBlob()) {
            message.setStatus(Checkpoints.removeBlob(message.getStatus()));
        }
        for (int index = 0; index < message.getLeaseRequest().getStatusesCount(); index++) {
            if (message.getLeaseRequest().getStatuses(index).getCheckpoint().hasBlob()) {
                message.getLeaseRequestBuilder()
                        .setStatuses(
                                index,
                                Checkpoints.removeBlob(message.getLeaseRequest().getStatuses(index)));
            }
        }
    }
}
