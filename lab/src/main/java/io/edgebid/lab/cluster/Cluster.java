package io.edgebid.lab.cluster;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.NodeId;
import io.edgebid.install.FileTrees;
import io.edgebid.lab.emulation.EmulationFiles;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.replay.ReplayTarget.ProcessFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The node processes that this JVM started. Unless detached, they stop on {@link #close} or when this JVM exits. */
public final class Cluster implements FaultControl, AutoCloseable {
    private static final int LOG_TAIL_LINE_COUNT = 12;
    private static final Path SETSID_EXECUTABLE = Path.of("/usr/bin/setsid");

    private final ClusterDirectory directory;
    private final HostJvms jvms;
    private final boolean newSessions;
    private final Thread shutdownHook = new Thread(this::stopNodes, "stop-nodes");
    /** Excludes nodes that were killed on purpose. */
    private final Map<NodeId, Process> processes = new ConcurrentHashMap<>();

    private final ProcessThrottler throttler = new ProcessThrottler(processes::get);
    private boolean closed;

    /** With {@code newSessions}, the terminal's signals do not reach the nodes. */
    Cluster(ClusterDirectory directory, HostJvms jvms, boolean newSessions) {
        this.directory = directory;
        this.jvms = jvms;
        this.newSessions = newSessions && Files.isExecutable(SETSID_EXECUTABLE);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    /** Starts a stopped voter with the options of {@code otherJvm}, which every later start of a voter uses too. */
    public void startVoter(NodeId node, NodeJvm otherJvm) throws IOException {
        otherJvm.writeOptionsFile(directory.getJvmOptionsFile());
        startNode(node);
    }

    /** Returns the pid. Synchronized so that the shutdown hook misses no process. */
    synchronized long startNode(NodeId node, String... jvmOptions) throws IOException {
        if (closed) {
            throw new IllegalStateException("the cluster was stopped");
        }
        List<String> command = new ArrayList<>(jvms.createCommand(node));
        command.addAll(1, List.of(jvmOptions));
        if (newSessions) {
            command.addFirst(SETSID_EXECUTABLE.toString());
        }
        Process process = new ProcessBuilder(command)
                .directory(directory.getNodeDirectory(node).toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.getLogFile(node).toFile()))
                .start();
        processes.put(node, process);
        process.getOutputStream().close();
        return process.pid();
    }

    @Override
    public void applyLinkFaults(LinkFaults faults) {
        EmulationFiles.publishFaults(directory.getEmulationDirectory(), faults);
        throttler.applyFaults(faults);
    }

    @Override
    public void applyProcessFault(ProcessFault fault, List<NodeId> nodes) throws IOException, InterruptedException {
        checkNodesAlive();
        switch (fault) {
            case KILL -> {
                List<ProcessHandle> handles = listHandles(nodes);
                synchronized (this) {
                    nodes.forEach(processes::remove);
                }
                NodeProcesses.killProcesses(handles);
                throttler.resumeThrottling(nodes);
            }
            case PAUSE -> {
                throttler.suspendThrottling(nodes);
                signalNodes("STOP", nodes);
            }
            case RESUME -> {
                throttler.resumeThrottling(nodes);
                signalNodes("CONT", nodes);
            }
            case RESTART_INTACT, RESTART_EMPTY, RESTART_STALE -> {
                for (NodeId node : nodes) {
                    if (fault != ProcessFault.RESTART_INTACT) {
                        FileTrees.deleteTree(directory.getDataDirectory(node));
                    }
                    if (fault == ProcessFault.RESTART_STALE) {
                        FileTrees.copyTree(directory.getSavedDataDirectory(node), directory.getDataDirectory(node));
                    }
                    startNode(node);
                }
            }
        }
    }

    /** Kills {@code node} whoever started its process, in a city whose user may kill and restart nodes too. */
    public void killAnyProcess(NodeId node) throws IOException, InterruptedException {
        processes.remove(node);
        NodeProcesses.killProcesses(findProcesses(node));
    }

    /** Starts {@code node}, unless the user already has. */
    public void startIfStopped(NodeId node) throws IOException {
        if (findProcesses(node).isEmpty()) {
            startNode(node);
        }
    }

    private List<ProcessHandle> findProcesses(NodeId node) {
        return NodeProcesses.findProcesses(directory).entrySet().stream()
                .filter(process -> process.getValue().equals(directory.getConfigFile(node)))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Each node is paused meanwhile, so that its copy is crash-consistent. */
    @Override
    public void saveDisks(List<NodeId> nodes) throws IOException, InterruptedException {
        for (NodeId node : nodes) {
            signalNodes("STOP", List.of(node));
            FileTrees.copyTree(directory.getDataDirectory(node), directory.getSavedDataDirectory(node));
            signalNodes("CONT", List.of(node));
        }
    }

    /** Throws, with the end of the node's log, if a node has exited by itself. */
    public synchronized void checkNodesAlive() {
        if (closed) {
            throw new IllegalStateException("the cluster was stopped");
        }
        processes.forEach((node, process) -> {
            if (!process.isAlive()) {
                Path logFile = directory.getLogFile(node);
                throw new IllegalStateException("node %s exited with code %d; %s ends with:%n%s"
                        .formatted(node, process.exitValue(), logFile, readTail(logFile)));
            }
        });
    }

    private static String readTail(Path logFile) {
        try {
            List<String> lines = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void signalNodes(String signal, List<NodeId> nodes) throws IOException, InterruptedException {
        if (!NodeProcesses.sendSignal(signal, listHandles(nodes))) {
            throw new IOException("could not send SIG" + signal + " to " + nodes);
        }
    }

    private List<ProcessHandle> listHandles(Collection<NodeId> nodes) {
        return nodes.stream()
                .map(node -> requireNonNull(processes.get(node)).toHandle())
                .toList();
    }

    /** Returns when no node of the directory runs any more, as after {@code cluster down}. */
    public void waitUntilExited() throws InterruptedException {
        while (!NodeProcesses.findProcesses(directory).isEmpty()) {
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    /** Ends the nodes with SIGKILL, so that they move no task. Then throws if one had exited by itself. */
    synchronized void killNodes() {
        try {
            checkNodesAlive();
        } finally {
            processes.values().forEach(Process::destroyForcibly);
            stopNodes();
        }
    }

    /** Lets the nodes outlive this JVM. */
    synchronized void detach() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        closed = true;
    }

    public synchronized void stopNodes() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            throttler.close();
            NodeProcesses.stopProcesses(listHandles(processes.keySet()));
            // Nodes that the user restarted with the command in the manifest.
            NodeProcesses.stopNodes(directory);
        } catch (IOException | InterruptedException e) {
            processes.values().forEach(Process::destroyForcibly);
            throw new IllegalStateException("the nodes were killed, since stopping them failed: " + e, e);
        }
    }

    /** The shutdown hook stays registered, since removing it fails during a shutdown. It then does nothing. */
    @Override
    public void close() {
        stopNodes();
    }
}
