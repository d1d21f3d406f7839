package io.edgebid.lab.replay;

import static java.util.Objects.requireNonNull;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.core.model.Directory;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.HistoryLine.AppliedFault;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.Fault;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Replays a scenario once: the preload, then each timed event when it is due, whatever became of earlier ones. */
public final class ScenarioReplay {
    /** Keeps the set-up of the timed phase out of the first request's wait. */
    private static final long START_DELAY_US = 100_000;

    private final Scenario scenario;
    private final ReplayTiming timing;
    private final ReplayTarget target;
    private final FaultInjector faultInjector;
    private final List<HistoryLine> preloadLines = new ArrayList<>();
    /** The lines of each timed event that has been dispatched. */
    private final List<List<HistoryLine>> linesByEvent = new ArrayList<>();
    /** Distinguishes this replay's keys from those of earlier replays on the same city. */
    private final String keyPrefix;

    private long keyCount;
    private long startUs;

    /** {@code directory} assigns the scenario's machines to the target's processes. */
    public ScenarioReplay(Scenario scenario, ReplayTiming timing, Directory directory, ReplayTarget target) {
        this.scenario = scenario;
        this.timing = timing;
        this.target = target;
        this.faultInjector = new FaultInjector(target, scenario.city(), directory);
        this.keyPrefix = Long.toHexString(target.getTimeUs()) + "-";
    }

    /**
     * Calls {@code onFinished} with the history, {@link Scenario#SETTLING_TIME_US} after the last event, or later
     * when the tasks are ready. If a site keeps rejecting its preload, a callback given to the target throws {@link IllegalStateException}.
     */
    public void start(Consumer<List<HistoryLine>> onFinished) {
        Runnable startTimedEvents = () -> {
            startUs = target.getTimeUs() + START_DELAY_US;
            dispatchDueEvents(onFinished);
        };
        Consumer<Collection<HistoryLine>> onPreloaded = lines -> {
            preloadLines.addAll(lines);
            target.saveDisks(
                    faultInjector.listStaleCandidates(scenario.timedEvents()),
                    () -> waitUntilIdleEnds(() -> target.prepareTimedEvents(startTimedEvents)));
        };
        new Preloader(target, scenario, timing.getPreloadUs(), this::createKey, onPreloaded).start();
    }

    private void waitUntilIdleEnds(Runnable onEnded) {
        if (timing.getIdleUs() == 0) {
            onEnded.run();
        } else {
            target.scheduleAt(target.getTimeUs() + timing.getIdleUs(), onEnded);
        }
    }

    private void waitUntilReady(Runnable onReady) {
        new ReadinessWait(target, timing.getReadyTimeoutUs(), onReady)
                .start(listHistory().stream()
                        .flatMap(line ->
                                line.event() instanceof Request request ? Stream.of(request.site()) : Stream.empty())
                        .distinct()
                        .toList());
    }

    private void dispatchDueEvents(Consumer<List<HistoryLine>> onFinished) {
        List<WorkloadEvent> events = scenario.timedEvents();
        long scheduledUs = startUs;
        while (linesByEvent.size() < events.size()) {
            WorkloadEvent event = events.get(linesByEvent.size());
            scheduledUs = startUs + Math.round(requireNonNull(event.atMs()) * 1000);
            if (scheduledUs > target.getTimeUs()) {
                target.scheduleAt(scheduledUs, () -> dispatchDueEvents(onFinished));
                return;
            }
            switch (event) {
                case Request request -> dispatchRequest(request, scheduledUs);
                case Fault fault -> dispatchFault(fault, scheduledUs);
            }
        }
        target.scheduleAt(
                scheduledUs + Scenario.SETTLING_TIME_US, () -> waitUntilReady(() -> onFinished.accept(listHistory())));
    }

    /** Returns the lines so far, in the scenario's order. */
    public List<HistoryLine> listHistory() {
        return Stream.concat(preloadLines.stream(), linesByEvent.stream().flatMap(List::stream))
                .toList();
    }

    private void dispatchFault(Fault fault, long scheduledUs) {
        int index = linesByEvent.size();
        linesByEvent.add(List.of(HistoryLine.ofFault(fault, scheduledUs, AppliedFault.NONE)));
        faultInjector.injectFault(
                fault, applied -> linesByEvent.set(index, List.of(HistoryLine.ofFault(fault, scheduledUs, applied))));
    }

    private void dispatchRequest(Request request, long scheduledUs) {
        int index = linesByEvent.size();
        linesByEvent.add(List.of(HistoryLine.ofRequest(request, scheduledUs, Answer.NONE)));
        target.sendRequest(
                request,
                createKey(),
                (reply, answeredUs) -> linesByEvent.set(index, createLines(request, scheduledUs, reply, answeredUs)));
        target.recordSendLag(target.getTimeUs() - scheduledUs);
    }

    private List<HistoryLine> createLines(Request request, long scheduledUs, SiteReply reply, long answeredUs) {
        List<HistoryLine> lines = new ArrayList<>(1);
        lines.add(HistoryLine.ofRequest(request, scheduledUs, reply.toHistoryAnswer(answeredUs)));
        if (reply instanceof SiteReply.Shed shed) {
            for (PlacementAnswer result : shed.answer().results()) {
                Request offload =
                        new WorkloadEvent.Offload(requireNonNull(request.atMs()), result.id(), request.site());
                lines.add(HistoryLine.ofRequest(offload, scheduledUs, Answer.of(answeredUs, result)));
            }
        }
        return lines;
    }

    private String createKey() {
        return keyPrefix + keyCount++;
    }
}
