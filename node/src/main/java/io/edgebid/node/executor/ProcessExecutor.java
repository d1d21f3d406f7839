package io.edgebid.node.executor;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.CatalogStatus;
import io.edgebid.core.proto.ModelCatalog;
import io.edgebid.core.proto.ModelDeviceNeeds;
import io.edgebid.core.proto.ModelFetch;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.state.StateFile;
import io.edgebid.core.state.StateFileException;
import io.edgebid.core.worker.LoadSample;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.config.ProcessExecutorConfig.Server;
import io.edgebid.node.executor.command.PreparedCommand;
import io.edgebid.node.executor.command.ProcessContext;
import io.edgebid.node.executor.command.TaskLaunch;
import io.edgebid.node.executor.command.TaskProcess;
import io.edgebid.node.executor.control.ControlSelector;
import io.edgebid.node.executor.control.StagedStates;
import io.edgebid.node.executor.control.TaskLogs;
import io.edgebid.node.executor.driver.SandboxDriver;
import io.edgebid.node.executor.driver.TaskDriver;
import io.edgebid.node.executor.driver.TaskHandle;
import io.edgebid.node.executor.fencing.LeaseDeadline;
import io.edgebid.node.executor.fencing.Watchdog;
import io.edgebid.node.executor.health.HealthMonitor;
import io.edgebid.node.executor.health.TcpPorts;
import io.edgebid.node.executor.image.ContainerPlanner;
import io.edgebid.node.executor.image.ContentStore;
import io.edgebid.node.executor.image.ModelLibrary;
import io.edgebid.node.executor.image.SiteFetcher;
import io.edgebid.node.executor.image.SitePeers;
import io.edgebid.node.executor.resource.Cgroups;
import io.edgebid.node.executor.resource.FailedStart;
import io.edgebid.node.executor.resource.LaunchQueue;
import io.edgebid.node.executor.resource.PendingReleases;
import io.edgebid.node.executor.resource.ProcessLimits;
import io.edgebid.node.executor.resource.ProcessResources;
import io.edgebid.node.executor.resource.SlotAllocator;
import io.edgebid.node.executor.resource.StartException;
import io.edgebid.node.executor.resource.TaskHost;
import io.edgebid.node.executor.sandbox.HostRequirements;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import io.edgebid.node.executor.sandbox.TaskUser;
import io.edgebid.node.executor.server.ModelServers;
import io.edgebid.node.executor.server.ServerTask;
import io.edgebid.node.http.ApiConversions;
import io.edgebid.node.platform.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each task in the command that the operator configured for its model: as a process of its own (docs/workloads.md),
 * or in a model server (docs/model-servers.md). Text from a request reaches a process only through its standard input.
 */
public final class ProcessExecutor implements TaskExecutor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessExecutor.class);

    private final TaskFileSystem fileSystem;
    private final ProcessResources resources;
    private final Watchdog watchdog;
    private final HealthMonitor monitor;
    private final PendingReleases releases = new PendingReleases();
    private final ProcessContext context;
    private final ModelServers servers;
    private final ContentStore content;
    private final ModelLibrary library;
    /** Also has those that the API has removed, since a task may still wait for its server. */
    private final Map<String, Model> models = new LinkedHashMap<>();

    private List<String> modelNames = List.of();
    private ModelLibrary.Snapshot snapshot = new ModelLibrary.Snapshot(Map.of(), List.of(), null);
    private List<ModelServerLimits> serverLimits = List.of();
    private List<ModelDeviceNeeds> deviceNeeds = List.of();

    /**
     * Checks that this host can run the commands, and starts the watchdog.
     *
     * @param configDirectory what the relative paths in {@code config} are relative to
     * @param contentDirectory where it keeps images and artifacts, inside one of {@code privatePaths}
     * @param privatePaths files and directories that no task may read
     */
    public ProcessExecutor(
            ProcessExecutorConfig config,
            Path configDirectory,
            Path contentDirectory,
            List<Path> privatePaths,
            String defaultHost,
            EventLoop loop)
            throws IOException {
        this(config, configDirectory, contentDirectory, privatePaths, defaultHost, loop, new HealthMonitor());
    }

    ProcessExecutor(
            ProcessExecutorConfig config,
            Path configDirectory,
            Path contentDirectory,
            List<Path> privatePaths,
            String defaultHost,
            EventLoop loop,
            HealthMonitor monitor)
            throws IOException {
        this.monitor = monitor;
        this.watchdog = new Watchdog(loop::nanoTime);
        config.checkPlaceholders();
        if (!System.getProperty("os.name").equals("Linux")) {
            throw new IOException("process_executor needs Linux");
        }
        Cgroups cgroups = Cgroups.open(Path.of("/"));
        this.fileSystem = new TaskFileSystem(config, configDirectory, privatePaths);
        TaskHost host = new TaskHost(requireNonNullElse(config.host(), defaultHost));
        this.content = new ContentStore(contentDirectory);
        this.library = new ModelLibrary(
                content,
                requireNonNullElse(config.trustedSources(), List.of()),
                () -> loop.execute(this::updateModels));
        this.resources = new ProcessResources(
                requireNonNullElse(config.firstPort(), ProcessExecutorConfig.DEFAULT_FIRST_PORT),
                requireNonNullElse(config.lastPort(), ProcessExecutorConfig.DEFAULT_LAST_PORT));
        resources.updateForeignPorts(TcpPorts.readListening());
        this.context = new ProcessContext(
                watchdog,
                monitor,
                host,
                fileSystem,
                new SandboxDriver(createPlanner(config)),
                new LaunchQueue(Runtime.getRuntime().availableProcessors(), loop::execute, loop::nanoTime),
                new ControlSelector(),
                new TaskLogs(),
                cgroups,
                new StagedStates(),
                loop,
                config.getStopTimeoutMs());
        this.servers = new ModelServers(context, models::get, resources, releases);
        HostRequirements requirements = new HostRequirements(Path.of("/"));
        try {
            library.loadModels(config.models());
            updateModels();
            watchdog.start();
            checkSandbox();
            context.selector().start();
        } catch (IOException | InterruptedException e) {
            close();
            throw new IOException(
                    "process_executor cannot confine tasks (%s): %s"
                            .formatted(e.getMessage(), requirements.explainNamespaceFailure(TaskUser.isSeparate())),
                    e);
        }
        requirements.listDeviceWarnings().forEach(LOG::warn);
        if (cgroups.findError() != null) {
            LOG.warn("the memory_mib of tasks is not enforced: {}", cgroups.findError());
        }
        monitor.start(ports -> {
            var _ = host.refreshAddress();
            context.executeUnlessClosed(() -> resources.updateForeignPorts(ports));
            for (Path path : fileSystem.pollReplacedMountPoints()) {
                LOG.warn(
                        "restarting all tasks, since {} was replaced in a path that they share, and has the node's files",
                        path);
                watchdog.killTasks();
            }
        });
    }

    /**
     * Blocks. Checks {@code config}, which extends the previous one by models, and has the event loop offer those. No
     * running process is affected.
     */
    public void addModels(ProcessExecutorConfig config) throws IOException {
        config.checkPlaceholders();
        fileSystem.addModels(config);
        library.addModels(config.models());
        context.executeUnlessClosed(this::updateModels);
    }

    /** Begins to fetch the images and artifacts that it lacks. */
    public void startFetching(SitePeers peers) {
        library.startFetching(peers);
    }

    public SiteFetcher getFetcher() {
        return content.getFetcher();
    }

    @Override
    public @Nullable CatalogStatus getCatalogStatus() {
        return snapshot.catalogStatus();
    }

    @Override
    public void replaceCatalog(ModelCatalog catalog) {
        library.replaceCatalog(catalog);
        updateModels();
    }

    @Override
    public List<ModelFetch> listModelFetches() {
        return snapshot.fetches();
    }

    @Override
    public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
        String name = assignment.getSpec().getModel();
        Model model = models.getOrDefault(name, models.get(ProcessExecutorConfig.ANY_MODEL));
        if (model == null) {
            return new FailedStart("this machine has no command for the model");
        }
        try {
            TaskLaunch launch = createLaunch(assignment, model);
            if (model.server() != null) {
                return servers.createTask(launch, onChanged).start(assignment, nowNanos, expiryNanos, onChanged);
            }
            TaskProcess process =
                    new TaskProcess(context, launch, releases.whenFree(assignment.getMachine()), onChanged);
            process.start(expiryNanos, () -> resources.release(launch.allocation()));
            return process;
        } catch (StartException e) {
            return e.toExecution();
        }
    }

    @Override
    public @Nullable PreparedExecution prepare(Assignment assignment, long nowNanos, LongConsumer onChanged) {
        Model model = models.getOrDefault(assignment.getSpec().getModel(), models.get(ProcessExecutorConfig.ANY_MODEL));
        if (model == null) {
            return null;
        }
        try {
            if (model.server() == null) {
                return new PreparedCommand(context, createLaunch(assignment, model), resources, releases, onChanged);
            }
            ServerTask task = servers.createTask(createLaunch(assignment, model), onChanged);
            task.update(assignment.getCheckpoint().getState(), nowNanos);
            return task;
        } catch (StartException e) {
            return e.toExecution();
        }
    }

    public TaskLogs getLogs() {
        return context.logs();
    }

    /** Returns why the memory and processor limits of its processes are not enforced, or null. */
    public @Nullable String findLimitsError() {
        return context.cgroups().findError();
    }

    /** A state that fits the heap reaches a process with its assignment, as it may have to on standard input. */
    @Override
    public @Nullable StateFile findStateFile(Assignment assignment, long sizeBytes) {
        if (sizeBytes <= Checkpoints.MAX_STATE_BYTES) {
            return null;
        }
        try {
            return context.stagedStates().openFile(assignment.getHoldId());
        } catch (IOException e) {
            throw new StateFileException("cannot create a temporary file: " + e);
        }
    }

    @Override
    public void releaseStateFile(long holdId) {
        context.stagedStates().releaseFile(holdId);
    }

    @Override
    public ModelStore getModelStore() {
        return servers;
    }

    @Override
    public List<String> listModels() {
        return modelNames;
    }

    @Override
    public List<ModelServerLimits> listModelServers() {
        return serverLimits;
    }

    @Override
    public List<LoadSample> takeLoadSamples() {
        return servers.takeLoadSamples();
    }

    @Override
    public List<ModelDeviceNeeds> listDeviceNeeds() {
        return deviceNeeds;
    }

    @Override
    public boolean runsProcesses() {
        return true;
    }

    @Override
    public int getMaxExecutionCount() {
        int count = resources.getMaxProcessCount(servers.countBusyServers());
        return count == 0 ? -1 : count;
    }

    @Override
    public int getMaxAdmittedCount() {
        int spareCount = context.launches().countSpareLaunches();
        return spareCount >= ProcessExecutorConfig.MAX_EXECUTION_COUNT ? 0 : resources.countExecutions() + spareCount;
    }

    @Override
    public int getLaunchConcurrency() {
        return context.launches().getMaxActiveCount();
    }

    @Override
    public int getMaxSlotsPerExecution() {
        return SlotAllocator.MAX_SLOTS_PER_EXECUTION;
    }

    @Override
    public long getKillMarginNanos() {
        return LeaseDeadline.KILL_MARGIN;
    }

    /** Kills every task process, as the exit of this process does. */
    @Override
    public void close() {
        library.close();
        monitor.close();
        watchdog.close();
        context.selector().close();
        fileSystem.close();
    }

    private void checkSandbox() throws IOException, InterruptedException {
        TaskHandle task = context.driver()
                .startTask(
                        watchdog.armTimer(),
                        new TaskDriver.TaskConfig(List.of("/bin/sh", "-c", ":"), Map.of(), new ProcessLimits(0, 0)));
        try {
            task.releaseTask();
            task.waitForTask().join();
        } finally {
            task.destroyTask();
        }
        task.getStandardOutput().close();
        try (InputStream errors = task.getStandardError()) {
            if (task.waitForTask().join() != 0) {
                throw new IOException(new String(errors.readAllBytes(), StandardCharsets.UTF_8).strip());
            }
        }
    }

    private SandboxDriver.Planner createPlanner(ProcessExecutorConfig config) {
        SandboxDriver.Planner commands = SandboxDriver.createHostPlanner(fileSystem);
        ContainerPlanner containers = new ContainerPlanner(
                content,
                requireNonNullElse(config.cdiDirectories(), List.of("/etc/cdi", "/var/run/cdi")).stream()
                        .map(fileSystem::resolvePath)
                        .toList());
        return (creatorPid, task) -> (task.image() == null
                        ? commands.planSandbox(creatorPid, task)
                        : containers.planSandbox(task.image(), task))
                .withFiles(content.mapArtifacts(task.artifacts()));
    }

    private void updateModels() {
        snapshot = library.takeSnapshot();
        Map<String, Model> runnable = snapshot.runnableModels();
        models.putAll(runnable);
        // An empty list would mean every model. No task's model has an empty name.
        List<String> names = runnable.isEmpty() ? List.of("") : List.copyOf(runnable.keySet());
        modelNames = runnable.containsKey(ProcessExecutorConfig.ANY_MODEL) ? List.of() : names;
        servers.listEntries().stream()
                .map(ModelStore.Entry::key)
                .filter(key -> !runnable.containsKey(key.model()))
                .forEach(key -> servers.unloadModel(key, context.loop().nanoTime()));
        List<ModelServerLimits> limits = new ArrayList<>();
        List<ModelDeviceNeeds> needs = new ArrayList<>();
        runnable.forEach((name, model) -> {
            if (requireNonNullElse(model.deviceMemoryMib(), 0) > 0 || model.deviceTypes() != null) {
                needs.add(ModelDeviceNeeds.newBuilder()
                        .setModel(name)
                        .setMemoryMib(requireNonNullElse(model.deviceMemoryMib(), 0))
                        .addAllDeviceTypes(ApiConversions.toTypeCosts(model.deviceTypes()))
                        .build());
            }
            Server server = model.server();
            if (server != null) {
                limits.add(ModelServerLimits.newBuilder()
                        .setModel(name)
                        .setWeightsMib(server.weightsMib())
                        .setMaxTasks(server.maxTasks())
                        .build());
            }
        });
        serverLimits = List.copyOf(limits);
        deviceNeeds = List.copyOf(needs);
    }

    private TaskLaunch createLaunch(Assignment assignment, Model model) throws StartException {
        return new TaskLaunch(
                assignment,
                model,
                resources.allocate(assignment, () -> servers.takeIdlePort(ModelStore.Key.of(assignment))),
                context.host().getListenAddress());
    }
}
