package io.edgebid.node.executor.health;

import io.edgebid.core.model.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Follows the kernel's count of OOM kills. Only its log, which needs privileges, would name the victim. */
final class OomKills {
    private static final String COUNTER_PREFIX = "oom_kill ";
    /** A killed process exits only once it has released its memory. */
    private static final long MAX_EXIT_DELAY = Timing.fromMillis(5000);

    private final Path vmstatFile;
    private String counter;
    private long killNanos = Timing.NEVER;

    OomKills(Path vmstatFile) {
        this.vmstatFile = vmstatFile;
        this.counter = readCounter();
    }

    synchronized void update(long nowNanos) {
        String previous = counter;
        counter = readCounter();
        if (!counter.equals(previous)) {
            killNanos = nowNanos;
        }
    }

    synchronized String describeExit(int status, long nowNanos) {
        update(nowNanos);
        String description = "the command exited with status " + status;
        return status != 0 && nowNanos < killNanos + MAX_EXIT_DELAY
                ? description
                        + ", just after the kernel's OOM killer killed a process: the machine or the node's cgroup is out of memory"
                : description;
    }

    private String readCounter() {
        try {
            return Files.readAllLines(vmstatFile).stream()
                    .filter(line -> line.startsWith(COUNTER_PREFIX))
                    .findAny()
                    .orElse("");
        } catch (IOException _) {
            return "";
        }
    }
}
