package io.edgebid.node.executor;

import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.platform.EventLoop;

/** What all of a node's task processes and model servers share. */
record ProcessContext(
        Watchdog watchdog,
        HealthMonitor monitor,
        TaskHost host,
        TaskFileSystem fileSystem,
        EventLoop loop,
        int stopTimeoutMs) {
    static Thread startThread(Runnable action) {
        return Thread.ofPlatform().daemon().name("task").start(action);
    }

    /** Runs {@code action} on the event loop. Callable from any thread. */
    void executeUnlessClosed(Runnable action) {
        if (!watchdog.isClosed()) {
            loop.execute(action);
        }
    }

    SecretReferences createSecrets(Model model) {
        String directory = model.secretDirectory();
        return new SecretReferences(directory == null ? null : fileSystem.resolvePath(directory));
    }
}
