package io.edgebid.node.executor;

import static io.edgebid.core.worker.ModelStore.State.LOADED;
import static io.edgebid.core.worker.ModelStore.State.LOADING;
import static io.edgebid.core.worker.ModelStore.State.UNLOADED;
import static io.edgebid.core.worker.ModelStore.State.UNLOADING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.DeviceSlots;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.executor.health.HealthMonitor;
import io.edgebid.node.executor.health.PortHealth;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ModelServerTest extends ModelServerFixture {
    private static final long LEASE = Timing.fromMillis(600_000);

    @Test
    void runsTasksInOneServerThatOutlivesThem() throws Exception {
        startWorker();
        ProcessWorker.Task first = worker.startTask(createAssignment("", "é").setFencingToken(7));
        ProcessWorker.Task second = startReadyTask("");
        assertThat(first.waitUntilReady().getEndpoint())
                .isNotEqualTo(second.waitUntilReady().getEndpoint());

        first.stop();
        assertThat(first.waitForOutput()).isEqualTo("é+last");
        second.stop();
        second.waitUntilEnded();
        assertThat(startTask("complete").waitUntilEnded().getPhase())
                .isEqualTo(ExecutionPhase.EXECUTION_PHASE_COMPLETED);

        assertThat(readLines("launches")).hasSize(1);
        assertThat(readLines("instructions").getFirst()).matches("""
                        \\{"op":"start","id":"1","task":"task-1","origin":"","model":"served","parameters":"",\
                        "fencing_token":7,"slots":\\[],"host":"127.0.0.1","port":\\d+,"checkpoint":"é"}""");
        assertThat(listEntries())
                .singleElement()
                .returns(LOADED, ModelStore.Entry::state)
                .returns(0, ModelStore.Entry::userCount);
        assertThat(worker.waitForReport(_ -> true).getModelServersList())
                .containsExactly(ModelServerLimits.newBuilder()
                        .setModel(MODEL)
                        .setMaxTasks(3)
                        .setWeightsMib(512)
                        .build());
    }

    @Test
    void privateDirectoriesOfAServerWithoutWeightsHoldItsTasksMemory() throws Exception {
        model.put("server", Map.of("max_tasks", 3, "weights_mib", 0));
        model.put(
                "command",
                ProcessWorker.createShellCommand(
                        "head -c 100M /dev/zero > /dev/shm/data; wc -c < /dev/shm/data > size; exec python3 server.py"));
        startWorker();
        Assignment.Builder assignment = createAssignment("", "");
        assignment.getSpecBuilder().setMemoryMib(128);

        worker.startTask(assignment).waitUntilReady();

        assertThat(readLines("size")).containsExactly(Integer.toString(100 << 20));
    }

    @Test
    void runsTheServerOfTheManual() throws Exception {
        String manual = Files.readString(Path.of("../docs/model-servers.md"));
        Files.writeString(getFile("server.py"), manual.replaceFirst("(?s).*```python\n(.*?)```.*", "$1"));
        model.put("heartbeat_timeout_s", 1);
        startWorker();
        PreparedExecution prepared = prepareTask(createAssignment("", "3"));
        worker.waitUntil(prepared::isPrepared);
        worker.runOnLoop((_, _) -> prepared.cancel());

        ProcessWorker.Task task = worker.startTask(createAssignment("", "40"));
        // Its reports keep it alive past heartbeat_timeout_s.
        task.waitForStatus(status -> status.getCheckpoint().getElapsedMs() > 1200);
        task.stop();

        assertThat(Integer.parseInt(task.waitForOutput())).isGreaterThan(40);
        assertThat(task.waitUntilEnded().getFailure()).isEmpty();
        assertThat(worker.listModelStates()).containsExactly(LOADING, LOADED);
    }

    @Test
    void startsAServerForEachDeviceAndLimitsItsTasks() throws Exception {
        model.put("server", Map.of("max_tasks", 1, "weights_mib", 0));
        startWorker();
        worker.startTask(createAssignmentOn("MIG-a")).waitUntilReady();
        worker.startTask(createAssignmentOn("MIG-b")).waitUntilReady();

        assertThat(worker.startTask(createAssignmentOn("MIG-a"))
                        .waitUntilEnded()
                        .getFailure())
                .isEqualTo("the task could not start: its model server already has max_tasks, 1");
        assertThat(readLines("launches")).containsExactly("MIG-a", "MIG-b");
    }

    @Test
    void preparesWithoutATokenAndSendsOnlyTheNewestOfTheWaitingStates() throws Exception {
        startWorker();
        PreparedExecution prepared = prepareTask(createAssignment("slow-prepare", "a"));
        worker.waitUntil(() -> !listOperations().isEmpty());
        worker.runOnLoop((_, nowNanos) ->
                List.of("b", "c").forEach(state -> prepared.update(ByteString.copyFromUtf8(state), nowNanos)));
        Files.createFile(getFile("prepare-a"));
        worker.waitUntil(() -> listOperations().size() == 2);
        assertThat(prepared.isPrepared()).isFalse();
        Files.createFile(getFile("prepare-c"));
        worker.waitUntil(prepared::isPrepared);

        startAndWaitUntilReady(prepared, createAssignment("slow-prepare", "d").setFencingToken(9));

        assertThat(listOperations()).containsExactly("prepare", "prepare", "start");
        List<String> instructions = readLines("instructions");
        assertThat(instructions.get(1)).contains("\"checkpoint\":\"c\"").doesNotContain("fencing_token");
        assertThat(instructions.get(2)).contains("\"id\":\"1\"", "\"checkpoint\":\"d\"", "\"fencing_token\":9");
    }

    @ParameterizedTest
    @CsvSource({"stateful, a+current", "stateless, ''"})
    void takesACheckpointOnRequest(String parameters, String expectedState) throws Exception {
        startWorker();
        Assignment.Builder assignment = createAssignment(parameters, "a");
        Execution execution = startAndWaitUntilReady(prepareTask(assignment), assignment);

        CompletableFuture<ByteString> state = new CompletableFuture<>();
        worker.runOnLoop((_, nowNanos) -> execution.requestCheckpoint(
                nowNanos, _ -> state.complete(execution.getProgress().state())));

        assertThat(state.get(20, TimeUnit.SECONDS).toStringUtf8()).isEqualTo(expectedState);
        assertThat(execution.getProgress().checkpointError()).isEmpty();
    }

    @Test
    void startHasASecretThatWasRotatedDuringThePreparation() throws Exception {
        Path secret = Files.createDirectory(directory.resolve("cameras")).resolve("gate");
        SecretFiles.writeSecret(secret, "first");
        model.put("secret_directory", "cameras");
        startWorker();
        Assignment.Builder assignment = createAssignment("{secret:gate}", "");
        PreparedExecution prepared = prepareTask(assignment);
        worker.waitUntil(prepared::isPrepared);
        SecretFiles.writeSecret(secret, "second");

        startAndWaitUntilReady(prepared, assignment);

        assertThat(readLines("instructions").getLast()).contains("\"parameters\":\"second\"");
    }

    @Test
    void loadsNoOneTaskCommand() throws Exception {
        startWorker();

        assertThat(estimateCost("single")).isNull();
        assertThat(estimateCost("unknown")).isNull();
    }

    @Test
    void loadsWithoutATaskAndMeasuresTheLoadTime() throws Exception {
        model.put("server", Map.of("max_tasks", 1, "weights_mib", 512, "load_time_s", 90));
        startWorker();
        assertThat(estimateCost(MODEL)).isEqualTo(new ModelStore.Cost(512, Timing.fromMillis(90_000)));

        loadModel();
        waitForState(LOADED);
        assertThat(estimateCost(MODEL).loadNanos()).isBetween(1L, Timing.fromMillis(30_000));

        startReadyTask("");
        unloadModel();
        assertThat(worker.listModelStates()).containsExactly(LOADING, LOADED);
    }

    @Test
    void startsNothingOnItsMachineUntilAnUnloadHasEnded() throws Exception {
        startWorker("slow-exit");
        loadModel();
        waitForState(LOADED);
        unloadModel();
        ProcessWorker.Task single = worker.startTask("single");
        ProcessWorker.Task served = startTask("");
        ProcessWorker.Task stopped = worker.startTask("single");
        stopped.stop();
        stopped.waitUntilEnded();

        worker.startTask(createAssignment("", "").setMachine(1)).waitUntilReady();
        assertThat(getFile("launched")).doesNotExist();
        assertThat(listEntries()).extracting(ModelStore.Entry::state).containsExactly(UNLOADING, LOADED);

        Files.createFile(getFile("exit"));
        single.waitUntilReady();
        served.waitUntilReady();
        assertThat(worker.listModelStates()).endsWith(UNLOADED, LOADING, LOADED);
    }

    @Test
    void startsNothingOnItsMachineUntilAFailedServerThatLostItsLastTaskHasExited() throws Exception {
        model.put("startup_timeout_s", 2);
        startWorker("slow-exit", "slow-load");
        ProcessWorker.Task served = startTask("");
        waitForState(UNLOADING);
        served.stop();
        served.waitUntilEnded();

        ProcessWorker.Task single = worker.startTask("single");
        worker.startTask(ProcessWorker.createAssignment("other", "", 3_600_000).setMachine(1))
                .waitUntilReady();
        assertThat(getFile("launched")).doesNotExist();

        Files.createFile(getFile("exit"));
        single.waitUntilReady();
    }

    @Test
    void waitForAnUnloadDoesNotCountAgainstTheStartupTimeout() throws Exception {
        model.put("startup_timeout_s", 3);
        otherModel.put("startup_timeout_s", 3);
        startWorker("slow-exit");
        loadModel();
        waitForState(LOADED);
        unloadModel();
        List<ProcessWorker.Task> tasks = List.of(worker.startTask("other"), startTask(""));

        Thread.sleep(3500);
        Files.createFile(getFile("exit"));

        for (ProcessWorker.Task task : tasks) {
            assertThat(task.waitForStatus(status -> status.getPhase() != ExecutionPhase.EXECUTION_PHASE_STARTED)
                            .getPhase())
                    .isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);
        }
    }

    @Test
    void taskTakesThePortOfAnIdleServer() throws Exception {
        try (ServerSocket socket = new ServerSocket(0)) {
            config.putAll(Map.of("first_port", socket.getLocalPort(), "last_port", socket.getLocalPort()));
        }
        startWorker();
        loadModel();
        waitForState(LOADED);
        int maxCount = worker.callExecutor((executor, _) -> executor.getMaxExecutionCount());
        assertThat(maxCount).isOne();

        worker.startTask("single").waitUntilReady();

        assertThat(listEntries()).isEmpty();
    }

    @Test
    void taskThatClosesItsPortIsNotReady() throws Exception {
        startWorker();
        ProcessWorker.Task listening = startReadyTask("listen");
        // The node looks for a server's listeners once a second.
        Thread.sleep(3000);
        assertThat(listening.listStatuses())
                .allMatch(status -> status.getNotReadyReason().isEmpty());

        ProcessWorker.Task other = startReadyTask("close-others");

        assertThat(listening.waitUntilNotReady().getNotReadyReason()).contains("closed port");
        assertThat(other.listStatuses())
                .allMatch(status -> status.getNotReadyReason().isEmpty());
    }

    @Test
    void taskThatClosesItsPortBeforeThePeriodicCheckIsNotReady() throws Exception {
        // After its first periodic check, only this test runs them.
        HealthMonitor monitor = new HealthMonitor(TimeUnit.HOURS.toNanos(1));
        startWorker(monitor);
        waitForListenerSearch(monitor);
        ProcessWorker.Task task = startReadyTask("listen");
        waitForListenerSearch(monitor);
        startReadyTask("close-others");

        var _ = monitor.checkProcesses();
        var _ = monitor.checkProcesses();

        assertThat(task.waitUntilNotReady().getNotReadyReason()).contains("closed port");
    }

    /** Returns once {@code monitor} has searched for the listener of each ready task. It does that in order. */
    private void waitForListenerSearch(HealthMonitor monitor) throws Exception {
        try (ServerSocket listener = new ServerSocket(0)) {
            PortHealth marker = new PortHealth(listener.getLocalPort());
            marker.startChecking(ProcessHandle.current());
            monitor.addReadyPort(marker);
            worker.waitUntil(() -> marker.hasStoppedListening(new BitSet()));
            monitor.removePort(marker);
        }
    }

    /** The node cannot tell this order from a port that closes between the report and its search for the listener. */
    @Test
    @ExpectedToFail(
            value = "Known issue: a port that the node has never seen open counts as unused",
            withExceptions = AssertionError.class)
    void taskWhosePortClosesBeforeTheNodeHasSeenItIsNotReady() throws Exception {
        startWorker();
        ProcessWorker.Task task = startReadyTask("closed-port");

        Thread.sleep(3000);

        assertThat(task.listStatuses().getLast().getNotReadyReason()).contains("closed port");
    }

    @Test
    void startWaitsForTheSlotOfACancelledPreparation() throws Exception {
        model.put("server", Map.of("max_tasks", 1, "weights_mib", 0));
        startWorker();
        Assignment.Builder assignment = createAssignment("slow-stop", "").setMachineSlotCount(1);
        assignment.getSpecBuilder().setAcceleratorSlots(1);
        PreparedExecution prepared = prepareTask(assignment);
        worker.waitUntil(prepared::isPrepared);
        assertThat(prepareTask(assignment).getFailure()).contains("0 are free");

        worker.runOnLoop((_, _) -> prepared.cancel());
        ProcessWorker.Task task = worker.startTask(assignment);
        task.waitForStatus(_ -> true);
        Files.createFile(getFile("stop"));

        assertThat(task.waitUntilReady().getSlotsList()).containsExactly(0);
        assertThat(listOperations()).containsExactly("prepare", "stop", "start");
    }

    @Test
    void offersAnAddedModelAndRestartsNoTask() throws Exception {
        startWorker();
        ProcessWorker.Task task = startReadyTask("");
        Map<String, ?> invalid = Map.of("command", List.of("missing-program"));
        config.put("models", Map.of(MODEL, model, "added", model, "invalid", invalid));
        assertThatThrownBy(() -> worker.addModels(config)).hasMessageContaining("missing-program");

        config.put("models", Map.of(MODEL, model, "added", model));
        worker.addModels(config);
        worker.startTask("added").waitUntilReady();

        assertThat(worker.waitForReport(_ -> true).getModelsList())
                .containsExactlyInAnyOrder(MODEL, "single", "other", "added");
        assertThat(task.listStatuses().getLast().getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);
        assertThat(listOperations()).containsExactly("start", "start");
    }

    private Execution startAndWaitUntilReady(PreparedExecution prepared, Assignment.Builder assignment)
            throws Exception {
        CompletableFuture<Long> changed = new CompletableFuture<>();
        Execution execution = worker.callExecutor(
                (_, nowNanos) -> prepared.start(assignment.build(), nowNanos, nowNanos + LEASE, changed::complete));
        worker.waitUntil(
                () -> changed.isDone() && execution.getProgress().phase() == ExecutionPhase.EXECUTION_PHASE_READY);
        return execution;
    }

    private ModelStore.Cost estimateCost(String name) {
        return worker.callExecutor((executor, _) -> executor.getModelStore()
                .estimateCost(ModelSpec.newBuilder().setModel(name).build()));
    }

    private static Assignment.Builder createAssignmentOn(String device) {
        return createAssignment("", "").addDevices(DeviceSlots.newBuilder().setId(device));
    }
}
