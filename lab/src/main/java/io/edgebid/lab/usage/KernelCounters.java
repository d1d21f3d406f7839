package io.edgebid.lab.usage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;

/** Reads Linux's accounting of threads and cores; see proc(5). */
final class KernelCounters {
    private static final Path THREAD_LINK = Path.of("/proc/thread-self");
    private static final String ALLOWED_CORES_KEY = "Cpus_allowed_list:";

    private static final int MAX_SCHEDSTAT_BYTES = 64;

    // The columns of a core's line in /proc/stat, after its name.
    private static final int IDLE_COLUMN = 3;
    private static final int IO_WAIT_COLUMN = 4;
    private static final int STEAL_COLUMN = 7;

    /** How long a thread has been on a core, and waiting for one. */
    record ThreadTimes(long runningNanos, long runnableNanos) {}

    private KernelCounters() {}

    static boolean isSupported() {
        return Files.exists(THREAD_LINK.resolve("schedstat"));
    }

    /** Returns the file from which any thread can read the times of the calling one. */
    static Path findThreadFile() throws IOException {
        return THREAD_LINK.toRealPath().resolve("schedstat");
    }

    /** Every node calls it often, so the file stays open. */
    static ThreadTimes readThreadTimes(RandomAccessFile threadFile) throws IOException {
        byte[] buffer = new byte[MAX_SCHEDSTAT_BYTES];
        threadFile.seek(0);
        String line = new String(buffer, 0, threadFile.read(buffer), US_ASCII);
        int firstEnd = line.indexOf(' ');
        return new ThreadTimes(
                Long.parseLong(line, 0, firstEnd, 10), Long.parseLong(line, firstEnd + 1, line.lastIndexOf(' '), 10));
    }

    static BitSet readAllowedCores() throws IOException {
        return parseAllowedCores(Files.readString(Path.of("/proc/self/status")));
    }

    static BitSet parseAllowedCores(String status) {
        BitSet cores = new BitSet();
        status.lines()
                .filter(line -> line.startsWith(ALLOWED_CORES_KEY))
                .flatMap(line ->
                        Arrays.stream(line.substring(ALLOWED_CORES_KEY.length()).split(",")))
                .map(range -> parseNumbers(range.replace('-', ' ')))
                .forEach(range -> cores.set((int) range[0], (int) range[range.length - 1] + 1));
        return cores;
    }

    static void readHostTicks(BitSet cores, Map<Counter, Long> sample) throws IOException {
        parseHostTicks(Files.readString(Path.of("/proc/stat"), US_ASCII), cores, sample);
    }

    static void parseHostTicks(String stat, BitSet cores, Map<Counter, Long> sample) {
        // The first line is the sum of all cores.
        stat.lines().skip(1).takeWhile(line -> line.startsWith("cpu")).forEach(line -> {
            int nameEnd = line.indexOf(' ');
            if (cores.get(Integer.parseInt(line, "cpu".length(), nameEnd, 10))) {
                long[] ticks = parseNumbers(line.substring(nameEnd));
                long totalTicks = Arrays.stream(ticks, 0, STEAL_COLUMN + 1).sum();
                long unusedTicks = ticks[IDLE_COLUMN] + ticks[IO_WAIT_COLUMN] + ticks[STEAL_COLUMN];
                sample.merge(Counter.HOST_TOTAL_TICKS, totalTicks, Long::sum);
                sample.merge(Counter.HOST_BUSY_TICKS, totalTicks - unusedTicks, Long::sum);
                sample.merge(Counter.HOST_STOLEN_TICKS, ticks[STEAL_COLUMN], Long::sum);
            }
        });
    }

    private static long[] parseNumbers(String text) {
        return Arrays.stream(text.strip().split(" ", -1))
                .mapToLong(Long::parseLong)
                .toArray();
    }
}
