package io.edgebid.lab.usage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;

/** Reads Linux's accounting of cores; see proc(5). */
final class KernelCounters {
    // The columns of a core's line in /proc/stat, after its name.
    private static final int IDLE_COLUMN = 3;
    private static final int IO_WAIT_COLUMN = 4;
    private static final int STEAL_COLUMN = 7;

    private KernelCounters() {}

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
