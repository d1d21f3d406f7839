package io.edgebid.node.executor.sandbox;

import io.edgebid.node.executor.sandbox.SandboxSpec.Kind;
import io.edgebid.node.executor.sandbox.SandboxSpec.Mount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Turns an allow-list into the mounts of one task's root directory. */
final class MountPlan {
    /** Each takes time at every launch, and a descriptor during it. */
    private static final int MAX_MOUNT_COUNT = 1000;

    private final PrivatePaths privatePaths;
    private final Set<Path> hiddenDirectories;
    /** Sorts each path before those below it. */
    private final NavigableMap<Path, Kind> kindsByPath = new TreeMap<>();

    private final Map<Path, Path> targetsByLink = new HashMap<>();

    MountPlan(PrivatePaths privatePaths) throws IOException {
        this.privatePaths = privatePaths;
        this.hiddenDirectories = privatePaths.listDirectories();
    }

    /** Returns false, and has no effect, if {@code path} is hidden. Of two kinds for one path, the first counts. */
    boolean addPath(ResolvedPath path, Kind kind) {
        if (kind != Kind.PRIVATE && ResolvedPath.isWithin(path.realPath(), hiddenDirectories)) {
            return false;
        }
        kindsByPath.putIfAbsent(path.realPath(), kind);
        addLinks(path);
        return true;
    }

    void addLinks(ResolvedPath path) {
        path.targetsByLink().forEach(this::addLink);
    }

    /** Returns whether {@code realPath} lies in a path of the host that has been added. */
    boolean isVisible(Path realPath) {
        return isBind(findKind(realPath));
    }

    /** Ends the planning. */
    List<Mount> createMounts() throws IOException {
        List<Mount> mounts = new ArrayList<>();
        for (Path path = kindsByPath.firstKey(); path != null; path = kindsByPath.higherKey(path)) {
            Kind kind = findKind(path);
            Kind outer = findKind(path.resolveSibling(""));
            boolean covered = outer == Kind.PROC
                    || (isBind(outer) && (kind == outer || kind == Kind.READ_ONLY || kind == Kind.LINK));
            if (covered) {
                kindsByPath.remove(path);
                continue;
            }
            if (isBind(kind) && leadsToHiddenDirectory(path)) {
                excludeHiddenDirectories(path, kind);
            }
            mounts.add(new Mount(
                    findKind(path),
                    path.toString(),
                    targetsByLink.getOrDefault(path, Path.of("")).toString()));
        }
        if (kindsByPath.size() > MAX_MOUNT_COUNT) {
            throw new IOException(
                    "its paths need %d mounts, and the limit is %d; list fewer paths, or none that contains the node's files"
                            .formatted(kindsByPath.size(), MAX_MOUNT_COUNT));
        }
        privatePaths.watchBinds(listCoversByBind(), hiddenDirectories);
        return mounts;
    }

    /** Returns each mounted path of the host, with the mounts below it that hide the host's files. */
    private Map<Path, Set<Path>> listCoversByBind() {
        Map<Path, Set<Path>> coversByBind = new HashMap<>();
        kindsByPath.forEach((path, kind) -> {
            if (isBind(kind)) {
                coversByBind.put(path, new HashSet<>());
            } else {
                Stream.iterate(path, Objects::nonNull, Path::getParent)
                        .map(coversByBind::get)
                        .filter(Objects::nonNull)
                        .forEach(covers -> covers.add(path));
            }
        });
        return coversByBind;
    }

    /**
     * A mount over a hidden directory would follow it when it is renamed, and uncover its replacement. So the way to it
     * is rebuilt from the other entries. Only a writable path itself must stay the host's directory, to take new files.
     */
    private void excludeHiddenDirectories(Path path, Kind kind) throws IOException {
        if (kind == Kind.READ_ONLY) {
            addSkeleton(path, kind);
            return;
        }
        for (Path hidden : hiddenDirectories) {
            if (hidden.startsWith(path)) {
                Path child = path.resolve(hidden.getName(path.getNameCount()));
                if (!kindsByPath.containsKey(child)) {
                    privatePaths.watchMountPoint(child);
                    if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)) {
                        addSkeleton(child, kind);
                    }
                }
            }
        }
    }

    private void addSkeleton(Path directory, Kind entryKind) throws IOException {
        kindsByPath.put(directory, Kind.SKELETON);
        if (hiddenDirectories.contains(directory)) {
            return;
        }
        try (Stream<Path> entries = Files.list(directory)) {
            for (Path entry : entries.toList()) {
                if (Files.isSymbolicLink(entry)) {
                    addLink(entry, Files.readSymbolicLink(entry));
                } else if (!leadsToHiddenDirectory(entry)) {
                    kindsByPath.putIfAbsent(entry, entryKind);
                } else if (!kindsByPath.containsKey(entry) && Files.isDirectory(entry)) {
                    addSkeleton(entry, entryKind);
                }
            }
        }
    }

    private void addLink(Path link, Path target) {
        kindsByPath.putIfAbsent(link, Kind.LINK);
        targetsByLink.put(link, target);
    }

    private boolean leadsToHiddenDirectory(Path path) {
        return hiddenDirectories.stream().anyMatch(hidden -> hidden.startsWith(path));
    }

    /** Returns the kind of the innermost mount that contains {@code path}. */
    private Kind findKind(Path path) {
        return Stream.iterate(path, Objects::nonNull, Path::getParent)
                .map(kindsByPath::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(Kind.SKELETON);
    }

    private static boolean isBind(Kind kind) {
        return kind == Kind.READ_ONLY || kind == Kind.WRITABLE;
    }
}
