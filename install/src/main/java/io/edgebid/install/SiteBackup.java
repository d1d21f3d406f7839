package io.edgebid.install;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.replication.LogSources;
import io.edgebid.node.server.NodeData;
import io.edgebid.node.state.StateService;
import io.edgebid.node.storage.FileDisk;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Writes one voter's data to a ZIP archive, whether or not its node runs. {@link SiteRestore} reads it. */
public final class SiteBackup {
    /** The subdirectories of a data directory that a backup has. Each file but the log's is only ever replaced whole. */
    static final List<String> DIRECTORY_NAMES = List.of(NodeData.LOG_DIRECTORY_NAME);

    /** Unfinished writes, the state store, which is added apart, and the files that describe this copy of the directory or this host's network. */
    private static final Pattern SKIPPED_NAMES = Pattern.compile(".*\\.(tmp|new)|stamp.*|addresses|states.*");

    /** A copy that overlaps two appends can have the second without the first, which reads as corruption. */
    private static final int MAX_LOG_COPY_COUNT = 10;

    private final NodeData data;
    private final NodeId id;
    private final Consumer<String> warnings;
    private final Set<String> entryNames = new HashSet<>();

    private SiteBackup(NodeData data, Consumer<String> warnings) {
        this.warnings = warnings;
        this.data = data;
        this.id = data.getConfig().settings().id();
    }

    /** Replaces {@code archive} only with a complete and durable one, which only its owner can read. */
    public static BackupManifest writeBackup(Path configFile, Path archive, Consumer<String> warnings)
            throws IOException {
        NodeData data = new NodeData(configFile);
        Path target = archive.toAbsolutePath();
        Path parent = target.resolveSibling(".").normalize();
        if (!data.isOwned()) {
            throw new InvalidInputException(
                    data.getDirectory(), "has no data of this node: run the command on a voter of the site");
        }
        if (!Files.isDirectory(parent) || (Files.exists(target) && !Files.isRegularFile(target))) {
            throw new InvalidInputException(archive, "the backup must be a file in an existing directory");
        }
        Path workDirectory = Files.createTempDirectory(parent, ".edgebid-backup");
        try {
            Path written = Files.createFile(
                    workDirectory.resolve("archive"),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            BackupManifest manifest;
            try (ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(written)))) {
                manifest = new SiteBackup(data, warnings).writeEntries(zip, workDirectory);
            }
            FileDisk.syncPath(written);
            Files.move(written, target, StandardCopyOption.ATOMIC_MOVE);
            FileDisk.syncPath(parent);
            return manifest;
        } finally {
            FileTrees.deleteTree(workDirectory);
        }
    }

    private BackupManifest writeEntries(ZipOutputStream zip, Path workDirectory) throws IOException {
        zip.setLevel(Deflater.BEST_SPEED);
        // Refuses a standby before its checkpoints are read.
        var _ = copyLog(workDirectory);
        addCheckpoints(zip);
        Instant lastWriteTime = copyLog(workDirectory);
        // Those that were stored meanwhile. They are few, so the node has little time to delete one that the log names.
        addCheckpoints(zip);
        addStateStore(zip);
        for (String name : LogSources.FILE_NAMES) {
            addFile(zip, NodeData.LOG_DIRECTORY_NAME + "/" + name, workDirectory.resolve(name));
        }
        // A node then treats the archive as a backup even if another tool has unpacked it.
        zip.putNextEntry(new ZipEntry(NodeData.RESTORED_FILE_NAME));
        BackupManifest manifest = new BackupManifest(
                BackupManifest.VERSION,
                data.listCityIds(),
                id.site(),
                id.index(),
                lastWriteTime.truncatedTo(ChronoUnit.SECONDS).toString());
        zip.putNextEntry(new ZipEntry(BackupManifest.FILE_NAME));
        zip.write((Json.toPrettyText(manifest) + "\n").getBytes(UTF_8));
        return manifest;
    }

    /** After the log, so that no state is older than the log says. */
    private void addStateStore(ZipOutputStream zip) throws IOException {
        Path directory = data.getDirectory().resolve(NodeData.LOG_DIRECTORY_NAME);
        Path chunkFile = directory.resolve(StateService.CHUNK_FILE_NAME);
        // A node of release 0.5.0 has no store.
        if (!Files.exists(chunkFile)) {
            return;
        }
        try (StoreSnapshot snapshot = new StoreSnapshot(directory)) {
            String warning = snapshot.collectStates();
            addFile(zip, NodeData.LOG_DIRECTORY_NAME + "/" + StateService.INDEX_NAME, snapshot.getIndexFile());
            addFile(zip, NodeData.LOG_DIRECTORY_NAME + "/" + StateService.CHUNK_FILE_NAME, chunkFile);
            snapshot.checkUnchanged();
            if (!warning.isEmpty()) {
                warnings.accept(warning);
            }
        }
    }

    /** Copies the replication files, checks them, and returns the time of their last write. */
    private Instant copyLog(Path workDirectory) throws IOException {
        for (int copyCount = 1; ; copyCount++) {
            Instant lastWriteTime = Instant.EPOCH;
            for (String name : LogSources.FILE_NAMES) {
                Path file = data.getDirectory().resolve(NodeData.LOG_DIRECTORY_NAME, name);
                if (Files.exists(file)) {
                    Instant writeTime = Files.getLastModifiedTime(file).toInstant();
                    lastWriteTime = writeTime.isAfter(lastWriteTime) ? writeTime : lastWriteTime;
                    Files.copy(file, workDirectory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
                }
            }
            try {
                String staleReason = LogSources.findStaleReason(new FileDisk(workDirectory));
                if (staleReason != null) {
                    throw new IllegalArgumentException(
                            "machine " + id + " " + staleReason + ": run the command on a voter");
                }
                return lastWriteTime;
            } catch (IOException e) {
                if (copyCount == MAX_LOG_COPY_COUNT) {
                    throw new IOException("cannot back up " + data.getDirectory() + ": " + e.getMessage(), e);
                }
            }
        }
    }

    /** Adds each file but the log's that the archive does not have yet. */
    private void addCheckpoints(ZipOutputStream zip) throws IOException {
        for (String directoryName : DIRECTORY_NAMES) {
            addDirectory(zip, data.getDirectory().resolve(directoryName));
        }
    }

    /** {@link Files#walk} would fail at a file that the node deletes meanwhile. */
    private void addDirectory(ZipOutputStream zip, Path directory) throws IOException {
        List<Path> paths;
        try (Stream<Path> listing = Files.list(directory)) {
            paths = listing.sorted().toList();
        }
        for (Path path : paths) {
            String name = path.getFileName().toString();
            if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
                addDirectory(zip, path);
            } else if (!SKIPPED_NAMES.matcher(name).matches() && !LogSources.FILE_NAMES.contains(name)) {
                addFile(zip, data.getDirectory().relativize(path).toString(), path);
            }
        }
    }

    private void addFile(ZipOutputStream zip, String entryName, Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            if (entryNames.add(entryName)) {
                zip.putNextEntry(new ZipEntry(entryName));
                input.transferTo(zip);
            }
        } catch (NoSuchFileException _) {
            // The node no longer needs it.
        }
    }
}
