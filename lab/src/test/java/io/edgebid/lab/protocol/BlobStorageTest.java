package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.EventKind.EVENT_KIND_CHECKPOINT_DROPPED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Blobs are durable, repaired, verified, backed up and deleted. */
@BlobRoute
class BlobStorageTest extends AbstractCheckpointTest {
    @Test
    void confirmedBlobSurvivesAPowerLossOfTheOriginAndOneOfItsDisks() {
        startTaskAtOrigin();
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        var _ = city.startOffload(ORIGIN, TASK);
        confirms.awaitFrame();

        SimulatedNode leader = city.getLeader(ORIGIN);
        for (SimulatedNode node : city.listNodes(ORIGIN)) {
            node.cutPower();
            node.restart(node.equals(leader) || node.getId().index() == WORKER ? DiskState.EMPTY : DiskState.INTACT);
        }
        awaitNextExecution(confirms::stopCapture, 15_000);

        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @EnumSource(names = {"EMPTY", "STALE"})
    void voterThatLostItsBlobsCountsAsOneOnlyOnceItHasCopiedThem(DiskState disk) {
        startTaskAtOrigin();
        SimulatedNode follower = findFollower();
        follower.backUpDisk();
        city.advanceMillis(5000);
        freezeState();
        List<String> expectedFiles = listBlobFiles(city.getLeader(ORIGIN));
        FrameCapture chunks = city.interceptFrames(AbstractCheckpointTest::isChunk);

        follower.restart(disk);
        city.advanceMillis(3000);
        assertThat(follower.getStatus().voter()).isFalse();
        assertThat(follower.getStatus().ready()).isFalse();
        chunks.stopCapture();
        city.runUntil(() -> follower.getStatus().ready(), 3000);

        assertThat(expectedFiles).hasSize(1);
        assertThat(listBlobFiles(follower)).containsAll(expectedFiles);
    }

    @Test
    void standbyThatReplacesAVoterCopiesTheBlobs() {
        startCity(CityFixture.builder().addSite(ORIGIN, 4, 1));
        city.submitPinnedTask(
                ORIGIN, createTask(TASK), city.getLeader(ORIGIN).getId().index());
        city.advanceMillis(6000);
        freezeState();

        findFollower().cutPower();
        city.advanceMillis(8000);

        assertThat(city.listNodes(ORIGIN))
                .filteredOn(node -> node.getStatus().voter())
                .hasSize(3)
                .allSatisfy(node -> assertThat(listBlobFiles(node)).hasSize(1));
    }

    @Test
    void corruptCopiesAreDetectedAndReplaced() throws IOException {
        startTaskAtOrigin();
        freezeState();
        corruptBlobs(city.getNode(ORIGIN, 0));
        corruptBlobs(city.getNode(ORIGIN, 1));

        RecordedExecution recovered =
                awaitNextExecution(() -> city.getNode(ORIGIN, WORKER).restart(DiskState.EMPTY), 8000);

        assertThat(recovered.getInitialState().size()).isEqualTo(Checkpoints.MAX_STATE_BYTES);
        assertNoStateLost(TASK);
    }

    @Test
    void taskWhoseBlobIsLostStartsAgainAndSaysSo() throws IOException {
        startTaskAtOrigin();
        freezeState();
        for (SimulatedNode node : city.listNodes(ORIGIN)) {
            corruptBlobs(node);
        }

        RecordedExecution restarted =
                awaitNextExecution(() -> city.getNode(ORIGIN, WORKER).restart(DiskState.EMPTY), 15_000);

        assertThat(restarted.getInitialState().size()).isZero();
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError())
                .isEqualTo("its checkpoint of 1048576 bytes is lost: no disk of site origin has it");
        assertThat(listEventKinds(TASK)).contains(EVENT_KIND_CHECKPOINT_DROPPED);
    }

    @Test
    void taskWhoseHostLostItsBlobContinuesFromTheCopyOfItsOrigin() throws IOException {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(HOST, 3, 1));
        int machine = city.submitTask(ORIGIN, createTask(TASK)).getMachine();
        city.advanceMillis(6000);
        freezeState();
        for (SimulatedNode node : city.listNodes(HOST)) {
            corruptBlobs(node);
        }

        awaitNextExecution(() -> city.getNode(HOST, machine).restart(DiskState.INTACT), 15_000);

        assertNoStateLost(TASK);
    }

    /** The silent node may have the only copy. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void silentNodeIsWaitedForButNotForEver(boolean returns) throws IOException {
        startTaskAtOrigin();
        freezeState();
        SimulatedNode silent = findFollower();
        silent.pause();
        for (SimulatedNode node : city.listNodes(ORIGIN)) {
            if (!node.equals(silent)) {
                corruptBlobs(node);
            }
        }
        city.getNode(ORIGIN, WORKER).restart(DiskState.EMPTY);
        city.advanceMillis(50_000);
        assertThat(states.listExecutions(TASK)).hasSize(1);

        RecordedExecution next = awaitNextExecution(returns ? silent::resume : () -> {}, 30_000);

        assertThat(next.getInitialState().size()).isEqualTo(returns ? Checkpoints.MAX_STATE_BYTES : 0);
    }

    @Test
    void disksStayBoundedUnderPeriodicCheckpointsAndEndEmpty() {
        int taskCount = 200;
        stateSize = 5000;
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(HOST, 4, 50));
        List<String> taskIds = createIds("camera", taskCount);
        awaitAnswers(taskIds.stream()
                .map(id ->
                        city.startSubmit(ORIGIN, createTask(id).setMemoryMib(1).setUplinkMbps(1)))
                .toList());

        for (int second = 0; second < 25; second++) {
            city.advanceMillis(1000);
            assertThat(city.getSimulation().listNodes())
                    .allSatisfy(node -> assertThat(listBlobFiles(node)).hasSizeLessThanOrEqualTo(4 * taskCount));
        }
        assertThat(listBlobFiles(city.getLeader(ORIGIN))).hasSizeGreaterThanOrEqualTo(taskCount);
        taskIds.forEach(id -> city.cancelTask(ORIGIN, id));
        city.advanceMillis(8000);

        assertThat(city.getSimulation().listNodes())
                .flatMap(AbstractCheckpointTest::listBlobFiles)
                .isEmpty();
    }

    @Test
    void lossOfAFarHostWithManySmallBlobsLosesAtMostTenSeconds() {
        stateSize = 5000;
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 300).addSite(HOST, 3, 300));
        city.setRoundTrip(ORIGIN, HOST, 200);
        city.advanceMillis(10_000);
        List<String> taskIds = createIds("camera", 600);
        for (int index = 0; index < taskIds.size(); index += 20) {
            awaitAnswers(taskIds.subList(index, index + 20).stream()
                    .map(id -> city.startRequest(
                            ORIGIN,
                            ClientRequest.newBuilder()
                                    .setSubmit(SubmitTask.newBuilder()
                                            .setHost(HOST)
                                            .setSpec(createTask(id)
                                                    .setMemoryMib(1)
                                                    .setUplinkMbps(0)
                                                    .setLatencyLimitMs(1000)))))
                    .toList());
        }
        city.advanceMillis(30_000);

        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.runUntil(
                () -> taskIds.stream().allMatch(id -> states.listExecutions(id).size() == 2), 30_000);

        taskIds.forEach(this::assertAtMostTenSecondsLost);
    }

    /** The backup is taken as the voter's log gets a record that names a blob whose chunks reached it late. */
    @Test
    void backupOfTheSlowestVoterRestoresTheCheckpoint() throws IOException {
        startTaskAtOrigin();
        SimulatedNode follower = findFollower();
        FrameCapture chunks =
                city.interceptFrames(sent -> isChunk(sent) && sent.receiver().equals(follower.getId()));
        chunks.awaitFrame();
        city.advanceMillis(300);
        follower.backUpDisk();
        chunks.stopCapture();

        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        follower.restoreBackup();
        RecordedExecution restored = awaitNextExecution(
                () -> city.listNodes(ORIGIN).stream()
                        .filter(node -> !node.equals(follower))
                        .forEach(node -> node.restart(DiskState.EMPTY)),
                20_000);

        assertThat(restored.getInitialState().size()).isEqualTo(Checkpoints.MAX_STATE_BYTES);
    }
}
