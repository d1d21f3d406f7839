package io.edgebid.node.executor.sandbox;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The user that task processes run as: {@code nobody} if the node is root, and otherwise the node's. */
public final class TaskUser {
    public static final int NOBODY = 65_534;

    private static final int STICKY = 0b1_000_000_000;
    private static final int OTHERS_READ = 0b100;
    private static final Path SELF = Path.of("/proc/self");
    /** The groups to which distributions give accelerators and cameras. */
    private static final List<String> DEVICE_GROUPS = List.of("video", "render");

    private static volatile @Nullable Boolean separate;

    private TaskUser() {}

    /** Root cannot become another user inside a user namespace that maps no other, such as that of {@code unshare -r}. */
    public static boolean isSeparate() throws IOException {
        Boolean result = separate;
        if (result == null) {
            result = readSeparate();
            separate = result;
        }
        return result;
    }

    private static boolean readSeparate() throws IOException {
        return getNodeUid() == 0
                && Files.readAllLines(SELF.resolve("uid_map")).stream()
                        .map(line -> line.strip().split(" +", -1))
                        .anyMatch(range -> Long.parseLong(range[0]) <= NOBODY
                                && NOBODY < Long.parseLong(range[0]) + Long.parseLong(range[2]));
    }

    private static int getNodeUid() throws IOException {
        return readOwner(SELF);
    }

    static int readOwner(Path path) throws IOException {
        return (int) Files.getAttribute(path, "unix:uid");
    }

    static boolean isPublic(Path path) throws IOException {
        return hasMode(path, OTHERS_READ);
    }

    static boolean isSticky(Path path) throws IOException {
        return hasMode(path, STICKY);
    }

    /** Blocks. Returns the groups of a task that {@link #isSeparate}, and none for any other. */
    public static List<Integer> listGroupIds() throws IOException {
        if (!isSeparate()) {
            return List.of();
        }
        Process lookup = new ProcessBuilder(
                        Stream.concat(Stream.of(Namespaces.findProgram("getent"), "group"), DEVICE_GROUPS.stream())
                                .toList())
                .start();
        try (BufferedReader lines = lookup.inputReader()) {
            // Each line is NAME:PASSWORD:ID:MEMBERS.
            return Stream.concat(Stream.of(NOBODY), lines.lines().map(line -> Integer.valueOf(line.split(":", -1)[2])))
                    .toList();
        }
    }

    /** The options of unshare for any other. Its user is never root there, so its programs get no capabilities. */
    static List<String> listMappingOptions() throws IOException {
        int uid = getNodeUid();
        return List.of(
                "--map-user=" + (uid == 0 ? NOBODY : uid),
                "--map-group=" + Files.getAttribute(SELF, "unix:gid"),
                "--keep-caps",
                "--");
    }

    private static boolean hasMode(Path path, int bit) throws IOException {
        return ((int) Files.getAttribute(path, "unix:mode") & bit) != 0;
    }
}
