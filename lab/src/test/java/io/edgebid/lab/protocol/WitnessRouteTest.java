package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host shuts down while its task's large final state can reach the origin only through a witness. */
class WitnessRouteTest extends AbstractCheckpointTest {
    private static final List<String> WITNESSES = List.of("first", "second", "third");

    @Test
    void stateAvoidsAWitnessThatDoesNotHearTheOrigin() {
        String witness = startTaskAndFindFirstWitness();
        city.changeLinks(faults -> faults.withPartition(List.of(ORIGIN), List.of(HOST, witness), false));

        awaitNextExecution(this::shutDownHost, 30_000);

        assertNoStateLost(TASK);
    }

    @Test
    void stateAvoidsAWitnessOfAnOldRelease() {
        String witness = startTaskAndFindFirstWitness();
        hideFormatVersion(witness);
        city.advanceMillis(5000);
        city.cutLink(ORIGIN, HOST);
        FrameCapture relayed = city.recordFrames(isTo(witness)
                .and(hasMessage(message ->
                        message.getRelayedStatus().getStatus().getCheckpoint().hasBlob())));

        awaitNextExecution(this::shutDownHost, 30_000);

        assertThat(relayed.listFrames()).isEmpty();
        assertNoStateLost(TASK);
    }

    @Test
    void originWaitsForAStateThatTheWitnessIsStillFetching() {
        String witness = startTaskAndFindFirstWitness();
        city.cutLink(ORIGIN, HOST);
        FrameCapture chunks =
                city.interceptFrames(isFrom(HOST).and(isTo(witness)).and(AbstractCheckpointTest::isChunk));
        shutDownHost();
        city.advanceMillis(18_000);

        chunks.stopCapture();
        city.advanceMillis(5000);

        assertExecutionSites(TASK, HOST, ORIGIN);
        assertNoStateLost(TASK);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a witness keeps a relayed state in its leader's memory",
            withExceptions = AssertionError.class)
    void stateSurvivesAFailoverOfTheWitnessAfterTheHostsExit() {
        String witness = startTaskAndFindFirstWitness();
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        shutDownHost();
        city.advanceMillis(10_000);
        city.getLeader(witness).kill();

        awaitNextExecution(() -> restartSite(ORIGIN), 30_000);

        assertNoStateLost(TASK);
    }

    private String startTaskAndFindFirstWitness() {
        stateSize = 20_000;
        CityFixture.Builder builder = CityFixture.builder().addSites(ORIGIN, HOST);
        WITNESSES.forEach(witness -> builder.addSite(witness, 3, 0));
        startCity(builder);
        assertPlaced(submitTaskToHost(), HOST);
        FrameCapture grants = city.recordFrames(isFrom(ORIGIN).and(hasMessage(SiteMessage::hasLeaseGrant)));
        city.advanceMillis(6000);
        return grants.listMessages().stream()
                .flatMap(message -> message.getLeaseGrant().getWitnessesList().stream())
                .findFirst()
                .orElseThrow();
    }

    private void shutDownHost() {
        city.listNodes(HOST).forEach(node -> node.shutDown(0));
    }
}
