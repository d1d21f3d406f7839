package io.edgebid.core.policy;

import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a version that has failed to prepare from taking room that its pending task's old version could use. The two take
 * turns, so new room may reach either first. The failed one therefore gives its winner back until the old one has been
 * refused after two such wins in a row: after one, another task may only have been faster.
 */
final class UpdateTrials {
    private final Map<String, Integer> winCountsByTaskId = new HashMap<>();

    /** Returns whether the task's next update must give its winner back. */
    boolean isTrialRequired(TaskRecord task) {
        return !task.hasPlacement()
                && task.getOwedMove().getPreparationFailed()
                && winCountsByTaskId.getOrDefault(task.getSpec().getId(), 0) < 2;
    }

    void recordWin(String taskId) {
        winCountsByTaskId.merge(taskId, 1, Integer::sum);
    }

    void recordRefusal(String taskId) {
        winCountsByTaskId.remove(taskId);
    }

    void retainTasks(Set<String> taskIds) {
        winCountsByTaskId.keySet().retainAll(taskIds);
    }

    /** Returns whether the task is pending, and its owed version has failed and asks for nothing less than the old one. */
    static boolean isUpdateFutile(TaskRecord task) {
        TaskSpec old = task.getSpec();
        TaskSpec owed = task.getOwedMove().getSpec();
        return !task.hasPlacement()
                && task.getOwedMove().getPreparationFailed()
                && owed.getModel().equals(old.getModel())
                && Resources.of(old).fitsIn(Resources.of(owed))
                && old.getForwardingMbps() <= owed.getForwardingMbps()
                && old.getLatencyLimitMs() >= owed.getLatencyLimitMs()
                && old.getPriority() >= owed.getPriority()
                && old.getAllowedDistrictsList().equals(owed.getAllowedDistrictsList());
    }
}
