package io.edgebid.node.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.DrainState;
import io.edgebid.core.proto.FailoverTableView;
import io.edgebid.core.proto.SiteView;
import io.edgebid.node.runtime.SiteStatistics;
import org.junit.jupiter.api.Test;

class SiteMetricsTest {
    @Test
    void exportsTheCountsOfTheSiteStatus() {
        MetricRegistry registry = new MetricRegistry(new NodeId("a", 0));
        SiteView view = SiteView.newBuilder()
                .setPendingTaskCount(20)
                .setFailingTaskCount(6)
                .setUnreachableTaskCount(2)
                .setDelayedMoveCount(3)
                .setDrainState(DrainState.newBuilder().addMachines(3))
                .setQuarantinedMachineCount(4)
                .setQuarantinedSlotCount(5)
                .addFailoverTables(FailoverTableView.newBuilder().setOrigin("a").setHome(true))
                .addFailoverTables(FailoverTableView.newBuilder()
                        .setOrigin("b")
                        .setActing(true)
                        .setWitnessCount(2)
                        .setPendingTaskCount(9))
                .putWarmRoom("detector", 8)
                .build();
        // The view also counts the pending tasks whose request is open or not yet committed.
        new SiteMetrics(registry).setStatistics(new SiteStatistics(view, 0, 0, 0, 12, 4, 7, 0, 0, 0, 0));

        assertThat(new String(registry.formatMetrics(), UTF_8)
                        .replaceAll("node=\"0\",|site=\"a\",?", "")
                        .lines())
                .contains(
                        "edgebid_site_tasks{state=\"pending\"} 7.0",
                        "edgebid_site_tasks{state=\"placed\"} 4.0",
                        "edgebid_site_acting_origin{origin=\"a\",role=\"home\",} 0.0",
                        "edgebid_site_acting_origin{origin=\"b\",role=\"witness\",} 1.0",
                        "edgebid_site_failover_witnesses{origin=\"b\",} 2.0",
                        "edgebid_site_failover_pending_tasks{origin=\"b\",} 9.0",
                        "edgebid_site_assigned_tasks{} 12.0",
                        "edgebid_site_failing_tasks{} 6.0",
                        "edgebid_site_unreachable_tasks{} 2.0",
                        "edgebid_site_delayed_moves{} 3.0",
                        "edgebid_site_draining_machines{} 1.0",
                        "edgebid_site_quarantined_machines{} 4.0",
                        "edgebid_site_quarantined_slots{} 5.0",
                        "edgebid_site_warm_room_tasks{model=\"detector\",} 8.0");
    }
}
