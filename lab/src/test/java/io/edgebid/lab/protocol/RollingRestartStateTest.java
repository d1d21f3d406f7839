package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.DrainRequest;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restarted node is ready once the site has six other voters, although a new one may still lack the large states. */
class RollingRestartStateTest extends AbstractCheckpointTest {
    private static final int NODE_COUNT = 13;

    @ParameterizedTest
    @ValueSource(ints = {0, 30_000, 90_000})
    void largeStateOutlivesVotersThatHaveNotCopiedIt(int copyDelayMillis) {
        startCity(CityFixture.builder().addSite(ORIGIN, NODE_COUNT, 1));
        assertPlaced(city.submitPinnedTask(ORIGIN, createTask(TASK), NODE_COUNT - 1), ORIGIN);
        city.advanceMillis(6000);
        setSiteDraining(true);
        shutDown(city.getNode(ORIGIN, NODE_COUNT - 1));
        List<SimulatedNode> formerVoters = city.listNodes(ORIGIN).stream()
                .filter(node -> node.isAlive() && node.getStatus().voter())
                .toList();
        FrameCapture chunks = city.interceptFrames(AbstractCheckpointTest::isChunk);

        for (SimulatedNode node : formerVoters) {
            shutDown(node);
            city.advanceMillis(8000);
            node.restart(DiskState.INTACT);
            city.runUntil(() -> node.getStatus().ready(), 10_000);
        }
        city.advanceMillis(copyDelayMillis);
        assertThat(listBlobFiles(city.getLeader(ORIGIN))).isEmpty();
        chunks.stopCapture();
        awaitNextExecution(() -> setSiteDraining(false), 30_000);

        assertNoStateLost(TASK);
    }

    private void setSiteDraining(boolean draining) {
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(draining));
    }
}
