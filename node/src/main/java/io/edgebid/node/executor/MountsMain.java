package io.edgebid.node.executor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Creates the mounts of {@link TaskFileSystem} inside the node's namespace. It prepares all of them before it changes
 * anything, since a mount may hide the sources of later ones, and this program's own classes.
 */
public final class MountsMain {
    private final List<Step> mountSteps = new ArrayList<>();
    private final List<Step> linkSteps = new ArrayList<>();
    private final List<Step> readOnlySteps = new ArrayList<>();
    private final Map<List<String>, Integer> namespacesByIdMaps = new HashMap<>();

    private interface Action {
        void run() throws IOException;
    }

    private record Step(Path path, Action action) {}

    private MountsMain() {}

    static List<String> formatArguments(NavigableMap<Path, MountKind> mounts) {
        List<String> arguments = new ArrayList<>();
        mounts.forEach((path, kind) -> arguments.addAll(List.of(kind.name(), path.toString())));
        return arguments;
    }

    public static void main(String[] arguments) throws IOException {
        MountsMain main = new MountsMain();
        MountCalls.setUmask(0b000_010_010);
        for (int index = 0; index < arguments.length; index += 2) {
            Path path = Path.of(arguments[index + 1]);
            // It may have been deleted since the node started.
            if (Files.exists(path)) {
                main.prepareMount(MountKind.valueOf(arguments[index]), path);
            }
        }
        for (List<Step> steps : List.of(main.mountSteps, main.linkSteps, main.readOnlySteps)) {
            for (Step step : steps) {
                try {
                    step.action().run();
                } catch (IOException e) {
                    throw new IOException("cannot prepare " + step.path() + " for tasks", e);
                }
            }
        }
        MountCalls.propagateLaterMounts();
    }

    private void prepareMount(MountKind kind, Path path) throws IOException {
        boolean directory = Files.isDirectory(path);
        if (kind == MountKind.LINK) {
            Path target = path.toRealPath();
            linkSteps.add(new Step(path, () -> createLink(path, target)));
            return;
        }
        mountSteps.add(new Step(path, () -> createMountPoint(path, directory)));
        if (kind.hidesHostFiles() && directory) {
            String options = kind == MountKind.TEMPORARY ? "mode=1777" : "mode=755";
            mountSteps.add(new Step(path, () -> MountCalls.mountTmpfs(path, options)));
        } else {
            int tree = kind.hidesHostFiles() ? MountCalls.cloneTree(Path.of("/dev/null")) : cloneForTasks(path);
            mountSteps.add(new Step(path, () -> MountCalls.attachTree(tree, path)));
        }
        if (kind == MountKind.HIDDEN || kind == MountKind.READ_ONLY) {
            readOnlySteps.add(new Step(path, () -> MountCalls.setReadOnly(path)));
        }
    }

    private int cloneForTasks(Path path) throws IOException {
        int tree = MountCalls.cloneTree(path);
        if (TaskUser.isSeparate() && TaskUser.readOwner(path) != TaskUser.NOBODY) {
            try {
                MountCalls.mapOwners(tree, getOwnerMapping(path));
            } catch (IOException e) {
                System.err.printf(
                        "edgebid: tasks run as nobody and have only that user's rights in %s, whose file system cannot map owners: %s%n",
                        path, e.getMessage());
            }
        }
        return tree;
    }

    /** Returns a user namespace under which the files of the owner of {@code path} appear as nobody's. */
    private int getOwnerMapping(Path path) throws IOException {
        List<String> idMaps =
                List.of(formatIdMap(TaskUser.readOwner(path)), formatIdMap((int) Files.getAttribute(path, "unix:gid")));
        Integer namespace = namespacesByIdMaps.get(idMaps);
        if (namespace == null) {
            Process holder = Namespaces.startUserNamespace();
            try {
                Namespaces.waitForEcho(holder);
                Path process = Path.of("/proc/" + holder.pid());
                Files.writeString(process.resolve("uid_map"), idMaps.getFirst());
                Files.writeString(process.resolve("gid_map"), idMaps.getLast());
                namespace = MountCalls.openFile(process.resolve("ns/user"));
                namespacesByIdMaps.put(idMaps, namespace);
            } finally {
                holder.destroyForcibly();
            }
        }
        return namespace;
    }

    /** Maps {@code id} to nobody, and every other id below nobody's to itself. */
    private static String formatIdMap(int id) {
        return "%d %d 1\n".formatted(id, TaskUser.NOBODY)
                + formatIdentityRange(0, Math.min(id, TaskUser.NOBODY))
                + formatIdentityRange(id + 1, TaskUser.NOBODY);
    }

    private static String formatIdentityRange(int start, int end) {
        return start < end ? "%1$d %1$d %2$d\n".formatted(start, end - start) : "";
    }

    private static void createMountPoint(Path path, boolean directory) throws IOException {
        if (!Files.exists(path)) {
            Files.createDirectories(directory ? path : path.resolveSibling(""));
            if (!directory) {
                Files.createFile(path);
            }
        }
    }

    private static void createLink(Path path, Path target) throws IOException {
        Path existing = path;
        while (!Files.exists(existing, LinkOption.NOFOLLOW_LINKS)) {
            existing = existing.resolveSibling("");
        }
        // Otherwise it is visible, or lies behind a link that leads nowhere.
        if (!existing.equals(path) && Files.isDirectory(existing)) {
            Files.createDirectories(path.resolveSibling(""));
            Files.createSymbolicLink(path, target);
        }
    }
}
