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

    public FailoverTables(
            LeaderContext context, OriginController site, EnvelopeRouter router, Quorum quorum, EventWriter events) {
        this.context = context;
        this.site = site;
        this.router = router;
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
        if (acting != null) {
            acting.handleEnvelope(host, envelope, arrivalNanos);
        }
    }

    public void drainAnswers(List<Output.NodeFrame> frames) {
        frames.addAll(answers);
        answers.clear();
    }

    public void deliverLocalInputs() {
        while (!localInputs.isEmpty()) {
            localInputs.remove().run();
        }
    }

    public void endBatch() {
        for (TableRole role : rolesByOrigin.values()) {
            ActingOrigin acting = role.findActingOrigin();
            if (acting != null) {
                acting.endBatch();
            }
        }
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
                acting.sendEnvelopes(
                        (host, nodes, envelope, background) ->
                                sendEnvelope(sink, host, nodes, addRoute(envelope, origin, true), background),
                        clock);
            }
        });
        router.flush(quorum::getVoters, clock, (addressee, nodes, envelope, background) -> {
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
                        addRoute(envelope, origin, false),
                        background);
            }
        });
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

    private static SiteEnvelope addRoute(SiteEnvelope envelope, String origin, boolean fromTable) {
        return envelope.toBuilder()
                .setTable(TableRoute.newBuilder().setOrigin(origin).setFromTable(fromTable))
                .build();
    }

    private @Nullable ActingOrigin findActingOrigin(String origin) {
        TableRole role = rolesByOrigin.get(origin);
        return role == null ? null : role.findActingOrigin();
    }
}
