package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.replication.GroupSize;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shutdown that ends a site's quorum leaves no task on a machine whose lease ends with that quorum. */
class QuorumShutdownTest extends AbstractCheckpointTest {
    /** The leader is the first. */
    private List<SimulatedNode> voters = List.of();

    private long stopNanos;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void taskKeepsItsFinalStateBesideADeadVoter(int voterIndex) {
        startTaskOnVoter(3, voterIndex);
        voters.getLast().cutPower();
        city.advanceMillis(4000);

        shutDown(voters.get(voterIndex));

        assertTaskContinuesAfterRestart();
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 1", "3, 0, 2", "3, 1, 0", "3, 2, 0", "3, 1, 2", "4, 0, 1", "4, 1, 0", "4, 1, 2"})
    void taskKeepsItsFinalStateWhenTwoVotersShutDown(int nodeCount, int voterIndex, int otherVoterIndex) {
        startTaskOnVoter(nodeCount, voterIndex);

        voters.get(otherVoterIndex).shutDown();
        shutDown(voters.get(voterIndex));

        assertTaskContinuesAfterRestart();
    }

    /** A site of five keeps its quorum. */
    @ParameterizedTest
    @CsvSource({"3, 0, 0", "3, 1, 1", "4, 0, 0", "5, 0, 1", "5, 1, 2"})
    void taskMovesToAMachineThatKeepsALease(int nodeCount, int firstVoterIndex, int lastVoterIndex) {
        startTaskOnVoter(nodeCount, firstVoterIndex);

        voters.subList(firstVoterIndex, lastVoterIndex + 1).forEach(SimulatedNode::shutDown);
        city.advanceMillis(10_000);

        assertThat(city.listExecutions(TASK)).hasSize(2);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0", "1, 2"})
    void guestKeepsItsFinalStateWhenThreeVotersOfFiveShutDown(int voterIndex, int otherVoterIndex) {
        stateSize = 100;
        startGuestOnVoter(5, voterIndex, 4);

        voters.getLast().shutDown();
        voters.get(otherVoterIndex).shutDown();
        shutDown(voters.get(voterIndex));

        assertTaskContinuesAfterRestart();
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 1, 2", "3, 1, 0, 2", "3, 2, 1, 0", "4, 0, 1, 2", "4, 1, 0, 2"})
    void taskOfTheRemainingVoterKeepsItsFinalState(int nodeCount, int voterIndex, int firstIndex, int secondIndex) {
        stopNanos = Timing.fromMillis(8000);
        startTaskOnVoter(nodeCount, voterIndex);
        stateSize = Checkpoints.MAX_STATE_BYTES;

        voters.get(firstIndex).shutDown();
        voters.get(secondIndex).shutDown();
        city.advanceMillis(3000);

        assertThat(city.getTask(ORIGIN, TASK).getReady()).isFalse();
        city.runUntil(() -> !voters.get(secondIndex).isAlive(), 10_000);
        assertTaskContinuesAfterRestart();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void taskOfTheRemainingVoterKeepsItsFinalStateBesideADeadVoter(int voterIndex) {
        startTaskOnVoter(3, voterIndex);
        voters.getLast().cutPower();
        city.advanceMillis(4000);

        shutDown(voters.get(1 - voterIndex));

        assertTaskContinuesAfterRestart();
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 100", "3, 1, 1048576", "5, 0, 1048576", "5, 1, 100"})
    void guestOfTheRemainingVoterContinuesAtItsOrigin(int nodeCount, int voterIndex, int stateBytes) {
        stateSize = stateBytes;
        startGuestOnVoter(nodeCount, voterIndex, 4);

        voters.subList(2, (nodeCount + 3) / 2).forEach(SimulatedNode::shutDown);
        shutDown(voters.get(1 - voterIndex));
        city.advanceMillis(2000);

        assertExecutionSites(TASK, HOST, ORIGIN);
        assertTaskContinuesAfterRestart();
    }

    /** A restart at the host would delay the shutdown, or be killed after it. */
    @Test
    void guestWithoutRoomElsewhereWaitsForTheQuorum() {
        stateSize = 100;
        startGuestOnVoter(4, 0, 1);
        assertPlaced(city.submitTask(ORIGIN, createTask("first")), ORIGIN);
        assertPlaced(city.submitTask(ORIGIN, createTask("second")), ORIGIN);
        assertPlaced(city.submitTask(ORIGIN, createTask("third")), ORIGIN);

        voters.get(1).shutDown();
        voters.get(2).shutDown();
        city.runUntil(() -> !voters.get(1).isAlive() && !voters.get(2).isAlive(), 4000);
        city.advanceMillis(8000);
        assertExecutionSites(TASK, HOST);
        voters.subList(1, 3).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(15_000);

        assertExecutionSites(TASK, HOST, HOST);
        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 0, 0", "3, 0, 1, 1", "4, 1, 0, 0", "5, 0, 1, 2", "5, 2, 0, 1"})
    void taskThatKeepsALeaseIsNotStopped(int nodeCount, int voterIndex, int firstVoterIndex, int lastVoterIndex) {
        startTaskOnVoter(nodeCount, voterIndex);

        voters.subList(firstVoterIndex, lastVoterIndex + 1).forEach(SimulatedNode::shutDown);
        city.advanceMillis(10_000);

        assertThat(city.listExecutions(TASK)).hasSize(1);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
    }

    /** Five or six voters survive two shutdowns, so the third ends the quorum. */
    @ParameterizedTest
    @CsvSource({"5, 0, 0", "5, 2, 250", "6, 0, 0", "6, 2, 0", "6, 0, 250", "7, 2, 250", "8, 0, 0", "8, 0, 250"})
    void taskIsNotKilledWhenThreeVotersShutDown(int nodeCount, int voterIndex, int delayMillis) {
        startTaskOnVoter(nodeCount, voterIndex);
        List<SimulatedNode> others = voters.stream()
                .filter(node -> !node.equals(voters.get(voterIndex)))
                .toList();

        others.subList(0, 2).forEach(SimulatedNode::shutDown);
        city.advanceMillis(delayMillis);
        others.get(2).shutDown();

        assertTaskContinuesAfterRestart();
    }

    /** The voters that are dead, and those that get SIGTERM, are the first or the last ones. The leader is the first. */
    @ParameterizedTest
    @CsvSource({
        "10, 0, 3, true, 0",
        "10, 0, 3, false, 0",
        "10, 0, 3, true, 250",
        "7, 0, 3, false, 100",
        "10, 0, 5, true, 0",
        "10, 2, 1, false, 0",
        "10, 1, 2, false, 0"
    })
    void standbysReplaceVotersBeforeTheirExitEndsTheQuorum(
            int nodeCount, int deadCount, int leavingCount, boolean withLeader, int gapMillis) {
        startTaskOnVoter(
                nodeCount, withLeader ? GroupSize.forNodeCount(nodeCount).getVoterCount() - 1 : 0);
        List<SimulatedNode> lost = (withLeader ? voters : voters.reversed()).subList(0, deadCount + leavingCount);

        lost.subList(0, deadCount).forEach(SimulatedNode::cutPower);
        city.advanceMillis(deadCount > 0 ? 1000 : 0);
        for (SimulatedNode node : lost.subList(deadCount, lost.size())) {
            node.shutDown();
            city.advanceMillis(gapMillis);
        }
        city.runUntil(() -> lost.stream().noneMatch(SimulatedNode::isAlive), 2000);
        city.advanceMillis(8000);

        assertThat(city.listExecutions(TASK)).hasSize(1);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertPlaced(city.submitTask(ORIGIN, createTask("later")), ORIGIN);
    }

    @Test
    void siteWithoutTasksKeepsItsQuorumWhenThreeVotersShutDown() {
        startCity(CityFixture.builder().addSite(ORIGIN, 8, 4));
        // The replacement then outlasts a voter's usual delay before its exit.
        city.listNodes(ORIGIN).stream()
                .filter(node -> !node.getStatus().voter())
                .forEach(node -> city.delaySyncs(node, 150));

        listVoters(ORIGIN).subList(3, 6).forEach(SimulatedNode::shutDown);
        city.advanceMillis(8000);

        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
    }

    @Test
    void shutdownThatLeavesAQuorumReplacesNoVoter() {
        startTaskOnVoter(10, 0);

        voters.subList(1, 3).forEach(SimulatedNode::shutDown);
        city.advanceMillis(3000);

        assertThat(city.listNodes(ORIGIN))
                .filteredOn(node -> node.isAlive() && node.getStatus().voter())
                .hasSize(4);
    }

    @Test
    void lateHeartbeatDuringAShutdownStopsNoTask() {
        startTaskOnVoter(3, 0);
        FrameCapture reports = city.interceptFrames(sent ->
                sent.sender().equals(voters.get(1).getId()) && sent.frame().hasWorkerReport());
        city.advanceMillis(700);

        voters.get(2).shutDown();
        city.advanceMillis(400);
        reports.stopCapture();
        city.advanceMillis(10_000);

        assertThat(voters.get(2).isAlive()).isFalse();
        assertThat(city.listExecutions(TASK)).hasSize(1);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
    }

    @ParameterizedTest
    @CsvSource({"2, 400", "2, 1000", "3, 400", "3, 1000"})
    void voterStaysThroughAPauseOfItsLeader(int nodeCount, int pauseMillis) {
        stopNanos = Timing.fromMillis(6000);
        startTaskOnVoter(nodeCount, 0);
        voters.subList(1, nodeCount).forEach(SimulatedNode::shutDown);
        city.advanceMillis(2000);

        voters.getFirst().pause();
        city.advanceMillis(pauseMillis);
        voters.getFirst().resume();

        assertTaskContinuesAfterRestart();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 350})
    void voterWithASlowDiskStaysForTheStop(int syncMillis) {
        stopNanos = Timing.fromMillis(4000);
        startTaskOnVoter(2, 0);
        city.delaySyncs(voters.get(1), syncMillis);

        shutDown(voters.get(1));
        city.delaySyncs(voters.get(1), 1);

        assertTaskContinuesAfterRestart();
    }

    @Test
    void taskIsNotKilledWhenAVoterShutsDownBesideTwoDeadOnes() {
        startTaskOnVoter(8, 0);
        voters.subList(2, 4).forEach(SimulatedNode::kill);
        city.advanceMillis(500);

        shutDown(voters.get(1));

        assertTaskContinuesAfterRestart();
    }

    @ParameterizedTest
    @CsvSource({"1, 700", "0, 700", "1, 350"})
    void shutdownBesideAVoterWithASlowDiskStopsNoTask(int leavingIndex, int syncMillis) {
        startTaskOnVoter(3, 2);
        city.delaySyncs(voters.get(2), syncMillis);
        city.advanceMillis(2000);

        shutDown(voters.get(leavingIndex));
        city.advanceMillis(10_000);

        assertThat(city.listExecutions(TASK)).hasSize(1);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 2000", "0, 1, 0", "1, 0, 2000", "1, 0, 0"})
    void taskIsNotKilledWhenAVoterShutsDownBesideAStalledOne(int voterIndex, int leavingIndex, int delayMillis) {
        startTaskOnVoter(3, voterIndex);
        voters.get(2).stallDisk(Timing.fromMillis(10_000));
        city.advanceMillis(delayMillis);

        shutDown(voters.get(leavingIndex));
        city.advanceMillis(5000);

        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).doesNotContain(Reason.LEASE_EXPIRED);
    }

    private void startGuestOnVoter(int nodeCount, int voterIndex, int originSlotsPerMachine) {
        startCity(
                CityFixture.builder().addSite(ORIGIN, 3, originSlotsPerMachine).addSite(HOST, nodeCount, 4));
        voters = listVoters(HOST);
        int machine = city.listNodes(HOST).indexOf(voters.get(voterIndex));
        SubmitTask.Builder submission =
                SubmitTask.newBuilder().setSpec(createTask(TASK)).setHost(HOST).setMachine(machine);
        assertPlaced(
                sendRequest(ORIGIN, ClientRequest.newBuilder().setSubmit(submission))
                        .getAnswer(),
                HOST);
        city.advanceMillis(6000);
    }

    private List<SimulatedNode> listVoters(String site) {
        return city.listNodes(site).stream()
                .filter(node -> node.getStatus().voter())
                .sorted(Comparator.comparing(node -> !node.getStatus().leader()))
                .toList();
    }

    private void startTaskOnVoter(int nodeCount, int voterIndex) {
        stateSize = 100;
        startCity(CityFixture.builder().addSite(ORIGIN, nodeCount, 4));
        voters = listVoters(ORIGIN);
        if (stopNanos > 0) {
            voters.get(voterIndex).getProcessModel().setStopNanos(stopNanos);
        }
        int machine = city.listNodes(ORIGIN).indexOf(voters.get(voterIndex));
        assertPlaced(city.submitPinnedTask(ORIGIN, createTask(TASK), machine), ORIGIN);
        city.advanceMillis(6000);
    }

    private void assertTaskContinuesAfterRestart() {
        city.advanceMillis(8000);
        voters.stream().filter(node -> !node.isAlive()).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(10_000);

        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).doesNotContain(Reason.LEASE_EXPIRED);
        assertNoStateLost(TASK);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
    }
}
