package io.edgebid.node.executor.driver;

import io.edgebid.node.config.Artifact;
import io.edgebid.node.config.ImageReference;
import io.edgebid.node.executor.resource.ProcessLimits;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates the processes of a task or of a model server. Leases, reports, health and stops are the same for every driver. */
public interface TaskDriver {

    /**
     * What one process runs.
     *
     * @param command empty for that of its image
     * @param adapterCommand the words of the host that precede it
     */
    record TaskConfig(
            List<String> command,
            Map<String, String> environment,
            ProcessLimits limits,
            List<String> adapterCommand,
            @Nullable ImageReference image,
            List<Artifact> artifacts,
            List<String> deviceIds) {
        public TaskConfig(List<String> command, Map<String, String> environment, ProcessLimits limits) {
            this(command, environment, limits, List.of(), null, List.of(), List.of());
        }
    }

    /**
     * Blocks until the task has a PID namespace inside the one that the process {@code creatorPid} created. Its command
     * waits for {@link TaskHandle#releaseTask}.
     */
    TaskHandle startTask(long creatorPid, TaskConfig config) throws IOException, InterruptedException;
}
