package io.edgebid.node.executor.control;

import io.edgebid.node.executor.linux.SystemCalls;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import io.edgebid.node.executor.sandbox.TaskUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * A sandbox's {@link TaskFileSystem#CONTROL_DIRECTORY}, which lies in its private storage. It is opened before the command runs, so
 * the command cannot redirect it, and its files outlive the processes.
 */
public final class ControlDirectory implements AutoCloseable {
    private final int descriptor;
    private final Path root;
    private boolean closed;

    interface FileAction<T> {
        T apply(Path root) throws IOException;
    }

    ControlDirectory(ProcessHandle init) throws IOException {
        descriptor = SystemCalls.openPath(Path.of("/proc/" + init.pid() + "/root" + TaskFileSystem.CONTROL_DIRECTORY));
        root = Path.of("/proc/self/fd/" + descriptor);
        try {
            Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** The path that {@code action} gets is valid only during the call. */
    synchronized <T> T accessFiles(FileAction<T> action) throws IOException {
        if (closed) {
            throw new IOException("the process has ended");
        }
        return action.apply(root);
    }

    /** This follows links, which only a task of the node's own user can create here, and that one needs no change. */
    void shareFile(Path file) throws IOException {
        if (TaskUser.isSeparate()) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw-rw-"));
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        SystemCalls.closeFile(descriptor);
    }
}
