package io.edgebid.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds, signals and stops node processes, whoever started them. */
public final class NodeProcesses {
    /** Longer than a node takes to stop with the default stop_timeout_ms. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(45);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private NodeProcesses() {}

    /** Stops every node of {@code directory} and returns how many processes there were. */
    public static int stopNodes(ClusterDirectory directory) throws IOException, InterruptedException {
        Set<ProcessHandle> processes = findProcesses(directory).keySet();
        stopProcesses(processes);
        return processes.size();
    }

    public static void checkStopped(ClusterDirectory directory) {
        int processCount = findProcesses(directory).size();
        if (processCount > 0) {
            throw new IllegalArgumentException("%s is in use by %d running nodes; run 'edgebid cluster down --dir %1$s'"
                    .formatted(directory.root(), processCount));
        }
    }

    /**
     * Returns the configuration file of each process that runs a command from {@link NodeJvm#createCommand}. A
     * recorded pid is never trusted: the node may have been restarted, and the pid reused.
     */
    static Map<ProcessHandle, Path> findProcesses(ClusterDirectory directory) {
        String prefix = directory.getNodesDirectory() + File.separator;
        Map<ProcessHandle, Path> configFiles = new HashMap<>();
        ProcessHandle.allProcesses().forEach(process -> {
            List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
            int index = Collections.lastIndexOfSubList(arguments, List.of("node", "--config"));
            if (index >= 0
                    && index == arguments.size() - 3
                    && arguments.getLast().startsWith(prefix)) {
                configFiles.put(process, Path.of(arguments.getLast()));
            }
        });
        return configFiles;
    }

    /** Sends SIGTERM, then SIGKILL to those that outlast {@link #EXIT_TIMEOUT}. */
    static void stopProcesses(Collection<ProcessHandle> processes) throws IOException, InterruptedException {
        processes.forEach(ProcessHandle::destroy);
        // A paused process handles SIGTERM only once it continues.
        sendSignal("CONT", processes);
        if (!waitUntilExited(processes)) {
            killProcesses(processes);
        }
    }

    static void killProcesses(Collection<ProcessHandle> processes) throws IOException, InterruptedException {
        processes.forEach(ProcessHandle::destroyForcibly);
        if (!waitUntilExited(processes)) {
            throw new IOException("processes " + listLivePids(processes) + " did not exit after SIGKILL");
        }
    }

    /** Returns whether every live process got the signal. The JDK itself sends only SIGTERM and SIGKILL. */
    static boolean sendSignal(String signal, Collection<ProcessHandle> processes)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", "kill \"$@\"", "kill", "-s", signal));
        command.addAll(listLivePids(processes));
        return new ProcessBuilder(command)
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }

    private static boolean waitUntilExited(Collection<ProcessHandle> processes) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (ProcessHandle process : processes) {
            while (isLive(process)) {
                if (System.nanoTime() - startNanos > EXIT_TIMEOUT.toNanos()) {
                    return false;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
        return true;
    }

    private static List<String> listLivePids(Collection<ProcessHandle> processes) {
        return processes.stream()
                .filter(NodeProcesses::isLive)
                .map(process -> Long.toString(process.pid()))
                .toList();
    }

    /** {@link ProcessHandle#isAlive} detects a reused pid but is true for a zombie, which has no command. */
    private static boolean isLive(ProcessHandle process) {
        return process.isAlive() && process.info().command().isPresent();
    }
}
