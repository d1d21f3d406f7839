package io.edgebid.node.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig.Probe;
import io.edgebid.node.config.ProcessExecutorConfig.Readiness;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One execution of a command, in a PID namespace inside the watchdog's. A thread of its own does
 * everything that blocks.
 */
final class TaskProcess implements TaskExecutor.Execution, TaskOutput.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(TaskProcess.class);
    private static final long POLL_INTERVAL_MS = 5;
    /** Shorter parameters would match unrelated text. */
    private static final int MIN_SECRET_LENGTH = 8;

    private final TaskLaunch launch;
    private final Watchdog watchdog;
    private final HealthMonitor monitor;
    private final LongUnaryOperator expiryToDeadline;
    private final TaskHost host;
    private final ActiveClock clock = new ActiveClock();
    private final TaskOutput output;
    private final ProcessHealth health;
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
    private final CompletableFuture<Boolean> killRequest = new CompletableFuture<>();
    private boolean deadlineRemoved;
    private boolean stopTimedOut;
    /** Accessed only on the event loop. */
    private @Nullable Progress result;

    TaskProcess(
            TaskLaunch launch,
            Watchdog watchdog,
            HealthMonitor monitor,
            LongUnaryOperator expiryToDeadline,
            TaskHost host) {
        this.launch = launch;
        this.watchdog = watchdog;
        this.monitor = monitor;
        this.expiryToDeadline = expiryToDeadline;
        this.host = host;
        this.output = new TaskOutput(launch.createEndpoint(host.getName()), this);
        this.health = new ProcessHealth(launch.model(), launch.values().port(), clock);
    }

    /** {@code onEnded} runs on another thread, once the process and its descendants are gone. */
    void start(long expiryNanos, Consumer<Progress> onEnded) {
        advance(0, expiryNanos);
        startThread(() -> {
            String cause;
            try {
                int status = runCommand();
                cause = health.getFailure().getNow(monitor.describeExit(status)) + formatLastLine();
            } catch (IOException e) {
                cause = "the command could not start: " + e.getMessage();
                removeDeadline();
            } catch (InterruptedException e) {
                throw new IllegalStateException("nothing interrupts this thread", e);
            }
            logLine(cause);
            onEnded.accept(describeEnd(cause));
        });
    }

    void setResult(Progress progress) {
        result = progress;
    }

    @Override
    public synchronized void advance(long nowNanos, long expiryNanos) {
        var _ = clock.readNanos();
        if (!deadlineRemoved) {
            watchdog.setDeadline(this, expiryToDeadline.applyAsLong(expiryNanos));
        }
    }

    @Override
    public Progress getProgress() {
        if (result != null) {
            return result;
        }
        boolean hasBeenReady = health.hasBeenReady();
        String notReadyReason = hasBeenReady ? health.getNotReadyReason() : "";
        return new Progress(
                hasBeenReady && notReadyReason.isEmpty()
                        ? ExecutionPhase.EXECUTION_PHASE_READY
                        : ExecutionPhase.EXECUTION_PHASE_STARTED,
                launch.values().slots(),
                output.getState(),
                output.getEndpoint(),
                notReadyReason,
                output.getCheckpointError(),
                "");
    }

    @Override
    public boolean isWorking() {
        return health.isWorking();
    }

    @Override
    public void stop() {
        stopRequest.complete(true);
    }

    @Override
    public void kill() {
        killRequest.complete(true);
        stop();
    }

    @Override
    public void onReport() {
        health.recordReport();
    }

    @Override
    public void onReady() {
        health.recordEvent(Readiness.REPORT);
    }

    @Override
    public String toPublicEndpoint(String endpoint) {
        return host.toPublicEndpoint(endpoint);
    }

    @Override
    public void onCompleted() {
        stop();
    }

    @Override
    public String redactSecrets(String line) {
        return launch.secrets().redactSecrets(line);
    }

    @Override
    public void logLine(String line) {
        LOG.info("{}", (launch.formatName() + ": " + line).replaceAll("[\\p{Cc}&&[^\\t]]", "?"));
    }

    private int runCommand() throws IOException, InterruptedException {
        String input = launch.createInput();
        Process wrapper = launch.startProcess(watchdog.armTimer());
        // The input can exceed a pipe's capacity, and a command need not read it.
        startThread(() -> writeInput(wrapper, input));
        Thread errorReader = startThread(() -> output.readLines(wrapper.getErrorStream(), false));
        Thread reportReader = startThread(() -> output.readLines(wrapper.getInputStream(), true));

        Optional<ProcessHandle> parent = Optional.empty();
        Optional<ProcessHandle> init = Optional.empty();
        while (init.isEmpty() && !wrapper.waitFor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
            parent = parent.or(() -> ChildProcesses.findChild(wrapper.toHandle()));
            init = parent.flatMap(ChildProcesses::findChild);
        }
        if (init.isPresent()) {
            CompletableFuture<ProcessHandle> exit = wrapper.toHandle().onExit();
            monitorCommand(exit, init.get());
            stopCommand(exit, List.of(wrapper.toHandle(), parent.orElseThrow(), init.get()));
        }
        removeDeadline();
        reportReader.join();
        errorReader.join();
        return wrapper.waitFor();
    }

    /** Returns once the command has exited or must stop. */
    private void monitorCommand(CompletableFuture<ProcessHandle> exit, ProcessHandle init) {
        health.setInit(init);
        health.recordEvent(Readiness.START);
        monitor.addProcess(health);
        Probe probe = launch.model().probe();
        Placeholders values =
                launch.values().withHost(TaskHost.toProbeAddress(launch.values().host()));
        Thread prober = probe == null
                ? null
                : startThread(new ProbeLoop(probe, URI.create(values.expandText(probe.url())), health, output, clock));
        CompletableFuture.anyOf(exit, stopRequest, health.getFailure()).join();
        monitor.removeProcess(health);
        if (prober != null) {
            prober.interrupt();
        }
    }

    /** {@code wrappers} begins with the outermost. */
    private void stopCommand(CompletableFuture<ProcessHandle> exit, List<ProcessHandle> wrappers)
            throws InterruptedException {
        ProcessHandle init = wrappers.getLast();
        if (!exit.isDone() && !killRequest.isDone()) {
            stopTimedOut = !new GracefulStop(init, CompletableFuture.anyOf(exit, killRequest), clock)
                    .stopWithin(launch.stopTimeoutMs());
        }
        wrappers.forEach(ProcessHandle::destroyForcibly);
        removeDeadline();
        // The first process of a PID namespace outlives all others.
        while (init.isAlive()) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private Progress describeEnd(String cause) {
        boolean hasState = !output.getState().isEmpty()
                || !launch.assignment().getCheckpoint().getState().isEmpty();
        String checkpointError = output.getCheckpointError();
        if (checkpointError.isEmpty() && stopTimedOut && hasState && !output.isCompleted()) {
            checkpointError =
                    "the process was killed at stop_timeout_ms, %d, so any work after its last checkpoint is lost"
                            .formatted(launch.stopTimeoutMs());
        }
        return new Progress(
                output.isCompleted()
                        ? ExecutionPhase.EXECUTION_PHASE_COMPLETED
                        : ExecutionPhase.EXECUTION_PHASE_STOPPED,
                launch.values().slots(),
                output.getState(),
                "",
                "",
                checkpointError,
                cause);
    }

    /** Clients see a failure, and the API never returns a task's parameters. */
    private String formatLastLine() {
        String parameters = launch.assignment().getSpec().getParameters().strip();
        String line = stopRequest.isDone() ? "" : output.getLastLine();
        String redacted = parameters.length() < MIN_SECRET_LENGTH ? line : line.replace(parameters, "{parameters}");
        return line.isEmpty()
                ? ""
                : "; its last line: "
                        + TaskOutput.truncateLine(redacted)
                                .replaceAll("\\p{Cc}", " ")
                                .strip();
    }

    private synchronized void removeDeadline() {
        deadlineRemoved = true;
        watchdog.removeDeadline(this);
    }

    private static void writeInput(Process wrapper, String input) {
        try (Writer writer = wrapper.outputWriter(UTF_8)) {
            writer.write(input);
        } catch (IOException _) {
            // A command need not read its input.
        }
    }

    private static Thread startThread(Runnable action) {
        return Thread.ofPlatform().daemon().name("task").start(action);
    }
}
