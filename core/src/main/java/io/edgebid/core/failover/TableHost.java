package io.edgebid.core.failover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.proto.BallotFence;
import io.edgebid.core.proto.ConfirmedRequest;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.HostListing;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.ListedTask;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import java.util.function.Function;

/** What a host does for a failover table that it does not do for a site: it obeys only the highest ballot, and lists its tasks. */
public record TableHost(LeaderContext context) {
    /** Returns whether the envelope, which a table at {@code site} has sent, has the highest ballot that this site has heard. */
    public boolean acceptEnvelope(String site, SiteEnvelope envelope) {
        String origin = envelope.getTable().getOrigin();
        long ballot = envelope.getSent().getTerm();
        BallotFence fence = context.getLedger().getFailoverRows().findFence(origin);
        if (!context.getLedger().hasFormat(Formats.RELEASE_0_6)
                || !context.getDirectory().containsOrigin(TableIds.getTableId(origin))
                || (fence != null && ballot < fence.getBallot())) {
            return false;
        }
        if (fence == null || ballot > fence.getBallot()) {
            context.write(LedgerRecord.newBuilder()
                    .setPutBallotFence(BallotFence.newBuilder()
                            .setOrigin(origin)
                            .setBallot(ballot)
                            .setSite(site)));
        }
        return true;
    }

    /** The listing leaves after the fence has committed, so no earlier acting origin can change what it shows. */
    public void sendListing(String tableId, Function<Reservation, ConfirmedRequest> describer) {
        // A ledger that was rolled back may lack an execution.
        if (!TableIds.isTable(tableId) || context.isReconciling() || context.isAwaitingPeers()) {
            return;
        }
        Ledger ledger = context.getLedger();
        Generation held = ledger.findHeldGeneration(tableId);
        HostListing.Builder listing = HostListing.newBuilder().setGenerationId(held == null ? 0 : held.getId());
        for (Reservation reservation : ledger.getReservations().listHosted(tableId)) {
            if (reservation.getEpoch() != 0 && reservation.getGenerationId() == listing.getGenerationId()) {
                ListedTask.Builder task = listing.addTasksBuilder()
                        .setAttempt(ReservationTable.toAttempt(reservation))
                        .setEpoch(reservation.getEpoch())
                        .setMachine(reservation.getMachine())
                        .setActive(reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                                && reservation.getGroupNonce() == ledger.getGroupNonce());
                if (reservation.hasRequest()) {
                    task.setRequest(describer.apply(reservation));
                }
            }
        }
        context.requireLeadership();
        context.send(tableId, SiteMessage.newBuilder().setListing(listing));
    }
}
