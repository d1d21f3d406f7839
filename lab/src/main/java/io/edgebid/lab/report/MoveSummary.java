package io.edgebid.lab.report;

import io.edgebid.lab.check.Move;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * The moves between sites, whether or not a request asked for them.
 *
 * @param automaticCount moves by a watermark, to make room, or back to the origin
 * @param backgroundHoldCount holds for moves that no request waits for, which the figures per placement leave out
 * @param messagesPerRequestOrMove spreads the messages over background moves too, since both share envelopes
 * @param awayAtEndCount tasks that run at another site than their origin at the end
 * @param displacedPreloadCount tasks of the preload that did not start at their site
 */
public record MoveSummary(
        Map<String, Long> countByCause,
        long automaticCount,
        Percentiles automaticInterruptionMs,
        long backgroundHoldCount,
        double messagesPerRequestOrMove,
        long awayAtEndCount,
        long displacedPreloadCount) {
    static MoveSummary summarizeMoves(RunIndex run, int requestCount, long messageCount, long backgroundHoldCount) {
        List<Move> moves = run.getTasks().stream()
                .flatMap(task -> Move.listMoves(task, run.getClockErrorUs()).stream())
                .filter(move -> move.target().startUs() <= run.getEndUs())
                .toList();
        List<Move> automaticMoves = moves.stream().filter(Move::isAutomatic).toList();
        return new MoveSummary(
                Reporter.countValues(moves.stream()
                        .map(move ->
                                Objects.toString(move.cause(), "unspecified").toLowerCase(Locale.ROOT))),
                automaticMoves.size(),
                Percentiles.of(automaticMoves.stream()
                        .filter(move -> move.source().stopReason() == Reason.SUSPENDED)
                        .mapToDouble(
                                move -> (move.target().startUs() - move.source().stopUs()) / 1e3)),
                backgroundHoldCount,
                Reporter.divideOrZero(messageCount, (double) (requestCount
                        + moves.stream()
                                .filter(move -> Move.isBackground(move.cause()))
                                .count())),
                run.getTasks().stream().filter(task -> isAwayAtEnd(run, task)).count(),
                run.getRecord().history().stream()
                        .filter(line -> line.event() instanceof Submit submit
                                && submit.atMs() == null
                                && !submit.getPreloadSite().equals(line.answer().host()))
                        .count());
    }

    private static boolean isAwayAtEnd(RunIndex run, TaskTimeline task) {
        Submit submit = task.findSubmit();
        return submit != null
                && task.findExecutionBefore(run.getEndUs())
                        .filter(execution -> run.isRunningAtEnd(execution)
                                && execution.stopUs() >= run.getEndUs()
                                && !execution.site().equals(submit.site()))
                        .isPresent();
    }
}
