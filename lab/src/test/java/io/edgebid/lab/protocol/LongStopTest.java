package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.EventKind.EVENT_KIND_NOT_READY;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_PLACED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_READY;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_STARTED;
import static io.edgebid.core.proto.MoveCause.MOVE_CAUSE_OFFLOAD;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_SITE_WITHIN_LIMIT;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_TASK_BUSY;
import static io.edgebid.core.proto.TaskState.TASK_STATE_RUNNING;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every planned move stops a task once and lets it finish, however long that takes. */
class LongStopTest extends AbstractLongStopTest {
    private static final double STOP_MILLIS = 10_000;

    @ParameterizedTest
    @ValueSource(ints = {1200, 3000, 10_000, 60_000})
    void offloadIsAnsweredWhileTheTaskStops(int stopMillis) {
        startTaskAtOrigin(stopMillis);
        double startMillis = city.getTimeMillis();

        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);

        assertThat(city.getTimeMillis() - startMillis).isBetween(1000.0, 1100.0);
        assertCommittedTaskCount(HOST, 1);
        city.advanceMillis(stopMillis);
        assertMovedOnce(ORIGIN, HOST);
        assertCommittedTaskCount(ORIGIN, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 500, 950})
    void shorterStopIsAnsweredAsStarted(int stopMillis) {
        startTaskAtOrigin(stopMillis);

        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
    }

    /** A busy origin reaches a request late, which says nothing about its stop. */
    @Test
    void quickStopOfAnOldRequestIsNotPrepared() {
        startTaskAtOrigin(250);
        CityFixture.FrameCapture prepares = city.recordFrames(hasMessage(SiteMessage::hasPrepare));
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();

        city.getLeader(ORIGIN)
                .sendRequest(
                        ClientRequest.newBuilder()
                                .setOffloadTaskId(TASK)
                                .setAgeNanos(Timing.fromMillis(950))
                                .build(),
                        reply::complete);

        assertPlaced(city.awaitAnswer(reply), HOST);
        assertThat(prepares.listFrames()).isEmpty();
    }

    /** One origin may hold only half of a site's free capacity, so the first winners must not keep theirs as holds. */
    @ParameterizedTest
    @ValueSource(ints = {500, 3000})
    void burstFillsTheWinner(int stopMillis) {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 100).addSite(HOST, 3, 100), stopMillis);
        List<String> taskIds = createIds("task", 300);
        awaitAnswers(taskIds.stream()
                .map(id ->
                        city.startSubmit(ORIGIN, createTask(id).setMemoryMib(1).setUplinkMbps(1)))
                .toList());

        List<Answer> answers = awaitAnswers(
                taskIds.stream().map(id -> city.startOffload(ORIGIN, id)).toList());

        assertThat(answers).filteredOn(answer -> !answer.getSite().equals(HOST)).isEmpty();
        city.advanceMillis(stopMillis + 1000);
        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isZero();
    }

    @Test
    void statusAndEventsFollowTheMove() {
        startTaskAtOrigin(STOP_MILLIS);
        awaitReady(TASK);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(5000);

        assertThat(city.getTask(ORIGIN, TASK))
                .extracting(
                        TaskView::getState,
                        TaskView::getSite,
                        TaskView::getReady,
                        TaskView::getDelayedMove,
                        TaskView::getPreparing)
                .containsExactly(TASK_STATE_RUNNING, ORIGIN, false, MOVE_CAUSE_OFFLOAD, true);
        assertThat(city.getSite(ORIGIN).getDelayedMoveCount()).isZero();
        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_TASK_BUSY);
        assertThat(city.submitTask(HOST, createTask("competitor")).getReason()).isEqualTo(REFUSAL_REASON_NO_CAPACITY);
        awaitReady(TASK);

        assertThat(city.getTask(ORIGIN, TASK).hasDelayedMove()).isFalse();
        assertThat(listEventKinds(TASK))
                .containsSubsequence(EVENT_KIND_READY, EVENT_KIND_NOT_READY, EVENT_KIND_STARTED, EVENT_KIND_READY)
                .filteredOn(EVENT_KIND_PLACED::equals)
                .hasSize(2);
    }

    @Test
    void shedAndRecallWaitForTheStop() {
        startTaskAtOrigin(STOP_MILLIS);

        List<Answer> answers = sendRequest(ORIGIN, ClientRequest.newBuilder().setShedTaskCount(1))
                .getShed()
                .getResultsList();
        assertPreparing(answers.getFirst(), HOST);
        city.advanceMillis(STOP_MILLIS);
        assertPreparing(city.recallTask(ORIGIN, TASK), ORIGIN);
        assertCommittedTaskCount(ORIGIN, 1);
        city.advanceMillis(STOP_MILLIS);

        assertMovedOnce(ORIGIN, HOST, ORIGIN);
        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void drainOfAnotherOriginsTaskIsNotBlockedWhileItStops() {
        startTaskAtHost(createSiteWithOneWorker(ORIGIN, 1));

        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(STOP_MILLIS - 1000);

        assertThat(city.sendDrainRequest(HOST, DrainRequest.newBuilder()))
                .extracting(DrainView::getRemainingTaskCount, DrainView::getBlockedTaskCount)
                .containsExactly(1, 0);
        city.advanceMillis(2000);
        assertMovedOnce(HOST, ORIGIN);
    }

    @Test
    void drainStopsTheTaskOnceAlthoughItsHostRepliesLate() {
        startTaskAtHost(createSiteWithOneWorker(ORIGIN, 1));
        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.recordFrames(hasMessage(SiteMessage::hasSuspend)).awaitFrame();

        CityFixture.FrameCapture replies = city.interceptFrames(isFrom(HOST).and(isTo(ORIGIN)));
        city.advanceMillis(1400);
        replies.deliverFrames();
        city.advanceMillis(STOP_MILLIS);

        assertMovedOnce(HOST, ORIGIN);
    }

    @Test
    void returnWaitsForTheStop() {
        startTaskAtHost(createSiteWithPolicy(ORIGIN, 4, createWatermarkPolicy(0.9, 0.8)));

        city.advanceMillis(STOP_MILLIS + 4000);

        assertMovedOnce(HOST, ORIGIN);
    }

    @Test
    void latencyMoveWaitsForTheStop() {
        startTaskAtHost(createSiteWithOneWorker(ORIGIN, 1));

        city.setRoundTrip(ORIGIN, HOST, 150);
        city.advanceMillis(STOP_MILLIS + 10_000);

        assertMovedOnce(HOST, ORIGIN);
    }

    @Test
    void watermarkShedsNoFurtherTaskWhileTheFirstOnesStop() {
        startCity(
                CityFixture.builder()
                        .addSite(createSiteWithPolicy(ORIGIN, 10, createWatermarkPolicy(0.75, 0.6)))
                        .addSites(HOST),
                STOP_MILLIS);
        placeTasks(ORIGIN, "task", 8, ORIGIN);

        city.advanceMillis(3 * STOP_MILLIS);

        assertCommittedTaskCount(HOST, 2);
        assertThat(createIds("task", 8).stream().flatMap(id -> city.listExecutions(id).stream()))
                .hasSize(8 + 2);
    }

    @Test
    void roomIsMadeForAPendingTask() {
        startCity(
                CityFixture.builder().addSite(createSiteWithTwoWorkers()).addSite(createSiteWithOneWorker(HOST, 1)),
                STOP_MILLIS);
        city.submitPinnedTask(ORIGIN, createTask(TASK), WORKER);
        city.submitPinnedTask(ORIGIN, createTask("tight").setLatencyLimitMs(5), WORKER + 1);

        city.getNode(ORIGIN, WORKER + 1).cutPower();
        city.advanceMillis(STOP_MILLIS + 6000);

        assertMovedOnce(ORIGIN, HOST);
        assertRunningAt("tight", ORIGIN);
    }

    @Test
    void drainKeepsTheOtherMachinesCapacityWhileTheTaskStops() {
        startTaskBesideFreeMachine();

        city.sendDrainRequest(
                ORIGIN, DrainRequest.newBuilder().setMachine(WORKER).setDraining(true));
        city.advanceMillis(STOP_MILLIS / 2);

        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(2);
        assertRefused(city.submitTask(ORIGIN, createTask("competitor")), REFUSAL_REASON_NO_SITE_WITHIN_LIMIT);
        city.advanceMillis(STOP_MILLIS);

        assertThat(city.listExecutions(TASK)).extracting(Execution::machine).containsExactly(WORKER, WORKER + 1);
        assertCommittedTaskCount(ORIGIN, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 5000})
    void drainWithinASiteSurvivesAFailover(int delayMillis) {
        startTaskBesideFreeMachine();

        city.sendDrainRequest(
                ORIGIN, DrainRequest.newBuilder().setMachine(WORKER).setDraining(true));
        city.advanceMillis(delayMillis);
        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(STOP_MILLIS + 1000);

        assertThat(city.listExecutions(TASK)).extracting(Execution::machine).containsExactly(WORKER, WORKER + 1);
        assertCommittedTaskCount(ORIGIN, 1);
    }

    @Test
    void shutdownKeepsTheLeaseUntilTheTaskHasStopped() {
        startTaskBesideFreeMachine();

        city.getNode(ORIGIN, WORKER).shutDown(/* evacuationNanos= */ 0);
        city.advanceMillis(STOP_MILLIS + 200);

        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).containsExactly(Reason.SHUTDOWN, null);
        assertThat(city.getNode(ORIGIN, WORKER).isAlive()).isFalse();
    }

    @Test
    void shutdownThatEvacuatesKeepsTheLeaseUntilTheTaskHasStopped() {
        startTaskBesideFreeMachine();

        city.getNode(ORIGIN, WORKER).shutDown();
        city.runUntil(() -> !city.getNode(ORIGIN, WORKER).isAlive(), STOP_MILLIS + 4000);
        city.advanceMillis(200);

        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).containsExactly(Reason.SUSPENDED, null);
        assertThat(city.listExecutions(TASK).getLast().startUs()
                        - city.listExecutions(TASK).getFirst().stopUs())
                .isBetween(0L, 200_000L);
    }

    @Test
    void shutdownReturnsAQuickTaskWithoutWaitingForASlowOne() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 2))
                .addSites(HOST)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.getNode(ORIGIN, WORKER).getProcessModel().setStopNanos(Timing.fromMillis(STOP_MILLIS));
        city.submitTask(ORIGIN, createTask("slow"));

        city.getNode(ORIGIN, WORKER).shutDown();
        city.advanceMillis(1000);

        assertRunningAt(TASK, HOST);
        city.advanceMillis(STOP_MILLIS);
        assertRunningAt("slow", HOST);
    }

    @Test
    void shutdownOfAWholeSiteKeepsItsQuorumUntilTheTaskHasStopped() {
        startTaskBesideFreeMachine();

        for (SimulatedNode node : city.listNodes(ORIGIN)) {
            node.shutDown();
            city.advanceMillis(20);
        }
        city.advanceMillis(STOP_MILLIS + 4000);

        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).containsExactly(Reason.SHUTDOWN);
        assertThat(city.listNodes(ORIGIN)).noneMatch(SimulatedNode::isAlive);
    }

    @Test
    void shutdownWithoutALeaderEndsWithTheLease() {
        startTaskBesideFreeMachine();
        city.isolateNode(city.getNode(ORIGIN, WORKER));

        city.getNode(ORIGIN, WORKER).shutDown();
        city.advanceMillis(5500);

        assertThat(city.getNode(ORIGIN, WORKER).isAlive()).isFalse();
    }

    private static SitePolicy createWatermarkPolicy(double highWatermark, double lowWatermark) {
        return new SitePolicy(highWatermark, lowWatermark, null, null, null, 1.0, null);
    }

    private static CitySite createSiteWithTwoWorkers() {
        return CitySite.of(ORIGIN, null, 1000, surroundWithVoters(new MachineGroup(2, 1, 16_384)));
    }

    private void startTaskBesideFreeMachine() {
        startCity(CityFixture.builder().addSite(createSiteWithTwoWorkers()), STOP_MILLIS);
        assertPlaced(city.submitPinnedTask(ORIGIN, createTask(TASK), WORKER), ORIGIN);
    }

    private void startTaskAtHost(CitySite origin) {
        startCity(CityFixture.builder().addSite(origin).addSite(createSiteWithOneWorker(HOST, 1)), STOP_MILLIS);
        assertPlaced(submitTaskToHost(), HOST);
    }

    private void assertMovedOnce(String... expectedSites) {
        assertExecutionSites(TASK, expectedSites);
        assertRunningAt(TASK, expectedSites[expectedSites.length - 1]);
        assertThat(city.listExecutions(TASK).getFirst().stopReason()).isEqualTo(Reason.SUSPENDED);
    }
}
