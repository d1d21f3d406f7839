package io.edgebid.core.worker;

import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ModelServerLimits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the given tasks and copies of models take of one machine's memory. */
final class MachineMemory {
    /** A simulated copy without devices serves its whole machine. A server process has only its own devices. */
    private final boolean copiesServeAnyDevice;

    private final Map<String, Integer> weightsMibByModel = new HashMap<>();
    /** The memory of the tasks that a copy with this key would serve. */
    private final Map<ModelStore.Key, Long> taskMibByKey = new HashMap<>();

    private long usedMib;
    private long weightsMib;

    MachineMemory(TaskExecutor executor, List<Assignment> tasks, List<ModelStore.Entry> entries) {
        this.copiesServeAnyDevice = !executor.runsProcesses();
        for (ModelServerLimits server : executor.listModelServers()) {
            weightsMibByModel.put(server.getModel(), server.getWeightsMib());
        }
        Set<ModelStore.Key> loadedKeys = new HashSet<>();
        entries.forEach(entry -> loadedKeys.add(entry.key()));
        Set<ModelStore.Key> usedKeys = new HashSet<>();
        for (Assignment task : tasks) {
            List<ModelStore.Key> keys = listServingKeys(task);
            keys.forEach(key -> taskMibByKey.merge(key, (long) task.getSpec().getMemoryMib(), Long::sum));
            usedMib += task.getSpec().getMemoryMib();
            if (usedKeys.add(keys.getFirst())) {
                weightsMib += getWeightsMib(keys.getFirst());
                // Its server has not started yet, or is stopping.
                usedMib += keys.stream().anyMatch(loadedKeys::contains) ? 0 : getWeightsMib(keys.getFirst());
            }
        }
        entries.forEach(entry -> usedMib += computeOwnMib(entry));
    }

    long getUsedMib() {
        return usedMib;
    }

    /** Returns the part of {@link #getUsedMib} that is the weights of servers with tasks. */
    long getWeightsMib() {
        return weightsMib;
    }

    /** Returns the memory that a copy takes beside that of its tasks, which includes all but shared weights. */
    long computeOwnMib(ModelStore.Entry entry) {
        return Math.max(entry.memoryMib() - taskMibByKey.getOrDefault(entry.key(), 0L), getWeightsMib(entry.key()));
    }

    /** Returns whether the copy was loaded for a larger task than those that use it now. */
    boolean isOversized(ModelStore.Entry entry) {
        return computeOwnMib(entry) > getWeightsMib(entry.key());
    }

    /** The first is the key of the task's own devices. */
    List<ModelStore.Key> listServingKeys(Assignment task) {
        ModelStore.Key key = ModelStore.Key.of(task);
        return copiesServeAnyDevice && !key.device().isEmpty()
                ? List.of(key, new ModelStore.Key(key.machine(), "", key.model()))
                : List.of(key);
    }

    private int getWeightsMib(ModelStore.Key key) {
        return weightsMibByModel.getOrDefault(key.model(), 0);
    }
}
