package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The age of the checkpoint from which a task continues when its origin loses its host. */
class OriginCopyTest extends AbstractCheckpointTest {
    @Test
    void busyHostKeepsEveryTaskWithinTenSeconds() {
        stateSize = 100;
        int taskCount = 900;
        List<MachineGroup> machines = List.of(new MachineGroup(1, taskCount, 1 << 20));
        startCity(CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 10_000, machines))
                .addSite(CitySite.of(HOST, null, 10_000, machines)));
        List<String> ids = createIds(TASK, taskCount);
        ids.forEach(id -> assertPlaced(submitToHost(ORIGIN, createTask(id), HOST), HOST));
        city.advanceMillis(14_000);

        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.advanceMillis(10_000);

        assertThat(ids).allMatch(id -> states.listExecutions(id).size() == 2);
        ids.forEach(this::assertAtMostTenSecondsLost);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 100_000})
    void linkCutLosesAtMostTenSeconds(int size) {
        startTaskAtHost(size);

        awaitNextExecution(() -> city.cutLink(ORIGIN, HOST), 30_000);

        assertAtMostTenSecondsLost(TASK);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 100_000})
    void witnessKeepsTheStateForAnOriginThatReturnsAfterItsHostIsLost(int size) {
        startTaskAtHost(size);
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(30_000);
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.advanceMillis(30_000);

        awaitNextExecution(() -> city.listNodes(ORIGIN).forEach(node -> node.restart(DiskState.INTACT)), 30_000);

        assertAtMostTenSecondsLost(TASK);
        city.advanceMillis(15_000);
        city.listNodes(SPARE)
                .forEach(node -> assertThat(measureStoreBytes(node)).isZero());
    }

    @Test
    void returningOriginWaitsForTheStatesOfAThinWitness() {
        List<String> ids = restartOriginBehindThinWitness();

        city.advanceMillis(30_000);

        ids.forEach(this::assertAtMostTenSecondsLost);
        assertThat(ids).noneMatch(this::hasReportedLoss);
    }

    @Test
    @BlobRoute
    void witnessThatStopsDeliveringDelaysARestartForAtMostTwentySecondsAndTheLossIsShown() {
        List<String> ids = restartOriginBehindThinWitness();

        city.interceptFrames(CityFixture.isFrom(SPARE).and(AbstractCheckpointTest::isChunk));
        city.advanceMillis(24_000);

        assertThat(ids).allMatch(id -> states.listExecutions(id).size() == 2).anyMatch(this::hasReportedLoss);
        ids.stream().filter(id -> !hasReportedLoss(id)).forEach(this::assertAtMostTenSecondsLost);
    }

    @Test
    void relayEndsWithTheCutAndIsNotNeededForAFailover() {
        startTaskAtHost(100);
        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(4000);
        city.healCuts();
        city.advanceMillis(3000);

        FrameCapture relayed = city.recordFrames(hasMessage(SiteMessage::hasRelayedStatus));
        city.getLeader(ORIGIN).kill();
        city.advanceMillis(5000);

        assertThat(relayed.listFrames()).isEmpty();
        assertExecutionSites(TASK, HOST);
    }

    @Test
    @BlobRoute
    void statesBeyondTheCheckpointRateLoseOverTenSecondsOnlyWithAnError() {
        List<String> ids = startLargeStatesOnThinUplink(40);
        List<String> withoutError = listTasksWithoutError(ids);

        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.advanceMillis(10_000);

        assertThat(withoutError).hasSizeLessThan(ids.size());
        withoutError.forEach(this::assertAtMostTenSecondsLost);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: 40 states of 1 MiB need 11.2 s at the host's checkpoint_rate_mbps",
            withExceptions = AssertionError.class)
    @BlobRoute
    void statesBeyondTheCheckpointRateLoseAtMostTenSeconds() {
        List<String> ids = startLargeStatesOnThinUplink(40);

        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.advanceMillis(30_000);

        ids.forEach(this::assertAtMostTenSecondsLost);
    }

    @Test
    @BlobRoute
    void errorEndsOnceTheStatesFitTheCheckpointRate() {
        List<String> ids = startLargeStatesOnThinUplink(40);
        assertThat(listTasksWithoutError(ids)).hasSizeLessThan(ids.size());

        stateSize = 10_000;
        city.advanceMillis(25_000);
        assertThat(listTasksWithoutError(ids)).isEqualTo(ids);
    }

    @Test
    void offloadSoonAfterARecallShowsNoError() {
        startTaskAtHost(100_000);
        awaitMove(city.recallTask(ORIGIN, TASK), ORIGIN);
        city.advanceMillis(5000);

        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(10_000);

        assertThat(hasReportedLoss(TASK)).isFalse();
    }

    @Test
    void statesWithinTheCheckpointRateShowNoError() {
        List<String> ids = startLargeStatesOnThinUplink(10);

        for (int second = 0; second < 10; second++) {
            city.advanceMillis(1000);
            assertThat(listTasksWithoutError(ids)).isEqualTo(ids);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 100_000})
    void errorOfALostHostEndsWithTheFirstCheckpointAtTheOrigin(int size) {
        startTaskAtHost(Checkpoints.MAX_STATE_BYTES + 1);
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).isEqualTo(Checkpoints.TOO_LARGE_ERROR);
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        stateSize = size;

        city.advanceMillis(12_000);

        assertRunningAt(TASK, ORIGIN);
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).isEmpty();
    }

    /** The origin returns after its host is lost. The witness needs 9 s to send it all states. */
    private List<String> restartOriginBehindThinWitness() {
        int taskCount = 32;
        List<MachineGroup> machines = List.of(new MachineGroup(1, taskCount, 1 << 20));
        startCity(CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 10_000, machines))
                .addSite(CitySite.of(HOST, null, 10_000, machines))
                .addSite(CitySite.of(SPARE, null, 60, List.of(new MachineGroup(1, 0, 1024)))));
        List<String> ids = createIds(TASK, taskCount);
        ids.forEach(id -> assertPlaced(submitToHost(ORIGIN, createTask(id), HOST), HOST));
        city.advanceMillis(8000);
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(25_000);
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.listNodes(ORIGIN).forEach(node -> node.restart(DiskState.INTACT));
        city.runUntil(
                () -> ids.stream().anyMatch(id -> states.listExecutions(id).size() == 2), 30_000);
        return ids;
    }

    private List<String> listTasksWithoutError(List<String> ids) {
        return ids.stream()
                .filter(id -> city.getTask(ORIGIN, id).getCheckpointError().isEmpty())
                .toList();
    }

    /** The host's default rate of 30 Mbit/s carries the largest states of 14 tasks. */
    private List<String> startLargeStatesOnThinUplink(int taskCount) {
        stateSize = Checkpoints.MAX_STATE_BYTES;
        startCity(CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, List.of(new MachineGroup(1, taskCount, 1 << 20))))
                .addSite(CitySite.of(HOST, null, 60, List.of(new MachineGroup(1, taskCount, 1 << 20)))));
        List<String> ids = createIds(TASK, taskCount);
        ids.forEach(id -> assertPlaced(submitToHost(ORIGIN, createTask(id).setUplinkMbps(1), HOST), HOST));
        city.advanceMillis(25_000);
        return ids;
    }

    private void startTaskAtHost(int size) {
        stateSize = size;
        startCity(CityFixture.builder().addSites(ORIGIN, HOST).addSite(SPARE, 3, 0));
        assertPlaced(submitTaskToHost(), HOST);
        city.advanceMillis(15_000);
    }
}
