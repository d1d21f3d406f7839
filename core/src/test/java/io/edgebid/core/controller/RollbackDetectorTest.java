package io.edgebid.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.GroupEpochs;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.LedgerPosition;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.core.proto.SiteEnvelope;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A site upgrades a ledger of release 0.4.0, and a peer reports a position from an earlier upgrade. */
class RollbackDetectorTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 8, 1024)));
    private static final long NOW_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    private static final long RESTORE_TICK = GroupEpochs.countTicks(NOW_MILLIS - 60_000);

    /** As release 0.4.0 leaves it after a restore. */
    private static final LedgerSnapshot RESTORED = Ledger.EMPTY.toBuilder()
            .setTerm(RESTORE_TICK)
            .setMinimumEpoch(RESTORE_TICK)
            .build();

    @Test
    void downgradeByARestoreIsNoRollback() {
        assertThat(detectRollback(RESTORED, 201)).isFalse();
    }

    @Test
    void lossAfterSuchARestoreIsARollback() {
        assertThat(detectRollback(RESTORED, RESTORE_TICK + 1)).isTrue();
    }

    @Test
    void downgradeWithoutARestoreIsARollback() {
        assertThat(detectRollback(Ledger.EMPTY.toBuilder().setTerm(200).build(), 201))
                .isTrue();
    }

    /** A leader sets a minimum term halfway through the ids of its term. */
    @Test
    void downgradeByARestoreIsNoRollbackAfterALongTerm() {
        LedgerSnapshot snapshot =
                RESTORED.toBuilder().setMinimumTerm(RESTORE_TICK + 1).build();

        assertThat(detectRollback(snapshot, 201)).isFalse();
    }

    @Test
    void downgradeByARestoreIsNoRollbackIfTheBackupHadALongTerm() {
        assertThat(detectRollback(RESTORED.toBuilder().setMinimumTerm(5).build(), 201))
                .isFalse();
    }

    @Test
    void lossInALongTermAfterSuchARestoreIsARollback() {
        LedgerSnapshot snapshot =
                RESTORED.toBuilder().setMinimumTerm(RESTORE_TICK + 3).build();

        assertThat(detectRollback(snapshot, RESTORE_TICK)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a restart erases the time of a restore by release 0.4.0 after a long term",
            withExceptions = AssertionError.class)
    void downgradeOfASiteThatWasRestoredBeforeIsNoRollbackAfterALongTerm() {
        LedgerSnapshot snapshot =
                RESTORED.toBuilder().setMinimumTerm(RESTORE_TICK + 1).build();

        assertThat(detectRollback(snapshot, RESTORE_TICK - 100_000)).isFalse();
    }

    private static boolean detectRollback(LedgerSnapshot snapshot, long reportedTerm) {
        Ledger ledger = Ledger.restore(SITE, snapshot, 0, _ -> {});
        ledger.startTerm(1);
        LeaderContext context = new LeaderContext(
                new NodeId(SITE.id(), 0), new Directory(List.of(SITE)), ledger, new SplittableRandom(1), 0);
        RollbackDetector detector =
                new RollbackDetector(context, /* restarted= */ true, /* peerWaitEnded= */ false, () -> NOW_MILLIS);
        context.write(LedgerRecord.newBuilder().setPutFormatVersion(Formats.RELEASE_0_5));
        detector.drawGroupNonce();

        detector.handleEnvelope(
                "b",
                SiteEnvelope.newBuilder()
                        .addUncheckedPositions(LedgerPosition.newBuilder()
                                .setTerm(reportedTerm)
                                .setRecordCount(9)
                                .setGroupNonce(2))
                        .build());

        return detector.isDetected();
    }
}
