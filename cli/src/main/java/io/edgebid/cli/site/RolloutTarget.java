package io.edgebid.cli.site;

import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/**
 * One origin, as a {@link Rollout} calls it. Each method blocks. One that returns a change reports a failure in it, and the
 * others throw {@link CompletionException} if the site does not answer.
 */
interface RolloutTarget {
    /** With {@code revertible}, the origin keeps the replaced version until {@link #promoteTasks}. */
    FleetChange updateTask(FleetChange change, boolean revertible);

    FleetChange revertTask(FleetChange change);

    void promoteTasks(List<String> taskIds);

    /** Returns at least the statuses of those of the tasks that exist, by id. */
    Map<String, TaskStatus> getStatuses(List<String> taskIds);

    List<TaskEvent> getHistory(String taskId);
}
