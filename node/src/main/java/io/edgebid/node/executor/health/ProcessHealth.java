package io.edgebid.node.executor.health;

import static java.util.Objects.requireNonNull;

import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.config.ProcessExecutorConfig.Readiness;
import io.edgebid.node.executor.linux.TaskProcessStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a command's processes are ready, and whether they have failed. Times are those of {@code clock}. */
public final class ProcessHealth {
    /** Leaves time for whoever stopped the task, such as a profiler, to continue it. */
    private static final int MAX_BLOCKED_S = 10;

    private final Model model;
    private final PortHealth port;
    private final ActiveClock clock;
    private final CompletableFuture<String> failure = new CompletableFuture<>();
    private final CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    private volatile @Nullable ProcessHandle init;
    private volatile long reportNanos;
    private volatile long launchNanos;
    private volatile boolean blocked;
    private volatile String stopReason = "";
    private volatile String probeReason = "";
    private volatile String loadingReason;

    /** As of the latest check since it became ready. */
    private volatile boolean hadOneProcess;

    /** Accessed only by the thread of the process. */
    private long loadingCpuTicks;

    /** The number of processes that share the startup timeout, once one of them has exceeded it. */
    private int startupTimeoutFactor = 1;

    private StoppedProcesses stopped = StoppedProcesses.NONE;
    private long stoppedSinceNanos;

    public ProcessHealth(Model model, int port, ActiveClock clock) {
        this.model = model;
        this.port = new PortHealth(port);
        this.clock = clock;
        this.loadingReason = "if it never prints edgebid:%s, set readiness to start"
                .formatted(model.server() == null ? "ready" : "loaded");
    }

    /** {@code init} is the first process of the task's PID namespace. */
    public void setInit(ProcessHandle init) {
        launchNanos = clock.readNanos();
        this.init = init;
    }

    /** Called only once the command has been launched. */
    public ProcessHandle getInit() {
        return requireNonNull(init);
    }

    public PortHealth getPortHealth() {
        return port;
    }

    /** Makes the process ready if its model accepts {@code event} for that. */
    public void recordEvent(Readiness event) {
        if (!hasBeenReady() && model.isReadyOn(event)) {
            port.startChecking(getInit());
            // It may close its port before the next check.
            if (TcpPorts.mayHaveSocket(getInit())) {
                PortHealth.detectListeners(List.of(port), TcpPorts.readListening());
            }
            recordReport();
            readiness.complete(true);
        }
    }

    public void recordReport() {
        reportNanos = clock.readNanos();
    }

    /** {@code error} is empty if the probe passed. A process that was still loading need not answer. */
    void recordProbe(String error, boolean mustAnswer) {
        String reason = error.isEmpty() ? "" : "the probe failed: " + error;
        probeReason = mustAnswer ? reason : "";
        loadingReason = reason.isEmpty() ? loadingReason : reason;
    }

    public boolean hasBeenReady() {
        return readiness.isDone();
    }

    /** Completes when the process first becomes ready. For a model server, that is when it has loaded. */
    public CompletableFuture<?> getReadiness() {
        return readiness;
    }

    public boolean isWorking() {
        return hasBeenReady() && !blocked && !failure.isDone();
    }

    /** Completes with the cause once the task must be restarted. */
    public CompletableFuture<String> getFailure() {
        return failure;
    }

    /** Returns why a process that has been ready no longer is, or an empty text. */
    public String getNotReadyReason() {
        return Stream.of(failure.getNow(""), stopReason, port.getNotReadyReason(), probeReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Blocks. Returns whether a process has computed since the previous call, or waits for a processor or a disk. */
    public boolean hasBeenBusy() {
        List<TaskProcessStatus> processes = readProcesses();
        long previousCpuTicks = loadingCpuTicks;
        loadingCpuTicks =
                processes.stream().mapToLong(TaskProcessStatus::cpuTicks).sum();
        return loadingCpuTicks != previousCpuTicks || processes.stream().anyMatch(TaskProcessStatus::isBusy);
    }

    /** Blocks. Returns whether the command was one process at the latest check, and has no more now. */
    public boolean isSingleProcess() {
        return hadOneProcess && countRunning(readProcesses()) <= 1;
    }

    /** Blocks. */
    public boolean hasProcesses() {
        return countRunning(readProcesses()) > 0;
    }

    public Model getModel() {
        return model;
    }

    /**
     * Checks the processes of one model that are loading. If one exceeds its timeout, they may be sharing a disk or a link.
     * The others then get the time to load in turn, or each attempt would fail like the last (journal/launch-queue.md).
     */
    static void checkStartupTimeouts(List<ProcessHealth> loading) {
        boolean contended = loading.stream().anyMatch(health -> health.startupTimeoutFactor > 1);
        for (ProcessHealth health : loading) {
            health.extendStartupTimeout(contended ? loading.size() : 1);
            if (health.checkStartupTimeout() && !contended) {
                contended = true;
                loading.forEach(other -> other.extendStartupTimeout(loading.size()));
            }
        }
    }

    private void extendStartupTimeout(int factor) {
        startupTimeoutFactor = Math.max(startupTimeoutFactor, factor);
    }

    /** Returns whether it has failed. */
    private boolean checkStartupTimeout() {
        double timeoutS = model.getStartupTimeoutS();
        return !hasBeenReady()
                && hasPassed(timeoutS * startupTimeoutFactor, clock.readNanos() - launchNanos)
                && failure.complete(
                        "the process was not ready within startup_timeout_s, " + timeoutS + ": " + loadingReason);
    }

    private List<TaskProcessStatus> readProcesses() {
        try {
            return init == null ? List.of() : TaskProcessStatus.readAll(init);
        } catch (IOException _) {
            // The task has just ended.
            return List.of();
        }
    }

    private static long countRunning(List<TaskProcessStatus> processes) {
        return processes.stream().filter(process -> !process.hasExited()).count();
    }

    public void checkProcesses() {
        long nowNanos = clock.readNanos();
        boolean ready = hasBeenReady();
        List<TaskProcessStatus> processes = readProcesses();
        if (ready && !processes.isEmpty()) {
            hadOneProcess = countRunning(processes) == 1;
        }
        checkStopped(StoppedProcesses.findIn(processes), nowNanos);
        if (ready && model.server() == null && hasPassed(model.heartbeatTimeoutS(), nowNanos - reportNanos)) {
            // In a model server, each task has its own heartbeat.
            failure.complete("the process reported nothing within heartbeat_timeout_s, " + model.heartbeatTimeoutS());
        }
    }

    private void checkStopped(StoppedProcesses sample, long nowNanos) {
        boolean unchanged = sample.equals(stopped) && !sample.cpuTicks().isEmpty();
        if (!unchanged) {
            stopped = sample;
            stoppedSinceNanos = nowNanos;
        }
        blocked = unchanged && sample.blocksTask();
        boolean needed = unchanged && sample.includesForeground() && reportNanos < stoppedSinceNanos;
        stopReason = blocked || needed ? "a process was stopped by a signal" : "";
        if (blocked && nowNanos - stoppedSinceNanos >= TimeUnit.SECONDS.toNanos(MAX_BLOCKED_S)) {
            failure.complete("the process was stopped by a signal for " + MAX_BLOCKED_S + " s");
        }
    }

    public static boolean hasPassed(@Nullable Double timeoutS, long durationNanos) {
        return timeoutS != null && durationNanos >= timeoutS * TimeUnit.SECONDS.toNanos(1);
    }
}
