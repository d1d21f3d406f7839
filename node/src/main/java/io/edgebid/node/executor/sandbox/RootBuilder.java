package io.edgebid.node.executor.sandbox;

import static io.edgebid.node.executor.linux.SystemCalls.callFunction;

import io.edgebid.node.executor.linux.SystemCalls;
import io.edgebid.node.executor.linux.SystemCalls.ErrnoException;
import io.edgebid.node.executor.sandbox.SandboxSpec.Kind;
import io.edgebid.node.executor.sandbox.SandboxSpec.Mount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Replaces the root of the calling thread's mount namespace by a sandbox's. It copies the host's mounts first, and attaches
 * them only once the host's root is gone, so no link in a shared path can lead one of its writes outside.
 */
final class RootBuilder implements AutoCloseable {
    static final String CONTROL_DIRECTORY = "/.edgebid";

    /** Any directory of the host would do. */
    private static final String STAGING_DIRECTORY = "/dev";
    /** One for each page, since empty files occupy memory too. */
    private static final long FILES_PER_MIB = 256;
    /** The host's root may write these without any capability. */
    private static final List<String> SYSTEM_CONTROLS =
            List.of("/proc/sys", "/proc/sysrq-trigger", "/proc/irq", "/proc/bus");

    private static final long MS_NOSUID_NODEV = 2 | 4;
    private static final long MS_REMOUNT = 32;
    private static final long MNT_DETACH = 2;
    private static final int DIRECTORY_MODE = Integer.parseInt("755", 8);
    private static final int PRIVATE_MODE = Integer.parseInt("1777", 8);
    private static final int FILE_MODE = Integer.parseInt("100444", 8);

    private final SandboxSpec spec;
    private final Map<String, Tree> treesByPath = new HashMap<>();
    private final Set<String> createdDirectories = new HashSet<>(Set.of(""));

    private record Tree(int descriptor, boolean isDirectory) {}

    RootBuilder(SandboxSpec spec) {
        this.spec = spec;
    }

    /** The thread must have file system attributes of its own. */
    void buildRoot() throws IOException {
        int umask = callFunction("umask", 0);
        for (Mount mount : spec.mounts()) {
            switch (mount.kind()) {
                case READ_ONLY ->
                    copyTreeIfPresent(
                            mount.path(), SystemCalls.READ_ONLY | SystemCalls.NO_SUID | SystemCalls.NO_DEVICES);
                case WRITABLE, PROC -> copyTree(mount.path(), mount.path(), SystemCalls.NO_SUID);
                case PRIVATE, SKELETON, LINK -> {}
            }
        }
        boolean coversControls =
                spec.groupIds().isEmpty() && Files.isWritable(Path.of("/proc/sys/kernel/core_pattern"));
        List<String> controls = coversControls ? SYSTEM_CONTROLS : List.of();
        for (String path : controls) {
            copyTreeIfPresent(path, SystemCalls.READ_ONLY | SystemCalls.NO_SUID);
        }
        createPrivateDirectories();
        mountTmpfs(STAGING_DIRECTORY, "mode=755");
        callFunction("chdir", STAGING_DIRECTORY);
        callFunction("pivot_root", ".", ".");
        callFunction("umount2", ".", MNT_DETACH);
        callFunction("chdir", "/");

        for (Mount mount : spec.mounts()) {
            addMount(mount);
        }
        for (String path : controls) {
            attachTree(path);
        }
        for (Mount mount : spec.mounts()) {
            if (mount.kind() == Kind.SKELETON) {
                SystemCalls.makeReadOnly(mount.path());
            }
        }
        SystemCalls.makeReadOnly("/");
        callFunction("umask", umask);
    }

    @Override
    public void close() {
        treesByPath.values().forEach(tree -> SystemCalls.closeFile(tree.descriptor()));
    }

    /** The calling thread must be in the sandbox's mount namespace. */
    static void resizeStorage(long storageMib) throws IOException {
        callFunction("mount", "", CONTROL_DIRECTORY, "", MS_REMOUNT | MS_NOSUID_NODEV, formatSize(storageMib));
    }

    private static String formatSize(long storageMib) {
        return "size=" + storageMib + "m,nr_inodes=" + storageMib * FILES_PER_MIB;
    }

    /** All share one tmpfs. Without a cgroup, only its size keeps its files from the memory of other tasks. */
    private void createPrivateDirectories() throws IOException {
        mountTmpfs(STAGING_DIRECTORY, formatSize(spec.storageMib()));
        for (Mount mount : spec.mounts()) {
            if (mount.kind() == Kind.PRIVATE) {
                String directory = STAGING_DIRECTORY + "/" + treesByPath.size();
                callFunction("mkdir", directory, PRIVATE_MODE);
                copyTree(directory, mount.path(), SystemCalls.NO_SUID);
            }
        }
    }

    private void copyTreeIfPresent(String path, long attributes) throws IOException {
        try {
            copyTree(path, path, attributes);
        } catch (ErrnoException e) {
            if (e.getErrno() != SystemCalls.ENOENT) {
                throw e;
            }
        }
    }

    private void copyTree(String source, String path, long attributes) throws IOException {
        boolean isDirectory = Files.isDirectory(Path.of(source));
        int descriptor = SystemCalls.cloneTree(Path.of(source));
        treesByPath.put(path, new Tree(descriptor, isDirectory));
        SystemCalls.restrictTree(descriptor, attributes);
    }

    private void addMount(Mount mount) throws IOException {
        createParents(mount.path());
        switch (mount.kind()) {
            case LINK -> createEntry("symlink", mount.linkTarget(), mount.path());
            case SKELETON -> {
                createDirectory(mount.path());
                mountTmpfs(mount.path(), "mode=755");
            }
            case READ_ONLY, WRITABLE, PRIVATE, PROC -> attachTree(mount.path());
        }
    }

    private void attachTree(String path) throws IOException {
        Tree tree = treesByPath.get(path);
        if (tree == null) {
            return;
        }
        if (tree.isDirectory()) {
            createDirectory(path);
        } else {
            createEntry("mknod", path, FILE_MODE, 0);
        }
        SystemCalls.moveTree(tree.descriptor(), path);
    }

    private void createParents(String path) throws IOException {
        createDirectory(path.substring(0, path.lastIndexOf('/')));
    }

    private void createDirectory(String path) throws IOException {
        if (createdDirectories.add(path)) {
            createParents(path);
            createEntry("mkdir", path, DIRECTORY_MODE);
        }
    }

    private static void createEntry(String function, Object... arguments) throws IOException {
        try {
            callFunction(function, arguments);
        } catch (ErrnoException e) {
            if (e.getErrno() != SystemCalls.EEXIST) {
                throw e;
            }
        }
    }

    private static void mountTmpfs(String path, String options) throws IOException {
        callFunction("mount", "tmpfs", path, "tmpfs", MS_NOSUID_NODEV, options);
    }
}
