package io.edgebid.node.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.TaskExecutor.Progress;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One execution of a command, in a PID namespace inside the watchdog's. A thread of its own does
 * everything that blocks.
 */
final class TaskProcess implements TaskExecutor.Execution {
    private static final Logger LOG = LoggerFactory.getLogger(TaskProcess.class);
    private static final long POLL_INTERVAL_MS = 5;

    private final Launch launch;
    private final Watchdog watchdog;
    private final LongUnaryOperator expiryToDeadline;
    private final TaskOutput output;
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
    private final CompletableFuture<Boolean> killRequest = new CompletableFuture<>();
    private boolean deadlineRemoved;
    /** Accessed only on the event loop. */
    private @Nullable Progress result;

    /** {@code name} identifies the execution in the log, and {@code input} is its standard input. */
    record Launch(
            String name,
            List<String> command,
            Map<String, String> environment,
            List<Integer> slots,
            Path workingDirectory,
            String input,
            String endpoint,
            int stopTimeoutMs) {}

    TaskProcess(Launch launch, Watchdog watchdog, LongUnaryOperator expiryToDeadline) {
        this.launch = launch;
        this.watchdog = watchdog;
        this.expiryToDeadline = expiryToDeadline;
        this.output = new TaskOutput(launch.slots(), launch.endpoint(), this::logLine, this::stop);
    }

    /** {@code onEnded} runs on another thread, once the process and its descendants are gone. */
    void start(long expiryNanos, Consumer<Progress> onEnded) {
        advance(0, expiryNanos);
        startThread(() -> {
            String cause;
            try {
                cause = "the command exited with status " + runCommand();
            } catch (IOException e) {
                cause = "the command could not start: " + e.getMessage();
                removeDeadline();
            } catch (InterruptedException e) {
                throw new IllegalStateException("nothing interrupts this thread", e);
            }
            logLine(cause);
            onEnded.accept(output.describeEnd(cause));
        });
    }

    void setResult(Progress progress) {
        result = progress;
    }

    @Override
    public synchronized void advance(long nowNanos, long expiryNanos) {
        if (!deadlineRemoved) {
            watchdog.setDeadline(this, expiryToDeadline.applyAsLong(expiryNanos));
        }
    }

    @Override
    public Progress getProgress() {
        return result == null ? output.describeProgress() : result;
    }

    @Override
    public void stop() {
        stopRequest.complete(true);
    }

    @Override
    public void kill() {
        killRequest.complete(true);
        stop();
    }

    private int runCommand() throws IOException, InterruptedException {
        ProcessBuilder builder = Namespaces.createDetachedBuilder(Namespaces.wrapInNamespaceOf(
                watchdog.armTimer(), Namespaces.wrapInTaskNamespace(launch.workingDirectory(), launch.command())));
        builder.environment().putAll(launch.environment());
        Process wrapper = builder.start();
        Thread errorReader = startThread(() -> output.readLines(wrapper.errorReader(UTF_8), false));
        Thread reportReader = startThread(() -> {
            writeInput(wrapper);
            output.readLines(wrapper.inputReader(UTF_8), true);
        });

        Optional<ProcessHandle> parent = Optional.empty();
        Optional<ProcessHandle> init = Optional.empty();
        while (init.isEmpty() && !wrapper.waitFor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
            parent = parent.or(() -> ChildProcesses.findChild(wrapper.toHandle()));
            init = parent.flatMap(ChildProcesses::findChild);
        }
        if (init.isPresent()) {
            superviseCommand(wrapper.toHandle(), parent.orElseThrow(), init.get());
        }
        removeDeadline();
        reportReader.join();
        errorReader.join();
        return wrapper.waitFor();
    }

    private void superviseCommand(ProcessHandle wrapper, ProcessHandle parent, ProcessHandle init)
            throws InterruptedException {
        CompletableFuture<ProcessHandle> exit = wrapper.onExit();
        CompletableFuture.anyOf(exit, stopRequest).join();
        // Until it has started the command, init may have no handler, and the kernel would discard the signal.
        if (!killRequest.isDone() && ChildProcesses.findChild(init).isPresent()) {
            init.destroy();
            CompletableFuture.anyOf(exit, killRequest)
                    .completeOnTimeout(false, launch.stopTimeoutMs(), TimeUnit.MILLISECONDS)
                    .join();
        }
        // Outermost first, or unshare would print an error about its child's SIGKILL.
        List.of(wrapper, parent, init).forEach(ProcessHandle::destroyForcibly);
        removeDeadline();
        // The first process of a PID namespace outlives all others.
        while (init.isAlive()) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private synchronized void removeDeadline() {
        deadlineRemoved = true;
        watchdog.removeDeadline(this);
    }

    private void writeInput(Process wrapper) {
        try (Writer input = wrapper.outputWriter(UTF_8)) {
            input.write(launch.input());
        } catch (IOException _) {
            // A command need not read its input.
        }
    }

    private void logLine(String line) {
        LOG.info("{}", (launch.name() + ": " + line).replaceAll("[\\p{Cc}&&[^\\t]]", "?"));
    }

    private static Thread startThread(Runnable action) {
        return Thread.ofPlatform().daemon().name("task").start(action);
    }
}
