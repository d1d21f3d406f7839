package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a site from a backup. Its ledger then diverges from the recorded one, so the checker does not apply. */
class RestoreTest {
    private static final String RESTORED = "restored";
    private static final List<String> SITES = List.of(RESTORED, "b", "c");
    private static final Instant START_TIME = Instant.parse("2026-01-01T00:00:00Z");

    private final Map<String, String> originsByTask = new LinkedHashMap<>();
    private CityFixture city;
    private SplittableRandom random;

    static Stream<Arguments> listCases() {
        return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 8))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void tokensRiseAndEveryTaskOfTheBackupRunsOnce(int seed, boolean cutsLink) throws IOException {
        startCity(seed);
        moveTasks();
        city.listNodes(RESTORED).forEach(SimulatedNode::backUpDisk);
        boolean removesSite = seed % 2 == 0;

        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            String lostTask = "lost-" + restoreCount;
            city.submitTask(RESTORED, createTask(lostTask));
            city.offloadTask(RESTORED, lostTask);
            moveTasks();
            interruptSite(SITES.get(random.nextInt(SITES.size())));
            moveTasks();

            restoreSite(removesSite, cutsLink);

            assertThat(city.listRunningSites(lostTask)).isEmpty();
            assertEveryTaskRuns();
            assertThat(city.submitTask(RESTORED, createTask(lostTask)).getStarted())
                    .isTrue();
            assertThat(city.offloadTask(RESTORED, lostTask).getStarted()).isTrue();
            city.cancelTask(RESTORED, lostTask);
        }

        Stream.concat(originsByTask.keySet().stream(), Stream.of("lost-0", "lost-1"))
                .forEach(this::assertTokensRise);
        assertOnlyRunningTasksAreCommitted();
    }

    private void assertOnlyRunningTasksAreCommitted() {
        assertThat(SITES.stream()
                        .mapToLong(site -> city.getSite(site).getCommitted().getAcceleratorSlots())
                        .sum())
                .isEqualTo((long) originsByTask.size() * createTask("any").getAcceleratorSlots());
    }

    /** The backup has moves that are prepared at the site, from it, and for it, and all have since ended. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void movesThatWerePreparedInTheBackupLeakNothing(boolean cutsLink) throws IOException {
        startCity(1);
        city.getSimulation().listNodes().forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(4000)));
        originsByTask.forEach((taskId, origin) -> city.offloadTask(origin, taskId));
        for (Map.Entry<String, String> task : originsByTask.entrySet()) {
            ClientRequest.Builder request = ClientRequest.newBuilder();
            var _ = city.startRequest(
                    task.getValue(),
                    task.getKey().endsWith("0")
                            ? request.setRecallTaskId(task.getKey())
                            : request.setOffloadTaskId(task.getKey()));
        }
        city.advanceMillis(2000);
        originsByTask.forEach((taskId, origin) ->
                assertThat(city.getTask(origin, taskId).getPreparing()).isTrue());
        city.listNodes(RESTORED).forEach(SimulatedNode::backUpDisk);
        city.advanceMillis(4000);

        restoreSite(/* removesSite= */ false, cutsLink);
        city.advanceMillis(10_000);

        assertEveryTaskRuns();
        assertOnlyRunningTasksAreCommitted();
    }

    @Test
    void oneRestoredVoterChangesNothing() throws IOException {
        startCity(1);
        SimulatedNode voter = city.getNode(RESTORED, 0);
        voter.backUpDisk();
        city.submitTask(RESTORED, createTask("later"));
        CityFixture.FrameCapture notices =
                city.recordFrames(sent -> sent.frame().getLeaderNotice().getReconciling());

        long minToken = computeRestartToken();
        city.listNodes(RESTORED).forEach(node -> node.restart(DiskState.INTACT));
        voter.restoreBackup();
        double deadlineMillis = city.getTimeMillis() + 15_000;
        city.runUntil(() -> city.getSimulation().findLeader(RESTORED).isPresent(), 15_000);
        long maxToken = computeRestartToken();
        city.advanceMillis(deadlineMillis - city.getTimeMillis());

        assertThat(city.getTask(RESTORED, "later").getFencingToken())
                .as("the first token of a restart, which is half that of a restore")
                .isBetween(minToken, maxToken)
                .matches(token -> token % 10_000 == 1);
        assertThat(notices.listFrames()).as("notices of a restore").isEmpty();
        assertThat(city.listExecutions("later")).hasSize(2);
        assertThat(city.listRunningSites("later")).containsExactly(RESTORED);
        assertTokensRise("later");
        city.assertSafety();
    }

    /** A standby that is cut off runs its tasks to the end of its lease, also those that the backup does not know. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void freesNoCapacityUntilEveryWorkerLeaseIsOver(boolean backupHasTasks) throws IOException {
        city = CityFixture.builder().addSite(RESTORED, 4, 2).addSites("b", "c").startCity();
        List<SimulatedNode> voters = city.listNodes(RESTORED).subList(0, 3);
        voters.forEach(SimulatedNode::backUpDisk);
        for (String origin : List.of(RESTORED, "b")) {
            SubmitTask.Builder submit = SubmitTask.newBuilder()
                    .setSpec(createTask("from-" + origin))
                    .setHost(RESTORED)
                    .setMachine(3);
            assertThat(city.awaitAnswer(city.startRequest(
                                    origin, ClientRequest.newBuilder().setSubmit(submit)))
                            .getStarted())
                    .isTrue();
        }
        city.advanceMillis(1000);
        if (backupHasTasks) {
            voters.forEach(SimulatedNode::backUpDisk);
        }

        city.isolateNode(city.getNode(RESTORED, 3));
        for (SimulatedNode voter : voters) {
            voter.restoreBackup();
        }
        city.runUntil(() -> city.getSimulation().findLeader(RESTORED).isPresent(), 3000);
        ClientReply early = city.awaitReply(
                city.startRequest(RESTORED, ClientRequest.newBuilder().setGetSite(true)));
        city.advanceMillis(15_000);

        assertThat(early.hasSite()).as("a report of free capacity").isFalse();
        assertThat(city.listRunningSites("from-b")).hasSize(1);
        assertThat(city.listRunningSites("from-" + RESTORED)).hasSize(backupHasTasks ? 1 : 0);
        List.of("from-b", "from-" + RESTORED).forEach(this::assertTokensRise);
    }

    /** Returns the first token of the epoch after a restart now: one epoch for each 20 ms since 2020. */
    private long computeRestartToken() {
        Duration sinceOrigin = Duration.between(Instant.parse("2020-01-01T00:00:00Z"), START_TIME)
                .plusMillis((long) city.getTimeMillis());
        return (sinceOrigin.toMillis() / 20 + 1) * 10_000 + 1;
    }

    private void startCity(int seed) {
        random = new SplittableRandom(seed);
        CityFixture.Builder builder = CityFixture.builder().setSeed(seed);
        SITES.forEach(site -> builder.addSite(site, 3, 8));
        city = builder.startCity();
        for (String origin : SITES) {
            for (int index = 0; index < 4; index++) {
                originsByTask.put(origin + "-" + index, origin);
                assertThat(city.submitTask(origin, createTask(origin + "-" + index))
                                .getOutcome())
                        .isEqualTo(Outcome.OUTCOME_PLACED);
            }
        }
    }

    private void moveTasks() {
        originsByTask.forEach((taskId, origin) -> {
            if (random.nextBoolean()) {
                city.offloadTask(origin, taskId);
            }
        });
        city.advanceMillis(random.nextInt(1000));
    }

    /** Raises start counts, terms and, if the outage is long, lease generations. */
    private void interruptSite(String site) {
        city.listNodes(site).forEach(SimulatedNode::cutPower);
        city.advanceMillis(random.nextInt(10_000));
        city.listNodes(site).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(12_000);
    }

    private void restoreSite(boolean removesSite, boolean cutsLink) throws IOException {
        city.listNodes(RESTORED).forEach(SimulatedNode::cutPower);
        city.advanceMillis(removesSite ? 8000 : random.nextInt(8000));
        if (removesSite) {
            for (String site : SITES.subList(1, SITES.size())) {
                assertThat(city.awaitReply(city.startRequest(
                                        site, ClientRequest.newBuilder().setRemoveSiteId(RESTORED)))
                                .hasSite())
                        .isTrue();
            }
        }
        if (cutsLink) {
            // Any pair of the sites may be an origin and its host, with the restored one as either or as their witness.
            int cutIndex = random.nextInt(SITES.size());
            city.cutLink(SITES.get(cutIndex), SITES.get((cutIndex + 1) % SITES.size()));
            city.advanceMillis(random.nextInt(12_000));
        }
        for (SimulatedNode node : city.listNodes(RESTORED)) {
            node.restoreBackup();
        }
        if (cutsLink) {
            city.advanceMillis(random.nextInt(20_000));
            city.healCuts();
        }
        city.advanceMillis(20_000);
    }

    private void assertEveryTaskRuns() {
        originsByTask.forEach((taskId, origin) -> {
            assertThat(city.getTask(origin, taskId).getState()).as(taskId).isEqualTo(TaskState.TASK_STATE_RUNNING);
            assertThat(city.listRunningSites(taskId))
                    .as(taskId)
                    .containsExactly(city.getTask(origin, taskId).getSite());
        });
    }

    private void assertTokensRise(String taskId) {
        List<Execution> executions = city.listExecutions(taskId).stream()
                .sorted(Comparator.comparingLong(Execution::startUs))
                .toList();
        assertThat(executions)
                .as(taskId)
                .map(Execution::fencingToken)
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(executions.stream().flatMap(execution -> Stream.of(execution.startUs(), execution.endUs())))
                .as("starts and ends of %s", taskId)
                .isSorted();
    }
}
