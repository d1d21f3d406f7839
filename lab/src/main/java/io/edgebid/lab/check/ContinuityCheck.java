package io.edgebid.lab.check;

import io.edgebid.core.lease.LeaseExtensions;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.check.SiteOutages.MachineOutage;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A task at a site of five or more processes outlives any two others, and one with {@code on_origin_unreachable: return} runs again soon after
 * its host is cut off from its origin.
 */
public record ContinuityCheck(RunIndex run, Consumer<Violation> violations) {
    private static final long MAX_RETURN_US = 6_000_000;
    private static final int TOLERATED_COUNT = 2;

    /** The origin waits out a longer {@code disconnect_timeout_s} on a clock that may be slow. */
    public static long computeMaxReturnUs(Site origin, @Nullable Double taskTimeoutS) {
        double timeoutS = taskTimeoutS == null ? origin.policy().resolveDisconnectTimeoutS() : Math.ceil(taskTimeoutS);
        return MAX_RETURN_US
                + Timing.toMicros(Timing.addDrift(Timing.addDrift(LeaseExtensions.computeNanos(timeoutS))));
    }

    void checkRun() {
        for (TaskTimeline task : run.getTasks()) {
            Submit submit = task.findSubmit();
            if (submit == null || !run.getDirectory().containsSite(submit.site())) {
                continue;
            }
            for (Execution execution : task.executions()) {
                if (execution.stopReason() != Reason.LEASE_EXPIRED
                        || FailoverCheck.mayLackAuthority(
                                run, submit, new Interval(execution.stopUs(), execution.stopUs()))) {
                    continue;
                }
                if (execution.site().equals(submit.site())) {
                    checkLeaseExpiry(execution);
                } else if (submit.requiresOriginLease(run.getDirectory().getSite(submit.site()))
                        && task.isExpectedToRun()) {
                    run.getFaults()
                            .listTwoWayCuts(submit.site(), execution.site())
                            .forEach(cut -> checkReturn(task, submit, execution, cut));
                }
            }
        }
    }

    /** A process that has failed may not have rejoined the voters, so every earlier fault at the site counts. */
    private void checkLeaseExpiry(Execution execution) {
        String site = execution.site();
        FaultTimeline faults = run.getFaults();
        List<MachineOutage> outages = faults.streamMachineOutages(site)
                .filter(machine -> machine.outage().scheduledUs() <= execution.stopUs() + run.getClockErrorUs())
                .toList();
        Interval lease = new Interval(execution.stopUs() - FaultTimeline.MAX_LEASE_US, execution.stopUs());
        if (faults.getToleratedCount(site) >= TOLERATED_COUNT
                && outages.stream().anyMatch(machine -> machine.outage().overlaps(lease))
                && outages.stream().map(MachineOutage::process).distinct().count() <= TOLERATED_COUNT
                && outages.stream().allMatch(machine -> machine.machine() != execution.machine())) {
            violations.accept(Rule.STOPPED_BY_TWO_FAILURES.createViolation(
                    execution.stopUs(),
                    site,
                    execution.task(),
                    "lost its lease on " + execution.formatLocation()
                            + ", although at most two other processes of its origin had failed"));
        }
    }

    private void checkReturn(TaskTimeline task, Submit submit, Execution hosted, Outage cut) {
        Site origin = run.getDirectory().getSite(submit.site());
        Interval window = new Interval(
                cut.appliedUs(),
                cut.appliedUs() + computeMaxReturnUs(origin, submit.disconnectTimeoutS()) + run.getClockErrorUs());
        if (new Interval(hosted.startUs(), hosted.endUs()).contains(window.startUs())
                && window.endUs() < Math.min(cut.endUs(), run.getEndUs())
                && task.executions().stream()
                        .noneMatch(later ->
                                later.fencingToken() > hosted.fencingToken() && later.startUs() <= window.endUs())
                && isOnlyFault(origin, hosted.site(), window)
                && new SpareCapacity(run)
                        .findSiteWithRoom(submit, window, origin.id()::equals)
                        .isPresent()) {
            violations.accept(Rule.RETURN_OVERDUE.createViolation(
                    window.endUs(),
                    origin.id(),
                    task.id(),
                    "has not started again in time after its host " + hosted.site()
                            + " was cut off, although its origin has room"));
        }
    }

    /** Overlapping faults add to the time, and so does a new term after a directory reload. */
    private boolean isOnlyFault(Site origin, String host, Interval window) {
        Interval causes = window.extendBy(FaultTimeline.MAX_LEASE_US, 0);
        return run.getFaults().countPartitions(window) == 1
                && Stream.of(origin.id(), host)
                        .noneMatch(site -> run.getFaults().hasMachineOutage(site, causes))
                && !run.getDeclarations().hasReload(origin.id(), causes)
                && run.getDeclarations().getFinalDeclaration(origin).equals(origin);
    }
}
