package io.edgebid.node.executor;

import io.edgebid.core.model.Timing;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a task's processes still work. Without settings it fails them only on certain evidence, because a
 * healthy process need not report anything or open its port. Times are those of {@link System#nanoTime}.
 */
final class ProcessHealth {
    /** Leaves time for whoever stopped the task, such as a profiler, to continue it. */
    private static final int MAX_BLOCKED_S = 10;

    private final Model model;
    private final int port;
    private final TaskOutput output;
    private final CompletableFuture<String> failure = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private volatile @Nullable ProcessHandle init;
    private volatile boolean hasListened;
    private volatile boolean blocked;
    private volatile String stopReason = "";
    private volatile String portReason = "";
    private volatile String probeReason = "";

    private final ReportCadence cadence = new ReportCadence();
    private StoppedProcesses stopped = StoppedProcesses.NONE;
    private long stoppedSinceNanos;
    private boolean portWasClosed;

    ProcessHealth(Model model, int port, TaskOutput output) {
        this.model = model;
        this.port = port;
        this.output = output;
    }

    /** {@code init} is the first process of the task's PID namespace. */
    void setInit(ProcessHandle init) {
        this.init = init;
    }

    /** Completes with the cause once the task must be restarted. */
    CompletableFuture<String> getFailure() {
        return failure;
    }

    /** Returns an empty text if nothing is wrong. */
    String getNotReadyReason() {
        return Stream.of(failure.getNow(""), stopReason, portReason, probeReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse("");
    }

    boolean cannotWork() {
        return blocked || failure.isDone();
    }

    void setProbeReason(String reason) {
        probeReason = reason;
    }

    /** Also called when the process gets ready, since it may close its port before the next check. */
    void detectListener() {
        ProcessHandle current = init;
        try {
            if (!hasListened && current != null && TcpPorts.isListening(current, port)) {
                hasListened = true;
            }
        } catch (IOException _) {
            // The monitor reads the same table, and logs the cause.
        }
    }

    void checkProcesses(long nowNanos) {
        boolean ready = output.isReady();
        long reportNanos = output.getReportNanos();
        if (ready) {
            cadence.addSample(reportNanos);
        }
        ProcessHandle current = init;
        checkStopped(current == null ? StoppedProcesses.NONE : StoppedProcesses.read(current), nowNanos);
        if (!ready && hasPassed(model.startupTimeoutS(), nowNanos - startNanos)) {
            failure.complete("the process was not ready within startup_timeout_s, " + model.startupTimeoutS());
        }
        boolean working = ready || (model.startupTimeoutS() == null && reportNanos != Timing.NEVER);
        if (working && hasPassed(model.heartbeatTimeoutS(), nowNanos - reportNanos)) {
            failure.complete("the process reported nothing within heartbeat_timeout_s, " + model.heartbeatTimeoutS());
        }
    }

    boolean hasStoppedListening(BitSet listeningPorts) {
        return hasListened && !listeningPorts.get(port);
    }

    /** A server for one stream may stop listening once it has its connection, and one that still reports works without its port. */
    void checkPort(BitSet listeningPorts, BitSet connectedPorts, long nowNanos) {
        if (output.isReady() && listeningPorts.get(port)) {
            detectListener();
        }
        boolean closed = hasStoppedListening(listeningPorts) && !connectedPorts.get(port);
        // One reading can miss a socket while the table changes.
        portReason = closed && portWasClosed && cadence.isOverdue(nowNanos) ? "the process closed port " + port : "";
        portWasClosed = closed;
    }

    private void checkStopped(StoppedProcesses sample, long nowNanos) {
        boolean unchanged = sample.equals(stopped) && !sample.cpuTicks().isEmpty();
        if (!unchanged) {
            stopped = sample;
            stoppedSinceNanos = nowNanos;
        }
        blocked = unchanged && sample.blocksTask();
        // A task may pause a helper, so there must be a sign that it depends on the stopped process.
        boolean needed = sample.includesForeground()
                ? output.getReportNanos() < stoppedSinceNanos
                : cadence.hasEndedAt(stoppedSinceNanos, nowNanos);
        stopReason = blocked || (unchanged && needed) ? "a process was stopped by a signal" : "";
        if (blocked && nowNanos - stoppedSinceNanos >= TimeUnit.SECONDS.toNanos(MAX_BLOCKED_S)) {
            failure.complete("the process was stopped by a signal for " + MAX_BLOCKED_S + " s");
        }
    }

    private static boolean hasPassed(@Nullable Double timeoutS, long durationNanos) {
        return timeoutS != null && durationNanos >= timeoutS * TimeUnit.SECONDS.toNanos(1);
    }
}
