package io.edgebid.node.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.node.platform.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Simulated chats on machines that prefill 1,000 tokens a second. Their model loads in 2.5 s. */
class DeclaredWorkTest implements StateListener {
    private static final DeclaredWork CHAT = new DeclaredWork(4_000, 120, 1_000);

    private final ManualEventLoop loop = new ManualEventLoop();
    private final SimulatedExecutor executor = new SimulatedExecutor(loop);
    private final List<String> events = new ArrayList<>();

    @BeforeEach
    void configureExecutor() {
        executor.setPrefillRate(0, 1_000);
        executor.setPrefillRate(1, 1_000);
        executor.setStateListener(this);
    }

    @Override
    public void onStateRestored(Assignment assignment, long version, boolean valid) {
        events.add("restored " + version + (valid ? "" : " invalid"));
    }

    @Override
    public void onFinalState(Assignment assignment, long version) {
        events.add("stopped " + version);
    }

    @Test
    void sharesTheRateOfAMachineEqually() {
        prepareTask("long", 0, new DeclaredWork(0, 0, 3_000));
        prepareTask("short", 0, new DeclaredWork(0, 0, 1_000));
        prepareTask("alone", 1, new DeclaredWork(0, 0, 1_000));
        loop.advanceMillis(5_000);
        prepareTask("late", 0, new DeclaredWork(0, 0, 100));
        loop.advanceMillis(5_000);

        assertThat(events).containsExactly("alone 3500", "short 4500", "late 5200", "long 6600");
    }

    @Test
    void givesTheShareOfACancelledPreparationToTheOthers() {
        prepareTask("kept", 0, new DeclaredWork(0, 0, 1_000));
        PreparedExecution cancelled = prepareTask("cancelled", 0, new DeclaredWork(0, 0, 1_000));
        loop.advanceMillis(3_500);
        cancelled.cancel();
        loop.advanceMillis(5_000);

        assertThat(events).containsExactly("kept 4000");
    }

    @Test
    void prefillsItsContextOnceItsStateArrivesAndThenOnlyTheChanges() {
        PreparedExecution prepared = prepareTask("chat", 0, CHAT);
        loop.advanceMillis(4_000);
        prepared.update(createState(50_000), loop.nanoTime());
        assertThat(prepared.isPrepared()).isFalse();
        loop.advanceMillis(2_000);
        // 240 of its 4,000 bytes have changed.
        prepared.start(createAssignment("chat", 0, CHAT, createState(52_000)), loop.nanoTime(), 0, recordTime("ready"));
        loop.advanceMillis(1_000);

        assertThat(events).containsExactly("chat 2500", "chat 5000", "restored 52000", "ready 6060");
    }

    @Test
    void countsOnlyWorkInTheVersionOfItsState() {
        Execution execution = executor.start(createAssignment("chat", 0, CHAT, createState(700)), 0, 0, _ -> {});
        loop.advanceMillis(4_499);
        execution.advance(loop.nanoTime(), 0);
        assertThat(execution.getProgress().state().size()).isZero();
        loop.advanceMillis(1);
        execution.advance(loop.nanoTime(), 0);
        assertThat(new StateImage("chat", CHAT)
                        .restoreCopy(execution.getProgress().state()))
                .hasValue(1_700);
        loop.advanceMillis(40);
        execution.advance(loop.nanoTime(), 0);
        execution.stop();

        assertThat(events).containsExactly("restored 700", "stopped 1740");
        assertThat(new StateImage("chat", CHAT)
                        .restoreCopy(execution.getProgress().state()))
                .hasValue(1_740);
    }

    @Test
    void reportsTheStateOfAnotherTaskAsInvalid() {
        executor.start(createAssignment("other", 0, CHAT, createState(700)), 0, 0, _ -> {});

        assertThat(events).containsExactly("restored 0 invalid");
    }

    @Test
    void failsATaskWhoseParametersAreOutOfRange() {
        TaskSpec.Builder spec =
                TaskSpec.newBuilder().setParameters("state_bytes=2000000000 changed_bytes_per_s=0 context_tokens=0");

        Execution execution =
                executor.start(Assignment.newBuilder().setSpec(spec).build(), 0, 0, _ -> {});

        assertThat(execution.getProgress().failure()).contains("state_bytes must be from 0 to 1073741824");
    }

    private PreparedExecution prepareTask(String id, int machine, DeclaredWork work) {
        return executor.prepare(createAssignment(id, machine, work, ByteString.EMPTY), loop.nanoTime(), recordTime(id));
    }

    private LongConsumer recordTime(String label) {
        return nanos -> events.add(label + " " + nanos / 1_000_000);
    }

    private static ByteString createState(long version) {
        return new StateImage("chat", CHAT).takeSnapshot(version, 0);
    }

    private static Assignment createAssignment(String id, int machine, DeclaredWork work, ByteString state) {
        return Assignment.newBuilder()
                .setSpec(TaskSpec.newBuilder()
                        .setId(id)
                        .setKind(TaskKind.TASK_KIND_CHAT)
                        .setModel("model")
                        .setParameters(work.toParameters()))
                .setMachine(machine)
                .setCheckpoint(Checkpoint.newBuilder().setState(state))
                .build();
    }
}
