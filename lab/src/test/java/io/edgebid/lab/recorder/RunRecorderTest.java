package io.edgebid.lab.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.DeviceClaim;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.EventQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the files while they are open, as after SIGKILL. */
class RunRecorderTest {
    private final EventQueue events = new EventQueue();
    private final EventLoop loop = new EventLoop() {
        @Override
        public long nanoTime() {
            return events.getNowNanos();
        }

        @Override
        public void execute(Runnable task) {
            events.schedule(0, task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            events.schedule(delayNanos, task);
        }
    };

    @TempDir
    private Path directory;

    @AutoClose
    private RecordFiles files;

    private RunRecorder recorder;

    @BeforeEach
    void createRecorder() throws IOException {
        files = new RecordFiles(directory, new NodeId("host", 2), 77);
        recorder = new RunRecorder("host", loop, new UnixClock(1_000_000)::toUnixMicros, files);
    }

    @Test
    void writesEachExecutionEventAtOnce() {
        Assignment assignment = Assignment.newBuilder()
                .setOrigin("home")
                .setSpec(TaskSpec.newBuilder().setId("t\n1"))
                .setMachine(5)
                .setFencingToken(9)
                .build();

        recorder.onExecutionStarted(assignment, 1_000);
        recorder.onStep(2_000);
        recorder.onExecutionStopped(assignment, StopReason.STOP_REASON_LEASE_EXPIRED, 3_000);

        assertThat(directory.resolve("executions/host.2.77.jsonl")).hasContent("""
                {"time_us":1001,"event":"start","task":"t\\n1","origin":"home","site":"host","machine":5,"fencing_token":9}
                {"time_us":1002,"event":"step"}
                {"time_us":1003,"event":"stop","task":"t\\n1","origin":"home","reason":"lease_expired"}
                """);
    }

    @Test
    void writesForwardingUplinkWithANullMachine() {
        recorder.onCapacityChanged(
                new CapacityChange(
                        4,
                        CapacityChange.Kind.COMMIT,
                        1L << 60,
                        "home",
                        "t",
                        null,
                        new Resources(0, 0, 6),
                        MoveCause.MOVE_CAUSE_OFFLOAD,
                        List.of(),
                        "detector",
                        0,
                        DeviceClaim.getDefaultInstance()),
                0);

        assertThat(directory.resolve("replicas/host/2.77.jsonl")).hasContent("""
                {"time_us":1000,"log_index":4,"event":"commit","id":"1152921504606846976","task":"t","origin":"home",\
                "machine":null,"accelerator_slots":0,"memory_mib":0,"uplink_mbps":6,"cause":"offload"}
                """);
    }

    @Test
    void writesMessageCountsWithin100Milliseconds() {
        recorder.onEnvelopeSent(false, 0);
        recorder.onEnvelopeSent(false, 0);
        recorder.onEnvelopeSent(true, 0);
        events.advanceTime(Timing.fromMillis(1000));
        recorder.onEnvelopeSent(true, loop.nanoTime());
        events.advanceTime(Timing.fromMillis(100));

        assertThat(directory.resolve("messages/host.2.77.jsonl")).hasContent("""
                {"time_us":1000,"negotiation_count":2,"background_count":1}
                {"time_us":1001000,"negotiation_count":0,"background_count":1}
                """);
    }

    @Test
    void convertsMonotonicTimeToUnixTime() {
        UnixClock clock = UnixClock.calibrate(System::nanoTime);

        long beforeMillis = System.currentTimeMillis();
        long convertedMillis = clock.toUnixMicros(System.nanoTime()) / 1000;

        assertThat(convertedMillis).isBetween(beforeMillis - 1, System.currentTimeMillis() + 1);
    }
}
