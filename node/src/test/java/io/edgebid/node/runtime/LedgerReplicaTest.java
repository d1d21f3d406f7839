package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.LedgerBatch;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerRecord;
import io.edgebid.node.platform.ManualEventLoop;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.replication.InapplicableDataException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LedgerReplicaTest {
    private static final ByteString TRUNCATED = ByteString.fromHex("0a6401");

    private final ManualEventLoop loop = new ManualEventLoop();
    private final LedgerReplica replica = new LedgerReplica(
            new Site("harbor", "", 100, List.of(new Machine(0, 1, 1))), loop, new NodeObserver() {}, _ -> {}, () -> {});

    private static Stream<LedgerRecord.Builder> streamInapplicableRecords() {
        UnknownFieldSet unknownChange = UnknownFieldSet.newBuilder()
                .addField(1000, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        return Stream.of(
                LedgerRecord.newBuilder().setUnknownFields(unknownChange),
                LedgerRecord.newBuilder().setRemoveTaskId("absent"),
                LedgerRecord.newBuilder()
                        .setPutReservation(Reservation.newBuilder().setCauseValue(99)),
                LedgerRecord.newBuilder()
                        .setPutTask(TaskRecord.newBuilder()
                                .setSpec(TaskSpec.newBuilder().setKindValue(99))),
                LedgerRecord.newBuilder().setPutWorker(WorkerRecord.newBuilder().setNode(Integer.MAX_VALUE)));
    }

    static Stream<ByteString> listInapplicableEntries() {
        return Stream.concat(
                Stream.of(TRUNCATED),
                streamInapplicableRecords()
                        .map(record -> LedgerBatch.newBuilder()
                                .addRecords(record)
                                .build()
                                .toByteString()));
    }

    static Stream<ByteString> listInapplicableSnapshots() {
        ByteString laterFormat = Ledger.EMPTY.toBuilder()
                .setFormatVersion(Ledger.FORMAT_VERSION + 1)
                .build()
                .toByteString();
        return Stream.concat(
                Stream.of(TRUNCATED, laterFormat),
                streamInapplicableRecords()
                        .map(record -> Ledger.EMPTY.toBuilder()
                                .addRecords(record)
                                .build()
                                .toByteString()));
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
        assertRejected(replica.decodeSnapshot(snapshot, 0)::run);

        assertUnusableUntilNextSnapshot();
    }

    @Test
    void followerAppliesABacklogInSlices() {
        for (int index = 0; index < 100; index++) {
            StoredOutcome.Builder outcome = StoredOutcome.newBuilder()
                    .setIdempotencyKey("key-" + index)
                    .setReply(ByteString.copyFrom(new byte[1000]));
            replica.applyEntry(
                    LedgerBatch.newBuilder()
                            .addRecords(LedgerRecord.newBuilder().setPutOutcome(outcome))
                            .build()
                            .toByteString(),
                    OptionalLong.of(0));
        }
        replica.applyEntry(TRUNCATED, OptionalLong.of(0));

        loop.advanceMillis(5);
        replica.applyEntry(ByteString.EMPTY, OptionalLong.of(0));
        loop.advanceMillis(15);

        assertUnusableUntilNextSnapshot();
    }

    private void assertUnusableUntilNextSnapshot() {
        assertRejected(() -> replica.applyEntry(ByteString.EMPTY, OptionalLong.of(0)));
        assertRejected(() -> replica.applyNewTerm(0));
        assertRejected(replica::takeSnapshot);

        replica.decodeSnapshot(ByteString.EMPTY, 0).run();
        replica.applyNewTerm(0);
        assertThat(replica.getLedger().getTerm()).isOne();
    }

    private static void assertRejected(ThrowingCallable call) {
        assertThatExceptionOfType(InapplicableDataException.class).isThrownBy(call);
    }
}
