package io.edgebid.lab.report;

import static java.util.Objects.requireNonNull;

import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One timed submission or offload: the unit of every count in the report.
 *
 * @param task null if the history does not describe the task
 */
public record PlacementRequest(HistoryLine line, @Nullable Submit task) {
    static final String SHORTFALL_REASON = "shed_shortfall";

    /** Returns the requests in order of time, with one more for each task that a shed asked for but did not choose. */
    public static List<PlacementRequest> listRequests(RunIndex run) {
        List<HistoryLine> history = run.getRecord().history();
        Map<String, Iterator<Submit>> unrequestedTasksBySite = new HashMap<>();
        List<PlacementRequest> requests = new ArrayList<>();
        for (int index = 0; index < history.size(); index++) {
            HistoryLine line = history.get(index);
            if (line.event() instanceof Submit submit && submit.atMs() != null) {
                requests.add(new PlacementRequest(line, submit));
            } else if (line.event() instanceof Offload offload) {
                requests.add(
                        new PlacementRequest(line, run.getTask(offload.task()).findSubmit()));
            } else if (line.event() instanceof Shed shed) {
                // The central scheduler gets other tasks of the site, so that choosing too few lowers the share.
                var substitutes = unrequestedTasksBySite.computeIfAbsent(
                        shed.site(), site -> streamUnrequestedTasks(run, site).iterator());
                HistoryLine shortfall = createShortfallLine(line, shed);
                for (long count = countChosenTasks(history, index, shed); count < shed.taskCount(); count++) {
                    requests.add(new PlacementRequest(shortfall, substitutes.hasNext() ? substitutes.next() : null));
                }
            }
        }
        requests.sort(Comparator.comparingLong(request -> request.line().scheduledUs()));
        return requests;
    }

    private static long countChosenTasks(List<HistoryLine> history, int shedIndex, Shed shed) {
        long scheduledUs = history.get(shedIndex).scheduledUs();
        return history.subList(shedIndex + 1, history.size()).stream()
                .takeWhile(line -> line.event() instanceof Offload offload
                        && offload.site().equals(shed.site())
                        && line.scheduledUs() == scheduledUs)
                .count();
    }

    private static HistoryLine createShortfallLine(HistoryLine line, Shed shed) {
        Answer answer = line.answer();
        return answer.isDefinite()
                ? HistoryLine.ofRequest(
                        shed,
                        line.scheduledUs(),
                        Answer.of(requireNonNull(answer.answeredUs()), RequestOutcome.REFUSED, SHORTFALL_REASON))
                : line;
    }

    private static Stream<Submit> streamUnrequestedTasks(RunIndex run, String site) {
        return run.getTasks().stream()
                .filter(task -> task.requests().size() == 1)
                .flatMap(task -> Stream.ofNullable(task.findSubmit()))
                .filter(submit -> submit.atMs() == null && submit.site().equals(site));
    }

    public static Set<String> findSheddingSites(List<PlacementRequest> requests) {
        return requests.stream()
                .filter(PlacementRequest::isOffload)
                .map(PlacementRequest::getSite)
                .collect(Collectors.toSet());
    }

    public boolean isOffload() {
        return !(line.event() instanceof Submit);
    }

    public String getSite() {
        return ((Request) line.event()).site();
    }

    public Answer getAnswer() {
        return line.answer();
    }

    /** Requires an answer. */
    public double getWaitMs() {
        return (requireNonNull(getAnswer().answeredUs()) - line.scheduledUs()) / 1e3;
    }

    /** Returns whether it was placed by negotiation instead of by local admission. */
    public boolean isPlacedRemotely() {
        return getAnswer().isPlaced()
                && getAnswer().host() != null
                && !getSite().equals(getAnswer().host());
    }
}
