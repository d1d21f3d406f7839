package io.edgebid.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@code PUT} would do with each task, in the order of the request. */
public record DiffAnswer(List<Diff> tasks) {
    /**
     * How one task differs.
     *
     * @param exists a task with this id has not ended; otherwise it would be created
     * @param fields those of an existing task that would change
     * @param revertible the origin keeps another version of the task, which a revert would restore
     * @param etag that of an existing task, as in {@link TaskStatus}
     */
    public record Diff(
            String id,
            boolean exists,
            List<String> fields,
            @Nullable Boolean revertible,
            @Nullable String etag) {}
}
