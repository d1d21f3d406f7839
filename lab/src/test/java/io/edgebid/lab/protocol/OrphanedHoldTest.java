package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault occurs while a task stops for a move to the last free slot. The move's request is no longer refused. */
class OrphanedHoldTest extends AbstractLongStopTest {
    @Test
    void updateIsNotRefusedForItsOwnHoldAtTheOrigin() {
        startTask(2, 0);

        CompletableFuture<ClientReply> reply = city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setPutTask(
                                SubmitTask.newBuilder().setSpec(createTask(TASK).setParameters("2"))));
        crashLeaderDuringTheStop(ORIGIN);

        assertPreparing(city.awaitAnswer(reply), ORIGIN);
        city.advanceMillis(6000);
        assertExecutionSites(TASK, ORIGIN, ORIGIN);
    }

    @Test
    void offloadIsNotRefusedForItsOwnHoldAtAnotherSite() {
        startTask(1, 1);

        CompletableFuture<ClientReply> reply = startOffload(TASK, /* maxPreparationMillis= */ 0);
        crashLeaderDuringTheStop(HOST);

        assertPreparing(city.awaitAnswer(reply), HOST);
        city.advanceMillis(6000);
        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    @Test
    void offloadThatHasStoppedItsTaskIsNotRefusedIfItsWinnerIsCutOffToo() {
        startTask(1, 1);

        CompletableFuture<ClientReply> reply = startOffload(TASK, /* maxPreparationMillis= */ 0);
        crashLeaderDuringTheStop(HOST);
        city.partitionSites(HOST);

        assertPendingOffloadCompletes(city.awaitAnswer(reply));
    }

    /** At the crash, the move is undecided, decided after 1 s of the stop, or waits only for its confirm. */
    @ParameterizedTest
    @CsvSource({"3000, 300", "3000, 1100", "100, 300"})
    void offloadThatHasStoppedItsTaskIsNotRefusedIfItsHoldExpires(double stopMillis, double crashMillis) {
        startTask(1, 1, stopMillis);
        FrameCapture instructions = city.interceptFrames(
                isTo(HOST).and(hasMessage(message -> message.hasPrepare() || message.hasConfirm())));
        ClientRequest.Builder request = ClientRequest.newBuilder()
                .setIdempotencyKey("offload")
                .setOffloadTaskId(TASK)
                .setMaxPreparationNanos(0);
        var _ = city.startRequest(ORIGIN, request);
        city.advanceMillis(crashMillis);
        assertThat(city.listHolds(HOST)).hasSize(1);
        List<SimulatedNode> voters = city.listNodes(ORIGIN).subList(0, WORKER);
        voters.forEach(SimulatedNode::kill);
        city.advanceMillis(2300);
        assertThat(city.listHolds(HOST)).isEmpty();
        instructions.stopCapture();
        voters.forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(8000);

        assertPendingOffloadCompletes(sendRequest(ORIGIN, request).getAnswer());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestThatHasStoppedItsTaskIsNotRefusedIfTheHostIsCutOff(boolean update) {
        startGuest();
        ClientRequest.Builder request = update
                ? ClientRequest.newBuilder()
                        .setPutTask(
                                SubmitTask.newBuilder().setSpec(createTask(TASK).setParameters("2")))
                : ClientRequest.newBuilder().setOffloadTaskId(TASK).setMaxPreparationNanos(0);
        CompletableFuture<ClientReply> reply = city.startRequest(ORIGIN, request);
        city.advanceMillis(50);
        city.cutLink(ORIGIN, HOST);

        assertPreparing(city.awaitAnswer(reply), ORIGIN);

        city.advanceMillis(500);
        city.healCuts();
        city.advanceMillis(6000);
        assertExecutionSites(TASK, HOST, ORIGIN);
    }

    @Test
    void offloadThatHasStoppedItsTaskIsNotRefusedAfterAPauseOfTheLeader() {
        startCity(
                CityFixture.builder().addSite(ORIGIN, 1, 1).addSite(createSiteWithOneWorker(HOST, 1)),
                /* stopMillis= */ 2500);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        awaitReady(TASK);
        CompletableFuture<ClientReply> reply = startOffload(TASK, /* maxPreparationMillis= */ 0);
        city.advanceMillis(300);

        city.getNode(ORIGIN, 0).pause();
        city.advanceMillis(1400);
        city.getNode(ORIGIN, 0).resume();

        assertPendingOffloadCompletes(city.awaitAnswer(reply));
    }

    /** The host gives the stopped task up during the outage, so the task reaches its winner without a source. */
    @Test
    void updateThatHasStoppedItsTaskIsNotRefusedAfterARestartOfTheWholeOrigin() {
        startCity(
                CityFixture.builder()
                        .addSite(ORIGIN, 3, 0)
                        .addSite(createSiteWithOneWorker(HOST, 1))
                        .addSite(createSiteWithOneWorker(SPARE, 1)),
                /* stopMillis= */ 500);
        assertPlaced(submitTaskToHost(), HOST);
        FrameCapture prepares = city.interceptFrames(hasMessage(message -> message.hasPrepare()));
        ClientRequest.Builder request = ClientRequest.newBuilder()
                .setIdempotencyKey("update")
                .setPutTask(SubmitTask.newBuilder().setSpec(createTask(TASK)).setHost(SPARE));
        var _ = city.startRequest(ORIGIN, request);
        city.advanceMillis(300);
        city.listNodes(ORIGIN).forEach(SimulatedNode::kill);
        city.advanceMillis(15_000);
        restartSite(ORIGIN);
        city.advanceMillis(8000);
        prepares.stopCapture();

        Answer answer = sendRequest(ORIGIN, request).getAnswer();
        city.advanceMillis(8000);

        assertThat(city.listExecutions(TASK)).hasSizeGreaterThan(1);
        assertThat(answer.getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
    }

    private void assertPendingOffloadCompletes(Answer answer) {
        assertThat(answer)
                .as("%s", answer)
                .extracting(Answer::getOutcome, Answer::getSite, Answer::getStarted)
                .containsExactly(Outcome.OUTCOME_PLACED, HOST, false);
        city.advanceMillis(6000);
        city.healCuts();
        city.advanceMillis(20_000);
        assertRunningAt(TASK, HOST);
    }

    private void startTask(int originSlotCount, int hostSlotCount) {
        startTask(originSlotCount, hostSlotCount, /* stopMillis= */ 3000);
    }

    /** The task is still loading, so no request prepares it. */
    private void startGuest() {
        startCity(
                CityFixture.builder()
                        .addSite(createSiteWithOneWorker(ORIGIN, 1))
                        .addSite(createSiteWithOneWorker(HOST, 1)),
                /* stopMillis= */ 100);
        assertPlaced(submitTaskToHost(), HOST);
    }

    private void startTask(int originSlotCount, int hostSlotCount, double stopMillis) {
        startCity(
                CityFixture.builder()
                        .addSite(createSiteWithOneWorker(ORIGIN, originSlotCount))
                        .addSite(createSiteWithOneWorker(HOST, hostSlotCount)),
                stopMillis);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        awaitReady(TASK);
    }

    private void crashLeaderDuringTheStop(String winner) {
        city.advanceMillis(300);
        assertThat(city.listHolds(winner)).hasSize(1);
        city.getLeader(ORIGIN).kill();
    }
}
