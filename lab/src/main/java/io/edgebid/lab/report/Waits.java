package io.edgebid.lab.report;

import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.scenario.WorkloadEvent.Fault;
import java.util.List;
import java.util.Set;

/** Measures waits as they were, and with a penalty that keeps quick refusals from improving them. */
final class Waits {
    /** The deadline of an answer. */
    private static final double PENALTY_MS = 2_000;

    private static final Set<String> PENALIZED_REASONS =
            Set.of("deadline_exceeded", "overloaded", Answer.UNSENT_REASON);

    private final long firstFaultUs;

    Waits(RunIndex run) {
        firstFaultUs = run.getRecord().history().stream()
                .filter(line -> line.event() instanceof Fault)
                .mapToLong(HistoryLine::scheduledUs)
                .reduce(Interval.NEVER, Math::min);
    }

    static Percentiles measureWaits(List<PlacementRequest> requests) {
        return Percentiles.of(requests.stream()
                .filter(request -> request.getAnswer().answeredUs() != null)
                .mapToDouble(PlacementRequest::getWaitMs));
    }

    Percentiles measurePenalizedWaits(List<PlacementRequest> requests) {
        return Percentiles.of(requests.stream().mapToDouble(this::computePenalizedWaitMs));
    }

    private double computePenalizedWaitMs(PlacementRequest request) {
        Answer answer = request.getAnswer();
        if (answer.answeredUs() == null) {
            return PENALTY_MS;
        }
        boolean penalized = !answer.isDefinite()
                || (answer.isRefused()
                        && answer.answeredUs() < firstFaultUs
                        && answer.reason() != null
                        && PENALIZED_REASONS.contains(answer.reason()));
        return Math.max(request.getWaitMs(), penalized ? PENALTY_MS : 0);
    }
}
