package io.edgebid.node.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.node.executor.FaultInjector.Fault;
import io.edgebid.node.platform.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SimulatedExecutorTest {
    private static final long SECOND = 1_000_000_000;
    private static final long CAMERA_LOAD_NANOS = 2 * SECOND;
    private static final long CHAT_LOAD_NANOS = 25 * SECOND;
    private static final long PREFILL_NANOS_PER_TOKEN = 166_667;
    private static final TaskSpec CAMERA = createSpec(TaskKind.TASK_KIND_CAMERA, 6_144);
    private static final TaskSpec CHAT = createSpec(TaskKind.TASK_KIND_CHAT, 24_576);

    private final ManualEventLoop loop = new ManualEventLoop();
    private final SimulatedExecutor executor = new SimulatedExecutor(loop);

    @Test
    void producesNothingUntilTheModelHasLoaded() {
        Execution execution = startExecution(CAMERA, 0, ByteString.EMPTY, 0);
        execution.advance(CAMERA_LOAD_NANOS - 1, Long.MAX_VALUE);
        assertThat(execution.getProgress().phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_STARTED);
        execution.advance(CAMERA_LOAD_NANOS, Long.MAX_VALUE);
        assertThat(execution.getProgress().phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);
        assertThat(readResultCount(stopExecution(execution))).isZero();
    }

    @Test
    void sharesModelOnOneMachineUntilItIsUnloaded() {
        Execution first = startExecution(CHAT, 0, ByteString.EMPTY, 0);
        Execution second = startExecution(CHAT, 0, ByteString.EMPTY, CHAT_LOAD_NANOS);
        assertThat(second.getProgress().phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);
        assertThat(startExecution(CHAT, 1, ByteString.EMPTY, CHAT_LOAD_NANOS)
                        .getProgress()
                        .phase())
                .isEqualTo(ExecutionPhase.EXECUTION_PHASE_STARTED);

        ModelStore.Key key = new ModelStore.Key(0, "", CHAT.getModel());
        first.stop();
        executor.getModelStore().unloadModel(key, CHAT_LOAD_NANOS);
        second.stop();
        assertThat(executor.getModelStore().listEntries())
                .extracting(ModelStore.Entry::key)
                .contains(key);
        executor.getModelStore().unloadModel(key, CHAT_LOAD_NANOS);
        assertThat(startExecution(CHAT, 0, ByteString.EMPTY, CHAT_LOAD_NANOS)
                        .getProgress()
                        .phase())
                .isEqualTo(ExecutionPhase.EXECUTION_PHASE_STARTED);
    }

    @Test
    void continuesCameraFromItsFrameCount() {
        ByteString checkpoint = runExecution(CAMERA, ByteString.EMPTY, CAMERA_LOAD_NANOS + 10 * SECOND);
        assertThat(readResultCount(checkpoint)).isEqualTo(300);
        assertThat(readResultCount(runExecution(CAMERA, checkpoint, CAMERA_LOAD_NANOS + SECOND)))
                .isEqualTo(330);
    }

    @Test
    void prefillsTranscriptBeforeMovedChatDecodesAgain() {
        // The prompt takes 170 ms, then each token takes 20 ms.
        ByteString checkpoint = runExecution(CHAT, ByteString.EMPTY, CHAT_LOAD_NANOS + SECOND);
        assertThat(readResultCount(checkpoint)).isEqualTo(41);

        // The transcript of 1,061 tokens takes 177 ms.
        assertThat(runExecution(CHAT, checkpoint, CHAT_LOAD_NANOS + 190_000_000))
                .isEqualTo(checkpoint);
        assertThat(readResultCount(runExecution(CHAT, checkpoint, CHAT_LOAD_NANOS + 200_000_000)))
                .isEqualTo(42);
    }

    @Test
    void chatIsReadyAndSaysSoOnceItsTranscriptIsPrefilled() {
        List<Long> changeTimes = new ArrayList<>();
        Execution execution =
                executor.start(createAssignment(CHAT, 0, createChatState(41)), 0, Long.MAX_VALUE, changeTimes::add);
        long readyNanos = CHAT_LOAD_NANOS + 1_061 * PREFILL_NANOS_PER_TOKEN;

        loop.advanceMillis(30_000);
        assertThat(changeTimes).containsExactly(readyNanos);
        execution.advance(readyNanos - 1, Long.MAX_VALUE);
        assertThat(execution.getProgress().phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_STARTED);
        assertThat(execution.isWorking()).isFalse();
        execution.advance(readyNanos, Long.MAX_VALUE);
        assertThat(execution.isWorking()).isTrue();
        assertThat(execution.getProgress().phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);
    }

    @Test
    void preparedChatPrefillsOnlyWhatIsNew() {
        List<Long> changeTimes = new ArrayList<>();
        PreparedExecution prepared =
                executor.prepare(createAssignment(CHAT, 0, createChatState(41)), 0, changeTimes::add);
        loop.advanceMillis(25_100);
        assertThat(prepared.isPrepared()).isFalse();
        loop.advanceMillis(900);
        assertThat(prepared.isPrepared()).isTrue();

        // The second turn has begun, with its prompt of 1,020 tokens.
        prepared.update(createChatState(130), 26 * SECOND);
        assertThat(prepared.isPrepared()).isFalse();
        loop.advanceMillis(1000);
        prepared.start(createAssignment(CHAT, 0, createChatState(135)), 27 * SECOND, Long.MAX_VALUE, changeTimes::add);
        loop.advanceMillis(1000);

        assertThat(changeTimes)
                .containsExactly(
                        CHAT_LOAD_NANOS + 1_061 * PREFILL_NANOS_PER_TOKEN,
                        26 * SECOND + (1_020 + 89) * PREFILL_NANOS_PER_TOKEN,
                        27 * SECOND + 5 * PREFILL_NANOS_PER_TOKEN);
    }

    @Test
    void preparationHasItsSlotUntilItIsCancelled() {
        Assignment assignment = Assignment.newBuilder()
                .setSpec(CAMERA.toBuilder().setAcceleratorSlots(1))
                .setMachineSlotCount(1)
                .build();
        PreparedExecution first = executor.prepare(assignment, 0, _ -> {});
        assertThat(executor.prepare(assignment, 0, _ -> {}).getFailure()).contains("0 are free");

        first.cancel();

        assertThat(executor.prepare(assignment, 0, _ -> {}).getFailure()).isEmpty();
    }

    @Test
    void startsFromTheBeginningOnUnknownCheckpointVersion() {
        ByteString unknown = ByteString.copyFrom(new byte[] {2, 0, 0, 0, 0, 0, 0, 0, 99});
        assertThat(readResultCount(runExecution(CAMERA, unknown, CAMERA_LOAD_NANOS + SECOND)))
                .isEqualTo(30);
    }

    @Test
    void preservesCheckpointWhenStoppedAtOnce() {
        Random random = new Random(1);
        for (int trial = 0; trial < 1_000; trial++) {
            TaskSpec spec = createSpec(TaskKind.forNumber(random.nextInt(2)), random.nextInt(1 << random.nextInt(31)));
            ByteString checkpoint =
                    runExecution(spec, ByteString.EMPTY, random.nextLong(600 * SECOND, SECOND * SECOND));
            assertThat(readResultCount(checkpoint)).isPositive();
            assertThat(runExecution(spec, checkpoint, 0)).isEqualTo(checkpoint);
        }
    }

    @Test
    void assignsExcludedSlotsLastAndInjectsFaultsBySlot() {
        SimulatedExecutor faulty = new SimulatedExecutor(
                loop,
                (_, slots) -> slots.contains(1) ? new Fault(3 * SECOND, 4 * SECOND) : Fault.NONE,
                SimulatedStates.Sizer.FINAL_ONLY);
        Assignment assignment = Assignment.newBuilder()
                .setSpec(CAMERA.toBuilder().setAcceleratorSlots(1))
                .setMachineSlotCount(3)
                .addExcludedSlots(0)
                .build();
        Supplier<Execution> starter = () -> faulty.start(assignment, 0, Long.MAX_VALUE, _ -> {});
        Execution first = starter.get();
        assertThat(starter.get().getProgress().slots()).containsExactly(2);
        assertThat(starter.get().getProgress().slots()).containsExactly(0);

        first.advance(2 * SECOND, Long.MAX_VALUE);
        assertThat(first.getProgress().phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);
        first.advance(3 * SECOND, Long.MAX_VALUE);
        assertThat(first.getProgress().phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_STARTED);
        assertThat(first.getProgress().notReadyReason()).isNotEmpty();
        first.advance(4 * SECOND, Long.MAX_VALUE);
        assertThat(first.getProgress().failure()).isNotEmpty();
        assertThat(first.getProgress().slots()).containsExactly(1);
        assertThat(starter.get().getProgress().slots()).containsExactly(1);
    }

    private ByteString runExecution(TaskSpec spec, ByteString state, long durationNanos) {
        Execution execution = startExecution(spec, 0, state, 0);
        execution.advance(durationNanos, Long.MAX_VALUE);
        return stopExecution(execution);
    }

    private Execution startExecution(TaskSpec spec, int machine, ByteString state, long nowNanos) {
        return executor.start(createAssignment(spec, machine, state), nowNanos, Long.MAX_VALUE, _ -> {});
    }

    private static Assignment createAssignment(TaskSpec spec, int machine, ByteString state) {
        return Assignment.newBuilder()
                .setSpec(spec)
                .setMachine(machine)
                .setCheckpoint(Checkpoint.newBuilder().setState(state))
                .build();
    }

    private static ByteString createChatState(long resultCount) {
        return SimulatedStates.createState(CHAT, resultCount, 0);
    }

    private static ByteString stopExecution(Execution execution) {
        execution.stop();
        return execution.getProgress().state();
    }

    private static TaskSpec createSpec(TaskKind kind, int memoryMib) {
        return TaskSpec.newBuilder()
                .setKind(kind)
                .setModel("any name")
                .setMemoryMib(memoryMib)
                .build();
    }

    private static long readResultCount(ByteString checkpoint) {
        return checkpoint.asReadOnlyByteBuffer().getLong(1);
    }
}
