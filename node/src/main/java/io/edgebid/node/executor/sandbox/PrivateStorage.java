package io.edgebid.node.executor.sandbox;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The one tmpfs that holds all private directories of a process. Bubblewrap would mount one for each, and before version 0.7
 * cannot limit their size. The kernel charges their files to no process, so its OOM killer would pick other tasks.
 */
public final class PrivateStorage {
    /** Leaves room for the temporary files and shared memory of a task that declares little memory. */
    static final long MIN_SIZE_MIB = 64;

    /** One for each page, since empty files occupy memory too. */
    private static final long FILES_PER_MIB = 256;

    private final Path mountPoint;
    private final long sizeMib;
    private final List<String> directories = new ArrayList<>();

    /** {@code mountPoint} is a directory of which the process needs nothing. The host does not see the mount. */
    public PrivateStorage(Path mountPoint, long memoryMib) {
        this.mountPoint = mountPoint;
        this.sizeMib = Math.max(MIN_SIZE_MIB, memoryMib);
    }

    /** Returns the path of a new directory, which exists once {@link #createWrapper} has run. */
    String addDirectory() {
        directories.add(Integer.toString(directories.size()));
        return mountPoint.resolve(directories.getLast()).toString();
    }

    /** Returns the words that mount the storage, and then execute the words that follow them. */
    List<String> createWrapper(String shell, String mount, String mkdir) {
        String script =
                "%s -n -t tmpfs -o nosuid,nodev,size=%dm,nr_inodes=%d tmpfs \"$0\" && cd \"$0\" && %s -m 1777 %s && exec \"$@\""
                        .formatted(mount, sizeMib, sizeMib * FILES_PER_MIB, mkdir, String.join(" ", directories));
        return List.of(shell, "-c", script, mountPoint.toString());
    }
}
