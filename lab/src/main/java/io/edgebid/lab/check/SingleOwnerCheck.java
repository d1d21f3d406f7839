package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;

import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** P2: a task runs on one machine at a time, under increasing fencing tokens, and not after it has ended. */
record SingleOwnerCheck(RunIndex run, Consumer<Violation> violations) {
    /** Enough connected time for an election and a retransmission. */
    static final long MAX_DELIVERY_US = 3_000_000;
    /** An origin revokes a site lease only after this much silence. */
    private static final long MIN_REVOCATION_US = 3_000_000;

    private static final long MAX_FAILOVER_US = 1_000_000;

    /** A stop this long ends before its cancel is answered. */
    private static final long QUICK_STOP_US = 800_000;

    /** That, plus the commit that asks for the stop. */
    private static final long MAX_STOP_US = QUICK_STOP_US + 100_000;

    void checkRun() {
        for (TaskTimeline task : run.getTasks()) {
            if (task.executions().size() > 1) {
                checkOverlaps(task);
                checkFencingTokens(task);
                checkCompletion(task);
            }
            for (HistoryLine request : task.requests()) {
                if (request.event() instanceof Cancel
                        && request.answer().isDefinite()
                        && !request.answer().isRefused()) {
                    checkCancellation(task, request);
                }
            }
        }
    }

    private void checkOverlaps(TaskTimeline task) {
        Execution lastToEnd = task.executions().getFirst();
        for (Execution execution :
                task.executions().subList(1, task.executions().size())) {
            if (execution.startUs() + run.getClockErrorUs() < lastToEnd.endUs()) {
                reportViolation(
                        Rule.OVERLAPPING_EXECUTIONS,
                        execution,
                        "while it ran on " + lastToEnd.formatLocation() + " until " + lastToEnd.endUs() + " us");
            }
            if (execution.endUs() > lastToEnd.endUs()) {
                lastToEnd = execution;
            }
        }
    }

    private void checkFencingTokens(TaskTimeline task) {
        List<Execution> byToken = new ArrayList<>(task.executions());
        byToken.sort(Comparator.comparingLong(Execution::fencingToken));
        for (int index = 1; index < byToken.size(); index++) {
            Execution lower = byToken.get(index - 1);
            Execution higher = byToken.get(index);
            if (lower.fencingToken() == higher.fencingToken()
                    || higher.startUs() + run.getClockErrorUs() < lower.startUs()) {
                reportViolation(
                        Rule.FENCING_TOKEN_ORDER,
                        lower,
                        "and, from " + higher.startUs() + " us, on " + higher.formatLocation());
            }
        }
    }

    private void checkCancellation(TaskTimeline task, HistoryLine cancel) {
        long answeredUs = requireNonNull(cancel.answer().answeredUs());
        for (Execution execution : task.executions()) {
            if (execution.endUs() > computeStopDeadlineUs(cancel, answeredUs, execution) + run.getClockErrorUs()) {
                reportViolation(
                        Rule.RUN_AFTER_CANCELLATION,
                        execution,
                        "until " + execution.endUs() + " us, but its cancel was answered at " + answeredUs + " us");
            }
        }
    }

    /**
     * A task has stopped when a cancel is answered {@code cancelled}. Only a slow stop, or a fault that kept the stop from
     * its worker, lets the answer be another and name the host. The stop is then due once the path to that worker has been open
     * for long enough.
     */
    private long computeStopDeadlineUs(HistoryLine cancel, long answeredUs, Execution execution) {
        String origin = ((Cancel) cancel.event()).site();
        if (cancel.answer().outcome() == RequestOutcome.CANCELLED
                || !execution.site().equals(cancel.answer().host())) {
            return answeredUs;
        }
        long slowStopUs = Math.max(0, run.getMaxStopUs(execution.task()) - QUICK_STOP_US);
        if (!run.isDisrupted(origin, execution.site(), new Interval(cancel.scheduledUs(), answeredUs + slowStopUs))) {
            // An execution that started during the cancel had no time to stop.
            return slowStopUs
                    + (execution.startUs() > cancel.scheduledUs()
                            ? Math.max(answeredUs, Math.min(execution.startUs(), answeredUs) + MAX_STOP_US)
                            : answeredUs);
        }
        List<Outage> outages = new ArrayList<>(run.getFaults().listDisconnections(origin, execution.site()));
        for (Outage outage : run.getFaults().listMachineOutages(execution.site(), execution.machine())) {
            // A witness can renew a site lease during an outage, but nothing renews an unreachable worker's lease.
            long latestEndUs = outage.appliedUs() + FaultTimeline.MAX_LEASE_US - MAX_DELIVERY_US;
            outages.add(new Outage(outage.scheduledUs(), outage.appliedUs(), Math.min(outage.endUs(), latestEndUs)));
        }
        outages.sort(Comparator.comparingLong(Outage::scheduledUs));
        return Outage.extendDeadline(answeredUs, MAX_DELIVERY_US + slowStopUs, outages);
    }

    private void checkCompletion(TaskTimeline task) {
        for (int index = 1; index < task.executions().size(); index++) {
            Execution previous = task.executions().get(index - 1);
            Execution next = task.executions().get(index);
            if (previous.hasCompleted() && !isRerunUnavoidable(task, previous, next.startUs())) {
                reportViolation(
                        Rule.RUN_AFTER_COMPLETION,
                        next,
                        "after it completed on " + previous.formatLocation() + " at " + previous.completedUs() + " us");
            }
        }
    }

    /** A worker reports a completion at once and again at the exit. Faults must have kept both reports from the origin. */
    private boolean isRerunUnavoidable(TaskTimeline task, Execution completed, long rerunUs) {
        return new CompletionDelivery(run).mayHaveLostFirstReport(task, completed)
                && isCompletionUndeliverable(
                        task, completed, Math.min(completed.completedUs(), completed.endUs()), rerunUs)
                && isCompletionUndeliverable(task, completed, completed.endUs(), rerunUs);
    }

    /**
     * Nobody can tell a completed task from a lost one until the worker's report is committed at its site and reaches
     * the origin. A rerun is unavoidable if outages blocked that path and never left it open for long enough.
     */
    private boolean isCompletionUndeliverable(TaskTimeline task, Execution completed, long completedUs, long rerunUs) {
        long releaseUs = task.reservations().stream()
                .filter(reservation -> reservation.isOnMachineOf(completed) && !reservation.isHold())
                .mapToLong(reservation -> reservation.getEndUs() + run.getClockErrorUs())
                .filter(endUs -> endUs >= completed.endUs())
                .reduce(rerunUs, Math::min);
        FaultTimeline faults = run.getFaults();
        List<Outage> outages = new ArrayList<>(faults.listMachineOutages(completed.site(), completed.machine()));
        outages.addAll(faults.listQuorumOutages(completed.site()));
        // Later outages matter only if the release can be that of a lapsed lease instead of the completion.
        if (outages.stream().noneMatch(outage -> outage.overlaps(new Interval(completedUs, releaseUs)))) {
            outages.clear();
        }
        outages.sort(Comparator.comparingLong(Outage::scheduledUs));
        // A report that was still undelivered when its worker crashed is lost, however long the rerun then takes.
        long reportDueUs = Math.min(releaseUs, Outage.extendDeadline(completedUs, MAX_DELIVERY_US, outages));
        // A worker that has been unreachable since the completion has delivered nothing, even after its lease has
        // lapsed.
        List<Outage> machineOutages = new ArrayList<>(faults.listMachineOutages(completed.site(), completed.machine()));
        machineOutages.sort(Comparator.comparingLong(Outage::scheduledUs));
        long reachableUs = Math.min(rerunUs, Outage.extendDeadline(completedUs, 0, machineOutages));
        Interval undelivered = new Interval(completedUs, Math.max(reportDueUs, reachableUs));
        if (faults.hasCrash(completed.site(), completed.machine(), undelivered)) {
            return true;
        }

        Submit submit = task.findSubmit();
        if (submit != null && !submit.site().equals(completed.site())) {
            // A revocation may already be committed while the host still runs under its last grant.
            // The silence that leads to it may begin with a failover, before the disconnection.
            Interval beforeRerun = new Interval(completedUs - FaultTimeline.MAX_LEASE_US, rerunUs);
            boolean mayHaveFailover = faults.hasVoterOutage(completed.site(), beforeRerun);
            Interval revocationCauses =
                    beforeRerun.extendBy(0, (mayHaveFailover ? MAX_FAILOVER_US : 0) - MIN_REVOCATION_US);
            List<Outage> disconnections = faults.listDisconnections(submit.site(), completed.site());
            if (disconnections.stream().anyMatch(outage -> outage.overlaps(revocationCauses))
                    && !faults.isOnlyOneLinkCut(beforeRerun)) {
                outages.addAll(disconnections);
            }
        }
        outages.sort(Comparator.comparingLong(Outage::scheduledUs));
        return !outages.isEmpty() && rerunUs <= Outage.extendDeadline(completedUs, MAX_DELIVERY_US, outages);
    }

    private void reportViolation(Rule rule, Execution execution, String problem) {
        violations.accept(rule.createViolation(
                execution.startUs(),
                execution.site(),
                execution.task(),
                "ran on " + execution.formatLocation() + " " + problem));
    }
}
