package io.edgebid.core.worker;

import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.MachineModels;
import io.edgebid.core.proto.ModelInstruction;
import io.edgebid.core.proto.ModelStatus;
import io.edgebid.core.proto.ServerLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's side of the model cache. It follows the leader's instructions and reports what is loaded. Whatever the leader
 * says or omits, it keeps each machine's tasks and models within its memory.
 */
final class ModelCache {

    private final TaskExecutor executor;
    private final ModelStore store;
    private final IntFunction<List<Assignment>> tasksByMachine;
    private final ServerLoads loads = new ServerLoads();
    private final Map<Integer, Integer> revisionsByMachine = new HashMap<>();
    private final Map<ModelStore.Key, Long> loadStartNanosByKey = new HashMap<>();
    /** The loads that wait for an unload to end. */
    private final Map<Integer, ModelInstruction> waitingLoadsByMachine = new TreeMap<>();

    private final SequencedSet<Integer> changedMachines = new LinkedHashSet<>();
    /** Those whose memory was lowered, or on which a copy that was loaded for a larger task is in use. */
    private final Set<Integer> overfullMachines = new TreeSet<>();

    private List<Machine> machines = List.of();
    private int node;
    private long refreshNanos = Timing.NEVER;
    private boolean urgent;

    /** {@code tasksByMachine} lists the executions and preparations that have memory on a machine, or their totals. */
    ModelCache(TaskExecutor executor, ExecutionListener listener, IntFunction<List<Assignment>> tasksByMachine) {
        this.executor = executor;
        this.store = executor.getModelStore();
        this.tasksByMachine = tasksByMachine;
        store.setListener((entry, nowNanos) -> {
            recordChange(entry, nowNanos);
            listener.onModelChanged(entry, nowNanos);
        });
    }

    void setMachines(List<Machine> siteMachines, int ownNode) {
        machines = siteMachines;
        node = ownNode;
        store.listEntries().forEach(entry -> overfullMachines.add(entry.key().machine()));
    }

    void step(long nowNanos) {
        store.advance(nowNanos);
        loads.addSamples(executor.takeLoadSamples(), nowNanos, machine -> {
            changedMachines.add(machine);
            urgent = true;
        });
        evictFromOverfullMachines(nowNanos);
        for (ModelInstruction instruction : List.copyOf(waitingLoadsByMachine.values())) {
            waitingLoadsByMachine.remove(instruction.getMachine());
            loadModel(instruction, nowNanos);
        }
    }

    void applyInstruction(ModelInstruction instruction, long nowNanos) {
        int machine = instruction.getMachine();
        if (!isOwnMachine(machine)) {
            return;
        }
        revisionsByMachine.put(machine, instruction.getRevision());
        changedMachines.add(machine);
        waitingLoadsByMachine.remove(machine);
        if (instruction.hasLoad()) {
            loadModel(instruction, nowNanos);
        } else {
            store.unloadModel(toKey(instruction, instruction.getUnloadedModel()), nowNanos);
        }
    }

    /**
     * Evicts the idle models that do not fit beside a new task, and other copies of its model on its devices. The executor
     * waits for their memory.
     */
    void makeRoom(Assignment assignment, long nowNanos) {
        if (assignment.getDevicesCount() > 0) {
            ModelStore.Key key = ModelStore.Key.of(assignment);
            listEntries(key.machine()).stream()
                    .filter(entry -> entry.key().overlaps(key))
                    .forEach(entry -> store.unloadModel(entry.key(), nowNanos));
            for (ModelStore.Key excess : listDeviceExcess(key.machine(), assignment, null)) {
                store.unloadModel(excess, nowNanos);
                urgent = true;
            }
        }
        evictExcess(assignment.getMachine(), assignment, nowNanos);
    }

    /** Called once a task has ended, since its model may have been the one that could not be evicted. */
    void evictFromOverfullMachines(long nowNanos) {
        if (!overfullMachines.isEmpty()) {
            List.copyOf(overfullMachines).forEach(machine -> evictExcess(machine, null, nowNanos));
        }
    }

    /** Returns whether a change should not wait for the next heartbeat. */
    boolean hasUrgentChanges() {
        return urgent;
    }

    /** Makes the next {@link #takeChanges} list every machine, as a new leader needs. */
    void repeatAll() {
        refreshNanos = Timing.NEVER;
    }

    List<MachineModels> takeChanges(long nowNanos) {
        // Lists that changed are reported once. All are repeated once per lease, which repairs a loss.
        if (nowNanos - refreshNanos >= Timing.WORKER_LEASE && !store.equals(ModelStore.NONE)) {
            refreshNanos = nowNanos;
            for (int machine = 0; machine < machines.size(); machine++) {
                if (isOwnMachine(machine)) {
                    changedMachines.add(machine);
                }
            }
        }
        List<MachineModels> changes = new ArrayList<>();
        // The lists of further machines wait for the next heartbeat, so that a report fits in a frame.
        for (int sizeBytes = 0; !changedMachines.isEmpty() && sizeBytes < WorkLimits.CHUNK_BYTES; ) {
            changes.add(describeMachine(changedMachines.removeFirst(), nowNanos));
            sizeBytes += FrameLimits.computeElementBytes(changes.getLast());
        }
        urgent = false;
        return changes;
    }

    private void evictExcess(int machine, @Nullable Assignment newTask, long nowNanos) {
        overfullMachines.remove(machine);
        List<ModelStore.Entry> entries = listEntries(machine);
        if (entries.isEmpty()) {
            return;
        }
        MachineMemory memory = new MachineMemory(executor, listTasks(machine, newTask), entries);
        long spareMib = getMemoryMib(machine) - memory.getUsedMib();
        if (spareMib >= 0 && entries.size() <= Models.MAX_CACHED_COUNT) {
            return;
        }
        // The leader's choice was lost or out of date. Small models are the quickest to load again.
        List<ModelStore.Key> requiredKeys = newTask == null ? List.of() : memory.listServingKeys(newTask);
        Predicate<ModelStore.Entry> isRequired = entry -> requiredKeys.contains(entry.key());
        List<ModelStore.Entry> idle = entries.stream()
                .filter(entry -> entry.userCount() == 0 && (!isRequired.test(entry) || memory.isOversized(entry)))
                .sorted(Comparator.comparing(isRequired::test).thenComparingInt(ModelStore.Entry::memoryMib))
                .toList();
        for (int index = 0;
                index < idle.size() && (spareMib < 0 || idle.size() - index > Models.MAX_CACHED_COUNT);
                index++) {
            spareMib += memory.computeOwnMib(idle.get(index));
            store.unloadModel(idle.get(index).key(), nowNanos);
            urgent = true;
        }
        // The memory of a machine that this node's directory does not give it is unknown.
        if (spareMib < 0 && isOwnMachine(machine)) {
            overfullMachines.add(machine);
        }
    }

    private MachineModels describeMachine(int machine, long nowNanos) {
        MachineModels.Builder described =
                MachineModels.newBuilder().setMachine(machine).setRevision(revisionsByMachine.getOrDefault(machine, 0));
        for (ModelStore.Entry entry : listEntries(machine)) {
            if (described.getModelsCount() < Models.MAX_TRACKED_COUNT) {
                ModelStatus.Builder status = ModelStatus.newBuilder()
                        .setModel(entry.key().model())
                        .addAllDeviceIds(entry.key().listDeviceIds())
                        .setMemoryMib(entry.memoryMib())
                        .setLoadNanos(Math.max(
                                0,
                                entry.loadedNanos()
                                        - loadStartNanosByKey.getOrDefault(entry.key(), entry.loadedNanos())))
                        .setRemainingNanos(
                                entry.state() == ModelStore.State.LOADED
                                        ? 0
                                        : Math.max(1, entry.loadedNanos() - nowNanos));
                ServerLoad load = loads.findLoad(entry.key());
                described.addModels(load == null ? status : status.setLoad(load));
            }
        }
        return described.build();
    }

    private void recordChange(ModelStore.Entry entry, long nowNanos) {
        changedMachines.add(entry.key().machine());
        switch (entry.state()) {
            case LOADING -> loadStartNanosByKey.put(entry.key(), nowNanos);
            case LOADED -> urgent = true;
            case UNLOADING -> {}
            case UNLOADED -> {
                loadStartNanosByKey.remove(entry.key());
                loads.removeServer(entry.key());
            }
        }
    }

    /** Skips a load that does not fit, since the leader has then missed a task or a model. */
    private void loadModel(ModelInstruction instruction, long nowNanos) {
        int machine = instruction.getMachine();
        ModelStore.Cost cost = store.estimateCost(instruction.getLoad());
        if (store.listEntries().stream()
                .anyMatch(entry -> entry.key().machine() == machine && entry.state() == ModelStore.State.UNLOADING)) {
            waitingLoadsByMachine.put(machine, instruction);
            return;
        }
        ModelStore.Key key = toKey(instruction, instruction.getLoad().getModel());
        List<ModelStore.Entry> entries = listEntries(machine);
        long usedMib = new MachineMemory(executor, tasksByMachine.apply(machine), entries).getUsedMib();
        if (cost != null
                && usedMib + cost.memoryMib() <= getMemoryMib(machine)
                && entries.stream().noneMatch(entry -> entry.key().overlaps(key))
                && listDeviceExcess(machine, null, key).isEmpty()) {
            store.loadModel(key, instruction.getLoad(), nowNanos);
        }
    }

    private List<ModelStore.Key> listDeviceExcess(
            int machine, @Nullable Assignment newTask, ModelStore.@Nullable Key newServer) {
        if (executor.listDeviceNeeds().isEmpty() || !isOwnMachine(machine)) {
            return List.of();
        }
        return new DeviceMemory(executor, machines.get(machine))
                .listExcess(
                        listTasks(machine, newTask),
                        Stream.concat(
                                        listEntries(machine).stream().map(ModelStore.Entry::key),
                                        Stream.ofNullable(newServer))
                                .toList());
    }

    private List<Assignment> listTasks(int machine, @Nullable Assignment newTask) {
        List<Assignment> tasks = new ArrayList<>(tasksByMachine.apply(machine));
        if (newTask != null) {
            tasks.add(newTask);
        }
        return tasks;
    }

    private long getMemoryMib(int machine) {
        return machine < machines.size() ? machines.get(machine).memoryMib() : 0;
    }

    /** Leaves out the models that are unloading. */
    private List<ModelStore.Entry> listEntries(int machine) {
        List<ModelStore.Entry> entries = new ArrayList<>();
        for (ModelStore.Entry entry : store.listEntries()) {
            if (entry.key().machine() == machine && entry.state() != ModelStore.State.UNLOADING) {
                entries.add(entry);
            }
        }
        return entries;
    }

    private boolean isOwnMachine(int machine) {
        return machine < machines.size() && machines.get(machine).node() == node;
    }

    private static ModelStore.Key toKey(ModelInstruction instruction, String model) {
        return new ModelStore.Key(instruction.getMachine(), String.join(",", instruction.getDeviceIdsList()), model);
    }
}
