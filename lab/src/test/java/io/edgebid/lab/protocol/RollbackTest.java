package io.edgebid.lab.protocol;

import static io.edgebid.lab.protocol.AbstractCheckpointTest.readResultCount;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder;
import io.edgebid.lab.simulation.Transmission;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A whole site starts on rolled-back or empty disks without the mark of a restore, which it cannot tell from a restart. */
class RollbackTest extends AbstractRepairTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void originStartsNothingBesideATaskThatHasMoved(boolean hostReachable) {
        moveTaskAfterSnapshot();
        if (!hostReachable) {
            city.cutLink(ORIGIN, HOST);
        }

        restartSite(ORIGIN, DiskState.STALE);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    @Test
    void originHearsOfItsRollbackFromANewLeaderThatRepliesLate() {
        moveTaskAfterSnapshot();
        stopSite(ORIGIN);
        city.getLeader(WITNESS).cutPower();
        city.cutLink(ORIGIN, HOST);
        city.setRoundTrip(ORIGIN, WITNESS, 300);
        city.advanceMillis(2000);

        restartSite(ORIGIN, DiskState.STALE);
        city.advanceMillis(20_000);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    /** An orderly stop releases the worker leases, so the restarted origin need not wait for them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void originWaitsForItsPeersBeforeItStartsATask(boolean leaderFails) {
        startCity(WITNESS);
        city.submitTask(ORIGIN, createTask(TASK));
        city.partitionSites(ORIGIN);
        city.listNodes(ORIGIN).forEach(node -> node.shutDown(0));
        city.advanceMillis(5000);
        city.healCuts();
        takeSnapshot(ORIGIN);
        restartSite(ORIGIN);
        city.advanceMillis(8000);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(4000);
        city.partitionSites(ORIGIN);

        restartSite(ORIGIN, DiskState.STALE);
        city.advanceMillis(500);
        if (leaderFails) {
            city.getLeader(ORIGIN).restart(DiskState.INTACT);
        }
        city.advanceMillis(1500);
        city.healCuts();
        city.advanceMillis(15_000);

        assertExecutionsInTurn(ORIGIN, ORIGIN, HOST, ORIGIN);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a site that reaches no other one cannot tell a rollback from a restart",
            withExceptions = AssertionError.class)
    void originThatIsCutOffStartsNothingBesideATaskThatHasMoved() {
        moveTaskAfterSnapshot();
        city.partitionSites(ORIGIN);

        restartSite(ORIGIN, DiskState.STALE);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).hasSize(1);
    }

    @Test
    void secondStartDoesNotHideARollback() {
        moveTaskAfterSnapshot();
        city.partitionSites(ORIGIN);
        restartSite(ORIGIN, DiskState.STALE);
        city.advanceMillis(1500);
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.healCuts();
        city.cutLink(ORIGIN, HOST);

        restartSite(ORIGIN);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    /** The witness hears each of those groups of voters, which die before its reply arrives. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "40, false"})
    void startsThatHearNoReplyDoNotHideARollback(int startCount, boolean witnessFailsOver) {
        moveTaskAfterSnapshot();
        city.cutLink(ORIGIN, HOST);
        CityFixture.FrameCapture replies = city.interceptFrames(isTo(ORIGIN).and(sent -> !sent.isLocal()));
        for (int index = 0; index < startCount; index++) {
            restartSite(ORIGIN, index == 0 ? DiskState.STALE : DiskState.INTACT);
            city.advanceMillis(2000);
        }
        stopSite(ORIGIN);
        if (witnessFailsOver) {
            city.getLeader(WITNESS).restart(DiskState.INTACT);
            city.advanceMillis(2000);
        }
        replies.stopCapture();

        restartSite(ORIGIN);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    @Test
    void peersStopSendingThePositionsThatTheSiteHasChecked() {
        startCity(WITNESS);
        submitToHost();
        Predicate<Transmission> hasPositions =
                sent -> sent.frame().getEnvelope().getUncheckedPositionsCount() > 0;
        CityFixture.FrameCapture early = city.recordFrames(hasPositions);
        restartSite(ORIGIN);
        city.advanceMillis(8000);

        CityFixture.FrameCapture late = city.recordFrames(hasPositions);
        city.advanceMillis(8000);

        assertThat(early.listFrames()).isNotEmpty();
        assertThat(late.listFrames()).isEmpty();
    }

    /** The other peer has replied and is measured by then. */
    @ParameterizedTest
    @ValueSource(ints = {200, 1000, 1800, 2400, 2700})
    void failoverSkipsNoneOfTheWaitForASilentPeer(int failoverMillis) {
        startCity(WITNESS);
        city.submitTask(ORIGIN, createTask(TASK));
        city.cutLink(ORIGIN, WITNESS);
        stopSite(ORIGIN);

        restartSite(ORIGIN);
        city.runUntil(() -> city.getSimulation().findLeader(ORIGIN).isPresent(), 3000);
        CityFixture.FrameCapture assignments =
                city.recordFrames(sent -> sent.frame().getWorkerCommand().getStartsCount() > 0);
        city.advanceMillis(failoverMillis);
        city.getLeader(ORIGIN).restart(DiskState.INTACT);
        city.advanceMillis(2950 - failoverMillis);

        assertThat(assignments.listFrames()).isEmpty();
        assignments.awaitFrame();
    }

    @Test
    void tokensRiseThroughARollbackAcrossARestore() throws IOException {
        startCity(WITNESS);

        rollBackAcrossARestore();

        assertExecutionsInTurn(ORIGIN, ORIGIN, ORIGIN);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a restart stays below every later restore, and so below one that it has forgotten",
            withExceptions = AssertionError.class)
    void tokensRiseThroughARollbackAcrossARestoreThatNoSiteReports() throws IOException {
        city = CityFixture.builder().addSites(ORIGIN).startCity();

        rollBackAcrossARestore();

        assertThat(city.listExecutions(TASK)).map(Execution::fencingToken).isSorted();
    }

    /** The first leader's entries reach no follower, while its envelopes reach the other sites. */
    @Test
    void nonceThatNeverCommitsIsNotTakenForARollback() {
        startCity(WITNESS);
        submitToHost();
        CityFixture.FrameCapture notices =
                city.recordFrames(sent -> sent.frame().getLeaderNotice().getReconciling());
        CityFixture.FrameCapture entries = city.interceptFrames(sent -> sent.frame()
                        .hasReplication()
                && sent.sender().site().equals(ORIGIN)
                && city.getNode(ORIGIN, sent.sender().index()).getStatus().leader());
        restartSite(ORIGIN);
        entries.awaitFrame();
        city.advanceMillis(100);
        city.getLeader(ORIGIN).restart(DiskState.EMPTY);
        entries.stopCapture();

        city.advanceMillis(15_000);

        assertThat(notices.listFrames()).isEmpty();
        assertExecutionsInTurn(HOST);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 100_000})
    void guestOfARolledBackHostContinuesFromItsOriginsNewerState(int stateSize) {
        startCity();
        StateRecorder states = new StateRecorder(city.getSimulation(), (_, _) -> stateSize);
        submitToHost();
        city.advanceMillis(15_000);
        takeSnapshot(HOST);
        city.advanceMillis(40_000);

        restartSite(ORIGIN);
        restartSite(HOST, DiskState.STALE);
        city.advanceMillis(15_000);

        assertThat(states.listExecutions(TASK)).hasSize(2);
        var lost = states.listExecutions(TASK).getFirst();
        assertThat(readResultCount(states.listExecutions(TASK).getLast().getInitialState()))
                .isGreaterThanOrEqualTo(
                        readResultCount(lost.getStateAt(lost.getLastWorkNanos() - Timing.fromMillis(10_000))));
    }

    @Test
    void guestThatWasConfirmedAgainSurvivesALateReportOfItsHostsRollback() {
        reportRollbackOfTheHostLate();

        city.advanceMillis(20_000);

        assertExecutionsInTurn(HOST, HOST, HOST);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }

    @Test
    void cancelStopsSuchAGuestWhileItsHostReconciles() {
        reportRollbackOfTheHostLate();

        city.cancelTask(ORIGIN, TASK);

        city.runUntil(() -> city.listRunningSites(TASK).isEmpty(), 1000);
    }

    @Test
    void guestThatItsHostHasDroppedRunsAgainWithoutTheWitness() throws IOException {
        startCity(WITNESS);
        submitToHost();
        backUpSite(HOST);
        List.of(WITNESS, HOST).forEach(this::stopSite);

        restoreSite(HOST);
        city.advanceMillis(12_000);

        assertThat(city.listRunningSites(TASK)).hasSize(1);
        assertExecutionsInTurn(HOST, city.listRunningSites(TASK).getFirst());
    }

    @Test
    void emptiedOriginStartsATaskAgainOnlyAfterItsForgottenExecution() {
        startCity(WITNESS);
        submitToHost();
        city.cutLink(ORIGIN, HOST);

        restartSite(ORIGIN, DiskState.EMPTY);
        city.advanceMillis(15_000);
        city.submitTask(ORIGIN, createTask(TASK));

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @Test
    void hostRestartsNoGuestThatHasLeft() {
        startCity(WITNESS);
        submitToHost();
        takeSnapshot(HOST);
        city.recallTask(ORIGIN, TASK);
        city.advanceMillis(4000);
        // Its witness then cannot report the rollback.
        List.of(HOST, WITNESS).forEach(this::stopSite);
        restartSite(WITNESS);
        city.advanceMillis(5000);
        city.cutLink(ORIGIN, HOST);

        restartSite(HOST, DiskState.STALE);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void guestTokensRiseThroughARollbackOfTheirHost(boolean peersRemember) {
        startCity(WITNESS);
        submitToHost();
        takeSnapshot(HOST);
        restartSite(HOST);
        city.advanceMillis(10_000);

        if (!peersRemember) {
            List.of(ORIGIN, WITNESS).forEach(this::restartSite);
        }
        restartSite(HOST, DiskState.STALE);
        city.advanceMillis(20_000);

        assertThat(city.listRunningSites(TASK)).hasSize(1);
        assertExecutionsInTurn(HOST, HOST, city.listRunningSites(TASK).getFirst());
    }

    @Test
    void hostRepeatsNoTokenWhileTheOriginIsDown() {
        startCity(WITNESS);
        submitToHost();
        stopSite(ORIGIN);
        takeSnapshot(HOST);
        restartSite(HOST);
        city.advanceMillis(10_000);

        restartSite(HOST, DiskState.STALE);
        city.advanceMillis(10_000);
        restartSite(ORIGIN);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).hasSize(1);
        assertExecutionsInTurn(HOST, city.listRunningSites(TASK).getFirst());
    }

    /** Each power cut comes at another point of a commit. */
    @Test
    void restartsUnderLoadAreNotTakenForRollbacks() {
        startCity(WITNESS);
        CityFixture.FrameCapture notices =
                city.recordFrames(sent -> sent.frame().getLeaderNotice().getReconciling());
        city.submitTask(ORIGIN, createTask(TASK));

        for (int restartCount = 0; restartCount < 24; restartCount++) {
            var _ = city.startOffload(ORIGIN, TASK);
            city.advanceMillis(restartCount * 0.7);
            String site = restartCount % 2 == 0 ? ORIGIN : HOST;
            city.listNodes(site).forEach(SimulatedNode::cutPower);
            restartSite(site);
            city.advanceMillis(12_000);
        }

        assertThat(notices.listFrames()).isEmpty();
        assertThat(city.listRunningSites(TASK)).hasSize(1);
        city.assertSafety();
    }

    /** A task waits ever longer after each failed move. */
    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void restartsOfAWholeSiteDelayNoDrain(String site) {
        startCity(WITNESS);
        if (site.equals(HOST)) {
            submitToHost();
        } else {
            city.submitTask(ORIGIN, createTask(TASK));
        }
        for (int restartCount = 0; restartCount < 5; restartCount++) {
            restartSite(site);
            city.advanceMillis(8000);
        }
        assertThat(city.listRunningSites(TASK)).containsExactly(site);

        city.sendDrainRequest(site, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(8000);

        assertThat(city.listRunningSites(TASK)).containsExactly(site.equals(HOST) ? ORIGIN : HOST);
    }

    @Test
    void siteThatIsCutOffRestartsItsOwnTasks() {
        startCity(WITNESS);
        city.submitTask(ORIGIN, createTask(TASK));
        city.partitionSites(ORIGIN);

        restartSite(ORIGIN);
        city.advanceMillis(4000);

        assertExecutionsInTurn(ORIGIN, ORIGIN);
    }

    @Test
    void restartAfterAReconciledRollbackStopsNothing() {
        moveTaskAfterSnapshot();
        restartSite(ORIGIN, DiskState.STALE);
        city.advanceMillis(15_000);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(4000);

        restartSite(ORIGIN);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN, HOST);
    }

    /** The origin restarts too, so only the witness remembers the lost entries. */
    private void reportRollbackOfTheHostLate() {
        startCity(WITNESS);
        submitToHost();
        takeSnapshot(HOST);
        restartSite(HOST);
        city.advanceMillis(10_000);
        city.cutLink(HOST, WITNESS);
        restartSite(ORIGIN);
        restartSite(HOST, DiskState.STALE);
        city.advanceMillis(15_000);
        assertExecutionsInTurn(HOST, HOST, HOST);
        city.healCuts();
        city.recordFrames(sent -> sent.frame().getLeaderNotice().getReconciling())
                .awaitFrame();
    }

    private void rollBackAcrossARestore() throws IOException {
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(2000);
        takeSnapshot(ORIGIN);
        restoreSite(ORIGIN);
        city.advanceMillis(15_000);
        restartSite(ORIGIN, DiskState.STALE);
        city.advanceMillis(15_000);
    }

    private void moveTaskAfterSnapshot() {
        startCity(WITNESS);
        offloadTaskAfterSnapshot();
    }

    private void offloadTaskAfterSnapshot() {
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(2000);
        takeSnapshot(ORIGIN);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(4000);
    }
}
