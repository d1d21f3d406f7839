package io.edgebid.node.executor.driver;

import io.edgebid.node.executor.resource.ProcessLimits;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Creates the processes of a task or of a model server. Leases, reports, health and stops are the same for every driver. */
public interface TaskDriver {

    record TaskConfig(List<String> command, Map<String, String> environment, ProcessLimits limits) {}

    /**
     * Blocks until the task has a PID namespace inside the one that the process {@code creatorPid} created. Its command
     * waits for {@link TaskHandle#releaseTask}.
     */
    TaskHandle startTask(long creatorPid, TaskConfig config) throws IOException, InterruptedException;
}
