package io.edgebid.lab.check;

import io.edgebid.core.model.Site;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** While only its origin is down or cut off, a task with {@code on_origin_unreachable: failover} runs on elsewhere, or starts there. */
record FailoverCheck(RunIndex run, Consumer<Violation> violations) {
    private static final long MAX_RESTART_US = 12_000_000;

    /** A failover task's lease, and the authority lease before it. */
    private static final long MAX_STOP_US = 9_000_000;

    /** An origin takes its tasks back 10 s after its return, once it has a leader and has measured its peers. */
    private static final long MAX_HANDBACK_US = 15_000_000;

    /** Returns whether another site, or none, may have been the task's acting origin during {@code interval}. */
    static boolean mayLackAuthority(RunIndex run, @Nullable Submit submit, Interval interval) {
        Site origin = findFailoverOrigin(run, submit);
        Interval causes = interval.extendBy(MAX_HANDBACK_US, run.getClockErrorUs());
        return origin != null
                && origin.policy().listFailoverWitnesses().stream()
                                .filter(witness -> run.getFaults().listDisconnections(origin.id(), witness).stream()
                                        .anyMatch(outage -> outage.overlaps(causes)))
                                .count()
                        > 1;
    }

    private static @Nullable Site findFailoverOrigin(RunIndex run, @Nullable Submit submit) {
        Site origin = submit == null ? null : run.getDirectory().getSiteOrAbsent(submit.site());
        return submit != null && origin != null && submit.requiresFailover(origin) ? origin : null;
    }

    void checkRun() {
        for (TaskTimeline task : run.getTasks()) {
            Submit submit = task.findSubmit();
            Site origin = findFailoverOrigin(run, submit);
            if (submit != null && origin != null && task.isExpectedToRun()) {
                listOutages(origin).forEach(outage -> checkOutage(task, submit, origin, outage));
            }
        }
    }

    /** Lists the times without a quorum, and the cuts from every other site. */
    private List<Outage> listOutages(Site origin) {
        List<String> others = listOtherSites(origin).toList();
        return Stream.concat(
                        run.getFaults().listQuorumOutages(origin.id()).stream(),
                        others.stream()
                                .limit(1)
                                .flatMap(other -> run.getFaults().listTwoWayCuts(origin.id(), other).stream())
                                .filter(cut -> others.stream()
                                        .allMatch(other -> run.getFaults()
                                                .listTwoWayCuts(origin.id(), other)
                                                .contains(cut))))
                .toList();
    }

    private void checkOutage(TaskTimeline task, Submit submit, Site origin, Outage outage) {
        Interval window = new Interval(outage.appliedUs(), outage.appliedUs() + MAX_RESTART_US + run.getClockErrorUs());
        Execution last = task.findExecutionBefore(window.startUs()).orElse(null);
        if (last == null
                || window.endUs() >= Math.min(outage.endUs(), run.getEndUs())
                || !isOnlyFault(origin, outage, window)) {
            return;
        }
        if (!last.site().equals(origin.id())
                && last.stopReason() == Reason.LEASE_EXPIRED
                && window.contains(last.stopUs())) {
            violations.accept(Rule.STOPPED_BY_ORIGIN_OUTAGE.createViolation(
                    last.stopUs(),
                    last.site(),
                    task.id(),
                    "lost its lease on " + last.formatLocation() + ", although only its origin " + origin.id()
                            + " had failed"));
        } else if (task.executions().stream()
                        .noneMatch(execution -> !execution.site().equals(origin.id())
                                && execution.startUs() <= window.endUs()
                                && execution.endUs() >= window.startUs() + MAX_STOP_US)
                && new SpareCapacity(run)
                        .findSiteWithRoom(
                                submit,
                                window,
                                site -> !site.equals(origin.id())
                                        && run.getRoundTrips().isVerifiablyWithinLimit(submit, site, window.startUs()))
                        .isPresent()) {
            violations.accept(Rule.FAILOVER_OVERDUE.createViolation(
                    window.endUs(),
                    origin.id(),
                    task.id(),
                    "has not started at another site within 12 s of its origin's outage, although one has room"));
        }
    }

    /** An earlier outage may have left a witness without a vote, or acting. */
    private boolean isOnlyFault(Site origin, Outage outage, Interval window) {
        Interval causes = window.extendBy(MAX_HANDBACK_US, 0);
        boolean cut = !run.getFaults().listQuorumOutages(origin.id()).contains(outage);
        return run.getFaults().countPartitions(causes) == (cut ? 1 : 0)
                && listOtherSites(origin)
                        .noneMatch(site -> run.getFaults().hasMachineOutage(site, causes)
                                || run.getDeclarations().hasReload(site, causes));
    }

    private Stream<String> listOtherSites(Site origin) {
        return run.getDirectory().getSites().stream().map(Site::id).filter(site -> !site.equals(origin.id()));
    }
}
