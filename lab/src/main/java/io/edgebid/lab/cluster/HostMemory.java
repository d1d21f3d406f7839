package io.edgebid.lab.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses to start more nodes than this host's memory holds. */
public final class HostMemory {
    /** A node's proportional set size, with slack for a large city; see journal/jvm-flags.md. */
    private static final long NODE_MEMORY_MIB = 150;

    /** Of this host's memory, for the young generations of all of its nodes. */
    private static final int YOUNG_GENERATION_DIVISOR = 32;

    /** A larger one holds more garbage than a burst leaves. */
    private static final long MAX_YOUNG_GENERATION_MIB = 256;

    /** The compact profile's own young generation grows to this size. */
    private static final long COMPACT_YOUNG_GENERATION_MIB = 64;

    private static final Path MEMINFO_FILE = Path.of("/proc/meminfo");

    /** As in bin/node.options. */
    private static final double PRODUCTION_HEAP_PERCENT = 4;

    private static final double MAX_TOTAL_HEAP_PERCENT = 50;

    private HostMemory() {}

    public static void checkCapacity(int processCount) throws IOException {
        long requiredMib = processCount * NODE_MEMORY_MIB;
        long availableMib = readAvailableMib();
        if (requiredMib > availableMib) {
            throw new IllegalArgumentException(
                    ("%d processes need about %d MiB of memory, but %d MiB are available; use a smaller city, "
                                    + "fewer --processes-per-site, several hosts or 'edgebid simulate'")
                            .formatted(processCount, requiredMib, availableMib));
        }
    }

    /** Returns the options that give compact nodes a larger heap if few of them share this host. */
    public static List<String> listHeapOptions(int processCount) {
        long youngMib = Math.min(readTotalMib() / YOUNG_GENERATION_DIVISOR / processCount, MAX_YOUNG_GENERATION_MIB);
        return youngMib <= COMPACT_YOUNG_GENERATION_MIB
                ? List.of()
                : List.of("-Xms%dm".formatted(2 * youngMib), "-Xmn%dm".formatted(youngMib));
    }

    /** Returns the options that keep the pre-touched heaps of production nodes within half of this host's memory. */
    public static List<String> listProductionHeapOptions(int processCount) {
        return processCount * PRODUCTION_HEAP_PERCENT <= MAX_TOTAL_HEAP_PERCENT
                ? List.of()
                : List.of("-XX:InitialRAMPercentage=" + MAX_TOTAL_HEAP_PERCENT / processCount);
    }

    private static long readTotalMib() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    }

    private static long readAvailableMib() throws IOException {
        // The JDK's total respects cgroup limits, but its free size counts the page cache as used.
        long limitMib = readTotalMib();
        if (!Files.exists(MEMINFO_FILE)) {
            return limitMib;
        }
        Matcher available = Pattern.compile("MemAvailable: *(\\d+) kB").matcher(Files.readString(MEMINFO_FILE));
        return available.find() ? Math.min(limitMib, Long.parseLong(available.group(1)) >> 10) : limitMib;
    }
}
