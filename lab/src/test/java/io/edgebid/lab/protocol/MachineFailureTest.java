package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Formats;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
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

/** A site while several of its machines fail. Machine {@code i} runs {@code camera-i}, and without racks the lowest indexes vote. */
class MachineFailureTest extends AbstractProtocolTest {
    /** After the leader's loss: at once, during the wait for its replacement, and just before that. */
    @ParameterizedTest
    @CsvSource({"5, 0", "5, 1000", "5, 3000", "5, 4500", "6, 0", "7, 5000", "24, 0"})
    void siteOutlivesTwoVoters(int machineCount, int gapMillis) {
        startSite(machineCount, 0);
        int first = city.getLeader(ORIGIN).getId().index();
        cutPower(first);
        city.advanceMillis(gapMillis);
        int second = gapMillis == 0 ? first + 1 : city.getLeader(ORIGIN).getId().index();
        cutPower(second);

        assertSiteOutlives(List.of(first, second));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void siteOutlivesAnyRack(int rack) {
        startSite(10, 3);
        assertThat(city.getSite(ORIGIN).getRackTolerance()).isOne();

        List<Integer> failed = listRack(rack);
        failed.forEach(this::cutPower);

        assertSiteOutlives(failed);
        assertThat(city.getSite(ORIGIN).getFailureTolerance()).isEqualTo(2);
        assertThat(city.getSite(ORIGIN).getRackTolerance()).isZero();
    }

    @Test
    void siteOutlivesASecondRack() {
        startSite(20, 5);
        listRack(0).forEach(this::cutPower);
        city.advanceMillis(60_000);

        listRack(1).forEach(this::cutPower);

        assertSiteOutlives(IntStream.range(0, 8).boxed().toList());
    }

    @ParameterizedTest
    @EnumSource(DiskState.class)
    void siteServesAfterAPowerCutWithoutTwoVoters(DiskState disk) {
        startSite(10, 3);
        List<Integer> voters = city.getSite(ORIGIN).getVotersList();
        cutPower(IntStream.range(0, 10).toArray());
        city.advanceMillis(20_000);

        IntStream.range(0, 10)
                .filter(index -> !voters.subList(0, 2).contains(index))
                .forEach(
                        index -> city.getNode(ORIGIN, index).restart(index == voters.get(2) ? disk : DiskState.INTACT));
        city.advanceMillis(5000);

        createIds(TASK, 10).forEach(id -> assertThat(city.listRunningSites(id)).containsExactly(ORIGIN));
        assertPlaced(city.submitTask(ORIGIN, createTask("new")), ORIGIN);
    }

    @ParameterizedTest
    @EnumSource(DiskState.class)
    void siteOutlivesADeadVoterAndARestartedOne(DiskState disk) {
        startSite(5, 0);
        cutPower(0, 1);
        city.getNode(ORIGIN, 1).restart(disk);

        assertSiteOutlives(List.of(0, 1));
    }

    @Test
    void tasksStopWhenAThirdVoterFails() {
        startSite(6, 0);
        cutPower(0, 1, 2);
        city.advanceMillis(3500);

        createIds(TASK, 6).forEach(id -> assertThat(city.listRunningSites(id)).isEmpty());
    }

    @Test
    void voterThatWasReplacedDoesNotCount() {
        startSite(7, 0);
        cutPower(5);
        city.advanceMillis(6000);

        cutPower(0, 1);

        assertSiteOutlives(List.of(0, 1, 5));
    }

    @Test
    void guestOutlivesTwoVoters() {
        startSite(5, 0);
        SubmitTask.Builder submission = SubmitTask.newBuilder()
                .setSpec(createTask("guest"))
                .setHost(ORIGIN)
                .setMachine(4);
        assertPlaced(
                sendRequest(HOST, ClientRequest.newBuilder().setSubmit(submission))
                        .getAnswer(),
                ORIGIN);

        cutPower(0, 1);

        assertSiteOutlives(List.of(0, 1));
        assertThat(city.listExecutions("guest")).hasSize(1);
        assertThat(city.listRunningSites("guest")).containsExactly(ORIGIN);
    }

    @Test
    void quorumRestartsTheTasksOfAMajorityThatIsCutOff() {
        startSite(9, 0);

        FrameCapture split = city.interceptFrames(crossesSplit(0, 1, 2, 3));
        city.advanceMillis(4000);

        IntStream.range(4, 9).forEach(machine -> assertRestarted(machine, 0, 1, 2, 3));
        split.stopCapture();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void twoSurvivorsOfASmallSiteRestartItsTasks(int machineCount) {
        startSite(machineCount, 0);

        cutPower(IntStream.range(2, machineCount).toArray());
        city.advanceMillis(4000);

        assertRestarted(2, 0, 1);
    }

    @Test
    void twoSurvivorsRestartTheTasksAfterAForcedRecovery() {
        startSite(5, 0);
        cutPower(2, 3, 4);
        city.advanceMillis(10_000);

        city.getNode(ORIGIN, 0).forceRecovery(_ -> {});
        city.advanceMillis(8000);

        assertRestarted(3, 0, 1);
    }

    @Test
    void restoredSiteWaitsForNoOtherMachine() throws IOException {
        startSite(5, 0);
        city.getNode(ORIGIN, 0).backUpDisk();
        cutPower(0, 1, 2, 3, 4);
        city.advanceMillis(7000);

        city.getNode(ORIGIN, 0).restoreBackup();
        city.getNode(ORIGIN, 1).restart(DiskState.EMPTY);
        city.getNode(ORIGIN, 0).forceRecovery(_ -> {});
        city.advanceMillis(10_000);

        assertThat(city.listRunningSites("camera-4")).containsExactly(ORIGIN);
    }

    @ParameterizedTest
    @CsvSource({"5, 5", "10, 6"})
    void upgradedSiteGrowsAndStopsNoTask(int machineCount, int expectedVoterCount) {
        startCity(createBuilder(machineCount, 0).limitLedgerFormat(ORIGIN, Formats.RELEASE_0_5));
        assertThat(city.getSite(ORIGIN).getVotersList()).hasSize(3);

        city.upgradeSite(ORIGIN);
        city.advanceMillis(2000);

        assertThat(city.getSite(ORIGIN).getVotersList()).hasSize(expectedVoterCount);
        assertSiteOutlives(List.of());
    }

    private void startSite(int machineCount, int rackCount) {
        startCity(createBuilder(machineCount, rackCount));
    }

    /** Each rack has consecutive machines. */
    private static CityFixture.Builder createBuilder(int machineCount, int rackCount) {
        List<MachineGroup> machines = IntStream.range(0, machineCount)
                .mapToObj(index -> new MachineGroup(1, 16, 1 << 16)
                        .copyAs(1, rackCount == 0 ? null : "r" + index * rackCount / machineCount, null))
                .toList();
        return CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, machines))
                .addSite(HOST, 3, 0);
    }

    private void startCity(CityFixture.Builder builder) {
        city = builder.startCity();
        IntStream.range(0, city.listNodes(ORIGIN).size())
                .forEach(machine ->
                        assertPlaced(city.submitPinnedTask(ORIGIN, createTask("camera-" + machine), machine), ORIGIN));
        city.advanceMillis(1000);
    }

    private List<Integer> listRack(int rack) {
        return city.getSimulation().getDirectory().getSite(ORIGIN).machines().stream()
                .filter(machine -> ("r" + rack).equals(machine.rack()))
                .map(machine -> machine.node())
                .toList();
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

    /** The site answers at once, every task runs within 4 s, and only those of {@code failedMachines} have restarted. */
    private void assertSiteOutlives(List<Integer> failedMachines) {
        double faultMillis = city.getTimeMillis();
        assertPlaced(city.submitTask(ORIGIN, createTask("new")), ORIGIN);
        city.advanceMillis(faultMillis + 4000 - city.getTimeMillis());
        List<String> ids = createIds(TASK, city.listNodes(ORIGIN).size());
        ids.forEach(id -> assertThat(city.listRunningSites(id)).as(id).containsExactly(ORIGIN));
        city.advanceMillis(20_000);
        for (SimulatedNode node : city.listNodes(ORIGIN)) {
            if (!failedMachines.contains(node.getId().index())) {
                assertExecutionSites(ids.get(node.getId().index()), ORIGIN);
            }
        }
        ids.forEach(id -> assertRunningAt(id, ORIGIN));
    }

    private void assertRestarted(int machine, Integer... expectedMachines) {
        assertThat(city.listRunningSites("camera-" + machine)).containsExactly(ORIGIN);
        assertThat(city.listExecutions("camera-" + machine).getLast().machine()).isIn(List.of(expectedMachines));
    }
}
