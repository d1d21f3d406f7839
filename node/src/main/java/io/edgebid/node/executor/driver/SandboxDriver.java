package io.edgebid.node.executor.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.node.executor.linux.ChildProcesses;
import io.edgebid.node.executor.linux.ProcessDescriptor;
import io.edgebid.node.executor.sandbox.Namespaces;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;

/** Runs a command of the host in a bubblewrap sandbox. */
public record SandboxDriver(TaskFileSystem fileSystem) implements TaskDriver {
    @Override
    public TaskHandle startTask(long creatorPid, TaskConfig config) throws IOException, InterruptedException {
        Process wrapper =
                fileSystem.startProcess(creatorPid, config.command(), config.environment(), config.memoryMib());
        try {
            if (!Namespaces.waitForSandbox(wrapper)) {
                String errors = new String(wrapper.getErrorStream().readAllBytes(), UTF_8).strip();
                throw new IOException("its sandbox exited with status " + wrapper.waitFor() + ": " + errors);
            }
            ProcessHandle init = ChildProcesses.findChild(wrapper.toHandle())
                    .flatMap(ChildProcesses::findChild)
                    .orElseThrow(() -> new IOException("cannot find the first process of its sandbox"));
            return new Sandbox(
                    wrapper, wrapper.onExit().thenApply(Process::exitValue), init, new ProcessDescriptor(init));
        } catch (IOException | OutOfMemoryError e) {
            // Even if the signal fails, a sandbox that has not been released exits at the end of its input.
            wrapper.destroyForcibly();
            throw e;
        }
    }

    private record Sandbox(
            Process wrapper, CompletableFuture<Integer> exitStatus, ProcessHandle init, ProcessDescriptor descriptor)
            implements TaskHandle {
        @Override
        public ProcessHandle getInit() {
            return init;
        }

        @Override
        public OutputStream getStandardInput() {
            return wrapper.getOutputStream();
        }

        @Override
        public InputStream getStandardOutput() {
            return wrapper.getInputStream();
        }

        @Override
        public InputStream getStandardError() {
            return wrapper.getErrorStream();
        }

        @Override
        public void releaseTask() {
            try {
                Namespaces.releaseCommand(wrapper.getOutputStream());
            } catch (IOException _) {
                // It has been killed, which its exit status shows.
            }
        }

        @Override
        public CompletableFuture<Integer> waitForTask() {
            return exitStatus;
        }

        @Override
        public void killTask() {
            descriptor.kill();
        }

        @Override
        public void destroyTask() throws IOException {
            descriptor.kill();
            try (descriptor) {
                // The first process of a PID namespace outlives all others.
                descriptor.waitForExit();
            }
        }
    }
}
