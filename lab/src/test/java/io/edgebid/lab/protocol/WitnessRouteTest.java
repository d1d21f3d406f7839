package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A host shuts down or loses a lease while its task's final state can reach the origin only through a witness. */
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

    @ParameterizedTest
    @ValueSource(ints = {0, 10_000})
    void stateSurvivesARestartOfTheOriginDuringAFailoverOfEveryWitness(int millisBeforeFailover) {
        startTaskAndFindFirstWitness();
        shutDownHostWithoutOrigin();
        city.advanceMillis(millisBeforeFailover);
        WITNESSES.forEach(witness -> city.getLeader(witness).kill());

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
        city.advanceMillis(15_000);
        assertThat(WITNESSES.stream().flatMap(witness -> city.listNodes(witness).stream()))
                .allSatisfy(node -> assertThat(measureStoreBytes(node)).isZero());
    }

    @Test
    void stateThatEveryWitnessHasLostDoesNotDelayTheRestart() throws IOException {
        startTaskAndFindFirstWitness();
        shutDownHostWithoutOrigin();
        for (String witness : WITNESSES) {
            for (SimulatedNode node : city.listNodes(witness)) {
                corruptStore(node);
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

    @ParameterizedTest
    @CsvSource({"100,false", "20000,false", "20000,true"})
    void tasksThatTheirLeaseStopsContinueFromTheirOnlyStates(int finalSize, boolean firstWitnessCut) {
        CityFixture.Builder builder =
                CityFixture.builder().addSite(ORIGIN, 3, 4).addSite(HOST, 3, 4);
        WITNESSES.forEach(witness -> builder.addSite(witness, 3, 0));
        city = builder.startCity();
        states = new StateRecorder(
                city.getSimulation(),
                (spec, _) -> states.listExecutions(spec.getId()).getLast().wasKilled() ? finalSize : 0);
        // Each task has its periodic turn in another tick.
        List<String> taskIds = createIds(TASK, 10);
        taskIds.forEach(
                id -> assertPlaced(submitToHost(ORIGIN, createTask(id).setOriginLeaseRequired(true), HOST), HOST));
        String witness = findFirstWitness();
        // A state then has less than a second to reach the origin, as with real processes.
        WITNESSES.forEach(other -> city.setRoundTrip(HOST, other, 600));

        city.changeLinks(faults ->
                faults.withPartition(List.of(ORIGIN), firstWitnessCut ? List.of(HOST, witness) : List.of(HOST), false));
        city.advanceMillis(10_000);

        for (String taskId : taskIds) {
            assertExecutionSites(taskId, HOST, ORIGIN);
            assertNoStateLost(taskId);
            assertThat(states.listExecutions(taskId).getLast().getInitialState().size())
                    .isEqualTo(finalSize);
            assertThat(hasReportedLoss(taskId)).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"100,2000", "100,2400", "100,2800", "100,3200", "100,3400", "20000,2400", "20000,2800", "20000,3200"})
    void failoverOfTheHostJustBeforeTheLeasesEndLosesNoFinalState(int finalSize, int failoverDelayMillis) {
        CityFixture.Builder builder =
                CityFixture.builder().addSite(ORIGIN, 3, 4).addSite(createSiteWithOneWorker(HOST, 1));
        WITNESSES.forEach(witness -> builder.addSite(witness, 3, 0));
        city = builder.startCity();
        states = new StateRecorder(
                city.getSimulation(),
                (spec, _) -> states.listExecutions(spec.getId()).getLast().wasKilled() ? finalSize : 0);
        assertPlaced(submitToHost(ORIGIN, createTask(TASK).setOriginLeaseRequired(true), HOST), HOST);
        city.advanceMillis(3000);

        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(failoverDelayMillis);
        city.getLeader(HOST).kill();
        city.advanceMillis(10_000);

        assertExecutionSites(TASK, HOST, ORIGIN);
        assertNoStateLost(TASK);
    }

    @Test
    void originWaitsForTheLargeStateOfATaskThatItsLeaseHasStopped() {
        startTask(20_000, createTask(TASK).setOriginLeaseRequired(true));
        city.advanceMillis(6000);
        city.cutLink(ORIGIN, HOST);
        FrameCapture chunks =
                city.interceptFrames(isFrom(HOST).and(isTo(HOST).negate()).and(AbstractCheckpointTest::isChunk));
        city.advanceMillis(8000);

        awaitNextExecution(chunks::stopCapture, 5000);

        assertNoStateLost(TASK);
    }

    @Test
    void lostAnswerToTheStopAtALeasesEndIsShownAlthoughItHasUnderTenSecondsOfWork() {
        startTask(0, createTask(TASK).setOriginLeaseRequired(true));
        city.advanceMillis(2000);
        awaitNextExecution(() -> city.partitionSites(HOST), 10_000);

        city.healCuts();
        city.advanceMillis(3000);

        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    void stateSurvivesTheRemovalOfItsHostFromTheDirectory() {
        startTaskAndFindFirstWitness();
        shutDownHostWithoutOrigin();
        Directory directory = new Directory(city.getSimulation().getDirectory().getSites().stream()
                .filter(site -> !site.id().equals(HOST))
                .toList());
        WITNESSES.forEach(witness -> city.listNodes(witness).forEach(node -> node.replaceDirectory(directory)));
        city.advanceMillis(5000);

        awaitNextExecution(
                () -> {
                    restartSite(ORIGIN);
                    city.listNodes(ORIGIN).forEach(node -> node.replaceDirectory(directory));
                },
                30_000);

        assertNoStateLost(TASK);
    }

    @Test
    @BlobRoute
    void removalOfTheOriginDeletesTheStateAtAWitness() {
        String witness = startTaskAndFindFirstWitness();
        shutDownHostWithoutOrigin();
        city.advanceMillis(10_000);
        assertThat(listBlobFiles(city.getLeader(witness))).isNotEmpty();

        city.callSite(witness, ClientRequest.newBuilder().setRemoveSiteId(ORIGIN));
        city.advanceMillis(20_000);

        assertThat(city.listNodes(witness))
                .allSatisfy(node -> assertThat(listBlobFiles(node)).isEmpty());
    }

    @Test
    void removalOfTheOriginEmptiesTheStoresOfAWitness() {
        String witness = startTaskAndFindFirstWitness();
        shutDownHostWithoutOrigin();
        city.advanceMillis(10_000);
        assertThat(city.listNodes(witness)).anyMatch(node -> measureStoreBytes(node) > 0);

        city.callSite(witness, ClientRequest.newBuilder().setRemoveSiteId(ORIGIN));
        city.advanceMillis(20_000);

        assertThat(city.listNodes(witness))
                .allSatisfy(node -> assertThat(measureStoreBytes(node)).isZero());
    }

    @Test
    void witnessThatRepliesButStoresNothingDoesNotKeepTheStateFromTheOthers() {
        String witness = startTaskAndFindFirstWitness();
        city.interceptFrames(isTo(witness).and(AbstractCheckpointTest::isChunk));
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        shutDownHost();
        city.runUntil(() -> city.listNodes(HOST).stream().noneMatch(SimulatedNode::isAlive), 60_000);

        awaitNextExecution(() -> restartSite(ORIGIN), 30_000);

        assertNoStateLost(TASK);
    }

    @Test
    void hostThatShutsDownWaitsUntilItsLateStateHasArrived() {
        stateSize = 20_000;
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(createSiteWithOneWorker(HOST, 1))
                .addSite(SPARE, 3, 0));
        assertPlaced(submitTaskToHost(), HOST);
        city.advanceMillis(6000);
        city.getNode(ORIGIN, WORKER).kill();
        SimulatedNode worker = city.getNode(HOST, WORKER);
        city.isolateNode(worker);
        worker.shutDown(0);
        city.advanceMillis(1500);
        worker.kill();
        city.advanceMillis(5000);
        city.healCuts();
        FrameCapture chunks = city.interceptFrames(isTo(ORIGIN).and(AbstractCheckpointTest::isChunk));
        worker.restart(DiskState.INTACT);
        city.advanceMillis(1500);

        shutDownHost();
        city.advanceMillis(5000);
        chunks.stopCapture();
        awaitNextExecution(() -> city.getNode(ORIGIN, WORKER).restart(DiskState.INTACT), 10_000);

        assertNoStateLost(TASK);
        city.runUntil(() -> city.listNodes(HOST).stream().noneMatch(SimulatedNode::isAlive), 5000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void olderStateOfAnotherWitnessDoesNotEndTheWaitForTheFinalOne(int delayMillis) {
        String witness = startTaskAndFindFirstWitness();
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(10_000);
        city.listNodes(witness).forEach(SimulatedNode::cutPower);
        city.advanceMillis(5000);
        shutDownHostWithoutOrigin();
        FrameCapture chunks = city.interceptFrames(
                isTo(ORIGIN).and(isFrom(witness).or(isFrom(ORIGIN)).negate()).and(AbstractCheckpointTest::isChunk));
        restartSite(ORIGIN);
        city.advanceMillis(10_000 + delayMillis);
        assertThat(states.listExecutions(TASK)).hasSize(1);

        restartSite(witness);
        city.advanceMillis(3000);
        chunks.stopCapture();
        city.advanceMillis(5000);

        assertExecutionSites(TASK, HOST, ORIGIN);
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
        startTask(periodicSize, createTask(TASK));
        return findFirstWitness();
    }

    private void startTask(int periodicSize, TaskSpec.Builder task) {
        stateSize = periodicSize;
        CityFixture.Builder builder = CityFixture.builder().addSites(ORIGIN, HOST);
        WITNESSES.forEach(witness -> builder.addSite(witness, 3, 0));
        startCity(builder);
        assertPlaced(submitToHost(ORIGIN, task, HOST), HOST);
    }

    private String findFirstWitness() {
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
