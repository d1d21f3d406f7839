package io.edgebid.lab.check;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** P5: an unconfirmed hold ends within 3 s, and no capacity stays reserved for nothing. */
record HoldExpiryCheck(RunIndex run, Consumer<Violation> violations) {
    private static final long MAX_HOLD_US = 3_000_000;

    void checkRun() {
        boolean isFaultInForce = run.getFaults().isAnyFaultInForce(run.getEndUs());
        for (TaskTimeline task : run.getTasks()) {
            for (Reservation reservation : task.reservations()) {
                if (reservation.isHold()) {
                    checkHold(reservation);
                } else if (!isFaultInForce) {
                    checkLeak(task, reservation);
                }
            }
        }
    }

    private void checkHold(Reservation hold) {
        long startUs = hold.getStartUs() + run.getClockErrorUs();
        long endUs = Math.min(hold.getEndUs(), run.getEndUs());
        if (endUs <= startUs + MAX_HOLD_US) {
            return;
        }
        // A site with no quorum cannot commit an expiry, so the time counts again from when it has one.
        List<Outage> outages = run.getFaults().listQuorumOutages(hold.site());
        if (endUs > Outage.extendDeadline(startUs, MAX_HOLD_US, outages)) {
            reportViolation(Rule.HOLD_OVERDUE, hold, "was still held after " + (endUs - hold.getStartUs()) + " us");
            return;
        }
        LedgerLine endLine = hold.endLine();
        run.getReservations(hold.site()).stream()
                .filter(admission -> admission.getStartUs() > startUs + MAX_HOLD_US
                        && (endLine == null || admission.line().logIndex() <= endLine.logIndex())
                        && outages.stream()
                                .noneMatch(outage -> outage.overlaps(new Interval(startUs, endUs))
                                        && mayPredateOutage(admission, outage)))
                .findFirst()
                .ifPresent(admission -> reportViolation(
                        Rule.ADMISSION_BEFORE_EXPIRY,
                        hold,
                        "was overdue when the site admitted log_index "
                                + admission.line().logIndex()));
    }

    /**
     * An entry that was appended just before the quorum was lost is applied after it returns, and no later entry can
     * precede it. That is possible only for a task that was being placed when the outage began.
     */
    private boolean mayPredateOutage(Reservation admission, Outage outage) {
        TaskTimeline task = run.getTask(admission.line().task());
        Interval beforeOutage = new Interval(outage.scheduledUs() - AnswerCheck.ANSWER_TIMEOUT_US, outage.appliedUs());
        // A leader keeps deciding for a while without a quorum, and one execution must span all of that time.
        boolean wasRunning = task.findExecutionBefore(outage.scheduledUs())
                .filter(execution -> execution.endUs() + Execution.MAX_STEP_INTERVAL_US >= outage.scheduledUs()
                        && execution.stopUs() >= outage.appliedUs())
                .isPresent();
        // An announcement can arrive long after its request was answered, and a pending move has no open request.
        boolean wasAnnounced = (admission.isHold() || isCommitForPendingMove(task, admission, beforeOutage))
                && task.reservations().stream()
                        .anyMatch(other -> other.isHold() && beforeOutage.contains(other.getStartUs()));
        return (admission.isUnrequested() && mayHaveBegunBefore(task, admission, outage))
                || wasAnnounced
                || isForwardingForUnrequestedMove(task, admission, beforeOutage)
                || hasUnrecordedOffload(task, beforeOutage)
                || task.requests().stream()
                        .anyMatch(request -> wasOpenDuring(request, beforeOutage)
                                || (request.scheduledUs() <= beforeOutage.endUs()
                                        && !wasRunning
                                        && !request.answer().isRefused()));
    }

    /**
     * The record does not say when an unrequested move began. But its task was placed by then, and the entries from before
     * an outage are applied together, as the site's first changes after it.
     */
    private boolean mayHaveBegunBefore(TaskTimeline task, Reservation admission, Outage outage) {
        long lastApplyUs = outage.appliedUs() + SiteOutages.MAX_APPLY_DELAY_US;
        return task.reservations().stream().anyMatch(source -> !source.isHold() && source.getStartUs() <= lastApplyUs)
                && task.reservations().stream()
                        .noneMatch(hold -> admission.line().equals(hold.endLine())
                                && hold.getStartUs() > lastApplyUs
                                && !Reservation.isSameTaskAndEntry(hold.line(), admission.line()))
                && run.getRecord().ledgers().getOrDefault(admission.site(), List.of()).stream()
                        .noneMatch(line -> line.timeUs() > lastApplyUs
                                && line.timeUs() < admission.getStartUs() - SiteOutages.MAX_APPLY_DELAY_US);
    }

    /** Forwarding uplink is recorded without the cause of its move, so the cause comes from the winner's hold. */
    private static boolean isForwardingForUnrequestedMove(
            TaskTimeline task, Reservation admission, Interval beforeOutage) {
        return admission.isForwarding()
                && task.reservations().stream()
                        .anyMatch(hold ->
                                hold.isHold() && hold.isUnrequested() && beforeOutage.contains(hold.getStartUs()));
    }

    /** A leader whose disk has stalled still appends the commit of a hold that it has, and a follower may keep the entry. */
    private boolean isCommitForPendingMove(TaskTimeline task, Reservation commitment, Interval beforeOutage) {
        return task.reservations().stream()
                        .anyMatch(hold ->
                                commitment.line().equals(hold.endLine()) && beforeOutage.contains(hold.getStartUs()))
                && PendingMove.listMoves(task, run.getClockErrorUs()).stream()
                        .anyMatch(move -> move.request().scheduledUs() <= beforeOutage.endUs());
    }

    /** The history does not say which tasks a shed with an unknown outcome chose. */
    private boolean hasUnrecordedOffload(TaskTimeline task, Interval interval) {
        Submit submit = task.findSubmit();
        return submit != null
                && run.getRecord().history().stream()
                        .anyMatch(line -> line.event() instanceof Shed shed
                                && shed.site().equals(submit.site())
                                && !line.answer().isDefinite()
                                && wasOpenDuring(line, interval));
    }

    private static boolean wasOpenDuring(HistoryLine request, Interval interval) {
        return interval.overlaps(new Interval(
                request.scheduledUs(), requireNonNullElse(request.answer().answeredUs(), Interval.NEVER)));
    }

    private void checkLeak(TaskTimeline task, Reservation commitment) {
        Interval idleInterval = new Interval(run.getEndUs() - MAX_HOLD_US, run.getEndUs());
        if (commitment.isCommittedDuring(idleInterval)
                && !isUsedByPreparation(task, commitment)
                && task.executions().stream()
                        .noneMatch(execution -> execution.endUs() >= idleInterval.startUs()
                                && (commitment.isForwarding()
                                        ? !execution.site().equals(commitment.site())
                                        : commitment.isOnMachineOf(execution)))) {
            reportViolation(Rule.CAPACITY_LEAK, commitment, "is still committed at the end, but no execution uses it");
        } else if (commitment.isCommittedDuring(idleInterval)
                && task.reservations().stream()
                        .anyMatch(other -> other.site().equals(commitment.site())
                                && other.line().logIndex() > commitment.line().logIndex()
                                && Objects.equals(
                                        other.line().machine(),
                                        commitment.line().machine())
                                && other.isCommittedDuring(idleInterval))) {
            reportViolation(
                    Rule.CAPACITY_LEAK,
                    commitment,
                    "is still committed at the end, beside a later one of the same task");
        }
    }

    private boolean isUsedByPreparation(TaskTimeline task, Reservation commitment) {
        CutoverDeadlines deadlines = new CutoverDeadlines(run);
        return commitment.isForwarding()
                ? task.reservations().stream()
                        .anyMatch(other ->
                                !other.site().equals(commitment.site()) && deadlines.isPreparingAtEnd(task, other))
                : deadlines.isPreparingAtEnd(task, commitment);
    }

    private void reportViolation(Rule rule, Reservation reservation, String problem) {
        violations.accept(rule.createViolation(
                reservation.getStartUs(),
                reservation.site(),
                reservation.line().task(),
                "reservation " + reservation.line().id() + " " + problem));
    }
}
