package io.edgebid.node.executor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;

/** Finds a child with one read if it can. {@link ProcessHandle#children} reads every process of the host, and a stop waits for it. */
final class ChildProcesses {
    /** Needs CONFIG_PROC_CHILDREN, which Jetson kernels lack. */
    private static final boolean HAS_CHILDREN_FILE = Files.isReadable(getChildrenPath(ProcessHandle.current()));

    private ChildProcesses() {}

    /** Returns the oldest child of {@code parent}, which has one thread, unless it has none or has exited. */
    static Optional<ProcessHandle> findChild(ProcessHandle parent) {
        return HAS_CHILDREN_FILE ? readChild(parent) : scanForChild(parent);
    }

    static Optional<ProcessHandle> scanForChild(ProcessHandle parent) {
        return parent.children()
                .min(Comparator.comparing((ProcessHandle child) ->
                                child.info().startInstant().orElse(Instant.MAX))
                        .thenComparingLong(ProcessHandle::pid));
    }

    private static Optional<ProcessHandle> readChild(ProcessHandle parent) {
        try {
            String pid =
                    Files.readString(getChildrenPath(parent)).split(" ", -1)[0].strip();
            // Either pid may have been reused by now. A handle also compares start times.
            return pid.isEmpty()
                    ? Optional.empty()
                    : ProcessHandle.of(Long.parseLong(pid))
                            .filter(child -> child.parent().equals(Optional.of(parent)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static Path getChildrenPath(ProcessHandle process) {
        return Path.of("/proc/" + process.pid() + "/task/" + process.pid() + "/children");
    }
}
