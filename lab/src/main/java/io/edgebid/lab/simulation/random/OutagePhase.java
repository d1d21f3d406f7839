package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.MessageTrace.formatMessage;
import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.simulation.SimulatedCity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Continues a run that has passed with outages of cameras, and requires that the city then works as before. */
final class OutagePhase {
    /** The longest backoff, a move and a model's load time. */
    private static final long RECOVERY_TIMEOUT_NANOS = Timing.fromMillis(60_000);
    /** A task that was submitted during an outage can start a quarantine, and one that had just returned doubles its penalty. */
    private static final long PENALTY_TIMEOUT_NANOS = Timing.fromMillis(250_000);

    /** By then a task that works again has reported its failures. */
    private static final long REPORT_DELAY_NANOS = Timing.fromMillis(10_000);

    /** Another task may take the slot that a listing showed as free. */
    private static final Set<DeclineReason> SHORTAGES = Set.of(
            DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS,
            DeclineReason.DECLINE_REASON_MEMORY,
            DeclineReason.DECLINE_REASON_HELD);

    private final SimulatedCity city;
    private final SiteReader reader;
    private final RandomGenerator random;
    private final Coverage coverage;
    private int taskCount;

    OutagePhase(SimulatedCity city, RandomGenerator random, Coverage coverage) {
        this.city = city;
        this.reader = new SiteReader(city);
        this.random = random;
        this.coverage = coverage;
    }

    /** Returns the failures of the first step that has any. */
    List<String> findFailures(FaultSchedule faults, SettlingCheck settling, List<HistoryLine> earlierHistory) {
        if (random.nextBoolean()) {
            faults.start(Timing.fromMillis(5000));
        }
        long faultEndNanos = city.getEvents().getNowNanos() + Timing.fromMillis(15_000);
        int outageCount = random.nextInt(1, 4);
        for (int index = 0; index < outageCount; index++) {
            city.getEvents().advanceTime(Timing.fromMillis(random.nextInt(15_000)));
            runOutage();
        }
        city.getEvents()
                .advanceTime(Math.max(0, faultEndNanos - city.getEvents().getNowNanos()));
        List<HistoryLine> history = new ArrayList<>(earlierHistory);
        return SiteReader.findFirstFailures(List.of(
                () -> reader.waitUntilEmpty(this::listFailingTasks, RECOVERY_TIMEOUT_NANOS),
                this::recallTasks,
                () -> {
                    city.getEvents().advanceTime(REPORT_DELAY_NANOS);
                    return outageCount == 1 ? reader.listQuarantines() : List.of();
                },
                this::fillFreeSlots,
                () -> {
                    history.add(drainSite(drawElement(random, reader.listSiteIds())));
                    return reader.waitUntilEmpty(() -> settling.listFailures(history), PENALTY_TIMEOUT_NANOS);
                },
                () -> reader.waitUntilEmpty(() -> ConvergenceCheck.findFailures(city, history), RECOVERY_TIMEOUT_NANOS),
                () -> reader.listSafetyViolations(history)));
    }

    /** The cameras are those of all tasks, as when they share a server, of one model, or of some tasks. */
    private void runOutage() {
        int salt = random.nextInt();
        int kind = random.nextInt(3);
        Predicate<TaskSpec> isOffline = spec -> switch (kind) {
            case 0 -> true;
            case 1 -> spec.getModel().equals("model-0");
            default -> Math.floorMod(spec.getId().hashCode() + salt, 3) == 0;
        };
        long durationNanos = Timing.fromMillis(drawLogUniform(random, 500, 100_000));
        coverage.recordIf(kind == 0, Coverage.Situation.SHARED_CAMERA_OUTAGE);
        coverage.recordIf(kind > 0, Coverage.Situation.PARTIAL_CAMERA_OUTAGE);
        city.reportEvent(() -> "camera outage of kind %d for %d ns".formatted(kind, durationNanos));
        for (int remainingCount = random.nextInt(4); remainingCount > 0; remainingCount--) {
            String origin = drawElement(random, reader.listSiteIds());
            // The lowest priority claims nothing, which the checker could not know of.
            ClientRequest submission = createSubmission(0, 200, 3_600_000).build();
            reader.recordSubmission(origin, submission.getSubmit().getSpec());
            city.getEvents()
                    .schedule(random.nextLong(durationNanos), () -> city.sendRequest(origin, submission, _ -> {}));
        }
        city.listNodes().forEach(node -> node.getProcessModel().setSourceOutage(isOffline));
        city.getEvents().advanceTime(durationNanos);
        city.listNodes().forEach(node -> node.getProcessModel().setSourceOutage(_ -> false));
    }

    private List<String> listFailingTasks() {
        return reader.listSiteIds().stream()
                .flatMap(origin -> reader.listTasks(origin).stream())
                .filter(task -> !task.getSite().isEmpty() && !task.getReady() && SiteReader.isLive(task))
                .map(task -> "task_stuck: after a camera outage, {%s}".formatted(formatMessage(task)))
                .toList();
    }

    /** Submits a short task for each free slot, with a priority that no reserve or claim holds back. */
    private List<String> fillFreeSlots() {
        List<String> failures = new ArrayList<>();
        for (String site : reader.listSiteIds()) {
            long slotCount = reader.listMachines(site).stream()
                    .filter(machine -> !machine.getDraining() && machine.getFreeMemoryMib() > 0)
                    .mapToLong(MachineView::getFreeAcceleratorSlots)
                    .filter(count -> count > 0)
                    .sum();
            for (int index = 0; index < slotCount; index++) {
                Answer answer =
                        reader.callSite(site, createSubmission(9, 1, 2000)).getAnswer();
                if (answer.getOutcome() != Outcome.OUTCOME_PLACED
                        && (answer.getCandidatesCount() == 0
                                || !SHORTAGES.contains(answer.getCandidates(0).getReason()))) {
                    failures.add("refused_beside_room: site %s answered {%s}".formatted(site, formatMessage(answer)));
                }
            }
        }
        return failures;
    }

    /** Recalls half of the remote tasks, which leaves the rest to return. */
    private List<String> recallTasks() {
        List<String> failures = new ArrayList<>();
        for (String origin : reader.listSiteIds()) {
            for (TaskView task : reader.listTasks(origin)) {
                if (task.getState() == TaskState.TASK_STATE_RUNNING
                        && !task.getSite().equals(origin)
                        && random.nextBoolean()) {
                    Answer answer = reader.callSite(
                                    origin,
                                    ClientRequest.newBuilder()
                                            .setRecallTaskId(task.getSpec().getId()))
                            .getAnswer();
                    if (answer.getCandidatesList().stream()
                            .map(CandidateView::getReason)
                            .anyMatch(DeclineReason.DECLINE_REASON_FAILED::equals)) {
                        failures.add(
                                "recall_refused: origin %s answered {%s}".formatted(origin, formatMessage(answer)));
                    }
                }
            }
        }
        return failures;
    }

    private HistoryLine drainSite(String site) {
        long sentUs = city.getEvents().getNowUs();
        reader.callSite(
                site,
                ClientRequest.newBuilder().setDrain(DrainRequest.newBuilder().setDraining(true)));
        return HistoryLine.ofRequest(
                new WorkloadEvent.Drain(0.0, site, null),
                sentUs,
                HistoryLine.Answer.of(city.getEvents().getNowUs(), RequestOutcome.OK, null));
    }

    private ClientRequest.Builder createSubmission(int priority, double latencyLimitMs, long durationMs) {
        String id = "outage-" + taskCount++;
        return ClientRequest.newBuilder()
                .setIdempotencyKey(id)
                .setSubmit(SubmitTask.newBuilder()
                        .setSpec(TaskSpec.newBuilder()
                                .setId(id)
                                .setModel("model-0")
                                .setAcceleratorSlots(1)
                                .setMemoryMib(1)
                                .setLatencyLimitMs(latencyLimitMs)
                                .setDurationMs(durationMs)
                                .setPriority(priority)));
    }
}
