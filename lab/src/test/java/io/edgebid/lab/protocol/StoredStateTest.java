package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import io.edgebid.node.executor.DeclaredWork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large states in the state store: where their copies are, how they move, and when they are deleted. */
class StoredStateTest extends AbstractCheckpointTest {
    @Test
    void stateIsOnThreeMachinesAndOnOneOfItsOrigin() {
        startCity(CityFixture.builder().addSite(ORIGIN, 12, 0).addSite(HOST, 12, 1));
        assertPlaced(submitTaskToHost(), HOST);
        city.advanceMillis(10_000);

        assertThat(city.listNodes(HOST))
                .filteredOn(node -> measureStoreBytes(node) > 0)
                .hasSize(3);
        assertThat(city.listNodes(ORIGIN))
                .filteredOn(node -> measureStoreBytes(node) > 0)
                .singleElement()
                .matches(node -> !node.getStatus().voter());
    }

    @Test
    void stateCrossesTheLinkOnceFromItsMachineToItsWinnersAndOnlyChangesReturn() {
        startTaskAtOrigin();
        FrameCapture chunks = city.recordFrames(sent -> isChunk(sent) && !sent.isLocal());

        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(10_000);

        assertThat(chunks.listFrames())
                .allMatch(sent ->
                        sent.sender().index() == WORKER && sent.receiver().index() == WORKER);
        assertThat(countStateBytes(chunks)).isBetween((long) stateSize, stateSize * 11L / 10);
        assertNoStateLost(TASK);
    }

    @Test
    void statesThatChangeWhollyCrossTheLinkOnce() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 20))
                .addSite(createSiteWithOneWorker(HOST, 20)));
        city.getSimulation().getNetwork().setBandwidth(ORIGIN, 100);
        List<String> ids = createIds(TASK, 20);
        ids.forEach(id -> assertPlaced(
                city.submitTask(ORIGIN, createDeclaredTask(id, 1 << 18, 1 << 25).setMemoryMib(100)), ORIGIN));
        city.advanceMillis(8000);
        FrameCapture chunks =
                city.recordFrames(CityFixture.isFrom(ORIGIN).and(sent -> isChunk(sent) && !sent.isLocal()));

        ids.forEach(id -> {
            var _ = city.startOffload(ORIGIN, id);
        });
        city.advanceMillis(4000);

        ids.forEach(id -> assertExecutionSites(id, ORIGIN, HOST));
        assertThat(countStateBytes(chunks)).isBetween(20L << 18, 26L << 18);
        city.assertSafety();
    }

    @Test
    void firstStateThatIsSavedDuringAPreparationIsCopiedBeforeTheStop() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSite(createSiteWithOneWorker(HOST, 4)));
        assertPlaced(city.submitTask(ORIGIN, createDeclaredTask(TASK, 2 << 20, 1000)), ORIGIN);
        city.runUntil(() -> city.getTask(ORIGIN, TASK).getReady(), 3000);
        city.advanceMillis(600);
        FrameCapture finalChunks = city.recordFrames(sent -> !sent.isLocal()
                && sent.frame().getStateTransfer().getChunks().getState().getIsFinal());

        awaitNextExecution(() -> city.offloadTask(ORIGIN, TASK), 3000);

        assertThat(countStateBytes(finalChunks)).isBetween(1L, 1L << 15);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveWaitsForAFirstStateThatHasNoSecondCopyYet(boolean drains) {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 4).addSite(HOST, 3, 4));
        // The model is then loaded on every machine, so only the state needs a preparation.
        for (int machine = 0; machine < 3; machine++) {
            assertPlaced(city.submitPinnedTask(HOST, createDeclaredTask("b" + machine, 99, 1), machine), HOST);
            assertPlaced(city.submitPinnedTask(ORIGIN, createDeclaredTask("a" + machine, 99, 1), machine), ORIGIN);
        }
        city.advanceMillis(3000);
        FrameCapture firstCopies = city.interceptFrames(sent -> sent.isLocal() && isChunk(sent));
        assertPlaced(city.submitTask(ORIGIN, createDeclaredTask(TASK, 8 << 20, 1000)), ORIGIN);
        var _ = firstCopies.awaitFrame();
        city.advanceMillis(250);
        FrameCapture finalChunks = city.recordFrames(
                sent -> sent.frame().getStateTransfer().getChunks().getState().getIsFinal());

        awaitNextExecution(
                () -> {
                    if (drains) {
                        int machine = city.getTask(ORIGIN, TASK).getMachine();
                        city.sendDrainRequest(
                                ORIGIN,
                                DrainRequest.newBuilder().setMachine(machine).setDraining(true));
                    } else {
                        assertThat(city.offloadTask(ORIGIN, TASK).getCutoverNanos())
                                .isGreaterThan(Timing.fromSeconds(20));
                    }
                    city.advanceMillis(300);
                    assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
                    firstCopies.stopCapture();
                },
                8000);

        assertThat(countStateBytes(finalChunks)).isBetween(1L, 1L << 17);
    }

    @Test
    void stateLeavesItsSiteAtItsNodesShareOfTheCheckpointRate() {
        SitePolicy policy = Json.parse(Json.toBytes(Map.of("checkpoint_rate_mbps", 16)), SitePolicy.class, "policy");
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(createSiteWithOneWorker(HOST, 1)));
        Directory directory = city.getSimulation().getDirectory();
        Site origin = directory.getSite(ORIGIN);
        Directory limited = new Directory(List.of(
                new Site(ORIGIN, origin.district(), origin.uplinkMbps(), origin.machines(), policy),
                directory.getSite(HOST)));
        city.listNodes(ORIGIN).forEach(node -> node.replaceDirectory(limited));
        city.advanceMillis(4000);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        city.advanceMillis(6000);
        FrameCapture chunks = city.recordFrames(sent -> isChunk(sent) && !sent.isLocal());

        var _ = city.startOffload(ORIGIN, TASK);
        chunks.awaitFrame();
        city.advanceMillis(1000);

        // Each of the four nodes has 4 Mbit/s.
        assertThat(countStateBytes(chunks)).isBetween(400_000L, 600_000L);
        city.advanceMillis(5000);
        assertExecutionSites(TASK, ORIGIN, HOST);
        assertNoStateLost(TASK);
    }

    @Test
    void stopIsReportedOnlyOnceAnotherMachineHasItsState() {
        startTaskAtOrigin();
        FrameCapture confirms = city.recordFrames(hasMessage(SiteMessage::hasConfirm));
        FrameCapture chunks = city.interceptFrames(
                sent -> sent.frame().getStateTransfer().getChunks().getState().getIsFinal());
        var _ = startOffload(TASK, 9000);
        chunks.awaitFrame();
        city.advanceMillis(300);
        assertThat(confirms.listFrames()).isEmpty();

        chunks.deliverFrames();
        confirms.awaitFrame();
        awaitNextExecution(city.getNode(ORIGIN, WORKER)::cutPower, 2000);

        assertNoStateLost(TASK);
    }

    @Test
    void machinesThatCannotReachEachOtherMoveTheStateThroughAReplica() {
        startTaskAtOrigin();
        city.interceptFrames(sent -> !sent.isLocal()
                && sent.sender().index() == WORKER
                && sent.receiver().index() == WORKER);

        awaitNextExecution(() -> city.offloadTask(ORIGIN, TASK), 3000);

        assertExecutionSites(TASK, ORIGIN, HOST);
        assertNoStateLost(TASK);
    }

    @Test
    void taskKeepsRunningIfItsWinnerReachesNoHolder() {
        startTaskAtOrigin();
        city.interceptFrames(sent -> !sent.isLocal() && sent.frame().hasStateTransfer());

        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(30_000);

        assertExecutionSites(TASK, ORIGIN);
        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void taskKeepsRunningIfItsWinnersStoreIsFull() {
        startTaskAtOrigin();
        limitStore(city.getNode(HOST, WORKER));

        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(30_000);

        assertExecutionSites(TASK, ORIGIN);
    }

    @Test
    void stateInTheHeapTakesTheBlobRouteIfItsOwnStoreIsFull() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSite(createSiteWithOneWorker(HOST, 4)));
        limitStore(city.getNode(ORIGIN, WORKER));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        city.advanceMillis(10_000);

        awaitNextExecution(() -> city.offloadTask(ORIGIN, TASK), 3000);

        assertNoStateLost(TASK);
    }

    @Test
    void taskWithAStateFileThatItsStoreRefusesSaysSoAndIsNotMoved() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSite(createSiteWithOneWorker(HOST, 4)));
        limitStore(city.getNode(ORIGIN, WORKER));
        assertPlaced(city.submitTask(ORIGIN, createDeclaredTask(TASK, 2 << 20, 1000)), ORIGIN);
        city.advanceMillis(6000);

        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError())
                .contains("not stored", "at its limit of 65536 bytes");
        assertRefused(city.offloadTask(ORIGIN, TASK), RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE);
    }

    @Test
    void corruptCopiesAreDetectedAndPassedOver() throws IOException {
        startTaskAtOrigin();
        freezeState();
        corruptStore(listReplicas().getFirst());

        awaitNextExecution(() -> city.getNode(ORIGIN, WORKER).restart(DiskState.EMPTY), 8000);

        assertNoStateLost(TASK);
    }

    @Test
    void taskWhoseEveryCopyIsLostStartsAgainAndSaysSo() throws IOException {
        startTaskAtOrigin();
        freezeState();
        for (SimulatedNode node : listReplicas()) {
            corruptStore(node);
        }

        RecordedExecution restarted =
                awaitNextExecution(() -> city.getNode(ORIGIN, WORKER).restart(DiskState.EMPTY), 15_000);
        city.advanceMillis(500);

        assertThat(restarted.getInitialState().size()).isZero();
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError())
                .startsWith("its checkpoint of 1048576 bytes is lost");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void silentHolderAtTheOriginIsWaitedForButNotForEver(boolean returns) throws IOException {
        startTaskAtOrigin();
        freezeState();
        SimulatedNode silent = listReplicas().getFirst();
        corruptStore(listReplicas().getLast());
        FrameCapture requests = city.interceptFrames(
                sent -> sent.frame().hasStateTransfer() && sent.receiver().equals(silent.getId()));
        city.getNode(ORIGIN, WORKER).restart(DiskState.EMPTY);
        city.advanceMillis(50_000);
        assertThat(states.listExecutions(TASK)).hasSize(1);

        RecordedExecution next = awaitNextExecution(returns ? requests::stopCapture : () -> {}, 30_000);

        assertThat(next.getInitialState().size()).isEqualTo(returns ? Checkpoints.MAX_STATE_BYTES : 0);
    }

    @Test
    void deadReplicaIsReplacedEvenIfTheStateNeverChanges() {
        startCity(CityFixture.builder().addSite(ORIGIN, 12, 1));
        city.submitPinnedTask(ORIGIN, createTask(TASK), WORKER);
        city.advanceMillis(6000);
        freezeState();
        listReplicas().forEach(SimulatedNode::cutPower);
        city.advanceMillis(15_000);

        awaitNextExecution(city.getNode(ORIGIN, WORKER)::cutPower, 6000);

        assertThat(states.listExecutions(TASK).getLast().getInitialState().size())
                .isEqualTo(Checkpoints.MAX_STATE_BYTES);
    }

    @Test
    void copiesAreDeletedWhereTheTaskNoLongerRunsAndEverywhereOnceItHasEnded() {
        startTaskAtOrigin();
        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(25_000);
        assertThat(city.listNodes(ORIGIN))
                .filteredOn(node -> measureStoreBytes(node) > 0)
                .hasSize(1);
        assertThat(city.getSimulation().listNodes()).allMatch(node -> measureStoreBytes(node) < 2 * stateSize);

        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(25_000);

        assertThat(city.getSimulation().listNodes()).allMatch(node -> measureStoreBytes(node) == 0);
    }

    @Test
    void statesThatChangeFasterThanTheUplinkShowAnErrorUntilTheyFit() {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 4).addSite(HOST, 3, 4));
        city.getSimulation().getNetwork().setBandwidth(HOST, 5);
        List<String> ids = createIds(TASK, 8);
        ids.forEach(id -> assertPlaced(
                submitToHost(ORIGIN, createDeclaredTask(id, 1 << 20, 1 << 20).setLatencyLimitMs(1000), HOST), HOST));
        city.advanceMillis(25_000);
        ids.forEach(id -> assertExecutionSites(id, HOST));
        assertThat(ids)
                .extracting(id -> city.getTask(ORIGIN, id).getCheckpointError())
                .containsOnly(Checkpoints.COPY_DELAY_ERROR);

        ids.subList(1, ids.size()).forEach(id -> city.cancelTask(ORIGIN, id));
        city.advanceMillis(25_000);

        assertThat(city.getTask(ORIGIN, ids.getFirst()).getCheckpointError()).isEmpty();
    }

    @Test
    void stateMovesInBothDirectionsDuringAnUpgradeAndThenEntersTheStore() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSite(createSiteWithOneWorker(HOST, 4))
                .setStateStores(node -> node.site().equals(ORIGIN) || node.index() != WORKER));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        city.advanceMillis(6000);
        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(3000);
        awaitMove(city.recallTask(ORIGIN, TASK), ORIGIN);
        assertThat(city.getSimulation().listNodes()).allMatch(node -> measureStoreBytes(node) == 0);

        city.getNode(HOST, WORKER).setStateStoreEnabled(true);
        city.getNode(HOST, WORKER).restart(DiskState.INTACT);
        city.advanceMillis(30_000);
        assertThat(listReplicas()).hasSize(2);
        FrameCapture blobs = city.recordFrames(sent -> sent.frame().hasBlobTransfer());
        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(6000);

        assertThat(blobs.listFrames()).isEmpty();
        assertThat(measureStoreBytes(city.getNode(HOST, WORKER))).isPositive();
        assertNoStateLost(TASK);
    }

    private static TaskSpec.Builder createDeclaredTask(String id, int sizeBytes, int changedBytesPerS) {
        return createTask(id).setParameters(new DeclaredWork(sizeBytes, changedBytesPerS, 0).toParameters());
    }

    private void limitStore(SimulatedNode node) {
        node.setStateStoreBytes(1 << 16);
        node.restart(DiskState.INTACT);
        city.advanceMillis(5000);
    }

    private List<SimulatedNode> listReplicas() {
        return city.listNodes(ORIGIN).stream()
                .filter(node -> node.getId().index() != WORKER && measureStoreBytes(node) > 0)
                .toList();
    }

    private static long countStateBytes(FrameCapture chunks) {
        return chunks.listFrames().stream()
                .mapToLong(sent ->
                        sent.frame().getStateTransfer().getChunks().getData().size())
                .sum();
    }
}
