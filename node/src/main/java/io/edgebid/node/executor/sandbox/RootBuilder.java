package io.edgebid.node.executor.sandbox;

import static io.edgebid.node.executor.linux.SystemCalls.callFunction;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.node.executor.linux.Spawner;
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
    private static final int OPEN_MODE = Integer.parseInt("777", 8);
    private static final int O_WRONLY = 1;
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
                            mount.getHostPath(),
                            mount.path(),
                            SystemCalls.READ_ONLY | SystemCalls.NO_SUID | SystemCalls.NO_DEVICES);
                case WRITABLE, PROC -> copyTree(mount.getHostPath(), mount.path(), SystemCalls.NO_SUID);
                case PRIVATE, SKELETON, LINK -> {}
            }
        }
        boolean coversControls =
                spec.groupIds().isEmpty() && Files.isWritable(Path.of("/proc/sys/kernel/core_pattern"));
        List<String> controls = coversControls ? SYSTEM_CONTROLS : List.of();
        for (String path : controls) {
            copyTreeIfPresent(path, path, SystemCalls.READ_ONLY | SystemCalls.NO_SUID);
        }
        SandboxSpec.Image image = spec.image();
        createPrivateDirectories(image == null ? STAGING_DIRECTORY : image.stagingDirectory());
        if (image == null) {
            mountTmpfs(STAGING_DIRECTORY, "mode=755");
            pivotRoot(STAGING_DIRECTORY);
            for (Mount mount : spec.mounts()) {
                addMount(mount);
            }
        } else {
            buildImageRoot(image);
        }
        for (String path : controls) {
            attachTree(path);
        }
        for (Mount mount : spec.mounts()) {
            if (mount.kind() == Kind.SKELETON) {
                SystemCalls.makeReadOnly(mount.path());
            }
        }
        if (image == null) {
            SystemCalls.makeReadOnly("/");
        }
        callFunction("umask", umask);
    }

    @Override
    public void close() {
        treesByPath.values().forEach(tree -> SystemCalls.closeFile(tree.descriptor()));
    }

    private static void pivotRoot(String directory) throws IOException {
        callFunction("chdir", directory);
        callFunction("pivot_root", ".", ".");
        callFunction("umount2", ".", MNT_DETACH);
        callFunction("chdir", "/");
    }

    /**
     * The hooks need the host's root, so until they have run only a chroot confines the image's links. /proc comes last, since
     * its links lead out of a chroot.
     */
    private void buildImageRoot(SandboxSpec.Image image) throws IOException {
        String staging = image.stagingDirectory();
        callFunction("chdir", staging);
        for (String name : List.of("upper", "work", "root")) {
            callFunction("mkdir", name, OPEN_MODE);
        }
        // The options cannot have every character of a path.
        callFunction("symlink", image.rootDirectory(), "lower");
        callFunction(
                "mount",
                "overlay",
                "root",
                "overlay",
                MS_NOSUID_NODEV,
                "lowerdir=lower,upperdir=upper,workdir=work" + (spec.groupIds().isEmpty() ? ",userxattr" : ""));
        int hostRoot = SystemCalls.openPath(Path.of("/"));
        try {
            callFunction("chroot", "root");
            callFunction("chdir", "/");
            for (Mount mount : spec.mounts()) {
                if (mount.kind() != Kind.PROC) {
                    addMount(mount);
                }
            }
            createDirectory(spec.startDirectory());
            attachTree("/proc");
            callFunction("fchdir", hostRoot);
            callFunction("chroot", ".");
        } finally {
            SystemCalls.closeFile(hostRoot);
        }
        for (List<String> hook : image.hooks()) {
            runHook(image, hook);
        }
        pivotRoot(staging + "/root");
    }

    private static void runHook(SandboxSpec.Image image, List<String> hook) throws IOException {
        Path bundle = Path.of(image.stagingDirectory());
        Files.writeString(bundle.resolve("config.json"), "{\"ociVersion\":\"1.0.2\",\"root\":{\"path\":\"root\"}}");
        int input =
                SystemCalls.callFunction("open", Files.writeString(bundle.resolve("state.json"), image.hookInput()), 0);
        Path log = Files.writeString(bundle.resolve("hook.log"), "");
        int output = SystemCalls.callFunction("open", log, O_WRONLY);
        try {
            int status = Spawner.waitForExit(Spawner.spawnProcess(hook, List.of(), List.of(input, output, output)));
            if (status != 0) {
                throw new IOException("a hook of its device exited with status " + status + ": "
                        + new String(Files.readAllBytes(log), UTF_8).strip());
            }
        } finally {
            SystemCalls.closeFile(input);
            SystemCalls.closeFile(output);
        }
    }

    /** The calling thread must be in the sandbox's mount namespace. */
    static void resizeStorage(long storageMib) throws IOException {
        callFunction("mount", "", CONTROL_DIRECTORY, "", MS_REMOUNT | MS_NOSUID_NODEV, formatSize(storageMib));
    }

    private static String formatSize(long storageMib) {
        return "size=" + storageMib + "m,nr_inodes=" + storageMib * FILES_PER_MIB;
    }

    /** All share one tmpfs. Without a cgroup, only its size keeps its files from the memory of other tasks. */
    private void createPrivateDirectories(String stagingDirectory) throws IOException {
        mountTmpfs(stagingDirectory, formatSize(spec.storageMib()));
        for (Mount mount : spec.mounts()) {
            if (mount.kind() == Kind.PRIVATE) {
                String directory = stagingDirectory + "/" + treesByPath.size();
                callFunction("mkdir", directory, PRIVATE_MODE);
                copyTree(directory, mount.path(), SystemCalls.NO_SUID);
            }
        }
    }

    private void copyTreeIfPresent(String source, String path, long attributes) throws IOException {
        try {
            copyTree(source, path, attributes);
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
            case LINK -> createEntry("symlink", mount.source(), mount.path());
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
