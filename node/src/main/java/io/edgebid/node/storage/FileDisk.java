package io.edgebid.node.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.edgebid.node.platform.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} on one directory of the file system. */
public final class FileDisk implements Disk {
    /** The JDK caches a direct buffer as large as the largest transfer, so transfers are split. */
    private static final int MAX_TRANSFER_BYTES = 256 * 1024;

    private final Path directory;

    /** Creates {@code directory} and its parents durably if they do not exist. */
    public FileDisk(Path directory) throws IOException {
        this.directory = directory.toAbsolutePath();
        createDirectory(this.directory);
    }

    /** Durably creates {@code path} and its missing parents. They are private, since the log has the tasks' parameters. */
    public static void createDirectory(Path path) throws IOException {
        Path parent = path.getParent();
        if (parent == null) {
            return;
        }
        if (!Files.isDirectory(path)) {
            createDirectory(parent);
            Files.createDirectories(
                    path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            syncPath(parent);
        }
    }

    /** Makes a file's content or a directory's entries durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public File openFile(String name) throws IOException {
        return new ChannelFile(FileChannel.open(directory.resolve(name), CREATE, READ, WRITE));
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        Files.move(directory.resolve(sourceName), directory.resolve(targetName), ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        syncPath(directory);
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private record ChannelFile(FileChannel channel) implements File {
        @Override
        public byte[] readAll() throws IOException {
            byte[] data = new byte[Math.toIntExact(channel.size())];
            ByteBuffer buffer = ByteBuffer.wrap(data);
            read(0, buffer);
            if (buffer.hasRemaining()) {
                throw new EOFException("file of " + data.length + " bytes ended at offset " + buffer.position());
            }
            return data;
        }

        @Override
        public void write(long offset, byte[] data) throws IOException {
            write(offset, ByteBuffer.wrap(data));
        }

        @Override
        public void read(long offset, ByteBuffer buffer) throws IOException {
            int start = buffer.position();
            for (int byteCount = 0; byteCount >= 0 && buffer.hasRemaining(); ) {
                int position = buffer.position();
                byteCount = channel.read(
                        buffer.slice(position, Math.min(buffer.remaining(), MAX_TRANSFER_BYTES)),
                        offset + position - start);
                buffer.position(position + Math.max(0, byteCount));
            }
        }

        @Override
        public void write(long offset, ByteBuffer data) throws IOException {
            for (int writtenCount = 0; writtenCount < data.remaining(); ) {
                int length = Math.min(data.remaining() - writtenCount, MAX_TRANSFER_BYTES);
                writtenCount +=
                        channel.write(data.slice(data.position() + writtenCount, length), offset + writtenCount);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        /** {@code msync} is the JDK's only way to sync a range. No page is touched. */
        @Override
        public void syncRange(long offset, long length) throws IOException {
            try (Arena arena = Arena.ofConfined()) {
                channel.map(FileChannel.MapMode.READ_WRITE, offset, length, arena)
                        .force();
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
