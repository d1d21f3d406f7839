package io.edgebid.lab.usage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.node.transport.SchedulerCounters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageTest {
    private final Map<Counter, Long> sample = new EnumMap<>(Counter.class);

    @Test
    void interpolatesBetweenSamplesAndLeavesOutUnsampledTime(@TempDir Path directory) throws IOException {
        RunUsage.writeSetup(directory, RunSetup.NONE);
        Files.writeString(directory.resolve("usage/a.b.2.77.jsonl"), """
                {"time_us":1000,"sync_count":50}
                {"time_us":2000,"sync_count":60}
                {"time_us":4000,"sync_count":100}
                {"time_us":50""");
        Files.createFile(directory.resolve("usage/a.b.3.77.jsonl"));

        RunUsage usage = RunUsage.read(directory);

        assertThat(usage.series().getFirst().getNode()).isEqualTo(new NodeId("a.b", 2));
        assertThat(usage.measureUsage(1500, 2500).get(Counter.SYNC_COUNT)).isEqualTo(15);
        assertThat(usage.measureUsage(0, 9000).get(Counter.SYNC_COUNT)).isEqualTo(50);
        assertThat(usage.measureUsage(0, 9000).get(Counter.TIME_US)).isEqualTo(3000);
        assertThat(usage.measureUsage(5000, 9000).get(Counter.TIME_US)).isZero();
    }

    @Test
    void countsOverlappingDiskOperationsOnceAsBusyTime() throws IOException {
        AtomicLong nowNanos = new AtomicLong();
        DiskCounters counters = new DiskCounters(nowNanos::get);

        counters.measureWrite(100, () -> nowNanos.addAndGet(1));
        nowNanos.addAndGet(1000);
        counters.measureSync(() -> {
            nowNanos.addAndGet(10);
            counters.measureSync(() -> nowNanos.addAndGet(20));
            nowNanos.addAndGet(5);
            counters.copyTo(sample);
        });

        assertThat(sample).containsEntry(Counter.DISK_BUSY_NS, 36L).containsEntry(Counter.SYNC_COUNT, 1L);
        counters.copyTo(sample);
        assertThat(sample)
                .isEqualTo(Map.of(
                        Counter.DISK_BUSY_NS, 36L,
                        Counter.SYNC_NS, 55L,
                        Counter.SYNC_COUNT, 2L,
                        Counter.DISK_WRITTEN_BYTES, 100L));
    }

    @Test
    void addsUpOnlyTheAllowedCores() {
        KernelCounters.parseHostTicks(
                """
                cpu  9 9 9 9 9 9 9 9 9 9
                cpu0 1 2 3 40 50 6 7 800 1 1
                cpu1 9 9 9 9 9 9 9 9 9 9
                cpu2 1 0 0 0 0 0 0 0 0 0
                cpu3 0 0 0 1 0 0 0 0 0 0
                intr 5
                """, SchedulerCounters.parseAllowedCores("Name:\tjava\nCpus_allowed_list:\t0,2-3\n"), sample);

        assertThat(sample)
                .isEqualTo(Map.of(
                        Counter.HOST_TOTAL_TICKS, 911L, Counter.HOST_BUSY_TICKS, 20L, Counter.HOST_STOLEN_TICKS, 800L));
    }
}
