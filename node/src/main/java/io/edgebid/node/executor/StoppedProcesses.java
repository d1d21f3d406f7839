package io.edgebid.node.executor;

import static io.edgebid.node.executor.ChildProcesses.readFile;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The processes of one task that a signal has stopped. Two equal samples show that they did not run in between.
 *
 * @param cpuTicks the processor time of each, by its directory in the task's /proc
 * @param blocksTask every other process only waits for a child, so nothing in the task can continue them
 * @param includesForeground one is the command, or the process that a wrapper script waits for
 */
record StoppedProcesses(Map<Path, Long> cpuTicks, boolean blocksTask, boolean includesForeground) {
    static final StoppedProcesses NONE = new StoppedProcesses(Map.of(), false, false);

    // Indexes in /proc/PID/stat, after the program's name.
    private static final int STATE_INDEX = 0;
    private static final int PARENT_INDEX = 1;
    private static final int USER_TICKS_INDEX = 11;
    private static final int SYSTEM_TICKS_INDEX = 12;
    private static final int THREAD_COUNT_INDEX = 17;

    private static final String INIT_PID = "1";
    private static final String COMMAND_PID = "2";
    /** A process that has exited since the listing shows that the task runs. */
    private static final List<String> EXITED_STAT = Collections.nCopies(THREAD_COUNT_INDEX + 1, "");

    /** Reads the /proc of the PID namespace whose first process is {@code init}, which lists only that task. */
    static StoppedProcesses read(ProcessHandle init) {
        Map<Path, List<String>> stats = new HashMap<>();
        for (Path process : listProcesses(init)) {
            String stat = readFile(process.resolve("stat"));
            String fields = stat.substring(stat.lastIndexOf(')') + 1).strip();
            stats.put(process, stat.isEmpty() ? EXITED_STAT : List.of(fields.split(" ", THREAD_COUNT_INDEX + 2)));
        }
        Map<Path, Long> cpuTicks = new HashMap<>();
        stats.forEach((process, stat) -> {
            if (stat.get(STATE_INDEX).equals("T")) {
                cpuTicks.put(
                        process,
                        Long.parseLong(stat.get(USER_TICKS_INDEX)) + Long.parseLong(stat.get(SYSTEM_TICKS_INDEX)));
            }
        });
        if (cpuTicks.isEmpty()) {
            return NONE;
        }
        Map<Path, Path> parentsOfWaiters = new HashMap<>();
        stats.forEach((process, stat) -> {
            if (cpuTicks.containsKey(process) || isWaiting(process, stat)) {
                parentsOfWaiters.put(process, process.resolveSibling(stat.get(PARENT_INDEX)));
            }
        });
        return new StoppedProcesses(
                cpuTicks,
                parentsOfWaiters.size() == stats.size(),
                cpuTicks.keySet().stream().anyMatch(process -> isForeground(process, stats, parentsOfWaiters)));
    }

    /** Returns whether the process does nothing until a child or its parent acts. */
    private static boolean isWaiting(Path process, List<String> stat) {
        return stat.get(THREAD_COUNT_INDEX).equals("1")
                && (stat.get(STATE_INDEX).equals("Z")
                        || readFile(process.resolve("wchan")).equals("do_wait"));
    }

    /** Of a shell's children, only the one in the foreground, or the first of a pipeline, has the task's input. */
    private static boolean isForeground(Path process, Map<Path, List<String>> stats, Map<Path, Path> parentsOfWaiters) {
        String parent = requireNonNull(stats.get(process)).get(PARENT_INDEX);
        List<Path> inputReaders = stats.entrySet().stream()
                .filter(entry -> entry.getValue().get(PARENT_INDEX).equals(parent) && hasTaskInput(entry.getKey()))
                .map(Map.Entry::getKey)
                .toList();
        return process.endsWith(COMMAND_PID)
                || (inputReaders.equals(List.of(process))
                        && Stream.iterate(process, Objects::nonNull, parentsOfWaiters::get)
                                .limit(parentsOfWaiters.size() + 1)
                                .anyMatch(ancestor -> ancestor.endsWith(INIT_PID)));
    }

    private static boolean hasTaskInput(Path process) {
        try {
            return Files.isSameFile(process.resolve("fd/0"), process.resolveSibling(INIT_PID + "/fd/0"));
        } catch (IOException _) {
            return false;
        }
    }

    /** Lists the directories of the command and its descendants. */
    static List<Path> listProcesses(ProcessHandle init) {
        try (Stream<Path> entries = Files.list(Path.of("/proc/" + init.pid() + "/root/proc"))) {
            return entries.filter(StoppedProcesses::isCommandProcess).toList();
        } catch (IOException | UncheckedIOException _) {
            // The task has just ended.
            return List.of();
        }
    }

    private static boolean isCommandProcess(Path entry) {
        String name = String.valueOf(entry.getFileName());
        return Character.isDigit(name.charAt(0)) && !name.equals(INIT_PID);
    }
}
