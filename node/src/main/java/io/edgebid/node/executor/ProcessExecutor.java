package io.edgebid.node.executor;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.executor.ProcessResources.Allocation;
import io.edgebid.node.platform.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Runs each task as a process of the command that the operator configured for its model. Text from a request reaches
 * the process only through its standard input. docs/workloads.md has the protocol.
 */
public final class ProcessExecutor implements TaskExecutor, AutoCloseable {
    /** How long before the end of a lease the kernel kills the watchdog, and so all of this node's tasks. */
    private static final long WATCHDOG_MARGIN = Timing.fromMillis(150);
    /** A running worker kills just the affected task, at least 150 ms before that. */
    private static final long KILL_MARGIN = Timing.fromMillis(400);

    private final ProcessExecutorConfig config;
    private final Path workingDirectory;
    private final String host;
    private final EventLoop loop;
    private final List<String> models;
    private final ProcessResources resources;
    private final Watchdog watchdog;
    private final long clockOffsetNanos;

    /** The line that a process gets on its standard input. */
    record TaskInput(
            String task,
            String origin,
            String model,
            String parameters,
            long fencingToken,
            List<Integer> slots,
            String host,
            int port,
            String checkpoint) {}

    /**
     * Checks that this host can run the commands, and starts the watchdog.
     *
     * @param configDirectory what a relative {@code working_directory} is relative to
     * @param privatePaths files and directories that no task may read
     */
    public ProcessExecutor(
            ProcessExecutorConfig config,
            Path configDirectory,
            List<Path> privatePaths,
            String defaultHost,
            EventLoop loop)
            throws IOException {
        this.config = config;
        TaskDirectories directories = TaskDirectories.of(
                configDirectory.resolve(requireNonNullElse(config.workingDirectory(), "/")), privatePaths);
        this.workingDirectory = directories.workingDirectory();
        this.watchdog = new Watchdog(directories.hiddenDirectories());
        this.host = requireNonNullElse(config.host(), defaultHost);
        this.loop = loop;
        this.models = config.models().containsKey(ProcessExecutorConfig.ANY_MODEL)
                ? List.of()
                : List.copyOf(config.models().keySet());
        this.resources = new ProcessResources(
                requireNonNullElse(config.firstPort(), ProcessExecutorConfig.DEFAULT_FIRST_PORT),
                requireNonNullElse(config.lastPort(), ProcessExecutorConfig.DEFAULT_LAST_PORT));
        // Read in this order, a pause between the two readings only makes deadlines earlier.
        this.clockOffsetNanos = KillTimer.readBootNanos() - loop.nanoTime();
        directories.checkCommands(config.models().values());
        try {
            ChildProcesses.requireKernelSupport();
            watchdog.start();
        } catch (IOException e) {
            throw new IOException(
                    "process_executor needs Linux with util-linux and unprivileged user namespaces (see docs/workloads.md): "
                            + e.getMessage(),
                    e);
        }
    }

    @Override
    public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onEnded) {
        String name = assignment.getSpec().getModel();
        Model model = config.models().getOrDefault(name, config.models().get(ProcessExecutorConfig.ANY_MODEL));
        if (model == null) {
            return new FailedStart("this machine has no command for the model");
        }
        try {
            Allocation allocation = resources.allocate(assignment);
            TaskProcess process = new TaskProcess(
                    createLaunch(assignment, model, allocation),
                    watchdog,
                    expiry -> expiry + clockOffsetNanos - WATCHDOG_MARGIN);
            process.start(
                    expiryNanos,
                    result -> executeUnlessClosed(() -> {
                        resources.release(allocation);
                        process.setResult(result);
                        onEnded.accept(loop.nanoTime());
                    }));
            return process;
        } catch (StartException e) {
            return e.toExecution();
        }
    }

    @Override
    public List<String> listModels() {
        return models;
    }

    @Override
    public boolean runsProcesses() {
        return true;
    }

    @Override
    public int getMaxExecutionCount() {
        return resources.getMaxProcessCount();
    }

    @Override
    public int getMaxSlotsPerExecution() {
        return SlotAllocator.MAX_SLOTS_PER_EXECUTION;
    }

    @Override
    public long getKillMarginNanos() {
        return KILL_MARGIN;
    }

    /** Kills every task process, as the exit of this process does. */
    @Override
    public void close() {
        watchdog.close();
    }

    private void executeUnlessClosed(Runnable action) {
        if (!watchdog.isClosed()) {
            loop.execute(action);
        }
    }

    private TaskProcess.Launch createLaunch(Assignment assignment, Model model, Allocation allocation) {
        TaskSpec spec = assignment.getSpec();
        UnaryOperator<String> expand = template -> template.replace("{host}", host)
                .replace("{port}", Integer.toString(allocation.port()))
                .replace(
                        "{slots}",
                        allocation.slots().stream().map(String::valueOf).collect(Collectors.joining(",")))
                .replace("{fencing_token}", Long.toString(assignment.getFencingToken()));
        Map<String, String> environment = new HashMap<>(requireNonNullElse(model.environment(), Map.of()));
        environment.replaceAll((_, value) -> expand.apply(value));
        TaskInput input = new TaskInput(
                spec.getId(),
                assignment.getOrigin(),
                spec.getModel(),
                spec.getParameters(),
                assignment.getFencingToken(),
                allocation.slots(),
                host,
                allocation.port(),
                assignment.getCheckpoint().getState().toStringUtf8());
        String endpoint = requireNonNullElse(model.endpoint(), "{host}:{port}");
        return new TaskProcess.Launch(
                "task %s of %s, token %d".formatted(spec.getId(), assignment.getOrigin(), assignment.getFencingToken()),
                model.command().stream().map(expand).toList(),
                environment,
                allocation.slots(),
                workingDirectory,
                Json.toText(input) + "\n",
                expand.apply(host.contains(":") ? endpoint.replace("{host}", "[{host}]") : endpoint),
                requireNonNullElse(config.stopTimeoutMs(), ProcessExecutorConfig.DEFAULT_STOP_TIMEOUT_MS));
    }
}
