package io.edgebid.node.metrics;

import io.edgebid.core.proto.FailoverTableView;
import io.edgebid.core.proto.ResourceView;
import io.edgebid.core.proto.SiteView;
import io.edgebid.node.runtime.SiteStatistics;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The metrics of a whole site. Only its leader exports them, so that they can be summed over a city. */
final class SiteMetrics {
    private final MetricRegistry registry;
    private @Nullable SiteStatistics statistics;

    SiteMetrics(MetricRegistry registry) {
        this.registry = registry;
        addResource("accelerator_slots", "Accelerator slots", ResourceView::getAcceleratorSlots, 1);
        addResource("memory_bytes", "Task memory", ResourceView::getMemoryMib, 1 << 20);
        addResource("uplink_bytes_per_second", "Uplink", ResourceView::getUplinkMbps, 1e6 / Byte.SIZE);
        addGauges(
                "max_reserved_ratio",
                "Committed plus held over capacity: of the fullest machine, or of the site's uplink.",
                (site, sink) -> {
                    sink.call(site.maxSlotRatio(), "accelerator_slots");
                    sink.call(site.maxMemoryRatio(), "memory");
                    sink.call(site.uplinkRatio(), "uplink");
                },
                "resource");
        addGauges(
                "tasks",
                "Tasks that were submitted to this site and have not ended, except while their placement is being answered.",
                (site, sink) -> {
                    sink.call(site.placedTaskCount(), "placed");
                    sink.call(site.pendingTaskCount(), "pending");
                },
                "state");
        addGauge(
                "assigned_tasks",
                "Tasks of this origin that are assigned to a site, and so may have one execution each.",
                SiteStatistics::assignedTaskCount);
        addGauges(
                "machines",
                "Machines, by whether they can take tasks.",
                (site, sink) -> {
                    int availableCount = site.view().getAvailableMachineCount();
                    sink.call(availableCount, "available");
                    sink.call(site.view().getMachineCount() - availableCount, "unavailable");
                },
                "state");
        addCount(
                "failing_tasks",
                "Tasks of this origin that have not been ready since an execution failed.",
                SiteView::getFailingTaskCount);
        addCount(
                "unreachable_tasks",
                "Tasks of this origin whose host it cannot reach.",
                SiteView::getUnreachableTaskCount);
        addCount("delayed_moves", "Acknowledged moves that a fault is delaying.", SiteView::getDelayedMoveCount);
        addCount(
                "draining_machines",
                "Machines that an operator drains, singly or with the whole site.",
                site -> site.getDrainState().getSite()
                        ? site.getMachineCount()
                        : site.getDrainState().getMachinesCount());
        addCount(
                "quarantined_machines",
                "Machines that are chosen last, since executions fail on them.",
                SiteView::getQuarantinedMachineCount);
        addCount(
                "quarantined_slots",
                "Accelerator slots that are chosen last, since executions fail on them.",
                SiteView::getQuarantinedSlotCount);
        addCount(
                "overloaded_servers",
                "Model servers whose measured load is over its limit, and has not yet recovered.",
                SiteView::getOverloadedServerCount);
        addCount(
                "failure_tolerance",
                "Voters that can fail before the site loses its quorum.",
                SiteView::getFailureTolerance);
        addCount("rack_tolerance", "Racks that can fail before the site loses its quorum.", SiteView::getRackTolerance);
        addGauge(
                "shedding",
                "1 while the site sheds tasks, and so declines running tasks of other sites.",
                site -> site.view().getShedding() ? 1 : 0);
        addGauges(
                "warm_room_tasks",
                "Further tasks of a model that fit on machines that have loaded it.",
                (site, sink) -> site.view().getWarmRoomMap().forEach((model, count) -> sink.call(count, model)),
                "model");
        addGauges(
                "acting_origin",
                "1 while this site manages the failover tasks of an origin, as their home or as a witness.",
                (site, sink) -> site.view()
                        .getFailoverTablesList()
                        .forEach(table -> sink.call(
                                table.getActing() ? 1 : 0, table.getOrigin(), table.getHome() ? "home" : "witness")),
                "origin",
                "role");
        addTableCount(
                "failover_witnesses",
                "Witnesses of an origin that this site reaches as its acting origin, and that have a vote.",
                FailoverTableView::getWitnessCount);
        addTableCount(
                "failover_pending_tasks",
                "Pending failover tasks of an origin that this site acts for.",
                FailoverTableView::getPendingTaskCount);
        addGauge("holds", "Unconfirmed holds.", SiteStatistics::holdCount);
        addGauge(
                "oldest_hold_age_seconds",
                "Age of the oldest unconfirmed hold; 0 if there is none.",
                SiteStatistics::oldestHoldAgeSeconds);
        addGauge(
                "ledger_index",
                "Number of the last committed change of capacity. It falls only if data was lost.",
                SiteStatistics::changeCount);
        addGauge(
                "history_id",
                "Changes when the site continues from a backup, a forced recovery or a detected rollback, and so may lack committed changes.",
                SiteStatistics::historyId);
    }

    /** {@code newStatistics} is null unless this node leads. */
    void setStatistics(@Nullable SiteStatistics newStatistics) {
        statistics = newStatistics;
    }

    private void addResource(String name, String title, ToLongFunction<ResourceView> amount, double scale) {
        addGauges(
                name,
                title + ". The states add up to the declared capacity.",
                (site, sink) -> {
                    SiteView view = site.view();
                    double committed = scale * amount.applyAsLong(view.getCommitted());
                    double held = scale * amount.applyAsLong(view.getHeld());
                    sink.call(committed, "committed");
                    sink.call(held, "held");
                    sink.call(scale * amount.applyAsLong(view.getCapacity()) - committed - held, "free");
                },
                "state");
    }

    private void addTableCount(String name, String help, ToLongFunction<FailoverTableView> count) {
        addGauges(
                name,
                help,
                (site, sink) -> site.view().getFailoverTablesList().stream()
                        .filter(FailoverTableView::getActing)
                        .forEach(table -> sink.call((double) count.applyAsLong(table), table.getOrigin())),
                "origin");
    }

    private void addCount(String name, String help, ToLongFunction<SiteView> count) {
        addGauge(name, help, site -> count.applyAsLong(site.view()));
    }

    private void addGauge(String name, String help, Function<SiteStatistics, Number> value) {
        addGauges(name, help, (site, sink) -> sink.call(value.apply(site).doubleValue()));
    }

    private void addGauges(
            String name,
            String help,
            BiConsumer<SiteStatistics, GaugeWithCallback.Callback> values,
            String... labelNames) {
        registry.addMetric(
                "site_" + name,
                help,
                GaugeWithCallback.builder().labelNames(labelNames).callback(sink -> {
                    if (statistics != null) {
                        values.accept(statistics, sink);
                    }
                }));
    }
}
