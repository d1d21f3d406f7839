package io.edgebid.core.failover;

import io.edgebid.core.leader.EventWriter;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.model.FailoverTable;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.peer.EnvelopeRouter;
import io.edgebid.core.proto.BallotFence;
import io.edgebid.core.proto.BallotPromise;
import io.edgebid.core.proto.Probe;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TableReply;
import io.edgebid.core.proto.TableRequest;
import io.edgebid.core.proto.TableRoute;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The failover tables that a site's leader owns or witnesses, and the routes between tables and hosts. */
public final class FailoverTables {
    /** For a flush whose only addressee is in this process. */
    private static final EnvelopeRouter.Sink NO_NETWORK = (site, _, _, _) -> {
        throw new IllegalStateException("a local flush has an envelope for site " + site);
    };

    private final LeaderContext context;
    private final OriginController site;
    private final EnvelopeRouter router;
    private final Quorum quorum;
    private final RequestRouter requests;
    private final Map<String, TableRole> rolesByOrigin = new LinkedHashMap<>();
    private final Map<String, TableWitness> witnessesByOrigin = new LinkedHashMap<>();
    /** What this leader has sent to itself: between a table and its host, or from a witness. */
    private final Queue<Runnable> localInputs = new ArrayDeque<>();
    /** Those that wait for no commit. */
    private final List<Output.NodeFrame> answers = new ArrayList<>();

    public FailoverTables(LeaderContext context, OriginController site, Quorum quorum, EventWriter events) {
        this.context = context;
        this.site = site;
        this.router = site.getRouter();
        this.quorum = quorum;
        for (FailoverTable table : context.getDirectory().getTables()) {
            BooleanSupplier isCampaignDue = null;
            if (table.witnesses().contains(context.getSiteId())) {
                TableWitness witness = new TableWitness(context, table.origin(), table.witnesses());
                witnessesByOrigin.put(table.origin(), witness);
                isCampaignDue = witness::isCampaignDue;
            }
            if (context.isLocal(table.home())) {
                // Even without a failover task: its own disks cannot tell it that, since they may have been lost.
                isCampaignDue = () -> context.getLedger().hasFormat(Formats.RELEASE_0_6);
            }
            if (isCampaignDue != null) {
                rolesByOrigin.put(
                        table.origin(),
                        new TableRole(
                                context,
                                table,
                                isCampaignDue,
                                won -> new ActingOrigin(context, site, events, answers::add, won)));
            }
        }
        this.requests = new RequestRouter(context, site, rolesByOrigin);
        for (BallotPromise promise : context.getLedger().getFailoverRows().listPromises()) {
            if (!witnessesByOrigin.containsKey(promise.getOrigin())) {
                TableWitness.retireWitness(context, promise);
            }
        }
    }

    /** Adds each table that this site is the home or a witness of. */
    public void describeTables(SiteView.Builder view) {
        rolesByOrigin.values().forEach(role -> role.describeTable(view));
    }

    public RequestRouter getRequestRouter() {
        return requests;
    }

    public void tick() {
        rolesByOrigin.values().forEach(TableRole::tick);
    }

    public void handleTableRequest(String sender, TableRequest request) {
        TableWitness witness = witnessesByOrigin.get(request.getOrigin());
        TableRole role = rolesByOrigin.get(request.getOrigin());
        if (witness == null || role == null) {
            return;
        }
        if (request.getHandback() && !request.getResigned()) {
            role.resign(/* handback= */ true);
            return;
        }
        TableReply reply = witness.handleRequest(request);
        if (reply != null && context.isLocal(sender)) {
            // A table's messages do not pass through the log, so they could overtake this witness's records.
            context.runAfterCommit(() -> localInputs.add(() -> role.handleReply(sender, reply)));
        } else if (reply != null) {
            context.send(sender, SiteMessage.newBuilder().setTableReply(reply));
        }
    }

    public void handleTableReply(String witness, TableReply reply) {
        TableRole role = rolesByOrigin.get(reply.getOrigin());
        if (role != null) {
            role.handleReply(witness, reply);
        }
    }

    /** Takes an envelope that {@code host} has addressed to a table. */
    public void handleHostEnvelope(String host, SiteEnvelope envelope, long arrivalNanos) {
        ActingOrigin acting = findActingOrigin(envelope.getTable().getOrigin());
        if (acting != null
                && envelope.getTable().getBallot() <= acting.getLease().getBallot()) {
            acting.handleEnvelope(host, envelope, arrivalNanos);
        }
    }

    public void drainAnswers(List<Output.NodeFrame> frames) {
        frames.addAll(answers);
        answers.clear();
    }

    /** Call it at the start of a batch, so that a table reacts in the same batch to what this site has just committed. */
    public void deliverLocalInputs() {
        for (TableRole role : rolesByOrigin.values()) {
            if (role.findActingOrigin() != null && isFencedLocally(role.getOrigin())) {
                router.flushLocally(
                        TableIds.getTableId(role.getOrigin()), quorum::getVoters, createSiteSink(NO_NETWORK));
            }
        }
        runLocalInputs();
    }

    private boolean isFencedLocally(String origin) {
        BallotFence fence = context.getLedger().getFailoverRows().findFence(origin);
        return fence != null && context.isLocal(fence.getSite());
    }

    private void runLocalInputs() {
        while (!localInputs.isEmpty()) {
            localInputs.remove().run();
        }
    }

    /** This site's host then has what the tables have sent to it, so its reaction is in the batch's output. */
    public void endBatch() {
        for (TableRole role : rolesByOrigin.values()) {
            ActingOrigin acting = role.findActingOrigin();
            if (acting != null) {
                acting.endBatch();
                acting.getRouter()
                        .flushLocally(
                                context.getSiteId(), quorum::getVoters, createTableSink(role.getOrigin(), NO_NETWORK));
            }
        }
        runLocalInputs();
    }

    public long getNextDueNanos() {
        long dueNanos = localInputs.isEmpty() ? Long.MAX_VALUE : context.getNowNanos();
        for (TableRole role : rolesByOrigin.values()) {
            ActingOrigin acting = role.findActingOrigin();
            dueNanos = acting == null ? dueNanos : Math.min(dueNanos, acting.getNextDueNanos());
        }
        return dueNanos;
    }

    /** Sends the envelopes of the tables that this leader acts for, and then the site's own. */
    public void sendEnvelopes(EnvelopeRouter.Sink sink, LongSupplier clock) {
        rolesByOrigin.forEach((origin, role) -> {
            ActingOrigin acting = role.findActingOrigin();
            if (acting != null) {
                acting.getRouter().flush(quorum::getVoters, clock, createTableSink(origin, sink));
            }
        });
        router.flush(quorum::getVoters, clock, createSiteSink(sink));
    }

    private EnvelopeRouter.Sink createTableSink(String origin, EnvelopeRouter.Sink sink) {
        return (host, nodes, envelope, background) -> sendEnvelope(
                sink,
                host,
                nodes,
                envelope.toBuilder()
                        .setTable(TableRoute.newBuilder().setOrigin(origin).setFromTable(true))
                        .build(),
                background);
    }

    private EnvelopeRouter.Sink createSiteSink(EnvelopeRouter.Sink sink) {
        return (addressee, nodes, envelope, background) -> {
            if (!TableIds.isTable(addressee)) {
                sink.send(addressee, nodes, envelope, background);
                return;
            }
            String origin = TableIds.getSiteId(addressee);
            BallotFence fence = context.getLedger().getFailoverRows().findFence(origin);
            if (fence != null) {
                sendEnvelope(
                        sink,
                        fence.getSite(),
                        router.chooseNodes(site.getPeers().getPeer(fence.getSite())),
                        envelope.toBuilder()
                                .setTable(TableRoute.newBuilder()
                                        .setOrigin(origin)
                                        .setBallot(fence.getBallot()))
                                .build(),
                        background);
            }
        };
    }

    private void sendEnvelope(
            EnvelopeRouter.Sink sink,
            String addressee,
            List<Integer> nodes,
            SiteEnvelope envelope,
            boolean background) {
        if (context.isLocal(addressee)) {
            long sentNanos = context.getNowNanos();
            localInputs.add(() -> site.handleEnvelope(addressee, envelope, sentNanos, context.getNowNanos()));
        } else if (!context.getDirectory().containsSite(addressee)) {
            return;
        } else if (site.getPeers().getPeer(addressee).hasFormat(Formats.RELEASE_0_6)) {
            sink.send(addressee, nodes, envelope, background);
        } else {
            // An older site would take the envelope for this site's own. The reply to a probe has its format.
            context.schedule(
                    0,
                    () -> context.sendImmediately(
                            addressee, SiteMessage.newBuilder().setProbe(Probe.getDefaultInstance())));
        }
    }

    private @Nullable ActingOrigin findActingOrigin(String origin) {
        TableRole role = rolesByOrigin.get(origin);
        return role == null ? null : role.findActingOrigin();
    }
}
