package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void hostThatHasNotLearnedWhichWitnessHearsTheOriginDeliversItsState() {
        String witness = startTaskAndFindFirstWitness();
        city.changeLinks(faults -> faults.withPartition(List.of(ORIGIN), List.of(HOST, witness), false));
        city.interceptFrames(hasMessage(message -> message.getRelayedStatus().getAcknowledged()
                && !message.getRelayedStatus().hasStatus()));
        city.advanceMillis(3500);

        awaitNextExecution(this::shutDownHost, 30_000);

        assertNoStateLost(TASK);
    }

    @Test
    void stateSurvivesTheLossOfTheFirstWitnessAfterTheHostsExit() {
        String witness = startTaskAndFindFirstWitness();
        shutDownHostWithoutOrigin();
        city.listNodes(witness).forEach(SimulatedNode::cutPower);

        awaitNextExecution(() -> restartSite(ORIGIN), 30_000);

        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 20_000})
    void stateSurvivesAFailoverOfEveryWitnessAfterTheHostsExit(int size) {
        startTaskAndFindFirstWitness(size);
        shutDownHostWithoutOrigin();
        WITNESSES.forEach(witness -> city.getLeader(witness).kill());
        city.advanceMillis(10_000);

        awaitNextExecution(() -> restartSite(ORIGIN), 30_000);

        assertNoStateLost(TASK);
    }

    @Test
    void periodicStateOfALostHostSurvivesARestartOfEveryWitnessAndIsThenDeleted() {
        startTaskAndFindFirstWitness();
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(30_000);
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        WITNESSES.forEach(this::restartSite);
        city.advanceMillis(10_000);

        awaitNextExecution(() -> restartSite(ORIGIN), 30_000);

        assertAtMostTenSecondsLost(TASK);
        city.advanceMillis(10_000);
        assertThat(WITNESSES.stream().flatMap(witness -> city.listNodes(witness).stream()))
                .allSatisfy(node -> assertThat(listBlobFiles(node)).isEmpty());
    }

    @Test
    void stateThatEveryWitnessHasLostDoesNotDelayTheRestart() throws IOException {
        startTaskAndFindFirstWitness();
        shutDownHostWithoutOrigin();
        for (String witness : WITNESSES) {
            for (SimulatedNode node : city.listNodes(witness)) {
                corruptBlobs(node);
            }
        }

        awaitNextExecution(() -> restartSite(ORIGIN), 15_000);

        city.advanceMillis(500);
        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    void deadWitnessDoesNotDelayTheHostsExit() {
        String witness = startTaskAndFindFirstWitness();
        city.listNodes(witness).forEach(SimulatedNode::cutPower);
        shutDownHostWithoutOrigin();

        awaitNextExecution(() -> restartSite(ORIGIN), 30_000);

        assertNoStateLost(TASK);
    }

    private void shutDownHostWithoutOrigin() {
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        shutDownHost();
        city.runUntil(() -> city.listNodes(HOST).stream().noneMatch(SimulatedNode::isAlive), 10_000);
    }

    private String startTaskAndFindFirstWitness() {
        return startTaskAndFindFirstWitness(20_000);
    }

    private String startTaskAndFindFirstWitness(int periodicSize) {
        stateSize = periodicSize;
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
