package io.edgebid.node.runtime;

import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.RestoredLedger;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.LedgerBatch;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.replication.StoredLogFile;
import java.io.IOException;
import java.time.InstantSource;

/**
 * Prepares a log that came from a backup, before its node starts. If the site has a newer log, the node rejoins as usual
 * and this has no effect.
 */
public final class SiteRestore {
    private SiteRestore() {}

    /** Returns false if {@code disk} has no log. */
    public static boolean rewriteLog(Disk disk, Site site, InstantSource wallClock) throws IOException {
        StoredLogFile log = StoredLogFile.read(disk);
        if (log == null) {
            return false;
        }
        LedgerSnapshot snapshot = log.getState().isEmpty() ? Ledger.EMPTY : LedgerSnapshot.parseFrom(log.getState());
        Ledger ledger = Ledger.restore(site, snapshot, 0, _ -> {});
        for (RaftEntry entry : log.listEntries()) {
            if (entry.hasNewTermGroupEpoch()) {
                ledger.startTerm(entry.getNewTermGroupEpoch());
            }
            LedgerBatch.parseFrom(entry.getData()).getRecordsList().forEach(record -> ledger.applyRecovered(record, 0));
        }
        log.replaceState(
                RestoredLedger.createSnapshot(ledger, site, wallClock.millis()).toByteString());
        return true;
    }
}
