package io.edgebid.node.executor.server;

import static java.util.Objects.requireNonNull;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.Timing;
import io.edgebid.core.worker.LoadSample;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.node.config.LoadMetric;
import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.config.ProcessExecutorConfig.Readiness;
import io.edgebid.node.executor.command.CommandProcess;
import io.edgebid.node.executor.command.ProcessContext;
import io.edgebid.node.executor.control.ControlSocket;
import io.edgebid.node.executor.control.Instruction;
import io.edgebid.node.executor.control.ProcessOutput;
import io.edgebid.node.executor.control.ProcessOutput.Report;
import io.edgebid.node.executor.control.SecretReferences;
import io.edgebid.node.executor.control.StagedState;
import io.edgebid.node.executor.health.ProcessHealth;
import io.edgebid.node.executor.resource.LaunchQueue;
import io.edgebid.node.executor.resource.ProcessLimits;
import io.edgebid.node.executor.resource.TaskHost;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The process of one model server. It writes its tasks' instructions, and passes each report to its task. */
final class ModelServer implements CommandProcess.Listener {
    /** For the JVM of an adapter, which no model declares. */
    private static final int ADAPTER_MIB = 256;

    private static final long MAX_SUSPECT_AGE = Timing.fromMillis(60_000);
    /** The tasks that restart after one crash start within this time. */
    private static final long MIN_CLEARED_LEAD = Timing.fromMillis(2000);

    private final ProcessContext context;
    private final String name;
    private final int ownMib;
    private final SecretReferences secrets;
    private final ProcessOutput output;
    private final CommandProcess process;
    private final ModelStore.Key key;
    private final @Nullable LoadMetric loadMetric;
    private final Placeholders probeValues;
    /** Null unless it was measured since {@link #takeLoadSample}. */
    private final AtomicReference<@Nullable Double> latestLoad = new AtomicReference<>();

    private final InstructionQueue queue = new InstructionQueue();
    private final Map<String, ServerTask> tasksById = new ConcurrentHashMap<>();
    /** Completes with whether the server failed by itself, before the node asked it to end. */
    private final CompletableFuture<Boolean> stopping = new CompletableFuture<>();
    /** Why the node killed a server that had not failed by itself, or empty. */
    private volatile String killReason = "";

    /** Until it has a task, it may use the memory of one with {@code taskMib}. */
    ModelServer(ProcessContext context, ModelStore.Key key, Model model, int taskMib, Placeholders values) {
        this.context = context;
        this.name = "server of %s on machine %d%s"
                .formatted(key.model(), key.machine(), key.device().isEmpty() ? "" : ", device " + key.device());
        this.key = key;
        this.loadMetric = model.loadMetric();
        this.probeValues = values.withHost(TaskHost.toProbeAddress(values.host()));
        this.secrets = context.createSecrets(model);
        this.output = new ProcessOutput(secrets, line -> ProcessOutput.writeLog(name, line));
        this.ownMib = requireNonNull(model.server()).weightsMib() + (model.adapter() == null ? 0 : ADAPTER_MIB);
        this.process =
                new CommandProcess(context, model, new ProcessLimits((long) ownMib + taskMib, 1), values, output);
    }

    /**
     * The callbacks run on the event loop, in this order. {@code onEnded} always runs, before the tasks end. It is told
     * whether the server failed by itself.
     */
    void start(Runnable onLoaded, Runnable onStopping, Consumer<Boolean> onEnded) {
        var _ = getHealth().getReadiness().thenRun(() -> context.executeUnlessClosed(onLoaded));
        var _ = getHealth().getReadiness().thenRun(this::startLoadPoller);
        var _ = stopping.thenRun(() -> context.executeUnlessClosed(onStopping));
        process.start(LaunchQueue.SERVER_PRIORITY, this, cause -> {
            boolean failed = stopping.join();
            onEnded.accept(failed);
            String reason = failed || killReason.isEmpty() ? "the model server failed: " + cause : killReason;
            List<ServerTask> tasks = List.copyOf(tasksById.values());
            long clearedNanos = computeClearedNanos(tasks);
            tasks.forEach(task -> task.handleServerEnd(reason, failed && task.getStartNanos() >= clearedNanos));
        });
    }

    private void startLoadPoller() {
        if (loadMetric != null && loadMetric.url() != null && loadMetric.name() != null) {
            Thread poller = Thread.startVirtualThread(new LoadPoller(
                    URI.create(probeValues.expandText(loadMetric.url())),
                    loadMetric.name(),
                    latestLoad::set,
                    output::logLine));
            var _ = stopping.thenRun(poller::interrupt);
        }
    }

    /** Returns null unless the load was measured since the previous call. */
    @Nullable
    LoadSample takeLoadSample() {
        Double load = latestLoad.getAndSet(null);
        return load == null || loadMetric == null
                ? null
                : new LoadSample(key, getTaskCount(), load, loadMetric.high(), loadMetric.resolveLow());
    }

    private void handleLoadReport(String text) {
        if (loadMetric == null || loadMetric.url() != null) {
            return;
        }
        try {
            latestLoad.set(LoadPoller.parseLoad(text));
        } catch (IllegalArgumentException e) {
            output.logLine("report ignored: " + e.getMessage());
        }
    }

    /**
     * A crash soon after a task's start is probably caused by that task. Returns the time before which a task must have started
     * to count as healthy: it then worked for longer than the newest took to crash the server.
     */
    private long computeClearedNanos(List<ServerTask> tasks) {
        long newestNanos =
                tasks.stream().mapToLong(ServerTask::getStartNanos).max().orElse(0);
        long ageNanos = context.loop().nanoTime() - newestNanos;
        return ageNanos > MAX_SUSPECT_AGE ? Long.MIN_VALUE : newestNanos - Math.max(ageNanos, MIN_CLEARED_LEAD);
    }

    ProcessHealth getHealth() {
        return process.getHealth();
    }

    ProcessOutput getOutput() {
        return output;
    }

    /** Includes those whose stop it has not yet acknowledged. */
    int getTaskCount() {
        return tasksById.size();
    }

    /** Returns whether it has exited or will, so that it can take no task. */
    boolean isStopping() {
        return stopping.isDone();
    }

    void advanceClock() {
        process.advanceClock();
    }

    void addTask(ServerTask task) {
        tasksById.put(task.getId(), task);
    }

    void removeTask(ServerTask task) {
        tasksById.remove(task.getId());
        queue.removeTask(task);
        secrets.releaseParameters(task.getId());
        ControlSocket socket = process.getSocket();
        if (socket != null && socket.hasSubscriber()) {
            try {
                socket.getStateFiles().deleteState(task.getId());
            } catch (IOException e) {
                output.logLine("cannot delete the checkpoint_file of " + task.getId() + ": " + e.getMessage());
            }
        }
    }

    /** {@code answered} has had the answer that it requested at {@code requestNanos}. */
    void recordAnswer(ServerTask answered, long requestNanos, long nowNanos) {
        for (ServerTask task : tasksById.values()) {
            if (!task.equals(answered)) {
                task.getTimer().recordOtherAnswer(requestNanos, nowNanos);
            }
        }
    }

    /** Called only once the command has been launched. */
    ControlSocket getSocket() {
        return requireNonNull(process.getSocket());
    }

    void queueTask(ServerTask task, boolean urgent) {
        queue.addTask(task, urgent);
    }

    void stop() {
        stopping.complete(false);
        process.stop();
    }

    /** Kills a server that did not acknowledge a task's stop before {@code limit}. Callable from any thread. */
    synchronized void kill(String limit) {
        if (killReason.isEmpty()) {
            killReason = "the model server was killed, since it did not stop a task " + limit;
            stopping.complete(false);
            process.kill();
            onKilled();
            ProcessOutput.writeLog(name, killReason);
        }
    }

    @Override
    public void writeInput(OutputStream input, long creatorPid) throws IOException, InterruptedException {
        CountDownLatch loaded = new CountDownLatch(1);
        var _ = getHealth().getReadiness().thenRun(loaded::countDown);
        loaded.await();
        while (true) {
            ServerTask task = queue.takeTask();
            Instruction instruction = task.takeInstruction(secrets);
            if (instruction == null) {
                continue;
            }
            if (!instruction.op().equals("stop") && !instruction.op().equals("checkpoint")) {
                updateLimits();
            }
            // The kernel must enforce the lease before the task can publish. Another namespace means that this server
            // is dying.
            if (instruction.op().equals("start") && context.watchdog().armTimer() != creatorPid) {
                return;
            }
            ServerTask.StateCopy copy = task.takeStateCopy();
            if (copy != null) {
                sendStagedState(task, instruction, copy);
            } else if (getSocket().hasSubscriber()) {
                sendOnSocket(task, instruction);
            } else {
                input.write(Json.toBytes(instruction));
                input.write('\n');
                input.flush();
            }
        }
    }

    /** A server that cannot get its tasks' memory would crash later, with a less useful cause. */
    private void updateLimits() throws IOException {
        try {
            process.updateLimits(tasksById.values().stream()
                    .map(ServerTask::getLimits)
                    .reduce(new ProcessLimits(ownMib, 0), ProcessLimits::plus));
        } catch (IOException e) {
            getHealth().getFailure().complete("cannot raise its limits: " + e.getMessage());
            throw e;
        }
    }

    private void sendStagedState(ServerTask task, Instruction instruction, ServerTask.StateCopy copy) {
        try {
            if (getSocket().hasSubscriber()) {
                getSocket()
                        .sendInstruction(instruction.copyStateToFile(
                                getSocket().getStateFiles(), copy.state(), copy.changesOnly()));
            } else {
                task.fail(StagedState.SUBSCRIBER_REQUIRED);
            }
        } catch (IOException e) {
            task.fail("cannot write its checkpoint_file: " + e.getMessage());
        } finally {
            copy.state().removeReader();
        }
    }

    private void sendOnSocket(ServerTask task, Instruction instruction) {
        try {
            getSocket().sendInstruction(instruction.moveStateToFile(getSocket().getStateFiles()));
        } catch (IOException e) {
            task.fail("cannot write its checkpoint_file: " + e.getMessage());
        }
    }

    @Override
    public void handleReport(Report report) {
        if (report.name().equals("loaded")) {
            getHealth().recordEvent(Readiness.REPORT);
            return;
        }
        if (report.name().equals("load")) {
            handleLoadReport(report.getText());
            return;
        }
        Report idAndValue = Report.parse(report.value(), report.torn());
        ServerTask task = tasksById.get(idAndValue.name());
        if (task == null) {
            output.logLine("report ignored: expected loaded, or a report with the id of a task, got %s %s"
                    .formatted(report.name(), idAndValue.name()));
        } else {
            task.handleReport(new Report(report.name(), idAndValue.value(), report.torn()));
        }
    }

    @Override
    public void onStopping(CompletableFuture<Integer> exitStatus) {
        stopping.complete(true);
    }

    @Override
    public void onKilled() {
        stopping.complete(true);
        tasksById.values().forEach(ServerTask::removeDeadline);
    }
}
