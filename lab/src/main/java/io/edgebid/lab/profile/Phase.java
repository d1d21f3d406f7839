package io.edgebid.lab.profile;

import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.Reservation;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.report.PlacementRequest;
import java.util.Optional;
import java.util.function.Predicate;

/** The steps of a request, each with the kind of participant that takes it. */
enum Phase {
    HELD("Winner's hold", "winners"),
    COMMITTED("Winner's commit", "winners"),
    ANSWERED("Answered", "origins"),
    STOPPED("Source stopped", "machines"),
    STARTED("Started", "machines"),
    READY("Ready", "machines"),
    RELEASED("Source released", "origins");

    final String label;
    final String participants;

    /** When a site or machine finished a phase of {@code request}; {@link Interval#NEVER} if it never did. */
    record Completion(PlacementRequest request, String participant, long timeUs) {
        double getDurationMs() {
            return (timeUs - request.line().scheduledUs()) / 1e3;
        }
    }

    Phase(String label, String participants) {
        this.label = label;
        this.participants = participants;
    }

    /** Returns empty if {@code request} does not have this phase. */
    Optional<Completion> findCompletion(RunIndex run, PlacementRequest request) {
        if (this == ANSWERED) {
            Long answeredUs = request.getAnswer().answeredUs();
            return Optional.of(
                    new Completion(request, request.getSite(), answeredUs == null ? Interval.NEVER : answeredUs));
        }
        if (request.task() == null || !request.getAnswer().isPlaced()) {
            return Optional.empty();
        }
        TaskTimeline task = run.getTask(request.task().task());
        Optional<Execution> target = task.findTarget(request.line(), run.getClockErrorUs());
        return switch (this) {
            case HELD -> findReservation(run, request, task, Reservation::isHold);
            case COMMITTED -> findReservation(run, request, task, Predicate.not(Reservation::isHold));
            case STOPPED ->
                target.flatMap(next -> task.findExecutionBefore(next.startUs()))
                        .filter(source -> request.isOffload() && source.stopReason() == Reason.SUSPENDED)
                        .map(source -> new Completion(request, formatMachine(source), source.stopUs()));
            case STARTED -> target.map(next -> new Completion(request, formatMachine(next), next.startUs()));
            case READY -> target.map(next -> new Completion(request, formatMachine(next), task.findReadyUs(next)));
            case RELEASED ->
                task.findSourceReleaseUs(request.line()).stream()
                        .mapToObj(timeUs -> new Completion(request, request.getSite(), timeUs))
                        .findFirst();
            case ANSWERED -> throw new IllegalStateException("an answer needs no task");
        };
    }

    private static Optional<Completion> findReservation(
            RunIndex run, PlacementRequest request, TaskTimeline task, Predicate<Reservation> isOfPhase) {
        return task.reservations().stream()
                .filter(reservation -> isOfPhase.test(reservation)
                        && request.isPlacedRemotely()
                        && reservation.site().equals(request.getAnswer().host())
                        && reservation.getStartUs() + run.getClockErrorUs()
                                >= request.line().scheduledUs())
                .findFirst()
                .map(reservation -> new Completion(request, reservation.site(), reservation.getStartUs()));
    }

    private static String formatMachine(Execution execution) {
        return execution.site() + "/" + execution.machine();
    }
}
