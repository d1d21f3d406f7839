package io.edgebid.node.executor;

import io.edgebid.api.json.Json;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.config.ProcessExecutorConfig.Readiness;
import io.edgebid.node.executor.ProcessOutput.Report;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One execution of a one-task command. */
final class TaskProcess implements TaskExecutor.Execution, CommandProcess.Listener, TaskReports.Listener {
    private final ProcessContext context;
    private final TaskLaunch launch;
    private final CompletableFuture<?> memoryFree;
    private final LongConsumer onChanged;
    private final SecretReferences secrets;
    private final ProcessOutput output;
    private final CommandProcess process;
    private final TaskReports reports;
    private final LeaseDeadline deadline;
    private volatile String parameters = "";
    /** Accessed only on the event loop. */
    private @Nullable Progress result;

    /** The command is launched once {@code memoryFree} has completed. */
    TaskProcess(ProcessContext context, TaskLaunch launch, CompletableFuture<?> memoryFree, LongConsumer onChanged) {
        this.context = context;
        this.launch = launch;
        this.memoryFree = memoryFree;
        this.onChanged = onChanged;
        this.secrets = context.createSecrets(launch.model());
        this.output = new ProcessOutput(secrets, line -> ProcessOutput.writeLog(launch.formatName(), line));
        this.process = new CommandProcess(
                context,
                launch.model(),
                launch.assignment().getSpec().getMemoryMib(),
                launch.createPlaceholders(),
                output);
        this.reports = launch.createReports(context.host(), this);
        this.deadline = new LeaseDeadline(context);
    }

    /** {@code releaseResources} runs on the event loop, once the process and its descendants are gone. */
    void start(long expiryNanos, Runnable releaseResources) {
        deadline.setExpiry(expiryNanos);
        var _ = process.getHealth().getReadiness().thenRun(this::notifyWorker);
        process.start(this, cause -> {
            if (process.hasStopTimedOut()) {
                reports.recordStopTimeout(context.stopTimeoutMs());
            }
            releaseResources.run();
            result = reports.describeEnd(cause);
            onChanged.accept(context.loop().nanoTime());
        });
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
    public boolean isWorking() {
        return process.getHealth().isWorking();
    }

    @Override
    public void stop() {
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
            CompletableFuture.anyOf(memoryFree, process.getStopRequest())
                    .completeOnTimeout(
                            null, PendingReleases.computeTimeoutMs(context, launch.model()), TimeUnit.MILLISECONDS)
                    .join();
        }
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
    public void handleReport(Report report) {
        reports.handleReport(report);
    }

    @Override
    public void onKilled() {
        deadline.remove();
    }

    @Override
    public void onReady() {
        process.getHealth().recordEvent(Readiness.REPORT);
        // The endpoint may have changed after a probe made it ready.
        notifyWorker();
    }

    @Override
    public void onCompleted() {
        stop();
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

    private void notifyWorker() {
        context.executeUnlessClosed(() -> onChanged.accept(context.loop().nanoTime()));
    }
}
