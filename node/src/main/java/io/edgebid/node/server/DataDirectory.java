package io.edgebid.node.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.replication.LogSources;
import io.edgebid.node.storage.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory that belongs to one node and is locked by this process. The lock ends with the process. */
final class DataDirectory implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    private final Path directory;
    private final CopyDetector copyDetector;
    private final FileChannel lockFile;
    private final boolean usedBefore;

    DataDirectory(Path directory, DataOwner owner) throws IOException {
        this.directory = directory;
        this.copyDetector = new CopyDetector(directory.resolve(NodeData.LOG_DIRECTORY_NAME));
        if (Files.exists(directory) && !Files.isDirectory(directory)) {
            throw new InvalidInputException(directory, "data_directory must be a directory");
        }
        FileDisk.createDirectory(directory.toAbsolutePath());
        usedBefore = Files.exists(directory.resolve("lock"));
        lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        try {
            if (lockFile.tryLock() == null) {
                throw new InvalidInputException(directory, "the data directory is locked by another process");
            }
            claimOwnership(owner);
            syncAncestors();
        } catch (IOException | RuntimeException e) {
            lockFile.close();
            throw e;
        }
    }

    /** Returns whether an earlier process has had this directory. */
    boolean wasUsedBefore() {
        return usedBefore;
    }

    Path getLogDirectory() {
        return copyDetector.directory();
    }

    /** Opens the log's directory, after recording that it was copied or that the operator has marked it as restored. */
    Disk openDisk() throws IOException {
        Disk disk = new FileDisk(copyDetector.directory());
        Path marker = directory.resolve(NodeData.RESTORED_FILE_NAME);
        if (Files.exists(marker)) {
            if (!LogSources.markLog(disk, LogSource.LOG_SOURCE_RESTORED)) {
                throw new InvalidInputException(
                        marker,
                        "the data directory is marked as restored, but %s has no log: run 'edgebid site restore' again, or delete the mark"
                                .formatted(copyDetector.directory()));
            }
            LOG.warn("{} was restored: unless another node has a newer log, the site continues from it", directory);
        } else if (copyDetector.isCopy() && LogSources.markLog(disk, LogSource.LOG_SOURCE_COPIED)) {
            LOG.warn("{} is a copy: if most voters have a copied or empty disk, that counts as a restore", directory);
        }
        Files.deleteIfExists(marker);
        FileDisk.syncPath(directory);
        copyDetector.renewStamp();
        return disk;
    }

    @Override
    public void close() throws IOException {
        try (lockFile) {
            // A backup that was taken while the node ran then differs from what it replaces.
            if (Files.isDirectory(copyDetector.directory()) && !copyDetector.isCopy()) {
                copyDetector.renewStamp();
            }
        }
    }

    /** Also called when the trusted authorities have changed. */
    void claimOwnership(DataOwner owner) throws IOException {
        owner.claimDirectory(directory);
    }

    /** Whoever created the directory, such as the systemd unit, may not have made its path durable. */
    private void syncAncestors() throws IOException {
        Object device = Files.getAttribute(directory, "unix:dev");
        for (Path path = directory.toRealPath();
                path != null && Files.isReadable(path) && device.equals(Files.getAttribute(path, "unix:dev"));
                path = path.getParent()) {
            FileDisk.syncPath(path);
        }
    }
}
