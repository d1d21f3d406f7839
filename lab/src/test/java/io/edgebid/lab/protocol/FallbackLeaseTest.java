package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.Transmission;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's own tasks while it has no quorum. Machine {@code i} runs {@code camera-i}, and machines 0 to 2 vote. */
class FallbackLeaseTest extends AbstractProtocolTest {
    /** After the leader's loss: at once, before and after its exclusion from the committee, and just before its replacement. */
    @ParameterizedTest
    @CsvSource({"5, 0", "5, 1000", "5, 3000", "5, 4500", "24, 0"})
    void tasksOutliveTwoVoters(int machineCount, int gapMillis) {
        startSite(machineCount);
        SimulatedNode first = city.getLeader(ORIGIN);
        SimulatedNode second = city.getNode(ORIGIN, (first.getId().index() + 1) % 3);
        first.cutPower();
        city.advanceMillis(gapMillis);
        second.cutPower();

        city.advanceMillis(60_000);
        assertError(city.awaitReply(city.startSubmit(ORIGIN, createTask("new"))), ErrorCode.ERROR_CODE_UNAVAILABLE);
        List.of(first, second).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(8000);

        createIds(TASK, machineCount).forEach(id -> assertRunningAt(id, ORIGIN));
        city.listNodes(ORIGIN).stream()
                .filter(node -> !node.equals(first) && !node.equals(second))
                .forEach(node -> assertUninterrupted(node.getId().index()));
    }

    @ParameterizedTest
    @EnumSource(DiskState.class)
    void tasksOutliveADeadVoterAndARestartedOneUntilAForcedRecovery(DiskState disk) {
        startSite(5);
        cutPower(0, 1);
        city.getNode(ORIGIN, 1).restart(disk);
        city.advanceMillis(20_000);

        city.getNode(ORIGIN, 3).forceRecovery(_ -> {});
        city.advanceMillis(8000);

        createIds(TASK, 5).forEach(id -> assertRunningAt(id, ORIGIN));
        assertUninterrupted(2, 3, 4);
    }

    @Test
    void tasksStopWhenAThirdMachineFails() {
        startSite(6);
        cutPower(0, 1);
        city.advanceMillis(10_000);

        city.getNode(ORIGIN, 2).restart(DiskState.INTACT);
        city.advanceMillis(3500);

        createIds(TASK, 6).forEach(id -> assertThat(city.listRunningSites(id)).isEmpty());
    }

    @Test
    void machineThatFailedEarlierDoesNotCount() {
        startSite(6);
        cutPower(5);
        city.advanceMillis(4000);

        cutPower(0, 1);
        city.advanceMillis(20_000);

        assertUninterrupted(2, 3, 4);
    }

    @Test
    void committeeThatReachedOneMemberReachesTheOthers() {
        startSite(6);
        FrameCapture changes =
                city.interceptFrames(sent -> sent.frame().getCommittee().hasCommittee()
                        && sent.sender().index() <= 2
                        && sent.receiver().index() != 4);
        cutPower(5);
        changes.awaitFrame();
        city.advanceMillis(10);

        cutPower(0, 1);
        changes.stopCapture();
        city.advanceMillis(20_000);

        assertUninterrupted(2, 3, 4);
    }

    @Test
    void twoVotersThatAreCutOffRestartOnlyOtherOriginsTasks() {
        startSite(5);
        assertPlaced(
                sendRequest(
                                HOST,
                                ClientRequest.newBuilder()
                                        .setSubmit(SubmitTask.newBuilder()
                                                .setSpec(createTask("guest"))
                                                .setHost(ORIGIN)
                                                .setMachine(4)))
                        .getAnswer(),
                ORIGIN);

        FrameCapture split = city.interceptFrames(crossesSplit(0, 1));
        city.advanceMillis(4000);
        assertThat(city.listExecutions("guest")).hasSize(2).last().matches(execution -> execution.machine() <= 1);
        city.advanceMillis(20_000);
        split.stopCapture();
        city.advanceMillis(10_000);

        assertUninterrupted(0, 1, 2, 3, 4);
    }

    @Test
    void threeMachinesWithAQuorumRestartTheTasksOfAMajorityThatIsCutOff() {
        startSite(9);

        FrameCapture split = city.interceptFrames(crossesSplit(0, 1, 8));
        city.advanceMillis(4000);

        IntStream.range(2, 8).forEach(machine -> assertRestarted(machine, 0, 1, 8));
        split.stopCapture();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void twoSurvivorsOfASmallSiteRestartItsTasks(int machineCount) {
        startSite(machineCount);

        cutPower(IntStream.range(2, machineCount).toArray());
        city.advanceMillis(4000);

        assertRestarted(2, 0, 1);
    }

    @Test
    void twoSurvivorsOfGradualFailuresRestartTheTasks() {
        startSite(5);
        cutPower(4);
        city.advanceMillis(3000);

        cutPower(2, 3);
        city.advanceMillis(4000);

        assertRestarted(2, 0, 1);
    }

    @Test
    void twoSurvivorsWaitForAThirdMachine() {
        startSite(5);
        cutPower(2, 3, 4);
        city.advanceMillis(20_000);
        assertThat(city.listRunningSites("camera-3")).isEmpty();

        city.getNode(ORIGIN, 4).restart(DiskState.EMPTY);
        city.advanceMillis(4000);

        assertRestarted(3, 0, 1, 4);
    }

    @Test
    void twoSurvivorsStopWaitingForAMachineThatIsRemoved() {
        startSite(5);
        cutPower(2, 3, 4);
        city.advanceMillis(10_000);
        Directory directory = city.getSimulation().getDirectory();
        Site site = directory.getSite(ORIGIN);
        List<Machine> machines = site.machines().subList(0, 4);

        // As city init writes it: a removed machine stays in the list as absent.
        Directory smaller = new Directory(
                List.of(new Site(ORIGIN, "", site.uplinkMbps(), machines).padMachines(5), directory.getSite(HOST)));
        IntStream.of(0, 1).forEach(index -> city.getNode(ORIGIN, index).replaceDirectory(smaller));
        city.advanceMillis(4500);

        assertRestarted(3, 0, 1);
    }

    /** Its predecessor's promise keeps the tasks of machines 3 and 4 running for up to a lease. */
    @Test
    void restartedMachineWaitsOutItsPredecessorsPromises() {
        startSite(5);
        FrameCapture split = city.interceptFrames(crossesSplit(0, 1));
        city.advanceMillis(10_000);

        split.stopCapture();
        FrameCapture laterSplit = city.interceptFrames(crossesSplit(0, 1, 2));
        city.getNode(ORIGIN, 2).restart(DiskState.INTACT);
        city.advanceMillis(4000);

        assertRestarted(4, 0, 1, 2);
        laterSplit.stopCapture();
    }

    @Test
    void delayedStartIsNotCoveredByAFallbackLease() {
        startSite(5);
        FrameCapture starts =
                city.recordFrames(sent -> sent.frame().getWorkerCommand().getStartsCount() > 0);
        city.submitPinnedTask(ORIGIN, createTask("cancelled"), 4);
        city.cancelTask(ORIGIN, "cancelled");
        city.advanceMillis(2000);
        cutPower(0, 1);
        city.advanceMillis(10_000);

        starts.deliverFrames();
        city.advanceMillis(1000);

        assertExecutionSites("cancelled", ORIGIN);
    }

    @Test
    void restoredSiteWaitsForNoCommittee() throws IOException {
        startSite(5);
        city.getNode(ORIGIN, 0).backUpDisk();
        cutPower(0, 1, 2, 3, 4);
        city.advanceMillis(7000);

        city.getNode(ORIGIN, 0).restoreBackup();
        city.getNode(ORIGIN, 1).restart(DiskState.EMPTY);
        city.getNode(ORIGIN, 0).forceRecovery(_ -> {});
        city.advanceMillis(10_000);

        assertThat(city.listRunningSites("camera-4")).containsExactly(ORIGIN);
    }

    @Test
    void siteWithALeaderSendsNoCommitteeFrames() {
        startSite(8);
        FrameCapture frames = city.recordFrames(sent -> sent.frame().hasCommittee());

        placeTasks(ORIGIN, "burst", 50, ORIGIN);
        city.advanceMillis(20_000);

        assertThat(frames.listFrames()).isEmpty();
    }

    private void startSite(int machineCount) {
        city = CityFixture.builder()
                .addSite(ORIGIN, machineCount, 16)
                .addSite(HOST, 3, 0)
                .startCity();
        submitTasks(machineCount);
    }

    private void submitTasks(int machineCount) {
        IntStream.range(0, machineCount)
                .forEach(machine ->
                        assertPlaced(city.submitPinnedTask(ORIGIN, createTask("camera-" + machine), machine), ORIGIN));
        city.advanceMillis(1000);
    }

    private void cutPower(int... machines) {
        IntStream.of(machines).forEach(machine -> city.getNode(ORIGIN, machine).cutPower());
    }

    private static Predicate<Transmission> crossesSplit(Integer... side) {
        return sent -> sent.isLocal()
                && sent.sender().site().equals(ORIGIN)
                && List.of(side).contains(sent.sender().index())
                        != List.of(side).contains(sent.receiver().index());
    }

    private void assertUninterrupted(int... machines) {
        for (int machine : machines) {
            assertExecutionSites("camera-" + machine, ORIGIN);
            assertThat(city.listRunningSites("camera-" + machine))
                    .as("sites that run camera-%d", machine)
                    .containsExactly(ORIGIN);
        }
    }

    private void assertRestarted(int machine, Integer... expectedMachines) {
        assertThat(city.listRunningSites("camera-" + machine)).containsExactly(ORIGIN);
        assertThat(city.listExecutions("camera-" + machine).getLast().machine()).isIn(List.of(expectedMachines));
    }
}
