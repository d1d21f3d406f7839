package io.edgebid.lab.protocol;

import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.StateRecorder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The checker knows no versions, so it takes any execution after a completion for a rerun. This compares their specs. */
final class Reruns {
    private Reruns() {}

    /** Lists the task's executions that completed a version which then started again. */
    static List<Execution> listRepeatedCompletions(CityFixture city, StateRecorder states, String taskId) {
        Map<Long, TaskSpec> specsByToken = new HashMap<>();
        states.listExecutions(taskId)
                .forEach(execution -> specsByToken.put(
                        execution.getAssignment().getFencingToken(),
                        execution.getAssignment().getSpec()));
        List<Execution> executions = city.listExecutions(taskId);
        return executions.stream()
                .filter(completed -> executions.stream()
                        .anyMatch(later -> later.startUs() >= completed.completedUs()
                                && later.fencingToken() > completed.fencingToken()
                                && specsByToken
                                        .get(later.fencingToken())
                                        .equals(specsByToken.get(completed.fencingToken()))))
                .toList();
    }
}
