package io.edgebid.core.worker;

import static io.edgebid.core.worker.WorkerTest.INCARNATION;
import static io.edgebid.core.worker.WorkerTest.LARGE_STATE;
import static io.edgebid.core.worker.WorkerTest.createGrant;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.PreparationStatus;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class WorkerPreparationTest {
    private static final long HOLD_ID = 5;
    private static final Assignment TASK = Assignment.newBuilder()
            .setHoldId(HOLD_ID)
            .setSpec(TaskSpec.newBuilder().setDurationMs(60_000))
            .build();

    private final List<String> calls = new ArrayList<>();
    private final List<WorkerReport> reports = new ArrayList<>();
    private final ManualBlobStore blobs = new ManualBlobStore();
    private final ManualExecutor executor = new ManualExecutor();
    private final Worker worker = new Worker(
            INCARNATION,
            executor,
            blobs,
            null,
            (_, onSaved) -> onSaved.run(),
            new ExecutionListener() {},
            reports::add);

    @Test
    void reportsEachRevisionAsSoonAsItIsPrepared() {
        sendPreparation(1, createRevision(10, "a"));
        assertStatus(10, 0);
        executor.finishWork();
        assertStatus(10, 10);

        sendPreparation(2, createRevision(12, "bb"));
        sendPreparation(3, createRevision(11, "old"));
        assertStatus(12, 10);
        executor.finishWork();

        assertStatus(12, 12);
        assertThat(calls).containsExactly("prepare 1", "update 2");
    }

    @Test
    void preparationThatItsOwnCommandNoLongerListsIsIgnored() {
        worker.handleCommand(
                createGrant(1, 0).addPreparations(createRevision(10, "a")).build(), 0);

        assertThat(calls).isEmpty();
    }

    @Test
    void preparationThatItsOwnCommandStartsIsIgnored() {
        worker.handleCommand(
                createGrant(1, 0)
                        .addPreparedHoldIds(HOLD_ID)
                        .addPreparations(createRevision(10, "a"))
                        .addStarts(TASK.toBuilder().setExecutionId(1))
                        .build(),
                0);

        assertThat(calls).containsExactly("start");
    }

    @Test
    void modelLoadsWhileTheBlobIsFetched() {
        sendPreparation(
                1,
                TASK.toBuilder()
                        .setRevision(10)
                        .setCheckpoint(Checkpoint.newBuilder().setBlob(blobs.addState(LARGE_STATE))));
        executor.finishWork();
        assertStatus(0, 0);

        blobs.finishOperations(0);

        assertStatus(10, 0);
        assertThat(calls).containsExactly("prepare 0", "update " + LARGE_STATE.size());
    }

    @Test
    void startOfAPreparedTaskIsReportedOnceWithItsReadiness() {
        sendPreparation(1, createRevision(10, "a"));
        executor.finishWork();
        reports.clear();

        worker.handleCommand(
                createGrant(2, 0)
                        .addPreparedHoldIds(HOLD_ID)
                        .addStarts(TASK.toBuilder().setExecutionId(1))
                        .build(),
                0);
        executor.finishWork();

        assertThat(calls).containsExactly("prepare 1", "continue");
        assertThat(reports)
                .flatMap(WorkerReport::getExecutionsList)
                .extracting(ExecutionStatus::getPhase)
                .containsExactly(ExecutionPhase.EXECUTION_PHASE_READY);
    }

    @Test
    void preparationThatIsNoLongerListedIsCancelledBeforeAnyStart() {
        sendPreparation(1, createRevision(10, "a"));

        worker.handleCommand(
                createGrant(2, 0)
                        .addStarts(TASK.toBuilder().setHoldId(6).setExecutionId(1))
                        .build(),
                0);

        assertThat(calls).containsExactly("prepare 1", "cancel", "start");
    }

    @Test
    void startOnAnotherMachineOfTheNodeCancelsThePreparation() {
        sendPreparation(1, createRevision(10, "a"));

        worker.handleCommand(
                createGrant(2, 0)
                        .addPreparedHoldIds(HOLD_ID)
                        .addStarts(TASK.toBuilder().setMachine(1).setExecutionId(1))
                        .build(),
                0);

        assertThat(calls).containsExactly("prepare 1", "cancel", "start");
    }

    @Test
    void endOfTheLeaseCancelsThePreparation() {
        sendPreparation(1, createRevision(10, "a"));
        worker.step(Timing.WORKER_LEASE - 1);
        assertThat(calls).containsExactly("prepare 1");

        worker.step(Timing.WORKER_LEASE);

        assertThat(calls).containsExactly("prepare 1", "cancel");
    }

    @Test
    void failedPreparationIsCancelledOnceAndAStartDoesNotUseIt() {
        sendPreparation(1, createRevision(10, "a"));
        executor.failure = "out of memory";
        executor.finishWork();
        assertThat(getStatus().getFailure()).isEqualTo("out of memory");
        assertStatus(10, 0);

        worker.handleCommand(
                createGrant(2, 0)
                        .addPreparedHoldIds(HOLD_ID)
                        .addStarts(TASK.toBuilder().setExecutionId(1))
                        .build(),
                0);

        assertThat(calls).containsExactly("prepare 1", "cancel", "start");
    }

    @Test
    void oneTaskCommandIsPreparedWithoutBeingLaunched() {
        executor.preparable = false;

        sendPreparation(1, createRevision(10, "a"));

        assertStatus(10, 10);
        assertThat(getStatus().getCatchUpRequired()).isFalse();
        assertThat(calls).isEmpty();
    }

    private void sendPreparation(long sequenceNumber, Assignment.Builder assignment) {
        worker.handleCommand(
                createGrant(sequenceNumber, 0)
                        .addPreparedHoldIds(HOLD_ID)
                        .addPreparations(assignment)
                        .build(),
                0);
    }

    private static Assignment.Builder createRevision(long revision, String state) {
        return TASK.toBuilder()
                .setRevision(revision)
                .setCheckpoint(Checkpoint.newBuilder().setState(ByteString.copyFromUtf8(state)));
    }

    private PreparationStatus getStatus() {
        return reports.getLast().getPreparations(0).getStatus();
    }

    private void assertStatus(long expectedAcceptedRevision, long expectedPreparedRevision) {
        assertThat(getStatus())
                .extracting(PreparationStatus::getAcceptedRevision, PreparationStatus::getPreparedRevision)
                .containsExactly(expectedAcceptedRevision, expectedPreparedRevision);
    }

    /** Has one task, which after each call is busy until {@link #finishWork}. */
    private final class ManualExecutor implements TaskExecutor {
        boolean preparable = true;
        String failure = "";
        private boolean busy;
        private LongConsumer listener = _ -> {};

        void finishWork() {
            busy = false;
            listener.accept(0);
        }

        @Override
        public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
            recordCall("start", onChanged);
            return new ManualExecution();
        }

        @Override
        public PreparedExecution prepare(Assignment assignment, long nowNanos, LongConsumer onChanged) {
            if (!preparable) {
                return null;
            }
            recordCall("prepare " + assignment.getCheckpoint().getState().size(), onChanged);
            return new ManualPreparation();
        }

        private void recordCall(String call, LongConsumer onChanged) {
            calls.add(call);
            busy = true;
            listener = onChanged;
        }

        private final class ManualPreparation implements PreparedExecution {
            @Override
            public void update(ByteString state, long nowNanos) {
                recordCall("update " + state.size(), listener);
            }

            @Override
            public boolean isPrepared() {
                return !busy;
            }

            @Override
            public String getFailure() {
                return failure;
            }

            @Override
            public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
                recordCall("continue", onChanged);
                return new ManualExecution();
            }

            @Override
            public void cancel() {
                calls.add("cancel");
            }
        }

        private final class ManualExecution implements Execution {
            @Override
            public void advance(long nowNanos, long expiryNanos) {}

            @Override
            public Progress getProgress() {
                return new Progress(
                        busy ? ExecutionPhase.EXECUTION_PHASE_STARTED : ExecutionPhase.EXECUTION_PHASE_READY,
                        List.of(),
                        ByteString.EMPTY);
            }

            @Override
            public void stop() {}
        }
    }
}
