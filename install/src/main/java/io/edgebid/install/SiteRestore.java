package io.edgebid.install;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.VersionedFiles;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.replication.LogSources;
import io.edgebid.node.server.NodeData;
import io.edgebid.node.storage.ExecutionFile;
import io.edgebid.node.storage.FileDisk;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;

/** Makes one stopped machine's data the backup from which its site continues. */
public final class SiteRestore {
    private static final String UNPACKED_DIRECTORY_NAME = "restore.tmp";
    private static final String REPLACED_DIRECTORY_PREFIX = "before-restore-";
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    private final NodeData data;
    private final NodeId id;
    private final Path directory;

    public SiteRestore(Path configFile) throws IOException {
        this.data = new NodeData(configFile);
        this.id = data.getConfig().settings().id();
        this.directory = data.getDirectory();
    }

    /**
     * Installs an archive of {@link SiteBackup}. The machine's present data moves to a subdirectory, and is not deleted.
     *
     * @param confirmation runs once the archive has passed every check, and throws to leave the data as it is
     */
    public BackupManifest restoreArchive(Path archive, Consumer<BackupManifest> confirmation) throws IOException {
        if (!Files.isRegularFile(archive)) {
            throw new InvalidInputException(archive, "the backup must be an existing file");
        }
        requireStoppedSite();
        Path unpacked = directory.resolve(UNPACKED_DIRECTORY_NAME);
        Closeable lock = data.lockDirectory();
        try (lock) {
            try {
                FileTrees.deleteTree(unpacked);
                BackupManifest manifest = unpackArchive(archive, unpacked);
                confirmation.accept(manifest);
                if (manifest.node() != id.index()) {
                    // It lists what that machine's worker ran.
                    Files.deleteIfExists(unpacked.resolve(NodeData.LOG_DIRECTORY_NAME, ExecutionFile.FILE_NAME));
                }
                // First, so that no crash leaves the backup without its mark.
                writeMark();
                replaceDirectories(unpacked);
                return manifest;
            } finally {
                FileTrees.deleteTree(unpacked);
            }
        } finally {
            assignOwner();
        }
    }

    /** Declares that the data which the machine has is a backup, as after a rollback of its whole disk. */
    public void restoreInPlace() throws IOException {
        requireStoppedSite();
        if (!data.isOwned()) {
            throw new InvalidInputException(directory, "has no data of machine " + id);
        }
        Closeable lock = data.lockDirectory();
        try (lock) {
            requireVoterLog(directory, directory);
            writeMark();
        } finally {
            assignOwner();
        }
    }

    /** A restored site does not wait for the leases that its own machines grant each other. */
    private void requireStoppedSite() {
        Map<Integer, CompletableFuture<Boolean>> checksByNode = new TreeMap<>();
        data.getConfig().peers().forEach((peer, entry) -> {
            if (peer.site().equals(id.site())) {
                checksByNode.put(
                        peer.index(),
                        CompletableFuture.supplyAsync(() -> isListening(entry.address()), Thread::startVirtualThread));
            }
        });
        List<Integer> runningNodes = checksByNode.entrySet().stream()
                .filter(check -> check.getValue().join())
                .map(Map.Entry::getKey)
                .toList();
        if (!runningNodes.isEmpty()) {
            throw new IllegalArgumentException("the nodes of machines " + runningNodes + " of site " + id.site()
                    + " are running: stop all of the site's nodes before a restore");
        }
    }

    private static boolean isListening(InetSocketAddress address) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.getHostString(), address.getPort()), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private BackupManifest unpackArchive(Path archive, Path unpacked) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(new BufferedInputStream(Files.newInputStream(archive)))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = unpacked.resolve(entry.getName()).normalize();
                if (!file.startsWith(unpacked.normalize())) {
                    throw new ZipException("an entry lies outside the data directory");
                }
                if (!entry.isDirectory()) {
                    FileDisk.createDirectory(
                            file.toAbsolutePath().resolveSibling(".").normalize());
                    Files.copy(zip, file);
                }
            }
        } catch (ZipException | EOFException e) {
            throw new InvalidInputException(archive + ": the backup is damaged: " + e.getMessage(), e);
        }
        Path manifestFile = unpacked.resolve(BackupManifest.FILE_NAME);
        if (!Files.exists(manifestFile)) {
            throw new InvalidInputException(archive, "is not a complete file of 'edgebid site backup'");
        }
        BackupManifest manifest = VersionedFiles.read(manifestFile, BackupManifest.class, BackupManifest.VERSION);
        if (Collections.disjoint(manifest.cityIds(), data.listCityIds())) {
            throw new InvalidInputException(archive, "is a backup of another city");
        }
        if (!manifest.site().equals(id.site())) {
            throw new InvalidInputException(archive, "is a backup of site " + manifest.site() + ", not " + id.site());
        }
        requireVoterLog(unpacked, archive);
        for (Path path : FileTrees.listTree(unpacked)) {
            FileDisk.syncPath(path);
        }
        return manifest;
    }

    private static void requireVoterLog(Path dataDirectory, Path source) throws IOException {
        String staleReason =
                LogSources.findStaleReason(new FileDisk(dataDirectory.resolve(NodeData.LOG_DIRECTORY_NAME)));
        if (staleReason != null) {
            throw new InvalidInputException(source, staleReason);
        }
    }

    private void writeMark() throws IOException {
        SecretFiles.writeSecret(directory.resolve(NodeData.RESTORED_FILE_NAME), "");
        FileDisk.syncPath(directory);
    }

    private void replaceDirectories(Path unpacked) throws IOException {
        List<String> presentNames = SiteBackup.DIRECTORY_NAMES.stream()
                .filter(name -> Files.exists(directory.resolve(name)))
                .toList();
        if (!presentNames.isEmpty()) {
            Path replaced = Files.createTempDirectory(directory, REPLACED_DIRECTORY_PREFIX);
            for (String name : presentNames) {
                Files.move(directory.resolve(name), replaced.resolve(name));
            }
            FileDisk.syncPath(replaced);
        }
        // The log last: a node refuses to start with the mark and no log.
        for (String name : SiteBackup.DIRECTORY_NAMES.reversed()) {
            if (Files.exists(unpacked.resolve(name))) {
                Files.move(unpacked.resolve(name), directory.resolve(name));
            }
        }
        FileDisk.syncPath(directory);
    }

    /** The command may run as root. The node's user owns its private key, since only the owner may read that. */
    private void assignOwner() throws IOException {
        PosixFileAttributes expected = Files.readAttributes(
                data.getConfig().resolvePath(data.getConfig().declared().tls().privateKeyFile()),
                PosixFileAttributes.class);
        for (Path path : FileTrees.listTree(directory.toRealPath())) {
            PosixFileAttributeView view =
                    Files.getFileAttributeView(path, PosixFileAttributeView.class, NOFOLLOW_LINKS);
            if (!view.getOwner().equals(expected.owner())) {
                view.setOwner(expected.owner());
                view.setGroup(expected.group());
            }
        }
    }
}
