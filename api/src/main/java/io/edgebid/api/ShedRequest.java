package io.edgebid.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/shed}.
 *
 * @param maxPreparationS as in {@link MoveRequest}, for each task
 */
public record ShedRequest(int taskCount, @Nullable Double maxPreparationS) {
    public ShedRequest {
        ApiLimits.checkRange("task_count", taskCount, 1, ApiLimits.MAX_SHED_TASK_COUNT);
        MoveRequest.checkMaxPreparation(maxPreparationS);
    }
}
