package io.edgebid.node.executor.command;

import io.edgebid.node.executor.driver.TaskDriver;
import io.edgebid.node.executor.driver.TaskHandle;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** A sandbox that is built before its task's start. Its command has not run, so it needs no lease. Callable from any thread. */
final class SpareSandbox {
    private final TaskDriver.TaskConfig config;
    private @Nullable TaskHandle handle;
    private long creatorPid;
    private boolean discarded;

    SpareSandbox(TaskDriver.TaskConfig config) {
        this.config = config;
    }

    /** Blocks. After a failure the start builds another, and reports why it cannot. */
    void buildSandbox(ProcessContext context) {
        try {
            long newCreatorPid = context.watchdog().armTimer();
            TaskHandle built = context.driver().startTask(newCreatorPid, config);
            synchronized (this) {
                creatorPid = newCreatorPid;
                handle = built;
                if (discarded) {
                    discardSandbox();
                }
            }
        } catch (IOException | InterruptedException _) {
            // It stays without a sandbox.
        }
    }

    /** Returns null unless it is what a launch in the namespace of {@code currentCreatorPid} would build now. */
    synchronized @Nullable TaskHandle takeSandbox(long currentCreatorPid, TaskDriver.TaskConfig currentConfig) {
        TaskHandle taken = handle;
        if (taken == null
                || creatorPid != currentCreatorPid
                || !config.equals(currentConfig)
                || taken.waitForTask().isDone()) {
            discardSandbox();
            return null;
        }
        handle = null;
        return taken;
    }

    /** Ends it, now or once it is built, unless it was taken. */
    synchronized void discardSandbox() {
        discarded = true;
        TaskHandle unused = handle;
        handle = null;
        if (unused != null) {
            unused.killTask();
            Thread.startVirtualThread(() -> {
                try (InputStream _ = unused.getStandardOutput();
                        InputStream _ = unused.getStandardError()) {
                    unused.destroyTask();
                } catch (IOException _) {
                    // It has been killed, and had no command.
                }
            });
        }
    }
}
