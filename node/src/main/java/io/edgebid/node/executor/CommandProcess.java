package io.edgebid.node.executor;

import static io.edgebid.node.executor.ProcessContext.startThread;

import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.config.ProcessExecutorConfig.Probe;
import io.edgebid.node.config.ProcessExecutorConfig.Readiness;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a model's command, for one task or as a server, in a PID namespace inside the watchdog's. A thread of its own
 * does everything that blocks.
 */
final class CommandProcess {
    private final ProcessContext context;
    private final Model model;
    private final long memoryMib;
    private final Placeholders values;
    private final ProcessOutput output;
    private final ActiveClock clock = new ActiveClock();
    private final ProcessHealth health;
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
    private final CompletableFuture<Boolean> killRequest = new CompletableFuture<>();
    /** Completes with true when the sandbox may run the command, or with false if a kill came first. */
    private final CompletableFuture<Boolean> launchDecision = new CompletableFuture<>();

    /** The first process of the sandbox, whose death kills all others. Set before the launch is decided. */
    private volatile @Nullable ProcessDescriptor initDescriptor;

    private volatile boolean stopTimedOut;
    /** A process that has had no SIGTERM yet may take the end of its input for the end of its task. */
    private volatile boolean stopEndsInput;

    /** No method is called on the event loop. */
    interface Listener extends ProcessOutput.ReportHandler {
        /** May block. The command starts only if this returns. */
        default void beforeStart() throws IOException {}

        /** Has a thread of its own, since a command need not read. {@code creatorPid} identifies the watchdog's namespace. */
        void writeInput(OutputStream input, long creatorPid) throws IOException, InterruptedException;

        /** The command has exited or must stop. */
        default void onStopping() {}

        /** Every process is dead or has been sent SIGKILL. It may be called twice. */
        void onKilled();
    }

    CommandProcess(ProcessContext context, Model model, long memoryMib, Placeholders values, ProcessOutput output) {
        this.context = context;
        this.model = model;
        this.memoryMib = memoryMib;
        this.values = values;
        this.output = output;
        this.health = new ProcessHealth(model, values.port(), clock);
    }

    /** {@code onEnded} gets the cause on the event loop, once the process and its descendants are gone. */
    void start(Listener listener, Consumer<String> onEnded) {
        startThread(() -> {
            // Its port is checked during a slow stop too.
            context.monitor().addPort(health.getPortHealth());
            String cause = runUntilEnd(listener);
            context.monitor().removePort(health.getPortHealth());
            output.logEnd(cause);
            context.executeUnlessClosed(() -> onEnded.accept(cause));
        });
    }

    /** Must be called at each step of the worker, or the timeouts stand still. */
    void advanceClock() {
        var _ = clock.readNanos();
    }

    ProcessHealth getHealth() {
        return health;
    }

    CompletableFuture<?> getStopRequest() {
        return stopRequest;
    }

    boolean hasStopTimedOut() {
        return stopTimedOut;
    }

    void stop() {
        stopRequest.complete(true);
    }

    /** When this returns, the command has been sent SIGKILL or will never run. Its own thread may wake too late for that. */
    void kill() {
        launchDecision.complete(false);
        ProcessDescriptor init = initDescriptor;
        if (init != null) {
            init.kill();
        }
        killRequest.complete(true);
        stop();
    }

    /** Returns whether a kill came so early that the command will never run. */
    private boolean isLaunchCancelled() {
        return !launchDecision.getNow(true);
    }

    private String runUntilEnd(Listener listener) {
        try {
            int status = runCommand(listener);
            String lastLine = stopRequest.isDone() ? "" : output.getLastLine();
            return health.getFailure().getNow(context.monitor().describeExit(status))
                    + (lastLine.isEmpty() ? "" : "; its last line: " + lastLine);
        } catch (IOException | OutOfMemoryError e) {
            // The latter if the host has no thread left.
            kill();
            listener.onKilled();
            return "the command could not start: " + e.getMessage();
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts this thread", e);
        }
    }

    private int runCommand(Listener listener) throws IOException, InterruptedException {
        listener.beforeStart();
        long creatorPid = context.watchdog().armTimer();
        if (isLaunchCancelled()) {
            throw new IOException("it was killed before its launch");
        }
        Process wrapper = startProcess(creatorPid);
        try {
            return superviseSandbox(wrapper, listener, creatorPid);
        } catch (IOException | OutOfMemoryError e) {
            // A sandbox that has not been released exits at the end of its input.
            wrapper.destroyForcibly();
            throw e;
        }
    }

    private int superviseSandbox(Process wrapper, Listener listener, long creatorPid)
            throws IOException, InterruptedException {
        Thread errorReader = startThread(() -> output.readLines(wrapper.getErrorStream(), null));
        Thread reportReader = startThread(() -> output.readLines(wrapper.getInputStream(), report -> {
            health.recordReport();
            if (stopEndsInput && report.name().equals("completed")) {
                output.logLine(
                        "report ignored: completed, during a stop that may end a process's input before its SIGTERM");
            } else {
                listener.handleReport(report);
            }
        }));

        Optional<ProcessHandle> parent = Optional.empty();
        Optional<ProcessHandle> init = Optional.empty();
        try (PollBackoff backoff = new PollBackoff()) {
            while (init.isEmpty() && !wrapper.waitFor(backoff.computeIntervalNanos(), TimeUnit.NANOSECONDS)) {
                parent = parent.or(() -> ChildProcesses.findChild(wrapper.toHandle()));
                init = parent.filter(Namespaces::isSandboxParent).flatMap(ChildProcesses::findChild);
            }
        }
        if (init.isPresent()) {
            try (ProcessDescriptor descriptor = new ProcessDescriptor(init.get())) {
                health.setInit(init.get());
                initDescriptor = descriptor;
                try {
                    runUntilStopped(wrapper, listener, creatorPid);
                } finally {
                    descriptor.kill();
                    listener.onKilled();
                    // The first process of a PID namespace outlives all others.
                    descriptor.waitForExit();
                }
            }
        }
        listener.onKilled();
        reportReader.join();
        errorReader.join();
        return wrapper.waitFor();
    }

    /** Blocks. {@code creatorPid} is the process that created the node's namespace. */
    private Process startProcess(long creatorPid) throws IOException, InterruptedException {
        List<String> command = model.command().stream().map(values::expandText).toList();
        Map<String, String> environment = new HashMap<>(model.getEnvironment());
        environment.replaceAll((_, value) -> values.expandText(value));
        if (!values.devices().isEmpty()) {
            environment.putIfAbsent("EDGEBID_DEVICES", String.join(",", values.devices()));
        }
        return context.fileSystem().startProcess(creatorPid, command, environment, memoryMib);
    }

    /** Returns once the command has exited or must stop. */
    private void monitorCommand(CompletableFuture<ProcessHandle> exit) {
        health.recordEvent(Readiness.START);
        context.monitor().addProcess(health);
        Probe probe = model.probe();
        Placeholders probeValues = values.withHost(TaskHost.toProbeAddress(values.host()));
        Thread prober = probe == null
                ? null
                : startThread(
                        new ProbeLoop(probe, URI.create(probeValues.expandText(probe.url())), health, output, clock));
        CompletableFuture.anyOf(exit, stopRequest, health.getFailure()).join();
        context.monitor().removeProcess(health);
        if (prober != null) {
            prober.interrupt();
        }
    }

    private void runUntilStopped(Process wrapper, Listener listener, long creatorPid) {
        if (!launchDecision.complete(true)) {
            return;
        }
        CompletableFuture<ProcessHandle> exit = wrapper.toHandle().onExit();
        Thread writer = startThread(() -> writeInput(wrapper, listener, creatorPid));
        monitorCommand(exit);
        listener.onStopping();
        if (!exit.isDone() && !killRequest.isDone()) {
            try (PollBackoff backoff = new PollBackoff()) {
                stopTimedOut = !new GracefulStop(health.getInit(), CompletableFuture.anyOf(exit, killRequest), clock)
                        .stopWithin(context.stopTimeoutMs(), backoff, () -> stopEndsInput = true);
            }
        }
        writer.interrupt();
    }

    private static void writeInput(Process wrapper, Listener listener, long creatorPid) {
        try (OutputStream input = wrapper.getOutputStream()) {
            Namespaces.releaseCommand(input);
            listener.writeInput(input, creatorPid);
        } catch (IOException | InterruptedException _) {
            // The command has ended, or closed its input.
        }
    }
}
