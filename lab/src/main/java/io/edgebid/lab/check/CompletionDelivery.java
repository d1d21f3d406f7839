package io.edgebid.lab.check;

import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Says when a fault can have kept a task's completion from its origin. */
public record CompletionDelivery(RunIndex run) {
    /** Without a fault, a worker's report is committed at its site and at the origin within this time. */
    private static final long MAX_REPORT_US = 1_000_000;

    /** Returns whether a fault can have hit the report that a worker sends at once, without waiting for the exit. */
    boolean mayHaveLostFirstReport(TaskTimeline task, Execution completed) {
        Submit submit = task.findSubmit();
        long completedUs = Math.min(completed.completedUs(), completed.endUs());
        return run.isDisrupted(
                submit == null ? completed.site() : submit.site(),
                completed.site(),
                new Interval(completedUs, completedUs + MAX_REPORT_US));
    }

    /** Returns whether {@code origin} may not have heard of the exit of {@code completed} when {@code wait} began. */
    public boolean mayBeDelayed(Execution completed, String origin, Interval wait) {
        return run.isDisrupted(origin, completed.site(), wait)
                && wait.startUs() <= computeDeadlineUs(completed, origin);
    }

    /** A completion is repeated, so it has arrived once the path from its worker to the origin has stayed open. */
    private long computeDeadlineUs(Execution completed, String origin) {
        FaultTimeline faults = run.getFaults();
        List<Outage> outages = Stream.concat(
                        faults.listMachineOutages(completed.site(), completed.machine()).stream(),
                        faults.listDisconnections(origin, completed.site()).stream())
                .sorted(Comparator.comparingLong(Outage::scheduledUs))
                .toList();
        return Outage.extendDeadline(completed.endUs(), SingleOwnerCheck.MAX_DELIVERY_US, outages);
    }
}
