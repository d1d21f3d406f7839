package io.edgebid.lab.usage;

import io.edgebid.node.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Reports the writes and syncs of {@code disk} to {@code counters}. */
record MeteredDisk(Disk disk, DiskCounters counters) implements Disk {
    @Override
    public List<String> listFiles() throws IOException {
        return disk.listFiles();
    }

    @Override
    public File openFile(String name) throws IOException {
        return new MeteredFile(disk.openFile(name), counters);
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
        counters.measureSync(disk::syncDirectory);
    }

    @Override
    public String toString() {
        return disk.toString();
    }

    private record MeteredFile(File file, DiskCounters counters) implements File {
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
            counters.measureWrite(data.length, () -> file.write(offset, data));
        }

        @Override
        public void write(long offset, ByteBuffer data) throws IOException {
            counters.measureWrite(data.remaining(), () -> file.write(offset, data));
        }

        @Override
        public void truncate(long size) throws IOException {
            file.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            counters.measureSync(file::sync);
        }

        @Override
        public void syncRange(long offset, long length) throws IOException {
            counters.measureSync(() -> file.syncRange(offset, length));
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
