package io.edgebid.node.executor.command;

import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.executor.control.ControlSelector;
import io.edgebid.node.executor.control.SecretReferences;
import io.edgebid.node.executor.control.StagedStates;
import io.edgebid.node.executor.control.TaskLogs;
import io.edgebid.node.executor.driver.TaskDriver;
import io.edgebid.node.executor.fencing.Watchdog;
import io.edgebid.node.executor.health.HealthMonitor;
import io.edgebid.node.executor.resource.Cgroups;
import io.edgebid.node.executor.resource.LaunchQueue;
import io.edgebid.node.executor.resource.TaskHost;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import io.edgebid.node.platform.EventLoop;

/** What all of a node's task processes and model servers share. */
public record ProcessContext(
        Watchdog watchdog,
        HealthMonitor monitor,
        TaskHost host,
        TaskFileSystem fileSystem,
        TaskDriver driver,
        LaunchQueue launches,
        ControlSelector selector,
        TaskLogs logs,
        Cgroups cgroups,
        StagedStates stagedStates,
        EventLoop loop,
        int stopTimeoutMs) {
    static Thread startThread(Runnable action) {
        return Thread.ofPlatform().daemon().name("task").start(action);
    }

    /** Runs {@code action} on the event loop. Callable from any thread. */
    public void executeUnlessClosed(Runnable action) {
        if (!watchdog.isClosed()) {
            loop.execute(action);
        }
    }

    public SecretReferences createSecrets(Model model) {
        String directory = model.secretDirectory();
        return new SecretReferences(directory == null ? null : fileSystem.resolvePath(directory));
    }
}
