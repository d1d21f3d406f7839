package io.edgebid.node.executor;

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

/** Tracks the directories that no task may see, also after they are renamed or replaced. */
final class PrivatePaths implements AutoCloseable {
    private final Set<Path> configuredPaths = new HashSet<>();
    /** A path stays here while it is missing, since its replacement may appear at any time. */
    private final Set<Path> realPaths = new HashSet<>();
    /** A descriptor follows its directory through renames. */
    private final Map<Object, Integer> descriptorsByFileKey = new HashMap<>();

    private final Map<Path, Optional<Object>> fileKeysByMountPoint = new HashMap<>();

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

    /** Returns the watched paths that were replaced since the last call. Running tasks can see their new content. */
    synchronized List<Path> pollReplacedMountPoints() {
        List<Path> replaced = fileKeysByMountPoint.keySet().stream()
                .filter(path -> Files.exists(path) && !readFileKey(path).equals(fileKeysByMountPoint.get(path)))
                .toList();
        replaced.forEach(fileKeysByMountPoint::remove);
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
            descriptorsByFileKey.put(key.get(), SystemCalls.openPath(directory));
        }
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
