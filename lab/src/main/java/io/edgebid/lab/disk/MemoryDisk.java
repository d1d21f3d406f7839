package io.edgebid.lab.disk;

import com.google.protobuf.ByteString;
import io.edgebid.node.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A deterministic {@link Disk} in memory, with power loss and fault injection. */
public final class MemoryDisk implements Disk {
    private static final int SECTOR_BYTES = 512;

    /** The calls that a {@link FaultHook} sees. */
    public enum Operation {
        WRITE,
        TRUNCATE,
        SYNC,
        RENAME,
        DELETE,
        SYNC_DIRECTORY
    }

    /** Runs before and after each operation. Whatever it throws reaches the operation's caller. */
    @FunctionalInterface
    public interface FaultHook {
        FaultHook NONE = (operation, completed) -> {};

        void onOperation(Operation operation, boolean completed) throws IOException;
    }

    private Map<String, Inode> files = new TreeMap<>();
    /** The directory as it was before each unsynced change, oldest first. */
    private final List<Map<String, Inode>> earlierDirectories = new ArrayList<>();

    private FaultHook faultHook = FaultHook.NONE;

    public void setFaultHook(FaultHook faultHook) {
        this.faultHook = faultHook;
    }

    /** Returns a fully synced copy without the hook, as a backup would make it. */
    public MemoryDisk copyFiles() {
        MemoryDisk copy = new MemoryDisk();
        files.forEach((name, inode) -> copy.files.put(name, new Inode(inode.content.clone())));
        return copy;
    }

    /** Simulates a power loss that drops everything unsynced. */
    public void dropUnsyncedWrites() {
        revertDirectory(0);
        for (Inode inode : files.values()) {
            inode.undoLog.reversed().forEach(inode::revertChange);
            inode.undoLog.clear();
        }
    }

    /**
     * Simulates a power loss that keeps a random prefix of the unsynced directory changes and, independently for each
     * sector and for each file's size, a random prefix of the unsynced writes.
     */
    public void tearUnsyncedWrites(RandomGenerator random) {
        revertDirectory(random.nextInt(earlierDirectories.size() + 1));
        files.values().forEach(inode -> inode.tearChanges(random));
    }

    private void revertDirectory(int keptChangeCount) {
        if (keptChangeCount < earlierDirectories.size()) {
            files = earlierDirectories.get(keptChangeCount);
        }
        earlierDirectories.clear();
    }

    private Map<String, Inode> beginDirectoryChange() {
        earlierDirectories.add(new TreeMap<>(files));
        return files;
    }

    private void runOperation(Operation operation, Runnable action) throws IOException {
        faultHook.onOperation(operation, false);
        action.run();
        faultHook.onOperation(operation, true);
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public File openFile(String name) {
        Inode inode = files.get(name);
        if (inode == null) {
            inode = new Inode(new byte[0]);
            beginDirectoryChange().put(name, inode);
        }
        return new OpenFile(inode);
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        if (!files.containsKey(sourceName)) {
            throw new NoSuchFileException(sourceName);
        }
        runOperation(Operation.RENAME, () -> beginDirectoryChange().put(targetName, files.remove(sourceName)));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        runOperation(Operation.DELETE, () -> beginDirectoryChange().remove(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        runOperation(Operation.SYNC_DIRECTORY, earlierDirectories::clear);
    }

    @Override
    public String toString() {
        return "memory";
    }

    /** What a write or truncation replaced. */
    private record Change(int previousSize, int offset, ByteString previousData) {}

    private static final class Inode {
        private final List<Change> undoLog = new ArrayList<>();
        private byte[] content;

        Inode(byte[] content) {
            this.content = content;
        }

        void beginChange(int offset, int length, int newSize) {
            int replacedLength = Math.min(length, content.length - offset);
            undoLog.add(new Change(content.length, offset, ByteString.copyFrom(content, offset, replacedLength)));
            setSize(newSize);
        }

        void revertChange(Change change) {
            setSize(change.previousSize());
            change.previousData().copyTo(content, change.offset());
        }

        void tearChanges(RandomGenerator random) {
            if (undoLog.isEmpty()) {
                return;
            }
            List<byte[]> versions = new ArrayList<>(List.of(content.clone()));
            for (Change change : undoLog.reversed()) {
                revertChange(change);
                versions.add(content.clone());
            }
            undoLog.clear();
            content = new byte[versions.get(random.nextInt(versions.size())).length];
            for (int offset = 0; offset < content.length; offset += SECTOR_BYTES) {
                byte[] version = versions.get(random.nextInt(versions.size()));
                int length = Math.min(SECTOR_BYTES, Math.min(version.length, content.length) - offset);
                if (length > 0) {
                    System.arraycopy(version, offset, content, offset, length);
                }
            }
        }

        private void setSize(int size) {
            if (size != content.length) {
                content = Arrays.copyOf(content, size);
            }
        }
    }

    private final class OpenFile implements File {
        private final Inode inode;

        OpenFile(Inode inode) {
            this.inode = inode;
        }

        @Override
        public byte[] readAll() {
            return inode.content.clone();
        }

        @Override
        public void write(long offset, byte[] data) throws IOException {
            int start = Math.toIntExact(offset);
            runOperation(Operation.WRITE, () -> {
                inode.beginChange(start, data.length, Math.max(inode.content.length, start + data.length));
                System.arraycopy(data, 0, inode.content, start, data.length);
            });
        }

        @Override
        public int readInto(byte[] buffer) {
            int length = Math.min(buffer.length, inode.content.length);
            System.arraycopy(inode.content, 0, buffer, 0, length);
            return length;
        }

        @Override
        public void write(long offset, ByteBuffer data) throws IOException {
            byte[] bytes = new byte[data.remaining()];
            data.get(data.position(), bytes);
            write(offset, bytes);
        }

        @Override
        public void truncate(long size) throws IOException {
            int newSize = (int) Math.min(size, inode.content.length);
            runOperation(Operation.TRUNCATE, () -> inode.beginChange(newSize, Integer.MAX_VALUE, newSize));
        }

        @Override
        public void sync() throws IOException {
            runOperation(Operation.SYNC, inode.undoLog::clear);
        }

        @Override
        public void close() {}
    }
}
