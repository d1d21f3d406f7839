package io.edgebid.lab.replay;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.Problem;
import io.edgebid.api.ShedAnswer;
import io.edgebid.api.TaskStatus;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RequestOutcome;

/** What the client returned for a request of the workload. */
public sealed interface SiteReply {
    record Placement(PlacementAnswer answer) implements SiteReply {}

    record Shed(ShedAnswer answer) implements SiteReply {}

    record Cancellation(TaskStatus status) implements SiteReply {}

    record Acknowledgement() implements SiteReply {}

    /** An error, or a timeout with an unknown outcome. */
    record Failure(Problem problem) implements SiteReply {}

    default HistoryLine.Answer toHistoryAnswer(long answeredUs) {
        return switch (this) {
            case Placement(PlacementAnswer answer) -> HistoryLine.Answer.of(answeredUs, answer);
            case Shed _, Acknowledgement _ -> HistoryLine.Answer.of(answeredUs, RequestOutcome.OK, null);
            case Cancellation(TaskStatus status) -> {
                RequestOutcome outcome = switch (status.state()) {
                    case COMPLETED -> RequestOutcome.COMPLETED;
                    case CANCELLED -> RequestOutcome.CANCELLED;
                    case CANCELLING -> RequestOutcome.CANCELLING;
                    // No cancel may answer with these, and the checker reports an unknown outcome.
                    case PENDING, RUNNING, UNRECOGNIZED -> RequestOutcome.UNKNOWN;
                };
                yield new HistoryLine.Answer(
                        answeredUs, outcome, status.site(), null, null, null, null, null, null, null, null);
            }
            case Failure(Problem problem) -> {
                // Only a client error is certain to have changed nothing.
                RequestOutcome outcome = problem.status() < 500 ? RequestOutcome.REFUSED : RequestOutcome.UNKNOWN;
                yield HistoryLine.Answer.of(
                        answeredUs,
                        outcome,
                        HistoryLine.Answer.isUnsent(problem.detail())
                                ? HistoryLine.Answer.UNSENT_REASON
                                : problem.type());
            }
        };
    }
}
