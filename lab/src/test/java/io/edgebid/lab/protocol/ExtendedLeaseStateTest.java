package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task that works on under an extended lease stores no state, and a crash must still lose at most 10 s. */
class ExtendedLeaseStateTest extends AbstractCheckpointTest {
    /** Longer than the work that a crash may lose. */
    private static final int OUTAGE_MILLIS = 11_500;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void crashAfterLostReportsLosesAtMostTenSeconds(boolean deliversExtensions) {
        startTask(deliversExtensions);
        FrameCapture reports = city.interceptFrames(isFrom(ORIGIN)
                .and(sent -> sent.frame().hasWorkerReport() && sent.sender().index() == WORKER));
        city.advanceMillis(OUTAGE_MILLIS);

        city.getNode(ORIGIN, WORKER).cutPower();
        reports.stopCapture();
        city.getNode(ORIGIN, WORKER).restart(DiskState.INTACT);
        city.advanceMillis(15_000);

        assertOneRestartFromARecentState();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void powerCutAfterStalledSyncsLosesAtMostTenSeconds(boolean deliversExtensions) {
        startTask(deliversExtensions);
        city.listNodes(ORIGIN).stream().limit(WORKER).forEach(node -> city.delaySyncs(node, 30_000));
        city.advanceMillis(OUTAGE_MILLIS);

        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.listNodes(ORIGIN).forEach(node -> city.delaySyncs(node, 1));
        city.listNodes(ORIGIN).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(15_000);

        assertOneRestartFromARecentState();
    }

    private void startTask(boolean deliversExtensions) {
        stateSize = 1000;
        startTaskAtOrigin();
        city.advanceMillis(10_000);
        city.interceptFrames(sent -> !deliversExtensions && sent.frame().hasExtension());
    }

    private void assertOneRestartFromARecentState() {
        assertThat(states.listExecutions(TASK)).hasSize(2);
        assertAtMostTenSecondsLost(TASK);
    }
}
