package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A virtual machine resumes with the clock at which it was paused, so it believes that it still has its leases. */
class StoppedClockTest extends AbstractRepairTest {
    private static final int PAUSE_MILLIS = 15_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void resumedMachineKillsItsTaskAtItsFirstContactWithTheLeader(int machineCount) {
        pauseMachine(machineCount);

        city.advanceMillis(1000);

        assertOnlyTheNewExecutionRuns();
    }

    @Test
    void resumedMachineThatIsCutOffKillsItsTaskWithinOneLease() {
        SimulatedNode node = pauseMachine(5);
        city.isolateNode(node);

        city.advanceMillis(Timing.toMillis(Timing.WORKER_LEASE));

        assertOnlyTheNewExecutionRuns();
    }

    @Test
    void resumedHostKillsItsGuestWithinOneLease() {
        startCity(WITNESS);
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(45_000)));
        submitToHost();
        city.listNodes(HOST).forEach(node -> node.pauseWithClock(Timing.fromMillis(PAUSE_MILLIS)));

        city.advanceMillis(PAUSE_MILLIS + Timing.toMillis(Timing.SITE_LEASE));

        assertOnlyTheNewExecutionRuns();
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: nothing on a machine whose clocks stopped shows that its lease is over",
            withExceptions = AssertionError.class)
    void resumedMachineRunsNothingBesideTheNewExecution() {
        SimulatedNode node = pauseMachine(3);
        city.isolateNode(node);

        city.advanceMillis(500);

        assertOnlyTheNewExecutionRuns();
    }

    /** Returns the machine as it resumes. Its task ignores SIGTERM for 45 s. */
    private SimulatedNode pauseMachine(int machineCount) {
        city = CityFixture.builder().addSite(ORIGIN, machineCount, 4).startCity();
        SimulatedNode node = city.getNode(ORIGIN, machineCount - 1);
        node.getProcessModel().setStopNanos(Timing.fromMillis(45_000));
        city.submitPinnedTask(ORIGIN, createTask(TASK), machineCount - 1);
        city.advanceMillis(3000);
        node.pauseWithClock(Timing.fromMillis(PAUSE_MILLIS));
        city.advanceMillis(PAUSE_MILLIS);
        return node;
    }

    private void assertOnlyTheNewExecutionRuns() {
        List<Execution> executions = city.listExecutions(TASK);
        assertThat(executions).hasSize(2);
        assertThat(executions.getFirst().stopReason()).isNotNull();
        assertThat(executions.getFirst().fencingToken())
                .isLessThan(executions.getLast().fencingToken());
        assertThat(city.listRunningSites(TASK)).hasSize(1);
    }
}
