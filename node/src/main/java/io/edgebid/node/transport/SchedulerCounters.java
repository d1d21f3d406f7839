package io.edgebid.node.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;

/** Reads what Linux's scheduler accounts for a thread and its process; see proc(5). */
public final class SchedulerCounters {
    private static final Path THREAD_LINK = Path.of("/proc/thread-self");
    private static final String ALLOWED_CORES_KEY = "Cpus_allowed_list:";

    private static final int MAX_SCHEDSTAT_BYTES = 64;

    /** How long a thread has been on a core, and waiting for one. */
    public record ThreadTimes(long runningNanos, long runnableNanos) {}

    private SchedulerCounters() {}

    public static boolean isSupported() {
        return Files.exists(THREAD_LINK.resolve("schedstat"));
    }

    /** Returns the file from which any thread can read the times of the calling one. */
    public static Path findThreadFile() throws IOException {
        return THREAD_LINK.toRealPath().resolve("schedstat");
    }

    /** Every node calls it often, so the file stays open. */
    public static ThreadTimes readThreadTimes(RandomAccessFile threadFile) throws IOException {
        byte[] buffer = new byte[MAX_SCHEDSTAT_BYTES];
        threadFile.seek(0);
        String line = new String(buffer, 0, threadFile.read(buffer), US_ASCII);
        int firstEnd = line.indexOf(' ');
        return new ThreadTimes(
                Long.parseLong(line, 0, firstEnd, 10), Long.parseLong(line, firstEnd + 1, line.lastIndexOf(' '), 10));
    }

    public static BitSet readAllowedCores() throws IOException {
        return parseAllowedCores(Files.readString(Path.of("/proc/self/status")));
    }

    public static BitSet parseAllowedCores(String status) {
        BitSet cores = new BitSet();
        status.lines()
                .filter(line -> line.startsWith(ALLOWED_CORES_KEY))
                .flatMap(line ->
                        Arrays.stream(line.substring(ALLOWED_CORES_KEY.length()).split(",")))
                .map(range -> range.strip().split("-", -1))
                .forEach(range -> cores.set(Integer.parseInt(range[0]), Integer.parseInt(range[range.length - 1]) + 1));
        return cores;
    }
}
