package io.edgebid.lab.check;

import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.function.Consumer;

/** An offload relieves its source by its deadline, and a task becomes ready, but not before its model has loaded. */
record ServiceCheck(RunIndex run, Consumer<Violation> violations) {
    private static final long MAX_LOADING_US = ReplayTiming.DEFAULT_READY_TIMEOUT_S * 1_000_000L;

    void checkRun() {
        for (TaskTimeline task : run.getTasks()) {
            Submit submit = task.findSubmit();
            if (submit != null) {
                task.executions().forEach(execution -> checkReadiness(submit, execution));
                task.requests().stream()
                        .filter(request -> request.event() instanceof Offload
                                && request.answer().isPlaced())
                        .forEach(offload -> task.findSourceReleaseUs(offload)
                                .ifPresent(releaseUs -> checkRelease(task, submit, offload, releaseUs)));
            }
        }
    }

    private void checkReadiness(Submit submit, Execution execution) {
        if (execution.wasReady()) {
            // A one-task command loads its own model, which the record does not show.
            if (run.hasModelEvents(submit.model())
                    && !run.isModelLoaded(execution, submit.model(), execution.readyUs())) {
                violations.accept(Rule.READY_WITHOUT_MODEL.createViolation(
                        execution.readyUs(),
                        execution.site(),
                        execution.task(),
                        "was ready on " + execution.formatLocation() + ", which did not have model " + submit.model()
                                + " loaded"));
            }
        } else if (run.isRunningAtEnd(execution) && run.getEndUs() - execution.startUs() > MAX_LOADING_US) {
            violations.accept(Rule.NEVER_READY.createViolation(
                    run.getEndUs(),
                    execution.site(),
                    execution.task(),
                    "started at " + execution.startUs() + " us on " + execution.formatLocation()
                            + ", and is not ready at the end"));
        }
    }

    private void checkRelease(TaskTimeline task, Submit submit, HistoryLine offload, long releaseUs) {
        long deadlineUs = new CutoverDeadlines(run).computeReleaseDeadlineUs(offload);
        Interval move = new Interval(offload.scheduledUs(), deadlineUs);
        if (Math.min(releaseUs, run.getEndUs()) > deadlineUs
                && !new PendingMove(task, offload, run.getClockErrorUs()).mayBeReplaced(run, deadlineUs)
                && !run.isDisrupted(submit.site(), submit.site(), move)
                && task.reservations().stream()
                        .filter(reservation ->
                                move.overlaps(new Interval(reservation.getStartUs(), reservation.getEndUs())))
                        .noneMatch(reservation -> run.isDisrupted(submit.site(), reservation.site(), move)
                                || run.getDeclarations().hasReload(submit.site(), reservation.site(), move))) {
            violations.accept(Rule.SOURCE_RELEASE_LATE.createViolation(
                    deadlineUs,
                    task.findSource(offload).orElseThrow().site(),
                    task.id(),
                    "still had its capacity here " + (deadlineUs - offload.scheduledUs())
                            + " us after its offload was due, with no fault"));
        }
    }
}
