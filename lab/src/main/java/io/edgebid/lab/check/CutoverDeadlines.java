package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.Timing;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.Objects;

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

    /** The same for a placed offload, whose answer may name a later cutover unless it is part of a shed. */
    long computeReleaseDeadlineUs(HistoryLine offload) {
        Double cutoverInS = offload.answer().cutoverInS();
        long namedUs = cutoverInS == null ? 0 : Math.round(1e6 * cutoverInS);
        if (namedUs <= MAX_PREPARATION_US || isPartOfShed(offload)) {
            return computeReleaseDeadlineUs(offload.scheduledUs());
        }
        // The origin counts on its own clock.
        long preparationUs = Math.round(Math.min(namedUs, MAX_BACKGROUND_PREPARATION_US) / Timing.MIN_CLOCK_RATE);
        return computeReleaseDeadlineUs(
                requireNonNull(offload.answer().answeredUs()) + preparationUs - MAX_PREPARATION_US);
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
                && (endUs <= computeReleaseDeadlineUs(findWaitEndUs(task, commitment))
                        || task.requests().stream()
                                .anyMatch(request -> request.event() instanceof Offload
                                        && request.answer().isPlaced()
                                        && endUs <= computeReleaseDeadlineUs(request)));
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
                        || line.cause() == Cause.WATERMARK)) {
            return startUs;
        }
        long loadedUs = run.streamResidencies(commitment.site(), requireNonNull(line.machine()), submit.model())
                .filter(residency -> residency.endUs() >= run.getEndUs())
                .mapToLong(ModelResidency::loadedUs)
                .min()
                .orElse(startUs);
        return Math.clamp(loadedUs, startUs, startUs + MAX_BACKGROUND_PREPARATION_US);
    }

    /** The history has a shed's results as offloads with the times of the shed. */
    private boolean isPartOfShed(HistoryLine offload) {
        return run.getRecord().history().stream()
                .anyMatch(line -> line.event() instanceof Shed shed
                        && shed.site().equals(((Offload) offload.event()).site())
                        && line.scheduledUs() == offload.scheduledUs()
                        && Objects.equals(
                                line.answer().answeredUs(), offload.answer().answeredUs()));
    }
}
