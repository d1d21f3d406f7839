package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The moves that a site starts by itself are prepared too, each with the deadline of its cause. */
class AutomaticCutoverTest extends AbstractCutoverTest {
    private static final SitePolicy WATERMARKS =
            new SitePolicy(0.6, 0.5, null, null, null, 1.0, null).withCacheFraction(0);

    @Test
    void drainWaitsForTheModelAndListsNoGuestAsBlocked() {
        startGuest();

        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        for (int second = 0; second < 15; second++) {
            city.advanceMillis(1000);
            assertThat(city.sendDrainRequest(HOST, DrainRequest.newBuilder()))
                    .extracting(DrainView::getRemainingTaskCount, DrainView::getBlockedTaskCount)
                    .containsExactly(1, 0);
        }

        assertThat(awaitGapMillis(2, 3000)).isLessThan(2 * MAX_GAP_MILLIS);
    }

    @Test
    void offloadReplacesADrainAndHasItsOwnDeadline() {
        startGuest();
        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(1000);

        assertPlaced(city.awaitAnswer(startOffload(TASK, 0)), SPARE);
    }

    @Test
    void recallReplacesAReturnThatHasTheOnlyRoom() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(
                        ORIGIN, 2, new SitePolicy(0.6, 0.5, null, null, null, 20.0, null).withCacheFraction(0)))
                .addSite(createColdSite(HOST))
                .startCity();
        assertPlaced(submitToHost(ORIGIN, createChat().setMemoryMib(8192), HOST), HOST);
        city.runUntil(() -> !city.listLedgerLines(ORIGIN).isEmpty(), 30_000);
        city.submitPinnedTask(ORIGIN, createTask("other"), 3);
        assertThat(city.getTask(ORIGIN, TASK).hasMove()).isTrue();

        assertPreparing(city.recallTask(ORIGIN, TASK), ORIGIN);
    }

    @Test
    void leaderThatHasNotHeardFromTheWinnerContinuesADrain() {
        startGuest();
        city.interceptFrames(sent -> sent.frame().hasLeaderNotice());
        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(1000);
        city.listNodes(ORIGIN).stream()
                .filter(node -> !node.equals(city.getLeader(ORIGIN)))
                .toList()
                .forEach(node -> {
                    node.kill();
                    node.restart(DiskState.INTACT);
                    city.advanceMillis(1000);
                });
        CityFixture.FrameCapture replies = city.interceptFrames(isFrom(SPARE).and(isTo(ORIGIN)));

        city.getLeader(ORIGIN).kill();
        city.advanceMillis(500);
        replies.stopCapture();

        assertThat(awaitGapMillis(2, 20_000)).isLessThan(2 * MAX_GAP_MILLIS);
    }

    @Test
    void slowLinkEndsTheWaitOfADrain() {
        startGuest();
        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.interceptFrames(hasMessage(SiteMessage::hasCheckpointRequest));

        city.setRoundTrip(ORIGIN, HOST, 150);
        city.advanceMillis(25_000);

        assertThat(city.listRunningSites(TASK)).hasSize(1).doesNotContain(HOST);
    }

    @Test
    void shedCountsItsPreparationsAndTheTaskReturnsWithoutAGap() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 4, WATERMARKS))
                .addSite(createSiteWithPolicy(HOST, 4, NO_CACHE))
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK).setMemoryMib(6144).setPriority(1));
        city.submitTask(ORIGIN, createTask("other").setModel("other"));
        awaitReady(TASK);

        city.submitTask(ORIGIN, createTask("peak").setModel("other").setPriority(9));

        assertThat(awaitGapMillis(1, 3000)).isLessThan(MAX_GAP_MILLIS);
        city.cancelTask(ORIGIN, "peak");
        assertThat(awaitGapMillis(2, 8000)).isLessThan(2 * MAX_GAP_MILLIS);
        assertExecutionSites("other", ORIGIN);
    }

    @Test
    void shedRetriesTheOnlyMachineWithRoomAfterFailedPreparations() {
        startAtLowWatermark();
        failPreparations(HOST, 100);

        submitImmovableTask("peak");
        city.advanceMillis(5000);
        assertExecutionSites(TASK, ORIGIN);
        assertThat(describeMoveEvents()).contains("PREPARATION_ABORTED host");
        repairPreparations(HOST);

        assertThat(awaitGapMillis(1, 10_000)).isLessThan(MAX_GAP_MILLIS);
    }

    @Test
    void returnRetriesTheOnlyMachineWithRoomAfterFailedPreparations() {
        startAtLowWatermark();
        submitImmovableTask("peak");
        awaitGapMillis(1, 3000);
        failPreparations(ORIGIN, 100);

        city.cancelTask(ORIGIN, "peak");
        city.advanceMillis(8000);
        assertExecutionSites(TASK, ORIGIN, HOST);
        assertThat(describeMoveEvents()).contains("PREPARATION_ABORTED origin");
        repairPreparations(ORIGIN);

        assertThat(awaitGapMillis(2, 15_000)).isLessThan(2 * MAX_GAP_MILLIS);
    }

    @Test
    void shedPrefersATaskWithAWarmDestination() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 4, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 4, NO_CACHE))
                .startCity();
        List.of("first", "warm", "last")
                .forEach(id -> city.submitTask(ORIGIN, createTask(id).setModel(id)));
        city.submitTask(HOST, createTask("resident").setModel("warm"));
        city.advanceMillis(5000);

        assertThat(sendRequest(ORIGIN, ClientRequest.newBuilder().setShedTaskCount(1))
                        .getShed()
                        .getResults(0))
                .extracting(Answer::getTaskId, Answer::getStarted)
                .containsExactly("warm", true);
    }

    @Test
    void makingRoomDoesNotWaitForAModelThatWouldLoadTooLate() {
        startReadyTask(createCamera(), HOST);
        double startMillis = city.getTimeMillis();

        assertPlaced(city.submitTask(ORIGIN, createTask("near").setLatencyLimitMs(5)), ORIGIN);

        assertThat(city.getTimeMillis() - startMillis).isLessThan(200);
    }

    @Test
    void makingRoomAdvancesTheCutoverOfAnOffload() {
        city = CityFixture.builder()
                .addSite(createColdSite(ORIGIN))
                .addSite(createSiteWithPolicy(HOST, 2, NO_CACHE))
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK).setMemoryMib(8192));
        awaitReady(TASK);
        city.offloadTask(ORIGIN, TASK);

        assertPlaced(city.submitTask(ORIGIN, createTask("near").setLatencyLimitMs(5)), ORIGIN);

        assertThat(describeMoveEvents()).contains("CUTOVER host forced");
    }

    /** Runs a chat at the host until it is ready, and leaves only the spare site to take it. */
    private void startGuest() {
        startReadyTask(createChat(), HOST, SPARE);
        city.sendDrainRequest(SPARE, DrainRequest.newBuilder().setDraining(true));
        assertPlaced(city.awaitAnswer(startOffload(TASK, 0)), HOST);
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.sendDrainRequest(SPARE, DrainRequest.newBuilder().setDraining(false));
        awaitReady(TASK);
    }

    private void startAtLowWatermark() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 4, WATERMARKS))
                .addSite(createSiteWithPolicy(HOST, 4, NO_CACHE))
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK).setMemoryMib(6144).setPriority(1));
        submitImmovableTask("other");
        awaitReady(TASK);
    }

    private void submitImmovableTask(String taskId) {
        assertPlaced(
                city.submitTask(ORIGIN, createTask(taskId).setModel("other").setLatencyLimitMs(1)), ORIGIN);
    }

    private void repairPreparations(String site) {
        city.listNodes(site).forEach(node -> node.getProcessModel().setPreparationFailures(_ -> Fault.NEVER));
    }
}
