package io.edgebid.node.executor;

import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_FAILED;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_READY;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_STOPPED;
import static io.edgebid.core.worker.ModelStore.State.LOADED;
import static io.edgebid.core.worker.ModelStore.State.LOADING;
import static io.edgebid.core.worker.ModelStore.State.UNLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.node.executor.server.ServerTask;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ModelServerFailureTest extends ModelServerFixture {
    private static final long SHORT_LEASE = Timing.fromMillis(1200);

    @Test
    void crashSoonAfterAStartCountsOnlyAgainstTheNewTask() throws Exception {
        startWorker();
        ProcessWorker.Task healthy = startReadyTask("");
        Thread.sleep(2500);
        ProcessWorker.Task suspect = startReadyTask("");

        listServerProcesses().forEach(ProcessHandle::destroyForcibly);

        assertThat(suspect.waitUntilEnded().getServerFailed()).isTrue();
        assertThat(healthy.waitUntilEnded().getPhase()).isEqualTo(EXECUTION_PHASE_STOPPED);
    }

    @Test
    void endOfOneLeaseStopsOnlyThatTask() throws Exception {
        startWorker();
        ProcessWorker.Task other = startReadyTask("");

        assertThat(worker.startTask(createAssignment("", "a"), SHORT_LEASE).waitForOutput())
                .isEqualTo("a+last");
        // Until after the watchdog's deadline.
        Thread.sleep(500);

        assertServerStillRuns(other);
    }

    @ParameterizedTest
    @CsvSource({"report-early, true", "ignore-stop report-early, false"})
    void unchangedStateAtTheEndOfALeaseIsFinalIfTheServerAnswersTheStop(String parameters, boolean expectedFinal)
            throws Exception {
        startWorker();
        startReadyTask("");

        Checkpoint checkpoint = worker.startTask(createAssignment(parameters, "a"), SHORT_LEASE)
                .waitUntilEnded()
                .getCheckpoint();

        assertThat(checkpoint.getState().toStringUtf8()).isEqualTo("a+last");
        assertThat(Checkpoints.getVersion(checkpoint).getIsFinal()).isEqualTo(expectedFinal);
    }

    @Test
    void killsAServerThatIgnoresTheEndOfALeaseAndCountsNoFailureForItsOtherTasks() throws Exception {
        startWorker();
        ProcessWorker.Task single = worker.startTask("single");
        single.waitUntilReady();
        ProcessWorker.Task other = startReadyTask("");
        PreparedExecution prepared = prepareTask(createAssignment("", ""));
        worker.waitUntil(prepared::isPrepared);

        worker.startTask(createAssignment("ignore-stop", ""), SHORT_LEASE).waitUntilEnded();

        assertThat(listServerProcesses()).isEmpty();
        assertThat(other.waitUntilEnded().getPhase()).isEqualTo(EXECUTION_PHASE_STOPPED);
        worker.waitUntil(() -> !prepared.getFailure().isEmpty());
        assertThat(prepared.getFailure()).endsWith("did not stop a task before its lease ended");
        startReadyTask("");
        assertThat(single.listStatuses().getLast().getPhase()).isEqualTo(EXECUTION_PHASE_READY);
    }

    @Test
    void kernelKillsTheServerOfAPausedNodeBeforeALeaseEnds() throws Exception {
        startWorker();
        startReadyTask("");
        long expiryNanos = System.nanoTime() + SHORT_LEASE;
        worker.startTask(createAssignment("", ""), SHORT_LEASE).waitUntilReady();
        assertThat(listServerProcesses()).hasSize(1);

        List<ProcessHandle> remaining = worker.callExecutor((_, _) -> {
            while (System.nanoTime() < expiryNanos) {
                LockSupport.parkNanos(expiryNanos - System.nanoTime());
            }
            return listServerProcesses();
        });

        assertThat(remaining).isEmpty();
    }

    @Test
    void leaseThatEndsDuringTheLoadKillsNothing() throws Exception {
        startWorker("slow-load");
        ProcessWorker.Task other = startTask("");
        worker.startTask(createAssignment("", ""), Timing.fromMillis(600)).waitUntilEnded();
        Thread.sleep(500);
        Files.createFile(getFile("load"));

        other.waitUntilReady();
        assertThat(listOperations()).containsExactly("start");
        assertThat(readLines("launches")).hasSize(1);
    }

    @Test
    void slowStopWithinItsLeaseKillsNothing() throws Exception {
        startWorker();
        ProcessWorker.Task other = startReadyTask("");
        ProcessWorker.Task slow = startReadyTask("slow-stop");
        slow.stop();
        Thread.sleep(700);
        assertThat(slow.listStatuses().getLast().getPhase()).isEqualTo(EXECUTION_PHASE_READY);
        Files.createFile(getFile("stop"));

        assertThat(slow.waitForOutput()).isEqualTo("+last");
        assertServerStillRuns(other);
    }

    @Test
    void serverThatStopsReadingBlocksNothingAndIsKilledAtTheStopTimeout() throws Exception {
        config.put("stop_timeout_ms", 300);
        startWorker();
        ProcessWorker.Task stuck = worker.startTask(createAssignment("stop-reading", "a"));
        stuck.waitUntilReady();
        ProcessWorker.Task unread = worker.startTask(createAssignment("", "x".repeat(Checkpoints.MAX_STATE_BYTES)));
        worker.startTask("single").waitUntilReady();

        stuck.stop();

        assertThat(stuck.waitUntilEnded().getCheckpointError()).contains("killed at stop_timeout_ms, 300");
        assertThat(unread.waitUntilEnded().getPhase()).isEqualTo(EXECUTION_PHASE_STOPPED);
        assertThat(listServerProcesses()).isEmpty();
    }

    @Test
    void killAtTheStopTimeoutIsACheckpointErrorOfEachStoppingTask() throws Exception {
        config.put("stop_timeout_ms", 2000);
        startWorker();
        ProcessWorker.Task first = startReadyTask("ignore-stop");
        ProcessWorker.Task second = startReadyTask("ignore-stop");
        ProcessWorker.Task running = startReadyTask("");

        first.stop();
        Thread.sleep(500);
        second.stop();

        assertThat(first.waitUntilEnded().getCheckpointError()).contains("killed at stop_timeout_ms, 2000");
        assertThat(second.waitUntilEnded().getCheckpointError()).contains("is lost");
        assertThat(running.waitUntilEnded().getCheckpointError()).isEmpty();
    }

    @Test
    void killAtTheEndOfALeaseIsACheckpointErrorOfAnotherStoppingTask() throws Exception {
        startWorker();
        ProcessWorker.Task stopping = startReadyTask("ignore-stop");
        stopping.stop();

        ProcessWorker.Task expiring = worker.startTask(createAssignment("ignore-stop", ""), SHORT_LEASE);

        assertThat(expiring.waitUntilEnded().getCheckpointError()).isEmpty();
        assertThat(stopping.waitUntilEnded().getCheckpointError()).contains("before it had stopped the task");
    }

    @Test
    void crashDuringAStopIsACheckpointErrorOfTheStoppingTask() throws Exception {
        startWorker();
        ProcessWorker.Task running = startReadyTask("");
        ProcessWorker.Task stopping = startReadyTask("crash-at-stop");

        stopping.stop();

        assertThat(stopping.waitUntilEnded().getCheckpointError()).contains("before it had stopped the task");
        assertThat(running.waitUntilEnded().getCheckpointError()).isEmpty();
    }

    @Test
    void failureRevealsNoParametersOfATaskThatHasOutlivedManyOthers() throws Exception {
        startWorker();
        startReadyTask("rtsp://admin:hunter2@camera");
        prepareAndCancelTasks(1000);

        // Only the newest task is sure to get the server's failure. The line begins with the camera's parameters.
        assertThat(startTask("crash").waitUntilEnded().getFailure())
                .contains("its last line: cannot serve {parameters}")
                .doesNotContain("hunter2");
    }

    @Test
    void failureRevealsNoParametersInALineOfATaskThatEndedLongAgo() throws Exception {
        startWorker();
        ProcessWorker.Task camera = startReadyTask("log rtsp://admin:hunter2@camera");
        camera.stop();
        camera.waitUntilEnded();
        prepareAndCancelTasks(1000);

        assertThat(startTask("exit").waitUntilEnded().getFailure())
                .isEqualTo("the model server failed: the command exited with status 1");
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a server's redaction keeps the parameters of only 1,000 ended tasks",
            withExceptions = AssertionError.class)
    void failureRevealsNoParametersThatAServerPrintsLongAfterTheirTask() throws Exception {
        startWorker();
        ProcessWorker.Task camera = startReadyTask("rtsp://admin:hunter2@camera");
        camera.stop();
        camera.waitUntilEnded();
        prepareAndCancelTasks(1000);

        assertThat(startTask("crash").waitUntilEnded().getFailure()).doesNotContain("hunter2");
    }

    @Test
    void crashFailsEveryTaskAndRevealsNoParametersOrSecrets() throws Exception {
        Path secret = Files.writeString(
                Files.createDirectory(directory.resolve("secrets")).resolve("key"), "hunter2");
        Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-------"));
        model.put("secret_directory", "secrets");
        startWorker();
        ProcessWorker.Task other = startReadyTask("rtsp://admin:{secret:key}@camera");
        assertThat(readLines("instructions").getFirst()).contains("admin:hunter2@camera");

        ProcessWorker.Task crashing = startTask("crash");

        for (ProcessWorker.Task task : List.of(other, crashing)) {
            assertThat(task.waitUntilEnded().getFailure())
                    .isEqualTo(
                            "the model server failed: the command exited with status 1; its last line: cannot serve {parameters} or crash");
        }
        startReadyTask("");
    }

    @Test
    void serverThatNeverLoadsFailsItsTasks() throws Exception {
        model.put("startup_timeout_s", 0.3);
        startWorker("slow-load");
        PreparedExecution prepared = prepareTask(createAssignment("", ""));

        assertThat(startTask("").waitUntilEnded().getFailure()).contains("startup_timeout_s, 0.3", "edgebid:loaded");
        assertThat(prepared.getFailure()).contains("startup_timeout_s");
    }

    @Test
    void cacheCannotReloadAFailingServerAtOnce() throws Exception {
        model.put("command", ProcessWorker.createShellCommand("echo >> launches; echo edgebid:loaded; exit 3"));
        startWorker();
        long startNanos = System.nanoTime();

        worker.waitUntil(() -> {
            loadModel();
            return readLines("launches").size() >= 4;
        });

        assertThat(System.nanoTime() - startNanos).isGreaterThan(Timing.fromMillis(250 + 500 + 1000));
        assertThat(worker.listModelStates()).contains(UNLOADED);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "fail rtsp://camera|the model server reported: cannot open {parameters}",
                "stop-itself|the model server stopped the task without an instruction",
                "{secret:key}|the task could not start: parameters refer to {secret:key}, but the model has no secret_directory"
            })
    void oneTaskFailsAlone(String parameters, String expectedFailure) throws Exception {
        startWorker();
        ProcessWorker.Task other = startReadyTask("");

        ExecutionStatus status = startTask(parameters).waitUntilEnded();

        assertThat(status.getPhase()).isEqualTo(EXECUTION_PHASE_FAILED);
        assertThat(status.getFailure()).isEqualTo(expectedFailure);
        assertServerStillRuns(other);
    }

    @Test
    void timeoutsApplyToEachTaskAndNotToAnIdleServerOrAPreparedTask() throws Exception {
        model.putAll(Map.of("startup_timeout_s", 2, "heartbeat_timeout_s", 0.3));
        startWorker();
        PreparedExecution prepared = prepareTask(createAssignment("", ""));
        ProcessWorker.Task loading = startTask("never-ready");

        assertThat(startTask("").waitUntilEnded().getFailure()).contains("heartbeat_timeout_s, 0.3");
        assertThat(loading.waitUntilEnded().getFailure())
                .isEqualTo("the task was not ready within startup_timeout_s, 2.0");
        assertThat(prepared.isPrepared()).isTrue();
        assertThat(worker.listModelStates()).containsExactly(LOADING, LOADED);
    }

    @Test
    void ignoresGarbageAndReportsBeforeAStart() throws Exception {
        startWorker();
        ProcessWorker.Task other = startReadyTask("");
        ServerTask prepared = (ServerTask) prepareTask(createAssignment("garbage", ""));
        worker.waitUntil(prepared::isPrepared);
        assertThat(prepared.getProgress().phase()).isNotEqualTo(EXECUTION_PHASE_READY);
        assertThat(prepared.getProgress().state()).isEmpty();

        ExecutionStatus status = startTask("garbage").waitUntilReady();

        assertThat(status.getEndpoint()).isEqualTo("rtsp://127.0.0.1/garbage");
        assertThat(status.getCheckpointError()).isNotEmpty();
        assertServerStillRuns(other);
    }

    /** Each task has other parameters. */
    private void prepareAndCancelTasks(int taskCount) {
        for (int index = 0; index < taskCount; index++) {
            ServerTask task = (ServerTask) prepareTask(createAssignment("session " + index, ""));
            while (!task.isPrepared()) {
                assertThat(task.getFailure()).isEmpty();
                LockSupport.parkNanos(100_000);
            }
            worker.runOnLoop((_, _) -> task.cancel());
            task.getEnd().join();
        }
    }

    private void assertServerStillRuns(ProcessWorker.Task task) throws InterruptedException {
        task.stop();
        assertThat(task.waitForOutput()).isEqualTo("+last");
        assertThat(worker.listModelStates()).containsExactly(LOADING, LOADED);
    }
}
