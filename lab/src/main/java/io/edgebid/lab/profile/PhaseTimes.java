package io.edgebid.lab.profile;

import io.edgebid.lab.check.Interval;
import io.edgebid.lab.profile.Phase.Completion;
import io.edgebid.lab.report.Percentiles;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * When one phase ended. A participant has finished it with its last request.
 *
 * @param requestMs since each request was due
 * @param unfinishedCount the requests that had not finished it by the run's end, and are left out of the times
 * @param halfMs when half of the participants had finished, since the first request was due
 */
record PhaseTimes(
        Phase phase,
        Percentiles requestMs,
        int unfinishedCount,
        int participantCount,
        double halfMs,
        double ninetyPercentMs,
        double lastMs,
        String lastParticipant) {
    static PhaseTimes of(Phase phase, List<Completion> completions, long startUs) {
        List<Completion> finished = completions.stream()
                .filter(completion -> completion.timeUs() != Interval.NEVER)
                .sorted(Comparator.comparingLong(Completion::timeUs))
                .toList();
        double[] endsMs = finished.stream()
                .collect(Collectors.toMap(Completion::participant, Completion::timeUs, Math::max))
                .values()
                .stream()
                .mapToDouble(timeUs -> (timeUs - startUs) / 1e3)
                .sorted()
                .toArray();
        return new PhaseTimes(
                phase,
                Percentiles.of(finished.stream().mapToDouble(Completion::getDurationMs)),
                completions.size() - finished.size(),
                endsMs.length,
                Percentiles.selectRank(endsMs, 50),
                Percentiles.selectRank(endsMs, 90),
                Percentiles.selectRank(endsMs, 100),
                finished.isEmpty() ? "" : finished.getLast().participant());
    }

    Interval getIntervalToNinetyPercent(long startUs) {
        return new Interval(startUs, startUs + Math.round(ninetyPercentMs * 1e3));
    }
}
