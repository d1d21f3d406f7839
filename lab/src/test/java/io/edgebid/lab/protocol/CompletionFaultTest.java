package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.LOAD_MILLIS;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task that has completed does not run again while a surviving node knows of that. */
class CompletionFaultTest extends AbstractLongStopTest {
    private static final int DURATION_MILLIS = 3000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void witnessRelaysACompletionDuringALinkCut(boolean originLeaseRequired) {
        startCity(CityFixture.builder().addSites(ORIGIN, HOST, SPARE), /* stopMillis= */ 0);
        submitToHost(
                ORIGIN,
                createTask(TASK).setDurationMs(DURATION_MILLIS).setOriginLeaseRequired(originLeaseRequired),
                HOST);
        city.advanceMillis(LOAD_MILLIS + DURATION_MILLIS - 1000);

        city.cutLink(ORIGIN, HOST);

        assertCompletedOnce();
    }

    @Test
    void crashDuringTheExitDoesNotRepeatTheTask() {
        startSlowExit().cutPower();

        assertCompletedOnce();
    }

    @Test
    void lossOfTheHostDuringTheExitDoesNotRepeatTheTask() {
        startSlowExit();
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);

        assertCompletedOnce();
    }

    @Test
    void endOfTheLeaseDuringTheExitKeepsTheCompletion() {
        SimulatedNode worker = startTaskOnOnlyWorker(/* stopMillis= */ 8000);
        city.isolateNode(worker);
        city.advanceMillis(10_000);

        city.healCuts();

        assertCompletedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completionSurvivesARestartOfItsIsolatedWorker(boolean powerCut) {
        SimulatedNode worker = completeOnIsolatedWorker();
        if (powerCut) {
            worker.cutPower();
        } else {
            worker.shutDown();
            city.runUntil(() -> !worker.isAlive(), 30_000);
        }

        worker.restart(DiskState.INTACT);
        city.healCuts();

        assertCompletedOnce();
    }

    @Test
    void lateCompletionSurvivesTheLossOfItsWorkerAndOfTheLeader() {
        SimulatedNode worker = completeOnIsolatedWorker();
        FrameCapture statuses = city.interceptFrames(isFrom(HOST).and(isTo(ORIGIN)));
        city.healCuts();
        city.advanceMillis(2000);

        worker.restart(DiskState.EMPTY);
        city.getLeader(HOST).restart(DiskState.INTACT);
        city.advanceMillis(3000);
        statuses.stopCapture();

        assertCompletedOnce();
    }

    @Test
    void releaseThatCrossesALostCompletionDoesNotDeleteIt() {
        startTaskOnOnlyWorker(/* stopMillis= */ 0, /* remainingMillis= */ 2000);
        // The origin hears nothing more, except this renewal of the running task once it has given up the placement.
        FrameCapture frames = city.interceptFrames(isFrom(HOST).and(isTo(ORIGIN)));
        city.advanceMillis(12_000);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_PENDING);
        FrameCapture releases = city.recordFrames(hasMessage(SiteMessage::hasRelease));

        city.getSimulation()
                .getNetwork()
                .deliverFrame(frames.listFrames().stream()
                        .filter(hasMessage(message -> message.getLeaseRequest().getStatusesList().stream()
                                .anyMatch(status -> status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY)))
                        .filter(sent ->
                                sent.receiver().equals(city.getLeader(ORIGIN).getId()))
                        .findFirst()
                        .orElseThrow());
        releases.awaitFrame();
        city.advanceMillis(100);
        frames.stopCapture();

        assertCompletedOnce();
    }

    /** Returns the worker of a task that has just completed, and is still exiting. */
    private SimulatedNode startSlowExit() {
        startCity(CityFixture.builder().addSites(ORIGIN, HOST, SPARE), /* stopMillis= */ 5000);
        int machine = submitToHost(ORIGIN, createTask(TASK).setDurationMs(DURATION_MILLIS), HOST)
                .getMachine();
        city.advanceMillis(LOAD_MILLIS + DURATION_MILLIS + 400);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_RUNNING);
        return city.getNode(HOST, machine);
    }

    private SimulatedNode completeOnIsolatedWorker() {
        SimulatedNode worker = startTaskOnOnlyWorker(/* stopMillis= */ 0);
        city.isolateNode(worker);
        city.advanceMillis(8000);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_PENDING);
        return worker;
    }

    private SimulatedNode startTaskOnOnlyWorker(double stopMillis) {
        return startTaskOnOnlyWorker(stopMillis, /* remainingMillis= */ 1000);
    }

    private SimulatedNode startTaskOnOnlyWorker(double stopMillis, double remainingMillis) {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(createSiteWithOneWorker(HOST, 1)), stopMillis);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK).setDurationMs(DURATION_MILLIS)), HOST);
        city.advanceMillis(LOAD_MILLIS + DURATION_MILLIS - remainingMillis);
        return city.getNode(HOST, WORKER);
    }

    private void assertCompletedOnce() {
        city.advanceMillis(20_000);
        assertThat(city.listExecutions(TASK)).hasSize(1);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_COMPLETED);
    }
}
