package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import io.edgebid.lab.simulation.Transmission;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns with the final state of a task that has been placed again. That state is used, or shown as lost. */
class LateStateTest extends AbstractCheckpointTest {
    private SimulatedNode worker;

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST, SPARE})
    void lossIsShownAlthoughTheTaskHasWorkedPastTheState(String nextSite) {
        startTaskAtHost(100, nextSite);
        awaitNextExecution(this::stopIsolatedWorker, 20_000);
        city.advanceMillis(30_000);
        assertThat(city.listRunningSites(TASK)).containsExactly(nextSite);
        assertThat(hasReportedLoss(TASK)).isFalse();

        restartWorker();

        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    void lateStateDoesNotReplaceTheSizeError() {
        startTaskAtHost(100, ORIGIN);
        awaitNextExecution(this::stopIsolatedWorker, 20_000);
        city.advanceMillis(5000);
        stateSize = Checkpoints.MAX_STATE_BYTES + 1;
        city.advanceMillis(5000);

        restartWorker();

        assertRefused(city.offloadTask(ORIGIN, TASK), RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE);
    }

    /** The node has missed the acknowledgement of its stop, and so reports a state that the task has continued from. */
    @ParameterizedTest
    @ValueSource(ints = {100, 100_000})
    void stateThatWasUsedIsNotShownAsLost(int size) {
        startTaskAtHost(size, ORIGIN);
        awaitNextExecution(() -> city.recallTask(ORIGIN, TASK), 5000);
        city.isolateNode(worker);
        city.advanceMillis(2000);
        worker.kill();
        city.healCuts();
        city.advanceMillis(20_000);
        FrameCapture saved =
                city.recordFrames(sent -> sent.frame().getWorkerReport().getSavedExecutionsCount() > 0);

        restartWorker();

        assertThat(saved.listFrames()).isNotEmpty();
        assertNoStateLost(TASK);
        assertThat(hasReportedLoss(TASK)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void placementThatNeverStartsKeepsTheStateUsable(boolean arrivesDuringPlacement) {
        stopWorkerAndWithholdNextConfirm();

        if (arrivesDuringPlacement) {
            restartWorker();
        }
        city.listNodes(SPARE).forEach(SimulatedNode::cutPower);
        city.advanceMillis(10_000);
        if (!arrivesDuringPlacement) {
            assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_PENDING);
            restartWorker();
        }

        assertExecutionSites(TASK, HOST, HOST);
        assertNoStateLost(TASK);
        assertThat(hasReportedLoss(TASK)).isFalse();
    }

    @Test
    void startFromAConfirmThatPrecededTheStateIsShownAsALoss() {
        FrameCapture confirms = stopWorkerAndWithholdNextConfirm();
        Transmission first = confirms.awaitFrame();
        restartWorker();

        awaitNextExecution(() -> city.getSimulation().getNetwork().deliverFrame(first), 5000);
        confirms.stopCapture();
        city.advanceMillis(3000);

        assertThat(states.listExecutions(TASK).getLast().getInitialState().size())
                .isZero();
        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    /** The first execution has more running time than the second, which ran under the same epoch. */
    @Test
    void finalStateOfALaterExecutionOutranksTheLateState() {
        startTaskAtHost(0, HOST);
        city.isolateNode(worker);
        city.advanceMillis(2200);
        RecordedExecution second = awaitNextExecution(() -> worker.shutDown(0), 20_000);
        city.runUntil(second::isWorking, 5000);
        city.advanceMillis(300);
        shutDown(city.getNode(HOST, WORKER + 1));
        worker.kill();
        city.healCuts();
        city.advanceMillis(3000);

        RecordedExecution third = awaitNextExecution(this::restartWorker, 20_000);

        assertThat(readResultCount(third.getInitialState()))
                .isEqualTo(readResultCount(second.getLastState()))
                .isLessThan(
                        readResultCount(states.listExecutions(TASK).getFirst().getLastState()));
        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    void pendingTaskWaitsForTheLargeLateStateOfItsPreviousHost() {
        startPendingTaskBesideACutOffSite(100_000);
        FrameCapture chunks = city.interceptFrames(isTo(ORIGIN).and(AbstractCheckpointTest::isChunk));
        restartWorker();
        city.advanceMillis(5000);

        chunks.stopCapture();
        city.advanceMillis(5000);

        assertThat(states.listExecutions(TASK)).hasSize(2);
        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderKeepsWaitingForALargeLateState(boolean relayed) {
        startPendingTaskBesideACutOffSite(100_000);
        FrameCapture chunks = city.interceptFrames(isTo(ORIGIN).and(AbstractCheckpointTest::isChunk));
        restartWorker();
        if (relayed) {
            city.cutLink(ORIGIN, HOST);
        }
        city.advanceMillis(5000);

        FrameCapture statuses = city.interceptFrames(isTo(ORIGIN)
                .and(hasMessage(message ->
                        message.hasRelayedStatus() || message.getStatus().getEpoch() != 0)));
        city.getLeader(ORIGIN).kill();
        city.advanceMillis(1500);
        statuses.stopCapture();
        city.advanceMillis(4000);
        chunks.stopCapture();
        city.advanceMillis(5000);

        assertThat(states.listExecutions(TASK)).hasSize(2);
        assertNoStateLost(TASK);
    }

    @Test
    @BlobRoute
    void newLeaderRestartsATaskWhoseAwaitedStateIsNeverRepeatedAndShowsTheLoss() {
        startPendingTaskBesideACutOffSite(100_000);
        city.interceptFrames(isTo(ORIGIN).and(AbstractCheckpointTest::isChunk));
        restartWorker();
        city.advanceMillis(1000);
        city.partitionSites(HOST);

        awaitNextExecution(city.getLeader(ORIGIN)::kill, 5000);

        city.advanceMillis(500);
        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"100,false", "100,true", "100000,false", "100000,true"})
    void returningOriginRestartsAPendingTaskFromAStateThatArrivedDuringItsOutage(int size, boolean hostLost) {
        startTaskAtHost(size, ORIGIN);
        SimulatedNode ownWorker = city.getNode(ORIGIN, WORKER);
        ownWorker.kill();
        stopIsolatedWorker();
        city.advanceMillis(5000);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_PENDING);
        city.listNodes(ORIGIN).forEach(SimulatedNode::kill);
        restartWorker();
        city.advanceMillis(15_300);
        city.listNodes(hostLost ? HOST : SPARE).forEach(SimulatedNode::kill);
        FrameCapture chunks = city.interceptFrames(isTo(ORIGIN).and(AbstractCheckpointTest::isChunk));

        startSite(ORIGIN);
        city.advanceMillis(6000);
        chunks.stopCapture();
        city.advanceMillis(5000);

        assertThat(states.listExecutions(TASK)).hasSize(2);
        assertNoStateLost(TASK);
    }

    @Test
    @BlobRoute
    void lateStateWhoseBlobIsLostIsShownAndDoesNotBlockItsHost() throws IOException {
        startTaskAtHost(100_000, /* nextSite= */ "");
        stopIsolatedWorker();
        city.advanceMillis(5000);
        FrameCapture chunks = city.interceptFrames(isTo(ORIGIN).and(AbstractCheckpointTest::isChunk));
        restartWorker();
        for (SimulatedNode node : city.listNodes(HOST)) {
            corruptBlobs(node);
            node.kill();
        }
        chunks.stopCapture();

        awaitNextExecution(() -> city.listNodes(HOST).forEach(node -> node.restart(DiskState.INTACT)), 60_000);

        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    void finalStateThatOnlyTheHostsLedgerHasIsShownAsLost() {
        startTaskAtHost(0, ORIGIN);
        stopCityWithTheHostLast();
        awaitNextExecution(() -> List.of(ORIGIN, SPARE).forEach(this::startSite), 30_000);

        startSite(HOST);
        city.advanceMillis(5000);

        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    void hostDoesNotRestartATaskBeforeItsOriginHasTheStateThatItKeeps() {
        startTaskAtHost(100_000, /* nextSite= */ "");
        stopCityWithTheHostLast();
        List.of(ORIGIN, SPARE).forEach(this::startSite);
        city.advanceMillis(15_000);
        FrameCapture statuses = city.interceptFrames(isTo(ORIGIN)
                .and(hasMessage(message -> message.hasLeaseRequest()
                        || message.hasRelayedStatus()
                        || message.getStatus().getEpoch() != 0)));
        startSite(HOST);
        city.advanceMillis(8000);
        statuses.stopCapture();

        city.advanceMillis(5000);

        assertExecutionSites(TASK, HOST, HOST);
        assertNoStateLost(TASK);
    }

    private void startPendingTaskBesideACutOffSite(int size) {
        startTaskAtHost(size, SPARE);
        city.partitionSites(SPARE);
        stopIsolatedWorker();
        city.advanceMillis(5000);
    }

    private void stopCityWithTheHostLast() {
        List.of(ORIGIN, SPARE).forEach(site -> city.listNodes(site).forEach(SimulatedNode::kill));
        city.listNodes(HOST).forEach(node -> node.shutDown(0));
        city.runUntil(() -> city.listNodes(HOST).stream().noneMatch(SimulatedNode::isAlive), 60_000);
    }

    private void startSite(String site) {
        city.listNodes(site).forEach(node -> node.restart(DiskState.INTACT));
    }

    /** Runs the task on machine {@link #WORKER} of the host. Only {@code nextSite} has another slot. */
    private void startTaskAtHost(int size, String nextSite) {
        stateSize = size;
        List<MachineGroup> hostMachines =
                List.of(new MachineGroup(3, 0, 0), new MachineGroup(nextSite.equals(HOST) ? 2 : 1, 1, 16_384));
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, nextSite.equals(ORIGIN) ? 1 : 0))
                .addSite(CitySite.of(HOST, null, 1000, hostMachines))
                .addSite(createSiteWithOneWorker(SPARE, nextSite.equals(SPARE) ? 1 : 0)));
        assertThat(submitTaskToHost().getMachine()).isEqualTo(WORKER);
        worker = city.getNode(HOST, WORKER);
        city.advanceMillis(6000);
    }

    private FrameCapture stopWorkerAndWithholdNextConfirm() {
        startTaskAtHost(0, SPARE);
        FrameCapture confirms = city.interceptFrames(isTo(SPARE).and(hasMessage(SiteMessage::hasConfirm)));
        stopIsolatedWorker();
        confirms.awaitFrame();
        return confirms;
    }

    private void stopIsolatedWorker() {
        city.isolateNode(worker);
        worker.shutDown(0);
        city.advanceMillis(1500);
        worker.kill();
    }

    private void restartWorker() {
        city.healCuts();
        worker.restart(DiskState.INTACT);
        city.advanceMillis(1500);
    }
}
