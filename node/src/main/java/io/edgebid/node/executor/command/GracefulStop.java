package io.edgebid.node.executor.command;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.edgebid.node.executor.driver.TaskHandle;
import io.edgebid.node.executor.health.ActiveClock;
import io.edgebid.node.executor.linux.Signals;
import io.edgebid.node.executor.linux.TaskProcessStatus;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends each process of a task one SIGTERM, and waits for them all. The command gets it first, and a descendant once its
 * parent has exited, because a parent may forward the signal or need a helper for its checkpoint. A parent that ignores
 * the signal does neither, so its children get it at once, as all descendants do after half of the timeout.
 *
 * <p>No order suits every command, so nothing relies on this one: see {@link Result#singleProcess} and journal/process-stop.md.
 */
public final class GracefulStop {
    /** How long a process that SIGTERM would end at once may go on computing, as tee does with its last input. */
    private static final long BUSY_TIMEOUT = MILLISECONDS.toNanos(200);

    private final TaskHandle task;
    private final CompletableFuture<?> killRequest;
    private final ActiveClock clock;
    private final Set<ProcessId> signaled = new HashSet<>();
    /** Those of them that ignored the signal when they got it. */
    private final Set<ProcessId> ignoring = new HashSet<>();

    private long othersRunningNanos;
    private boolean inspected;
    private boolean singleProcess;

    private record ProcessId(int pid, long startTicks) {
        ProcessId(TaskProcessStatus process) {
            this(process.pid(), process.startTicks());
        }
    }

    /** With {@code singleProcess}, no other process existed that could have ended its input, or have lost its output */
    public record Result(boolean timedOut, boolean singleProcess) {}

    GracefulStop(TaskHandle task, CompletableFuture<?> killRequest, ActiveClock clock) {
        this.task = task;
        this.killRequest = killRequest;
        this.clock = clock;
    }

    /**
     * Returns null if the task ended before any signal. The caller then kills whatever remains. The times are those of the clock.
     *
     * @param onSeveralProcesses runs before any SIGTERM, unless the command is one process
     */
    @Nullable
    Result stopProcesses(long startNanos, long timeoutNanos, Runnable onSeveralProcesses) {
        boolean signaledDescendants = false;
        try (PollBackoff backoff = new PollBackoff()) {
            while (!killRequest.isDone()) {
                long elapsedNanos = clock.readNanos() - startNanos;
                try {
                    // Only once, since a handler may start further processes.
                    boolean includesDescendants = !signaledDescendants && elapsedNanos >= timeoutNanos / 2;
                    if (task.isKilled() || signalProcesses(includesDescendants, onSeveralProcesses)) {
                        break;
                    }
                    signaledDescendants |= includesDescendants;
                } catch (IOException _) {
                    // The task has just ended, or the node is out of descriptors. The timeout reports the latter.
                }
                if (elapsedNanos >= timeoutNanos) {
                    return new Result(true, singleProcess);
                }
                waitForEnd(backoff.computeIntervalNanos());
            }
        }
        return inspected ? new Result(false, singleProcess) : null;
    }

    /** Returns true once all have exited. */
    private boolean signalProcesses(boolean includesDescendants, Runnable onSeveralProcesses) throws IOException {
        List<TaskProcessStatus> processes = TaskProcessStatus.readAll(task.getInit());
        List<TaskProcessStatus> running =
                processes.stream().filter(process -> !process.hasExited()).toList();
        if (!inspected && !running.isEmpty()) {
            inspected = true;
            othersRunningNanos = clock.readNanos();
            singleProcess = running.size() <= 1;
            if (!singleProcess) {
                onSeveralProcesses.run();
            }
        }
        // One that exited during the first listing may have left a child.
        if (running.isEmpty() && processes.equals(TaskProcessStatus.readAll(task.getInit()))) {
            return true;
        }
        List<TaskProcessStatus> deferred =
                running.stream().filter(process -> isDeferred(process, running)).toList();
        for (TaskProcessStatus process : running) {
            if (!deferred.contains(process) && (includesDescendants || isOutermost(process, running))) {
                terminateProcess(process);
            }
        }
        if (deferred.size() < running.size()) {
            othersRunningNanos = clock.readNanos();
        } else if (!deferred.isEmpty()
                && (!deferred.getFirst().isBusy() || clock.readNanos() - othersRunningNanos >= BUSY_TIMEOUT)) {
            // One at a time: a process that waits for the signal in sigwait shows no handler either.
            terminateProcess(deferred.getFirst());
        }
        return false;
    }

    /** An orphan that has no handler and no child reports nothing at its SIGTERM, but the others may still need it. */
    private boolean isDeferred(TaskProcessStatus process, List<TaskProcessStatus> running) {
        return !singleProcess
                && process.parentPid() == TaskProcessStatus.INIT_PID
                && !process.handlesSigterm()
                && !signaled.contains(new ProcessId(process))
                && running.stream().noneMatch(other -> other.parentPid() == process.pid());
    }

    /** A handler may ignore further signals while it forwards the first, so only a parent's mask before its own counts. */
    private boolean isOutermost(TaskProcessStatus process, List<TaskProcessStatus> running) {
        return process.parentPid() == TaskProcessStatus.INIT_PID
                || running.stream()
                        .anyMatch(parent ->
                                parent.pid() == process.parentPid() && ignoring.contains(new ProcessId(parent)));
    }

    private void terminateProcess(TaskProcessStatus process) throws IOException {
        ProcessId id = new ProcessId(process);
        if (!signaled.contains(id)) {
            Signals.sendSignal(process.directory(), Signals.SIGTERM);
            signaled.add(id);
            if (process.ignoresSigterm()) {
                ignoring.add(id);
            }
            // A stopped process could not handle it.
            Signals.sendSignal(process.directory(), Signals.SIGCONT);
        }
    }

    private void waitForEnd(long timeoutNanos) {
        CompletableFuture<?> exit = task.waitForTask();
        (exit.isDone() ? killRequest.copy() : CompletableFuture.anyOf(exit, killRequest))
                .completeOnTimeout(null, timeoutNanos, NANOSECONDS)
                .join();
    }
}
