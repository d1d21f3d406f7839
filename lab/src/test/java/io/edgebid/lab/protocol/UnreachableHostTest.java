package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.EventKind.EVENT_KIND_CANCELLED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_CANCELLING;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_HOST_REACHABLE;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_HOST_UNREACHABLE;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_PLACED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_READY;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_STARTED;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE;
import static io.edgebid.core.proto.TaskState.TASK_STATE_CANCELLED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_CANCELLING;
import static io.edgebid.core.proto.TaskState.TASK_STATE_PENDING;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an origin says about a task whose host it cannot reach. */
class UnreachableHostTest extends AbstractProtocolTest {
    @BeforeEach
    void placeTaskAtHost() {
        city = CityFixture.builder()
                .addSites(ORIGIN, HOST, "witness-1", "witness-2", "witness-3")
                .startCity();
        sendRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder()
                                .setSpec(createTask(TASK))
                                .setHost(HOST)));
        awaitReady(TASK);
    }

    @Test
    void taskIsCancellingUntilItsStopIsCertain() {
        city.partitionSites(ORIGIN);

        assertThat(city.cancelTask(ORIGIN, TASK))
                .extracting(TaskView::getState, TaskView::getSite)
                .containsExactly(TASK_STATE_CANCELLING, HOST);
        city.advanceMillis(40_000);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_CANCELLING);
        assertThat(listEventKinds(TASK)).endsWith(EVENT_KIND_CANCELLING);
        city.healCuts();
        city.advanceMillis(1000);

        assertThat(city.listRunningSites(TASK)).isEmpty();
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_CANCELLED);
        assertThat(listEventKinds(TASK)).endsWith(EVENT_KIND_CANCELLING, EVENT_KIND_CANCELLED);
    }

    @Test
    void cancelTravelsThroughTheWitnesses() {
        city.cutLink(ORIGIN, HOST);

        assertThat(city.cancelTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_CANCELLED);
        assertThat(city.listRunningSites(TASK)).isEmpty();
        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void taskOnAnIsolatedMachineIsCancellingUntilItsLeaseIsOver() {
        city.isolateNode(city.getNode(HOST, city.getTask(ORIGIN, TASK).getMachine()));

        assertThat(city.cancelTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_CANCELLING);
        city.advanceMillis(4000);

        assertThat(city.listRunningSites(TASK)).isEmpty();
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_CANCELLED);
    }

    @Test
    void statusSaysSinceWhenTheHostIsUnreachableAlsoAfterAFailover() {
        city.advanceMillis(5000);
        city.partitionSites(ORIGIN);
        city.advanceMillis(2200);

        TaskView task = city.getTask(ORIGIN, TASK);
        Event event = sendRequest(ORIGIN, ClientRequest.newBuilder().setGetHistoryTaskId(TASK))
                .getEvents()
                .getEventsList()
                .getLast();
        assertThat(task.getReady()).isFalse();
        assertThat(event.getKind()).isEqualTo(EVENT_KIND_HOST_UNREACHABLE);
        assertThat(event.getUnixMillis() - task.getUnreachableSinceUnixMillis()).isBetween(2000L, 2200L);
        assertThat(city.getSite(ORIGIN).getUnreachableTaskCount()).isEqualTo(1);
        assertRefused(city.recallTask(ORIGIN, TASK), REFUSAL_REASON_SITE_UNREACHABLE);
        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(10_000);
        assertThat(city.getTask(ORIGIN, TASK)).isEqualTo(task);
        city.healCuts();
        city.advanceMillis(1500);

        assertThat(city.getTask(ORIGIN, TASK))
                .extracting(TaskView::getReady, TaskView::getUnreachableSinceUnixMillis)
                .containsExactly(true, 0L);
        assertThat(listEventKinds(TASK)).endsWith(EVENT_KIND_HOST_REACHABLE, EVENT_KIND_READY);
    }

    @Test
    void hostIsUnreachableIfOnlyTheOriginsMessagesAreLost() {
        city.changeLinks(faults -> faults.withPartition(List.of(ORIGIN), null, true));
        city.advanceMillis(15_000);

        assertThat(city.getTask(ORIGIN, TASK).getReady()).isFalse();
        assertThat(listEventKinds(TASK))
                .endsWith(EVENT_KIND_READY, EVENT_KIND_HOST_UNREACHABLE)
                .containsOnlyOnce(EVENT_KIND_HOST_UNREACHABLE);
    }

    @Test
    void failoverOfTheOriginKeepsTheTaskReadyWithoutAnEvent() {
        city.getLeader(ORIGIN).cutPower();

        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
        city.advanceMillis(5000);
        assertThat(listEventKinds(TASK)).containsExactly(EVENT_KIND_PLACED, EVENT_KIND_STARTED, EVENT_KIND_READY);
    }

    @ParameterizedTest
    @CsvSource({"2, 3500", "3, 3500", "2, 8000", "3, 8000"})
    void originThatHadNoLeaderSaysReadyOnlyAfterHearingFromTheHost(int pausedCount, int pauseMs) {
        city.submitTask(ORIGIN, createTask("local"));
        awaitReady("local");
        List<SimulatedNode> paused = listLeaderFirst().subList(0, pausedCount);

        paused.forEach(SimulatedNode::pause);
        // One renewal waits in the buffers of the paused nodes.
        city.advanceMillis(1200);
        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(pauseMs - 1200);
        paused.forEach(SimulatedNode::resume);

        assertThat(city.getTask(ORIGIN, TASK).getReady()).isFalse();
        city.healCuts();
        awaitReady(TASK);
        awaitReady("local");
    }

    @ParameterizedTest
    @CsvSource({"2, 2100", "3, 2100", "3, 8000"})
    void originsOwnPauseIsNotBlamedOnTheHost(int pausedCount, int pauseMs) {
        List<SimulatedNode> paused = listLeaderFirst().subList(0, pausedCount);

        paused.forEach(SimulatedNode::pause);
        city.advanceMillis(pauseMs);
        paused.forEach(SimulatedNode::resume);
        city.advanceMillis(5000);

        assertThat(listEventKinds(TASK)).doesNotContain(EVENT_KIND_HOST_UNREACHABLE, EVENT_KIND_HOST_REACHABLE);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
    }

    @Test
    void hostThatWasCutOffDuringTheOriginsPauseIsUnreachable() {
        city.listNodes(ORIGIN).forEach(SimulatedNode::pause);
        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(2100);
        city.listNodes(ORIGIN).forEach(SimulatedNode::resume);
        city.advanceMillis(3000);

        assertThat(listEventKinds(TASK)).endsWith(EVENT_KIND_HOST_UNREACHABLE);
    }

    private List<SimulatedNode> listLeaderFirst() {
        return city.listNodes(ORIGIN).stream()
                .sorted(Comparator.comparing(node -> !node.equals(city.getLeader(ORIGIN))))
                .toList();
    }

    @Test
    void localTaskIsNotReadyAfterItsWholeSiteWasPausedPastTheLease() {
        city.submitTask(ORIGIN, createTask("local"));
        awaitReady("local");

        city.listNodes(ORIGIN).forEach(SimulatedNode::pause);
        city.advanceMillis(5000);
        city.listNodes(ORIGIN).forEach(SimulatedNode::resume);

        assertThat(city.getTask(ORIGIN, "local").getReady()).isFalse();
    }

    @Test
    void failureThatAnUnreachableHostReportsMakesTheTaskPending() {
        Fault fault = new Fault(Long.MAX_VALUE, Timing.fromMillis(3000));
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setFaults((_, _) -> fault));
        sendRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder()
                                .setSpec(createTask("failing"))
                                .setHost(HOST)));

        city.changeLinks(faults -> faults.withPartition(List.of(ORIGIN), null, true));
        city.advanceMillis(3200);

        assertThat(city.getTask(ORIGIN, "failing"))
                .extracting(TaskView::getState, TaskView::getFailureCount)
                .containsExactly(TASK_STATE_PENDING, 1);
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setFaults((_, _) -> Fault.NONE));
    }
}
