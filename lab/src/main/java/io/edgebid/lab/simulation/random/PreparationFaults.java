package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;
import static java.util.Objects.requireNonNull;

import io.edgebid.core.health.Uptime;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.lab.check.CutoverDeadlines;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.simulation.RequestSender;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Makes some preparations fail or stall, and gives some requests a cutover deadline that comes before their winner is prepared. */
final class PreparationFaults {
    /** More would delay a pending move past the end of the run. */
    private static final int MAX_FAILURE_COUNT_PER_TASK = 3;

    /** Above the load time of every model of a {@link RandomScenario}, so that a fault can come at any step. */
    private static final double MAX_DELAY_MILLIS = 3000;

    private final SimulatedCity city;
    private final RandomGenerator random;
    private final Map<String, List<Long>> failureTimesUsByTaskId = new HashMap<>();

    PreparationFaults(SimulatedCity city, RandomGenerator random) {
        this.city = city;
        this.random = random;
    }

    /** In a quarter of the runs, half of the preparations that begin in the next {@code durationNanos} fail. */
    void start(long durationNanos) {
        if (random.nextInt(4) == 0) {
            long endNanos = city.getEvents().getNowNanos() + durationNanos;
            city.listNodes()
                    .forEach(node -> node.getProcessModel()
                            .setPreparationFailures(assignment -> drawFailureDelay(assignment, endNanos)));
        }
    }

    /** No preparation ends in the next {@code durationNanos}, so that only its deadline can cause a cutover. */
    void stallPreparations(long durationNanos) {
        long endNanos = city.getEvents().getNowNanos() + durationNanos;
        city.listNodes()
                .forEach(node -> node.getProcessModel()
                        .setPreparationStalls(() -> endNanos - city.getEvents().getNowNanos()));
    }

    /** Returns a sender that shortens the deadline of a third of the moves. */
    RequestSender wrapSender(RequestSender sender) {
        return (site, request, onReply) -> sender.sendRequest(site, drawDeadline(request), onReply);
    }

    /** Returns how much longer the run must last until no machine has a penalty for a failed preparation. */
    long computeExtensionNanos() {
        return failureTimesUsByTaskId.isEmpty() ? 0 : Timing.fromMillis(Uptime.STABLE_DURATION_MS);
    }

    /** A preparation that fails between an offload and its deadline can postpone the cutover. */
    boolean explains(Violation violation, RunRecord record) {
        return violation.rule() == Rule.SOURCE_RELEASE_LATE
                && listFailureTimesUs(requireNonNull(violation.task())).stream()
                        .anyMatch(failureUs -> failureUs <= violation.timeUs()
                                && violation.timeUs()
                                        <= new CutoverDeadlines(new RunIndex(record))
                                                .computeReleaseDeadlineUs(failureUs));
    }

    private List<Long> listFailureTimesUs(String taskId) {
        return failureTimesUsByTaskId.getOrDefault(taskId, List.of());
    }

    private long drawFailureDelay(Assignment assignment, long endNanos) {
        String taskId = assignment.getSpec().getId();
        if (city.getEvents().getNowNanos() >= endNanos
                || listFailureTimesUs(taskId).size() == MAX_FAILURE_COUNT_PER_TASK
                || random.nextBoolean()) {
            return Fault.NEVER;
        }
        long delayNanos = drawDelayNanos();
        failureTimesUsByTaskId
                .computeIfAbsent(taskId, _ -> new ArrayList<>())
                .add(Timing.toMicros(city.getEvents().getNowNanos() + delayNanos));
        return delayNanos;
    }

    private ClientRequest drawDeadline(ClientRequest request) {
        boolean move = request.hasOffloadTaskId() || request.hasRecallTaskId() || request.hasShedTaskCount();
        return move && random.nextInt(3) == 0
                ? request.toBuilder().setMaxPreparationNanos(drawDelayNanos()).build()
                : request;
    }

    private long drawDelayNanos() {
        return Timing.fromMillis(drawLogUniform(random, 0.1, MAX_DELAY_MILLIS));
    }
}
