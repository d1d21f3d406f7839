package io.edgebid.node.executor.command;

import static io.edgebid.node.executor.command.ProcessContext.startThread;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.edgebid.api.ProcessText;
import io.edgebid.core.model.Timing;
import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.config.ProcessExecutorConfig.Probe;
import io.edgebid.node.config.ProcessExecutorConfig.Readiness;
import io.edgebid.node.executor.control.ControlSocket;
import io.edgebid.node.executor.control.ProcessOutput;
import io.edgebid.node.executor.driver.TaskDriver;
import io.edgebid.node.executor.driver.TaskHandle;
import io.edgebid.node.executor.health.ActiveClock;
import io.edgebid.node.executor.health.ProbeLoop;
import io.edgebid.node.executor.health.ProcessHealth;
import io.edgebid.node.executor.resource.Cgroups;
import io.edgebid.node.executor.resource.LaunchQueue;
import io.edgebid.node.executor.resource.ProcessLimits;
import io.edgebid.node.executor.resource.TaskHost;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a model's command, for one task or as a server, in a PID namespace inside the watchdog's. From its turn in the
 * launch queue on, a thread of its own does everything that blocks.
 */
public final class CommandProcess {
    /** A loading process keeps its launch permit while it has been busy within this time. */
    private static final long LOAD_SAMPLE_INTERVAL = MILLISECONDS.toNanos(100);

    /** How long the descendants of a command may outlive it if it has exited with status 0. */
    private static final long DESCENDANT_TIMEOUT = MILLISECONDS.toNanos(2000);

    private final ProcessContext context;
    private final Model model;

    private final Placeholders values;
    private final ProcessOutput output;
    private final ActiveClock clock = new ActiveClock();
    private final ProcessHealth health;
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
    private final CompletableFuture<Boolean> killRequest = new CompletableFuture<>();
    /** Completes with true when the sandbox may run the command, or with false if a stop came first. */
    private final CompletableFuture<Boolean> launchDecision = new CompletableFuture<>();

    /** Set before the launch is decided. */
    private volatile @Nullable TaskHandle task;

    private volatile @Nullable ControlSocket socket;
    private volatile ProcessLimits limits;
    private volatile Cgroups.@Nullable Group cgroup;
    private String memoryKill = "";
    private volatile @Nullable SpareSandbox spareSandbox;

    /** No method is called on the event loop, except {@link #onKilled} for a command that never ran. */
    public interface Listener extends ProcessOutput.ReportHandler {
        /** May block. The command starts only if this returns. */
        default void beforeStart() throws IOException {}

        /** Has a thread of its own, since a command need not read. {@code creatorPid} identifies the watchdog's namespace. */
        void writeInput(OutputStream input, long creatorPid) throws IOException, InterruptedException;

        /** A process has asked for its instructions on the control socket. */
        default void onSubscribed() {}

        /** The command has exited or must stop. Returns when it may get SIGTERM, at the latest after half of the timeout. */
        default void onStopping(CompletableFuture<Integer> exitStatus) {}

        /** The command is about to get SIGTERM, and has several processes. */
        default void onSignalingSeveralProcesses() {}

        /** Every process is dead or has been sent SIGKILL. It may be called twice. */
        void onKilled();

        /** Every report has been handled. {@code stop} is null if the command got no SIGTERM. */
        default void onExited(int status, GracefulStop.@Nullable Result stop) {}
    }

    public CommandProcess(
            ProcessContext context, Model model, ProcessLimits limits, Placeholders values, ProcessOutput output) {
        this.context = context;
        this.model = model;
        this.limits = limits;
        this.values = values;
        this.output = output;
        this.health = new ProcessHealth(model, values.port(), clock);
    }

    /** {@code onEnded} gets the cause on the event loop, once the process and its descendants are gone. */
    public void start(int priority, Listener listener, Consumer<String> onEnded) {
        LaunchQueue.Permit permit = context.launches().requestPermit(priority);
        Consumer<String> finish = cause -> {
            permit.release();
            output.logEnd(cause);
            context.executeUnlessClosed(() -> onEnded.accept(cause));
        };
        var _ = CompletableFuture.anyOf(permit.getGrant(), stopRequest).thenRun(() -> {
            try {
                checkNotStopped();
                startThread(() -> finish.accept(runUntilEnd(listener, permit)));
            } catch (IOException | OutOfMemoryError e) {
                finish.accept(abortLaunch(listener, e));
            }
        });
    }

    /** Must be called at each step of the worker, or the timeouts stand still. */
    public void advanceClock() {
        var _ = clock.readNanos();
    }

    public ProcessHealth getHealth() {
        return health;
    }

    /** Null until the sandbox exists. */
    public @Nullable ControlSocket getSocket() {
        return socket;
    }

    /** Blocks. Called only once the command has been launched. Its memory never falls, since a process need not return any. */
    public void updateLimits(ProcessLimits needed) throws IOException {
        ProcessLimits previous = limits;
        ProcessLimits next = new ProcessLimits(Math.max(previous.memoryMib(), needed.memoryMib()), needed.slotCount());
        Cgroups.Group group = cgroup;
        if (group != null && !next.equals(previous)) {
            group.setLimits(next);
        }
        if (next.getEnforcedMemoryMib() > previous.getEnforcedMemoryMib()) {
            requireNonNull(task).resizeStorage(next.getEnforcedMemoryMib());
        }
        limits = next;
    }

    /** Must precede {@link #start}. */
    void useSandbox(SpareSandbox sandbox) {
        spareSandbox = sandbox;
    }

    CompletableFuture<?> getStopRequest() {
        return stopRequest;
    }

    public void stop() {
        launchDecision.complete(false);
        stopRequest.complete(true);
    }

    /** When this returns, the command has been sent SIGKILL or will never run. Its own thread may wake too late for that. */
    public void kill() {
        launchDecision.complete(false);
        TaskHandle handle = task;
        if (handle != null) {
            handle.killTask();
        }
        killRequest.complete(true);
        stop();
    }

    /** Blocks until {@code event}, the command's exit or its kill, for at most {@code timeoutNanos} of the node's active time. */
    void waitForEvent(CompletableFuture<?> event, CompletableFuture<?> exit, long timeoutNanos) {
        CompletableFuture<?> first = CompletableFuture.anyOf(event, exit, killRequest);
        long endNanos = clock.readNanos() + timeoutNanos;
        while (!first.isDone() && clock.readNanos() < endNanos) {
            first.copy()
                    .completeOnTimeout(null, Math.min(endNanos - clock.readNanos(), Timing.TICK_INTERVAL), NANOSECONDS)
                    .join();
        }
    }

    boolean isKilled() {
        return killRequest.isDone();
    }

    private void checkNotStopped() throws IOException {
        if (!launchDecision.getNow(true)) {
            throw new IOException("it was stopped before its launch");
        }
    }

    /** {@code error} is an {@link OutOfMemoryError} if the host has no thread left. */
    private String abortLaunch(Listener listener, Throwable error) {
        kill();
        listener.onKilled();
        return "the command could not start: " + error.getMessage();
    }

    private String runUntilEnd(Listener listener, LaunchQueue.Permit permit) {
        // Its port is checked during a slow stop too.
        context.monitor().addPort(health.getPortHealth());
        try {
            int status = runCommand(listener, permit);
            String lastLine = stopRequest.isDone() ? "" : output.getLastLine();
            return describeEnd(status) + (lastLine.isEmpty() ? "" : ProcessText.LAST_LINE_PREFIX + lastLine);
        } catch (IOException | OutOfMemoryError e) {
            return abortLaunch(listener, e);
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts this thread", e);
        } finally {
            context.monitor().removeProcess(health);
            context.monitor().removePort(health.getPortHealth());
        }
    }

    private int runCommand(Listener listener, LaunchQueue.Permit permit) throws IOException, InterruptedException {
        listener.beforeStart();
        long creatorPid = context.watchdog().armTimer();
        checkNotStopped();
        TaskDriver.TaskConfig config = createConfig(model, values, limits);
        SpareSandbox spare = spareSandbox;
        TaskHandle built = spare == null ? null : spare.takeSandbox(creatorPid, config);
        TaskHandle handle = built != null ? built : context.driver().startTask(creatorPid, config);
        task = handle;
        ProcessOutput.ReportHandler handler = report -> {
            health.recordReport();
            listener.handleReport(report);
        };
        List<Thread> readers;
        GracefulStop.Result stop;
        try {
            readers = List.of(
                    startThread(() -> output.readLines(handle.getStandardError(), null)),
                    startThread(() -> output.readLines(handle.getStandardOutput(), handler)));
            health.setInit(handle.getInit());
            cgroup = context.cgroups().createGroup(handle.getCommandPid(), limits);
            ControlSocket created =
                    new ControlSocket(context.selector(), handle.getInit(), output, handler, listener::onSubscribed);
            socket = created;
            created.bindListener();
            launchDecision.complete(true);
            checkNotStopped();
            stop = runUntilStopped(handle, listener, permit, creatorPid);
        } finally {
            handle.killTask();
            listener.onKilled();
            handle.destroyTask();
            removeCgroup();
            if (socket != null) {
                socket.close();
            }
        }
        for (Thread reader : readers) {
            reader.join();
        }
        int status = handle.waitForTask().join();
        listener.onExited(status, stop);
        return status;
    }

    /** Only without a cgroup must it guess from the machine's count of OOM kills. */
    private String describeEnd(int status) {
        String exit =
                cgroup == null ? context.monitor().describeExit(status) : "the command exited with status " + status;
        return memoryKill.isEmpty() ? health.getFailure().getNow(exit) : memoryKill;
    }

    private void removeCgroup() {
        try (Cgroups.Group group = cgroup) {
            memoryKill = group == null ? "" : group.describeMemoryKill(limits);
        } catch (IOException e) {
            output.logLine("cannot read the events of its cgroup: " + e.getMessage());
        }
    }

    static TaskDriver.TaskConfig createConfig(Model model, Placeholders values, ProcessLimits limits) {
        Map<String, String> environment = new HashMap<>(model.getEnvironment());
        environment.replaceAll((_, value) -> values.expandText(value));
        if (!values.devices().isEmpty()) {
            environment.putIfAbsent("EDGEBID_DEVICES", String.join(",", values.devices()));
        }
        environment.put(ControlSocket.VARIABLE, ControlSocket.PATH.toString());
        return new TaskDriver.TaskConfig(
                model.command().stream().map(values::expandText).toList(),
                environment,
                limits,
                model.createAdapterCommand().stream().map(values::expandText).toList(),
                model.findImage(),
                model.listArtifacts(),
                values.listDeviceIds());
    }

    private GracefulStop.@Nullable Result runUntilStopped(
            TaskHandle handle, Listener listener, LaunchQueue.Permit permit, long creatorPid) {
        CompletableFuture<Integer> exit = handle.waitForTask();
        handle.releaseTask();
        Thread writer = startThread(() -> writeInput(handle, listener, creatorPid));
        try {
            monitorCommand(CompletableFuture.anyOf(exit, stopRequest, health.getFailure()), permit);
            long startNanos = clock.readNanos();
            listener.onStopping(exit);
            if (exit.getNow(-1) == 0) {
                waitForDescendants();
            }
            return exit.isDone() || killRequest.isDone()
                    ? null
                    : new GracefulStop(handle, killRequest, clock)
                            .stopProcesses(
                                    startNanos,
                                    MILLISECONDS.toNanos(context.stopTimeoutMs()),
                                    listener::onSignalingSeveralProcesses);
        } finally {
            writer.interrupt();
        }
    }

    /** They may still pass on the command's last reports, as in {@code exec > >(tee log)}. */
    private void waitForDescendants() {
        long endNanos = clock.readNanos() + DESCENDANT_TIMEOUT;
        try (PollBackoff backoff = new PollBackoff()) {
            while (health.hasProcesses() && !killRequest.isDone() && clock.readNanos() < endNanos) {
                LockSupport.parkNanos(backoff.computeIntervalNanos());
            }
        }
    }

    /** Returns at {@code end}, when the command has exited or must stop. */
    private void monitorCommand(CompletableFuture<?> end, LaunchQueue.Permit permit) {
        health.recordEvent(Readiness.START);
        context.monitor().addProcess(health);
        Probe probe = model.probe();
        Placeholders probeValues = values.withHost(TaskHost.toProbeAddress(values.host()));
        Thread prober = probe == null
                ? null
                : startThread(
                        new ProbeLoop(probe, URI.create(probeValues.expandText(probe.url())), health, output, clock));
        waitWhileLoading(CompletableFuture.anyOf(end, health.getReadiness()));
        permit.release();
        end.join();
        context.monitor().removeProcess(health);
        if (prober != null) {
            prober.interrupt();
        }
    }

    /** A process that only waits, as for its camera, takes nothing from the others. */
    private void waitWhileLoading(CompletableFuture<?> loadEnd) {
        long endNanos = System.nanoTime() + LaunchQueue.MAX_PERMIT_DURATION;
        do {
            loadEnd.copy()
                    .completeOnTimeout(null, LOAD_SAMPLE_INTERVAL, NANOSECONDS)
                    .join();
        } while (!loadEnd.isDone() && endNanos - System.nanoTime() > 0 && health.hasBeenBusy());
    }

    private static void writeInput(TaskHandle handle, Listener listener, long creatorPid) {
        try (OutputStream input = handle.getStandardInput()) {
            listener.writeInput(input, creatorPid);
        } catch (IOException | InterruptedException _) {
            // The command has ended, or closed its input.
        }
    }
}
