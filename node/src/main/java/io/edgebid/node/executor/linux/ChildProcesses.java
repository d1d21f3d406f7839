package io.edgebid.node.executor.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds children with one read if it can. {@link ProcessHandle#children} reads every process of the host, and a launch waits for it. */
public final class ChildProcesses {
    /** Needs CONFIG_PROC_CHILDREN, which Jetson kernels lack. */
    private static final boolean HAS_CHILDREN_FILE = Files.isReadable(Path.of("/proc/thread-self/children"));

    private ChildProcesses() {}

    /** A child that has exited is listed until it is reaped. */
    public static List<ProcessHandle> listChildren(ProcessHandle parent) {
        if (!HAS_CHILDREN_FILE) {
            return parent.children().toList();
        }
        // Either pid may have been reused by now. A handle also compares start times.
        // Each thread has its own children.
        File[] threads = new File("/proc/" + parent.pid(), "task").listFiles();
        return Stream.ofNullable(threads)
                .flatMap(Stream::of)
                .flatMap(thread ->
                        Stream.of(readFile(thread.toPath().resolve("children")).split(" ", -1)))
                .filter(pid -> !pid.isBlank())
                .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
                .filter(child -> child.parent().equals(Optional.of(parent)))
                .toList();
    }

    /** Returns the only child of a wrapper, unless it has none or has exited. */
    public static Optional<ProcessHandle> findChild(ProcessHandle parent) {
        return listChildren(parent).stream().findFirst();
    }

    /** Returns whether all threads of the process have exited, and it has not been reaped. */
    public static boolean isZombie(long pid) {
        String status = readFile(Path.of("/proc/" + pid, "status"));
        return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
    }

    /** Reads a file of /proc. Returns an empty text for a process that has exited. */
    public static String readFile(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }
}
