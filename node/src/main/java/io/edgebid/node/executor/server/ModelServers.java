package io.edgebid.node.executor.server;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.host.RestartBackoff;
import io.edgebid.core.model.Models;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.worker.LoadSample;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.config.ProcessExecutorConfig.Server;
import io.edgebid.node.executor.command.ProcessContext;
import io.edgebid.node.executor.command.TaskLaunch;
import io.edgebid.node.executor.health.ActiveClock;
import io.edgebid.node.executor.resource.PendingReleases;
import io.edgebid.node.executor.resource.ProcessResources;
import io.edgebid.node.executor.resource.StartException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts and stops a node's model servers, and gives each task its server. Used only on the event loop. */
public final class ModelServers implements ModelStore {
    private final ProcessContext context;
    private final Function<String, @Nullable Model> modelsByName;
    private final ProcessResources resources;
    private final PendingReleases releases;
    private final Map<Key, Instance> instances = new LinkedHashMap<>();
    /** Also has the tasks that wait for memory, and those whose stop is not yet acknowledged. */
    private final Set<ServerTask> tasks = new LinkedHashSet<>();

    private final Map<Key, Integer> userCounts = new HashMap<>();
    private final Map<String, Long> measuredLoadNanosByModel = new HashMap<>();
    private final Map<Key, Backoff> backoffs = new HashMap<>();
    private final ActiveClock clock = new ActiveClock();
    private Listener listener = (_, _) -> {};
    private long nextTaskId = 1;

    /** Keeps the cache from reloading a failing server at once. A task's own backoff limits its starts. */
    private record Backoff(int failureCount, long endNanos) {}

    private static final class Instance {
        final Key key;
        final int maxTasks;
        final int memoryMib;
        final ModelServer server;
        final long startNanos;
        final CompletableFuture<Boolean> end = new CompletableFuture<>();
        State state = State.LOADING;
        long loadedNanos;
        /** Empty once a task has taken it, which waits for {@link #end}. */
        OptionalInt port;

        Instance(Key key, int maxTasks, Cost cost, ModelServer server, int port, long startNanos) {
            this.port = OptionalInt.of(port);
            this.key = key;
            this.maxTasks = maxTasks;
            this.memoryMib = cost.memoryMib();
            this.loadedNanos = startNanos + cost.loadNanos();
            this.server = server;
            this.startNanos = startNanos;
        }
    }

    public ModelServers(
            ProcessContext context,
            Function<String, @Nullable Model> modelsByName,
            ProcessResources resources,
            PendingReleases releases) {
        this.context = context;
        this.modelsByName = modelsByName;
        this.resources = resources;
        this.releases = releases;
    }

    /** Returns a task that the caller prepares or starts. It owns {@code launch}'s allocation. */
    public ServerTask createTask(TaskLaunch launch, LongConsumer onChanged) {
        Key key = Key.of(launch.assignment());
        ServerTask task = new ServerTask(context, clock, Long.toString(nextTaskId++), launch, onChanged);
        ModelSpec spec = Models.toModelSpec(launch.assignment().getSpec());
        tasks.add(task);
        userCounts.merge(key, 1, Integer::sum);
        var _ = task.getEnd().thenRun(() -> tasks.remove(task));
        var _ = task.getCancellation().thenRun(() -> releases.addRelease(key.machine(), task.getEnd()));
        var _ = CompletableFuture.anyOf(task.getCancellation(), task.getEnd()).thenRun(() -> {
            resources.release(launch.allocation());
            userCounts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
            Instance instance = instances.get(key);
            if (instance != null && instance.server.isStopping()) {
                handleStopping(instance);
            }
        });
        var _ = releases.whenFree(key.machine()).thenRun(() -> attachTask(task, key, spec));
        return task;
    }

    public List<LoadSample> takeLoadSamples() {
        return instances.values().stream()
                .flatMap(instance -> Stream.ofNullable(instance.server.takeLoadSample()))
                .toList();
    }

    /** Counts those that have tasks, started or not. */
    public int countBusyServers() {
        return userCounts.size();
    }

    /** Stops an idle server, if there is one, and returns its port for a task of {@code key}. */
    public OptionalInt takeIdlePort(Key key) {
        Instance evicted = evictIdleServer(key);
        if (evicted == null) {
            return OptionalInt.empty();
        }
        releases.addRelease(key.machine(), evicted.end);
        OptionalInt port = evicted.port;
        evicted.port = OptionalInt.empty();
        return port;
    }

    /** Without {@code weights_mib}, the weights are part of each task's memory, so an idle server counts as one task. */
    @Override
    public @Nullable Cost estimateCost(ModelSpec spec) {
        Model model = modelsByName.apply(spec.getModel());
        Server limits = model == null ? null : model.server();
        return limits == null
                ? null
                : new Cost(
                        limits.weightsMib() > 0 ? limits.weightsMib() : spec.getMemoryMib(),
                        estimateLoadNanos(spec.getModel(), limits));
    }

    /** Does nothing while the machine frees memory, or soon after a failure. The cache then asks again. */
    @Override
    public void loadModel(Key key, ModelSpec spec, long nowNanos) {
        Backoff backoff = backoffs.get(key);
        if (!instances.containsKey(key)
                && estimateCost(spec) != null
                && (backoff == null || nowNanos >= backoff.endNanos())
                && releases.whenFree(key.machine()).isDone()) {
            try {
                startServer(key, spec);
            } catch (StartException _) {
                // No port is free, which a task's start reports.
                recordFailure(key, nowNanos);
            }
        }
    }

    @Override
    public void unloadModel(Key key, long nowNanos) {
        Instance instance = instances.get(key);
        if (instance != null && !userCounts.containsKey(key)) {
            instance.server.stop();
            handleStopping(instance);
        }
    }

    @Override
    public List<Entry> listEntries() {
        return instances.values().stream().map(this::toEntry).toList();
    }

    @Override
    public void setListener(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void advance(long nowNanos) {
        instances.values().forEach(instance -> instance.server.advanceClock());
        tasks.forEach(ServerTask::checkTimeouts);
    }

    private void attachTask(ServerTask task, Key key, ModelSpec spec) {
        if (task.isStopRequested()) {
            return;
        }
        Instance instance = instances.get(key);
        if (instance != null && instance.server.isStopping()) {
            var _ = instance.end.thenRun(() -> attachTask(task, key, spec));
            return;
        }
        Instance evicted = instance == null && !resources.hasFreePort() ? evictIdleServer(key) : null;
        if (evicted != null) {
            var _ = evicted.end.thenRun(() -> attachTask(task, key, spec));
            return;
        }
        try {
            instance = instance != null ? instance : startServer(key, spec);
            if (instance.server.getTaskCount() >= instance.maxTasks) {
                throw new StartException("its model server already has max_tasks, " + instance.maxTasks);
            }
            task.attachServer(instance.server);
        } catch (StartException e) {
            task.fail(e.toExecution().getFailure());
        }
    }

    /** Prefers one that is stopping anyway, and then the one that is quickest to load again. */
    private @Nullable Instance evictIdleServer(Key keptKey) {
        Instance idle = instances.values().stream()
                .filter(instance -> instance.port.isPresent()
                        && !instance.key.equals(keptKey)
                        && !userCounts.containsKey(instance.key))
                .min(Comparator.comparing((Instance instance) -> !instance.server.isStopping())
                        .thenComparingInt(instance -> instance.memoryMib))
                .orElse(null);
        if (idle != null) {
            unloadModel(idle.key, context.loop().nanoTime());
        }
        return idle;
    }

    private Instance startServer(Key key, ModelSpec spec) throws StartException {
        Model model = requireNonNull(modelsByName.apply(key.model()));
        Server limits = requireNonNull(model.server());
        int port = resources.allocateServerPort();
        Placeholders values =
                new Placeholders(context.host().getListenAddress(), port, List.of(), key.listDeviceIds(), 0);
        long nowNanos = context.loop().nanoTime();
        Instance instance = new Instance(
                key,
                limits.maxTasks(),
                requireNonNull(estimateCost(spec)),
                new ModelServer(context, key, model, spec.getMemoryMib(), values),
                port,
                nowNanos);
        instances.put(key, instance);
        instance.server.start(() -> handleLoaded(instance), () -> handleStopping(instance), failed -> {
            instance.port.ifPresent(resources::releaseServerPort);
            handleEnd(instance, failed);
        });
        setState(instance, State.LOADING);
        return instance;
    }

    private void handleLoaded(Instance instance) {
        if (instance.state == State.LOADING) {
            instance.loadedNanos = context.loop().nanoTime();
            measuredLoadNanosByModel.put(instance.key.model(), instance.loadedNanos - instance.startNanos);
            setState(instance, State.LOADED);
        }
    }

    private void handleStopping(Instance instance) {
        // The leader keeps the memory of a server's tasks, and so its weights, committed until they have ended.
        if (!userCounts.containsKey(instance.key)) {
            releases.addRelease(instance.key.machine(), instance.end);
        }
        if (instance.state == State.LOADING || instance.state == State.LOADED) {
            setState(instance, State.UNLOADING);
        }
    }

    private void handleEnd(Instance instance, boolean failed) {
        long nowNanos = context.loop().nanoTime();
        if (!failed || nowNanos - instance.loadedNanos > RestartBackoff.computeDelay(Integer.MAX_VALUE)) {
            backoffs.remove(instance.key);
        }
        if (failed) {
            recordFailure(instance.key, nowNanos);
        }
        instances.remove(instance.key);
        setState(instance, State.UNLOADED);
        instance.end.complete(true);
    }

    private void recordFailure(Key key, long nowNanos) {
        int failureCount = backoffs.getOrDefault(key, new Backoff(0, 0)).failureCount() + 1;
        backoffs.put(key, new Backoff(failureCount, nowNanos + RestartBackoff.computeDelay(failureCount)));
    }

    private long estimateLoadNanos(String model, Server limits) {
        return measuredLoadNanosByModel.getOrDefault(
                model, Math.round(requireNonNullElse(limits.loadTimeS(), Server.DEFAULT_LOAD_TIME_S) * 1e9));
    }

    private void setState(Instance instance, State state) {
        instance.state = state;
        listener.onModelChanged(toEntry(instance), context.loop().nanoTime());
    }

    private Entry toEntry(Instance instance) {
        return new Entry(
                instance.key,
                instance.memoryMib,
                instance.state,
                userCounts.getOrDefault(instance.key, 0),
                instance.loadedNanos);
    }
}
