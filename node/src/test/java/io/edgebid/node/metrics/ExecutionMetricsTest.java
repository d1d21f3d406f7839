package io.edgebid.node.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutionMetricsTest {
    @Test
    void namesEachTaskFromItsSecondScrapeUntilItEnds() {
        MetricRegistry registry = new MetricRegistry(new NodeId("a", 0));
        List<Assignment> running = new ArrayList<>(List.of(Assignment.newBuilder()
                .setExecutionId(1)
                .setOrigin("b")
                .setSpec(TaskSpec.newBuilder().setId("gate\"7"))
                .build()));
        new ExecutionMetrics(registry, () -> running);

        assertThat(registry.formatMetrics()).asString(UTF_8).doesNotContain("gate");
        assertThat(registry.formatMetrics())
                .asString(UTF_8)
                .contains("edgebid_task_executions{node=\"0\",origin=\"b\",site=\"a\",task=\"gate\\\"7\"} 1.0");
        running.clear();
        assertThat(registry.formatMetrics()).asString(UTF_8).doesNotContain("gate");
    }
}
