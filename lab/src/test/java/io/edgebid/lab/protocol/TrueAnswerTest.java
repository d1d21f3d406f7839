package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.MoveTrace;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal changes nothing, and a placement is the one that its request asked for. */
class TrueAnswerTest extends AbstractUpdateTest {
    TrueAnswerTest() {
        stateSize = 100;
    }

    @ParameterizedTest
    @ValueSource(strings = {"detector", "other"})
    void updateStartsAtItsHostAndMachine(String model) {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        putTask(createTask(TASK));
        awaitReady(TASK);
        SubmitTask.Builder pinned = SubmitTask.newBuilder()
                .setSpec(createTask(TASK).setModel(model))
                .setHost(HOST)
                .setMachine(2);

        awaitMove(putTask(pinned), HOST);

        assertThat(getTask().getMachine()).isEqualTo(2);
        assertPlaced(putTask(pinned), HOST);
        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    @Test
    void hostDecidesWhetherItHasAMachineThatTheOriginsDirectoryLacks() {
        city = CityFixture.builder().addSites(ORIGIN).addSite(HOST, 4, 1).startCity();
        Directory directory = city.getSimulation().getDirectory();
        Site host = directory.getSite(HOST);
        Directory older = new Directory(List.of(
                directory.getSite(ORIGIN),
                new Site(
                        HOST,
                        host.district(),
                        host.uplinkMbps(),
                        host.machines().subList(0, 3))));
        city.listNodes(ORIGIN).forEach(node -> node.replaceDirectory(older));
        city.advanceMillis(5000);
        SubmitTask.Builder submission =
                SubmitTask.newBuilder().setSpec(createTask(TASK)).setHost(HOST);

        assertRefused(putTask(submission.setMachine(4)), RefusalReason.REFUSAL_REASON_NO_CAPACITY);
        assertThat(putTask(submission.setMachine(3)).getMachine()).isEqualTo(3);
    }

    @Test
    void pendingUpdateKeepsItsHost() {
        startReadyTaskAt(ORIGIN, createTask(TASK));
        assertThat(putTask(SubmitTask.newBuilder().setSpec(createTask(TASK)).setHost(HOST))
                        .getPreparing())
                .isTrue();

        city.partitionSites(HOST);
        city.getLeader(ORIGIN).kill();
        city.advanceMillis(10_000);
        assertExecutionSites(TASK, ORIGIN);
        city.healCuts();
        city.advanceMillis(10_000);

        assertExecutionSites(TASK, ORIGIN, HOST);
        assertThat(getTask().hasDelayedMove()).isFalse();
    }

    @Test
    void placedEventOfAnUpdateHasItsLimitAndPriority() {
        startReadyTaskAt(ORIGIN, createTask(TASK));

        putTask(createTask(TASK).setLatencyLimitMs(150).setPriority(9));

        assertThat(city.callSite(ORIGIN, ClientRequest.newBuilder().setGetHistoryTaskId(TASK))
                        .getEvents()
                        .getEventsList())
                .filteredOn(event -> event.getKind() == EventKind.EVENT_KIND_PLACED)
                .map(event -> EventTable.parseDetails(event).getMove())
                .last()
                .extracting(MoveTrace::getLatencyLimitMs, MoveTrace::getPriority)
                .containsExactly(150.0, 9);
    }

    @Test
    void offloadOfADelayedShedDoesNotBringItsTaskBack() {
        startReadyTaskAt(ORIGIN, createTask(TASK));
        SimulatedNode follower =
                city.getNode(ORIGIN, (city.getLeader(ORIGIN).getId().index() + 1) % 3);
        ClientRequest.Builder shed =
                ClientRequest.newBuilder().setIdempotencyKey("shed").setShedTaskCount(1);
        FrameCapture plans =
                city.interceptFrames(sent -> sent.frame().getReply().getReply().hasShedPlan());
        follower.sendRequest(shed.build(), _ -> {});
        plans.awaitFrame();
        follower.kill();
        plans.stopCapture();
        Answer offload = city.offloadTask(ORIGIN, TASK);
        awaitMove(offload, offload.getSite());
        awaitReady(TASK);

        assertRefused(city.callSite(ORIGIN, shed).getShed().getResults(0), RefusalReason.REFUSAL_REASON_TASK_BUSY);

        assertRunningAt(TASK, offload.getSite());
    }

    @Test
    void offloadThatIsRefusedForLackOfForwardingUplinkDoesNotStopItsTask() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        city.listNodes(ORIGIN).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(100)));
        List<String> taskIds = createIds("camera", 6);
        taskIds.forEach(id -> city.submitTask(ORIGIN, createTask(id).setForwardingMbps(400)));
        taskIds.forEach(this::awaitReady);

        List<Answer> answers =
                awaitAnswers(taskIds.stream().map(id -> startOffload(id, 0)).toList());

        assertThat(answers)
                .filteredOn(answer -> answer.getReason() == RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK)
                .hasSize(4)
                .allSatisfy(answer -> assertExecutionSites(answer.getTaskId(), ORIGIN));
    }

    @Test
    void unchangedPutIsNotStartedWhileItsHostIsUnreachable() {
        startReadyTaskAt(HOST, createTask(TASK));
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(2500);

        assertRefused(putTask(createTask(TASK)), RefusalReason.REFUSAL_REASON_TASK_BUSY);

        restartSite(HOST);
        awaitReady(TASK);
    }

    /** The offload is decided after 1 s of the stop. */
    @ParameterizedTest
    @ValueSource(ints = {400, 1500})
    void unchangedPutIsNotStartedWhileAMoveStopsItsTask(int putDelayMillis) {
        startTaskAtOrigin(/* stopMillis= */ 3000);
        awaitReady(TASK);
        var offload = startOffload(TASK, /* maxPreparationMillis= */ 0);
        city.advanceMillis(putDelayMillis);

        assertRefused(putTask(createTask(TASK)), RefusalReason.REFUSAL_REASON_TASK_BUSY);

        awaitMove(city.awaitAnswer(offload), HOST);
        assertPlaced(putTask(createTask(TASK)), HOST);
    }

    @Test
    void unchangedPutIsNotStartedForAnExecutionThatEndedInAnOutageOfItsOrigin() {
        startReadyTaskAt(HOST, createTask(TASK));
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.listNodes(ORIGIN).forEach(SimulatedNode::kill);
        city.advanceMillis(20_000);
        restartSite(ORIGIN);

        assertRefused(putTask(createTask(TASK)), RefusalReason.REFUSAL_REASON_TASK_BUSY);

        restartSite(HOST);
        awaitReady(TASK);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void newLeaderWaitsForTheReportOfAMachineThatATaskNeeds(String site) {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(createSiteWithOneWorker(HOST, 1))
                .startCity();
        FrameCapture reports = city.interceptFrames(
                sent -> sent.sender().equals(city.getNode(site, WORKER).getId())
                        && sent.frame().hasWorkerReport());
        SimulatedNode leader = city.getLeader(site);
        leader.kill();
        city.runUntil(() -> city.getSimulation().findLeader(site).isPresent(), 2000);

        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        city.getLeader(ORIGIN)
                .sendRequest(
                        ClientRequest.newBuilder()
                                .setSubmit(SubmitTask.newBuilder()
                                        .setSpec(createTask(TASK))
                                        .setHost(site)
                                        .setMachine(WORKER))
                                .build(),
                        reply::complete);
        city.advanceMillis(100);
        reports.deliverFrames();

        assertPlaced(city.awaitAnswer(reply), site);
    }

    @Test
    void submissionThatAReadHasShownIsNotRefused() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
        ClientRequest.Builder submission = ClientRequest.newBuilder()
                .setIdempotencyKey("submission")
                .setSubmit(SubmitTask.newBuilder().setSpec(createTask(TASK)));
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        city.getLeader(ORIGIN).sendRequest(submission.build(), _ -> {});
        confirms.awaitFrame();
        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_PENDING);
        city.listNodes(ORIGIN).forEach(SimulatedNode::kill);
        confirms.stopCapture();
        city.advanceMillis(5000);
        restartSite(ORIGIN);
        city.advanceMillis(3000);

        assertThat(sendRequest(ORIGIN, submission).getAnswer().getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        assertRunningAt(TASK, HOST);
    }
}
