package io.edgebid.node.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreparedCommandTest extends ModelServerFixture {
    private static final long LEASE = Timing.fromMillis(60_000);

    @ParameterizedTest
    @CsvSource({"none, 1", "{fencing_token}, 0"})
    void commandRunsOnlyAtItsStartAndInItsSandboxUnlessThatNeedsTheToken(String argument, long expectedReuseCount)
            throws Exception {
        otherModel.put(
                "command",
                ProcessWorker.createShellCommand(
                        "read -r line; echo " + argument + " $line >>started; echo edgebid:ready; exec sleep 600"));
        startWorker();
        Assignment.Builder assignment = ProcessWorker.createAssignment("other", "", 3_600_000);
        PreparedExecution prepared = prepareCommand(assignment);
        List<ProcessHandle> waiting = listWaitingCommands();
        assertThat(waiting).hasSize(1);
        assertThat(getFile("started")).doesNotExist();

        assignment.setFencingToken(20_001).getCheckpointBuilder().setState(ByteString.copyFromUtf8("final"));
        TaskExecutor.Execution execution = worker.callExecutor(
                (_, nowNanos) -> prepared.start(assignment.build(), nowNanos, nowNanos + LEASE, _ -> {}));
        worker.waitUntil(() ->
                worker.callExecutor((_, _) -> execution.getProgress().phase() == ExecutionPhase.EXECUTION_PHASE_READY));

        assertThat(readLines("started"))
                .singleElement()
                .asString()
                .startsWith(argument.replace("{fencing_token}", "20001"))
                .contains("\"fencing_token\":20001", "\"checkpoint\":\"final\"");
        worker.waitUntil(() -> waiting.stream().filter(ProcessHandle::isAlive).count() == expectedReuseCount);
    }

    @Test
    void cancellationEndsTheSandboxAndFreesItsSlot() throws Exception {
        otherModel.put(
                "command", ProcessWorker.createShellCommand("echo >>started; echo edgebid:ready; exec sleep 600"));
        startWorker();
        Assignment.Builder assignment =
                ProcessWorker.createAssignment("other", "", 3_600_000).setMachineSlotCount(1);
        assignment.getSpecBuilder().setAcceleratorSlots(1);
        PreparedExecution prepared = prepareCommand(assignment);

        worker.runOnLoop((_, _) -> prepared.cancel());

        worker.waitUntil(() -> listWaitingCommands().isEmpty());
        assertThat(worker.startTask(assignment).waitUntilReady().getSlotsList()).containsExactly(0);
        assertThat(readLines("started")).hasSize(1);
    }

    private PreparedExecution prepareCommand(Assignment.Builder assignment) throws InterruptedException {
        PreparedExecution prepared = prepareTask(assignment);
        worker.waitUntil(() -> worker.callExecutor((_, _) -> prepared.isPrepared()));
        return prepared;
    }

    private static List<ProcessHandle> listWaitingCommands() {
        return ProcessHandle.current()
                .descendants()
                .filter(process -> process.info().commandLine().orElse("").contains(">>started"))
                .toList();
    }
}
