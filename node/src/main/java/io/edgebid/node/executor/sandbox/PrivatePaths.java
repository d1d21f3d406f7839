package io.edgebid.node.executor.sandbox;

import io.edgebid.node.executor.linux.SystemCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Tracks the directories that no task may see, also after they are renamed or replaced. */
final class PrivatePaths implements AutoCloseable {
    private final Set<Path> configuredPaths = new HashSet<>();
    /** A path stays here while it is missing, since its replacement may appear at any time. */
    private final Set<Path> realPaths = new HashSet<>();
    /** A descriptor follows its directory through renames. */
    private final Map<Object, Integer> descriptorsByFileKey = new HashMap<>();

    private final Map<Path, Optional<Object>> fileKeysByMountPoint = new HashMap<>();

    /** Each path of the host that tasks have mounted, with the paths below it that all of those tasks have covered. */
    private final Map<Path, Set<Path>> coversByBind = new HashMap<>();
    /** Directories that a running task may not know to hide. */
    private final Set<Path> uncheckedDirectories = new HashSet<>();

    /** A file stands for its whole directory, since a mount over a file is lost when the file is replaced. */
    synchronized void addPath(Path path) {
        configuredPaths.add(path);
    }

    /** Returns the real paths of the current directories, and of former ones that still exist. */
    synchronized Set<Path> listDirectories() throws IOException {
        for (Path path : configuredPaths) {
            try {
                if (Files.isDirectory(path)) {
                    addDirectory(path.toRealPath());
                } else {
                    addDirectory(path.toRealPath().resolveSibling(""));
                    addDirectory(path.toAbsolutePath().resolveSibling("").toRealPath());
                }
            } catch (NoSuchFileException _) {
                // It is being replaced.
            }
        }
        Set<Path> directories = new HashSet<>(realPaths);
        for (Map.Entry<Object, Integer> entry : Map.copyOf(descriptorsByFileKey).entrySet()) {
            try {
                directories.add(Path.of("/proc/self/fd/" + entry.getValue()).toRealPath());
            } catch (NoSuchFileException _) {
                descriptorsByFileKey.remove(entry.getKey());
                SystemCalls.closeFile(entry.getValue());
            }
        }
        return directories;
    }

    /** Records that tasks rely on a mount over the host's directory {@code path}, or on its absence. */
    synchronized void watchMountPoint(Path path) {
        fileKeysByMountPoint.putIfAbsent(path, readFileKey(path));
    }

    /** Records the mounts of a task that was planned to hide {@code hiddenDirectories}. */
    synchronized void watchBinds(Map<Path, Set<Path>> taskCoversByBind, Set<Path> hiddenDirectories) {
        taskCoversByBind.forEach((bind, covers) ->
                coversByBind.computeIfAbsent(bind, _ -> new HashSet<>(covers)).retainAll(covers));
        realPaths.stream().filter(path -> !hiddenDirectories.contains(path)).forEach(uncheckedDirectories::add);
    }

    /**
     * Returns the paths whose private content running tasks can see: watched ones that were replaced since the last call,
     * and those to which a configured path now leads. The caller must then end all tasks.
     */
    synchronized List<Path> pollReplacedMountPoints() {
        try {
            var _ = listDirectories();
        } catch (IOException _) {
            // Every start fails with this cause, and the next call tries again.
        }
        List<Path> replaced = Stream.concat(
                        fileKeysByMountPoint.keySet().stream()
                                .filter(path -> Files.exists(path)
                                        && !readFileKey(path).equals(fileKeysByMountPoint.get(path))),
                        uncheckedDirectories.stream().filter(this::isExposed))
                .distinct()
                .toList();
        replaced.forEach(fileKeysByMountPoint::remove);
        uncheckedDirectories.clear();
        if (!replaced.isEmpty()) {
            coversByBind.clear();
        }
        return replaced;
    }

    @Override
    public synchronized void close() {
        descriptorsByFileKey.values().forEach(SystemCalls::closeFile);
        descriptorsByFileKey.clear();
    }

    private void addDirectory(Path directory) throws IOException {
        realPaths.add(directory);
        Optional<Object> key = readFileKey(directory);
        if (key.isPresent() && !descriptorsByFileKey.containsKey(key.get())) {
            uncheckedDirectories.add(directory);
            descriptorsByFileKey.put(key.get(), SystemCalls.openPath(directory));
        }
    }

    private boolean isExposed(Path directory) {
        return coversByBind.entrySet().stream()
                .anyMatch(bind -> bind.getKey().startsWith(directory)
                        || (directory.startsWith(bind.getKey()) && !ResolvedPath.isWithin(directory, bind.getValue())));
    }

    private static Optional<Object> readFileKey(Path path) {
        try {
            return Optional.of(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
