package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.LedgerBatch;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.node.platform.ManualEventLoop;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.replication.InapplicableDataException;
import java.util.List;
import java.util.OptionalLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LedgerReplicaTest {
    private static final ByteString TRUNCATED = ByteString.fromHex("0a6401");

    private final ManualEventLoop loop = new ManualEventLoop();
    private final LedgerReplica replica = new LedgerReplica(
            new Site("harbor", "", 100, List.of(new Machine(0, 1, 1))), loop, new NodeObserver() {}, _ -> {}, () -> {});

    static List<ByteString> listInapplicableEntries() {
        return List.of(
                TRUNCATED,
                // A record whose field 1000 is set.
                ByteString.fromHex("0a03c03e01"),
                LedgerBatch.newBuilder()
                        .addRecords(LedgerRecord.newBuilder().setRemoveTaskId("absent"))
                        .build()
                        .toByteString());
    }

    static List<ByteString> listInapplicableSnapshots() {
        return List.of(
                TRUNCATED,
                Ledger.EMPTY.toBuilder()
                        .setFormatVersion(Ledger.FORMAT_VERSION + 1)
                        .build()
                        .toByteString(),
                Ledger.EMPTY.toBuilder()
                        .addRecords(LedgerRecord.getDefaultInstance())
                        .build()
                        .toByteString());
    }

    @ParameterizedTest
    @MethodSource("listInapplicableEntries")
    void reportsADeferredEntryToTheLogInsteadOfThrowingInItsTimer(ByteString entry) {
        replica.applyEntry(entry, OptionalLong.of(0));
        loop.advanceMillis(1000);

        assertUnusableUntilNextSnapshot();
    }

    @ParameterizedTest
    @MethodSource("listInapplicableSnapshots")
    void rejectsASnapshot(ByteString snapshot) {
        assertRejected(() -> replica.installSnapshot(snapshot));

        assertUnusableUntilNextSnapshot();
    }

    private void assertUnusableUntilNextSnapshot() {
        assertRejected(() -> replica.applyEntry(ByteString.EMPTY, OptionalLong.of(0)));
        assertRejected(() -> replica.applyNewTerm(0));
        assertRejected(replica::takeSnapshot);

        replica.installSnapshot(ByteString.EMPTY);
        replica.applyNewTerm(0);
        assertThat(replica.getLedger().getTerm()).isOne();
    }

    private static void assertRejected(ThrowingCallable call) {
        assertThatExceptionOfType(InapplicableDataException.class).isThrownBy(call);
    }
}
