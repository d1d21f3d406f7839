package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.SavedState;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Allocation;
import io.edgebid.core.move.Facts;
import io.edgebid.core.move.Facts.MachineState;
import io.edgebid.core.negotiation.Manager;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/** The facts of one call of the reconciler. Each is computed only if a rule asks for it. */
record OriginFacts(
        LeaderContext context,
        PeerTable peers,
        SiteLeaseGrantor leases,
        WorkerLeases workers,
        Manager manager,
        ForwardingUplink forwarding,
        StateFetches stateFetches,
        TaskRecord row)
        implements Facts {
    /** Beyond a reply's timeout, since the host first exchanges messages with its worker. */
    private static final long RESEND_SLACK = Timing.fromMillis(150);

    @Override
    public String getOrigin() {
        return context.getSiteId();
    }

    @Override
    public long getFreshId() {
        return context.generateId();
    }

    @Override
    public long getMinimumEpoch() {
        return context.getLedger().getTasks().getMinimumEpoch();
    }

    @Override
    public boolean isStartBlocked() {
        return context.isReconciling() || context.isAwaitingPeers();
    }

    @Override
    public boolean isSaturated() {
        return context.getTimers().getDelay().isSaturated();
    }

    @Override
    public boolean isShutdownEndingRemoteLease(TaskSpec spec) {
        return workers.getShutdowns().isShutdownEndingRemoteLease(spec);
    }

    @Override
    public SavedState getSavedState() {
        return SavedState.of(Placements.findLatestCheckpoint(context, row));
    }

    @Override
    public boolean isFirstStatePending() {
        return row.getPlacement().getFirstStateBytes() > 0 && !getSavedState().stored();
    }

    @Override
    public boolean lacksStateStore(String site) {
        return context.isLocal(site)
                ? !workers.hasStateStores()
                : peers.getPeer(site).lacksStateStore();
    }

    @Override
    public boolean isFetchingState() {
        return stateFetches.isFetching(row.getSpec().getId());
    }

    @Override
    public boolean isStateOversized() {
        return Checkpoints.isTooLarge(row.getCheckpointError());
    }

    @Override
    public long getMoveNanos() {
        return context.getLedger().getTasks().getMoveNanos(row);
    }

    @Override
    public boolean canForward(Allocation winner, @Nullable Allocation source) {
        if (row.getSpec().getForwardingMbps() == 0) {
            return true;
        }
        TaskRecord.Builder moved = row.toBuilder().setPlacement(TaskCodec.encodeAllocation(winner, row));
        return forwarding.fits(source == null ? moved : moved.setSource(row.getPlacement()));
    }

    @Override
    public MachineState getMachineState(Allocation allocation) {
        if (!context.isLocal(allocation.getSite()) || !workers.isSilent(allocation.machine())) {
            return MachineState.LIVE;
        }
        return workers.isAbsent(allocation.machine()) ? MachineState.ABSENT : MachineState.SILENT;
    }

    @Override
    public boolean isRevoked(String site) {
        return site.equals(row.getPlacement().getSite())
                ? leases.isRevoked(row.getPlacement())
                : leases.isRevoked(site);
    }

    @Override
    public boolean isSilent(String site) {
        return !context.isLocal(site) && peers.isSilent(peers.getPeer(site));
    }

    @Override
    public long getHeldDeclineNanos(String site) {
        return manager.getHeldDeclineNanos(site);
    }

    @Override
    public long getRttNanos(String site) {
        return context.isLocal(site) ? 0 : peers.getPeer(site).getRtt().getMedianNanos();
    }

    @Override
    public boolean hasLinkJustRecovered(String site) {
        return !context.isLocal(site)
                && context.getAge(peers.getPeer(site).getRtt().getRecoveryNanos()) < Timing.OUTAGE_TIMEOUT;
    }

    @Override
    public long getMinRttNanos(String site) {
        return context.isLocal(site) ? 0 : peers.getPeer(site).getRtt().getLowerBoundNanos();
    }

    @Override
    public boolean isVerifiedWithinLimit(Allocation winner, long sinceNanos) {
        return context.isLocal(winner.getSite())
                || peers.getPeer(winner.getSite())
                        .getRtt()
                        .isVerifiedWithin(Timing.fromLatencyLimit(winner.spec().getLatencyLimitMs()), sinceNanos);
    }

    @Override
    public long getResendDelayNanos(String site) {
        return RESEND_SLACK + (context.isLocal(site) ? 0 : peers.getReplyTimeout(peers.getPeer(site)));
    }
}
