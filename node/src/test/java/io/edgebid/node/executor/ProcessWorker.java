package io.edgebid.node.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.StopExecution;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.core.proto.WorkerReport;
import io.edgebid.core.worker.BlobStore;
import io.edgebid.core.worker.ExecutionListener;
import io.edgebid.core.worker.Worker;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** A worker that runs real processes, with the test as its leader. */
final class ProcessWorker implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final long WAIT_TIMEOUT = TimeUnit.SECONDS.toNanos(20);

    private final NettyEventLoop loop = new NettyEventLoop(Throwable::printStackTrace);
    private final List<WorkerReport> reports = new CopyOnWriteArrayList<>();
    private final AtomicLong nextId = new AtomicLong(1);
    private final ProcessExecutor executor;
    private final Worker worker;

    /** {@code config} has the keys of {@code process_executor}. The node's own files are in {@code directory/node}. */
    ProcessWorker(Path directory, Map<String, ?> config) throws IOException {
        Path nodeDirectory = Files.createDirectories(directory.resolve("node"));
        executor = new ProcessExecutor(
                Json.parse(Json.toText(config).getBytes(UTF_8), ProcessExecutorConfig.class, "config"),
                directory,
                List.of(nodeDirectory),
                HOST,
                loop);
        worker = new Worker(1, executor, new UnusedBlobStore(), new ExecutionListener() {}, reports::add);
        loop.execute(this::stepWorker);
    }

    static List<String> createShellCommand(String script) {
        return List.of("sh", "-c", script);
    }

    Task startTask(String model) {
        return startTask(model, "", 3_600_000);
    }

    Task startTask(String model, String parameters, long durationMs) {
        Task task = new Task(nextId.getAndIncrement());
        sendCommand(WorkerCommand.newBuilder()
                .addStarts(Assignment.newBuilder()
                        .setExecutionId(task.id)
                        .setSpec(TaskSpec.newBuilder()
                                .setId("task-" + task.id)
                                .setModel(model)
                                .setParameters(parameters)
                                .setDurationMs(durationMs))));
        return task;
    }

    WorkerReport waitForReport(Predicate<WorkerReport> condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (reports.isEmpty() || !condition.test(reports.getLast())) {
            if (System.nanoTime() - startNanos > WAIT_TIMEOUT) {
                throw new AssertionError("the condition was not met; the last report is " + reports.getLast());
            }
            Thread.sleep(10);
        }
        return reports.getLast();
    }

    @Override
    public void close() {
        executor.close();
        loop.close();
    }

    private void stepWorker() {
        worker.step(loop.nanoTime());
        loop.schedule(Worker.STEP_INTERVAL, this::stepWorker);
    }

    private void sendCommand(WorkerCommand.Builder command) {
        loop.execute(() -> worker.handleCommand(
                command.setIncarnation(1)
                        .setSequenceNumber(nextId.getAndIncrement())
                        .setLeaseStartNanos(loop.nanoTime())
                        .setWorkerLeaseNanos(Timing.fromMillis(600_000))
                        .build(),
                loop.nanoTime()));
    }

    /** No command accepts blobs. */
    private static final class UnusedBlobStore implements BlobStore {
        @Override
        public void storeState(ByteString state, ObjLongConsumer<BlobReference> onStored) {
            throw new AssertionError("the worker stored a blob");
        }

        @Override
        public void loadState(BlobReference blob, ObjLongConsumer<ByteString> onLoaded) {
            throw new AssertionError("the worker loaded a blob");
        }
    }

    final class Task {
        private final long id;

        private Task(long id) {
            this.id = id;
        }

        List<ExecutionStatus> listStatuses() {
            return reports.stream()
                    .flatMap(report -> report.getExecutionsList().stream())
                    .filter(status -> status.getExecutionId() == id)
                    .toList();
        }

        /** Waits until the latest status meets {@code condition}. */
        ExecutionStatus waitForStatus(Predicate<ExecutionStatus> condition) throws InterruptedException {
            waitForReport(_ ->
                    !listStatuses().isEmpty() && condition.test(listStatuses().getLast()));
            return listStatuses().getLast();
        }

        ExecutionStatus waitUntilReady() throws InterruptedException {
            return waitForStatus(status -> status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY);
        }

        ExecutionStatus waitUntilNotReady() throws InterruptedException {
            return waitForStatus(status -> !status.getNotReadyReason().isEmpty());
        }

        ExecutionStatus waitUntilEnded() throws InterruptedException {
            return waitForStatus(status -> status.getPhase() != ExecutionPhase.EXECUTION_PHASE_STARTED
                    && status.getPhase() != ExecutionPhase.EXECUTION_PHASE_READY);
        }

        /** Returns the last checkpoint of a process that ends by itself. */
        String waitForOutput() throws InterruptedException {
            return waitUntilEnded().getCheckpoint().getState().toStringUtf8();
        }

        void stop() {
            sendCommand(WorkerCommand.newBuilder()
                    .addStops(StopExecution.newBuilder().setExecutionId(id)));
        }
    }
}
