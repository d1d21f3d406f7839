package io.edgebid.core.controller;

import io.edgebid.core.failover.FailoverTables;
import io.edgebid.core.failover.TableHost;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.SiteMessage;

/** Passes each site message to the component that handles it. */
final class MessageDispatcher {
    /** More than one task needs in a transaction. */
    private static final int MAX_ATOMIC_MESSAGE_COUNT = 8;

    private final LeaderContext context;
    private final Components components;
    private final FailoverTables failover;

    MessageDispatcher(LeaderContext context, Components components, FailoverTables failover) {
        this.failover = failover;
        this.context = context;
        this.components = components;
    }

    /** {@code stale} means that the message is old, or that a later one of the site has already arrived. */
    void dispatch(String site, SiteMessage message, boolean stale) {
        switch (message.getBodyCase()) {
            case ANNOUNCEMENT -> {
                Announcement announcement = message.getAnnouncement();
                if (!components.host.reportIfCompleted(
                        site, announcement.getSpec().getId())) {
                    components.bidder.handleAnnouncement(site, announcement);
                }
            }
            case BID -> components.manager.handleBid(site, message.getBid());
            case DECLINE -> components.manager.handleDecline(site, message.getDecline());
            case AWARD -> components.bidder.handleAward(site, message.getAward().getAttempt());
            case PREPARE -> components.checkpoints.handlePrepare(site, message.getPrepare());
            case CHECKPOINT_REQUEST -> components.host.handleCheckpointRequest(site, message.getCheckpointRequest());
            case CONFIRM -> components.checkpoints.handleConfirm(site, message.getConfirm());
            case SUSPEND -> components.host.handleSuspend(site, message.getSuspend());
            case RELEASE -> {
                Release release = message.getRelease();
                components.host.handleRelease(site, release);
                components.bidder.cancelAnnouncement(site, release.getAttempt().getId());
            }
            case STATUS -> handleStatus(site, message.getStatus(), stale);
            case PROGRESS -> components.origin.handleProgress(site, message.getProgress());
            case EVICTION -> components.scheduler.handleEviction(site, message.getEviction());
            case MOVE_NOTICE -> components.evictions.handleNotice(site, message.getMoveNotice());
            case EVICTION_REFUSAL -> {
                components.evictions.handleRefusal(site, message.getEvictionRefusal());
                components.supervisor.handleEvictionRefusal(
                        site, message.getEvictionRefusal().getAttempt());
            }
            case PROBE -> components.prober.handleProbe(site, message.getProbe());
            case PROBE_REPLY ->
                components.prober.handleProbeReply(components.peers.getPeer(site), message.getProbeReply());
            case LEASE_REQUEST -> handleLeaseRequest(site, message.getLeaseRequest(), stale);
            case LEASE_GRANT -> components.supervisor.handleLeaseGrant(site, message.getLeaseGrant());
            case WITNESS_REQUEST -> components.witness.handleWitnessRequest(site, message.getWitnessRequest());
            case WITNESS_REPLY -> components.grantor.handleWitnessReply(site, message.getWitnessReply());
            case RELAYED_RELEASE -> components.releaseRelay.handleMessage(site, message.getRelayedRelease());
            case RELAYED_STATUS -> components.statusRelay.handleMessage(site, message.getRelayedStatus());
            case CLAIMS -> components.claimHandler.handleClaims(site, message.getClaims());
            case CLAIM_QUOTES -> components.claimSender.handleQuotes(site, message.getClaimQuotes());
            case FAILURE_REPORT -> components.quarantines.handleReport(message.getFailureReport());
            case DRAIN -> components.drainTracker.handleMessage(site, message.getDrain());
            case STATE_AUDIT -> components.stateAuditor.handleAudit(site, message.getStateAudit());

            case TABLE_REQUEST -> failover.handleTableRequest(site, message.getTableRequest());
            case TABLE_REPLY -> failover.handleTableReply(site, message.getTableReply());
            case LISTING_REQUEST -> {
                components.host.handleLeaderChange(site);
                new TableHost(context).sendListing(site, components.supervisor::describeRequest);
            }
            case LISTING, BODY_NOT_SET -> {}
        }
    }

    private void handleStatus(String site, PlacementStatus status, boolean stale) {
        if (status.getPhase() == PlacementPhase.PLACEMENT_PHASE_GONE) {
            components.manager.handleHoldGone(site, status.getAttempt());
        }
        components.checkpoints.handleStatus(site, status, stale);
    }

    private void handleLeaseRequest(String host, LeaseRequest request, boolean stale) {
        if (!context.isLocal(request.getLease().getOrigin())) {
            components.witness.handleLeaseRequest(components.peers.getPeer(host), request);
            return;
        }
        components.grantor.handleLeaseRequest(host, request);
        for (PlacementStatus status : request.getStatusesList()) {
            handleStatus(host, status, stale);
            endTransaction();
        }
        components.origin.auditHost(host, request);
    }

    /**
     * Delivers the messages that this site sent to itself, so that they commit with their cause. Those of an input that
     * concerns many tasks may not fit in one entry. A failover can then lose the later ones, as it can between sites.
     */
    void endTransaction() {
        int messageCount = 0;
        for (SiteMessage message = context.pollLocalMessage(); message != null; message = context.pollLocalMessage()) {
            dispatch(context.getSiteId(), message, /* stale= */ false);
            if (++messageCount >= MAX_ATOMIC_MESSAGE_COUNT) {
                context.endTransaction();
            }
        }
        context.endTransaction();
    }
}
