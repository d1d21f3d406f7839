package io.edgebid.node.executor.sandbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.StreamSupport;

/**
 * A path with its symbolic links resolved.
 *
 * @param realPath need not exist
 * @param targetsByLink the links on the way, by their real locations
 */
record ResolvedPath(Path realPath, Map<Path, Path> targetsByLink) {
    /** As the kernel's limit. */
    private static final int MAX_LINK_COUNT = 40;

    /** Returns nothing if the absolute {@code path} has a loop, or a link within {@code untrustedDirectories}. */
    static Optional<ResolvedPath> resolve(Path path, Collection<Path> untrustedDirectories) {
        Map<Path, Path> targetsByLink = new LinkedHashMap<>();
        Deque<Path> names = new ArrayDeque<>();
        path.forEach(names::add);
        Path current = Path.of("/");
        for (int linkCount = 0; !names.isEmpty(); ) {
            Path next = current.resolve(names.pop()).normalize();
            if (!Files.isSymbolicLink(next)) {
                current = next;
            } else if (++linkCount > MAX_LINK_COUNT || isWithin(next, untrustedDirectories)) {
                return Optional.empty();
            } else {
                try {
                    Path target = Files.readSymbolicLink(next);
                    targetsByLink.put(next, target);
                    StreamSupport.stream(target.spliterator(), false)
                            .toList()
                            .reversed()
                            .forEach(names::push);
                    current = target.isAbsolute() ? Path.of("/") : current;
                } catch (IOException _) {
                    // It was just replaced.
                    names.push(next.getFileName());
                }
            }
        }
        return Optional.of(new ResolvedPath(current, targetsByLink));
    }

    static boolean isWithin(Path path, Collection<Path> directories) {
        return directories.stream().anyMatch(path::startsWith);
    }
}
