package io.edgebid.core.ledger;

import io.edgebid.core.model.Site;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.WorkerRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns the ledger of a backup into one from which its site can safely continue, although the site has since used
 * epochs, terms and ids that the backup does not know.
 */
public final class RestoredLedger {
    /** 2020-01-01. */
    private static final long CLOCK_ORIGIN_UNIX_MILLIS = 1_577_836_800_000L;

    /**
     * Terms and epochs advance more slowly than this, since each step waits for a commit and commits are paced. Tokens
     * stay below 2^53 and ids below 2^63 until the year 2194.
     */
    private static final int MILLIS_PER_TICK = 10;

    /** Stands for whichever process held a node's worker lease, and ran executions that the backup does not know. */
    private static final long UNKNOWN_INCARNATION = 0;

    private RestoredLedger() {}

    /** Returns whether {@code ledger} was restored, and no leader has waited for the earlier worker leases to end. */
    public static boolean hasUnknownWorkers(Ledger ledger, Site site) {
        return site.listNodes().stream()
                .map(ledger::findWorker)
                .anyMatch(worker -> worker != null && worker.getIncarnation() == UNKNOWN_INCARNATION);
    }

    /** Only the wall clock is outside every backup, so it alone keeps the counters rising when one is restored twice. */
    public static LedgerSnapshot createSnapshot(Ledger backup, Site site, long unixMillis) {
        long tickCount = (unixMillis - CLOCK_ORIGIN_UNIX_MILLIS) / MILLIS_PER_TICK;
        List<LedgerRecord> records = new ArrayList<>();
        LedgerSnapshot counters = backup.exportSnapshot(record -> {
            // Every committee has ended with the processes that were stopped for the restore.
            if (!record.hasPutCommitteeState()
                    && (!record.hasPutReservation() || isRetained(record.getPutReservation(), site.id()))) {
                records.add(reviseRecord(record).build());
            }
        });
        for (int node : site.listNodes()) {
            records.add(LedgerRecord.newBuilder()
                    .setPutWorker(WorkerRecord.newBuilder().setNode(node).setIncarnation(UNKNOWN_INCARNATION))
                    .build());
        }
        return counters.toBuilder()
                .setTerm(Math.max(counters.getTerm(), tickCount))
                .setMinimumEpoch(Math.max(counters.getMinimumEpoch(), tickCount))
                .setEpochFloor(Math.max(counters.getEpochFloor(), tickCount))
                .addAllRecords(records)
                .build();
    }

    /** Another origin's task may have moved or restarted since. That origin places it again, under a new epoch. */
    private static boolean isRetained(Reservation reservation, String siteId) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_COMPLETED
                || (reservation.getOrigin().equals(siteId) && !ReservationTable.isHold(reservation));
    }

    /** No task may start again under its stored epoch, here or at a host. */
    private static LedgerRecord.Builder reviseRecord(LedgerRecord.Builder record) {
        if (record.getPutReservation().getState() == ReservationState.RESERVATION_STATE_CONFIRMED) {
            record.getPutReservationBuilder()
                    .setState(ReservationState.RESERVATION_STATE_SUSPENDED)
                    .clearExecutionId();
        } else if (record.hasPutGrantedGeneration()) {
            record.getPutGrantedGenerationBuilder().setRevoked(true);
        }
        return record;
    }
}
