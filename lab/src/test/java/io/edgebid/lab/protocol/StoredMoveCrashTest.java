package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import io.edgebid.lab.simulation.Transmission;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One machine loses power for good at each step of a large state's move: before and after each of its sends and disk operations. */
class StoredMoveCrashTest extends AbstractCheckpointTest {
    @ParameterizedTest
    @CsvSource({"origin, true", "host, true", "origin, false", "host, false"})
    void crashAtAnyStepLosesNoStateButTheLastSecondsOfItsSource(String site, boolean runsTask) {
        stateSize = 20_000;
        int crashStep = 0;
        while (runMoveWithCrash(site, runsTask, crashStep)) {
            crashStep++;
        }

        assertThat(crashStep).isGreaterThan(runsTask ? 30 : 5);
    }

    /** Returns whether the machine had that many steps. */
    private boolean runMoveWithCrash(String site, boolean runsTask, int crashStep) {
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSite(createSiteWithOneWorker(HOST, 4)));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        city.advanceMillis(runsTask && site.equals(ORIGIN) ? 14_000 : 5000);
        SimulatedNode victim = city.getNode(site, runsTask ? WORKER : 0);
        CrashTrigger trigger = new CrashTrigger(victim, crashStep);
        city.getSimulation().addListener(trigger);
        var _ = city.startOffload(ORIGIN, TASK);
        city.advanceMillis(2500);
        trigger.remainingCount = -1;
        if (victim.isAlive()) {
            return false;
        }

        city.advanceMillis(7000);

        assertThat(city.listRunningSites(TASK)).as("step %d", crashStep).hasSize(1);
        List<RecordedExecution> executions = states.listExecutions(TASK);
        if (runsTask && site.equals(ORIGIN)) {
            assertAtMostTenSecondsLost(TASK);
        } else if (executions.size() > 1) {
            assertThat(executions.get(1).getInitialState())
                    .as("step %d", crashStep)
                    .isEqualTo(executions.getFirst().getLastState());
            assertThat(readResultCount(executions.getLast().getInitialState()))
                    .isGreaterThanOrEqualTo(
                            readResultCount(executions.getFirst().getLastState()));
            assertThat(hasReportedLoss(TASK)).as("step %d", crashStep).isFalse();
        }
        city.assertSafety();
        return true;
    }

    private static final class CrashTrigger implements SimulationListener {
        private final SimulatedNode victim;
        private int remainingCount;

        CrashTrigger(SimulatedNode victim, int crashStep) {
            this.victim = victim;
            this.remainingCount = crashStep;
        }

        @Override
        public void onSend(Transmission sent, boolean completed) {
            if (sent.frame().hasStateTransfer() || sent.frame().hasWorkerReport()) {
                countStep(sent.sender());
            }
        }

        /** A voter's are mostly its log's, which the random runs cover. */
        @Override
        public void onDiskOperation(NodeId node, MemoryDisk.Operation operation, boolean completed) {
            if (node.index() == WORKER) {
                countStep(node);
            }
        }

        private void countStep(NodeId node) {
            if (node.equals(victim.getId()) && remainingCount-- == 0) {
                victim.cutPower();
            }
        }
    }
}
