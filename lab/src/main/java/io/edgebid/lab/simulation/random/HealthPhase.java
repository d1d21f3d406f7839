package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.MessageTrace.formatMessage;
import static io.edgebid.lab.simulation.random.Draws.drawElement;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DeviceView;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Continues a run that has passed, with {@link Defects}, new tasks and more faults. It comes last because the record does
 * not show why an execution ended, so most of the checker's rules could not tell a defect from a lost task.
 */
final class HealthPhase {
    private static final long FAULT_DURATION_NANOS = Timing.fromMillis(10_000);
    /** Long enough for tasks to fail at different times. */
    private static final long SUBMISSION_PERIOD_NANOS = Timing.fromMillis(30_000);

    private static final long MAX_QUARANTINE_NANOS = Timing.fromMillis(250_000);
    /** The longest backoff is 32 s, and a task may have to try several machines. */
    private static final long TIMEOUT_NANOS = Timing.fromMillis(1_200_000);
    /** Long enough for a task that works to prove it, and for the verdict to reach its earlier hosts. */
    private static final long VERDICT_NANOS = Timing.fromMillis(15_000);

    private final SimulatedCity city;
    private final SiteReader reader;
    private final RandomGenerator random;
    private final Coverage coverage;
    private final Defects defects;
    private int taskCount;

    HealthPhase(SimulatedCity city, RandomGenerator random, Coverage coverage) {
        this.city = city;
        this.reader = new SiteReader(city);
        this.random = random;
        this.coverage = coverage;
        this.defects = Defects.drawDefects(random, city.getDirectory());
    }

    /**
     * Without defects, an execution can only fail because its executor lacks what its site has admitted.
     *
     * @param redeclared whether slots may have been lowered while a start was on its way, which then fails once
     */
    static List<String> listUnexplainedFailures(SimulatedCity city, boolean redeclared) {
        SiteReader reader = new SiteReader(city);
        return reader.listSiteIds().stream()
                .flatMap(site -> reader.listTasks(site).stream())
                .filter(task -> redeclared
                        ? task.getFailureCount() > 1
                        : !task.getLastFailure().isEmpty())
                .map(task -> "unexplained_failure: {%s}".formatted(formatMessage(task)))
                .toList();
    }

    /** Returns the failures of the first step that has any. */
    List<String> findFailures(FaultSchedule faults, List<HistoryLine> history) {
        city.reportEvent(defects::toString);
        defects.inject(city);
        faults.start(FAULT_DURATION_NANOS);
        for (int remainingCount = random.nextInt(2, 16); remainingCount > 0; remainingCount--) {
            String origin = drawElement(random, reader.listSiteIds());
            SubmitTask.Builder submission = createSubmission(drawElement(random, List.of(1, 1, 2)));
            city.getEvents()
                    .schedule(random.nextLong(SUBMISSION_PERIOD_NANOS), () -> sendSubmission(origin, submission));
        }
        city.getEvents().advanceTime(SUBMISSION_PERIOD_NANOS);
        return SiteReader.findFirstFailures(List.of(
                () -> reader.waitUntilEmpty(this::listStuckTasks, TIMEOUT_NANOS),
                this::listWrongQuarantines,
                () -> {
                    city.listNodes().forEach(node -> node.getProcessModel().setFaults((_, _) -> Fault.NONE));
                    return reader.waitUntilEmpty(() -> ConvergenceCheck.findFailures(city, history), TIMEOUT_NANOS);
                },
                () -> reader.waitUntilEmpty(reader::listQuarantines, MAX_QUARANTINE_NANOS),
                () -> reader.listSafetyViolations(history)));
    }

    /** Lists the good tasks that are on bad hardware, or not ready, although a sound machine would admit them. */
    private List<String> listStuckTasks() {
        List<String> failures = new ArrayList<>();
        for (String origin : reader.listSiteIds()) {
            for (TaskView task : reader.listTasks(origin)) {
                boolean failing = !task.getReady()
                        || defects.machines().contains(new Defects.SiteMachine(task.getSite(), task.getMachine()));
                if (SiteReader.isLive(task)
                        && failing
                        && task.getFailureCount() > 0
                        && !defects.isBroken(task.getSpec())
                        && hasAlternative(origin, task)) {
                    failures.add("task_stuck: origin %s reports {%s} under %s"
                            .formatted(origin, formatMessage(task), defects));
                }
            }
        }
        return failures;
    }

    private boolean hasAlternative(String origin, TaskView task) {
        TaskSpec spec = task.getSpec().toBuilder().setId("alternative").build();
        for (String site : reader.listSiteIds()) {
            List<MachineView> machines = reader.listMachines(site);
            boolean hasRoom = IntStream.range(0, machines.size())
                    .anyMatch(index -> defects.isSound(site, index)
                            && !machines.get(index).getDraining()
                            && computeMaxTaskSlots(machines.get(index)) >= spec.getAcceleratorSlots()
                            && machines.get(index).getFreeMemoryMib() >= spec.getMemoryMib());
            if (hasRoom && (site.equals(task.getSite()) || wouldPlace(origin, spec, site))) {
                return true;
            }
        }
        return false;
    }

    private static long computeMaxTaskSlots(MachineView machine) {
        long onWholeDevices = 0;
        long onOneDevice = machine.getDevicesCount() == 0 ? Long.MAX_VALUE : 0;
        for (DeviceView device : machine.getDevicesList()) {
            onWholeDevices += device.getFreeSlotCount() == device.getSlotCount() ? device.getSlotCount() : 0;
            onOneDevice = Math.max(onOneDevice, device.getFreeSlotCount());
        }
        return Math.min(machine.getFreeAcceleratorSlots(), Math.max(onOneDevice, onWholeDevices));
    }

    private boolean wouldPlace(String origin, TaskSpec spec, String site) {
        ClientRequest.Builder dryRun = ClientRequest.newBuilder()
                .setDryRun(SubmitTask.newBuilder().setSpec(spec).setHost(site));
        return reader.callSite(origin, dryRun).getAnswer().getOutcome() == Outcome.OUTCOME_PLACED;
    }

    private List<String> listWrongQuarantines() {
        city.getEvents().advanceTime(VERDICT_NANOS);
        List<String> failures = new ArrayList<>();
        for (String site : reader.listSiteIds()) {
            List<MachineView> machines = reader.listMachines(site);
            for (int index = 0; index < machines.size(); index++) {
                MachineView machine = machines.get(index);
                coverage.recordIf(machine.getQuarantined(), Coverage.Situation.MACHINE_QUARANTINE);
                coverage.recordIf(machine.getQuarantinedSlotsCount() > 0, Coverage.Situation.SLOT_QUARANTINE);
                if (SiteReader.isQuarantined(machine) && defects.isSound(site, index)) {
                    failures.add("wrong_quarantine: machine %d of site %s is {%s} under %s"
                            .formatted(index, site, formatMessage(machine), defects));
                }
            }
        }
        return failures;
    }

    private SubmitTask.Builder createSubmission(int slotCount) {
        return SubmitTask.newBuilder()
                .setSpec(TaskSpec.newBuilder()
                        .setId("health-" + taskCount++)
                        .setModel("model-" + random.nextInt(3))
                        .setAcceleratorSlots(slotCount)
                        .setMemoryMib(512)
                        .setLatencyLimitMs(200)
                        .setDurationMs(3_600_000)
                        .setPriority(random.nextInt(10)));
    }

    private void sendSubmission(String origin, SubmitTask.Builder submission) {
        reader.recordSubmission(origin, submission.getSpec());
        city.sendRequest(
                origin,
                ClientRequest.newBuilder()
                        .setIdempotencyKey(submission.getSpec().getId())
                        .setSubmit(submission)
                        .build(),
                _ -> {});
    }
}
