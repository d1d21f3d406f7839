package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * The progress of draining a machine or a site, which is complete once {@code remainingTaskCount} is 0.
 *
 * @param loadingTaskCount those of the remaining tasks that have left, and are not yet ready at their new location
 * @param blockedTasks the first 1,000 of the {@code blockedTaskCount} tasks whose last attempt to move failed
 */
public record DrainStatus(
        boolean draining,
        int remainingTaskCount,
        @JsonProperty(defaultValue = "0") int loadingTaskCount,
        int blockedTaskCount,
        List<BlockedTask> blockedTasks) {
    /** A task that keeps running where it is, and is tried again. */
    public record BlockedTask(String origin, String task, int machine, String reason) {}
}
