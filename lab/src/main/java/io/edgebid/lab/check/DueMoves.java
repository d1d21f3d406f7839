package io.edgebid.lab.check;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.node.record.LedgerLine.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Finds the moves that the sites' policies call for at the end of a run, and that nothing prevents. */
public final class DueMoves {
    private final RunIndex run;
    private final SpareCapacity spareCapacity;
    private final Interval end;

    private DueMoves(RunIndex run) {
        this.run = run;
        spareCapacity = new SpareCapacity(run);
        end = new Interval(run.getEndUs(), run.getEndUs());
    }

    /** Returns a description of each. */
    public static List<String> listDueMoves(RunIndex run) {
        DueMoves finder = new DueMoves(run);
        List<String> descriptions = new ArrayList<>();
        for (TaskTimeline task : run.getTasks()) {
            Submit submit = task.findSubmit();
            for (Execution execution : task.executions()) {
                if (submit != null && execution.stopReason() == null && run.isRunningAtEnd(execution)) {
                    finder.findDueMove(submit, execution).ifPresent(descriptions::add);
                }
            }
        }
        return descriptions;
    }

    private Optional<String> findDueMove(Submit task, Execution execution) {
        String host = execution.site();
        DrainTimeline drains = run.getDrains();
        // A site with watermarks declines while it sheds, and the record does not show whether it does.
        Predicate<String> neverSheds = site -> getPolicy(site).highWatermark() == null;
        if (drains.isDraining(host, execution.machine(), end)) {
            return findTarget(task, host, Cause.DRAIN, neverSheds);
        }
        if (spareCapacity
                .getLoad(host, end, machine -> !drains.isDraining(host, machine, end))
                .isOverloadedBy(task)) {
            return findTarget(task, host, Cause.WATERMARK, neverSheds);
        }
        return findTarget(
                task,
                host,
                Cause.RETURN,
                site -> site.equals(task.site())
                        && spareCapacity
                                .getLoad(site, end, machine -> !drains.mayBeDraining(site, machine, end))
                                .isBelowLowWatermark());
    }

    private Optional<String> findTarget(Submit task, String host, Cause cause, Predicate<String> isEligible) {
        return spareCapacity
                .findSiteWithRoom(
                        task,
                        cause,
                        end,
                        site -> !site.equals(host)
                                && isEligible.test(site)
                                && !run.isOutranked(task, site)
                                && run.getRoundTrips().isVerifiablyWithinLimit(task, site, end.endUs()))
                .map(site -> "%s could move from %s to %s with cause %s".formatted(task.task(), host, site, cause));
    }

    private SitePolicy getPolicy(String site) {
        return run.getDirectory().getSite(site).policy();
    }
}
