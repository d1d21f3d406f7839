package io.edgebid.core.worker;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.StopExecution;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.TakeCheckpoint;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class WorkerTest {
    static final long INCARNATION = 42;
    private static final LeaseId SITE_LEASE =
            LeaseId.newBuilder().setOrigin("b").setGenerationId(1).build();
    private static final Assignment ASSIGNMENT = Assignment.newBuilder()
            .setExecutionId(1)
            .setSpec(TaskSpec.newBuilder().setDurationMs(60_000))
            .build();

    static final ByteString LARGE_STATE = ByteString.copyFrom(new byte[Checkpoints.MAX_INLINE_BYTES + 1]);

    private final List<String> events = new ArrayList<>();
    private final List<ManualExecution> executions = new ArrayList<>();
    private final List<WorkerReport> reports = new ArrayList<>();
    private final ManualBlobStore blobs = new ManualBlobStore();
    private final Worker worker = new Worker(
            INCARNATION,
            (_, _, _, onEnded) -> new ManualExecution(onEnded),
            blobs,
            null,
            (_, onSaved) -> onSaved.run(),
            new EventRecorder(),
            reports::add);
    private boolean slowStops;
    private boolean loading;

    @Test
    void pausedWorkerStopsBeforeItWorksOrRenews() {
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        worker.handleCommand(createGrant(2, 2900).addStarts(ASSIGNMENT).build(), fromMillis(3000));
        worker.step(fromMillis(3001));

        assertThat(events).containsExactly("start", "STOP_REASON_LEASE_EXPIRED");
    }

    @Test
    void shorterSiteLeaseStopsTheTask() {
        worker.handleCommand(
                createGrant(1, 0)
                        .addStarts(ASSIGNMENT.toBuilder().setLease(SITE_LEASE))
                        .addSiteLeases(SiteLeaseDuration.newBuilder()
                                .setLease(SITE_LEASE)
                                .setDurationNanos(fromMillis(150)))
                        .build(),
                0);
        worker.step(fromMillis(100));
        worker.step(fromMillis(200));

        assertThat(events).containsExactly("start", "step", "STOP_REASON_LEASE_EXPIRED");
    }

    @Test
    void stopThatPrecedesItsStartPreventsIt() {
        worker.handleCommand(
                createGrant(1, 0)
                        .addStops(StopExecution.newBuilder().setExecutionId(1))
                        .build(),
                0);
        worker.handleCommand(createGrant(2, 0).addStarts(ASSIGNMENT).build(), 0);

        assertThat(events).isEmpty();
    }

    @Test
    void ignoresCommandsThatAreOutOfOrderOrForAnotherClock() {
        worker.handleCommand(createGrant(1, 1).addStarts(ASSIGNMENT).build(), 0);
        worker.handleCommand(createGrant(5, 0).setTerm(2).build(), 0);
        worker.handleCommand(createGrant(4, 0).setTerm(2).addStarts(ASSIGNMENT).build(), 0);
        worker.handleCommand(createGrant(9, 0).setTerm(1).addStarts(ASSIGNMENT).build(), 0);
        worker.handleCommand(
                createGrant(9, 0)
                        .setTerm(2)
                        .setIncarnation(7)
                        .addStarts(ASSIGNMENT)
                        .build(),
                0);

        assertThat(events).isEmpty();
    }

    @Test
    void runningTimeContinuesFromTheCheckpoint() {
        worker.handleCommand(
                createGrant(1, 0)
                        .addStarts(ASSIGNMENT.toBuilder()
                                .setCheckpoint(Checkpoint.newBuilder().setElapsedMs(59_850)))
                        .build(),
                0);
        worker.step(fromMillis(100));
        worker.step(fromMillis(200));

        assertThat(events).containsExactly("start", "step", "step", "STOP_REASON_COMPLETED");
    }

    @Test
    void slowStopIsAcknowledgedOnlyOnceTheExecutionHasEnded() {
        slowStops = true;
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        worker.handleCommand(
                createGrant(2, 0)
                        .addStops(StopExecution.newBuilder().setExecutionId(1))
                        .build(),
                0);
        worker.step(fromMillis(100));
        assertThat(reports.getLast().getExecutions(0).getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);

        executions.getFirst().end(150);

        assertThat(reports.getLast().getExecutions(0).getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_STOPPED);
        assertThat(events).containsExactly("start", "step", "STOP_REASON_SUSPENDED");
    }

    @Test
    void leaseThatEndsDuringSlowStopKillsTheExecution() {
        slowStops = true;
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        worker.shutDown(fromMillis(2900), 0, () -> {});
        executions.getFirst().end(3100);

        assertThat(events).containsExactly("start", "STOP_REASON_LEASE_EXPIRED");
    }

    @Test
    void startAfterAPauseStillWaitsForAKilledExecution() {
        slowStops = true;
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        worker.step(fromMillis(3100));

        worker.handleCommand(
                createGrant(2, 3100)
                        .addStarts(ASSIGNMENT.toBuilder().setExecutionId(2))
                        .build(),
                fromMillis(5500));

        assertThat(executions).hasSize(1);
    }

    @Test
    void killedExecutionIsNotReportedReadyBeforeItsExit() {
        slowStops = true;
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        worker.sendHeartbeat(fromMillis(100));
        ExecutionStatus ready = reports.getLast().getExecutions(0);
        assertThat(ready.getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);

        worker.step(fromMillis(12_000));

        ExecutionStatus killed = reports.getLast().getExecutions(0);
        assertThat(killed.getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_STARTED);
        assertThat(killed.getRevision()).isGreaterThan(ready.getRevision());
    }

    @Test
    void preparationWaitsForAKilledExecution() {
        slowStops = true;
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        worker.step(fromMillis(3100));
        Assignment.Builder preparation =
                ASSIGNMENT.toBuilder().clearExecutionId().setHoldId(5).setRevision(1);

        worker.handleCommand(
                createGrant(2, 3100)
                        .addPreparedHoldIds(5)
                        .addPreparations(preparation)
                        .build(),
                fromMillis(3200));
        assertThat(reports).allMatch(report -> report.getPreparationsCount() == 0);

        executions.getFirst().end(3300);
        worker.handleCommand(
                createGrant(3, 3100)
                        .addPreparedHoldIds(5)
                        .addPreparations(preparation)
                        .build(),
                fromMillis(3400));
        assertThat(reports.getLast().getPreparationsCount()).isOne();
    }

    @Test
    void shutdownReleasesTheLeaseWithTheLastCheckpoint() {
        slowStops = true;
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        worker.shutDown(0, 0, () -> events.add("released"));
        worker.handleCommand(
                createGrant(2, 0)
                        .addStarts(ASSIGNMENT.toBuilder().setExecutionId(2))
                        .build(),
                0);
        assertThat(reports).noneMatch(WorkerReport::getLeaseReleased);

        executions.getFirst().end(100);
        assertThat(reports.getLast().getLeaseReleased()).isTrue();
        assertThat(reports.getLast().getExecutionsList())
                .extracting(status -> status.getCheckpoint().getState().toStringUtf8())
                .containsExactly("", "state");

        worker.handleCommand(createGrant(3, 0).setReleaseAcknowledged(true).build(), fromMillis(110));
        assertThat(events).containsExactly("start", "STOP_REASON_SHUTDOWN", "released");
    }

    @Test
    void reportsEachChangeOfReadinessAtTheNextStepUnderAHigherRevision() {
        worker.step(0);
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        executions.getFirst().phase = ExecutionPhase.EXECUTION_PHASE_STARTED;
        worker.step(fromMillis(100));
        worker.step(fromMillis(200));
        executions.getFirst().phase = ExecutionPhase.EXECUTION_PHASE_READY;
        worker.step(fromMillis(300));
        executions.getFirst().end(350);

        assertThat(reports)
                .flatMap(WorkerReport::getExecutionsList)
                .allMatch(status -> status.getSlotsList().equals(List.of(2)))
                .extracting(ExecutionStatus::getRevision, ExecutionStatus::getPhase)
                .containsExactly(
                        tuple(0L, ExecutionPhase.EXECUTION_PHASE_READY),
                        tuple(1L, ExecutionPhase.EXECUTION_PHASE_STARTED),
                        tuple(2L, ExecutionPhase.EXECUTION_PHASE_READY),
                        tuple(3L, ExecutionPhase.EXECUTION_PHASE_FAILED));
    }

    @Test
    void statusChangeThatMeetsAHeartbeatKeepsThePeriodicCheckpoint() {
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        worker.step(fromMillis(500));
        executions.getFirst().phase = ExecutionPhase.EXECUTION_PHASE_STARTED;
        worker.step(fromMillis(1000));

        assertThat(reports.getLast().getExecutions(0).getCheckpoint().getState().toStringUtf8())
                .isEqualTo("state");
    }

    @ParameterizedTest
    @CsvSource({"1, 12", "9, 12", "20, 6", "80, 3"})
    void smallStatesAreTakenLessOftenAmongManyTasks(int taskCount, int expectedStateCount) {
        WorkerCommand.Builder starts = createGrant(1, 0);
        for (int id = 1; id <= taskCount; id++) {
            Assignment.Builder assignment = ASSIGNMENT.toBuilder().setExecutionId(id);
            assignment.getSpecBuilder().setId("task-" + id).setDurationMs(60_000);
            starts.addStarts(assignment);
        }
        worker.handleCommand(starts.build(), 0);

        for (int nowMs = 500; nowMs <= 12_000; nowMs += 500) {
            executions.getFirst().state = ByteString.copyFromUtf8("state at " + nowMs);
            worker.handleCommand(
                    starts.setSequenceNumber(nowMs)
                            .setLeaseStartNanos(fromMillis(nowMs))
                            .build(),
                    fromMillis(nowMs));
            worker.step(fromMillis(nowMs));
        }

        assertThat(reports.stream()
                        .flatMap(report -> report.getExecutionsList().stream())
                        .map(status -> status.getCheckpoint().getState().toStringUtf8())
                        .filter(state -> state.startsWith("state at"))
                        .distinct())
                .hasSize(expectedStateCount);
    }

    @Test
    void stopIsReportedOnceItsLargeStateIsWritten() {
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        executions.getFirst().state = LARGE_STATE;
        worker.shutDown(1, 0, () -> {});
        assertThat(reports).noneMatch(WorkerReport::getLeaseReleased);

        blobs.finishOperations(2);

        assertThat(reports.getLast().getLeaseReleased()).isTrue();
        assertThat(reports.getLast().getExecutions(0).getCheckpoint().getBlob()).isEqualTo(blobs.addState(LARGE_STATE));
        assertThat(worker.listBlobs()).containsExactly(blobs.addState(LARGE_STATE));
    }

    @ParameterizedTest
    @EnumSource(names = {"STOP_REASON_CANCELLED", "STOP_REASON_SUSPENDED", "STOP_REASON_SHUTDOWN"})
    void cancellationIsReportedWithoutWaitingForABlob(StopReason firstReason) {
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        executions.getFirst().state = LARGE_STATE;

        worker.handleCommand(createStop(2, firstReason), 1);
        worker.handleCommand(createStop(3, StopReason.STOP_REASON_CANCELLED), 2);

        ExecutionStatus status = reports.getLast().getExecutions(0);
        assertThat(status.getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_STOPPED);
        assertThat(status.getCheckpoint().hasBlob()).isFalse();
    }

    @Test
    void completionIsReportedWhileAPeriodicBlobIsBeingWritten() {
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        ManualExecution execution = executions.getFirst();
        execution.state = LARGE_STATE;
        worker.step(fromMillis(1000));

        execution.state = ByteString.copyFromUtf8("result");
        execution.phase = ExecutionPhase.EXECUTION_PHASE_COMPLETED;
        worker.step(fromMillis(1100));

        ExecutionStatus status = reports.getLast().getExecutions(0);
        assertThat(status.getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_COMPLETED);
        assertThat(status.getCheckpoint().getState()).isEqualTo(execution.state);
    }

    @Test
    void startWaitsForItsBlob() {
        worker.handleCommand(
                createGrant(1, 0).addStarts(createLargeAssignment()).build(), 0);
        assertThat(events).isEmpty();
        assertThat(reports).hasSize(1);

        blobs.finishOperations(1);

        assertThat(events).containsExactly("start");
    }

    @Test
    void startThatWaitedBeyondItsLeaseDoesNotRunUnderALaterOne() {
        worker.handleCommand(
                createGrant(1, 0).addStarts(createLargeAssignment()).build(), 0);
        worker.handleCommand(createGrant(2, 4000).build(), fromMillis(4000));

        blobs.finishOperations(fromMillis(4001));

        assertThat(events).isEmpty();
    }

    @Test
    void startThatWasStoppedAndForgottenWhileItWaitedDoesNotRun() {
        worker.handleCommand(
                createGrant(1, 0).addStarts(createLargeAssignment()).build(), 0);
        worker.handleCommand(
                createGrant(2, 0)
                        .addStops(StopExecution.newBuilder().setExecutionId(1))
                        .build(),
                1);
        worker.handleCommand(createGrant(3, 0).addForgetExecutionIds(1).build(), 2);

        blobs.finishOperations(3);

        assertThat(events).isEmpty();
    }

    @Test
    void checkpointRequestIsAnsweredOnceItsBlobIsWrittenAndItsRepetitionTakesNoNewState() {
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        executions.getFirst().state = LARGE_STATE;
        WorkerCommand request = WorkerCommand.newBuilder()
                .setTerm(1)
                .setIncarnation(INCARNATION)
                .addCheckpointRequests(
                        TakeCheckpoint.newBuilder().setExecutionId(1).setId(7))
                .build();

        worker.handleCommand(request, 1);
        assertThat(reports.getLast().getExecutions(0).getCheckpointRequestId()).isZero();
        executions.getFirst().state = LARGE_STATE.concat(LARGE_STATE);
        blobs.finishOperations(2);
        worker.handleCommand(request, 3);

        assertThat(reports.subList(reports.size() - 2, reports.size()))
                .flatMap(WorkerReport::getExecutionsList)
                .extracting(
                        ExecutionStatus::getCheckpointRequestId,
                        status -> status.getCheckpoint().getBlob())
                .containsOnly(tuple(7L, blobs.addState(LARGE_STATE)));
    }

    @Test
    void evacuationEndsWithTheFirstRenewalThatDoesNotContinueIt() {
        worker.handleCommand(createGrant(1, 0).addStarts(ASSIGNMENT).build(), 0);
        worker.shutDown(fromMillis(100), fromMillis(60_000), () -> {});
        // This one answers a report from before the shutdown.
        worker.handleCommand(createGrant(2, 50).build(), fromMillis(110));
        worker.handleCommand(createGrant(3, 100).setEvacuationContinues(true).build(), fromMillis(120));
        assertThat(events).containsExactly("start");

        worker.handleCommand(createGrant(4, 100).build(), fromMillis(130));

        assertThat(events).containsExactly("start", "STOP_REASON_SHUTDOWN");
    }

    @Test
    void stepInWhichAProcessBecomesReadyIsNotRunningTime() {
        loading = true;
        Assignment.Builder assignment = ASSIGNMENT.toBuilder();
        assignment.getSpecBuilder().setDurationMs(200);
        worker.handleCommand(createGrant(1, 0).addStarts(assignment).build(), 0);
        loading = false;
        executions.getFirst().onEnded.accept(fromMillis(90));

        worker.step(fromMillis(100));
        worker.step(fromMillis(200));
        assertThat(events).doesNotContain("STOP_REASON_COMPLETED");

        worker.step(fromMillis(300));
        assertThat(events).contains("STOP_REASON_COMPLETED");
    }

    private Assignment.Builder createLargeAssignment() {
        return ASSIGNMENT.toBuilder().setCheckpoint(Checkpoint.newBuilder().setBlob(blobs.addState(LARGE_STATE)));
    }

    private static WorkerCommand createStop(long sequenceNumber, StopReason reason) {
        return createGrant(sequenceNumber, 0)
                .addStops(StopExecution.newBuilder().setExecutionId(1).setReason(reason))
                .build();
    }

    static WorkerCommand.Builder createGrant(long sequenceNumber, int startMs) {
        return WorkerCommand.newBuilder()
                .setTerm(1)
                .setSequenceNumber(sequenceNumber)
                .setIncarnation(INCARNATION)
                .setLeaseStartNanos(fromMillis(startMs))
                .setWorkerLeaseNanos(Timing.WORKER_LEASE);
    }

    private class EventRecorder implements ExecutionListener {
        @Override
        public void onExecutionStarted(Assignment assignment, long nowNanos) {
            events.add("start");
        }

        @Override
        public void onStep(long nowNanos) {
            events.add("step");
        }

        @Override
        public void onExecutionStopped(Assignment assignment, StopReason reason, long nowNanos) {
            events.add(reason.name());
        }
    }

    private class ManualExecution implements TaskExecutor.Execution {
        final LongConsumer onEnded;
        ExecutionPhase phase = ExecutionPhase.EXECUTION_PHASE_READY;
        ByteString state = ByteString.copyFromUtf8("state");

        ManualExecution(LongConsumer onEnded) {
            this.onEnded = onEnded;
            executions.add(this);
        }

        @Override
        public void advance(long nowNanos, long expiryNanos) {}

        @Override
        public boolean isWorking() {
            return !loading;
        }

        @Override
        public TaskExecutor.Progress getProgress() {
            return new TaskExecutor.Progress(phase, List.of(2), state);
        }

        @Override
        public void stop() {
            if (!slowStops) {
                phase = ExecutionPhase.EXECUTION_PHASE_STOPPED;
            }
        }

        void end(int nowMs) {
            phase = ExecutionPhase.EXECUTION_PHASE_STOPPED;
            onEnded.accept(fromMillis(nowMs));
        }
    }
}
