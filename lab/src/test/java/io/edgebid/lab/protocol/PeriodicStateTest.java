package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Formats;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.Transmission;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Each small state of a guest is sent once to its host's leader and once to its origin, and again only if that is lost. */
class PeriodicStateTest extends AbstractCheckpointTest {
    private static final int TASK_COUNT = 40;
    private static final int STATE_BYTES = 2048;

    private final List<String> taskIds = createIds(TASK, TASK_COUNT);

    private void startTasks(CityFixture.Builder builder) {
        stateSize = STATE_BYTES;
        startCity(builder.addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithOneWorker(HOST, TASK_COUNT))
                .addSite(createSiteWithOneWorker(SPARE, TASK_COUNT)));
        taskIds.forEach(id -> assertPlaced(submitToHost(ORIGIN, createTask(id).setMemoryMib(1), HOST), HOST));
        city.advanceMillis(8000);
    }

    @Test
    void changingStatesAreSentOnceAndListNoStatus() {
        startTasks(CityFixture.builder());
        CityFixture.FrameCapture reports =
                city.recordFrames(sent -> sent.frame().hasWorkerReport());
        CityFixture.FrameCapture envelopes = city.recordFrames(isTo(ORIGIN));

        city.advanceMillis(12_000);

        assertThat(reports.listFrames())
                .flatMap(sent -> sent.frame().getWorkerReport().getExecutionsList())
                .hasSize(3 * TASK_COUNT)
                .allMatch(status -> status.getCheckpoint().getState().size() == STATE_BYTES);
        assertThat(envelopes.listMessages())
                .noneMatch(message ->
                        message.hasStatus() || message.getLeaseRequest().getStatusesCount() > 0)
                .filteredOn(SiteMessage::hasProgress)
                .hasSizeBetween(2 * TASK_COUNT, 4 * TASK_COUNT)
                .doesNotHaveDuplicates();
    }

    @Test
    void unchangedStatesAreNotSent() {
        startTasks(CityFixture.builder());
        freezeState();
        CityFixture.FrameCapture frames = city.recordFrames(_ -> true);

        city.advanceMillis(8000);

        assertThat(frames.listMessages())
                .filteredOn(SiteMessage::hasProgress)
                .isNotEmpty()
                .noneMatch(message -> message.getProgress().hasCheckpoint());
        assertThat(frames.listFrames())
                .flatMap(sent -> sent.frame().getWorkerReport().getExecutionsList())
                .allMatch(status -> status.getCheckpoint().getState().isEmpty());
    }

    @Test
    void lastStateThatTheLeaderMissesIsReportedAgain() {
        startTasks(CityFixture.builder());
        assertLastStatesSurviveLoss(
                city.interceptFrames(sent -> sent.frame().getWorkerReport().getExecutionsList().stream()
                        .anyMatch(status -> !status.getCheckpoint().getState().isEmpty())));
    }

    @Test
    void lastStateThatTheOriginMissesIsSentAgain() {
        startTasks(CityFixture.builder());
        assertLastStatesSurviveLoss(city.interceptFrames(hasMessage(SiteMessage::hasProgress)));
    }

    @Test
    void statesThatDoNotReachTheOriginShowAnErrorUntilTheyDo() {
        startTasks(CityFixture.builder());
        Predicate<SiteMessage> isLeaseRequest = SiteMessage::hasLeaseRequest;
        // An envelope with a renewal arrives without its states.
        CityFixture.FrameCapture lost =
                city.interceptFrames(hasMessage(SiteMessage::hasProgress).and(sent -> {
                    if (hasMessage(isLeaseRequest).test(sent)) {
                        var frame = sent.frame().toBuilder();
                        frame.getEnvelopeBuilder()
                                .clearMessages()
                                .addAllMessages(sent.listSiteMessages().stream()
                                        .filter(isLeaseRequest)
                                        .toList());
                        var copy = new Transmission(sent.sender(), sent.receiver(), frame.build());
                        city.getSimulation()
                                .getEvents()
                                .schedule(
                                        5_000_000,
                                        () -> city.getSimulation().getNetwork().deliverFrame(copy));
                    }
                    return true;
                }));

        city.advanceMillis(12_000);
        assertThat(listCheckpointErrors()).containsOnly(Checkpoints.COPY_DELAY_ERROR);

        lost.stopCapture();
        city.advanceMillis(5000);
        assertThat(listCheckpointErrors()).containsOnly("");
    }

    @Test
    void originThatIsBeingUpgradedStillGetsStates() {
        startTasks(CityFixture.builder().limitLedgerFormat(ORIGIN, Formats.RELEASE_0_5));
        city.advanceMillis(12_000);

        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.runUntil(
                () -> taskIds.stream().allMatch(id -> states.listExecutions(id).size() == 2), 20_000);

        taskIds.forEach(this::assertAtMostTenSecondsLost);
    }

    /** Loses the host some time after its tasks' last states, of which {@code lost} has withheld some. */
    private void assertLastStatesSurviveLoss(CityFixture.FrameCapture lost) {
        lost.awaitFrame();
        stateSize = 0;
        lost.stopCapture();
        city.advanceMillis(8000);
        List<Long> expectedCounts = taskIds.stream()
                .map(id -> readResultCount(states.listExecutions(id).getFirst().getLastState()))
                .toList();

        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.runUntil(
                () -> taskIds.stream().allMatch(id -> states.listExecutions(id).size() == 2), 20_000);

        assertThat(taskIds)
                .map(id -> readResultCount(states.listExecutions(id).getLast().getInitialState()))
                .isEqualTo(expectedCounts);
    }

    private List<String> listCheckpointErrors() {
        return taskIds.stream()
                .map(id -> city.getTask(ORIGIN, id).getCheckpointError())
                .toList();
    }
}
