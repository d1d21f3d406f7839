package io.edgebid.lab.cluster;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.emulation.Slowdown;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Emulates a slow processor: sends SIGSTOP to its process in each period, and SIGCONT for the rest of that. */
final class ProcessThrottler implements AutoCloseable {
    private final Function<NodeId, @Nullable Process> processFinder;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("throttle").daemon().factory());
    private final Set<NodeId> throttledNodes = new HashSet<>();
    private final Set<NodeId> pausedNodes = new HashSet<>();
    private LinkFaults faults = LinkFaults.NONE;
    /** One shell sends all signals, since starting a process for each would take longer than a short time slice. */
    private @Nullable Process shell;

    /** {@code processFinder} returns null for a node that does not run here. */
    ProcessThrottler(Function<NodeId, @Nullable Process> processFinder) {
        this.processFinder = processFinder;
    }

    synchronized void applyFaults(LinkFaults newFaults) {
        faults = newFaults;
        for (Slowdown slowdown : faults.listSlowdowns()) {
            if (throttledNodes.add(slowdown.node())) {
                startPeriod(slowdown.node(), System.nanoTime());
            }
        }
    }

    /** Call it before a pause, so that no SIGCONT of this class ends that. */
    synchronized void suspendThrottling(Collection<NodeId> nodes) {
        pausedNodes.addAll(nodes);
        // After any SIGCONT that the shell has yet to send.
        nodes.stream().filter(throttledNodes::contains).forEach(node -> sendSignal("STOP", node));
    }

    synchronized void resumeThrottling(Collection<NodeId> nodes) {
        pausedNodes.removeAll(nodes);
    }

    /** Returns once no further signal will be sent. Every process that is not paused runs again. */
    @Override
    public synchronized void close() throws IOException {
        executor.shutdownNow();
        throttledNodes.forEach(this::continueNode);
        throttledNodes.clear();
        if (shell != null) {
            shell.outputWriter().close();
            var _ = shell.onExit().join();
        }
    }

    private synchronized void startPeriod(NodeId node, long startNanos) {
        long stoppedNanos = faults.getSlowdown(node).computeStoppedNanos();
        if (stoppedNanos == 0 || executor.isShutdown()) {
            throttledNodes.remove(node);
            return;
        }
        sendSignal("STOP", node);
        long endNanos = startNanos + Slowdown.PERIOD_NANOS;
        scheduleAt(startNanos + stoppedNanos, () -> continueNode(node));
        scheduleAt(endNanos, () -> startPeriod(node, endNanos));
    }

    private synchronized void continueNode(NodeId node) {
        if (throttledNodes.contains(node) && !pausedNodes.contains(node)) {
            sendSignal("CONT", node);
        }
    }

    private void scheduleAt(long nanos, Runnable task) {
        var _ = executor.schedule(task, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private void sendSignal(String signal, NodeId node) {
        Process process = processFinder.apply(node);
        if (process == null || !process.isAlive()) {
            return;
        }
        try {
            if (shell == null) {
                shell = new ProcessBuilder("/bin/sh")
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start();
            }
            Writer commands = shell.outputWriter();
            commands.write("kill -s " + signal + " " + process.pid() + "\n");
            commands.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot send SIG" + signal + " to node " + node, e);
        }
    }
}
