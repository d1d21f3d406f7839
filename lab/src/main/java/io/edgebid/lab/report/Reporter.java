package io.edgebid.lab.report;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.Move;
import io.edgebid.lab.check.Reservation;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.MessageCountLine;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.usage.RunUsage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks a run record and computes its report. */
public final class Reporter {
    private final RunIndex run;
    private final RunUsage usage;
    private final List<PlacementRequest> requests;
    /** From the first timed event to the end of the run. */
    private final Interval measuredInterval;

    private Reporter(RunIndex run, RunUsage usage) {
        this.run = run;
        this.usage = usage;
        requests = PlacementRequest.listRequests(run);
        long startUs = run.getRecord().findStartUs().orElse(run.getEndUs() - Scenario.SETTLING_TIME_US);
        measuredInterval = new Interval(startUs - run.getClockErrorUs(), run.getEndUs());
    }

    /** Leaves out the violations that {@code violationFilter} rejects. */
    public static Report createReport(RunIndex run, RunUsage usage, Predicate<Violation> violationFilter) {
        return new Reporter(run, usage).assembleReport(violationFilter);
    }

    public static Report createReport(RunRecord record) {
        return createReport(new RunIndex(record), RunUsage.NONE, _ -> true);
    }

    private Report assembleReport(Predicate<Violation> violationFilter) {
        RunRecord record = run.getRecord();
        int placedCount = (int) streamAnswers().filter(Answer::isPlaced).count();
        int refusedCount = (int) streamAnswers().filter(Answer::isRefused).count();
        List<PlacementRequest> remotePlacements =
                requests.stream().filter(PlacementRequest::isPlacedRemotely).toList();
        double durationS = (measuredInterval.endUs() - measuredInterval.startUs()) / 1e6;
        var backgroundCounts =
                sumMessagesBySite(MessageCountLine::backgroundCount).summaryStatistics();
        List<Reservation> holds = run.getTasks().stream()
                .flatMap(task -> task.reservations().stream())
                .filter(reservation -> reservation.isHold() && measuredInterval.contains(reservation.getStartUs()))
                .toList();
        long holdCount = holds.stream()
                .filter(hold -> !Move.isBackground(hold.line().cause()))
                .count();
        long messageCount =
                sumMessagesBySite(MessageCountLine::negotiationCount).sum();
        PlacementQuality quality = PlacementQuality.measureQuality(run, requests);
        List<Downtime> downtimes = Downtime.listDowntimes(run);
        ServiceTimes serviceTimes = new ServiceTimes(run, requests, measuredInterval.startUs());
        Waits waits = new Waits(run);
        return new Report(
                requests.size(),
                placedCount,
                refusedCount,
                requests.size() - placedCount - refusedCount,
                (int) streamAnswers()
                        .filter(answer -> Answer.UNSENT_REASON.equals(answer.reason()))
                        .count(),
                quality.getPlacedShare(),
                Waits.measureWaits(requests),
                waits.measurePenalizedWaits(requests),
                Percentiles.of(remotePlacements.stream()
                        .mapToDouble(this::computeExcessWaitMs)
                        .filter(Double::isFinite)),
                Percentiles.of(requests.stream()
                        .flatMap(request -> findInterruptionMs(request.line()).stream())
                        .mapToDouble(Double::doubleValue)),
                serviceTimes.getServiceGapMs(),
                serviceTimes.getServiceGapMsByStateSize(),
                serviceTimes.measureStateCost(usage),
                serviceTimes.getSourceReleaseMs(),
                serviceTimes.getTimeToReadyMs(),
                LostService.measure(run, measuredInterval),
                serviceTimes.getForcedCutoverCount(),
                serviceTimes.getWarmShare(),
                measureCityRoundTrips(),
                divideOrZero(messageCount, requests.size()),
                divideOrZero(
                        backgroundCounts.getSum(),
                        durationS * record.city().sites().size()),
                divideOrZero(Math.max(0, backgroundCounts.getMax()), durationS),
                divideOrZero(holdCount, placedCount),
                divideOrZero(holdCount, remotePlacements.size()),
                countValues(streamAnswers()
                        .filter(Answer::isRefused)
                        .map(answer -> requireNonNullElse(answer.reason(), "unspecified"))),
                RefusalGroup.groupRefusals(requests),
                SiteSummary.summarizeSites(run, requests, waits),
                countValues(streamAnswers()
                        .filter(Answer::isDefinite)
                        .flatMap(answer -> Stream.ofNullable(answer.roundCount()))),
                quality,
                MoveSummary.summarizeMoves(run, requests.size(), messageCount, holds.size() - holdCount),
                Recovery.of(downtimes),
                InherentLimits.countCases(run, requests, downtimes),
                record.metadata().processCount(),
                run.getClockErrorUs(),
                usage.setup().jvmOptions(),
                Checker.findViolations(run).stream().filter(violationFilter).toList());
    }

    private Stream<Answer> streamAnswers() {
        return requests.stream().map(PlacementRequest::getAnswer);
    }

    private double computeExcessWaitMs(PlacementRequest request) {
        String host = requireNonNull(request.getAnswer().host());
        return request.getWaitMs()
                - 2
                        * run.getRoundTrips()
                                .getMeanMs(
                                        request.getSite(), host, request.line().scheduledUs());
    }

    private Optional<Double> findInterruptionMs(HistoryLine line) {
        if (!(line.event() instanceof Offload offload && line.answer().isPlaced())) {
            return Optional.empty();
        }
        TaskTimeline task = run.getTask(offload.task());
        return task.findExecutionAtHost(line, run.getClockErrorUs())
                .flatMap(target -> task.findExecutionBefore(target.startUs())
                        .filter(source -> source.stopReason() == Reason.SUSPENDED)
                        .map(source -> (target.startUs() - source.stopUs()) / 1e3));
    }

    private Percentiles measureCityRoundTrips() {
        List<CitySite> sites = run.getRecord().city().sites();
        return Percentiles.of(IntStream.range(0, sites.size())
                .boxed()
                .flatMapToDouble(index -> sites.subList(0, index).stream()
                        .mapToDouble(other ->
                                run.getRoundTrips().getMeanMs(sites.get(index).id(), other.id(), Long.MIN_VALUE)))
                .filter(Double::isFinite));
    }

    private LongStream sumMessagesBySite(ToLongFunction<MessageCountLine> getCount) {
        return run.getRecord().messageCounts().values().stream()
                .mapToLong(lines -> lines.stream()
                        .filter(line -> measuredInterval.contains(line.timeUs()))
                        .mapToLong(getCount)
                        .sum());
    }

    public static <T> Map<T, Long> countValues(Stream<T> values) {
        return values.collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
    }

    static double divideOrZero(long dividend, double divisor) {
        return divisor == 0 ? 0 : dividend / divisor;
    }
}
