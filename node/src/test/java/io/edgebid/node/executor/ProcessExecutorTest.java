package io.edgebid.node.executor;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.edgebid.api.json.Json;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.DeviceSlots;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.executor.linux.ChildProcesses;
import io.edgebid.node.transport.NettyEventLoop;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ProcessExecutorTest {
    private static final long LONG_LEASE = fromMillis(600_000);
    private static final int HOST_DEPTH = readPids(ProcessHandle.current()).size();
    private static final String PARAMETERS = "$(exit) \"é\"\n\0{port}";
    /** Ignores SIGTERM, and has a descendant that has left its session and its parent. */
    private static final String DAEMONIZING_SCRIPT =
            "trap '' TERM; (setsid sleep 600 &); echo edgebid:ready; exec sleep 600";

    @TempDir
    Path directory;

    private final List<DeviceSlots> devices = new ArrayList<>();
    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    private final NettyEventLoop loop = new NettyEventLoop(fatalError::complete);
    private final List<ProcessHandle> earlierProcesses =
            ProcessHandle.current().descendants().toList();
    private ProcessExecutor executor;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
    }

    @AfterEach
    void closeExecutor() throws Exception {
        if (executor != null) {
            executor.close();
        }
        loop.close();
        assertThat(fatalError).isNotDone();
    }

    @Test
    void passesRequestTextOnlyAsInputAndNoneOfTheNodesEnvironment() throws Exception {
        createExecutor("cat > input; env > environment; echo edgebid:completed; sleep 600");
        Task task = new Task(2, LONG_LEASE);

        assertThat(task.waitUntilEnded().phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_COMPLETED);
        assertThat(Files.readString(directory.resolve("input")))
                .contains(
                        "\"parameters\":" + Json.toText(PARAMETERS),
                        "\"fencing_token\":10001",
                        "\"slots\":[0,1]",
                        "\"checkpoint\":\"41\"");
        assertThat(Files.readAllLines(directory.resolve("environment")))
                .contains("DEVICES=0,1")
                .allMatch(line -> line.matches("(DEVICES|EDGEBID_SOCKET|PATH|PWD|SHLVL|_)=.*"));
    }

    @Test
    void passesTheIdsOfItsDevices() throws Exception {
        createExecutor("cat > input; echo $EDGEBID_DEVICES {devices} > ids; echo edgebid:completed; sleep 600");
        devices.add(DeviceSlots.newBuilder().setId("1").setSlotCount(1).build());
        devices.add(DeviceSlots.newBuilder()
                .setId("MIG-5c89")
                .setFirstSlot(2)
                .setSlotCount(1)
                .build());

        assertThat(new Task(2, LONG_LEASE).waitUntilEnded().slots()).containsExactly(0, 2);
        assertThat(directory.resolve("ids")).hasContent("1,MIG-5c89 1,MIG-5c89");
        assertThat(directory.resolve("input")).content().contains("\"devices\":[\"1\",\"MIG-5c89\"]");
    }

    @Test
    void stopReturnsTheCheckpointThatFollowsSigterm() throws Exception {
        createExecutor("trap 'echo edgebid:checkpoint 42; exit' TERM; echo edgebid:ready; sleep 600 & wait");
        Task task = new Task(1, LONG_LEASE);
        assertThat(task.getProgress().endpoint()).matches("\\[::1]:7\\d{3}");
        task.waitUntilReady();

        loop.execute(task.execution::stop);

        assertThat(task.waitUntilEnded().state().toStringUtf8()).isEqualTo("42");
    }

    @Test
    void passesACheckpointOfOneMebibyteInBothDirections() throws Exception {
        String state = "é".repeat(1 << 19);
        createExecutor("echo edgebid:ready; grep -o '\"checkpoint\":\"[^\"]*' | sed 's/.*\"/edgebid:checkpoint /'");

        Progress result = new Task(1, LONG_LEASE, state).waitUntilEnded();

        assertThat(result.checkpointError()).isEmpty();
        assertThat(result.state().equals(ByteString.copyFromUtf8(state))).isTrue();
    }

    @Test
    void readsTheReportsOfAProcessThatDoesNotReadItsLargeInput() throws Exception {
        createExecutor("echo edgebid:ready; sleep 600");

        new Task(1, LONG_LEASE, "x".repeat(1 << 20)).waitUntilReady();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaseThatEndsDuringALongStopKillsTheTask(boolean workerRuns) throws Exception {
        createExecutor(DAEMONIZING_SCRIPT);
        Task task = new Task(1, LONG_LEASE);
        task.waitUntilReady();
        List<ProcessHandle> processes = listTaskProcesses();
        long expiryNanos = loop.nanoTime() + fromMillis(1500);
        loop.execute(task.execution::stop);
        Thread.sleep(200);
        assertThat(processes).hasSize(2).allMatch(ProcessExecutorTest::isRunning);

        loop.execute(workerRuns ? task.execution::kill : () -> task.execution.advance(loop.nanoTime(), expiryNanos));
        Thread.sleep(Math.max(0, expiryNanos - loop.nanoTime()) / 1_000_000);

        assertThat(processes).noneMatch(ProcessExecutorTest::isRunning);
        task.waitUntilEnded();
    }

    @Test
    void stopDuringTheLaunchIsNotLost() throws Exception {
        createExecutor("sleep 0.4; echo edgebid:checkpoint survived; sleep 600");

        for (int index = 0; index < 40; index++) {
            Task task = new Task(1, LONG_LEASE);
            loop.execute(task.execution::stop);

            assertThat(task.waitUntilEnded().state().toStringUtf8()).isNotEqualTo("survived");
        }
    }

    @Test
    void reusesSlotsOnlyOnceEveryDescendantIsGone() throws Exception {
        createExecutor("echo edgebid:checkpoint {slots}; " + DAEMONIZING_SCRIPT);
        Task first = new Task(2, LONG_LEASE);
        first.waitUntilReady();
        List<ProcessHandle> processes = listTaskProcesses();

        loop.execute(first.execution::kill);
        first.waitUntilEnded();

        assertThat(processes).hasSize(2).noneMatch(ProcessExecutorTest::isRunning);
        assertThat(new Task(2, LONG_LEASE).waitUntilReady().state().toStringUtf8())
                .isEqualTo("0,1");
        assertThat(new Task(2, LONG_LEASE).getProgress().failure()).contains("needs 2 accelerator slots");
        assertThat(new Task(1, LONG_LEASE).waitUntilReady().state().toStringUtf8())
                .isEqualTo("2");
    }

    @Test
    void kernelKillsTheTaskAtItsDeadlineWhileEverySupervisingProcessIsPaused() throws Exception {
        createExecutor(DAEMONIZING_SCRIPT);
        Task task = new Task(1, LONG_LEASE);
        task.waitUntilReady();
        List<ProcessHandle> processes = listTaskProcesses();
        String supervisors = listNewProcesses().stream()
                .filter(process -> !processes.contains(process))
                .map(process -> " " + process.pid())
                .collect(Collectors.joining());
        long expiryNanos = loop.nanoTime() + fromMillis(2000);
        loop.execute(() -> task.execution.advance(loop.nanoTime(), expiryNanos));
        Thread.sleep(300);

        assertThat(new ProcessBuilder("sh", "-c", "kill -STOP" + supervisors)
                        .start()
                        .waitFor())
                .isZero();
        assertThat(processes).hasSize(2).allMatch(ProcessExecutorTest::isRunning);
        Thread.sleep(Math.max(0, expiryNanos - loop.nanoTime()) / 1_000_000);

        assertThat(processes).noneMatch(ProcessExecutorTest::isRunning);
        task.waitUntilEnded();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void taskDiesWithItsWatchdogOrWrapperAndTheNextOneStarts(boolean killsWatchdog) throws Exception {
        createExecutor(DAEMONIZING_SCRIPT);
        Task task = new Task(3, LONG_LEASE);
        task.waitUntilReady();
        List<ProcessHandle> processes = listTaskProcesses();

        (killsWatchdog ? findProcess("java") : findHolder()).destroyForcibly();

        assertThat(task.waitUntilEnded().phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_STOPPED);
        assertThat(processes).hasSize(2).noneMatch(ProcessExecutorTest::isRunning);
        new Task(3, LONG_LEASE).waitUntilReady();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void exitWithoutACompletionReportIsAFailure(int status) throws Exception {
        createExecutor("exit " + status);

        Progress result = new Task(1, LONG_LEASE).waitUntilEnded();

        assertThat(result.phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_STOPPED);
        assertThat(result.failure()).isEqualTo("the command exited with status " + status);
    }

    @Test
    void taskCannotReadOrUncoverTheNodesPrivateFiles() throws Exception {
        createExecutor(
                "umount private; umount /proc; cat private/key /proc/*/root$PWD/private/key > copy; touch private/new");
        new Task(1, LONG_LEASE).waitUntilEnded();

        assertThat(directory.resolve("copy")).isEmptyFile();
        assertThat(directory.resolve("private/new")).doesNotExist();
    }

    @Test
    void rejectsACommandThatTasksCannotSee() {
        assertThatThrownBy(() -> createExecutor(List.of("sh", directory.toRealPath() + "/private/task.sh")))
                .hasMessageContaining("tasks cannot see");
    }

    @Test
    void rejectsAMissingProgram() {
        assertThatThrownBy(() -> createExecutor(List.of("./missing")))
                .hasMessageContaining("not an executable file: ./missing");
    }

    private void createExecutor(String script) throws IOException {
        createExecutor(List.of("sh", "-c", script));
    }

    private void createExecutor(List<String> command) throws IOException {
        Files.writeString(Files.createDirectories(directory.resolve("private")).resolve("key"), "secret");
        Model model = Json.parse(
                Json.toBytes(Map.of("command", command, "environment", Map.of("DEVICES", "{slots}"))),
                Model.class,
                "model");
        executor = new ProcessExecutor(
                new ProcessExecutorConfig(Map.of("model", model), ".", null, null, null, null, null, null, null, null),
                directory,
                directory.resolve("private/content"),
                List.of(directory.resolve("private/key")),
                "::1",
                loop);
    }

    private List<ProcessHandle> listNewProcesses() {
        return ProcessHandle.current()
                .descendants()
                .filter(process -> !earlierProcesses.contains(process))
                .toList();
    }

    private ProcessHandle findProcess(String program) {
        return listNewProcesses().stream()
                .filter(process -> process.info().command().orElse("").endsWith("/" + program))
                .findAny()
                .orElseThrow();
    }

    /** The parent of the first process of the task's namespace. */
    private ProcessHandle findHolder() {
        return findProcess("java")
                .children()
                .filter(process ->
                        process.children().anyMatch(init -> readPids(init).size() == HOST_DEPTH + 2))
                .filter(process -> readPids(process).size() == HOST_DEPTH + 1)
                .findAny()
                .orElseThrow();
    }

    /** Lists all processes of the task's namespace but its first. */
    private List<ProcessHandle> listTaskProcesses() {
        return listNewProcesses().stream()
                .filter(process -> {
                    List<String> pids = readPids(process);
                    return pids.size() == HOST_DEPTH + 2 && !pids.getLast().equals("1");
                })
                .toList();
    }

    /** The host's first process reaps the command of a watchdog that has died. */
    private static boolean isRunning(ProcessHandle process) {
        return !ChildProcesses.isZombie(process.pid()) && process.isAlive();
    }

    /** Returns its id in each namespace, from the outermost. */
    private static List<String> readPids(ProcessHandle process) {
        return ChildProcesses.readFile(Path.of("/proc/" + process.pid(), "status"))
                .lines()
                .filter(line -> line.startsWith("NSpid:"))
                .flatMap(line -> Stream.of(line.split("\t", -1)).skip(1))
                .toList();
    }

    private <T> T callOnLoop(Supplier<T> action) {
        return CompletableFuture.supplyAsync(action, loop::execute).join();
    }

    private final class Task {
        final Semaphore changes = new Semaphore(0);
        final Execution execution;

        Task(int slotCount, long leaseNanos) {
            this(slotCount, leaseNanos, "41");
        }

        Task(int slotCount, long leaseNanos, String state) {
            Assignment assignment = Assignment.newBuilder()
                    .setSpec(TaskSpec.newBuilder()
                            .setId("task")
                            .setModel("model")
                            .setAcceleratorSlots(slotCount)
                            .setParameters(PARAMETERS))
                    .setMachineSlotCount(3)
                    .addAllDevices(devices)
                    .setFencingToken(10_001)
                    .setCheckpoint(Checkpoint.newBuilder().setState(ByteString.copyFromUtf8(state)))
                    .build();
            execution = callOnLoop(() ->
                    executor.start(assignment, loop.nanoTime(), loop.nanoTime() + leaseNanos, _ -> changes.release()));
        }

        Progress getProgress() {
            return callOnLoop(execution::getProgress);
        }

        Progress waitUntilReady() throws InterruptedException {
            while (getProgress().phase() == ExecutionPhase.EXECUTION_PHASE_STARTED) {
                Thread.sleep(10);
            }
            assertThat(getProgress().failure()).isEmpty();
            return getProgress();
        }

        Progress waitUntilEnded() throws Exception {
            do {
                changes.acquire();
            } while (!getProgress().hasEnded());
            return getProgress();
        }
    }
}
