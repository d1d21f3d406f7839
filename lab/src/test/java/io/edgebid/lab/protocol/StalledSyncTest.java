package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.SimulationListener;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A disk stalls just as its node replaces a file. That stops none of the node's tasks. */
class StalledSyncTest extends AbstractCheckpointTest {
    private static final int SNAPSHOT_ENTRY_COUNT = 2048;
    private static final int STALL_MILLIS = 10_000;

    private int renameCount;

    @Test
    void stallDuringASnapshotStopsNoTask() {
        city = CityFixture.builder()
                .setSnapshotEntryCount(SNAPSHOT_ENTRY_COUNT)
                .addSite(ORIGIN, 3, 1)
                .startCity();
        SimulatedNode follower = findFollower();
        startTaskAndStall(follower, 1);

        for (String id : createIds("other", SNAPSHOT_ENTRY_COUNT + 200)) {
            city.submitTask(ORIGIN, createTask(id).setAcceleratorSlots(2));
        }

        assertTaskSurvives(1);
    }

    /** The followers commit without the leader's disk, so its snapshot falls due before it has handed over. */
    @Test
    void leadersStallBeforeASnapshotStopsNoTask() {
        city = CityFixture.builder()
                .setSnapshotEntryCount(SNAPSHOT_ENTRY_COUNT)
                .addSite(ORIGIN, 3, 1)
                .startCity();
        SimulatedNode leader = city.getLeader(ORIGIN);
        city.submitPinnedTask(ORIGIN, createTask(TASK), leader.getId().index());
        List<String> ids = createIds("other", SNAPSHOT_ENTRY_COUNT + 50);

        for (int index = 0; index < ids.size(); index++) {
            if (index == ids.size() - 100) {
                leader.stallDisk(Timing.fromMillis(STALL_MILLIS));
            }
            city.submitTask(ORIGIN, createTask(ids.get(index)).setAcceleratorSlots(2));
        }

        assertTaskSurvives(0);
    }

    /** The standby installs a snapshot, and the follower records the new voters. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stallDuringAChangeOfVotersStopsNoTask(boolean stallsStandby) {
        city = CityFixture.builder().addSite(ORIGIN, 4, 1).startCity();
        SimulatedNode dead = findFollower();
        dead.cutPower();
        SimulatedNode follower = city.listNodes(ORIGIN).stream()
                .filter(node -> node.isAlive()
                        && node.getStatus().voter()
                        && !node.getStatus().leader())
                .findFirst()
                .orElseThrow();
        startTaskAndStall(stallsStandby ? city.getNode(ORIGIN, 3) : follower, 1);

        assertTaskSurvives(1);
    }

    /** The first rename stores the fence, and the second the new group's log. Node 0 founds that group. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "2, 1", "2, 2"})
    void stallDuringARecoveryStopsNoTask(int survivor, int renameNumber) {
        city = CityFixture.builder().addSite(ORIGIN, 9, 1).startCity();
        startTaskAndStall(city.getNode(ORIGIN, survivor), renameNumber);
        city.advanceMillis(10_000);

        List.of(1, 2 - survivor).forEach(index -> city.getNode(ORIGIN, index).restart(DiskState.INTACT));

        assertTaskSurvives(renameNumber);
    }

    @Test
    void shutdownDoesNotWaitForAStalledLog() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 1).startCity();
        SimulatedNode follower = findFollower();
        follower.stallDisk(Timing.fromMillis(600_000));
        city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(2));

        follower.shutDown();

        city.runUntil(() -> !follower.isAlive(), 10_000);
    }

    /** A change of the directory starts a term. */
    @Test
    @ExpectedToFail(
            value = "Known issue: a site's only voter syncs on its event loop when it starts to lead",
            withExceptions = AssertionError.class)
    void onlyVoterAnswersInTimeIfItsDiskStallsAtTheStartOfATerm() {
        city = CityFixture.builder().addSite(ORIGIN, 1, 1).addSite(HOST, 1, 1).startCity();
        SimulatedNode node = city.getNode(ORIGIN, 0);
        node.stallDisk(Timing.fromMillis(STALL_MILLIS));
        node.replaceDirectory(
                new Directory(List.of(city.getSimulation().getDirectory().getSite(ORIGIN))));
        city.advanceMillis(100);

        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        node.sendRequest(ClientRequest.newBuilder().setGetSite(true).build(), reply::complete);
        city.advanceMillis(2000);

        assertThat(reply).isDone();
    }

    private void startTaskAndStall(SimulatedNode node, int renameNumber) {
        assertPlaced(
                city.submitPinnedTask(ORIGIN, createTask(TASK), node.getId().index()), ORIGIN);
        city.getSimulation().addListener(new SimulationListener() {
            @Override
            public void onDiskOperation(NodeId id, MemoryDisk.Operation operation, boolean completed) {
                if (id.equals(node.getId())
                        && operation == MemoryDisk.Operation.RENAME
                        && completed
                        && ++renameCount == renameNumber) {
                    node.stallDisk(Timing.fromMillis(STALL_MILLIS));
                }
            }
        });
    }

    private void assertTaskSurvives(int renameNumber) {
        city.advanceMillis(60_000);

        assertThat(renameCount).isGreaterThanOrEqualTo(renameNumber);
        assertExecutionSites(TASK, ORIGIN);
        assertRunningAt(TASK, ORIGIN);
    }
}
