package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.storage.ExecutionFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node stops or crashes while no leader can record the states of its tasks. */
class SavedStateTest extends AbstractCheckpointTest {
    /** A size of 0 is a task that reports its state only at its stop. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 100_000})
    void siteThatStopsInTurnKeepsEveryFinalState(int size) {
        stateSize = size;
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 3));
        List<String> ids = createIds(TASK, 6);
        ids.forEach(id -> assertPlaced(city.submitTask(ORIGIN, createTask(id)), ORIGIN));
        city.advanceMillis(6000);

        city.listNodes(ORIGIN).forEach(this::shutDown);
        restartSite(ORIGIN);

        ids.forEach(this::awaitReady);
        ids.forEach(this::assertNoStateLost);
        city.advanceMillis(1000);
        city.listNodes(ORIGIN)
                .forEach(node -> assertThat(node.getDisk().listFiles()).doesNotContain(ExecutionFile.FILE_NAME));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 100_000})
    void pendingTaskContinuesFromTheStateOfANodeThatReturnsLate(int size) {
        stateSize = size;
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(createSiteWithOneWorker(HOST, 1)));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        city.advanceMillis(6000);
        SimulatedNode worker = city.getNode(HOST, WORKER);
        city.isolateNode(worker);
        shutDown(worker);
        city.healCuts();
        city.advanceMillis(10_000);

        awaitNextExecution(() -> worker.restart(DiskState.INTACT), 20_000);

        assertNoStateLost(TASK);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a site cannot tell a node that stopped while it was cut off from one that crashed",
            withExceptions = AssertionError.class)
    void stopOfAnIsolatedNodeLosesNoStateBesideAFreeMachine() {
        stopIsolatedNodeBesideAFreeMachine();

        assertNoStateLost(TASK);
    }

    @Test
    void finalStateThatArrivesAfterTheRestartIsShownAsAnError() {
        SimulatedNode worker = stopIsolatedNodeBesideAFreeMachine();

        worker.restart(DiskState.INTACT);
        city.advanceMillis(3000);

        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).isEqualTo(Checkpoints.LATE_STATE_ERROR);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 100_000})
    void nodeThatStartsLateAfterARestartOfItsSiteKeepsItsState(int size) {
        stateSize = size;
        startCity(CityFixture.builder().addSite(createSiteWithOneWorker(ORIGIN, 1)));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        city.advanceMillis(6000);
        city.listNodes(ORIGIN).forEach(this::shutDown);
        city.listNodes(ORIGIN).subList(0, WORKER).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(30_000);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_PENDING);

        awaitNextExecution(this::restartDeadNodes, 20_000);

        assertNoStateLost(TASK);
    }

    @Test
    void finalStateOfAGuestThatReturnsWithItsWholeHostIsShownAsAnError() {
        startGuestOnLastNode(/* originSlots= */ 1);
        awaitNextExecution(() -> stopHost(/* votersCrash= */ true), 30_000);

        restartSite(HOST);
        city.advanceMillis(5000);

        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).isEqualTo(Checkpoints.LATE_STATE_ERROR);
    }

    @Test
    void guestOfAHostThatStopsInTurnContinuesFromItsFinalState() {
        startGuestOnLastNode(/* originSlots= */ 1);
        awaitNextExecution(() -> stopHost(/* votersCrash= */ false), 30_000);

        restartSite(HOST);
        city.advanceMillis(5000);

        assertNoStateLost(TASK);
        assertThat(hasReportedLoss(TASK)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingGuestContinuesWithoutAnErrorWhenItsWholeHostReturns(boolean votersCrash) {
        startGuestOnLastNode(/* originSlots= */ 0);
        stopHost(votersCrash);
        city.advanceMillis(10_000);

        awaitNextExecution(() -> restartSite(HOST), 30_000);
        city.advanceMillis(5000);

        assertNoStateLost(TASK);
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).isEmpty();
    }

    @Test
    void errorOfALateStateEndsWithTheNextCheckpointAtTheOrigin() {
        startGuestOnLastNode(/* originSlots= */ 1);
        city.advanceMillis(30_000);
        SimulatedNode worker = city.getNode(HOST, WORKER);
        city.isolateNode(worker);
        awaitNextExecution(() -> shutDown(worker), 20_000);
        city.healCuts();
        // The second execution takes a checkpoint before the late state arrives.
        stateSize = 100;
        city.advanceMillis(6000);
        stateSize = 0;
        worker.restart(DiskState.INTACT);
        city.runUntil(() -> !city.getTask(ORIGIN, TASK).getCheckpointError().isEmpty(), 10_000);

        stateSize = 100;
        city.advanceMillis(10_000);

        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).isEmpty();
    }

    @Test
    void stopThatTheLeaseCutsShortIsShownAsAnError() {
        stateSize = 100;
        startCity(CityFixture.builder().addSite(createSiteWithOneWorker(ORIGIN, 1)));
        SimulatedNode worker = city.getNode(ORIGIN, WORKER);
        worker.getProcessModel().setStopNanos(Timing.fromMillis(8000));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        city.advanceMillis(6000);
        city.listNodes(ORIGIN).subList(0, WORKER).forEach(SimulatedNode::kill);
        shutDown(worker);

        awaitNextExecution(this::restartDeadNodes, 20_000);

        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).contains("lease ended before it had stopped");
    }

    @Test
    void plannedMoveWritesNoFile() {
        stateSize = 100;
        startTaskAtOrigin();
        SimulatedNode worker = city.getNode(ORIGIN, WORKER);
        city.offloadTask(ORIGIN, TASK);

        for (int step = 0; step < 100; step++) {
            city.advanceMillis(50);
            assertThat(worker.getDisk().listFiles()).doesNotContain(ExecutionFile.FILE_NAME);
        }
    }

    @Test
    void siteThatStopsAtOnceStaysUntilOriginsHaveTheLargeStates() {
        stateSize = Checkpoints.MAX_STATE_BYTES;
        startCity(CityFixture.builder()
                .addSite(ORIGIN, 3, 4)
                .addSite(CitySite.of(HOST, null, 60, List.of(new MachineGroup(3, 2, 16_384)))));
        List<String> ids = createIds(TASK, 6);
        ids.forEach(id -> assertPlaced(submitToHost(ORIGIN, createTask(id), HOST), HOST));
        city.advanceMillis(10_000);

        city.listNodes(HOST).forEach(node -> node.shutDown(0));
        city.runUntil(
                () -> ids.stream().allMatch(id -> states.listExecutions(id).size() == 2), 30_000);

        ids.forEach(this::assertNoStateLost);
    }

    @Test
    void siteThatStopsWhileAnOriginIsDownStaysUntilAWitnessHasTheLargeStates() {
        int taskCount = 30;
        List<MachineGroup> machines = List.of(new MachineGroup(3, taskCount / 3, 1 << 20));
        startCity(CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, machines))
                .addSite(CitySite.of(HOST, null, 200, machines))
                .addSite(SPARE, 3, 0));
        List<String> ids = createIds(TASK, taskCount);
        ids.forEach(id -> assertPlaced(submitToHost(ORIGIN, createTask(id).setUplinkMbps(1), HOST), HOST));
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(10_000);

        city.listNodes(HOST).forEach(node -> node.shutDown(0));
        city.runUntil(() -> city.listNodes(HOST).stream().noneMatch(SimulatedNode::isAlive), 15_000);
        restartSite(ORIGIN);
        city.advanceMillis(15_000);

        assertThat(ids).allMatch(id -> states.listExecutions(id).size() == 2);
        ids.forEach(this::assertNoStateLost);
    }

    private void stopHost(boolean votersCrash) {
        List<SimulatedNode> nodes = city.listNodes(HOST);
        nodes.subList(0, WORKER).forEach(votersCrash ? SimulatedNode::kill : this::shutDown);
        shutDown(nodes.get(WORKER));
    }

    private void startGuestOnLastNode(int originSlots) {
        stateSize = 0;
        startCity(CityFixture.builder().addSite(ORIGIN, 3, originSlots).addSite(createSiteWithOneWorker(HOST, 1)));
        assertPlaced(originSlots == 0 ? city.submitTask(ORIGIN, createTask(TASK)) : submitTaskToHost(), HOST);
        city.advanceMillis(6000);
    }

    private SimulatedNode stopIsolatedNodeBesideAFreeMachine() {
        stateSize = 0;
        startCity(CityFixture.builder().addSite(ORIGIN, 4, 1));
        city.submitPinnedTask(ORIGIN, createTask(TASK), WORKER);
        city.advanceMillis(6000);
        SimulatedNode worker = city.getNode(ORIGIN, WORKER);
        city.isolateNode(worker);
        awaitNextExecution(() -> shutDown(worker), 20_000);
        city.healCuts();
        return worker;
    }

    private void restartDeadNodes() {
        city.listNodes(ORIGIN).stream().filter(node -> !node.isAlive()).forEach(node -> node.restart(DiskState.INTACT));
    }
}
