package io.edgebid.node.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.LedgerBatch;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerRecord;
import io.edgebid.node.platform.ManualEventLoop;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.replication.InapplicableDataException;
import io.edgebid.node.transport.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LedgerReplicaTest {
    private static final ByteString TRUNCATED = ByteString.fromHex("0a6401");
    private static final Site SITE = new Site("harbor", "", 100, List.of(new Machine(0, 1, 1)));

    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<Long> reportedIndexes = new ArrayList<>();
    private final NodeObserver observer = new NodeObserver() {
        @Override
        public void onCapacityChanged(CapacityChange change, long nowNanos) {
            reportedIndexes.add(change.index());
        }
    };
    private final LedgerReplica replica = new LedgerReplica(SITE, loop, observer, _ -> {}, () -> {});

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
    void appliesAFullBatchInTheBackgroundWithoutWaitingForItsTimer() {
        replica.applyEntry(encodeRecords(createHold(1), createOutcome(WorkLimits.CHUNK_BYTES)), OptionalLong.of(0));
        assertThat(reportedIndexes).isEmpty();

        loop.advanceMillis(0);

        assertThat(reportedIndexes).containsExactly(1L);
    }

    @Test
    void boundsItsBacklogWhileTheBackgroundThreadDoesNotRun() {
        for (int holdId = 1; holdId <= 100; holdId++) {
            replica.applyEntry(
                    encodeRecords(createHold(holdId), createOutcome(WorkLimits.CHUNK_BYTES)), OptionalLong.of(0));
            assertThat(reportedIndexes).hasSizeGreaterThan(holdId - 8);
        }
    }

    @Test
    void reportsALeadersOwnChangesOnceAndAtTheirCommit() {
        LeaderContext context = new LeaderContext(
                new NodeId(SITE.id(), 0), new Directory(List.of(SITE)), replica.getLedger(), new Random(1), 0);
        context.write(createHold(1));
        ByteString entry = replica.encodeBatch(
                requireNonNull(context.takeOutput()).getEntries().getFirst());
        assertThat(reportedIndexes).isEmpty();

        replica.applyEntry(entry, OptionalLong.of(0));
        assertThat(reportedIndexes).containsExactly(1L);

        replica.onLeadershipLost();
        replica.applyEntry(encodeRecords(createHold(2)), OptionalLong.of(0));
        assertThat(replica.getLedger().getReservations().getHoldCount()).isEqualTo(2);
        assertThat(reportedIndexes).containsExactly(1L, 2L);
    }

    @Test
    void statesARaisedFormatAtOnce() {
        replica.applyEntry(
                encodeRecords(LedgerRecord.newBuilder().setPutFormatVersion(Ledger.FORMAT_VERSION)),
                OptionalLong.of(0));

        assertThat(replica.getStateFormatVersion()).isEqualTo(Ledger.FORMAT_VERSION);
    }

    @Test
    void appliesEveryEntryOnceAndInOrderWhileTwoThreadsTakeTurns() {
        int holdCount = 2000;
        try (NettyEventLoop realLoop = new NettyEventLoop(Throwable::printStackTrace)) {
            LedgerReplica shared = new LedgerReplica(SITE, realLoop, observer, _ -> {}, () -> {});
            List<Long> holdIds = CompletableFuture.supplyAsync(() -> applyHolds(shared, holdCount), realLoop::execute)
                    .join();

            assertThat(holdIds)
                    .isEqualTo(LongStream.rangeClosed(1, holdCount).boxed().toList())
                    .isEqualTo(reportedIndexes);
        }
    }

    /** Returns the ids in the ledger, which it also reads while the background thread has work. */
    private static List<Long> applyHolds(LedgerReplica target, int holdCount) {
        for (int holdId = 1; holdId <= holdCount; holdId++) {
            target.applyEntry(encodeRecords(createHold(holdId), createOutcome(4000)), OptionalLong.of(0));
            if (holdId % 50 == 0) {
                assertThat(target.getLedger().getReservations().getHoldCount()).isEqualTo(holdId);
            }
        }
        return target.getLedger().getReservations().listHolds().stream()
                .map(Reservation::getHoldId)
                .toList();
    }

    private static LedgerRecord.Builder createHold(long holdId) {
        return LedgerRecord.newBuilder()
                .setPutReservation(Reservation.newBuilder()
                        .setId(holdId)
                        .setHoldId(holdId)
                        .setAttemptId(holdId)
                        .setOrigin(SITE.id())
                        .setState(ReservationState.RESERVATION_STATE_HELD));
    }

    private static LedgerRecord.Builder createOutcome(int replyBytes) {
        return LedgerRecord.newBuilder()
                .setPutOutcome(StoredOutcome.newBuilder()
                        .setIdempotencyKey("key")
                        .setReply(ByteString.copyFrom(new byte[replyBytes])));
    }

    private static ByteString encodeRecords(LedgerRecord.Builder... records) {
        LedgerBatch.Builder batch = LedgerBatch.newBuilder();
        Stream.of(records).forEach(batch::addRecords);
        return batch.build().toByteString();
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
