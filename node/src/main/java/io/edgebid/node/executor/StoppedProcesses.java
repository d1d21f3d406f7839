package io.edgebid.node.executor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The processes of one task that a signal has stopped. Two equal samples show that they did not run in between.
 *
 * @param cpuTicks the processor time of each, by its directory in the task's /proc
 * @param blocksTask every other process only waits for a child, so nothing in the task can continue them
 */
record StoppedProcesses(Map<Path, Long> cpuTicks, boolean blocksTask) {
    static final StoppedProcesses NONE = new StoppedProcesses(Map.of(), false);

    // Indexes in /proc/PID/stat, after the program's name.
    private static final int STATE_INDEX = 0;
    private static final int USER_TICKS_INDEX = 11;
    private static final int SYSTEM_TICKS_INDEX = 12;
    private static final int THREAD_COUNT_INDEX = 17;

    /** Reads the /proc of the PID namespace whose first process is {@code init}, which lists only that task. */
    static StoppedProcesses read(ProcessHandle init) {
        Map<Path, Long> cpuTicks = new HashMap<>();
        List<Path> possibleWaiters = new ArrayList<>();
        boolean blocksTask = true;
        try (DirectoryStream<Path> processes = Files.newDirectoryStream(
                Path.of("/proc/" + init.pid() + "/root/proc"), StoppedProcesses::isCommandProcess)) {
            for (Path process : processes) {
                String stat = readFile(process.resolve("stat"));
                String[] fields =
                        stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", THREAD_COUNT_INDEX + 2);
                if (fields[STATE_INDEX].equals("T")) {
                    cpuTicks.put(
                            process,
                            Long.parseLong(fields[USER_TICKS_INDEX]) + Long.parseLong(fields[SYSTEM_TICKS_INDEX]));
                } else if (stat.isEmpty() || !fields[THREAD_COUNT_INDEX].equals("1")) {
                    blocksTask = false;
                } else if (!fields[STATE_INDEX].equals("Z")) {
                    possibleWaiters.add(process);
                }
            }
        } catch (IOException | DirectoryIteratorException _) {
            // The task has just ended.
            return NONE;
        }
        return cpuTicks.isEmpty()
                ? NONE
                : new StoppedProcesses(
                        cpuTicks,
                        blocksTask
                                && possibleWaiters.stream()
                                        .allMatch(process -> readFile(process.resolve("wchan"))
                                                .equals("do_wait")));
    }

    private static boolean isCommandProcess(Path entry) {
        String name = String.valueOf(entry.getFileName());
        return Character.isDigit(name.charAt(0)) && !name.equals("1");
    }

    /** Returns an empty text for a process that has exited. */
    private static String readFile(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }
}
