package io.edgebid.lab.cluster;

import io.edgebid.api.ClientConfig;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.FileTrees;
import io.edgebid.install.LockFiles;
import io.edgebid.install.NodeFiles;
import io.edgebid.node.config.TokenFile.Role;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The layout of the directory that holds one host's nodes. */
public record ClusterDirectory(Path root) {
    private static final String LOCK_FILE_NAME = "cluster.lock";

    /** Returns the cluster directory at {@code path}, creating it unless that would overwrite unrelated files. */
    static ClusterDirectory create(Path path) throws IOException {
        if (!Files.exists(path.resolve(LOCK_FILE_NAME))) {
            for (Path entry : new ClusterDirectory(path).listEntries()) {
                if (Files.exists(entry)) {
                    throw new IllegalArgumentException(
                            entry + " exists, but " + path + " is not a cluster's directory");
                }
            }
            if (Files.isRegularFile(path)) {
                throw new IllegalArgumentException(path + " is not a directory");
            }
            Files.write(Files.createDirectories(path).resolve(LOCK_FILE_NAME), new byte[0]);
        }
        return open(path);
    }

    private List<Path> listEntries() {
        return List.of(
                root.resolve(ClusterManifest.FILE_NAME),
                root.resolve(ClientConfig.FILE_NAME),
                getRecordDirectory(),
                getEmulationDirectory(),
                getTokenFile(),
                getClientTokenFile(Role.OPERATOR),
                getClientTokenFile(Role.READ_ONLY),
                getReadOnlyClientFile(),
                getClientTokenFile(Role.ADMIN),
                getAdminClientFile(),
                getAuthorityFile(),
                getDirectoryFile(),
                getJvmOptionsFile(),
                getWorkerOptionsFile(),
                getNodesDirectory());
    }

    /** The root is canonical, because processes are recognized by the path of their configuration. */
    public static ClusterDirectory open(Path path) throws IOException {
        if (!Files.exists(path.resolve(LOCK_FILE_NAME))) {
            throw new IllegalArgumentException(path + " is not a cluster's directory: it has no " + LOCK_FILE_NAME);
        }
        return new ClusterDirectory(path.toRealPath());
    }

    /** Copies a directory whose nodes have never run to {@code target}, which must be new or empty. */
    ClusterDirectory copyUnused(Path target) throws IOException {
        if (Files.exists(getJvmOptionsFile())) {
            throw new IllegalArgumentException(
                    "the nodes of " + root + " have run; use a directory from 'cluster init'");
        }
        if (!FileTrees.isMissingOrEmpty(target)) {
            throw new IllegalArgumentException(target + " must be a new or empty directory");
        }
        List<Path> entries;
        try (Stream<Path> paths = Files.list(root)) {
            entries = paths.toList();
        }
        Files.createDirectories(target);
        for (Path entry : entries) {
            FileTrees.copyTree(entry, target.resolve(root.relativize(entry)));
        }
        return open(target);
    }

    /** Excludes other launchers until the returned channel is closed. */
    FileChannel acquireLock() throws IOException {
        return LockFiles.acquireLock(root, LOCK_FILE_NAME);
    }

    public Path getRecordDirectory() {
        return root.resolve("record");
    }

    public Path getEmulationDirectory() {
        return root.resolve("emulation");
    }

    public Path getReadOnlyClientFile() {
        return root.resolve("read-only-client.json");
    }

    public Path getAdminClientFile() {
        return root.resolve("admin-client.json");
    }

    public Path getClientTokenFile(Role role) {
        return root.resolve(
                role == Role.OPERATOR ? "api-token" : role == Role.ADMIN ? "admin-token" : "read-only-token");
    }

    public Path getTokenFile() {
        return root.resolve(NodeFiles.TOKEN_FILE_NAME);
    }

    Path getDirectoryFile() {
        return root.resolve(NodeFiles.DIRECTORY_FILE_NAME);
    }

    Path getJvmOptionsFile() {
        return root.resolve("jvm.options");
    }

    Path getWorkerOptionsFile() {
        return root.resolve("worker-jvm.options");
    }

    Path getAuthorityFile() {
        return root.resolve(NodeFiles.AUTHORITY_FILE_NAME);
    }

    Path getNodesDirectory() {
        return root.resolve("nodes");
    }

    Path getNodeDirectory(NodeId node) {
        return getNodesDirectory().resolve(NodeFiles.formatName(node));
    }

    public Path getConfigFile(NodeId node) {
        return getNodeDirectory(node).resolve(NodeFiles.CONFIG_FILE_NAME);
    }

    Path getLogFile(NodeId node) {
        return getNodeDirectory(node).resolve("node.log");
    }

    Path getDataDirectory(NodeId node) {
        return getNodeDirectory(node).resolve("data");
    }

    Path getSavedDataDirectory(NodeId node) {
        return getNodeDirectory(node).resolve("saved-data");
    }
}
