package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_TASK_BUSY;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskDiff;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskSpecs;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** PUT: it creates a task, changes it by a move, or does nothing. */
class UpdateTest extends AbstractProtocolTest {
    private Answer first;

    @BeforeEach
    void startTask() {
        startTaskIn(CityFixture.builder());
    }

    private void startTaskIn(CityFixture.Builder builder) {
        city = builder.addSite(createSiteWithOneWorker(ORIGIN, 3))
                .addSite(createSiteWithOneWorker(HOST, 4))
                .addSite(SPARE, 3, 0)
                .startCity();
        first = putTask(createTask(TASK));
        assertPlaced(first, ORIGIN);
        city.runUntil(() -> getTask().getReady(), 10_000);
    }

    @Test
    void unchangedTaskKeepsItsExecution() {
        assertThat(putTask(createTask(TASK))).isEqualTo(first);
        assertThat(city.listExecutions(TASK)).hasSize(1);
    }

    @Test
    void newModelIsLoadedWhileTheTaskRuns() {
        Answer answer = putTask(createTask(TASK).setModel("other").setAcceleratorSlots(2));

        assertThat(answer.getPreparing()).isTrue();
        assertThat(getTask().getReady()).isTrue();
        assertThat(putTask(createTask(TASK).setModel("other").setAcceleratorSlots(2))
                        .getPreparing())
                .isTrue();
        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_TASK_BUSY);
        waitForModel("other");
        List<Execution> executions = city.listExecutions(TASK);
        assertThat(executions).hasSize(2);
        assertThat(executions.get(1).readyUs() - executions.get(0).stopUs()).isLessThan(20_000);
        assertCommittedSlots(2, 0);
    }

    @Test
    void taskThatOutgrowsItsSiteMoves() {
        assertThat(putTask(createTask(TASK).setAcceleratorSlots(4)).getSite()).isEqualTo(HOST);

        city.runUntil(() -> getTask().getSite().equals(HOST) && getTask().getReady(), 10_000);
        assertCommittedSlots(0, 4);
    }

    @Test
    void refusedUpdateLeavesTheTaskAsItWas() {
        TaskView before = getTask();

        assertRefused(putTask(createTask(TASK).setAcceleratorSlots(5)), REFUSAL_REASON_NO_CAPACITY);

        assertThat(getTask()).isEqualTo(before);
        assertCommittedSlots(1, 0);
    }

    @Test
    void refusedUpdateLeavesAnAcknowledgedOneItsWinner() {
        Answer acknowledged = putTask(createTask(TASK).setModel("other").setAcceleratorSlots(4));

        assertRefused(putTask(createTask(TASK).setAcceleratorSlots(5)), REFUSAL_REASON_NO_CAPACITY);

        waitForModel("other");
        assertThat(getTask().getSite()).isEqualTo(acknowledged.getSite());
        assertThat(listEventKinds(TASK)).doesNotContain(EventKind.EVENT_KIND_PREPARATION_ABORTED);
    }

    @Test
    void placedUpdateReplacesAnAcknowledgedOne() {
        putTask(createTask(TASK).setModel("other").setAcceleratorSlots(4));

        assertThat(putTask(createTask(TASK).setModel("third")).getSite()).isEqualTo(ORIGIN);

        waitForModel("third");
        assertThat(city.listExecutions(TASK)).hasSize(2);
        assertCommittedSlots(1, 0);
    }

    @Test
    void updateIsRefusedIfTheEarlierOneReachesItsCutoverFirst() {
        city.listNodes(ORIGIN).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(2000)));
        city.cancelTask(ORIGIN, TASK);
        putTask(createTask(TASK));
        awaitReady(TASK);
        putTask(createTask(TASK).setModel("other"));
        city.advanceMillis(CityFixture.LOAD_MILLIS - 300);
        CityFixture.FrameCapture bids = city.interceptFrames(hasMessage(SiteMessage::hasBid));
        CompletableFuture<ClientReply> later =
                startPut(createTask(TASK).setModel("third").setAcceleratorSlots(4));
        city.advanceMillis(500);

        bids.deliverFrames();

        assertRefused(city.awaitAnswer(later), REFUSAL_REASON_TASK_BUSY);
        waitForModel("other");
        assertCommittedSlots(1, 0);
    }

    @Test
    void updateCanBeTakenBackWhileItIsPrepared() {
        assertThat(putTask(createTask(TASK).setModel("other")).getPreparing()).isTrue();

        assertThat(putTask(createTask(TASK)))
                .isEqualTo(first.toBuilder()
                        .setVersion(first.getVersion().toBuilder().setNumber(2))
                        .build());

        city.advanceMillis(10_000);
        assertThat(city.listExecutions(TASK)).hasSize(1);
        assertCommittedSlots(1, 0);
    }

    @Test
    void acknowledgedUpdateOutlivesItsWinnerAndItsLeader() {
        assertThat(putTask(createTask(TASK).setModel("other").setAcceleratorSlots(4))
                        .getPreparing())
                .isTrue();

        city.getLeader(ORIGIN).kill();
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(10_000);
        assertThat(city.listExecutions(TASK)).hasSize(1);
        assertThat(getTask().getSpec().getAcceleratorSlots()).isOne();
        restartSite(HOST);

        waitForModel("other");
        assertCommittedSlots(0, 4);
    }

    @Test
    void taskResumesWithItsOldSizeIfTheConfirmIsLost() {
        CityFixture.FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        assertThat(putTask(createTask(TASK).setModel("other").setAcceleratorSlots(4))
                        .getSite())
                .isEqualTo(HOST);
        confirms.awaitFrame();
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        confirms.stopCapture();

        city.runUntil(() -> city.listExecutions(TASK).size() == 2, 15_000);
        assertThat(getTask().getSpec().getAcceleratorSlots()).isOne();
        restartSite(HOST);
        waitForModel("other");
        assertCommittedSlots(0, 4);
    }

    @Test
    void endedTasksIdIsReusedWithHigherTokensAndOutlivesItsRetention() {
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(10_000);
        long token = getTask().getFencingToken();
        city.cancelTask(ORIGIN, TASK);

        assertRefused(putTask(createTask(TASK).setAcceleratorSlots(5)), REFUSAL_REASON_NO_CAPACITY);
        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
        assertThat(putTask(createTask(TASK)).getFencingToken()).isGreaterThan(token);
        city.advanceMillis(630_000);

        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_RUNNING);
        assertCommittedSlots(1, 0);
    }

    @Test
    void diffNamesTheChangedFields() {
        TaskSpecs.Builder specs = TaskSpecs.newBuilder()
                .addTasks(createTask(TASK))
                .addTasks(createTask(TASK).setParameters("new").setPriority(9))
                .addTasks(createTask("absent"));

        assertThat(city.callSite(ORIGIN, ClientRequest.newBuilder().setDiffTasks(specs))
                        .getDiffs()
                        .getTasksList())
                .containsExactly(
                        TaskDiff.newBuilder()
                                .setTaskId(TASK)
                                .setExists(true)
                                .setVersion(first.getVersion())
                                .build(),
                        TaskDiff.newBuilder()
                                .setTaskId(TASK)
                                .setExists(true)
                                .setVersion(first.getVersion())
                                .addFields("priority")
                                .addFields("parameters")
                                .build(),
                        TaskDiff.newBuilder().setTaskId("absent").build());
    }

    @Test
    void diffRejectsWhatPutRejects() {
        for (TaskSpec.Builder spec : List.of(
                createTask(TASK).setForwardingMbps(5),
                createTask(TASK).addAllowedDistricts("absent"),
                createTask("new").addAllowedDistricts("absent"))) {
            ClientReply diff = city.awaitReply(city.startRequest(
                    ORIGIN,
                    ClientRequest.newBuilder()
                            .setDiffTasks(TaskSpecs.newBuilder().addTasks(spec))));

            assertThat(diff.getError().getDetail())
                    .isEqualTo("task " + spec.getId() + ": "
                            + city.awaitReply(startPut(spec)).getError().getDetail());
        }
    }

    @Test
    void forwardingUplinkCannotChange() {
        assertThat(city.awaitReply(startPut(createTask(TASK).setForwardingMbps(5)))
                        .getError()
                        .getDetail())
                .startsWith("forwarding_mbps must stay 0");
    }

    private void waitForModel(String model) {
        city.runUntil(
                () -> getTask().getSpec().getModel().equals(model) && getTask().getReady(), 30_000);
    }

    private void assertCommittedSlots(int originSlotCount, int hostSlotCount) {
        city.advanceMillis(3000);
        assertThat(getTask().hasDelayedMove()).isFalse();
        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(originSlotCount);
        assertThat(city.getSite(HOST).getCommitted().getAcceleratorSlots()).isEqualTo(hostSlotCount);
    }

    private TaskView getTask() {
        return city.getTask(ORIGIN, TASK);
    }

    private Answer putTask(TaskSpec.Builder task) {
        return city.awaitAnswer(startPut(task));
    }

    private CompletableFuture<ClientReply> startPut(TaskSpec.Builder task) {
        return city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder().setPutTask(SubmitTask.newBuilder().setSpec(task)));
    }
}
