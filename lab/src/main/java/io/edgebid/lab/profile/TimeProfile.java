package io.edgebid.lab.profile;

import static java.util.Objects.requireNonNull;

import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.profile.Phase.Completion;
import io.edgebid.lab.report.Percentiles;
import io.edgebid.lab.report.PlacementRequest;
import io.edgebid.lab.usage.RunUsage;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Where the time of a run went.
 *
 * @param winnerRttMs the round trip of each remote placement, as the scenario declares it
 * @param usageTables empty without samples
 */
record TimeProfile(
        Limits limits,
        Percentiles winnerRttMs,
        Map<Phase, PhaseTimes> phases,
        int sampledNodeCount,
        List<UsageTable> usageTables,
        Tail tail) {
    static TimeProfile measure(RunIndex run, RunUsage usage) {
        List<PlacementRequest> requests = PlacementRequest.listRequests(run);
        long startUs = requests.isEmpty() ? 0 : requests.getFirst().line().scheduledUs();
        long lastRequestUs = requests.isEmpty() ? 0 : requests.getLast().line().scheduledUs();
        Map<Phase, List<Completion>> completions = new EnumMap<>(Phase.class);
        Map<Phase, PhaseTimes> phases = new EnumMap<>(Phase.class);
        for (Phase phase : Phase.values()) {
            List<Completion> ofPhase = requests.stream()
                    .flatMap(request -> phase.findCompletion(run, request).stream())
                    .toList();
            completions.put(phase, ofPhase);
            phases.put(phase, PhaseTimes.of(phase, ofPhase, startUs));
        }
        PhaseTimes answered = requireNonNull(phases.get(Phase.ANSWERED));
        PhaseTimes ready = requireNonNull(phases.get(Phase.READY));
        CityUsage city = new CityUsage(usage);
        Limits limits = new Limits(
                PlacementRadius.computeRadiusMs(run, requests, startUs),
                usage.setup().networkRttMs(),
                city.measureSyncMs(answered.getIntervalToNinetyPercent(startUs)),
                (lastRequestUs - startUs) / 1e3,
                Limits.computeLastTransferMs(run.getRecord().city(), requests, startUs));
        return new TimeProfile(
                limits,
                measureWinnerRoundTrips(run, requests),
                phases,
                city.listNodes(new Interval(startUs, run.getEndUs())).size(),
                Stream.of(answered, ready)
                        .map(times -> UsageTable.measure(city, requests, times, startUs))
                        .filter(table -> !table.groups().isEmpty())
                        .toList(),
                new TailAnalyzer(run, city, requests, limits)
                        .analyzeTail(
                                requireNonNull(completions.get(Phase.ANSWERED)),
                                requireNonNull(completions.get(Phase.READY)),
                                ready,
                                startUs));
    }

    PhaseTimes getPhase(Phase phase) {
        return requireNonNull(phases.get(phase));
    }

    /** Lists the phases that any request had. */
    List<PhaseTimes> listPhases() {
        return phases.values().stream()
                .filter(times -> times.participantCount() + times.unfinishedCount() > 0)
                .toList();
    }

    private static Percentiles measureWinnerRoundTrips(RunIndex run, List<PlacementRequest> requests) {
        return Percentiles.of(requests.stream()
                .filter(PlacementRequest::isPlacedRemotely)
                .mapToDouble(request -> run.getRoundTrips()
                        .getMeanMs(
                                request.getSite(),
                                requireNonNull(request.getAnswer().host()),
                                request.line().scheduledUs()))
                .filter(Double::isFinite));
    }
}
