package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StalledFollowerTest extends AbstractCheckpointTest {
    /** In the larger sites, a standby replaces it meanwhile. */
    @ParameterizedTest
    @CsvSource({"3, 1", "4, 1", "7, 2"})
    void followerWithAStalledDiskKeepsItsTasksAndAnswersInTime(int machineCount, int expectedTolerance) {
        city = CityFixture.builder().addSite(ORIGIN, machineCount, 16).startCity();
        SimulatedNode follower = findFollower();
        city.submitPinnedTask(ORIGIN, createTask(TASK), follower.getId().index());

        follower.stallDisk(Timing.fromMillis(20_000));
        for (String id : createIds("during", 25)) {
            CompletableFuture<ClientReply> reply = new CompletableFuture<>();
            follower.sendRequest(
                    ClientRequest.newBuilder()
                            .setIdempotencyKey(id)
                            .setSubmit(SubmitTask.newBuilder().setSpec(createTask(id)))
                            .build(),
                    reply::complete);
            city.advanceMillis(1000);
            assertThat(reply).as(id).isDone();
            assertPlaced(reply.join().getAnswer(), ORIGIN);
        }

        assertExecutionSites(TASK, ORIGIN);
        assertThat(city.getSite(ORIGIN).getFailureTolerance()).isEqualTo(expectedTolerance);
    }

    /** The two healthy voters prove that they have every committed entry, as they do beside a dead one. */
    @ParameterizedTest
    @CsvSource({"1500, false", "1500, true", "600000, false", "600000, true"})
    void siteRecoversFromAnOrderlyRestartBesideAFailingDisk(int syncDelayMs, boolean restartsLeader) {
        city = CityFixture.builder().addSite(ORIGIN, 3, 16).startCity();
        SimulatedNode failing = findFollower();
        SimulatedNode restarted = restartsLeader ? city.getLeader(ORIGIN) : findOtherFollower(failing);
        startFailing(failing, syncDelayMs);

        restarted.shutDown();
        city.runUntil(() -> !restarted.isAlive(), 20_000);
        restarted.restart(DiskState.INTACT);

        city.runUntil(() -> restarted.getStatus().ready(), 20_000);
        city.advanceMillis(5000);
        assertPlaced(city.submitTask(ORIGIN, createTask("later")), ORIGIN);
        city.runUntil(() -> city.listRunningSites("earlier-0").equals(List.of(ORIGIN)), 4000);
    }

    /** The slow voter takes part in an election every few seconds. */
    @ParameterizedTest
    @CsvSource({"600000, 10", "1500, 10", "1500, 11", "1500, 12", "1500, 13", "1500, 14", "1500, 15", "1500, 16"})
    void forcedRecoveryWorksAfterACrashBesideAFailingDisk(int syncDelayMs, int orderDelayS) {
        city = CityFixture.builder().addSite(ORIGIN, 3, 16).startCity();
        SimulatedNode failing = findFollower();
        SimulatedNode crashed = findOtherFollower(failing);
        startFailing(failing, syncDelayMs);
        crashed.restart(DiskState.INTACT);
        city.advanceMillis(orderDelayS * 1000);
        assertThat(crashed.getStatus().ready()).isFalse();

        CompletableFuture<RecoveryResult> result = new CompletableFuture<>();
        crashed.forceRecovery(result::complete);

        city.runUntil(() -> crashed.getStatus().ready(), 20_000);
        assertThat(result.join().recovered()).isTrue();
    }

    /** The site is idle after the first syncs. A removal of a machine counts the ready voters. */
    @ParameterizedTest
    @CsvSource({"800, false", "1500, false", "600000, false", "800, true", "1500, true", "600000, true"})
    void voterWithASlowDiskGivesNoFailureTolerance(int syncDelayMs, boolean leader) {
        city = CityFixture.builder().addSite(ORIGIN, 3, 16).startCity();
        SimulatedNode slow = leader ? city.getLeader(ORIGIN) : findFollower();
        startFailing(slow, syncDelayMs);

        for (int readingCount = 0; readingCount < 100; readingCount++) {
            assertThat(city.getSite(ORIGIN).getFailureTolerance()).isZero();
            assertThat(city.listNodes(ORIGIN))
                    .filteredOn(node -> !node.getStatus().ready())
                    .isEqualTo(syncDelayMs > 900 ? List.of(slow) : List.of());
            city.advanceMillis(230);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 500", "2, 5500"})
    void idleSiteRegainsItsFailureToleranceOnceTheDiskHasHealed(int stallCount, int timeoutMillis) {
        city = CityFixture.builder().addSite(ORIGIN, 3, 16).startCity();
        SimulatedNode follower = findFollower();
        for (String id : createIds(TASK, stallCount)) {
            follower.stallDisk(Timing.fromMillis(1500));
            city.submitTask(ORIGIN, createTask(id).setAcceleratorSlots(17));
            city.advanceMillis(1200);
            assertThat(city.getSite(ORIGIN).getFailureTolerance()).isZero();
            city.advanceMillis(301);
        }

        city.advanceMillis(timeoutMillis);

        assertThat(city.getSite(ORIGIN).getFailureTolerance()).isOne();
        assertThat(follower.getStatus().ready()).isTrue();
        // The log opens with the empty record of the probe.
        city.listNodes(ORIGIN).forEach(node -> node.restart(DiskState.INTACT));
        city.runUntil(() -> follower.getStatus().ready(), 10_000);
    }

    @ParameterizedTest
    @CsvSource({"300, false", "300, true", "590, false", "590, true"})
    void restartStopsNoTaskWhileASlowVoterCountsInTheFailureTolerance(int syncDelayMs, boolean restartsLeader) {
        city = CityFixture.builder().addSite(ORIGIN, 3, 16).startCity();
        SimulatedNode slow = findFollower();
        SimulatedNode restarted = restartsLeader ? city.getLeader(ORIGIN) : findOtherFollower(slow);
        city.submitPinnedTask(ORIGIN, createTask(TASK), slow.getId().index());
        startFailing(slow, syncDelayMs);
        assertThat(city.getSite(ORIGIN).getFailureTolerance()).isOne();

        restarted.shutDown();
        city.runUntil(() -> !restarted.isAlive(), 20_000);
        restarted.restart(DiskState.INTACT);
        city.advanceMillis(20_000);

        assertExecutionSites(TASK, ORIGIN);
        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void oneStallBesideADeadVoterStopsNoTask() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 16).startCity();
        SimulatedNode stalling = findFollower();
        findOtherFollower(stalling).cutPower();
        city.submitPinnedTask(ORIGIN, createTask(TASK), stalling.getId().index());
        city.advanceMillis(6000);

        stalling.stallDisk(Timing.fromMillis(1200));
        var _ = city.startSubmit(ORIGIN, createTask("during"));
        city.advanceMillis(10_000);

        assertExecutionSites(TASK, ORIGIN);
        assertPlaced(city.submitTask(ORIGIN, createTask("later")), ORIGIN);
    }

    private SimulatedNode findOtherFollower(SimulatedNode follower) {
        return city.listNodes(ORIGIN).stream()
                .filter(node -> !node.equals(follower) && !node.getStatus().leader())
                .findFirst()
                .orElseThrow();
    }

    private void startFailing(SimulatedNode node, int syncDelayMs) {
        city.delaySyncs(node, syncDelayMs);
        for (String id : createIds("earlier", 5)) {
            assertPlaced(city.submitTask(ORIGIN, createTask(id)), ORIGIN);
            city.advanceMillis(1000);
        }
    }
}
