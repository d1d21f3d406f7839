package io.edgebid.node.executor;

import static java.util.Objects.requireNonNull;

import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.config.ProcessExecutorConfig.Readiness;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a command's processes are ready, and whether they have failed. Times are those of {@code clock}. */
final class ProcessHealth {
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

    private StoppedProcesses stopped = StoppedProcesses.NONE;
    private long stoppedSinceNanos;

    ProcessHealth(Model model, int port, ActiveClock clock) {
        this.model = model;
        this.port = new PortHealth(port);
        this.clock = clock;
        this.loadingReason = "if it never prints edgebid:%s, set readiness to start"
                .formatted(model.server() == null ? "ready" : "loaded");
    }

    /** {@code init} is the first process of the task's PID namespace. */
    void setInit(ProcessHandle init) {
        launchNanos = clock.readNanos();
        this.init = init;
    }

    /** Called only once the command has been launched. */
    ProcessHandle getInit() {
        return requireNonNull(init);
    }

    PortHealth getPortHealth() {
        return port;
    }

    /** Makes the process ready if its model accepts {@code event} for that. */
    void recordEvent(Readiness event) {
        if (!hasBeenReady() && model.isReadyOn(event)) {
            port.startChecking(getInit());
            // It may close its port before the next check.
            PortHealth.detectListeners(List.of(port), TcpPorts.readListening());
            recordReport();
            readiness.complete(true);
        }
    }

    void recordReport() {
        reportNanos = clock.readNanos();
    }

    /** {@code error} is empty if the probe passed. A process that was still loading need not answer. */
    void recordProbe(String error, boolean mustAnswer) {
        String reason = error.isEmpty() ? "" : "the probe failed: " + error;
        probeReason = mustAnswer ? reason : "";
        loadingReason = reason.isEmpty() ? loadingReason : reason;
    }

    boolean hasBeenReady() {
        return readiness.isDone();
    }

    /** Completes when the process first becomes ready. For a model server, that is when it has loaded. */
    CompletableFuture<?> getReadiness() {
        return readiness;
    }

    boolean isWorking() {
        return hasBeenReady() && !blocked && !failure.isDone();
    }

    /** Completes with the cause once the task must be restarted. */
    CompletableFuture<String> getFailure() {
        return failure;
    }

    /** Returns why a process that has been ready no longer is, or an empty text. */
    String getNotReadyReason() {
        return Stream.of(failure.getNow(""), stopReason, port.getNotReadyReason(), probeReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse("");
    }

    void checkProcesses() {
        long nowNanos = clock.readNanos();
        checkStopped(init == null ? StoppedProcesses.NONE : StoppedProcesses.read(init), nowNanos);
        double timeoutS = model.getStartupTimeoutS();
        if (!hasBeenReady() && hasPassed(timeoutS, nowNanos - launchNanos)) {
            failure.complete("the process was not ready within startup_timeout_s, " + timeoutS + ": " + loadingReason);
        } else if (hasBeenReady()
                && model.server() == null
                && hasPassed(model.heartbeatTimeoutS(), nowNanos - reportNanos)) {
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

    static boolean hasPassed(@Nullable Double timeoutS, long durationNanos) {
        return timeoutS != null && durationNanos >= timeoutS * TimeUnit.SECONDS.toNanos(1);
    }
}
