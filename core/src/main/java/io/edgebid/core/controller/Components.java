package io.edgebid.core.controller;

import io.edgebid.core.cache.CachePlanner;
import io.edgebid.core.cache.ModelTable;
import io.edgebid.core.checkpoint.BlobReplicator;
import io.edgebid.core.checkpoint.CheckpointGate;
import io.edgebid.core.checkpoint.LostBlobs;
import io.edgebid.core.checkpoint.StateAuditor;
import io.edgebid.core.checkpoint.StatusRelay;
import io.edgebid.core.health.MachineSelector;
import io.edgebid.core.health.Quarantines;
import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.host.Host;
import io.edgebid.core.leader.EventWriter;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.lease.Witness;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.negotiation.Bidder;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.ClaimHandler;
import io.edgebid.core.negotiation.ClaimTable;
import io.edgebid.core.negotiation.Manager;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.negotiation.SheddingState;
import io.edgebid.core.origin.EventRecorder;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.peer.EnvelopeRouter;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.peer.Prober;
import io.edgebid.core.policy.CapacityReclaimer;
import io.edgebid.core.policy.ClaimSender;
import io.edgebid.core.policy.DrainTracker;
import io.edgebid.core.policy.Drainer;
import io.edgebid.core.policy.Evacuator;
import io.edgebid.core.policy.Evictions;
import io.edgebid.core.policy.LoadShedder;
import io.edgebid.core.policy.MoveScheduler;
import io.edgebid.core.policy.ReturnPlanner;
import io.edgebid.core.policy.Shedder;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.PeerSummary;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.restore.RestoreQueues;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The parts of a site's leader, created for one term in the order of their dependencies. */
final class Components {
    final EventWriter eventWriter;
    final PeerTable peers;
    final Prober prober;
    final SiteLeaseGrantor grantor;
    final Witness witness;
    final WorkerLeases workers;
    final ModelTable models;
    final CachePlanner cachePlanner;
    final SheddingState shedding;
    final ClaimTable claims;
    final Quarantines quarantines;
    final CapacityPolicy capacity;
    final ClaimHandler claimHandler;
    final ClaimSender claimSender;
    final Bidder bidder;
    final Manager manager;
    final EnvelopeRouter router;
    final ExecutionSupervisor supervisor;
    final Host host;
    final RequestTable requests;
    final EventQueries eventQueries;
    final Origin origin;
    final BlobReplicator blobs;
    final CheckpointGate checkpoints;
    final LostBlobs lostBlobs;
    final StateAuditor stateAuditor;
    final StatusRelay statusRelay;
    final MoveScheduler scheduler;
    final ReleaseRelay releaseRelay;
    final Evictions evictions;
    final Shedder shedder;
    final LoadShedder loadShedder;
    final CapacityReclaimer reclaimer;
    ReturnPlanner returns;
    final DrainTracker drainTracker;
    final Drainer drainer;
    final Evacuator evacuator;

    Components(
            LeaderContext context,
            NegotiationPolicy policy,
            List<PeerSummary> inheritedPeers,
            Quorum quorum,
            LongSupplier unixMillisClock) {
        eventWriter = new EventWriter(context, unixMillisClock);
        SiteLeaseHolder holder = new SiteLeaseHolder(context);
        peers = new PeerTable(context, inheritedPeers);

        grantor = new SiteLeaseGrantor(context, peers);
        witness = new Witness(context);
        workers = new WorkerLeases(context, quorum, holder);
        models = new ModelTable(context, workers);
        cachePlanner = new CachePlanner(context, workers, models);
        prober = new Prober(context, peers, workers.getCapabilities()::describeModels, models.getDemand());
        claims = new ClaimTable(context);
        quarantines = new Quarantines(context, eventWriter);
        RestoreQueues restores = new RestoreQueues(context, workers.getCapabilities(), models, this::findStatus);
        MachineSelector selector = new MachineSelector(context, workers, models, restores);
        capacity = new CapacityPolicy(context, workers, selector, claims);
        claimHandler = new ClaimHandler(context, capacity, claims);
        claimSender = new ClaimSender(context, peers);
        shedding = new SheddingState(context, capacity);
        bidder = new Bidder(context, capacity, shedding, models, policy);
        requests = new RequestTable(context);
        manager = new Manager(
                context, peers, prober, grantor, models.getDemand(), policy, requests.getAdmission()::isOverloaded);
        router = new EnvelopeRouter(context, peers, bidder::createReport, workers::hasStateStores);
        supervisor = new ExecutionSupervisor(context, peers, workers, holder, selector, claims, quarantines);
        host = new Host(context, supervisor);
        EventRecorder events = new EventRecorder(context, eventWriter);
        eventQueries = new EventQueries(context, eventWriter, requests);
        origin = new Origin(context, peers, grantor, workers, manager, capacity, requests, events);
        blobs = new BlobReplicator(context, quorum, workers, peers);
        workers.getCommands().setStateStoreCheck(() -> workers.hasStateStores() && peers.hasStateStores());
        checkpoints = new CheckpointGate(context, peers, blobs, supervisor, host, origin);
        statusRelay = new StatusRelay(context, peers, blobs, origin, supervisor.getStateSender());
        lostBlobs = new LostBlobs(context, quorum, workers, supervisor, origin, statusRelay);
        stateAuditor = new StateAuditor(context, workers.getCommands());
        releaseRelay = new ReleaseRelay(context, host, origin);
        scheduler = new MoveScheduler(context, peers, workers, capacity, origin, claimSender);
        evictions = new Evictions(context, peers, scheduler, supervisor);
        shedder = new Shedder(context, capacity, origin, evictions, supervisor);
        loadShedder = new LoadShedder(context, models, evictions, supervisor);
        reclaimer = new CapacityReclaimer(context, capacity, claims, origin, evictions, supervisor);
        returns = createReturnPlanner(context, this);
        drainTracker = new DrainTracker(context, supervisor);
        drainer = new Drainer(context, evictions, supervisor, drainTracker, quarantines);
        evacuator = new Evacuator(context, workers, evictions, drainer);
    }

    /** Returns a planner that brings the tasks of {@code table}, this site's own or its failover table, back to this site. */
    ReturnPlanner createReturnPlanner(LeaderContext context, Components table) {
        return new ReturnPlanner(context, capacity, shedding, table.origin, table.scheduler, workers.getCapabilities());
    }

    /** The supervisor is created after the parts that read it through this. */
    private @Nullable ExecutionStatus findStatus(Reservation reservation) {
        return supervisor.findStatus(reservation);
    }
}
