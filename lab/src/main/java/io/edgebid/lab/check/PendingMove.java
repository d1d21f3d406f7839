package io.edgebid.lab.check;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.MoveRequest;
import io.edgebid.lab.scenario.WorkloadEvent.Recall;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import java.util.List;
import java.util.stream.Stream;

/** An offload or a recall that was answered with {@code started: false}. Its origin owes the move until it has started. */
record PendingMove(TaskTimeline task, HistoryLine request, long clockErrorUs) {
    static List<PendingMove> listMoves(TaskTimeline task, long clockErrorUs) {
        return task.requests().stream()
                .filter(line -> line.event() instanceof MoveRequest
                        && line.answer().isPlaced()
                        && Boolean.FALSE.equals(line.answer().started()))
                .map(line -> new PendingMove(task, line, clockErrorUs))
                .toList();
    }

    /** Returns whether a start at {@code site} would complete the move. */
    boolean isDestination(String site) {
        return request.event() instanceof Recall recall
                ? site.equals(recall.site())
                : site.equals(request.answer().host())
                        || task.findExecutionBefore(request.scheduledUs())
                                .filter(source -> source.site().equals(site))
                                .isEmpty();
    }

    boolean isComplete() {
        return streamCompletions().findAny().isPresent();
    }

    /**
     * Returns whether the origin may still owe the move during {@code execution}. It can miss a start that ends in a fault,
     * and an execution that starts and stops while its site is cut off.
     */
    boolean mayBePendingDuring(Execution execution, FaultTimeline faults) {
        return !isDestination(execution.site())
                && streamCompletions()
                        .noneMatch(completion -> completion.startUs() < execution.startUs()
                                && completion.stopReason() == Reason.SUSPENDED
                                && !isCutOff(completion, faults));
    }

    private boolean isCutOff(Execution execution, FaultTimeline faults) {
        List<Outage> cuts = faults.listDisconnections(((Request) request.event()).site(), execution.site());
        return Stream.of(execution.startUs(), execution.endUs())
                .allMatch(timeUs -> cuts.stream().anyMatch(cut -> cut.overlaps(new Interval(timeUs, timeUs))));
    }

    private Stream<Execution> streamCompletions() {
        return task.executions().stream()
                .filter(execution ->
                        execution.startUs() + clockErrorUs >= request.scheduledUs() && isDestination(execution.site()));
    }

    /** Returns whether a later request of the client, sent by {@code dueUs}, may have replaced the move. */
    boolean mayBeReplaced(RunIndex run, long dueUs) {
        return Stream.concat(
                        task.requests().stream().filter(other -> other.event() instanceof MoveRequest),
                        run.getRecord().history().stream().filter(this::mayHaveShedTask))
                .anyMatch(other -> !other.equals(request)
                        && !other.answer().isRefused()
                        && other.scheduledUs() <= dueUs
                        && requireNonNullElse(other.answer().answeredUs(), Interval.NEVER) > request.scheduledUs());
    }

    /** The history does not say which of its own tasks a site chose for a shed with an unknown outcome. */
    private boolean mayHaveShedTask(HistoryLine line) {
        return line.event() instanceof Shed shed
                && !line.answer().isDefinite()
                && shed.site().equals(((Request) request.event()).site())
                && task.reservations().stream()
                        .anyMatch(commitment -> commitment.site().equals(shed.site())
                                && !commitment.isHold()
                                && !commitment.isForwarding()
                                && commitment.getEndUs() + clockErrorUs
                                        >= Math.max(line.scheduledUs(), request.scheduledUs()));
    }

    /** Returns whether a winner has committed the capacity, and the cutover is not overdue at the end of the run. */
    boolean isInProgress(RunIndex run) {
        CutoverDeadlines deadlines = new CutoverDeadlines(run);
        return task.reservations().stream()
                .anyMatch(
                        commitment -> isDestination(commitment.site()) && deadlines.isPreparingAtEnd(task, commitment));
    }
}
