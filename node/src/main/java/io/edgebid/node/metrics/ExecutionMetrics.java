package io.edgebid.node.metrics;

import io.edgebid.core.model.TableIds;
import io.edgebid.core.proto.Assignment;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Names the tasks that a node runs, since a count hides a duplicate behind a task that runs nowhere. */
final class ExecutionMetrics {
    private record TaskKey(String origin, String id) {}

    private Set<Long> scrapedExecutionIds = Set.of();

    ExecutionMetrics(MetricRegistry registry, Supplier<List<Assignment>> runningAssignments) {
        registry.addMetric(
                "task_executions",
                "Executions of a task that this node has run since before the previous scrape.",
                GaugeWithCallback.builder()
                        .labelNames("origin", "task")
                        .callback(sink -> exportExecutions(runningAssignments.get(), sink)));
    }

    /** Leaves out new executions, so that short tasks create no series and a task that moves is seldom counted twice. */
    private void exportExecutions(List<Assignment> running, GaugeWithCallback.Callback sink) {
        running.stream()
                .filter(assignment -> scrapedExecutionIds.contains(assignment.getExecutionId()))
                .collect(Collectors.groupingBy(
                        assignment -> new TaskKey(
                                TableIds.getSiteId(assignment.getOrigin()),
                                assignment.getSpec().getId()),
                        Collectors.counting()))
                .forEach((task, count) -> sink.call(count.doubleValue(), task.origin(), task.id()));
        scrapedExecutionIds = running.stream().map(Assignment::getExecutionId).collect(Collectors.toSet());
    }
}
