package io.edgebid.node.executor.health;

import static io.edgebid.node.executor.linux.TaskProcessStatus.INIT_PID;

import io.edgebid.node.executor.linux.ChildProcesses;
import io.edgebid.node.executor.linux.TaskProcessStatus;
import io.edgebid.node.executor.sandbox.Namespaces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The processes of one task that a signal has stopped. Two equal samples show that they did not run in between.
 *
 * @param cpuTicks the processor time of each, by its pid
 * @param blocksTask every other process only waits for a child, so nothing in the task can continue them
 * @param includesForeground one is the command, or the process that a wrapper script waits for
 */
record StoppedProcesses(Map<Integer, Long> cpuTicks, boolean blocksTask, boolean includesForeground) {
    static final StoppedProcesses NONE = new StoppedProcesses(Map.of(), false, false);

    private static final int COMMAND_PID = 2;

    static StoppedProcesses findIn(List<TaskProcessStatus> processes) {
        List<TaskProcessStatus> stopped =
                processes.stream().filter(process -> process.state() == 'T').toList();
        if (stopped.isEmpty()) {
            return NONE;
        }
        Map<Integer, Long> cpuTicks = new HashMap<>();
        stopped.forEach(process -> cpuTicks.put(process.pid(), process.cpuTicks()));
        Map<Integer, Integer> parentsOfWaiters = new HashMap<>();
        for (TaskProcessStatus process : processes) {
            if (stopped.contains(process) || isWaiting(process)) {
                parentsOfWaiters.put(process.pid(), process.parentPid());
            }
        }
        return new StoppedProcesses(
                cpuTicks,
                parentsOfWaiters.size() == processes.size(),
                stopped.stream().anyMatch(process -> isForeground(process, processes, parentsOfWaiters)));
    }

    /** Returns whether the process does nothing until a child or its parent acts. */
    private static boolean isWaiting(TaskProcessStatus process) {
        return process.hasExited()
                || (process.threadCount() == 1
                        && ChildProcesses.readFile(process.directory().resolve("wchan"))
                                .equals("do_wait"));
    }

    /** Of a shell's children, only the one in the foreground, or the first of a pipeline, has the task's input. */
    private static boolean isForeground(
            TaskProcessStatus process, List<TaskProcessStatus> processes, Map<Integer, Integer> parentsOfWaiters) {
        List<TaskProcessStatus> inputReaders = processes.stream()
                .filter(other -> other.parentPid() == process.parentPid() && hasTaskInput(other.directory()))
                .toList();
        return process.pid() == COMMAND_PID
                || (inputReaders.equals(List.of(process))
                        && Stream.iterate(process.pid(), Objects::nonNull, parentsOfWaiters::get)
                                .limit(parentsOfWaiters.size() + 1)
                                .anyMatch(ancestor -> ancestor == INIT_PID));
    }

    private static boolean hasTaskInput(Path directory) {
        try {
            return Files.isSameFile(
                    directory.resolve("fd/0"),
                    directory.resolveSibling(INIT_PID + "/fd/" + Namespaces.FIRST_STREAM_DESCRIPTOR));
        } catch (IOException _) {
            return false;
        }
    }
}
