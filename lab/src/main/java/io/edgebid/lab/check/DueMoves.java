package io.edgebid.lab.check;

import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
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
        Predicate<String> isNotShedding = site -> !spareCapacity.mayBeShedding(site, end);
        if (task.site().equals(host)
                && spareCapacity.getLoad(host, end, _ -> true).isOverloadedByForwarding(task)) {
            return Optional.empty();
        }
        if (drains.isDraining(host, execution.machine(), end)) {
            return findTarget(task, host, Cause.DRAIN, isNotShedding);
        }
        if (spareCapacity
                .getLoad(host, end, machine -> !drains.isDraining(host, machine, end))
                .plus(null, task.site().equals(host) ? Resources.ZERO.minus(sumLowerGuests(task)) : Resources.ZERO)
                .isOverloadedBy(task)) {
            return findTarget(task, host, Cause.WATERMARK, isNotShedding);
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

    /** Guests do not make a site shed its own task of a higher priority. */
    private Resources sumLowerGuests(Submit own) {
        return run.getReservations(own.site()).stream()
                .filter(reservation -> reservation.isCommittedDuring(end)
                        && !own.site().equals(reservation.line().origin())
                        && findPriority(reservation.line().task()) < own.getPriority())
                .map(reservation -> Reservation.getResources(reservation.line()))
                .reduce(Resources.ZERO, Resources::plus);
    }

    /** The history lacks the tasks with which a random run's outage phase begins, which have the lowest priority. */
    private int findPriority(String taskId) {
        Submit submit = run.getTask(taskId).findSubmit();
        return submit == null ? 0 : submit.getPriority();
    }

    /** Each pending task with a higher priority may have claimed one machine, at one of the sites. */
    private Optional<String> findTarget(Submit task, String host, Cause cause, Predicate<String> isEligible) {
        List<Submit> claimants = run.listPendingTasks().stream()
                .filter(pending -> pending.getPriority() > task.getPriority())
                .toList();
        int claimedSiteCount = 0;
        for (Site site : run.getDirectory().getSites()) {
            String id = site.id();
            if (id.equals(host)
                    || !isEligible.test(id)
                    || !run.getRoundTrips().isVerifiablyWithinLimit(task, id, end.endUs())
                    || spareCapacity
                            .findSiteWithRoom(task, cause, end, id::equals)
                            .isEmpty()) {
                continue;
            }
            List<Submit> claims = claimants.stream()
                    .filter(pending -> pending.isAllowedAt(site)
                            && run.getRoundTrips().getMeanMs(pending.site(), id, end.endUs())
                                    <= pending.latencyLimitMs())
                    .toList();
            if (spareCapacity.hasRoomBesideClaims(id, task, claims, end) || ++claimedSiteCount > claimants.size()) {
                return Optional.of("%s could move from %s to %s with cause %s".formatted(task.task(), host, id, cause));
            }
        }
        return Optional.empty();
    }
}
