package io.edgebid.node.executor.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One process, as the /proc of its task's PID namespace shows it. That lists no other task.
 *
 * @param parentPid {@link #INIT_PID} for the command too, whose parent is outside the namespace
 * @param state the letter of proc(5)
 * @param handlesSigterm it has a handler for the signal, or blocks it
 */
public record TaskProcessStatus(
        Path directory,
        int pid,
        int parentPid,
        char state,
        int threadCount,
        long cpuTicks,
        long startTicks,
        boolean ignoresSigterm,
        boolean handlesSigterm) {
    public static final int INIT_PID = 1;

    // Indexes in /proc/PID/stat, after the program's name.
    private static final int STATE_INDEX = 0;
    private static final int PARENT_INDEX = 1;
    private static final int USER_TICKS_INDEX = 11;
    private static final int SYSTEM_TICKS_INDEX = 12;
    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TICKS_INDEX = 19;
    private static final int BLOCKED_INDEX = 29;
    private static final int IGNORED_INDEX = 30;
    private static final int CAUGHT_INDEX = 31;

    /** Reads the command and its descendants, in the order of their ids. Fails once {@code init} has exited. */
    public static List<TaskProcessStatus> readAll(ProcessHandle init) throws IOException {
        List<TaskProcessStatus> processes = new ArrayList<>();
        for (Path directory : listDirectories(init)) {
            try {
                processes.add(parseStat(directory, Files.readString(directory.resolve("stat"), ISO_8859_1)));
            } catch (IOException e) {
                if (Files.exists(directory)) {
                    throw e;
                }
            }
        }
        return processes;
    }

    public static List<Path> listDirectories(ProcessHandle init) throws IOException {
        try (Stream<Path> entries = Files.list(Path.of("/proc/" + init.pid() + "/root/proc"))) {
            return entries.filter(entry -> parsePid(entry) > INIT_PID)
                    .sorted(Comparator.comparingInt(TaskProcessStatus::parsePid))
                    .toList();
        } catch (UncheckedIOException e) {
            throw e.getCause() == null ? new IOException(e) : e.getCause();
        }
    }

    /** The first thread of a process is a zombie once it has exited, while the others may run. */
    public boolean hasExited() {
        return state == 'Z' && threadCount <= 1;
    }

    /** Returns whether its first thread computes, or waits for a processor or a disk. */
    public boolean isBusy() {
        return state == 'R' || state == 'D';
    }

    private static int parsePid(Path entry) {
        String name = String.valueOf(entry.getFileName());
        return Character.isDigit(name.charAt(0)) ? Integer.parseInt(name) : 0;
    }

    private static TaskProcessStatus parseStat(Path directory, String stat) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1);
        return new TaskProcessStatus(
                directory,
                parsePid(directory),
                Math.max(INIT_PID, Integer.parseInt(fields[PARENT_INDEX])),
                fields[STATE_INDEX].charAt(0),
                Integer.parseInt(fields[THREAD_COUNT_INDEX]),
                Long.parseLong(fields[USER_TICKS_INDEX]) + Long.parseLong(fields[SYSTEM_TICKS_INDEX]),
                Long.parseLong(fields[START_TICKS_INDEX]),
                containsSigterm(fields[IGNORED_INDEX]),
                containsSigterm(fields[BLOCKED_INDEX]) || containsSigterm(fields[CAUGHT_INDEX]));
    }

    private static boolean containsSigterm(String mask) {
        return (Long.parseUnsignedLong(mask) & (1L << (Signals.SIGTERM - 1))) != 0;
    }
}
