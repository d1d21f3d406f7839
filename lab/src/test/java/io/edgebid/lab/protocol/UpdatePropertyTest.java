package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder;
import io.edgebid.node.executor.SimulatedStates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Updates race with offloads, recalls, cancellations and faults. {@code -Dupdate.seeds=N} runs more seeds. */
class UpdatePropertyTest {
    private static final List<String> SITES = List.of("origin", "host", "spare");
    private static final String ORIGIN = SITES.getFirst();
    private static final List<String> TASK_IDS = List.of("a", "b", "c");
    private static final int MAX_SHORT_DURATION_MS = 5000;

    /** A partition of the site, or a power cut of one of its nodes, until the next repair. */
    private record Fault(String site, double startMillis) {}

    /** Each PUT has its own memory_mib. These are those of the last placed one, and of later ones without an answer. */
    private final Map<String, Set<Integer>> possibleSizesByTask = new HashMap<>();

    private final Map<String, CompletableFuture<ClientReply>> openPuts = new HashMap<>();
    private final List<Fault> faults = new ArrayList<>();
    private final List<Double> repairTimesMillis = new ArrayList<>();

    private final List<TaskView> sampledTasks = new ArrayList<>();

    private CityFixture city;
    private SplittableRandom random;
    /** Some PUTs have a short duration or a host, and preparations can fail. */
    private boolean extended;

    private long preparationStallNanos;

    static LongStream generateSeeds() {
        return LongStream.rangeClosed(Long.getLong("update.firstSeed", 1), Long.getLong("update.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void taskEndsUpWithItsLastAcknowledgedSpecAndNothingLeaks(long seed) {
        runSeed(seed);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void completionsPinsAndFailedPreparationsDropNoAcknowledgedSpec(long seed) {
        extended = true;
        runSeed(seed);
    }

    /** An old version then often completes while its update is pending. */
    @ParameterizedTest
    @MethodSource("generateSeeds")
    void completionsDuringSlowPreparationsDropNoAcknowledgedSpec(long seed) {
        extended = true;
        preparationStallNanos = Timing.fromMillis(MAX_SHORT_DURATION_MS);
        runSeed(seed);

        // A later PUT would hide a version that has ended early.
        assertThat(sampledTasks)
                .isNotEmpty()
                .filteredOn(task -> task.getState() == TaskState.TASK_STATE_COMPLETED)
                .allMatch(task -> task.getSpec().getDurationMs() < MAX_SHORT_DURATION_MS);
    }

    private void runSeed(long seed) {
        random = new SplittableRandom(seed);
        CityFixture.Builder builder = CityFixture.builder();
        SITES.forEach(site -> builder.addSite(site, 3, 4));
        city = builder.startCity();
        city.getSimulation()
                .listNodes()
                .forEach(node -> node.getProcessModel().setPreparationStalls(() -> preparationStallNanos));
        StateRecorder states = new StateRecorder(city.getSimulation(), SimulatedStates.Sizer.FINAL_ONLY);
        if (Boolean.getBoolean("update.trace")) {
            city.printTrace();
        }

        for (int step = 0; step < 80; step++) {
            if (preparationStallNanos > 0) {
                TASK_IDS.forEach(this::sampleTask);
            }
            runStep(step);
            city.advanceMillis(Math.pow(2000, random.nextDouble()));
        }
        repairFaults();
        // A pending move backs off for up to 64 s.
        city.advanceMillis(100_000);

        assertThat(Checker.findViolations(city.getSimulation().createRecord(List.of())))
                .filteredOn(violation -> violation.rule().isSafety())
                .allMatch(violation -> extended && violation.rule() == Rule.RUN_AFTER_COMPLETION);
        List<TaskView> running = new ArrayList<>();
        for (String id : TASK_IDS) {
            assertThat(Reruns.listRepeatedCompletions(city, states, id)).allMatch(this::wasHiddenByFault);
            TaskView task = city.awaitReply(
                            city.startRequest(ORIGIN, ClientRequest.newBuilder().setGetTaskId(id)))
                    .getTask();
            if (task.getState() == TaskState.TASK_STATE_COMPLETED) {
                assertThat(task.getSpec().getMemoryMib()).as("%s", task).isIn(possibleSizesByTask.get(id));
                assertThat(task.getSpec().getDurationMs()).as("%s", task).isLessThan(MAX_SHORT_DURATION_MS);
                assertThat(city.listRunningSites(id)).isEmpty();
            } else if (task.hasSpec() && task.getState() != TaskState.TASK_STATE_CANCELLED) {
                assertThat(task.getSpec().getMemoryMib()).as("%s", task).isIn(possibleSizesByTask.get(id));
                assertThat(task.hasDelayedMove()).as("%s", task).isFalse();
                assertThat(city.listRunningSites(id)).as("%s", task).containsExactly(task.getSite());
                running.add(task);
            } else {
                assertThat(city.listRunningSites(id)).isEmpty();
            }
        }
        for (String site : SITES) {
            assertThat(city.getSite(site).getCommitted().getMemoryMib())
                    .as("memory_mib at %s", site)
                    .isEqualTo(running.stream()
                            .filter(task -> task.getSite().equals(site))
                            .mapToLong(task -> task.getSpec().getMemoryMib())
                            .sum());
            assertThat(city.getSite(site).getCommitted().getUplinkMbps())
                    .as("uplink_mbps at %s", site)
                    .isEqualTo(running.stream()
                            .mapToLong(task -> computeUplinkMbps(task, site))
                            .sum());
        }
    }

    /** A fault may begin until the report has arrived. One that has ended may have caused a revocation of the running lease. */
    private boolean wasHiddenByFault(Execution completed) {
        double completedMillis = completed.completedUs() / 1000.0;
        return faults.stream()
                .filter(fault ->
                        fault.site().equals(completed.site()) || fault.site().equals(ORIGIN))
                .anyMatch(fault -> fault.startMillis() < completedMillis + Timing.toMillis(Timing.REPLY_TIMEOUT)
                        && repairTimesMillis.stream()
                                .noneMatch(repairMillis -> repairMillis > fault.startMillis()
                                        && repairMillis < completedMillis - Timing.toMillis(Timing.SITE_LEASE)));
    }

    private static long computeUplinkMbps(TaskView task, String site) {
        if (task.getSite().equals(site)) {
            return task.getSpec().getUplinkMbps();
        }
        return site.equals(ORIGIN) ? task.getSpec().getForwardingMbps() : 0;
    }

    private void runStep(int step) {
        String id = TASK_IDS.get(random.nextInt(TASK_IDS.size()));
        String site = SITES.get(random.nextInt(SITES.size()));
        if (extended && random.nextInt(10) == 0) {
            setPreparationFailures(site, Timing.fromMillis(random.nextInt(1000)));
        }
        switch (random.nextInt(18)) {
            case 0, 1, 2 -> sendRequest(ClientRequest.newBuilder().setOffloadTaskId(id));
            case 3 -> sendRequest(ClientRequest.newBuilder().setRecallTaskId(id));
            case 4 -> sendRequest(ClientRequest.newBuilder().setCancelTaskId(id));
            case 5 -> {
                city.partitionSites(site);
                faults.add(new Fault(site, city.getTimeMillis()));
            }
            case 6 -> {
                if (city.listNodes(site).stream().allMatch(SimulatedNode::isAlive)) {
                    city.getNode(site, random.nextInt(3)).cutPower();
                    faults.add(new Fault(site, city.getTimeMillis()));
                }
            }
            case 7 -> repairFaults();
            case 8 -> city.advanceMillis(5000);
            default -> putTask(id, 100 + step);
        }
    }

    private void putTask(String id, int memoryMib) {
        if (openPuts.containsKey(id) && !openPuts.get(id).isDone()) {
            return;
        }
        TaskSpec.Builder spec = createTask(id)
                .setMemoryMib(memoryMib)
                .setAcceleratorSlots(random.nextInt(1, 4))
                .setUplinkMbps(random.nextInt(1, 20))
                .setForwardingMbps(3)
                .setModel("model-" + random.nextInt(3));
        if (extended && random.nextBoolean()) {
            spec.setDurationMs(random.nextInt(1, MAX_SHORT_DURATION_MS));
        }
        SubmitTask.Builder submission = SubmitTask.newBuilder().setSpec(spec);
        if (extended && random.nextInt(4) == 0) {
            submission.setHost(SITES.get(random.nextInt(SITES.size())));
        }
        Set<Integer> sizes = possibleSizesByTask.computeIfAbsent(id, _ -> new HashSet<>());
        sizes.add(memoryMib);
        openPuts.put(
                id,
                city.startRequest(ORIGIN, ClientRequest.newBuilder().setPutTask(submission))
                        .whenComplete((reply, _) -> {
                            if (reply != null && reply.hasAnswer()) {
                                boolean placed = reply.getAnswer().getOutcome() == Outcome.OUTCOME_PLACED;
                                sizes.removeIf(size -> (size == memoryMib) != placed);
                            }
                        }));
    }

    private void sampleTask(String id) {
        var _ = city.startRequest(ORIGIN, ClientRequest.newBuilder().setGetTaskId(id))
                .thenAccept(reply -> sampledTasks.add(reply.getTask()));
    }

    private void sendRequest(ClientRequest.Builder request) {
        var _ = city.startRequest(ORIGIN, request);
    }

    private void setPreparationFailures(String site, long delayNanos) {
        city.listNodes(site).forEach(node -> node.getProcessModel().setPreparationFailures(_ -> delayNanos));
    }

    private void repairFaults() {
        repairTimesMillis.add(city.getTimeMillis());
        SITES.forEach(site -> setPreparationFailures(site, Long.MAX_VALUE));
        city.healCuts();
        SITES.stream()
                .flatMap(site -> city.listNodes(site).stream())
                .filter(node -> !node.isAlive())
                .forEach(node -> node.restart(DiskState.INTACT));
    }
}
