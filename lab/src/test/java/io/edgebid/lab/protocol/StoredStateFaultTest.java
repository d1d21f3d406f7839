package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import io.edgebid.lab.simulation.Transmission;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move or a start of a task with a large state that meets a power cut, a blocked disk or a change of leader. */
class StoredStateFaultTest extends AbstractCheckpointTest {
    @Test
    void finalStateThatOnlyACrashedWinnerHasIsFetchedFromIt() {
        startTaskAtOrigin();
        SimulatedNode source = city.getNode(ORIGIN, WORKER);
        SimulatedNode winner = city.getNode(HOST, WORKER);
        city.interceptFrames(sent -> sent.isLocal() && isFinalChunk(sent));
        // No ledger names a state of the winner while no other machine has it.
        FrameCapture winnerChunks = city.interceptFrames(sent -> sent.sender().equals(winner.getId()) && isChunk(sent));
        awaitNextExecution(() -> city.offloadTask(ORIGIN, TASK), 3000);
        long finalCount = readResultCount(states.listExecutions(TASK).getFirst().getLastState());
        source.restart(DiskState.EMPTY);
        city.advanceMillis(2500);
        winner.cutPower();
        winnerChunks.stopCapture();

        FrameCapture requests = city.recordFrames(sent -> sent.sender().equals(source.getId())
                && sent.frame().getStateTransfer().hasRequest());
        city.runUntil(() -> !requests.listFrames().isEmpty(), 10_000);
        RecordedExecution next = awaitNextExecution(() -> winner.restart(DiskState.INTACT), 5000);

        assertExecutionSites(TASK, ORIGIN, HOST, ORIGIN);
        assertThat(readResultCount(next.getInitialState())).isGreaterThanOrEqualTo(finalCount);
    }

    @Test
    void guestWhoseFirstLargeStateIsBehindACutContinuesFromItsLastSmallOne() {
        stateSize = 1000;
        startTaskAtOrigin();
        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(3000);
        long smallCount = readResultCount(states.listExecutions(TASK).getLast().getLastState());
        city.interceptFrames(sent -> !sent.isLocal() && sent.frame().hasStateTransfer());
        stateSize = 100_000;
        city.advanceMillis(6000);

        RecordedExecution next =
                awaitNextExecution(() -> city.listNodes(HOST).forEach(SimulatedNode::cutPower), 15_000);
        city.advanceMillis(500);

        assertThat(next.getInitialState().size()).isEqualTo(1000);
        assertThat(readResultCount(next.getInitialState())).isGreaterThan(smallCount / 2);
        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    void smallStateLeavesTheCheckpointOnceTheOriginHasALargeOne() {
        stateSize = 1000;
        startTaskAtOrigin();
        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        stateSize = 100_000;
        FrameCapture reports = city.recordFrames(sent -> sent.frame().getWorkerReport().getExecutionsList().stream()
                .anyMatch(status -> status.getCheckpoint().hasStored()));

        city.advanceMillis(12_000);

        assertThat(List.of(reports.listFrames().getFirst(), reports.listFrames().getLast()))
                .extracting(sent -> sent.frame()
                        .getWorkerReport()
                        .getExecutions(0)
                        .getCheckpoint()
                        .getStored()
                        .getSmallState()
                        .size())
                .containsExactly(1000, 0);
    }

    @Test
    void machineThatRestartsATaskOfItsSiteIsAHolderOfItsState() {
        startTaskBesideIdleWorkers();
        FrameCapture starts =
                city.recordFrames(sent -> sent.frame().getWorkerCommand().getStartsCount() > 0);

        awaitNextExecution(city.getNode(ORIGIN, WORKER)::cutPower, 6000);

        Transmission start = starts.listFrames().getLast();
        assertThat(StateReferences.decodeHolders(start.frame()
                        .getWorkerCommand()
                        .getStarts(0)
                        .getCheckpoint()
                        .getStored()))
                .hasSize(4)
                .contains(start.receiver());
    }

    @Test
    void taskContinuesWithinSecondsIfItsFinalStateIsOnlyOnAMachineWithoutPower() {
        startTaskAtOrigin();
        // As if every other holder had lost it in a power cut.
        FrameCapture chunks = city.interceptFrames(sent -> !sent.isLocal() && isFinalChunk(sent));
        FrameCapture confirms = city.recordFrames(hasMessage(SiteMessage::hasConfirm));
        var _ = startOffload(TASK, 9000);
        confirms.awaitFrame();
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        chunks.stopCapture();

        awaitNextExecution(
                () -> city.listNodes(ORIGIN).stream()
                        .filter(node -> node.getId().index() != WORKER)
                        .forEach(node -> node.restart(DiskState.INTACT)),
                15_000);
        city.advanceMillis(500);

        assertThat(readResultCount(states.listExecutions(TASK).getLast().getInitialState()))
                .isPositive();
        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    void taskKeepsRunningIfItsWinnersStoreIsBlockedAndMovesOnceThatHasEnded() {
        startTaskAtOrigin();
        city.getNode(HOST, WORKER).setStateStoreBlocked(true);

        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(30_000);
        assertExecutionSites(TASK, ORIGIN);
        assertRunningAt(TASK, ORIGIN);

        city.getNode(HOST, WORKER).setStateStoreBlocked(false);
        awaitNextExecution(() -> city.offloadTask(ORIGIN, TASK), 60_000);
        assertNoStateLost(TASK);
    }

    @Test
    void restartOnAMachineWhoseStoreIsBlockedGoesOnToAnother() {
        startTaskBesideIdleWorkers();
        FrameCapture starts =
                city.interceptFrames(sent -> sent.frame().getWorkerCommand().getStartsCount() > 0);
        city.getNode(ORIGIN, WORKER).cutPower();
        city.runUntil(() -> !starts.listFrames().isEmpty(), 6000);
        int blocked = starts.listFrames().getFirst().receiver().index();
        city.getNode(ORIGIN, blocked).setStateStoreBlocked(true);

        RecordedExecution next = awaitNextExecution(starts::deliverFrames, 10_000);

        assertThat(city.listExecutions(TASK).getLast().machine()).isNotEqualTo(blocked);
        assertThat(next.getInitialState().size()).isEqualTo(stateSize);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void newLeaderKeepsATaskOutOfTheStoreForANodeWithoutOneThatItHasNotHeard(String upgradingSite) {
        NodeId storeless = new NodeId(upgradingSite, WORKER + 1);
        List<MachineGroup> machines = surroundWithVoters(new MachineGroup(2, 4, 16_384));
        startCity(CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, machines))
                .addSite(CitySite.of(HOST, null, 1000, machines))
                .setStateStores(node -> !node.equals(storeless)));
        city.advanceMillis(3000);
        FrameCapture unheard = city.interceptFrames(sent -> sent.sender().equals(storeless)
                || (!sent.isLocal() && sent.sender().site().equals(HOST)));
        city.getLeader(ORIGIN).kill();
        city.advanceMillis(1500);

        assertPlaced(city.submitPinnedTask(ORIGIN, createTask(TASK), WORKER), ORIGIN);
        unheard.stopCapture();
        city.advanceMillis(6000);

        assertThat(measureStoreBytes(city.getNode(ORIGIN, WORKER))).isZero();
        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        assertNoStateLost(TASK);
    }

    /** No worker is a voter or a replica. */
    private void startTaskBesideIdleWorkers() {
        startCity(CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, surroundWithVoters(new MachineGroup(3, 1, 16_384)))));
        city.submitPinnedTask(ORIGIN, createTask(TASK), WORKER);
        city.advanceMillis(6000);
    }

    private static boolean isFinalChunk(Transmission sent) {
        return sent.frame().getStateTransfer().getChunks().getState().getIsFinal();
    }
}
