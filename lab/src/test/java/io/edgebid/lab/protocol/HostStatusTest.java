package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.PlacementPhase.PLACEMENT_PHASE_READY;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a host tells an origin about a task that cannot produce results. */
class HostStatusTest extends AbstractProtocolTest {
    @BeforeEach
    void startCity() {
        city = CityFixture.builder()
                .addSites(ORIGIN)
                .addSite(createSiteWithOneWorker(HOST, 4))
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
    }

    @Test
    void pushesALossOfReadinessButNotTheFirstReadiness() {
        city.getNode(HOST, 3).getProcessModel().setFaults((_, _) -> new Fault(Timing.fromMillis(4000), Fault.NEVER));
        FrameCapture pushed = city.recordFrames(isFrom(HOST).and(hasMessage(SiteMessage::hasStatus)));
        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);

        city.advanceMillis(4300);

        assertThat(listStatuses(pushed))
                .extracting(PlacementStatus::getNotReadyReason)
                .containsExactly("", "a simulated fault stalled it");
    }

    @Test
    void taskOnASilentMachineIsNotReadyUntilTheMachineReportsAgain() {
        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(4000);
        FrameCapture pushed = city.recordFrames(isFrom(HOST).and(hasMessage(SiteMessage::hasStatus)));

        city.getNode(HOST, 3).pause();
        city.advanceMillis(1500);
        city.getNode(HOST, 3).resume();
        city.advanceMillis(500);

        assertThat(listStatuses(pushed))
                .satisfiesExactly(
                        status -> {
                            assertThat(status.getPhase()).isNotEqualTo(PLACEMENT_PHASE_READY);
                            assertThat(status.getNotReadyReason()).contains("machine 3");
                        },
                        status -> assertThat(status.getPhase()).isEqualTo(PLACEMENT_PHASE_READY));
    }

    @Test
    void failedTaskSaysThatItWaitsToRestart() {
        city.getNode(HOST, 3)
                .getProcessModel()
                .setFaults((assignment, _) -> new Fault(
                        Fault.NEVER,
                        assignment.getCheckpoint().getElapsedMs() < 900 ? Timing.fromMillis(1000) : Fault.NEVER));
        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);

        FrameCapture pushed = city.recordFrames(isFrom(HOST).and(hasMessage(SiteMessage::hasStatus)));
        pushed.awaitFrame();

        PlacementStatus status = listStatuses(pushed).getFirst();
        assertThat(status.getNotReadyReason()).contains("after a failure");
        assertThat(status.getFailures().getFailureCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "500, false", "0, true", "500, true"})
    void executionThatItsLeadersShutdownHasStoppedIsNeverReportedReadyAgain(int maxStopMillis, boolean evacuates) {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        SimulatedNode leader = city.getLeader(HOST);
        leader.getProcessModel().setMaxStopNanos(Timing.fromMillis(maxStopMillis));
        SubmitTask.Builder submission = SubmitTask.newBuilder()
                .setSpec(createTask(TASK))
                .setHost(HOST)
                .setMachine(leader.getId().index());
        long fencingToken = sendRequest(ORIGIN, ClientRequest.newBuilder().setSubmit(submission))
                .getAnswer()
                .getFencingToken();
        city.advanceMillis(4000);
        if (evacuates) {
            leader.shutDown();
            // The execution is rightly ready while its new machine prepares.
            city.runUntil(() -> city.listExecutions(TASK).getFirst().stopReason() != null, 10_000);
        } else {
            leader.shutDown(/* evacuationNanos= */ 0);
        }
        FrameCapture pushed = city.recordFrames(isFrom(HOST).and(hasMessage(SiteMessage::hasStatus)));
        city.advanceMillis(3000);

        assertThat(listStatuses(pushed))
                .isNotEmpty()
                .noneMatch(status ->
                        status.getPhase() == PLACEMENT_PHASE_READY && status.getFencingToken() == fencingToken);
    }

    private static List<PlacementStatus> listStatuses(FrameCapture capture) {
        return capture.listMessages().stream()
                .filter(SiteMessage::hasStatus)
                .map(SiteMessage::getStatus)
                .toList();
    }
}
