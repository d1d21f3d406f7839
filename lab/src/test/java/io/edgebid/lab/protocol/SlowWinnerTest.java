package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_PREPARATION_TOO_SLOW;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_TASK_BUSY;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No move stops a task for a winner that has said that it will not be ready, unless its caller demands that. */
class SlowWinnerTest extends AbstractCutoverTest {
    /** Of {@link #createChat}. Only the origin has measured it. */
    private static final double CHAT_LOAD_MILLIS = 16_667;

    @Test
    void offloadKeepsTheTaskWorkingAndARepeatChangesNothing() {
        startReadyTask(createChat(), HOST, SPARE);
        double startMillis = city.getTimeMillis();

        Answer answer = city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(12_000);
        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_TASK_BUSY);

        assertThat(Timing.toMillis(answer.getCutoverNanos())).isBetween(CHAT_LOAD_MILLIS, 2 * CHAT_LOAD_MILLIS);
        assertThat(awaitGapMillis(1, 6000)).isLessThan(MAX_GAP_MILLIS);
        assertThat(getFirstStopMillis() - startMillis).isLessThan(CHAT_LOAD_MILLIS + 1000);
        assertExecutionSites(TASK, ORIGIN, answer.getSite());
    }

    @Test
    void offloadToAQuickWinnerHasNineSeconds() {
        startReadyTask(createCamera(), HOST);

        assertThat(Timing.toMillis(city.offloadTask(ORIGIN, TASK).getCutoverNanos()))
                .isBetween(8800.0, 9000.0);
    }

    @Test
    void neitherAFailoverNorAnotherWinnerExtendsTheDeadlineOfTheAnswer() {
        startReadyTask(createChat(), HOST, SPARE);
        Answer answer = city.offloadTask(ORIGIN, TASK);
        double deadlineMillis = city.getTimeMillis() + Timing.toMillis(answer.getCutoverNanos());

        city.advanceMillis(5000);
        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(10_000);
        city.partitionSites(answer.getSite());
        city.advanceMillis(20_000);

        assertThat(getFirstStopMillis() - deadlineMillis).isBetween(-400.0, 500.0);
        assertThat(describeMoveEvents()).anyMatch(event -> event.endsWith(" forced"));
    }

    @Test
    void offloadWithAnEarlierDeadlineEndsTheWaitButNotTheLoad() {
        startReadyTask(createChat(), HOST, SPARE);
        double startMillis = city.getTimeMillis();
        String winner = city.offloadTask(ORIGIN, TASK).getSite();
        city.advanceMillis(5000);

        assertThat(city.awaitAnswer(startOffload(TASK, 0)).getSite()).isEqualTo(winner);

        double readyMillis = awaitGapMillis(1, 13_000) + getFirstStopMillis();
        assertThat(getFirstStopMillis() - startMillis).isLessThan(5500);
        assertThat(readyMillis - startMillis).isLessThan(CHAT_LOAD_MILLIS + 500);
    }

    @Test
    void shedPassesOverTheTaskAndSaysWhy() {
        startReadyTask(createChat(), HOST);

        assertRefused(shedTasks(1).getFirst(), REFUSAL_REASON_PREPARATION_TOO_SLOW);
        city.advanceMillis(1000);

        assertExecutionSites(TASK, ORIGIN);
        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void shedPrefersATaskThatCanBeReadyInTimeToALowerPriority() {
        startOrigin(NO_CACHE, createChat().setPriority(1));
        city.submitTask(ORIGIN, createTask("quick").setPriority(9));
        awaitReady("quick");

        assertThat(shedTasks(1)).singleElement().extracting(Answer::getTaskId).isEqualTo("quick");
    }

    @Test
    void shedReleasesItsTaskInTimeIfTheWinnerMissesItsBid() {
        startReadyTask(createCamera(), HOST);
        city.listNodes(HOST)
                .forEach(node -> node.getProcessModel().setPreparationStalls(() -> Timing.fromMillis(60_000)));

        assertPreparing(shedTasks(1).getFirst(), HOST);
        city.advanceMillis(9500);

        assertCommittedTaskCount(ORIGIN, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watermarkWithNothingQuickerWaitsAndEvictsNoFurtherTask(boolean failover) {
        startOrigin(
                new SitePolicy(0.6, 0.5, null, null, null, 60.0, null).withCacheFraction(0),
                createChat().setMemoryMib(12_288).setPriority(1));
        city.submitTask(ORIGIN, createChat().setId("other").setMemoryMib(12_288));
        awaitReady("other");

        city.submitTask(ORIGIN, createTask("peak").setMemoryMib(0).setLatencyLimitMs(1));
        city.advanceMillis(1000);
        if (failover) {
            city.getLeader(ORIGIN).cutPower();
        }

        assertThat(awaitGapMillis(1, 14_000)).isLessThan(MAX_GAP_MILLIS);
        city.advanceMillis(15_000);
        assertExecutionSites("other", ORIGIN);
    }

    @Test
    void returnsOfCommandsLeaveOnlyAFewWithoutService() {
        List<String> taskIds = createIds(TASK, 9);
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 20, new SitePolicy(0.9, 0.8, null, null, null, 10.0, null)))
                .addSite(createSiteWithPolicy(HOST, 20, NO_CACHE))
                .startCity();
        List.of(ORIGIN, HOST)
                .forEach(site -> city.listNodes(site)
                        .forEach(node -> node.getProcessModel().setRunsProcesses(true)));
        city.advanceMillis(1000);
        taskIds.forEach(id -> submitToHost(ORIGIN, createTask(id).setModel(id).setMemoryMib(1000), HOST));
        city.advanceMillis(5000);

        for (int pollCount = 0; pollCount < 300; pollCount++) {
            city.advanceMillis(100);
            assertThat(taskIds.stream().filter(id -> !city.getTask(ORIGIN, id).getReady()))
                    .hasSizeLessThanOrEqualTo(3);
        }

        taskIds.forEach(id -> assertExecutionSites(id, HOST, ORIGIN));
    }

    /** The origin has four slots and memory for two chats, and runs {@code task} until it is ready. */
    private void startOrigin(SitePolicy policy, TaskSpec.Builder task) {
        city = CityFixture.builder()
                .addSite(CitySite.of(
                                ORIGIN, null, 1000, List.of(new MachineGroup(3, 0, 0), new MachineGroup(1, 4, 65_536)))
                        .withPolicy(policy))
                .addSite(createSiteWithPolicy(HOST, 4, NO_CACHE))
                .startCity();
        assertPlaced(city.submitTask(ORIGIN, task), ORIGIN);
        awaitReady(TASK);
    }

    private List<Answer> shedTasks(int taskCount) {
        return sendRequest(ORIGIN, ClientRequest.newBuilder().setShedTaskCount(taskCount))
                .getShed()
                .getResultsList();
    }
}
