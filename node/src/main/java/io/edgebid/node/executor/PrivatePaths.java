package io.edgebid.node.executor;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the files and directories that tasks must not see. */
final class PrivatePaths {
    /** Reaches /var/lib/edgebid/NODE and /run/user/UID without reading every data set on the host. */
    private static final int FULL_SEARCH_DEPTH = 4;
    /** A search goes deeper while it has found fewer directories. */
    private static final int MAX_DEEP_SEARCH_DIRECTORY_COUNT = 1000;

    private static final List<String> SYSTEM_DIRECTORIES = List.of("/proc", "/sys", "/dev", "/usr");
    /** The files that identify the generated directory of a cluster, a machine and a client. */
    private static final List<List<String>> MARKER_FILES = List.of(
            List.of("cluster.lock"),
            List.of("private-key.pem", "authority.pem"),
            List.of("client.json", "authority.pem"));

    private static final String CITY_MARKER_FILE = "city.lock";
    private static final String CITY_SECRETS_FILE = "secrets.json";
    /** Models and packages are there. The other dot files of a home hold settings and credentials. */
    private static final Set<String> HOME_DATA_DIRECTORIES = Set.of(".cache", ".local");

    private PrivatePaths() {}

    static Path getHome() {
        return Path.of(System.getProperty("user.home"));
    }

    /** Lists the outermost directories that the node's user owns or can write to, and other copies of secrets. */
    static List<Path> listUserPaths() throws IOException {
        int uid = TaskUser.getNodeUid();
        // Hiding everything would leave nothing to run.
        boolean ownsSystem = TaskUser.readOwner(Path.of("/")) == uid;
        Predicate<Path> isPrivate =
                directory -> (!ownsSystem && isUserDirectory(directory, uid)) || isGenerated(directory);
        List<Path> paths = searchBelow(Path.of("/"), isPrivate);
        Path sharedMemory = Path.of("/dev/shm");
        if (isPrivate.test(sharedMemory)) {
            paths.add(sharedMemory);
        }
        return paths;
    }

    /** Lists the secrets that edgebid has generated below {@code directory}. */
    static List<Path> listSecretPaths(Path directory) {
        return directory.startsWith("/usr") ? List.of() : searchBelow(directory, PrivatePaths::isGenerated);
    }

    static List<Path> listDotFiles(Path home) {
        return listEntries(home, entry -> {
            String name = String.valueOf(entry.getFileName());
            return name.startsWith(".") && !HOME_DATA_DIRECTORIES.contains(name) && !Files.isSymbolicLink(entry);
        });
    }

    /** A city's directory does not count, since it may also hold the operator's own files. */
    static boolean isWithinSecrets(Path path) {
        return path.endsWith(CITY_SECRETS_FILE)
                || Stream.iterate(path, Objects::nonNull, Path::getParent).anyMatch(PrivatePaths::hasMarkerFiles);
    }

    private static boolean isGenerated(Path directory) {
        return Files.exists(directory.resolve(CITY_MARKER_FILE)) || hasMarkerFiles(directory);
    }

    private static boolean hasMarkerFiles(Path directory) {
        return MARKER_FILES.stream()
                .anyMatch(names -> names.stream().allMatch(name -> Files.exists(directory.resolve(name))));
    }

    private static boolean isUserDirectory(Path directory, int uid) {
        try {
            return Files.isWritable(directory) || TaskUser.readOwner(directory) == uid;
        } catch (IOException _) {
            return false;
        }
    }

    private static List<Path> searchBelow(Path root, Predicate<Path> isPrivateDirectory) {
        List<Path> matches = new ArrayList<>();
        List<Path> level = List.of(root);
        int directoryCount = 0;
        for (int depth = 0; !level.isEmpty(); depth++) {
            directoryCount += level.size();
            boolean descend = depth < FULL_SEARCH_DEPTH || directoryCount < MAX_DEEP_SEARCH_DIRECTORY_COUNT;
            List<Path> nextLevel = new ArrayList<>();
            for (Path directory : level) {
                if (depth > 0 && isPrivateDirectory.test(directory)) {
                    matches.add(directory);
                    continue;
                }
                if (Files.isRegularFile(directory.resolve(CITY_SECRETS_FILE), LinkOption.NOFOLLOW_LINKS)) {
                    matches.add(directory.resolve(CITY_SECRETS_FILE));
                }
                if (descend) {
                    nextLevel.addAll(listSubdirectories(directory));
                }
            }
            level = nextLevel;
        }
        return matches;
    }

    private static List<Path> listSubdirectories(Path directory) {
        try {
            // Each subdirectory would add a link, so a directory of a million images need not be read.
            if (Files.getAttribute(directory, "unix:nlink").equals(2)) {
                return List.of();
            }
        } catch (IOException _) {
            return List.of();
        }
        return listEntries(
                directory,
                entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)
                        && !SYSTEM_DIRECTORIES.contains(entry.toString()));
    }

    private static List<Path> listEntries(Path directory, Predicate<Path> filter) {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(filter).toList();
        } catch (IOException | UncheckedIOException _) {
            // What the node cannot list, a task cannot either.
            return List.of();
        }
    }
}
