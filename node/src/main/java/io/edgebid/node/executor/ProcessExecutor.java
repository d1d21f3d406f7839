package io.edgebid.node.executor;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.DeviceSlots;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.executor.ProcessResources.Allocation;
import io.edgebid.node.platform.EventLoop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each task as a process of the command that the operator configured for its model. Text from a request reaches
 * the process only through its standard input. docs/workloads.md has the protocol.
 */
public final class ProcessExecutor implements TaskExecutor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessExecutor.class);
    /** How long before the end of a lease the kernel kills the watchdog, and so all of this node's tasks. */
    private static final long WATCHDOG_MARGIN = Timing.fromMillis(150);
    /** A running worker kills just the affected task, at least 150 ms before that. */
    private static final long KILL_MARGIN = Timing.fromMillis(400);

    private final ProcessExecutorConfig config;
    private final TaskFileSystem fileSystem;
    private final TaskHost host;
    private final EventLoop loop;
    private final List<String> models;
    private final ProcessResources resources;
    private final Watchdog watchdog = new Watchdog();
    private final HealthMonitor monitor = new HealthMonitor();
    private final long clockOffsetNanos;

    /**
     * Checks that this host can run the commands, and starts the watchdog.
     *
     * @param configDirectory what the relative paths in {@code config} are relative to
     * @param privatePaths files and directories that no task may read
     */
    public ProcessExecutor(
            ProcessExecutorConfig config,
            Path configDirectory,
            List<Path> privatePaths,
            String defaultHost,
            EventLoop loop)
            throws IOException {
        config.checkPlaceholders();
        if (!System.getProperty("os.name").equals("Linux")) {
            throw new IOException("process_executor needs Linux");
        }
        this.config = config;
        this.fileSystem = new TaskFileSystem(config, configDirectory, privatePaths);
        this.host = new TaskHost(requireNonNullElse(config.host(), defaultHost));
        this.loop = loop;
        this.models = config.models().containsKey(ProcessExecutorConfig.ANY_MODEL)
                ? List.of()
                : List.copyOf(config.models().keySet());
        this.resources = new ProcessResources(
                requireNonNullElse(config.firstPort(), ProcessExecutorConfig.DEFAULT_FIRST_PORT),
                requireNonNullElse(config.lastPort(), ProcessExecutorConfig.DEFAULT_LAST_PORT));
        resources.updateForeignPorts(TcpPorts.readListening());
        // Read in this order, a pause between the two readings only makes deadlines earlier.
        this.clockOffsetNanos = KillTimer.readBootNanos() - loop.nanoTime();
        HostRequirements requirements = new HostRequirements(Path.of("/"));
        try {
            watchdog.start();
            checkSandbox();
        } catch (IOException | InterruptedException e) {
            close();
            throw new IOException(
                    "process_executor cannot confine tasks (%s): %s"
                            .formatted(e.getMessage(), requirements.explainNamespaceFailure(TaskUser.isSeparate())),
                    e);
        }
        requirements.listDeviceWarnings().forEach(LOG::warn);
        monitor.start(ports -> {
            var _ = host.refreshAddress();
            executeUnlessClosed(() -> resources.updateForeignPorts(ports));
            for (Path path : fileSystem.pollReplacedMountPoints()) {
                LOG.warn(
                        "restarting all tasks, since {} was replaced in a path that they share, and has the node's files",
                        path);
                watchdog.killTasks();
            }
        });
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
                    monitor,
                    expiry -> expiry + clockOffsetNanos - WATCHDOG_MARGIN,
                    host);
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
        int count = resources.getMaxProcessCount();
        return count == 0 ? -1 : count;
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
        monitor.close();
        watchdog.close();
        fileSystem.close();
    }

    private void checkSandbox() throws IOException, InterruptedException {
        Process process = fileSystem.startProcess(watchdog.armTimer(), List.of("/bin/sh", "-c", ":"), Map.of());
        String errors = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(errors.strip());
        }
    }

    private void executeUnlessClosed(Runnable action) {
        if (!watchdog.isClosed()) {
            loop.execute(action);
        }
    }

    private TaskLaunch createLaunch(Assignment assignment, Model model, Allocation allocation) {
        String secretDirectory = model.secretDirectory();
        return new TaskLaunch(
                assignment,
                model,
                new Placeholders(
                        host.getListenAddress(),
                        allocation.port(),
                        allocation.slots(),
                        assignment.getDevicesList().stream()
                                .map(DeviceSlots::getId)
                                .toList(),
                        assignment.getFencingToken()),
                new SecretReferences(secretDirectory == null ? null : fileSystem.resolvePath(secretDirectory)),
                fileSystem,
                config.getStopTimeoutMs());
    }
}
