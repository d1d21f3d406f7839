package io.edgebid.lab.report;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.HistoryLine.Answer;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The requests of one origin, and those of other origins that it won.
 *
 * @param candidatesByReason why the sites in its refusals could not take the tasks
 * @param wonWaitMs the waits of the requests that it won
 */
public record SiteSummary(
        String site,
        int requestCount,
        long placedCount,
        long refusedCount,
        long unknownCount,
        Percentiles waitMs,
        Percentiles penalizedWaitMs,
        Map<String, Long> refusalsByReason,
        Map<String, Long> candidatesByReason,
        Percentiles wonWaitMs) {
    /** Returns every site of the city, from the highest p99 of the penalized wait. */
    static List<SiteSummary> summarizeSites(RunIndex run, List<PlacementRequest> requests, Waits waits) {
        Map<String, List<PlacementRequest>> requestsByOrigin =
                requests.stream().collect(Collectors.groupingBy(PlacementRequest::getSite));
        Map<String, List<PlacementRequest>> requestsByWinner = requests.stream()
                .filter(PlacementRequest::isPlacedRemotely)
                .collect(Collectors.groupingBy(request -> request.getAnswer().host()));
        return run.getRecord().city().sites().stream()
                .map(site -> summarizeSite(
                        site.id(),
                        requestsByOrigin.getOrDefault(site.id(), List.of()),
                        requestsByWinner.getOrDefault(site.id(), List.of()),
                        waits))
                .sorted(Comparator.<SiteSummary>comparingDouble(
                                site -> site.penalizedWaitMs().p99())
                        .thenComparingDouble(site -> site.wonWaitMs().p99())
                        .reversed())
                .toList();
    }

    private static SiteSummary summarizeSite(
            String site, List<PlacementRequest> own, List<PlacementRequest> won, Waits waits) {
        List<Answer> answers = own.stream().map(PlacementRequest::getAnswer).toList();
        List<Answer> refusals = answers.stream().filter(Answer::isRefused).toList();
        long placedCount = answers.stream().filter(Answer::isPlaced).count();
        return new SiteSummary(
                site,
                own.size(),
                placedCount,
                refusals.size(),
                own.size() - placedCount - refusals.size(),
                Waits.measureWaits(own),
                waits.measurePenalizedWaits(own),
                Reporter.countValues(
                        refusals.stream().map(answer -> requireNonNullElse(answer.reason(), "unspecified"))),
                Reporter.countValues(refusals.stream()
                        .flatMap(answer -> Stream.ofNullable(answer.candidates()))
                        .flatMap(List::stream)
                        .map(PlacementAnswer.Candidate::reason)),
                Waits.measureWaits(won));
    }

    String formatOrigin() {
        return String.format(
                Locale.ROOT,
                "%s: p99 %.0f ms of %d requests; refusals: %s",
                site,
                penalizedWaitMs.p99(),
                requestCount,
                CountFormatter.formatCounts(refusalsByReason));
    }
}
