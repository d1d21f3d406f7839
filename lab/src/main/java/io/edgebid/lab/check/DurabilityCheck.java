package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.TaskKind;
import io.edgebid.api.json.Json;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.scenario.WorkloadEvent.Recall;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** P3: a placement is acknowledged only once the winner has recorded it, and is never lost afterwards. */
record DurabilityCheck(RunIndex run, Consumer<Violation> violations) {
    /** Capacity that became free later than this before the end may not have been negotiated yet. */
    static final long MAX_RETRY_US = 3_000_000;

    /** An origin prepares a move when its request is 1 s old, by which time it has heard of a stop this early. */
    private static final long MAX_QUICK_STOP_US = 700_000;

    /** A leader hears within this time that a worker has loaded a model. */
    private static final long MAX_MODEL_REPORT_US = 500_000;

    void checkRun() {
        run.getRecord().ledgers().forEach(this::checkLogOrder);
        for (TaskTimeline task : run.getTasks()) {
            for (HistoryLine request : task.requests()) {
                if (request.answer().isPlaced() && !(request.event() instanceof Cancel)) {
                    checkPlacement(task, request);
                }
            }
        }
        checkMissingTasks(_ -> true);
        Long settledUs = run.getRecord().metadata().settledUs();
        if (settledUs != null && settledUs < run.getEndUs()) {
            // The wait for models gives a lost task no more time.
            new DurabilityCheck(new RunIndex(run.getRecord(), settledUs), violations)
                    .checkMissingTasks(task -> !run.isMissingAtEnd(run.getTask(task.id())));
        }
        List<PendingMove> incompleteMoves = run.getTasks().stream()
                .filter(TaskTimeline::isExpectedToRun)
                .flatMap(task -> PendingMove.listMoves(task, run.getClockErrorUs()).stream())
                .filter(move ->
                        !move.isComplete() && !move.mayBeReplaced(run, run.getEndUs()) && !move.isInProgress(run))
                .toList();
        if (!incompleteMoves.isEmpty() && !run.getFaults().isAnyFaultInForce(run.getEndUs())) {
            SpareCapacity spareCapacity = new SpareCapacity(run);
            incompleteMoves.forEach(move -> checkIncompleteMove(move, spareCapacity));
        }
    }

    private void checkMissingTasks(Predicate<TaskTimeline> isIncluded) {
        List<TaskTimeline> missingTasks = run.getTasks().stream()
                .filter(run::isMissingAtEnd)
                .filter(isIncluded)
                .toList();
        if (!missingTasks.isEmpty() && !run.getFaults().isAnyFaultInForce(run.getEndUs())) {
            SpareCapacity spareCapacity = new SpareCapacity(run);
            missingTasks.forEach(task -> checkMissingTask(task, spareCapacity));
        }
    }

    /** Two changes at one index mean that a change was applied and then lost. */
    private void checkLogOrder(String site, List<LedgerLine> lines) {
        for (int index = 1; index < lines.size(); index++) {
            LedgerLine line = lines.get(index);
            long previousIndex = lines.get(index - 1).logIndex();
            if (line.logIndex() <= previousIndex) {
                violations.accept(Rule.LEDGER_DIVERGENCE.createViolation(
                        line.timeUs(),
                        site,
                        line.task(),
                        "log_index " + line.logIndex() + " follows log_index " + previousIndex));
            }
        }
    }

    private void checkPlacement(TaskTimeline task, HistoryLine request) {
        Answer answer = request.answer();
        String origin = ((Request) request.event()).site();
        String host = requireNonNullElse(answer.host(), origin);
        boolean started = requireNonNullElse(answer.started(), true);
        long answeredUs = requireNonNull(answer.answeredUs());
        Interval wait =
                new Interval(request.scheduledUs(), answeredUs).extendBy(run.getClockErrorUs(), run.getClockErrorUs());

        // An award is recorded on its hold, and only a prepare or a confirm makes that a commitment.
        boolean committed = started || answer.isPreparing();
        if (task.reservations().stream()
                .noneMatch(reservation -> reservation.site().equals(host)
                        && !reservation.isForwarding()
                        && !(committed && reservation.isHold())
                        && wait.overlaps(new Interval(reservation.getStartUs(), reservation.getEndUs())))) {
            violations.accept(Rule.PLACED_WITHOUT_RESERVATION.createViolation(
                    answeredUs,
                    host,
                    task.id(),
                    "answered placed before the host's ledger had a " + (committed ? "commitment" : "hold")));
        }
        if (started
                && task.executions().stream()
                        .noneMatch(execution -> execution.site().equals(host)
                                && (wait.contains(execution.startUs())
                                        || (request.event() instanceof Recall && mayAppearToRun(execution, wait)))
                                && matchesAnswer(execution, answer))) {
            violations.accept(Rule.PLACED_WITHOUT_START.createViolation(
                    answeredUs,
                    host,
                    task.id(),
                    "no execution that started during the request matches the answer " + Json.toText(answer)));
        }
        if (!started
                && !(answer.isPreparing()
                        && ((task.findSource(request)
                                                .filter(source -> source.readyUs() <= wait.endUs())
                                                .isPresent()
                                        && !canServeAtOnce(task, host, wait))
                                || hasMovedOnBeforeAnswer(task, host, wait)
                                || run.hasLargeCheckpoint(task.id())
                                || wasSlowToStop(task, origin, host, wait)))
                && !run.isDisrupted(origin, host, wait)
                && !isCutFromRunningSource(task, request, origin, wait)
                && !mayLearnOfCompletion(task, origin, wait)
                && !run.getDeclarations().hasReload(origin, host, wait)) {
            violations.accept(Rule.NOT_STARTED_WITHOUT_FAULT.createViolation(
                    answeredUs,
                    host,
                    task.id(),
                    "answered started: false with no fault at or between the host and origin " + origin
                            + (answer.isPreparing() ? ", nothing to prepare and no slow stop" : "")));
        }
    }

    /**
     * A shed is answered once all of its tasks are. By then a ready task may have lost the winner {@code host} and started
     * at a third site, or resumed after its cutover. Neither execution is the source of its move.
     */
    private boolean hasMovedOnBeforeAnswer(TaskTimeline task, String host, Interval wait) {
        return task.findExecutionBefore(wait.startUs())
                        .filter(source -> source.readyUs() <= wait.endUs()
                                && !source.site().equals(host)
                                && task.executions().stream()
                                        .anyMatch(next -> wait.contains(next.startUs())
                                                && !next.site().equals(host)
                                                && (!next.site().equals(source.site())
                                                        || (source.stopReason() == Reason.SUSPENDED
                                                                && wait.contains(source.stopUs())))))
                        .isPresent()
                && !canServeAtOnce(task, host, wait);
    }

    /** No winner may start while the source runs, and no suspend reaches a source that is cut off from its origin. */
    private boolean isCutFromRunningSource(TaskTimeline task, HistoryLine request, String origin, Interval wait) {
        return task.findSource(request).stream()
                .filter(source -> source.endUs() > wait.endUs())
                .flatMap(source -> run.getFaults().listDisconnections(origin, source.site()).stream())
                .anyMatch(outage -> outage.overlaps(new Interval(wait.endUs() - 1, wait.endUs())));
    }

    /** A completion that a fault kept from the origin ends the task's rerun on arrival, and with it a move of that rerun. */
    private boolean mayLearnOfCompletion(TaskTimeline task, String origin, Interval wait) {
        return task.executions().stream()
                .anyMatch(completed -> completed.getCompletedExitUs() < wait.startUs()
                        && task.executions().getLast().startUs() > completed.getCompletedExitUs()
                        && new CompletionDelivery(run).mayBeDelayed(completed, origin, wait));
    }

    /**
     * Returns whether the winner certainly had nothing to prepare: a simulated camera has no state to restore, and its
     * machine had loaded the model. Only a running task shows on which devices a model is.
     */
    private boolean canServeAtOnce(TaskTimeline task, String host, Interval wait) {
        Submit submit = task.findSubmit();
        return run.hasSimulatedTasks()
                && submit != null
                && submit.kind() == TaskKind.CAMERA
                && task.reservations().stream()
                        .filter(winner -> winner.site().equals(host)
                                && !winner.isForwarding()
                                && wait.overlaps(new Interval(winner.getStartUs(), winner.getEndUs())))
                        .allMatch(winner -> {
                            LedgerLine line = winner.line();
                            // A request can take over a preparation that began before the model was loaded.
                            long startUs = Math.min(winner.getStartUs(), wait.startUs());
                            return (line.listDevices().isEmpty() || isModelInUse(host, line, submit.model(), wait))
                                    && run.streamResidencies(host, requireNonNull(line.machine()), submit.model())
                                            .anyMatch(residency -> residency.isLoadedAt(startUs - MAX_MODEL_REPORT_US)
                                                    && residency.isLoadedAt(wait.endUs())
                                                    && !hasCrashedSinceLoad(residency, wait.endUs()));
                        });
    }

    /** Returns whether a ready task of {@code model} ran on the devices of {@code winner} throughout {@code wait}. */
    private boolean isModelInUse(String host, LedgerLine winner, String model, Interval wait) {
        return run.getReservations(host).stream()
                .filter(other -> other.isCommittedDuring(wait)
                        && Objects.equals(other.line().machine(), winner.machine())
                        && other.line().listDevices().equals(winner.listDevices()))
                .anyMatch(other -> {
                    TaskTimeline task = run.getTask(other.line().task());
                    Submit submit = task.findSubmit();
                    return submit != null
                            && submit.model().equals(model)
                            && task.executions().stream()
                                    .anyMatch(execution -> other.isOnMachineOf(execution)
                                            && execution.startUs() >= other.getStartUs()
                                            && execution.readyUs() <= wait.startUs() - MAX_MODEL_REPORT_US
                                            && execution.endUs() >= wait.endUs());
                });
    }

    /** A killed process records no unload, so its residencies last until the first line of the machine's next process. */
    private boolean hasCrashedSinceLoad(ModelResidency residency, long untilUs) {
        ModelResidency.Location location = residency.location();
        return run.getFaults()
                .hasCrash(location.site(), location.machine(), new Interval(residency.loadedUs(), untilUs));
    }

    /** Returns whether a slow process or a fault kept the task's source from stopping early in the request. */
    private boolean wasSlowToStop(TaskTimeline task, String origin, String host, Interval wait) {
        // The source has the task's capacity, whether or not the task has started there.
        return task.reservations().stream()
                        .anyMatch(source -> !source.isHold()
                                && wait.overlaps(new Interval(source.getStartUs(), source.getEndUs()))
                                && run.isDisrupted(origin, source.site(), wait))
                || task.findExecutionBefore(wait.startUs())
                        .filter(source -> hasEndedUnreported(source, origin, wait))
                        .isPresent()
                || (run.getMaxStopUs() > 0
                        && task.executions().stream()
                                .anyMatch(source -> !source.site().equals(host)
                                        && source.startUs() < wait.endUs()
                                        && Math.min(source.stopUs(), source.endUs() + Execution.MAX_STEP_INTERVAL_US)
                                                >= wait.startUs() + MAX_QUICK_STOP_US));
    }

    /** Returns whether a crash, or a completion at a site that is cut off, left the origin waiting for this execution. */
    private boolean hasEndedUnreported(Execution source, String origin, Interval wait) {
        return source.stopReason() == null
                ? run.getFaults().hasCrash(source.site(), source.machine(), new Interval(source.endUs(), wait.endUs()))
                : source.stopReason() == Reason.COMPLETED && run.isDisrupted(origin, source.site(), wait);
    }

    /** The recall of a task that is at home names its current execution, of whose end the origin may not have heard. */
    private boolean mayAppearToRun(Execution execution, Interval wait) {
        return execution.startUs() <= wait.endUs()
                && (execution.stopUs() + Execution.MAX_STEP_INTERVAL_US >= wait.startUs()
                        || run.isDisrupted(execution.site(), execution.site(), wait));
    }

    private static boolean matchesAnswer(Execution execution, Answer answer) {
        return (answer.hostMachine() == null || answer.hostMachine() == execution.machine())
                && (answer.fencingToken() == null || answer.fencingToken() == execution.fencingToken());
    }

    private void checkIncompleteMove(PendingMove move, SpareCapacity spareCapacity) {
        long endUs = run.getEndUs();
        Submit submit = move.task().findSubmit();
        if (submit == null) {
            return;
        }
        Interval retryInterval = new Interval(endUs - MAX_RETRY_US, endUs);
        Predicate<String> isEligible = site -> move.isDestination(site)
                && (site.equals(submit.site()) || !spareCapacity.mayBeShedding(site, retryInterval))
                && run.getRoundTrips().isVerifiablyWithinLimit(submit, site, endUs);
        spareCapacity
                .findSiteWithRoom(submit, retryInterval, isEligible)
                .ifPresent(site -> violations.accept(Rule.MOVE_DROPPED.createViolation(
                        endUs,
                        site,
                        submit.task(),
                        "was answered placed at " + move.request().answer().answeredUs()
                                + " us but has not moved by the end, although this site has room")));
    }

    private void checkMissingTask(TaskTimeline task, SpareCapacity spareCapacity) {
        long endUs = run.getEndUs();
        // Large states take turns on their link, so a move may still be under way.
        if (run.hasLargeCheckpoint(task.id())
                && Move.listMoves(task, run.getClockErrorUs()).stream().anyMatch(move -> move.isHandoverAt(endUs))) {
            return;
        }
        Interval retryInterval = new Interval(endUs - MAX_RETRY_US, endUs);
        // The task's own commitment is room too.
        task.reservations().stream()
                .filter(reservation -> !reservation.isForwarding() && reservation.isCommittedDuring(retryInterval))
                .map(Reservation::site)
                .findFirst()
                .or(() -> Optional.ofNullable(task.findSubmit())
                        .flatMap(submit -> spareCapacity.findSiteWithRoom(
                                submit,
                                retryInterval,
                                site -> run.getRoundTrips().isVerifiablyWithinLimit(submit, site, endUs))))
                .ifPresent(site -> violations.accept(Rule.TASK_LOST.createViolation(
                        endUs,
                        site,
                        task.id(),
                        "was acknowledged but is not running at the end, although this site has room")));
    }
}
