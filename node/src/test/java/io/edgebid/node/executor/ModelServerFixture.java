package io.edgebid.node.executor;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.node.executor.health.HealthMonitor;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A worker whose model {@code served} is scripted_server.py, and whose other models are one-task commands. */
@EnabledOnOs(OS.LINUX)
abstract class ModelServerFixture {
    static final String MODEL = "served";
    static final ModelStore.Key KEY = new ModelStore.Key(0, "", MODEL);

    @TempDir
    Path directory;

    final Map<String, Object> config = new HashMap<>(Map.of("working_directory", "work"));
    final Map<String, Object> model = new HashMap<>(Map.of("server", Map.of("max_tasks", 3, "weights_mib", 512)));
    final Map<String, Object> otherModel = new HashMap<>(
            Map.of("command", ProcessWorker.createShellCommand("sleep 1; echo edgebid:ready; sleep 600")));
    ProcessWorker worker;
    private Path workingDirectory;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
        Prerequisites.requireProgram("python3");
    }

    @BeforeEach
    void copyServer() throws IOException {
        workingDirectory = Files.createDirectory(directory.resolve("work"));
        try (InputStream script = ModelServerFixture.class.getResourceAsStream("/scripted_server.py")) {
            Files.copy(script, workingDirectory.resolve("server.py"));
        }
    }

    @AfterEach
    void closeWorker() {
        if (worker != null) {
            worker.close();
        }
    }

    void startWorker(String... serverArguments) throws IOException {
        startWorker(new HealthMonitor(), serverArguments);
    }

    void startWorker(HealthMonitor monitor, String... serverArguments) throws IOException {
        // The directory makes the server's command line unique.
        model.putIfAbsent(
                "command",
                Stream.concat(Stream.of("python3", workingDirectory + "/server.py"), Stream.of(serverArguments))
                        .toList());
        Map<String, ?> single =
                Map.of("command", ProcessWorker.createShellCommand("touch launched; echo edgebid:ready; sleep 600"));
        config.put("models", Map.of(MODEL, model, "single", single, "other", otherModel));
        worker = new ProcessWorker(directory, config, monitor);
    }

    ProcessWorker.Task startTask(String parameters) {
        return worker.startTask(createAssignment(parameters, ""));
    }

    ProcessWorker.Task startReadyTask(String parameters) throws InterruptedException {
        ProcessWorker.Task task = startTask(parameters);
        task.waitUntilReady();
        return task;
    }

    static Assignment.Builder createAssignment(String parameters, String state) {
        return ProcessWorker.createAssignment(MODEL, parameters, 3_600_000)
                .setCheckpoint(Checkpoint.newBuilder().setState(ByteString.copyFromUtf8(state)));
    }

    PreparedExecution prepareTask(Assignment.Builder assignment) {
        return worker.callExecutor((executor, nowNanos) -> executor.prepare(assignment.build(), nowNanos, _ -> {}));
    }

    void loadModel() {
        worker.runOnLoop((executor, nowNanos) -> executor.getModelStore()
                .loadModel(KEY, ModelSpec.newBuilder().setModel(MODEL).build(), nowNanos));
    }

    void unloadModel() {
        worker.runOnLoop((executor, nowNanos) -> executor.getModelStore().unloadModel(KEY, nowNanos));
    }

    List<ModelStore.Entry> listEntries() {
        return worker.callExecutor((executor, _) -> executor.getModelStore().listEntries());
    }

    void waitForState(ModelStore.State state) throws InterruptedException {
        worker.waitUntil(() -> worker.listModelStates().contains(state));
    }

    Path getFile(String name) {
        return workingDirectory.resolve(name);
    }

    List<String> readLines(String name) {
        try {
            return Files.exists(getFile(name)) ? Files.readAllLines(getFile(name)) : List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the {@code op} of each instruction that the server has read. */
    List<String> listOperations() {
        return readLines("instructions").stream()
                .map(line -> line.replaceFirst("^\\{\"op\":\"(\\w+)\".*", "$1"))
                .toList();
    }

    List<ProcessHandle> listServerProcesses() {
        return ProcessHandle.current()
                .descendants()
                .filter(process -> process.info().command().orElse("").contains("python")
                        && process.info().commandLine().orElse("").contains(workingDirectory.toString()))
                .toList();
    }
}
