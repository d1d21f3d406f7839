package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.GroupEpochs;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Finds out from the other sites whether this one has started on rolled-back or empty disks, which no node of its own can tell.
 *
 * <p>Each envelope says what its sender has committed, and what it has heard from the addressee's earlier groups of voters. If
 * the ledger lacks that, the next term {@linkplain Reconciler reconciles} as after a restore.
 */
final class RollbackDetector {
    private final LeaderContext context;
    private final Ledger ledger;
    private final LongSupplier unixMillisClock;
    private final Set<String> repliedSites = new HashSet<>();
    private boolean detected;

    /**
     * @param restarted this node's process has heard no earlier leader
     * @param peerWaitEnded an earlier leader has waited for the other sites
     */
    RollbackDetector(LeaderContext context, boolean restarted, boolean peerWaitEnded, LongSupplier unixMillisClock) {
        this.context = context;
        this.ledger = context.getLedger();
        this.unixMillisClock = unixMillisClock;
        if (restarted && ledger.getGroupEpoch() > 0) {
            // A rollback that no other site reports may have used the next fencing tokens.
            long minimumEpoch = GroupEpochs.computeRestartEpoch(ledger.getMinimumTerm(), unixMillisClock.getAsLong());
            context.write(LedgerRecord.newBuilder().setPutMinimumEpoch(minimumEpoch));
        }
        if (ledger.getGroupNonce() == 0) {
            context.write(LedgerRecord.newBuilder()
                    .setPutGroupNonce(context.getRandom().nextLong() | 1));
        }
        context.setAwaitingPeers(!peerWaitEnded && !haveAllReplied());
    }

    void handleEnvelope(String site, SiteEnvelope envelope) {
        if (envelope.getUncheckedPositionsCount() > 0
                && !ledger.mayLackEntries()
                && envelope.getUncheckedPositionsList().stream().anyMatch(ledger::lacksPosition)) {
            detected = true;
            context.setReconciling(true);
            context.write(LedgerRecord.newBuilder().setPutRollbackDetected(true));
            context.write(LedgerRecord.newBuilder().setPutMinimumTerm(countTicks()));
            context.write(LedgerRecord.newBuilder().setPutMinimumEpoch(countTicks()));
        }
        // An echo does not show that the site has heard this group, since the lost entries may have had the same term.
        if (context.isAwaitingPeers()
                && envelope.getMessagesList().stream().anyMatch(SiteMessage::hasProbeReply)
                && repliedSites.add(site)
                && haveAllReplied()) {
            context.setAwaitingPeers(false);
        }
    }

    /** A site that is cut off must still restart its own tasks. */
    void tick() {
        if (context.getAge(context.getStartNanos()) >= Timing.OUTAGE_TIMEOUT) {
            context.setAwaitingPeers(false);
        }
    }

    /** Returns whether this term has detected a rollback, so that the lost entries may have used its ids. */
    boolean isDetected() {
        return detected;
    }

    private boolean haveAllReplied() {
        return repliedSites.size() == context.getDirectory().getSites().size() - 1;
    }

    private long countTicks() {
        return Math.max(0, GroupEpochs.countTicks(unixMillisClock.getAsLong()));
    }
}
