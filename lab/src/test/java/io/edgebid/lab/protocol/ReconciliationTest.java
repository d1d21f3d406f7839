package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.NodeHealth;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that has lost entries starts no task beside an execution that it has forgotten. */
class ReconciliationTest extends AbstractRepairTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredOriginWaitsForATaskThatIsSlowToStop(boolean removesSite) throws IOException {
        startCity(WITNESS);
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(45_000)));
        moveTaskAfterBackup();
        if (removesSite) {
            removeSite(ORIGIN, HOST, WITNESS);
        }

        restoreSite(ORIGIN);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    @Test
    void restoredOriginEndsTheLeaseOfAnUnreachableHostThroughTheOtherSites() throws IOException {
        startCity("first", "second", "third");
        moveTaskAfterBackup();
        city.cutLink(ORIGIN, HOST);

        restoreSite(ORIGIN);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    @Test
    void restoredOriginWaitsAndSaysWhyWhileAHostAndItsWitnessAreUnreachable() throws IOException {
        startCity(WITNESS);
        moveTaskAfterBackup();
        city.partitionSites(ORIGIN);

        restoreSite(ORIGIN);
        city.advanceMillis(15_000);
        city.getLeader(ORIGIN).restart(DiskState.INTACT);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(ORIGIN, HOST);
        assertThat(requestSiteView(ORIGIN).getError().getDetail()).contains("host, witness", "site remove");
        assertThat(city.getLeader(ORIGIN).getStatus().notReadyReason()).isEqualTo(NodeHealth.Reason.RECONCILING);

        stopSite(WITNESS);
        removeSite(WITNESS, ORIGIN);
        city.advanceMillis(2000);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    /** The backup's host hands the task back at once, and has room and witnesses for it. */
    @Test
    void waitingOriginStartsNothingAtAnotherSite() throws IOException {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSites(HOST, "later")
                .addSite("first", 3, 0)
                .addSite("second", 3, 0)
                .startCity();
        submitToHost();
        backUpSite(ORIGIN);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(4000);
        stopSite(ORIGIN);
        stopSite("second");
        city.cutLink(ORIGIN, "later");

        restoreSite(ORIGIN);
        city.advanceMillis(30_000);
        assertExecutionsInTurn(HOST, "later");

        restartSite("second");
        city.advanceMillis(15_000);
        assertExecutionsInTurn(HOST, "later", HOST);
    }

    @Test
    void sitesThatAreRestoredTogetherDoNotWaitForEachOther() throws IOException {
        startCity(WITNESS);
        backUpSite(HOST);
        backUpSite(WITNESS);
        moveTaskAfterBackup();
        stopSite(HOST);
        stopSite(WITNESS);

        for (String site : List.of(ORIGIN, HOST, WITNESS)) {
            restoreSite(site);
        }
        city.advanceMillis(10_000);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    @Test
    void reconciledSiteRestartsNothingAtItsNextFailover() throws IOException {
        startCity(WITNESS);
        backUpSite(ORIGIN);
        restoreSite(ORIGIN);
        city.advanceMillis(10_000);
        submitToHost();

        stopSite(ORIGIN);
        restartSite(ORIGIN);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(HOST);
    }

    @Test
    void machineThatWasDownDuringARestoreDoesNotRollTheSiteBack() throws IOException {
        city = CityFixture.builder().addSite(ORIGIN, 4, 4).startCity();
        backUpSite(ORIGIN);
        city.getNode(ORIGIN, 2).cutPower();
        city.advanceMillis(8000);
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            restartSite(ORIGIN);
            city.advanceMillis(8000);
        }
        stopSite(ORIGIN);
        city.getNode(ORIGIN, 0).restoreBackup();
        List.of(1, 2).forEach(index -> city.getNode(ORIGIN, index).restart(DiskState.EMPTY));
        city.advanceMillis(10_000);
        assertThat(city.submitTask(ORIGIN, createTask(TASK)).getStarted()).isTrue();

        city.getNode(ORIGIN, 3).restart(DiskState.INTACT);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertExecutionsInTurn(ORIGIN);
    }

    /** The mark may be on the newest log, although the other machines never stopped. */
    @Test
    void restoreBesideRunningMachinesRepeatsNoExecution() throws IOException {
        city = CityFixture.builder().addSite(ORIGIN, 5, 4).startCity();
        city.getNode(ORIGIN, 4).getProcessModel().setStopNanos(Timing.fromMillis(2000));
        city.submitPinnedTask(ORIGIN, createTask(TASK), 4);
        city.advanceMillis(5000);
        List.of(0, 1).forEach(index -> city.getNode(ORIGIN, index).cutPower());
        backUpSite(ORIGIN);
        city.advanceMillis(5000);

        city.getNode(ORIGIN, 0).restoreBackup();
        city.getNode(ORIGIN, 1).restart(DiskState.INTACT);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertExecutionsInTurn(ORIGIN);
    }

    @Test
    void forcedRecoveryRepeatsNoToken() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 4).startCity();
        city.submitPinnedTask(ORIGIN, createTask(TASK), 0);
        city.advanceMillis(2000);
        city.getNode(ORIGIN, 2).cutPower();
        city.advanceMillis(2000);
        for (int machine : List.of(0, 1)) {
            DrainRequest.Builder drain = DrainRequest.newBuilder().setMachine(machine);
            city.sendDrainRequest(ORIGIN, drain.setDraining(true));
            city.advanceMillis(4000);
            city.sendDrainRequest(ORIGIN, drain.setDraining(false));
        }

        recoverFromLastVoter(ORIGIN);

        assertExecutionsInTurn(ORIGIN, ORIGIN, ORIGIN, ORIGIN);
    }

    /** {@code uptimeMs} varies the phase of the lease renewals. */
    @ParameterizedTest
    @ValueSource(ints = {2000, 2250, 2500, 2750})
    void forcedRecoveryOfAHostKeepsNoDeadGuestReady(int uptimeMs) {
        startCity(WITNESS);
        submitToHost();
        city.advanceMillis(uptimeMs);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
        int machine = city.listExecutions(TASK).getLast().machine();
        city.getNode(HOST, machine).cutPower();
        city.getNode(HOST, (machine + 1) % 3).cutPower();

        city.getNode(HOST, (machine + 2) % 3).forceRecovery(_ -> {});
        city.advanceMillis(2200);

        assertThat(city.listRunningSites(TASK)).isEmpty();
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isFalse();
        city.advanceMillis(8000);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
    }

    @Test
    void forcedRecoveryWaitsForAMoveThatItLost() {
        startCity(WITNESS);
        city.submitPinnedTask(ORIGIN, createTask(TASK), 0);
        city.advanceMillis(2000);
        city.getNode(ORIGIN, 2).cutPower();
        city.advanceMillis(2000);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(4000);
        city.cutLink(ORIGIN, HOST);

        recoverFromLastVoter(ORIGIN);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    @Test
    void forcedRecoveryOfAHostRestartsNoGuestThatHasLeft() {
        startCity(WITNESS);
        city.submitPinnedTask(HOST, createTask("own"), 0);
        submitToHost();
        city.getNode(HOST, 2).cutPower();
        city.advanceMillis(5000);
        city.recallTask(ORIGIN, TASK);
        city.advanceMillis(4000);
        List<String> expectedSites = city.listExecutions(TASK).stream()
                .map(execution -> execution.site())
                .toList();
        city.cutLink(ORIGIN, HOST);

        recoverFromLastVoter(HOST);

        assertThat(city.listRunningSites("own")).containsExactly(HOST);
        assertExecutionsInTurn(expectedSites.toArray(String[]::new));
    }

    @Test
    void restoreRaisesTheTokensOfARestartWithAFastWallClock() throws IOException {
        city = CityFixture.builder().addSite(ORIGIN, 3, 4).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        backUpSite(ORIGIN);
        city.listNodes(ORIGIN).forEach(node -> node.setWallClockError(Duration.ofHours(14)));
        restartSite(ORIGIN);
        city.advanceMillis(10_000);
        city.listNodes(ORIGIN).forEach(node -> node.setWallClockError(Duration.ZERO));

        restoreSite(ORIGIN);
        city.advanceMillis(10_000);

        assertExecutionsInTurn(ORIGIN, ORIGIN, ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tokensRiseThroughARollbackOfEveryDiskWithoutAMark(boolean restoredBefore) throws IOException {
        city = CityFixture.builder().addSite(ORIGIN, 3, 4).startCity();
        if (restoredBefore) {
            backUpSite(ORIGIN);
            restoreSite(ORIGIN);
            city.advanceMillis(10_000);
        }
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(2000);
        takeSnapshot(ORIGIN);
        restartSite(ORIGIN);
        city.advanceMillis(10_000);

        city.listNodes(ORIGIN).forEach(node -> node.restart(DiskState.STALE));
        city.advanceMillis(10_000);

        assertExecutionsInTurn(ORIGIN, ORIGIN, ORIGIN);
    }

    @Test
    void forcedRecoveryLetsATaskAtAnotherSiteStopInOrder() {
        startCity(WITNESS);
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(8000)));
        submitToHost();

        recoverFromLastVoter(ORIGIN);
        city.advanceMillis(5000);

        assertThat(city.listExecutions(TASK).getFirst().stopReason()).hasToString("SUSPENDED");
        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @Test
    void forcedRecoveryLetsATaskWithAnOversizedStateRunOn() {
        startTaskWithOversizedState();

        recoverFromLastVoter(ORIGIN);

        assertExecutionsInTurn(HOST);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();

        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(20_000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    /** The longer stop outlasts the wait for the host's list. */
    @ParameterizedTest
    @ValueSource(ints = {6000, 45_000})
    void restoredOriginWaitsForAForgottenTaskBesideOneWithAnOversizedState(int stopMillis) throws IOException {
        startCity(WITNESS);
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(stopMillis)));
        var _ = new StateRecorder(
                city.getSimulation(), (spec, _) -> spec.getId().equals(TASK) ? 100 : Checkpoints.MAX_STATE_BYTES + 1);
        submitToHost("oversized");
        city.advanceMillis(15_000);
        moveTaskAfterBackup();

        restoreSite(ORIGIN);
        city.advanceMillis(stopMillis + 25_000);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
        assertThat(city.listExecutions("oversized")).hasSize(stopMillis == 6000 ? 1 : 2);
        assertThat(city.listRunningSites("oversized")).hasSize(1);
    }

    /** The host still has the reservation, and its task would restart with a grant. */
    @Test
    void restoredOriginGrantsNoLeaseThatItHadRevokedToATaskWithAnOversizedState() throws IOException {
        startTaskWithOversizedState();
        backUpSite(ORIGIN);
        city.cutLink(ORIGIN, HOST);
        city.runUntil(() -> city.listExecutions(TASK).size() == 2, 20_000);
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.healCuts();

        restoreSite(ORIGIN);
        city.advanceMillis(20_000);

        assertThat(city.listRunningSites(TASK)).hasSize(1);
        assertExecutionsInTurn(HOST, ORIGIN, city.listRunningSites(TASK).getFirst());
    }

    private void startTaskWithOversizedState() {
        startCity(WITNESS);
        var _ = new StateRecorder(city.getSimulation(), (_, _) -> Checkpoints.MAX_STATE_BYTES + 1);
        submitToHost();
        city.advanceMillis(15_000);
    }

    /** A site with a voter of release 0.5.0 keeps that release's ledger format. */
    @Test
    void siteWithAnOlderLedgerFormatKeepsItsGuestsAtFailoversAfterARestore() throws IOException {
        city = CityFixture.builder()
                .addSites(ORIGIN, HOST, WITNESS)
                .limitLedgerFormat(HOST, Formats.RELEASE_0_5)
                .startCity();
        backUpSite(HOST);
        stopSite(HOST);
        restoreSite(HOST);
        city.advanceMillis(15_000);
        submitToHost();

        city.getLeader(HOST).pause();
        city.advanceMillis(1000);
        city.listNodes(HOST).forEach(SimulatedNode::resume);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(HOST);
    }

    @Test
    void removedSitesThatReturnBehindACutRunNothing() throws IOException {
        startCity(WITNESS);
        moveTaskAfterBackup();
        List.of(HOST, WITNESS).forEach(this::stopSite);
        city.partitionSites(ORIGIN);
        restoreSite(ORIGIN);
        city.advanceMillis(10_000);
        List.of(HOST, WITNESS).forEach(site -> removeSite(site, ORIGIN));

        List.of(HOST, WITNESS).forEach(this::restartSite);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    private void recoverFromLastVoter(String site) {
        stopSite(site);
        SimulatedNode survivor = city.getNode(site, 2);
        survivor.restart(DiskState.INTACT);
        city.advanceMillis(1000);
        survivor.forceRecovery(_ -> {});
        city.advanceMillis(15_000);
    }

    /** Leaves the origin stopped, with a backup in which the task still runs there. */
    private void moveTaskAfterBackup() {
        city.submitTask(ORIGIN, createTask(TASK));
        backUpSite(ORIGIN);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(4000);
        stopSite(ORIGIN);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }
}
