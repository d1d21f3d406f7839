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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Derives the data of {@code report.html} from a run record. */
public final class HtmlReport {
    private static final int MAX_BUCKET_COUNT = 120;
    private static final int MAX_LISTED_VIOLATIONS = 100;

    /** Times in {@code activity} are relative to {@code startUs}. */
    record Run(
            @Nullable String name,
            long startUs,
            int requestCount,
            long faultCount,
            double placedShare,
            Percentiles waitMs,
            Percentiles serviceGapMs,
            Percentiles sourceReleaseMs,
            Percentiles timeToReadyMs,
            Map<Integer, Long> requestsByRoundCount,
            String summary,
            int violationCount,
            List<Violation> violations,
            List<SiteLoad> sites,
            List<Flow> flows,
            Activity activity) {}

    /** {@code peakLoad} is the highest committed fraction of any resource at any time. */
    record SiteLoad(SiteLocation location, long slotCount, double peakLoad) {}

    record Flow(String from, String to, int count) {}

    private HtmlReport() {}

    /** Returns the file that it wrote to {@code directory}. */
    public static Path writeReport(RunRecord record, Report report, Path directory) {
        try {
            return Files.writeString(
                    new RunDirectory(directory).getHtmlReportFile(),
                    ReportPage.renderPage(describeRun(record, report)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Run describeRun(RunRecord record, Report report) {
        RunIndex index = new RunIndex(record);
        List<PlacementRequest> requests = PlacementRequest.listRequests(index);
        long startUs = record.findStartUs().orElse(index.getEndUs());
        return new Run(
                record.city().name(),
                startUs,
                report.requestCount(),
                record.history().stream()
                        .filter(line -> line.event() instanceof WorkloadEvent.Fault)
                        .count(),
                report.placedShare(),
                report.waitMs(),
                report.serviceGapMs().total(),
                report.sourceReleaseMs().total(),
                report.timeToReadyMs().total(),
                report.requestsByRoundCount(),
                report.formatSummary(),
                report.violations().size(),
                report.violations().stream().limit(MAX_LISTED_VIOLATIONS).toList(),
                listSiteLoads(record),
                countFlows(index),
                summarizeRequests(requests, startUs));
    }

    private static Activity summarizeRequests(List<PlacementRequest> requests, long startUs) {
        long endMs = requests.isEmpty() ? 0 : (requests.getLast().line().scheduledUs() - startUs) / 1_000;
        long bucketMs = LongStream.iterate(10, magnitude -> 10 * magnitude)
                .flatMap(magnitude -> LongStream.of(magnitude, 2 * magnitude, 5 * magnitude))
                .filter(candidate -> endMs / candidate < Math.clamp(requests.size() / 4, 10, MAX_BUCKET_COUNT))
                .findFirst()
                .orElseThrow();
        ActivityRecorder recorder = new ActivityRecorder(bucketMs, (int) (endMs / bucketMs) + 1);
        for (PlacementRequest request : requests) {
            HistoryLine.Answer answer = request.getAnswer();
            if (answer.isPlaced() || answer.isRefused()) {
                recorder.recordAnswer(
                        (request.line().scheduledUs() - startUs) / 1_000,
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
