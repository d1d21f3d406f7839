package io.edgebid.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tasks of one origin, in id order.
 *
 * @param nextAfter the {@code after} parameter of the next page; null on the last page
 */
public record TaskListing(List<TaskStatus> tasks, @Nullable String nextAfter) {}
