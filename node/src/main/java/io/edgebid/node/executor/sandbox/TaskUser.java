package io.edgebid.node.executor.sandbox;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The user that task processes run as: {@code nobody} if the node is root, and otherwise the node's. */
public final class TaskUser {
    static final int NOBODY = 65_534;

    private static final int STICKY = 0b1_000_000_000;
    private static final int OTHERS_READ = 0b100;
    private static final Path SELF = Path.of("/proc/self");
    /** The groups to which distributions give accelerators and cameras. */
    private static final List<String> DEVICE_GROUPS = List.of("video", "render");

    private TaskUser() {}

    /** Root cannot become another user inside a user namespace that maps no other, such as that of {@code unshare -r}. */
    public static boolean isSeparate() throws IOException {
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

    /** For a task that is {@link #isSeparate}. */
    static List<String> listSetprivOptions() {
        List<String> groups = Stream.concat(
                        Stream.of(Integer.toString(NOBODY)),
                        DEVICE_GROUPS.stream().filter(TaskUser::hasGroup))
                .toList();
        return List.of(
                "--reuid=" + NOBODY,
                "--regid=" + NOBODY,
                "--groups=" + String.join(",", groups),
                "--inh-caps=-all",
                "--no-new-privs",
                "--");
    }

    /** Bubblewrap's options for any other task. */
    static List<String> listMappingOptions() throws IOException {
        int uid = getNodeUid();
        String gid = Files.getAttribute(SELF, "unix:gid").toString();
        return List.of(
                "--unshare-user",
                "--uid",
                Integer.toString(uid == 0 ? NOBODY : uid),
                "--gid",
                gid,
                "--cap-drop",
                "ALL");
    }

    private static boolean hasMode(Path path, int bit) throws IOException {
        return ((int) Files.getAttribute(path, "unix:mode") & bit) != 0;
    }

    private static boolean hasGroup(String name) {
        try {
            FileSystems.getDefault().getUserPrincipalLookupService().lookupPrincipalByGroupName(name);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
