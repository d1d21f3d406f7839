package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;

import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Says until when a move may keep both its source's and its winner's capacity. */
public record CutoverDeadlines(RunIndex run) {
    /** The default {@code max_preparation_s} of an offload. */
    private static final long MAX_PREPARATION_US = 9_000_000;

    /** The default {@code max_preparation_s} of a return, a recall or a drain. */
    private static final long MAX_BACKGROUND_PREPARATION_US = 600_000_000;

    /** Returns by when a move that began at {@code startUs} has stopped its source and freed its capacity. */
    public long computeReleaseDeadlineUs(long startUs) {
        // A handover is part of a request if nothing is prepared, so it gets the time of one.
        return startUs
                + MAX_PREPARATION_US
                + AnswerCheck.ANSWER_TIMEOUT_US
                + run.getMaxStopUs()
                + run.getClockErrorUs();
    }

    /** Returns whether, at the end of the run, {@code commitment} is that of a winner which may still wait for the task. */
    boolean isPreparingAtEnd(TaskTimeline task, Reservation commitment) {
        long endUs = run.getEndUs();
        if (commitment.isForwarding() || !commitment.isCommittedDuring(new Interval(endUs, endUs))) {
            return false;
        }
        boolean isUnused = task.executions().stream()
                .noneMatch(execution -> commitment.isOnMachineOf(execution)
                        && execution.startUs() <= endUs
                        && execution.endUs() > commitment.getStartUs());
        return isUnused
                && task.executions().stream().anyMatch(run::isRunningAtEnd)
                && endUs <= computeReleaseDeadlineUs(findWaitEndUs(task, commitment));
    }

    /** A move that can wait does so for its model, and then has as long as an offload to restore the state. */
    private long findWaitEndUs(TaskTimeline task, Reservation commitment) {
        LedgerLine line = commitment.line();
        Submit submit = task.findSubmit();
        long startUs = commitment.getStartUs();
        if (submit == null
                || !(line.cause() == Cause.RETURN
                        || line.cause() == Cause.RECALL
                        || line.cause() == Cause.DRAIN
                        || (line.cause() == Cause.WATERMARK && lacksMachine(task, new Interval(startUs, startUs))))) {
            return startUs;
        }
        long loadedUs = run.streamResidencies(commitment.site(), requireNonNull(line.machine()), submit.model())
                .filter(residency -> residency.endUs() >= run.getEndUs())
                .mapToLong(ModelResidency::loadedUs)
                .min()
                .orElse(startUs);
        return Math.clamp(loadedUs, startUs, startUs + MAX_BACKGROUND_PREPARATION_US);
    }

    /** Returns whether the task's site can have been shedding only for lack of the machines that were draining or down. */
    private boolean lacksMachine(TaskTimeline task, Interval moment) {
        SpareCapacity capacity = new SpareCapacity(run);
        return task.findExecutionBefore(moment.startUs())
                .map(Execution::site)
                .filter(site -> !capacity.getLoad(site, moment, _ -> true).isAboveHighWatermark())
                .filter(site -> IntStream.range(
                                0, run.getDirectory().getSite(site).machines().size())
                        .anyMatch(machine -> !isUsable(site, machine, moment)))
                .filter(site -> wasOverloadedWithoutMachines(site, moment))
                .filter(site -> !capacity.getLoad(site, moment, machine -> isUsable(site, machine, moment))
                        .isBelowLowWatermark())
                .isPresent();
    }

    /** Shedding begins above the high watermark, and each release may end it. So the load peaked just before one, or at {@code moment}. */
    private boolean wasOverloadedWithoutMachines(String site, Interval moment) {
        SpareCapacity capacity = new SpareCapacity(run);
        return LongStream.concat(
                        run.getReservations(site).stream().mapToLong(reservation -> reservation.getEndUs() - 1),
                        LongStream.of(moment.startUs()))
                .filter(timeUs -> timeUs <= moment.startUs())
                .sorted()
                .anyMatch(timeUs -> capacity.getLoad(
                                site, new Interval(timeUs, timeUs), machine -> isUsable(site, machine, moment))
                        .isAboveHighWatermark());
    }

    private boolean isUsable(String site, int machine, Interval moment) {
        return !run.getDrains().mayBeDraining(site, machine, moment)
                && run.getFaults().listMachineOutages(site, machine).stream()
                        .noneMatch(outage -> outage.overlaps(moment));
    }
}
