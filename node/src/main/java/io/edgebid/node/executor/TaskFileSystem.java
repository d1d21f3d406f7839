package io.edgebid.node.executor;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans what tasks see of the host's files: nothing that belongs to the node's user, except where the configuration
 * leads, and no secret even there. The kernel's permission checks do most of that for tasks that have a user of their
 * own. For the others, mounts hide the user's directories.
 */
final class TaskFileSystem {
    private static final int STICKY = 0b1_000_000_000;
    private static final int OTHERS_READ = 0b100;
    private static final int OTHERS_EXECUTE = 0b001;
    /** A task has no reason to write there, whatever its command names. */
    private static final List<String> READ_ONLY_TREES = List.of("/boot", "/etc", "/usr");

    private final ProcessExecutorConfig config;
    private final Path configDirectory;
    private final Path workingDirectory;
    private final boolean separateUser = TaskUser.isSeparate();
    /** Hidden whatever the configuration says. */
    private final Set<Path> nodeDirectories = new HashSet<>();

    private final NavigableMap<Path, MountKind> shares = new TreeMap<>();
    private final Set<Path> links = new HashSet<>();

    /** {@code privatePaths} are the node's own secrets and data. */
    TaskFileSystem(ProcessExecutorConfig config, Path configDirectory, List<Path> privatePaths) throws IOException {
        this.config = config;
        this.configDirectory = configDirectory.toAbsolutePath();
        this.workingDirectory = resolvePath(requireNonNullElse(config.workingDirectory(), "/"));
        if (!Files.isDirectory(workingDirectory)) {
            throw new InvalidInputException(
                    "process_executor: working_directory is not a directory: " + workingDirectory);
        }
        for (Path path : privatePaths) {
            if (Files.isDirectory(path)) {
                nodeDirectories.add(path.toRealPath());
            } else {
                // The whole directory, since a mount over a file is lost when the file is replaced.
                nodeDirectories.add(path.toAbsolutePath().resolveSibling("").toRealPath());
                nodeDirectories.add(path.toRealPath().resolveSibling(""));
            }
        }
        nodeDirectories.addAll(listSecretDirectories());
    }

    Path getWorkingDirectory() {
        return workingDirectory;
    }

    Path resolvePath(String path) {
        return configDirectory.resolve(path).normalize();
    }

    /** Returns the mounts, each before those below it. */
    NavigableMap<Path, MountKind> planMounts() throws IOException {
        addDeclaredShares();
        for (Model model : config.models().values()) {
            addModelShares(model);
        }
        NavigableMap<Path, MountKind> mounts = new TreeMap<>();
        for (Path path : separateUser ? listClosedAncestors() : PrivatePaths.listUserPaths()) {
            if (shares.keySet().stream().noneMatch(path::startsWith)) {
                mounts.put(path, isTemporary(path) ? MountKind.TEMPORARY : MountKind.HIDDEN);
            }
        }
        mounts.putAll(shares);
        Path home = PrivatePaths.getHome();
        if (Files.isDirectory(home) && shares.containsKey(home.toRealPath())) {
            PrivatePaths.listDotFiles(home.toRealPath()).forEach(path -> mounts.putIfAbsent(path, MountKind.HIDDEN));
        }
        for (Path share : shares.keySet()) {
            listSecrets(Path.of("/"), share).forEach(path -> mounts.put(path, MountKind.HIDDEN));
        }
        nodeDirectories.forEach(directory -> mounts.put(directory, MountKind.HIDDEN));
        NavigableMap<Path, MountKind> effective = removeRedundant(mounts);
        links.forEach(link -> effective.put(link, MountKind.LINK));
        return effective;
    }

    /** Called after {@link #planMounts}. */
    List<Path> listWritableShares() {
        return shares.keySet().stream()
                .filter(share -> shares.get(share) == MountKind.SHARED && Files.isDirectory(share))
                .toList();
    }

    /** Lists the secrets in {@code share}, as they appear below the root directory {@code root}. */
    List<Path> listSecrets(Path root, Path share) {
        Path hostRoot = Path.of("/");
        return PrivatePaths.listSecretPaths(root.resolve(hostRoot.relativize(share))).stream()
                .map(path -> hostRoot.resolve(root.relativize(path)))
                .filter(path -> !shares.containsKey(path))
                .toList();
    }

    static boolean isTemporary(Path path) {
        return hasMode(path, STICKY);
    }

    private List<Path> listSecretDirectories() throws IOException {
        List<Path> directories = new ArrayList<>();
        for (Model model : config.models().values()) {
            if (model.secretDirectory() != null) {
                Path directory = resolvePath(model.secretDirectory());
                if (!Files.isDirectory(directory) || nodeDirectories.contains(directory.toRealPath())) {
                    throw new InvalidInputException(
                            "process_executor: secret_directory must be a directory without the node's own files, got "
                                    + directory);
                }
                directories.add(directory.toRealPath());
            }
        }
        return directories;
    }

    private void addDeclaredShares() throws IOException {
        for (String name : requireNonNullElse(config.sharedPaths(), List.<String>of())) {
            Path path = resolvePath(name);
            if (!Files.exists(path) || path.getNameCount() == 0) {
                throw new InvalidInputException(
                        "process_executor: shared_paths must exist and cannot be /, got " + path);
            }
            checkVisible(path.toRealPath().toString());
            addShare(path, MountKind.SHARED);
        }
        Path directory = workingDirectory.toRealPath();
        checkVisible(directory.toString());
        if (PrivatePaths.isWithinSecrets(directory)) {
            throw new InvalidInputException(
                    "process_executor: working_directory is within the generated files of a cluster, a machine or a client, which tasks cannot see: "
                            + directory);
        }
        if (directory.getNameCount() > 0) {
            addShare(workingDirectory, MountKind.SHARED);
        }
    }

    private void addModelShares(Model model) throws IOException {
        model.command().forEach(this::checkVisible);
        ModelPaths paths = new ModelPaths(model, workingDirectory);
        for (Path path : paths.listDataPaths()) {
            boolean readOnly = READ_ONLY_TREES.stream().anyMatch(path.toRealPath()::startsWith);
            addDerivedShare(path, readOnly ? MountKind.READ_ONLY : MountKind.SHARED);
        }
        for (Path path : paths.listProgramPaths()) {
            addDerivedShare(path, MountKind.READ_ONLY);
        }
    }

    private void addDerivedShare(Path path, MountKind kind) throws IOException {
        Path realPath = path.toRealPath();
        if (nodeDirectories.stream().anyMatch(realPath::startsWith) || PrivatePaths.isWithinSecrets(realPath)) {
            return;
        }
        // A share gives a separate user the owner's rights, which it does not need for these.
        if (separateUser
                && findClosedAncestor(realPath) == null
                && (TaskUser.readOwner(realPath) == TaskUser.NOBODY
                        || (kind == MountKind.READ_ONLY && hasMode(realPath, OTHERS_READ)))) {
            addLink(path);
        } else {
            addShare(path, kind);
        }
    }

    private void addShare(Path path, MountKind kind) throws IOException {
        // Everyone can write there already, and it holds the files of unrelated programs.
        if (!(separateUser && isTemporary(path))) {
            shares.merge(path.toRealPath(), kind, (earlier, later) -> earlier == MountKind.SHARED ? earlier : later);
        }
        addLink(path);
    }

    private void addLink(Path path) throws IOException {
        if (!path.equals(path.toRealPath())) {
            links.add(path);
        }
    }

    private void checkVisible(String path) {
        for (Path hidden : nodeDirectories) {
            if (hidden.getNameCount() == 0 || (path + "/").startsWith(hidden + "/")) {
                throw new InvalidInputException(
                        "process_executor: tasks cannot see %s, because %s holds the node's configuration, secrets or data; move one of them"
                                .formatted(path, hidden));
            }
        }
    }

    /** Lists the directories that a separate user could not cross on its way to a share. */
    private List<Path> listClosedAncestors() {
        return Stream.concat(shares.keySet().stream(), links.stream())
                .map(TaskFileSystem::findClosedAncestor)
                .filter(Objects::nonNull)
                .toList();
    }

    private static @Nullable Path findClosedAncestor(Path path) {
        for (int nameCount = 1; nameCount < path.getNameCount(); nameCount++) {
            Path ancestor = Path.of("/").resolve(path.subpath(0, nameCount));
            if (Files.isSymbolicLink(ancestor)) {
                break;
            }
            if (!hasMode(ancestor, OTHERS_EXECUTE)) {
                return ancestor;
            }
        }
        return null;
    }

    private NavigableMap<Path, MountKind> removeRedundant(NavigableMap<Path, MountKind> mounts) {
        NavigableMap<Path, MountKind> kept = new TreeMap<>();
        mounts.forEach((path, kind) -> {
            MountKind outer = Stream.iterate(path, Objects::nonNull, Path::getParent)
                    .map(kept::get)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            boolean redundant = outer == null
                    ? !kind.hidesHostFiles() && !separateUser
                    : kind.hidesHostFiles() ? outer.hidesHostFiles() : outer == kind || outer == MountKind.SHARED;
            if (!redundant) {
                kept.put(path, kind);
            }
        });
        return kept;
    }

    private static boolean hasMode(Path path, int bit) {
        try {
            return ((int) Files.getAttribute(path, "unix:mode") & bit) != 0;
        } catch (IOException _) {
            return false;
        }
    }
}
