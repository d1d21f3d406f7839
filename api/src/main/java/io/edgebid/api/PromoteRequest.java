package io.edgebid.api;

import java.util.List;

/** The body of {@code POST /v1/promote}: the ids of tasks whose replaced versions the origin may forget. */
public record PromoteRequest(List<String> tasks) {
    public static final int MAX_TASK_COUNT = 100;

    public PromoteRequest {
        ApiLimits.checkRange("the length of tasks", tasks.size(), 1, MAX_TASK_COUNT);
        tasks.forEach(id -> ApiLimits.checkName("tasks", id));
        tasks = List.copyOf(tasks);
    }
}
