package io.edgebid.lab.emulation;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Gives a real or simulated disk the speed of a {@link DiskSpec}. A write returns at once, as into a page cache, and
 * joins one queue for all files. A sync waits for that queue and then for its own drawn time, or for the underlying
 * disk if that is slower.
 */
public final class EmulatedDisk implements Disk {
    /** The time and the faults of the disk's machine. Called on the threads that use the disk. */
    public interface Environment {
        /** Returns the calling thread's time. */
        long getNowNanos();

        /** Returns the time at which a write joins the queue, which must not decrease between calls. */
        default long getArrivalNanos() {
            return getNowNanos();
        }

        /** Blocks the calling thread. */
        void sleepNanos(long durationNanos) throws IOException;

        Slowdown getSlowdown();
    }

    private final Disk disk;
    private final DiskSpec spec;
    private final Environment environment;
    private final RandomGenerator random;
    private final Backlog writes = Backlog.createLocal();

    /** {@code random} is thread-safe if several threads use the disk. */
    public EmulatedDisk(Disk disk, DiskSpec spec, Environment environment, RandomGenerator random) {
        this.disk = disk;
        this.spec = spec;
        this.environment = environment;
        this.random = random;
    }

    @Override
    public List<String> listFiles() throws IOException {
        return disk.listFiles();
    }

    @Override
    public File openFile(String name) throws IOException {
        return new EmulatedFile(disk.openFile(name));
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        disk.renameFile(sourceName, targetName);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        disk.deleteFile(name);
    }

    @Override
    public void syncDirectory() throws IOException {
        long endNanos = drawSyncEndNanos();
        disk.syncDirectory();
        sleepUntil(endNanos);
    }

    @Override
    public String toString() {
        return disk.toString();
    }

    private long queueWrite(long byteCount) {
        return writes.appendWork(environment.getArrivalNanos(), spec.computeWriteNanos(byteCount));
    }

    private long drawSyncEndNanos() {
        long slowSyncNanos = Timing.fromMillis(environment.getSlowdown().syncMs());
        return Math.max(environment.getNowNanos(), queueWrite(0)) + Math.max(spec.drawSyncNanos(random), slowSyncNanos);
    }

    private void sleepUntil(long endNanos) throws IOException {
        long remainingNanos = endNanos - environment.getNowNanos();
        if (remainingNanos > 0) {
            environment.sleepNanos(remainingNanos);
        }
    }

    private final class EmulatedFile implements File {
        private final File file;

        EmulatedFile(File file) {
            this.file = file;
        }

        @Override
        public byte[] readAll() throws IOException {
            return file.readAll();
        }

        @Override
        public void read(long offset, ByteBuffer buffer) throws IOException {
            file.read(offset, buffer);
        }

        @Override
        public void write(long offset, byte[] data) throws IOException {
            var _ = queueWrite(data.length);
            file.write(offset, data);
        }

        @Override
        public void write(long offset, ByteBuffer data) throws IOException {
            var _ = queueWrite(data.remaining());
            file.write(offset, data);
        }

        @Override
        public void truncate(long size) throws IOException {
            file.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            long endNanos = drawSyncEndNanos();
            file.sync();
            sleepUntil(endNanos);
        }

        @Override
        public void syncRange(long offset, long length) throws IOException {
            long endNanos = drawSyncEndNanos();
            file.syncRange(offset, length);
            sleepUntil(endNanos);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
