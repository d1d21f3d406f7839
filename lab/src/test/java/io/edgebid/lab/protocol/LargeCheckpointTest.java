package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.BlockedTaskView;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A planned move loses no state, and a crash at most 10 s of it, up to the limit of 1 MiB. */
class LargeCheckpointTest extends AbstractCheckpointTest {
    @ParameterizedTest
    @ValueSource(ints = {4096, 4097, 65_536, 65_537, Checkpoints.MAX_STATE_BYTES})
    void offloadAndRecallLoseNoByte(int size) {
        stateSize = size;
        startTaskAtOrigin();

        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(3000);
        awaitMove(city.recallTask(ORIGIN, TASK), ORIGIN);

        assertThat(states.listExecutions(TASK)).hasSize(3);
        assertNoStateLost(TASK);
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).isEmpty();
    }

    @Test
    void stateThatShrinksReplacesItsBlob() {
        startTaskAtOrigin();
        stateSize = 100;

        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);

        assertNoStateLost(TASK);
    }

    @Test
    void drainAndShutdownOfAMachineLoseNoByte() {
        startCity(CityFixture.builder().addSites(ORIGIN));
        city.submitPinnedTask(ORIGIN, createTask(TASK), 0);
        city.advanceMillis(3000);

        int machine = awaitNextExecution(
                        () -> city.sendDrainRequest(
                                ORIGIN, DrainRequest.newBuilder().setMachine(0).setDraining(true)),
                        2000)
                .getNode()
                .index();
        city.advanceMillis(3000);
        awaitNextExecution(city.getNode(ORIGIN, machine)::shutDown, 2000);

        assertNoStateLost(TASK);
    }

    @Test
    void workerThatShutsDownStaysUntilItsBlobIsStored() {
        startTaskAtOrigin();
        FrameCapture chunks = city.interceptFrames(AbstractCheckpointTest::isChunk);

        awaitNextExecution(
                () -> {
                    city.getNode(ORIGIN, WORKER).shutDown();
                    city.advanceMillis(700);
                    chunks.stopCapture();
                },
                3000);

        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, Checkpoints.MAX_STATE_BYTES})
    void crashOfAMachineLosesAtMostTenSeconds(int size) {
        stateSize = size;
        startTaskAtOrigin();
        city.advanceMillis(10_000);

        awaitNextExecution(city.getNode(ORIGIN, WORKER)::cutPower, 6000);

        assertAtMostTenSecondsLost(TASK);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, Checkpoints.MAX_STATE_BYTES})
    void crashOfAHostSiteLosesAtMostTenSeconds(int size) {
        stateSize = size;
        startTaskAtOrigin();
        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(16_000);

        awaitNextExecution(() -> city.listNodes(HOST).forEach(SimulatedNode::cutPower), 8000);

        assertAtMostTenSecondsLost(TASK);
    }

    @Test
    @BlobRoute
    void confirmWaitsUntilTwoDisksOfTheOriginHaveTheBlob() {
        startTaskAtOrigin();
        SimulatedNode leader = city.getLeader(ORIGIN);
        FrameCapture confirms = city.recordFrames(hasMessage(SiteMessage::hasConfirm));
        FrameCapture followerChunks = city.interceptFrames(
                sent -> isChunk(sent) && sent.isLocal() && !sent.receiver().equals(leader.getId()));

        var offload = startOffload(TASK, 0);
        city.advanceMillis(1100);
        assertThat(confirms.listFrames()).isEmpty();
        followerChunks.deliverFrames();

        assertThat(city.awaitAnswer(offload).getOutcome()).isEqualTo(OUTCOME_PLACED);
        city.runUntil(() -> states.listExecutions(TASK).size() == 2, 2000);
        assertNoStateLost(TASK);
    }

    @Test
    @BlobRoute
    void blobCrossesTheLinkOnceAndAtTheLimitedRate() {
        startTaskAtOrigin();
        FrameCapture chunks = city.recordFrames(sent -> isChunk(sent) && !sent.isLocal());

        var offload = startOffload(TASK, 0);
        chunks.awaitFrame();
        double startMillis = city.getTimeMillis();
        city.runUntil(() -> chunks.listFrames().size() == 16, 1000);
        double durationMillis = city.getTimeMillis() - startMillis;
        assertPlaced(city.awaitAnswer(offload), HOST);

        assertThat(chunks.listFrames()).hasSize(16);
        // A voter has a third of half of the uplink of 1,000 Mbit/s, less a burst of 2 ms.
        double expectedMillis = 14 * 65_536 * 8 / (500_000.0 / 3) - 2;
        // The first chunk travels alone, for one round trip of 10 ms. The rate spaces the other 15.
        assertThat(durationMillis - 10).isBetween(0.95 * expectedMillis, 1.1 * expectedMillis);
    }

    @Test
    void smallCheckpointsSendNoBlobFrame() {
        stateSize = Checkpoints.MAX_INLINE_BYTES;
        startTaskAtOrigin();
        FrameCapture frames = city.recordFrames(sent -> List.of(
                        Frame.BodyCase.STATE_TRANSFER,
                        Frame.BodyCase.BLOB_TRANSFER,
                        Frame.BodyCase.BLOB_COMMAND,
                        Frame.BodyCase.BLOB_REPORT)
                .contains(sent.frame().getBodyCase()));

        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(10_000);

        assertThat(frames.listFrames()).isEmpty();
    }

    @Test
    void taskPastTheLimitSaysSoAndIsNotMovedUntilItFitsAgain() {
        startCity(CityFixture.builder().addSites(ORIGIN, HOST));
        city.submitPinnedTask(ORIGIN, createTask(TASK), 0);
        stateSize = Checkpoints.MAX_STATE_BYTES + 1;
        city.advanceMillis(3000);

        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).contains("more than 1048576 bytes");
        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_CHECKPOINT_TOO_LARGE);
        awaitMove(city.recallTask(ORIGIN, TASK), ORIGIN);
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setMachine(0).setDraining(true));
        city.advanceMillis(3000);
        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setMachine(0))
                        .getBlockedTasksList())
                .extracting(BlockedTaskView::getReason)
                .containsExactly(REFUSAL_REASON_CHECKPOINT_TOO_LARGE);
        assertThat(states.listExecutions(TASK)).hasSize(1);

        awaitNextExecution(() -> stateSize = Checkpoints.MAX_STATE_BYTES, 20_000);
        assertNoStateLost(TASK);
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).isEmpty();
    }

    @Test
    void taskPastTheLimitStillRecoversFromACrash() {
        startTaskAtOrigin();
        stateSize = Checkpoints.MAX_STATE_BYTES + 1;
        city.advanceMillis(3000);

        var recovered = awaitNextExecution(city.getNode(ORIGIN, WORKER)::cutPower, 6000);

        assertThat(recovered.getInitialState().size()).isEqualTo(Checkpoints.MAX_STATE_BYTES);
    }
}
