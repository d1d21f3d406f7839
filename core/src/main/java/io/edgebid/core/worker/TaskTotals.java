package io.edgebid.core.worker;

import io.edgebid.core.proto.Assignment;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums the memory of the tasks that share a machine, devices and a model, so that a start reads no other task. */
final class TaskTotals {
    private static final class Total {
        final Assignment first;
        int taskCount;
        long memoryMib;
        long deviceMemoryMib;

        Total(Assignment first) {
            this.first = first.toBuilder().clearCheckpoint().build();
        }
    }

    private final Map<Integer, Map<ModelStore.Key, Total>> totalsByMachine = new HashMap<>();

    void addTask(Assignment task) {
        changeTotal(task, 1);
    }

    void removeTask(Assignment task) {
        changeTotal(task, -1);
    }

    /** Adds one assignment for each such group on the machine, with the memory of all of its tasks. */
    void collectTotals(int machine, List<Assignment> assignments) {
        for (Total total : totalsByMachine.getOrDefault(machine, Map.of()).values()) {
            Assignment.Builder group = total.first.toBuilder();
            group.getSpecBuilder()
                    .setMemoryMib(Math.clamp(total.memoryMib, 0, Integer.MAX_VALUE))
                    .setDeviceMemoryMib(Math.clamp(total.deviceMemoryMib, 0, Integer.MAX_VALUE));
            assignments.add(group.build());
        }
    }

    private void changeTotal(Assignment task, int sign) {
        Map<ModelStore.Key, Total> totals =
                totalsByMachine.computeIfAbsent(task.getMachine(), _ -> new LinkedHashMap<>());
        ModelStore.Key key = ModelStore.Key.of(task);
        Total total = totals.computeIfAbsent(key, _ -> new Total(task));
        total.taskCount += sign;
        total.memoryMib += (long) sign * task.getSpec().getMemoryMib();
        total.deviceMemoryMib += (long) sign * task.getSpec().getDeviceMemoryMib();
        if (total.taskCount == 0) {
            totals.remove(key);
        }
    }
}
