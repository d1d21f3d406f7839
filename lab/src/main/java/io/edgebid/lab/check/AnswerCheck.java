package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.scenario.WorkloadEvent.MoveRequest;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.lab.scenario.WorkloadEvent.TaskRequest;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** P4: a request is answered within 2 s, as placed within its latency limit or as refused with no effect. */
record AnswerCheck(RunIndex run, Consumer<Violation> violations) {
    static final long ANSWER_TIMEOUT_US = 2_000_000;

    void checkRun() {
        Set<String> sitesWithUnrecordedMoves = new HashSet<>();

        for (HistoryLine line : run.getRecord().history()) {
            // A cancel may have to wait for a lease to end, so it has no deadline.
            if (line.event() instanceof Request request && request.atMs() != null && !(request instanceof Cancel)) {
                checkDeadline(line, request);
                if (request instanceof Shed && !line.answer().isDefinite()) {
                    sitesWithUnrecordedMoves.add(request.site());
                }
            }
        }
        for (TaskTimeline task : run.getTasks()) {
            Submit submit = task.findSubmit();
            if (submit != null) {
                checkOutcomes(task, submit, sitesWithUnrecordedMoves);
                checkUnrequestedPlacements(task, submit);
            }
        }
    }

    private void checkDeadline(HistoryLine line, Request request) {
        Answer answer = line.answer();
        long deadlineUs = line.scheduledUs() + ANSWER_TIMEOUT_US;
        long answeredUs = requireNonNullElse(answer.answeredUs(), Interval.NEVER);
        Interval wait = new Interval(line.scheduledUs(), Math.min(answeredUs, deadlineUs));
        if ((answer.isDefinite() && answeredUs <= deadlineUs)
                // The history has only the origin's answers.
                || (request instanceof TaskRequest taskRequest
                        && FailoverCheck.mayLackAuthority(
                                run, run.getTask(taskRequest.task()).findSubmit(), wait))
                || run.getFaults().listQuorumOutages(request.site()).stream()
                        .anyMatch(outage -> outage.overlaps(wait))) {
            return;
        }
        String problem = answer.answeredUs() == null
                ? "never answered"
                : "answered " + answer.outcome() + " after " + (answeredUs - line.scheduledUs()) + " us";
        violations.accept(Rule.ANSWER_DEADLINE.createViolation(
                line.scheduledUs(),
                request.site(),
                request instanceof TaskRequest taskRequest ? taskRequest.task() : null,
                problem + ", although the site had a majority of its voters"));
    }

    private void checkOutcomes(TaskTimeline task, Submit submit, Set<String> sitesWithUnrecordedMoves) {
        for (HistoryLine request : task.requests()) {
            Answer answer = request.answer();
            if (answer.isPlaced() && answer.host() != null) {
                checkLatency(
                        submit,
                        answer.host(),
                        new Interval(request.scheduledUs(), requireNonNull(answer.answeredUs())));
            }
            if (request.event() instanceof Offload) {
                task.findExecutionBefore(request.scheduledUs())
                        .filter(source -> !sitesWithUnrecordedMoves.contains(source.site())
                                && !sitesWithUnrecordedMoves.contains(submit.site()))
                        .ifPresent(source -> checkOffload(task, submit, request, source));
            }
        }
        if (!task.executions().isEmpty()
                && task.requests().stream()
                        .allMatch(request -> !(request.event() instanceof Submit)
                                || request.answer().isRefused())) {
            Execution execution = task.executions().getFirst();
            violations.accept(Rule.REFUSED_SUBMISSION_RAN.createViolation(
                    execution.startUs(),
                    submit.site(),
                    task.id(),
                    "was refused but ran on " + execution.formatLocation()));
        }
    }

    private void checkOffload(TaskTimeline task, Submit submit, HistoryLine offload, Execution source) {
        Answer answer = offload.answer();
        if (answer.isPlaced()
                && source.site().equals(answer.host())
                && !hasOtherCauseToMove(task, submit, offload, source, requireNonNull(answer.answeredUs()))) {
            violations.accept(Rule.OFFLOAD_TO_SAME_SITE.createViolation(
                    offload.scheduledUs(), source.site(), task.id(), "was placed at the site where it already ran"));
        }
        if (answer.isRefused()) {
            task.executions().stream()
                    .filter(execution -> execution.startUs() > source.startUs()
                            && !execution.site().equals(source.site()))
                    .findFirst()
                    .filter(moved -> !hasOtherCauseToMove(task, submit, offload, source, moved.startUs()))
                    .ifPresent(moved -> violations.accept(Rule.REFUSED_OFFLOAD_MOVED.createViolation(
                            moved.startUs(),
                            source.site(),
                            task.id(),
                            "was refused but moved to " + moved.formatLocation())));
        }
    }

    /** Returns whether anything but {@code offload} can have moved the task off {@code source} by {@code untilUs}. */
    private boolean hasOtherCauseToMove(
            TaskTimeline task, Submit submit, HistoryLine offload, Execution source, long untilUs) {
        Interval causes =
                new Interval(Math.min(source.endUs(), offload.scheduledUs()) - FaultTimeline.MAX_LEASE_US, untilUs);
        return task.reservations().stream()
                        .flatMap(reservation -> streamOutages(submit.site(), reservation))
                        .anyMatch(outage -> outage.overlaps(causes))
                || task.reservations().stream()
                        .anyMatch(reservation -> !reservation.isHold()
                                && reservation.isUnrequested()
                                && reservation.getStartUs() <= untilUs
                                && (reservation.getStartUs() >= source.startUs()
                                        || isWaitingWinner(task, reservation, source)))
                || (run.getDeclarations().lacksSlotsToRestart(source, untilUs, run.getReservations(source.site()))
                        && task.reservations().stream()
                                .anyMatch(reservation -> !reservation.isHold()
                                        && reservation.line().cause() == Cause.RECOVERY
                                        && new Interval(source.endUs(), untilUs).contains(reservation.getStartUs())))
                || PendingMove.listMoves(task, run.getClockErrorUs()).stream()
                        .anyMatch(pending -> !pending.request().equals(offload)
                                && pending.request().scheduledUs() < untilUs
                                && pending.mayBePendingDuring(source, run.getFaults()))
                || run.getRoundTrips()
                        .hasChanged(
                                submit.site(),
                                source.site(),
                                new Interval(source.startUs() - ANSWER_TIMEOUT_US, untilUs))
                || task.reservations().stream()
                        .anyMatch(reservation -> !reservation.isHold()
                                && reservation.line().cause() == Cause.LATENCY
                                && new Interval(source.startUs(), untilUs).contains(reservation.getStartUs())
                                && run.getRoundTrips().getMeanMs(submit.site(), source.site(), reservation.getStartUs())
                                        > submit.latencyLimitMs())
                || task.requests().stream()
                        .anyMatch(other -> other.event() instanceof MoveRequest
                                && !other.equals(offload)
                                && !other.answer().isRefused()
                                && !source.site().equals(other.answer().host())
                                && new Interval(source.startUs() - ANSWER_TIMEOUT_US, untilUs)
                                        .overlaps(new Interval(
                                                other.scheduledUs(),
                                                requireNonNullElse(
                                                        other.answer().answeredUs(), Interval.NEVER))));
    }

    /** Returns whether {@code commitment} is that of a winner which still waited for the task when {@code source} started. */
    private static boolean isWaitingWinner(TaskTimeline task, Reservation commitment, Execution source) {
        Interval wait = new Interval(commitment.getStartUs(), source.startUs());
        return !commitment.isForwarding()
                && !commitment.site().equals(source.site())
                && commitment.getEndUs() >= source.startUs()
                && task.executions().stream()
                        .noneMatch(execution -> commitment.isOnMachineOf(execution)
                                && wait.overlaps(new Interval(execution.startUs(), execution.endUs())));
    }

    /** Returns the outages that can take a commitment away from its task. A failover alone cannot. */
    private Stream<Outage> streamOutages(String origin, Reservation reservation) {
        Integer machine = reservation.line().machine();
        return reservation.isHold() || machine == null
                ? Stream.empty()
                : Stream.concat(
                        run.getFaults().listMachineOutages(reservation.site(), machine).stream(),
                        run.getFaults().listDisconnections(origin, reservation.site()).stream());
    }

    /** A placement by policy or after a fault answers no request, but the limit binds it too. */
    private void checkUnrequestedPlacements(TaskTimeline task, Submit submit) {
        for (Reservation hold : task.reservations()) {
            // A move between two machines of a host is reserved under the name of that host.
            if (hold.isConfirmedHold()
                    && !hold.site().equals(hold.line().origin())
                    && task.requests().stream()
                            .noneMatch(request ->
                                    hold.site().equals(request.answer().host())
                                            && request.answer().isPlaced()
                                            && new Interval(
                                                            request.scheduledUs(),
                                                            requireNonNull(request.answer()
                                                                    .answeredUs()))
                                                    .contains(hold.getStartUs()))) {
                checkLatency(submit, hold.site(), new Interval(hold.getStartUs() - ANSWER_TIMEOUT_US, hold.getEndUs()));
            }
        }
    }

    private void checkLatency(Submit submit, String host, Interval negotiation) {
        double rttMs = run.getRoundTrips().getMeanMs(submit.site(), host, negotiation.startUs());
        if (rttMs > submit.latencyLimitMs() && !run.getRoundTrips().hasChanged(submit.site(), host, negotiation)) {
            violations.accept(Rule.LATENCY_LIMIT.createViolation(
                    negotiation.endUs(),
                    host,
                    submit.task(),
                    "was placed " + rttMs + " ms from origin " + submit.site() + ", over its latency_limit_ms of "
                            + submit.latencyLimitMs()));
        }
    }
}
