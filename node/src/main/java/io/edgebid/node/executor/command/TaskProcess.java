package io.edgebid.node.executor.command;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.config.ProcessExecutorConfig.Readiness;
import io.edgebid.node.executor.control.ControlSocket;
import io.edgebid.node.executor.control.Instruction;
import io.edgebid.node.executor.control.ProcessOutput;
import io.edgebid.node.executor.control.ProcessOutput.Report;
import io.edgebid.node.executor.control.SecretReferences;
import io.edgebid.node.executor.control.StagedState;
import io.edgebid.node.executor.control.TaskLogs;
import io.edgebid.node.executor.control.TaskReports;
import io.edgebid.node.executor.fencing.LeaseDeadline;
import io.edgebid.node.executor.health.ProcessHealth;
import io.edgebid.node.executor.resource.PendingReleases;
import io.edgebid.node.executor.resource.ProcessLimits;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One execution of a one-task command. */
public final class TaskProcess implements TaskExecutor.Execution, CommandProcess.Listener, TaskReports.Listener {
    private static final String UNACKNOWLEDGED_STOP_ERROR =
            "the command had several processes and did not report edgebid:stopped, so work after its last checkpoint may be lost";

    /** How long a command may take to exit with an error after it has ended the input of a process that then completed. */
    private static final long CRASH_TIMEOUT = MILLISECONDS.toNanos(1000);

    private final ProcessContext context;
    private final TaskLaunch launch;
    private final CompletableFuture<?> memoryFree;
    private final LongConsumer onChanged;
    private final SecretReferences secrets;
    private final ProcessOutput output;
    private final CommandProcess process;
    private final TaskReports reports;
    private final LeaseDeadline deadline;
    /** Completes when the task reports that its last checkpoint was its final one. */
    private final CompletableFuture<Boolean> stopAcknowledgement = new CompletableFuture<>();

    /** The initial state, if it is too large for the heap, until the first subscriber takes it. */
    private final AtomicReference<@Nullable StagedState> stagedState = new AtomicReference<>();

    private volatile String parameters = "";
    private volatile boolean hasReported;
    private volatile boolean plannedStop;
    /** A process may take the end of its input for the end of its task, once another process has had SIGTERM. */
    private volatile boolean stopEndsInput;
    /** It may do so too if the command crashes, so this counts only once the command has not. */
    private volatile @Nullable Report unconfirmedCompletion;
    /** Accessed only on the event loop. */
    private @Nullable Progress result;

    /** The command is launched once {@code memoryFree} has completed. */
    public TaskProcess(
            ProcessContext context, TaskLaunch launch, CompletableFuture<?> memoryFree, LongConsumer onChanged) {
        this.context = context;
        this.launch = launch;
        this.memoryFree = memoryFree;
        this.onChanged = onChanged;
        this.secrets = context.createSecrets(launch.model());
        this.output = new ProcessOutput(secrets, line -> ProcessOutput.writeLog(launch.formatName(), line));
        this.process = new CommandProcess(
                context,
                launch.model(),
                ProcessLimits.of(launch.assignment().getSpec()),
                launch.createPlaceholders(),
                output);
        this.reports = launch.createReports(context.host(), this);
        this.deadline = new LeaseDeadline(context.watchdog());
        if (launch.assignment().getCheckpoint().hasStored()) {
            stagedState.set(context.stagedStates().takeState(launch.assignment().getHoldId()));
        }
    }

    void useSandbox(SpareSandbox sandbox) {
        process.useSandbox(sandbox);
    }

    /** {@code releaseResources} runs on the event loop, once the process and its descendants are gone. */
    public void start(long expiryNanos, Runnable releaseResources) {
        TaskLogs.Entry log = context.logs().openEntry(launch.assignment(), output);
        deadline.setExpiry(expiryNanos);
        var _ = process.getHealth().getReadiness().thenRun(this::notifyWorker);
        var _ = CompletableFuture.anyOf(memoryFree, process.getStopRequest())
                .completeOnTimeout(
                        null, PendingReleases.computeTimeoutMs(context.stopTimeoutMs(), launch.model()), MILLISECONDS)
                .thenRun(() -> process.start(launch.assignment().getSpec().getPriority(), this, cause -> {
                    releaseResources.run();
                    log.close();
                    StagedState unused = stagedState.getAndSet(null);
                    if (unused != null) {
                        unused.removeReader();
                    }
                    result = reports.describeEnd(cause);
                    onChanged.accept(context.loop().nanoTime());
                }));
    }

    @Override
    public void advance(long nowNanos, long expiryNanos) {
        process.advanceClock();
        deadline.setExpiry(expiryNanos);
    }

    @Override
    public Progress getProgress() {
        ProcessHealth health = process.getHealth();
        return result != null ? result : reports.describeProgress(health.hasBeenReady(), health.getNotReadyReason());
    }

    @Override
    public TaskExecutor.@Nullable AnnouncedState takeAnnouncedState() {
        return reports.takeAnnouncedState();
    }

    @Override
    public boolean isWorking() {
        return process.getHealth().isWorking();
    }

    @Override
    public void stop() {
        plannedStop = true;
        process.stop();
    }

    @Override
    public void kill() {
        process.kill();
        deadline.remove();
    }

    @Override
    public void beforeStart() throws IOException {
        if (!memoryFree.isDone()) {
            throw new IOException(PendingReleases.WAIT_REASON);
        }
        parameters = secrets.resolveReferences(launch.assignment().getSpec().getParameters());
    }

    @Override
    public void writeInput(OutputStream input, long creatorPid) throws IOException {
        input.write(Json.toBytes(launch.createInput(parameters, /* withFencingToken= */ true)));
        input.write('\n');
    }

    @Override
    public void onSubscribed() {
        StagedState staged = stagedState.getAndSet(null);
        if (staged == null) {
            sendStart(null);
        } else {
            // The calling thread serves every control socket.
            ProcessContext.startThread(() -> {
                sendStart(staged);
                staged.removeReader();
            });
        }
    }

    private void sendStart(@Nullable StagedState staged) {
        ControlSocket socket = requireNonNull(process.getSocket());
        Instruction start =
                new Instruction("start", null, launch.createInput(parameters, /* withFencingToken= */ true));
        try {
            if (staged != null) {
                socket.sendInstruction(start.copyStateToFile(socket.getStateFiles(), staged, /* changesOnly= */ false));
            } else if (launch.assignment().getCheckpoint().hasStored()) {
                // An earlier subscriber has had the state written.
                socket.sendInstruction(start.referToFile());
            } else {
                socket.sendInstruction(start.moveStateToFile(socket.getStateFiles()));
            }
        } catch (IOException e) {
            process.getHealth().getFailure().complete("cannot write its checkpoint_file: " + e.getMessage());
        }
    }

    @Override
    public void onStateAnnounced() {
        notifyWorker();
    }

    @Override
    public void handleReport(Report report) {
        hasReported = true;
        switch (report.name()) {
            case "stopped" -> handleStopped();
            case "completed" -> handleCompletion(report);
            case "checkpoint_file" -> {
                ControlSocket socket = requireNonNull(process.getSocket());
                reports.handleStateFile(
                        socket.getStateFiles(),
                        "",
                        report.getText(),
                        () -> socket.sendInstruction(new Instruction("saved", null, null)));
            }
            default -> reports.handleReport(report);
        }
    }

    @Override
    public void onStopping(CompletableFuture<Integer> exitStatus) {
        long halfTimeoutNanos = MILLISECONDS.toNanos(context.stopTimeoutMs()) / 2;
        Report completion = unconfirmedCompletion;
        ControlSocket socket = requireNonNull(process.getSocket());
        if (completion != null) {
            process.waitForEvent(exitStatus, exitStatus, Math.min(CRASH_TIMEOUT, halfTimeoutNanos));
            if (!exitStatus.isDone() && !process.isKilled()) {
                reports.handleReport(completion);
            }
        } else if (socket.hasSubscriber() && !exitStatus.isDone()) {
            socket.sendInstruction(new Instruction("stop", null, null));
            process.waitForEvent(stopAcknowledgement, exitStatus, halfTimeoutNanos);
        }
    }

    @Override
    public void onSignalingSeveralProcesses() {
        stopEndsInput = true;
    }

    @Override
    public void onKilled() {
        deadline.remove();
    }

    @Override
    public void onExited(int status, GracefulStop.@Nullable Result stop) {
        Report completion = unconfirmedCompletion;
        if (completion != null && !reports.hasCompleted()) {
            if (stop == null ? status == 0 : stop.singleProcess()) {
                reports.handleReport(completion);
            } else {
                logLine("report ignored: completed, since the command then ended with status " + status);
            }
        }
        if (stop == null || stopAcknowledgement.isDone()) {
            return;
        }
        if (stop.timedOut()) {
            reports.recordStopTimeout(context.stopTimeoutMs());
        } else if (plannedStop && !stop.singleProcess() && !process.isKilled() && mayHaveState()) {
            reports.recordError(UNACKNOWLEDGED_STOP_ERROR);
        }
    }

    @Override
    public void onReady() {
        if (stagedState.get() != null) {
            reports.recordError("it started without its checkpoint: " + StagedState.SUBSCRIBER_REQUIRED);
        }
        process.getHealth().recordEvent(Readiness.REPORT);
        // The endpoint may have changed after a probe made it ready.
        notifyWorker();
    }

    @Override
    public void onCompleted() {
        process.stop();
        notifyWorker();
    }

    @Override
    public boolean hasCompleted() {
        return reports.hasCompleted();
    }

    @Override
    public String toPublicEndpoint(String endpoint) {
        return context.host().toPublicEndpoint(endpoint);
    }

    @Override
    public void onEndpoint(String endpoint) {
        process.getHealth().getPortHealth().recordEndpoint(endpoint);
    }

    @Override
    public void logLine(String line) {
        output.logLine(line);
    }

    /** A program that knows nothing of reports, such as ffmpeg, has none. */
    private boolean mayHaveState() {
        return hasReported
                || (process.getHealth().hasBeenReady()
                        && Checkpoints.hasState(launch.assignment().getCheckpoint()));
    }

    private void handleStopped() {
        if (process.getStopRequest().isDone()) {
            stopAcknowledgement.complete(true);
        } else {
            logLine("report ignored: stopped, before any stop");
        }
    }

    private void handleCompletion(Report report) {
        if (stopEndsInput) {
            logLine("report ignored: completed, after SIGTERM to a command of several processes");
        } else if (plannedStop || process.getHealth().isSingleProcess()) {
            reports.handleReport(report);
        } else {
            unconfirmedCompletion = report;
            process.stop();
        }
    }

    private void notifyWorker() {
        context.executeUnlessClosed(() -> onChanged.accept(context.loop().nanoTime()));
    }
}
