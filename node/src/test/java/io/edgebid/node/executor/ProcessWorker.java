package io.edgebid.node.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.ModelStatus;
import io.edgebid.core.proto.NodeCall;
import io.edgebid.core.proto.ServerLoad;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.StopExecution;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.core.proto.WorkerReport;
import io.edgebid.core.worker.BlobStore;
import io.edgebid.core.worker.ExecutionListener;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.core.worker.Worker;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.executor.health.HealthMonitor;
import io.edgebid.node.executor.image.SitePeers;
import io.edgebid.node.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** A worker that runs real processes, with the test as its leader. */
final class ProcessWorker implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final long WAIT_TIMEOUT = TimeUnit.SECONDS.toNanos(20);

    private final NettyEventLoop loop = new NettyEventLoop(Throwable::printStackTrace);
    private final List<WorkerReport> reports = new CopyOnWriteArrayList<>();
    private final List<ModelStore.State> modelStates = new CopyOnWriteArrayList<>();
    private final AtomicLong nextId = new AtomicLong(1);
    private final ProcessExecutor executor;
    private final Worker worker;

    /** {@code config} has the keys of {@code process_executor}. The node's own files are in {@code directory/node}. */
    ProcessWorker(Path directory, Map<String, ?> config) throws IOException {
        this(directory, config, new HealthMonitor());
    }

    ProcessWorker(Path directory, Map<String, ?> config, HealthMonitor monitor) throws IOException {
        Path nodeDirectory = Files.createDirectories(directory.resolve("node"));
        executor = new ProcessExecutor(
                parseConfig(config),
                directory,
                nodeDirectory.resolve("content"),
                List.of(nodeDirectory),
                HOST,
                loop,
                monitor);
        ExecutionListener listener = new ExecutionListener() {
            @Override
            public void onModelChanged(ModelStore.Entry entry, long nowNanos) {
                modelStates.add(entry.state());
            }
        };
        worker = new Worker(
                1, executor, new UnusedBlobStore(), null, (_, onSaved) -> onSaved.run(), listener, reports::add);
        loop.execute(this::stepWorker);
        executor.startFetching(new NoPeers());
    }

    static List<String> createShellCommand(String script) {
        return List.of("sh", "-c", script);
    }

    Task startTask(String model) {
        return startTask(model, "", 3_600_000);
    }

    static Assignment.Builder createAssignment(String model, String parameters, long durationMs) {
        return Assignment.newBuilder()
                .setSpec(TaskSpec.newBuilder()
                        .setModel(model)
                        .setParameters(parameters)
                        .setDurationMs(durationMs));
    }

    Task startTask(String model, String parameters, long durationMs) {
        return startTask(createAssignment(model, parameters, durationMs));
    }

    Task startTask(Assignment.Builder assignment) {
        return startTask(assignment, WorkerCommand.newBuilder());
    }

    /** Starts a task under a site lease that is never renewed. */
    Task startTask(Assignment.Builder assignment, long leaseNanos) {
        LeaseId lease = LeaseId.newBuilder().setGenerationId(nextId.get()).build();
        return startTask(
                assignment.setLease(lease),
                WorkerCommand.newBuilder()
                        .addSiteLeases(
                                SiteLeaseDuration.newBuilder().setLease(lease).setDurationNanos(leaseNanos)));
    }

    void addModels(Map<String, ?> config) throws IOException {
        executor.addModels(parseConfig(config));
    }

    /** Calls {@code function} on the event loop, with the time. */
    <T> T callExecutor(BiFunction<ProcessExecutor, Long, T> function) {
        return CompletableFuture.supplyAsync(() -> function.apply(executor, loop.nanoTime()), loop::execute)
                .join();
    }

    void runOnLoop(ObjLongConsumer<ProcessExecutor> action) {
        CompletableFuture.runAsync(() -> action.accept(executor, loop.nanoTime()), loop::execute)
                .join();
    }

    /** Returns every state that any model has had, in order. */
    List<ModelStore.State> listModelStates() {
        return List.copyOf(modelStates);
    }

    List<ServerLoad> listServerLoads() {
        return reports.stream()
                .flatMap(report -> report.getMachineModelsList().stream())
                .flatMap(machine -> machine.getModelsList().stream())
                .map(ModelStatus::getLoad)
                .toList();
    }

    WorkerReport waitForReport(Predicate<WorkerReport> condition) throws InterruptedException {
        waitUntil(() -> !reports.isEmpty() && condition.test(reports.getLast()));
        return reports.getLast();
    }

    void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > WAIT_TIMEOUT) {
                throw new AssertionError("the condition was not met; the last report is " + reports.getLast());
            }
            Thread.sleep(10);
        }
    }

    @Override
    public void close() {
        executor.close();
        loop.close();
    }

    private static ProcessExecutorConfig parseConfig(Map<String, ?> config) {
        return Json.parse(Json.toText(config).getBytes(UTF_8), ProcessExecutorConfig.class, "config");
    }

    private Task startTask(Assignment.Builder assignment, WorkerCommand.Builder command) {
        Task task = new Task(nextId.getAndIncrement());
        assignment.setExecutionId(task.id).getSpecBuilder().setId(task.getTaskId());
        sendCommand(command.addStarts(assignment));
        return task;
    }

    private void stepWorker() {
        worker.step(loop.nanoTime());
        loop.schedule(Timing.TICK_INTERVAL, this::stepWorker);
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

    private record NoPeers() implements SitePeers {
        @Override
        public int getOwnIndex() {
            return 0;
        }

        @Override
        public List<Integer> listPeers() {
            return List.of();
        }

        @Override
        public CompletableFuture<NodeCall> sendCall(int node, NodeCall.Builder query) {
            throw new AssertionError("the node has no peer");
        }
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

        String getTaskId() {
            return "task-" + id;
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
