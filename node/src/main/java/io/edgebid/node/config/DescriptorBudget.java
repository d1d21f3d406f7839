package io.edgebid.node.config;

import com.sun.management.UnixOperatingSystemMXBean;
import io.edgebid.api.json.InvalidInputException;
import java.lang.management.ManagementFactory;

/** Divides the process's limit of file descriptors, so that neither clients nor tasks can take those of the log and the peers. */
public record DescriptorBudget(long descriptorLimit) {
    /** For the log, the states, the peers' connections, 1,024 incoming handshakes and the reads of /proc. */
    private static final int RESERVED_COUNT = 2048;

    /** Linux's default hard limit. The JVM raises its soft limit to the hard one. */
    private static final int MIN_LIMIT = 4096;

    /** Three pipes, a pidfd, a probe's socket, and the control socket with its directory and three connections. */
    private static final int DESCRIPTORS_PER_PROCESS = 10;

    private static final int MAX_PROCESS_COUNT = ProcessExecutorConfig.MAX_EXECUTION_COUNT;
    private static final int MAX_CONNECTION_COUNT = 16_384;

    public DescriptorBudget {
        if (descriptorLimit < MIN_LIMIT) {
            throw new InvalidInputException(
                    "a node needs at least %d file descriptors, got %d; raise its hard limit, as with ulimit -n 65536"
                            .formatted(MIN_LIMIT, descriptorLimit));
        }
    }

    public static DescriptorBudget readCurrent() {
        return new DescriptorBudget(
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                        ? system.getMaxFileDescriptorCount()
                        : Integer.MAX_VALUE);
    }

    /** Task processes get at most half of what is not reserved. */
    public int getMaxProcessCount() {
        return (int) Math.min(MAX_PROCESS_COUNT, (descriptorLimit - RESERVED_COUNT) / 2 / DESCRIPTORS_PER_PROCESS);
    }

    public int getMaxConnectionCount() {
        return (int) Math.min(
                MAX_CONNECTION_COUNT,
                descriptorLimit - RESERVED_COUNT - (long) getMaxProcessCount() * DESCRIPTORS_PER_PROCESS);
    }
}
