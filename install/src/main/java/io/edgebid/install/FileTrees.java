package io.edgebid.install;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Operations on a directory and everything under it. Symbolic links are not followed. */
public final class FileTrees {
    private FileTrees() {}

    public static void copyTree(Path source, Path target) throws IOException {
        for (Path path : listTree(source)) {
            Files.copy(path, target.resolve(source.relativize(path)), LinkOption.NOFOLLOW_LINKS);
        }
    }

    public static void deleteTree(Path root) throws IOException {
        for (Path path : listTree(root).reversed()) {
            Files.delete(path);
        }
    }

    /** Returns {@code root} and its descendants, parents first; nothing if {@code root} does not exist. */
    public static List<Path> listTree(Path root) throws IOException {
        if (!Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }

    public static boolean isMissingOrEmpty(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return !Files.exists(directory);
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.findAny().isEmpty();
        }
    }

    /** Deletes everything in the directory of {@code path}, except for that and {@code keptSiblings}. */
    public static void deleteSiblings(Path path, Path... keptSiblings) throws IOException {
        try (Stream<Path> entries = Files.list(path.getParent())) {
            for (Path sibling : entries.filter(entry ->
                            !entry.equals(path) && !List.of(keptSiblings).contains(entry))
                    .toList()) {
                deleteTree(sibling);
            }
        }
    }
}
