package io.edgebid.core.worker;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.StopExecution;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerCommand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerTest {
    private static final long INCARNATION = 42;
    private static final LeaseId SITE_LEASE =
            LeaseId.newBuilder().setOrigin("b").setGenerationId(1).build();
    private static final Assignment ASSIGNMENT = Assignment.newBuilder()
            .setExecutionId(1)
            .setSpec(TaskSpec.newBuilder().setDurationMs(60_000))
            .build();

    private final List<String> events = new ArrayList<>();
    private final Worker worker = new Worker(INCARNATION, (_, _) -> new IdleExecution(), new EventRecorder(), _ -> {});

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
    void ignoresCommandsThatAreOutOfOrderOrForAnotherIncarnation() {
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

    private static WorkerCommand.Builder createGrant(long sequenceNumber, int startMs) {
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

    private static class IdleExecution implements TaskExecutor.Execution {
        @Override
        public void advance(long nowNanos) {}

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public ByteString stop() {
            return ByteString.EMPTY;
        }
    }
}
