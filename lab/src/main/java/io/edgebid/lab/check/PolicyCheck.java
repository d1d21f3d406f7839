package io.edgebid.lab.check;

import io.edgebid.core.model.Site;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Drain;
import io.edgebid.lab.scenario.WorkloadEvent.Kill;
import io.edgebid.lab.scenario.WorkloadEvent.Recall;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Every admission and every move keeps to the task's constraints and the sites' policies. */
record PolicyCheck(RunIndex run, Consumer<Violation> violations) {
    /** The cooldown runs on the origin's clock, which may be this much faster than the record's. */
    private static final double MAX_CLOCK_RATE = 1.01;

    void checkRun() {
        run.getDeclarations().checkLedgers((site, sink) -> new AdmissionReplay(run, site, sink)::applyLine, violations);
        for (TaskTimeline task : run.getTasks()) {
            Submit submit = task.findSubmit();
            if (submit != null) {
                checkDistricts(task, submit);
                checkMoves(task, run.getDirectory().getSite(submit.site()));
            }
        }
    }

    private void checkDistricts(TaskTimeline task, Submit submit) {
        for (Execution execution : task.executions()) {
            if (!submit.isAllowedAt(run.getDirectory().getSite(execution.site()))) {
                reportViolation(
                        Rule.DISTRICT_NOT_ALLOWED,
                        execution,
                        "ran outside its allowed_districts " + submit.allowedDistricts());
            }
        }
    }

    private void checkMoves(TaskTimeline task, Site origin) {
        long cooldownUs = origin.policy().computeCooldownNanos() / 1000;
        // A first placement at another site counts as a move, which is never decided before its request is sent.
        boolean startedAway = !task.executions().isEmpty()
                && !task.executions().getFirst().site().equals(origin.id());
        Long previousMoveUs = startedAway ? task.requests().getFirst().scheduledUs() : null;
        for (Move move : Move.listMoves(task, run.getClockErrorUs())) {
            long elapsedUs =
                    previousMoveUs == null ? Interval.NEVER : move.target().startUs() - previousMoveUs;
            if (move.isAutomatic() && (elapsedUs + run.getClockErrorUs()) * MAX_CLOCK_RATE < cooldownUs) {
                reportViolation(
                        Rule.MOVE_WITHIN_COOLDOWN,
                        move.target(),
                        "moved with cause %s %d us after its previous move, within the cooldown of %d us"
                                .formatted(move.cause(), elapsedUs, cooldownUs));
            }
            if (!isCausePossible(task, origin, move)) {
                reportViolation(
                        Rule.MOVE_WITHOUT_CAUSE,
                        move.target(),
                        "moved from %s with cause %s, which no request or policy explains"
                                .formatted(move.source().site(), move.cause()));
            }
            // A fault can delay a start without bound, but a move is never decided before its source has stopped.
            previousMoveUs = move.source().endUs();
        }
    }

    /** The other rules rely on the cause that the nodes recorded, so it must agree with the city and the history. */
    private boolean isCausePossible(TaskTimeline task, Site origin, Move move) {
        boolean isHome = move.target().site().equals(origin.id());
        Predicate<HistoryLine> isEarlier = line -> !line.answer().isRefused()
                && line.scheduledUs() <= move.target().startUs() + run.getClockErrorUs();
        // A task can be moved off a host where it has not started yet.
        List<String> hosts = task.reservations().stream()
                .filter(reservation -> !reservation.isHold()
                        && !reservation.site().equals(move.target().site()))
                .map(Reservation::site)
                .toList();
        return switch (move.cause()) {
            case RECALL ->
                isHome && task.requests().stream().filter(isEarlier).anyMatch(line -> line.event() instanceof Recall);
            // A workload has no such request.
            case UPDATE -> false;
            case RETURN -> isHome && origin.policy().findLowWatermark() != null;
            case WATERMARK ->
                hosts.stream()
                        .anyMatch(host ->
                                run.getDirectory().getSite(host).policy().highWatermark() != null);
            // A SIGTERM drains its node. Every node gets one after the run.
            case DRAIN ->
                move.target().startUs() + run.getClockErrorUs() > run.getEndUs()
                        || run.getRecord().history().stream()
                                .filter(isEarlier)
                                .anyMatch(line -> (line.event() instanceof Drain drain && hosts.contains(drain.site()))
                                        || (line.event() instanceof Kill kill
                                                && Boolean.TRUE.equals(
                                                        line.appliedFault().graceful())
                                                && hosts.contains(kill.site())));
            // The record shows a failure as a shutdown.
            case FAILURE ->
                task.executions().stream()
                        .anyMatch(execution -> execution.stopReason() == Reason.SHUTDOWN
                                && execution.startUs() <= move.source().startUs());
            case SUBMISSION -> false;
            case OFFLOAD, MAKE_ROOM, LATENCY, RECOVERY, UNSPECIFIED -> true;
            case null -> true;
        };
    }

    private void reportViolation(Rule rule, Execution execution, String message) {
        violations.accept(rule.createViolation(execution.startUs(), execution.site(), execution.task(), message));
    }
}
