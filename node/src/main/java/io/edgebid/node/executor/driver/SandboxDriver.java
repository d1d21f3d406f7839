package io.edgebid.node.executor.driver;

import io.edgebid.node.executor.linux.ChildProcesses;
import io.edgebid.node.executor.linux.ProcessDescriptor;
import io.edgebid.node.executor.sandbox.Namespaces;
import io.edgebid.node.executor.sandbox.SandboxClient;
import io.edgebid.node.executor.sandbox.SandboxClient.Sandbox;
import io.edgebid.node.executor.sandbox.SandboxSpec;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a command of the host, or of an image, in a sandbox that has only the files which its model names. */
public final class SandboxDriver implements TaskDriver {
    private static final int EXIT_POLL_INTERVAL_MS = 50;

    private final Planner planner;
    private @Nullable SandboxClient client;
    private long clientCreatorPid;

    /** Decides what a sandbox has. It may block. */
    public interface Planner {
        SandboxSpec planSandbox(long creatorPid, TaskConfig config) throws IOException, InterruptedException;
    }

    public SandboxDriver(Planner planner) {
        this.planner = planner;
    }

    /** Returns the planner for a command of the host. */
    public static Planner createHostPlanner(TaskFileSystem fileSystem) {
        return (creatorPid, config) -> fileSystem.planSandbox(
                creatorPid,
                Stream.concat(config.adapterCommand().stream(), config.command().stream())
                        .toList(),
                config.environment(),
                config.limits().getEnforcedMemoryMib());
    }

    @Override
    public TaskHandle startTask(long creatorPid, TaskConfig config) throws IOException, InterruptedException {
        SandboxSpec spec = planner.planSandbox(creatorPid, config);
        Sandbox sandbox = connectClient(creatorPid).startSandbox(spec);
        List<Closeable> streams = new ArrayList<>();
        boolean attached = false;
        try {
            OutputStream input = new FileOutputStream(sandbox.getStreamPath(0).toFile());
            streams.add(input);
            InputStream output = new FileInputStream(sandbox.getStreamPath(1).toFile());
            streams.add(output);
            InputStream errors = new FileInputStream(sandbox.getStreamPath(2).toFile());
            streams.add(errors);
            Namespaces.lowerSession(sandbox.getCommandPid());
            ProcessHandle init = ProcessHandle.of(sandbox.getHolderPid())
                    .flatMap(ChildProcesses::findChild)
                    .orElseThrow(() -> new IOException("cannot find the first process of its sandbox"));
            TaskHandle task = new Task(init, sandbox, new ProcessDescriptor(init), input, output, errors);
            attached = true;
            return task;
        } finally {
            sandbox.endStart(attached);
            for (Closeable stream : attached ? List.<Closeable>of() : streams) {
                stream.close();
            }
        }
    }

    /** A launch that began under an earlier watchdog fails to connect, and so replaces nothing. */
    private synchronized SandboxClient connectClient(long creatorPid) throws IOException {
        if (client == null || clientCreatorPid != creatorPid) {
            client = new SandboxClient(creatorPid);
            clientCreatorPid = creatorPid;
        }
        return client;
    }

    private record Task(
            ProcessHandle init,
            Sandbox sandbox,
            ProcessDescriptor descriptor,
            OutputStream input,
            InputStream output,
            InputStream errors)
            implements TaskHandle {
        @Override
        public ProcessHandle getInit() {
            return init;
        }

        @Override
        public long getCommandPid() {
            return sandbox.getCommandPid();
        }

        @Override
        public void resizeStorage(long storageMib) throws IOException {
            sandbox.resizeStorage(storageMib);
        }

        @Override
        public OutputStream getStandardInput() {
            return input;
        }

        @Override
        public InputStream getStandardOutput() {
            return output;
        }

        @Override
        public InputStream getStandardError() {
            return errors;
        }

        @Override
        public void releaseTask() {
            try {
                input.write('\n');
            } catch (IOException _) {
                // It has been killed, which its exit status shows.
            }
        }

        @Override
        public CompletableFuture<Integer> waitForTask() {
            return sandbox.getExitStatus();
        }

        @Override
        public boolean isKilled() throws IOException {
            return waitUntilGone(0);
        }

        /**
         * The first process of a PID namespace outlives all others. But it also waits until the command has been reaped, which
         * after the watchdog's death is up to the host's first process. In a container, that one may never do so.
         */
        private boolean waitUntilGone(int timeoutMs) throws IOException {
            return descriptor.waitForExit(timeoutMs)
                    || (waitForTask().isDone()
                            && ChildProcesses.isZombie(getCommandPid())
                            && ChildProcesses.listChildren(init).isEmpty());
        }

        @Override
        public void killTask() {
            descriptor.kill();
        }

        @Override
        public void destroyTask() throws IOException {
            descriptor.kill();
            try (descriptor;
                    input) {
                while (!waitUntilGone(EXIT_POLL_INTERVAL_MS)) {
                    // A process may take long to release its memory and devices.
                }
            }
        }
    }
}
