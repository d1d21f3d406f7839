package io.edgebid.lab.emulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EmulatedDiskTest implements EmulatedDisk.Environment {
    private static final long MILLISECOND = 1_000_000;

    private final MemoryDisk underlyingDisk = new MemoryDisk();
    private long nowNanos;
    private double slowSyncMs;

    @Override
    public long getNowNanos() {
        return nowNanos;
    }

    @Override
    public void sleepNanos(long durationNanos) {
        nowNanos += durationNanos;
    }

    @Override
    public Slowdown getSlowdown() {
        return new Slowdown(new NodeId("a", 0), slowSyncMs, 1);
    }

    @Test
    void drawsSyncsWithTheDeclaredPercentiles() throws IOException {
        Disk.File file = createDisk(new DiskSpec(3.5, 10.0, null)).openFile("log");
        long[] durationsNanos = new long[20_000];
        for (int index = 0; index < durationsNanos.length; index++) {
            durationsNanos[index] = timeSync(file);
        }
        Arrays.sort(durationsNanos);

        assertThat(durationsNanos[10_000]).isCloseTo(3_500_000, withinPercentage(2));
        assertThat(durationsNanos[19_800]).isCloseTo(10 * MILLISECOND, withinPercentage(5));
    }

    @Test
    void makesASyncWaitForTheWritesOfAllFiles() throws IOException {
        Disk disk = createDisk(new DiskSpec(2.0, null, 10.0));
        disk.openFile("state").write(0, new byte[1 << 20]);
        disk.openFile("other").write(0, ByteBuffer.allocate(1 << 19));
        assertThat(nowNanos).isZero();
        nowNanos = 30 * MILLISECOND;

        assertThat(timeSync(disk.openFile("log"))).isEqualTo(122 * MILLISECOND);
        assertThat(timeSync(disk.openFile("log"))).isEqualTo(2 * MILLISECOND);
    }

    @Test
    void takesTheTimeOfASlowDiskOrOfTheUnderlyingOneIfThatIsLonger() throws IOException {
        Disk disk = createDisk(new DiskSpec(2.0, null, null));
        slowSyncMs = 100;
        disk.syncDirectory();
        assertThat(nowNanos).isEqualTo(100 * MILLISECOND);

        underlyingDisk.setFaultHook((_, completed) -> nowNanos += completed ? 0 : 130 * MILLISECOND);
        assertThat(timeSync(disk.openFile("log"))).isEqualTo(130 * MILLISECOND);
    }

    private Disk createDisk(DiskSpec spec) {
        return new EmulatedDisk(underlyingDisk, spec, this, new Random(1));
    }

    private long timeSync(Disk.File file) throws IOException {
        long startNanos = nowNanos;
        file.sync();
        return nowNanos - startNanos;
    }
}
