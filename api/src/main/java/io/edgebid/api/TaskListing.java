package io.edgebid.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tasks of one origin, in id order.
 *
 * @param nextAfter the {@code after} parameter of the next page; null on the last page
 * @param incomplete true if it may lack tasks, since a takeover has divided them between two sites; else null
 */
public record TaskListing(
        List<TaskStatus> tasks,
        @Nullable String nextAfter,
        @Nullable Boolean incomplete) {
    public TaskListing(List<TaskStatus> tasks, @Nullable String nextAfter) {
        this(tasks, nextAfter, null);
    }
}
