package io.edgebid.lab.disk;

import io.edgebid.node.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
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

    private final Map<String, Inode> files = new TreeMap<>();
    /** Undoes each unsynced change of the directory, oldest first. */
    private final List<Runnable> directoryUndoLog = new ArrayList<>();

    private FaultHook faultHook = FaultHook.NONE;

    public void setFaultHook(FaultHook faultHook) {
        this.faultHook = faultHook;
    }

    /** Returns the most unsynced bytes that one sync of a range has covered. */
    public long getMaxRangeSyncBytes() {
        return files.values().stream()
                .mapToLong(inode -> inode.maxRangeSyncBytes)
                .max()
                .orElse(0);
    }

    /** Returns a fully synced copy without the hook, as a backup would make it. */
    public MemoryDisk copyFiles() {
        MemoryDisk copy = new MemoryDisk();
        files.forEach((name, inode) -> copy.files.put(name, new Inode(inode.content.toByteArray())));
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
        revertDirectory(random.nextInt(directoryUndoLog.size() + 1));
        files.values().forEach(inode -> inode.tearChanges(random));
    }

    private void revertDirectory(int keptChangeCount) {
        while (directoryUndoLog.size() > keptChangeCount) {
            directoryUndoLog.removeLast().run();
        }
        directoryUndoLog.clear();
    }

    /** Begins one atomic change of these names. */
    private Map<String, Inode> beginDirectoryChange(String... names) {
        Map<String, Inode> previous = new HashMap<>();
        for (String name : names) {
            previous.compute(name, (_, _) -> files.get(name));
        }
        directoryUndoLog.add(() -> {
            Arrays.stream(names).forEach(files::remove);
            files.putAll(previous);
        });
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
            beginDirectoryChange(name).put(name, inode);
        }
        return new OpenFile(inode);
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        if (!files.containsKey(sourceName)) {
            throw new NoSuchFileException(sourceName);
        }
        runOperation(
                Operation.RENAME,
                () -> beginDirectoryChange(sourceName, targetName).put(targetName, files.remove(sourceName)));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        runOperation(Operation.DELETE, () -> beginDirectoryChange(name).remove(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        runOperation(Operation.SYNC_DIRECTORY, directoryUndoLog::clear);
    }

    @Override
    public String toString() {
        return "memory";
    }

    /** What a write or truncation replaced. A state store keeps megabytes of these, so they are stored sparsely too. */
    private record Change(int previousSize, int offset, PagedBytes previousData) {}

    private static final class Inode {
        private final List<Change> undoLog = new ArrayList<>();
        private PagedBytes content;
        private long maxRangeSyncBytes;

        Inode(byte[] content) {
            this.content = new PagedBytes(content);
        }

        void beginChange(int offset, int length) {
            undoLog.add(new Change(content.getSize(), offset, new PagedBytes(content.copyBytes(offset, length))));
        }

        /** Appended bytes replace zeros, which they are if only a later range makes the file's size durable. */
        void beginWrite(int offset, int length) {
            byte[] previous = content.copyBytes(offset, length);
            undoLog.add(new Change(
                    content.getSize(),
                    offset,
                    new PagedBytes(previous.length == length ? previous : Arrays.copyOf(previous, length))));
        }

        void revertChange(Change change) {
            content.writeBytes(
                    change.offset(), ByteBuffer.wrap(change.previousData().toByteArray()));
            content.setSize(change.previousSize());
        }

        /** No power loss then undoes a change within this range, or leaves the file shorter than it. */
        void keepChanges(int offset, int length) {
            int end = offset + length;
            if (end > content.getSize()) {
                throw new IllegalArgumentException("a range must end by " + content.getSize() + ", got " + end);
            }
            List<Change> kept = new ArrayList<>();
            BitSet syncedBytes = new BitSet();
            for (Change change : undoLog) {
                int size = Math.max(change.previousSize(), end);
                PagedBytes data = change.previousData();
                int headLength = Math.clamp(offset - change.offset(), 0, data.getSize());
                int tailStart = Math.clamp(end - change.offset(), 0, data.getSize());
                if (tailStart > headLength) {
                    syncedBytes.set(change.offset() + headLength - offset, change.offset() + tailStart - offset);
                }
                if (headLength > 0) {
                    kept.add(new Change(size, change.offset(), data.getRange(0, headLength)));
                }
                if (tailStart < data.getSize()) {
                    kept.add(new Change(
                            size, change.offset() + tailStart, data.getRange(tailStart, data.getSize() - tailStart)));
                }
            }
            undoLog.clear();
            undoLog.addAll(kept);
            maxRangeSyncBytes = Math.max(maxRangeSyncBytes, syncedBytes.cardinality());
        }

        void tearChanges(RandomGenerator random) {
            if (undoLog.isEmpty()) {
                return;
            }
            List<byte[]> versions = new ArrayList<>(List.of(content.toByteArray()));
            for (Change change : undoLog.reversed()) {
                revertChange(change);
                versions.add(content.toByteArray());
            }
            undoLog.clear();
            byte[] torn = new byte[versions.get(random.nextInt(versions.size())).length];
            for (int offset = 0; offset < torn.length; offset += SECTOR_BYTES) {
                byte[] version = versions.get(random.nextInt(versions.size()));
                int length = Math.min(SECTOR_BYTES, Math.min(version.length, torn.length) - offset);
                if (length > 0) {
                    System.arraycopy(version, offset, torn, offset, length);
                }
            }
            content = new PagedBytes(torn);
        }
    }

    private final class OpenFile implements File {
        private final Inode inode;

        OpenFile(Inode inode) {
            this.inode = inode;
        }

        @Override
        public byte[] readAll() {
            return inode.content.toByteArray();
        }

        @Override
        public void write(long offset, byte[] data) throws IOException {
            write(offset, ByteBuffer.wrap(data));
        }

        @Override
        public void read(long offset, ByteBuffer buffer) {
            inode.content.readBytes(offset, buffer);
        }

        @Override
        public void write(long offset, ByteBuffer data) throws IOException {
            int start = Math.toIntExact(offset);
            runOperation(Operation.WRITE, () -> {
                inode.beginWrite(start, data.remaining());
                inode.content.writeBytes(start, data.duplicate());
            });
        }

        @Override
        public void truncate(long size) throws IOException {
            int newSize = (int) Math.min(size, inode.content.getSize());
            runOperation(Operation.TRUNCATE, () -> {
                inode.beginChange(newSize, Integer.MAX_VALUE);
                inode.content.setSize(newSize);
            });
        }

        @Override
        public void sync() throws IOException {
            runOperation(Operation.SYNC, inode.undoLog::clear);
        }

        @Override
        public void syncRange(long offset, long length) throws IOException {
            runOperation(Operation.SYNC, () -> inode.keepChanges(Math.toIntExact(offset), Math.toIntExact(length)));
        }

        @Override
        public void close() {}
    }
}
