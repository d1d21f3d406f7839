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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin whose shutdown ends its quorum moves its task to another site only if a witness can renew its lease there. */
class OriginShutdownTest extends AbstractCheckpointTest {
    @ParameterizedTest
    @CsvSource({"1, false, false", "1, true, true", "2, false, false", "2, true, true"})
    void taskThatWouldLoseItsLeaseElsewhereWaitsForItsOrigin(
            int nodeCount, boolean hasWitness, boolean originLeaseRequired) {
        restartMachineWithTask(nodeCount, hasWitness, originLeaseRequired);

        assertExecutionSites(TASK, ORIGIN, ORIGIN);
        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void taskWithAWitnessMovesToAnotherSite(int nodeCount) {
        restartMachineWithTask(nodeCount, /* hasWitness= */ true, /* originLeaseRequired= */ false);

        assertThat(city.listExecutions(TASK).get(1).site()).isEqualTo(HOST);
        assertNoStateLost(TASK);
    }

    @Test
    void lateHeartbeatEndsNoEvacuation() {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 4).addSite(HOST, 3, 4));
        List<SimulatedNode> followers = city.listNodes(ORIGIN).stream()
                .filter(node -> !node.getStatus().leader())
                .toList();
        SimulatedNode leaving = followers.getFirst();
        city.submitPinnedTask(ORIGIN, createTask(TASK), leaving.getId().index());
        city.advanceMillis(6000);
        CityFixture.FrameCapture reports = city.interceptFrames(
                sent -> sent.sender().equals(followers.getLast().getId())
                        && sent.frame().hasWorkerReport());
        city.advanceMillis(700);

        leaving.shutDown();
        city.advanceMillis(400);

        assertThat(city.listExecutions(TASK)).hasSize(1);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        reports.stopCapture();
        city.runUntil(() -> !leaving.isAlive(), 10_000);
        city.advanceMillis(2000);
        assertExecutionSites(TASK, ORIGIN, ORIGIN);
    }

    @Test
    void offloadDuringAShutdownMovesNoTaskToASiteThatKillsIt() {
        stateSize = 100;
        startCity(CityFixture.builder().addSite(ORIGIN, 2, 4).addSite(HOST, 3, 4));
        city.submitPinnedTask(ORIGIN, createTask(TASK), 1);
        city.advanceMillis(6000);

        city.getNode(ORIGIN, 0).shutDown();
        city.advanceMillis(300);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(15_000);

        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).doesNotContain(Reason.LEASE_EXPIRED);
    }

    @Test
    void moveThatWasPreparingBeforeAShutdownEndsAtNoSiteThatKillsTheTask() {
        stateSize = 100;
        startCity(CityFixture.builder().addSite(ORIGIN, 2, 4).addSite(HOST, 3, 4));
        city.getNode(ORIGIN, 1).getProcessModel().setStopNanos(Timing.fromMillis(3000));
        city.submitPinnedTask(ORIGIN, createTask(TASK), 1);
        city.advanceMillis(6000);
        assertThat(city.offloadTask(ORIGIN, TASK).getPreparing()).isTrue();

        city.getNode(ORIGIN, 0).shutDown();
        city.advanceMillis(15_000);
        city.getNode(ORIGIN, 0).restart(DiskState.INTACT);
        city.advanceMillis(15_000);

        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).doesNotContain(Reason.LEASE_EXPIRED);
        assertNoStateLost(TASK);
        // The acknowledged move is not dropped.
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }

    private void restartMachineWithTask(int nodeCount, boolean hasWitness, boolean originLeaseRequired) {
        stateSize = 100;
        CityFixture.Builder builder =
                CityFixture.builder().addSite(ORIGIN, nodeCount, 4).addSite(HOST, 3, 4);
        startCity(hasWitness ? builder.addSite("witness", 3, 0) : builder);
        assertPlaced(
                city.submitPinnedTask(ORIGIN, createTask(TASK).setOriginLeaseRequired(originLeaseRequired), 0), ORIGIN);
        city.advanceMillis(6000);

        shutDown(city.getNode(ORIGIN, 0));
        city.advanceMillis(8000);
        city.getNode(ORIGIN, 0).restart(DiskState.INTACT);
        city.advanceMillis(15_000);
    }
}
