package io.edgebid.api;

/** The body of {@code POST /v1/shed}. */
public record ShedRequest(int taskCount) {
    public ShedRequest {
        ApiLimits.checkRange("task_count", taskCount, 1, ApiLimits.MAX_SHED_TASK_COUNT);
    }
}
