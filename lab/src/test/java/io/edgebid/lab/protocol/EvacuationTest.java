package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that gets SIGTERM keeps its tasks running until they have moved. */
class EvacuationTest extends AbstractRelocationTest {
    EvacuationTest() {
        stateSize = 0;
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void rollingRestartInterruptsNoTask(int machineCount) {
        startCity(CityFixture.builder().addSite(ORIGIN, machineCount, 4));
        List<String> taskIds = createIds(TASK, 8);
        taskIds.forEach(id -> city.submitTask(ORIGIN, createTask(id).setModel(id)));
        city.advanceMillis(2000);

        for (SimulatedNode node : city.listNodes(ORIGIN)) {
            node.shutDown();
            city.runUntil(() -> !node.isAlive(), 2500);
            node.restart(DiskState.INTACT);
            city.runUntil(() -> node.getStatus().ready(), 2000);
        }

        for (String id : taskIds) {
            assertThat(city.listExecutions(id)).hasSizeGreaterThan(1);
            assertNoOutage(id);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void taskMovesToAnotherSiteIfItsOwnIsFull(boolean hosted) {
        startCity(CityFixture.builder()
                .addSite(createSiteWithWorkers(ORIGIN, 1))
                .addSite(createSiteWithWorkers(HOST, 1))
                .addLink(ORIGIN, HOST, 30));
        String source = hosted ? HOST : ORIGIN;
        submitToHost(ORIGIN, createSlowChat(), source);
        awaitReady(TASK);

        shutDownWorker(source, 10_000);

        assertExecutionSites(TASK, source, hosted ? ORIGIN : HOST);
        assertNoOutage(TASK);
    }

    @Test
    void siteThatWasShutDownWaitsOnlyBrieflyForASilentPeer() {
        startCity(
                CityFixture.builder().addSite(ORIGIN, 3, 4).addSite(HOST, 3, 4).addLink(ORIGIN, HOST, 30));
        List<SimulatedNode> nodes = city.listNodes(ORIGIN);
        nodes.forEach(SimulatedNode::shutDown);
        city.runUntil(() -> nodes.stream().noneMatch(SimulatedNode::isAlive), 5000);
        city.listNodes(HOST).forEach(SimulatedNode::kill);

        nodes.forEach(node -> node.restart(DiskState.INTACT));

        city.runUntil(() -> nodes.stream().allMatch(node -> node.getStatus().ready()), 5000);
    }

    @Test
    void failoverDoesNotEndTheEvacuation() {
        startReadyTask(CityFixture.builder().addSite(createSiteWithWorkers(ORIGIN, 2)), createSlowChat());
        city.getNode(ORIGIN, WORKER).shutDown();
        city.advanceMillis(1000);

        city.getLeader(ORIGIN).kill();
        city.runUntil(() -> !city.getNode(ORIGIN, WORKER).isAlive(), 11_000);
        city.advanceMillis(100);

        assertNoOutage(TASK);
    }

    @Test
    void deadlineStopsATaskThatIsNotPreparedAndKeepsItsState() {
        startReadyTask(CityFixture.builder().addSite(createSiteWithWorkers(ORIGIN, 2)), createSlowChat());

        city.getNode(ORIGIN, WORKER).shutDown(Timing.fromMillis(3000));
        city.advanceMillis(2900);
        assertMachines(WORKER);
        city.advanceMillis(400);

        assertThat(city.getNode(ORIGIN, WORKER).isAlive()).isFalse();
        assertMachines(WORKER, WORKER + 1);
        assertNoStateLost(TASK);
    }

    @Test
    void taskThatFitsNowhereDelaysNoShutdown() {
        startReadyTask(
                CityFixture.builder().addSite(createSiteWithWorkers(ORIGIN, 1)).addSite(HOST, 3, 0), createSlowChat());

        shutDownWorker(ORIGIN, 600);

        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).containsExactly(Reason.SHUTDOWN);
    }

    @Test
    void evacuatingMachineTakesNoTask() {
        startCity(CityFixture.builder().addSite(ORIGIN, 4, 2));
        city.submitPinnedTask(ORIGIN, createSlowChat(), WORKER);
        awaitReady(TASK);

        city.getNode(ORIGIN, WORKER).shutDown();
        city.advanceMillis(500);

        assertThat(city.submitPinnedTask(ORIGIN, createTask("other"), WORKER).getStarted())
                .isFalse();
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
        city.advanceMillis(10_000);
    }

    @Test
    void wholeSiteStopsWithoutWaitingForOtherSites() {
        startReadyTask(
                CityFixture.builder().addSite(createSiteWithWorkers(ORIGIN, 2)).addSites(HOST), createSlowChat());

        for (SimulatedNode node : city.listNodes(ORIGIN)) {
            node.shutDown();
            city.advanceMillis(20);
        }
        city.runUntil(() -> city.listRunningSites(TASK).isEmpty(), 400);

        city.runUntil(() -> city.listNodes(ORIGIN).stream().noneMatch(SimulatedNode::isAlive), 3000);
    }

    @Test
    void workerWithoutALeaderStopsItsTaskBeforeItsLeaseEnds() {
        startReadyTask(CityFixture.builder().addSite(createSiteWithWorkers(ORIGIN, 2)), createSlowChat());
        city.isolateNode(city.getNode(ORIGIN, WORKER));

        shutDownWorker(ORIGIN, 3100);

        assertThat(city.listExecutions(TASK).getFirst().stopReason()).isEqualTo(Reason.SHUTDOWN);
    }

    @Test
    void oneTaskCommandIsLaunchedOnlyAfterItsSourceHasStopped() {
        startCity(CityFixture.builder().addSite(createSiteWithWorkers(ORIGIN, 2)));
        city.listNodes(ORIGIN).forEach(node -> node.getProcessModel().setRunsProcesses(true));
        city.advanceMillis(600);
        city.submitPinnedTask(ORIGIN, createSlowChat(), WORKER);
        awaitReady(TASK);

        shutDownWorker(ORIGIN, 600);

        assertMachines(WORKER, WORKER + 1);
        List<Execution> executions = city.listExecutions(TASK);
        assertThat(executions.getLast().startUs())
                .isGreaterThan(executions.getFirst().stopUs());
    }

    private void shutDownWorker(String site, double timeoutMillis) {
        SimulatedNode node = city.getNode(site, WORKER);
        node.shutDown();
        city.runUntil(() -> !node.isAlive(), timeoutMillis);
        city.advanceMillis(100);
    }
}
