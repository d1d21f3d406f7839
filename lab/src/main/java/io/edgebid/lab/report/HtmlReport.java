package io.edgebid.lab.report;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Resources;
import io.edgebid.dashboard.view.Activity;
import io.edgebid.dashboard.view.ActivityRecorder;
import io.edgebid.dashboard.view.SiteLocation;
import io.edgebid.dashboard.web.ReportPage;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.WorkloadEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Derives the data of {@code report.html} from a run record. */
public final class HtmlReport {
    private static final int MAX_BUCKET_COUNT = 120;
    /** So that thousands of late answers hide no lost task. */
    private static final int MAX_LISTED_VIOLATIONS_PER_RULE = 10;

    /** Times in milliseconds are relative to {@code startUs}. {@code unansweredCounts} has one for each bucket. */
    record Run(
            @Nullable String name,
            long startUs,
            int requestCount,
            List<FaultMark> faults,
            List<UnansweredRequests> unanswered,
            List<Integer> unansweredCounts,
            Percentiles waitMs,
            Percentiles serviceGapMs,
            Percentiles sourceReleaseMs,
            Percentiles timeToReadyMs,
            Map<Integer, Long> requestsByRoundCount,
            Map<String, Long> movesByCause,
            Map<String, Long> candidatesByReason,
            String summary,
            int violationCount,
            List<Violation> violations,
            List<SiteLoad> sites,
            List<SiteSummary> siteSummaries,
            List<Flow> flows,
            Activity activity) {}

    /** {@code peakLoad} is the highest committed fraction of any resource at any time. */
    record SiteLoad(SiteLocation location, long slotCount, double peakLoad) {}

    record FaultMark(
            long timeMs, WorkloadEvent event, @Nullable List<Integer> machines) {}

    /** {@code excused} means that the site had no quorum, the only exception to the answer deadline. */
    record UnansweredRequests(String site, boolean excused, int count, long firstMs, long lastMs) {}

    /** Moves, and submissions that were placed away from their origin. */
    record Flow(String from, String to, int count) {}

    private HtmlReport() {}

    /** Returns the file that it wrote to {@code directory}. */
    public static Path writeReport(RunIndex run, Report report, Path directory) {
        try {
            return Files.writeString(
                    new RunDirectory(directory).getHtmlReportFile(), ReportPage.renderPage(describeRun(run, report)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Run describeRun(RunIndex index, Report report) {
        RunRecord record = index.getRecord();
        List<PlacementRequest> requests = PlacementRequest.listRequests(index);
        long startUs = HistoryLine.findTimeOriginUs(record.history()).orElse(index.getEndUs());
        List<FaultMark> faults = listFaults(record, startUs);
        long firstEventMs = (record.findStartUs().orElse(startUs) - startUs) / 1_000;
        Activity activity = summarizeRequests(
                requests,
                startUs,
                firstEventMs,
                faults.isEmpty() ? 0 : faults.getLast().timeMs());
        List<PlacementRequest> unanswered = requests.stream()
                .filter(request -> !request.getAnswer().isDefinite())
                .toList();
        return new Run(
                record.city().name(),
                startUs,
                report.requestCount(),
                faults,
                groupUnanswered(unanswered, report, startUs),
                countByBucket(unanswered, activity, startUs),
                report.waitMs(),
                report.serviceGapMs().total(),
                report.sourceReleaseMs().total(),
                report.timeToReadyMs().total(),
                report.requestsByRoundCount(),
                report.moves().countByCause(),
                report.refusalGroups().stream()
                        .flatMap(group -> group.candidatesByReason().entrySet().stream())
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new)),
                report.formatSummary(),
                report.violations().size(),
                report.violations().stream()
                        .collect(Collectors.groupingBy(Violation::rule, TreeMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .flatMap(ofRule -> ofRule.stream().limit(MAX_LISTED_VIOLATIONS_PER_RULE))
                        .toList(),
                listSiteLoads(record),
                report.sites(),
                countFlows(index),
                activity);
    }

    private static List<FaultMark> listFaults(RunRecord record, long startUs) {
        return record.history().stream()
                .filter(line -> line.event() instanceof WorkloadEvent.Fault)
                .map(line -> new FaultMark(
                        (requireNonNullElse(line.appliedFault().appliedUs(), line.scheduledUs()) - startUs) / 1_000,
                        line.event(),
                        line.appliedFault().machines()))
                .sorted(Comparator.comparingLong(FaultMark::timeMs))
                .toList();
    }

    private static List<UnansweredRequests> groupUnanswered(
            List<PlacementRequest> unanswered, Report report, long startUs) {
        record RequestKey(String site, long scheduledUs) {}
        record GroupKey(String site, boolean excused) {}
        Set<RequestKey> violatingRequests = report.violations().stream()
                .filter(violation -> violation.rule() == Rule.ANSWER_DEADLINE)
                .map(violation -> new RequestKey(violation.site(), violation.timeUs()))
                .collect(Collectors.toSet());
        Map<GroupKey, List<Long>> timesMsByGroup = new LinkedHashMap<>();
        for (PlacementRequest request : unanswered) {
            boolean excused = !violatingRequests.contains(
                    new RequestKey(request.getSite(), request.line().scheduledUs()));
            timesMsByGroup
                    .computeIfAbsent(new GroupKey(request.getSite(), excused), _ -> new ArrayList<>())
                    .add(getTimeMs(request, startUs));
        }
        List<UnansweredRequests> groups = new ArrayList<>();
        timesMsByGroup.forEach((key, timesMs) -> groups.add(new UnansweredRequests(
                key.site(), key.excused(), timesMs.size(), timesMs.getFirst(), timesMs.getLast())));
        return groups;
    }

    private static List<Integer> countByBucket(List<PlacementRequest> requests, Activity activity, long startUs) {
        int[] counts = new int[activity.buckets().size()];
        requests.forEach(
                request -> counts[(int) ((getTimeMs(request, startUs) - activity.startMs()) / activity.bucketMs())]++);
        return Arrays.stream(counts).boxed().toList();
    }

    private static long getTimeMs(PlacementRequest request, long startUs) {
        return (request.line().scheduledUs() - startUs) / 1_000;
    }

    private static Activity summarizeRequests(
            List<PlacementRequest> requests, long startUs, long firstEventMs, long lastFaultMs) {
        long endMs = Math.max(lastFaultMs, requests.isEmpty() ? firstEventMs : getTimeMs(requests.getLast(), startUs));
        long bucketMs = LongStream.iterate(10, magnitude -> 10 * magnitude)
                .flatMap(magnitude -> LongStream.of(magnitude, 2 * magnitude, 5 * magnitude))
                .filter(candidate -> endMs / candidate - firstEventMs / candidate
                        < Math.clamp(requests.size() / 4, 10, MAX_BUCKET_COUNT))
                .findFirst()
                .orElseThrow();
        ActivityRecorder recorder =
                new ActivityRecorder(bucketMs, (int) (endMs / bucketMs - firstEventMs / bucketMs) + 1);
        for (PlacementRequest request : requests) {
            HistoryLine.Answer answer = request.getAnswer();
            if (answer.isPlaced() || answer.isRefused()) {
                recorder.recordAnswer(
                        getTimeMs(request, startUs),
                        request.getWaitMs(),
                        answer.isPlaced() ? null : requireNonNullElse(answer.reason(), "unspecified"));
            }
        }
        return recorder.summarizeActivity(endMs);
    }

    /** Reads the executions, so that automatic moves and recoveries count too. */
    private static List<Flow> countFlows(RunIndex index) {
        Map<List<String>, Integer> countsByRoute = new LinkedHashMap<>();
        for (TaskTimeline task : index.getTasks()) {
            WorkloadEvent.Submit submit = task.findSubmit();
            String previousSite = submit == null ? null : submit.site();
            for (Execution execution : task.executions()) {
                if (previousSite != null && !previousSite.equals(execution.site())) {
                    countsByRoute.merge(List.of(previousSite, execution.site()), 1, Integer::sum);
                }
                previousSite = execution.site();
            }
        }
        return countsByRoute.entrySet().stream()
                .map(entry -> new Flow(entry.getKey().getFirst(), entry.getKey().getLast(), entry.getValue()))
                .toList();
    }

    private static List<SiteLoad> listSiteLoads(RunRecord record) {
        Directory directory = record.city().toDirectory(City.PROCESS_PER_MACHINE);
        return record.city().sites().stream()
                .map(site -> {
                    Resources capacity = directory.getSite(site.id()).sumCapacity();
                    return new SiteLoad(
                            new SiteLocation(site.id(), site.district(), site.latitude(), site.longitude()),
                            capacity.acceleratorSlots(),
                            computePeakLoad(record.ledgers().getOrDefault(site.id(), List.of()), capacity));
                })
                .toList();
    }

    private static double computePeakLoad(List<LedgerLine> ledger, Resources capacity) {
        Map<String, Resources> commitmentsById = new HashMap<>();
        Resources committed = Resources.ZERO;
        double peakLoad = 0;
        for (LedgerLine line : ledger) {
            Resources amount = line.event() == CapacityChange.Kind.COMMIT
                    ? new Resources(line.acceleratorSlots(), line.memoryMib(), line.uplinkMbps())
                    : Resources.ZERO;
            committed = committed
                    .plus(amount)
                    .minus(requireNonNullElse(commitmentsById.put(line.id(), amount), Resources.ZERO));
            peakLoad = Math.max(peakLoad, committed.getDominantShare(capacity));
        }
        return peakLoad;
    }
}
