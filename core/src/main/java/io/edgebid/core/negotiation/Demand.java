package io.edgebid.core.negotiation;

import io.edgebid.core.proto.TaskSpec;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A task that needs another site.
 *
 * @param sourceSite the site that it runs at and must leave; null if it runs nowhere
 */
public record Demand(TaskSpec spec, @Nullable String sourceSite, long deadlineNanos) {
    /** Higher priority first, then the tighter latency limit, which has fewer sites to choose from. */
    public static final Comparator<TaskSpec> URGENCY_ORDER =
            Comparator.comparingInt(TaskSpec::getPriority).reversed().thenComparingDouble(TaskSpec::getLatencyLimitMs);
}
