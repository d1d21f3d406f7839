package io.edgebid.node.executor;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the files and directories that tasks must not see. */
final class PrivatePaths {
    /** Reaches /var/lib/edgebid/NODE and /run/user/UID without reading every data set on the host. */
    private static final int MAX_DEPTH = 4;

    private static final Set<Path> SYSTEM_DIRECTORIES =
            Set.of(Path.of("/proc"), Path.of("/sys"), Path.of("/dev"), Path.of("/usr"));
    /** The files that identify the generated directory of a city, a cluster, a machine and a client. */
    private static final List<List<String>> MARKER_FILES = List.of(
            List.of("city.lock"),
            List.of("cluster.lock"),
            List.of("private-key.pem", "authority.pem"),
            List.of("client.json", "authority.pem"));

    private static final String CITY_SECRETS_FILE = "secrets.json";

    private PrivatePaths() {}

    /** Lists the outermost directories that the node's user owns or can write to, and other copies of secrets. */
    static List<Path> listUserPaths() throws IOException {
        int uid = TaskUser.getNodeUid();
        // Hiding everything would leave nothing to run.
        boolean ownsSystem = TaskUser.readOwner(Path.of("/")) == uid;
        List<Path> paths = new ArrayList<>();
        for (String root : List.of("/", "/dev/shm")) {
            paths.addAll(listMatches(Path.of(root), directory -> !ownsSystem && isUserDirectory(directory, uid)));
        }
        return paths;
    }

    /** Lists the secrets that edgebid has generated in {@code directory}. */
    static List<Path> listSecretPaths(Path directory) throws IOException {
        return listMatches(directory, _ -> false);
    }

    static boolean isWithinSecrets(Path path) {
        return Stream.iterate(path, ancestor -> ancestor != null, Path::getParent)
                .anyMatch(PrivatePaths::holdsSecrets);
    }

    private static boolean holdsSecrets(Path path) {
        return Files.isDirectory(path)
                ? MARKER_FILES.stream()
                        .anyMatch(names -> names.stream().allMatch(name -> Files.exists(path.resolve(name))))
                : path.endsWith(CITY_SECRETS_FILE);
    }

    private static boolean isUserDirectory(Path directory, int uid) {
        try {
            return Files.isWritable(directory) || TaskUser.readOwner(directory) == uid;
        } catch (IOException _) {
            return false;
        }
    }

    private static List<Path> listMatches(Path root, Predicate<Path> isPrivateDirectory) throws IOException {
        List<Path> matches = new ArrayList<>();
        Files.walkFileTree(root, Set.of(), MAX_DEPTH, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                return SYSTEM_DIRECTORIES.contains(directory) || addIfPrivate(directory)
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (attributes.isDirectory()) {
                    addIfPrivate(file);
                } else if (attributes.isRegularFile() && file.endsWith(CITY_SECRETS_FILE)) {
                    matches.add(file);
                }
                return FileVisitResult.CONTINUE;
            }

            // What the node cannot list, a task cannot either.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException cause) {
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult postVisitDirectory(Path directory, IOException cause) {
                return FileVisitResult.CONTINUE;
            }

            private boolean addIfPrivate(Path directory) {
                return directory.getNameCount() > 0
                        && (isPrivateDirectory.test(directory) || holdsSecrets(directory))
                        && matches.add(directory);
            }
        });
        return matches;
    }
}
