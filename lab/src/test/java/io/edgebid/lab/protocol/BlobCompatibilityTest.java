package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.Transmission;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.2.0 ignores a blob, so no task that has one may go to its sites or machines. */
class BlobCompatibilityTest extends AbstractCheckpointTest {
    /** Every release declines an announcement whose task has an unknown field. */
    @Test
    void onlyTheAnnouncementOfATaskWithABlobRequiresBlobs() {
        stateSize = Checkpoints.MAX_INLINE_BYTES;
        startTaskAtOrigin();
        FrameCapture announcements = city.recordFrames(hasMessage(SiteMessage::hasAnnouncement));

        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        awaitMove(city.recallTask(ORIGIN, TASK), ORIGIN);
        stateSize++;
        city.advanceMillis(3000);
        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);

        assertThat(announcements.listMessages())
                .filteredOn(SiteMessage::hasAnnouncement)
                .extracting(message -> message.getAnnouncement().getSpec().getBlobsRequired())
                .containsExactly(false, true);
    }

    @Test
    void taskWhoseLastStateIsTooLargeForItsWinnerResumesAtItsSource() {
        startTaskWithOldWinner(0);

        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_CHECKPOINT_TOO_LARGE);

        city.advanceMillis(1000);
        assertExecutionSites(TASK, ORIGIN, ORIGIN);
        assertNoStateLost(TASK);
        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void preparedWinnerIsDroppedIfTheLastStateIsTooLargeForIt() {
        startTaskWithOldWinner(3000);

        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);

        city.runUntil(() -> states.listExecutions(TASK).size() == 2, 3000);
        assertThat(states.listExecutions(TASK).getLast().getNode().site()).isEqualTo(ORIGIN);
        assertNoStateLost(TASK);
        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(1000);
    }

    @Test
    void hostNeverHandsABlobToAnOldOrigin() {
        stateSize = 0;
        startCity(CityFixture.builder().addSites(ORIGIN, HOST));
        hideFormatVersion(ORIGIN);
        assertPlaced(submitTaskToHost(), HOST);
        city.advanceMillis(3000);
        FrameCapture suspensions = city.recordFrames(
                hasMessage(message -> message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_SUSPENDED));

        stateSize = Checkpoints.MAX_STATE_BYTES;
        var _ = city.startRequest(
                ORIGIN, ClientRequest.newBuilder().setRecallTaskId(TASK).setMaxPreparationNanos(0));
        city.advanceMillis(5000);

        assertThat(suspensions.listFrames()).isEmpty();
        assertExecutionSites(TASK, HOST, HOST);
        assertNoStateLost(TASK);
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).contains("stays at its host");
        city.cancelTask(ORIGIN, TASK);
    }

    @Test
    void taskWhoseLastStateIsABlobAvoidsTheOldMachineThatHeldItsCapacity() {
        stateSize = 0;
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(CitySite.of(
                        HOST,
                        null,
                        1000,
                        List.of(
                                new MachineGroup(3, 0, 0),
                                new MachineGroup(1, 1, 1024),
                                new MachineGroup(1, 4, 16_384)))));
        hideWorkerFormat(city.getNode(HOST, WORKER));
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(3000);
        FrameCapture bids = city.recordFrames(hasMessage(SiteMessage::hasBid));

        stateSize = Checkpoints.MAX_STATE_BYTES;
        assertThat(city.awaitAnswer(startOffload(TASK, 0)).getMachine()).isEqualTo(WORKER + 1);

        assertThat(bids.listMessages())
                .filteredOn(SiteMessage::hasBid)
                .extracting(bid -> bid.getBid().getMachine())
                .containsOnly(WORKER);
        assertNoStateLost(TASK);
    }

    /** The task reports no state before its stop, at which that is large. */
    private void startTaskWithOldWinner(double stopMillis) {
        stateSize = 0;
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(HOST, 3, 1));
        city.getNode(ORIGIN, WORKER).getProcessModel().setStopNanos(Timing.fromMillis(stopMillis));
        hideFormatVersion(HOST);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        city.advanceMillis(3000);
        stateSize = Checkpoints.MAX_STATE_BYTES;
    }

    private void hideWorkerFormat(SimulatedNode node) {
        SimulatedCity simulation = city.getSimulation();
        city.interceptFrames(sent -> {
            if (!sent.sender().equals(node.getId()) || !sent.frame().hasWorkerReport()) {
                return false;
            }
            Frame.Builder frame = sent.frame().toBuilder();
            frame.getWorkerReportBuilder().clearFormatVersion();
            Transmission changed = new Transmission(sent.sender(), sent.receiver(), frame.build());
            simulation.getEvents().schedule(0, () -> simulation.getNetwork().deliverFrame(changed));
            return true;
        });
    }
}
