package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault during a preparation costs time, but neither the task's results, the move, its deadline nor capacity. */
class CutoverFaultTest extends AbstractCutoverTest {
    /** The message at whose first transmission the fault occurs. */
    enum Step {
        PREPARE(SiteMessage::hasPrepare),
        COMMITTED(message -> message.getStatus().hasPreparation()),
        PREPARED(message -> message.getStatus().getPreparation().getPreparedRevision() != 0),
        CHECKPOINT_REQUEST(SiteMessage::hasCheckpointRequest),
        CHECKPOINT(message -> message.getStatus().getCheckpointRequestId() != 0),
        CATCH_UP(message -> message.getPrepare().getCheckpoint().getElapsedMs() > 20_000);

        @SuppressWarnings("ImmutableEnumChecker")
        final Predicate<SiteMessage> condition;

        Step(Predicate<SiteMessage> condition) {
            this.condition = condition;
        }
    }

    static Stream<Arguments> listFailovers() {
        return Stream.of(Step.values())
                .flatMap(step -> Stream.of(ORIGIN, HOST, SPARE).map(site -> Arguments.of(step, site)));
    }

    @ParameterizedTest
    @MethodSource("listFailovers")
    void failoverAtAnySiteLeavesNoGap(Step step, String failingSite) {
        startGuestChat();
        FrameCapture trigger = city.recordFrames(hasMessage(step.condition));
        var _ = startOffload(TASK, 60_000);
        trigger.awaitFrame();

        city.getLeader(failingSite).cutPower();

        assertMovedWithoutGap();
    }

    @ParameterizedTest
    @EnumSource
    void lostMessageLeavesNoGap(Step step) {
        startGuestChat();
        FrameCapture lost = city.interceptFrames(hasMessage(step.condition));
        var _ = startOffload(TASK, 60_000);

        lost.awaitFrame();
        lost.stopCapture();

        assertMovedWithoutGap();
    }

    @Test
    void prepareThatArrivesAfterALaterStopLosesNoState() {
        stateSize = 100;
        startCity(CityFixture.builder().addSite(createColdSite(ORIGIN)).addSite(createColdSite(HOST)));
        assertPlaced(city.submitTask(ORIGIN, createCamera()), ORIGIN);
        city.advanceMillis(10_000);
        FrameCapture prepares =
                city.recordFrames(hasMessage(message -> message.getPrepare().getRevision() != 0));
        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(10_000);
        // A catch-up round that was delayed past its cutover.
        Transmission first = prepares.awaitFrame();
        Frame.Builder late = first.frame().toBuilder();
        late.getEnvelopeBuilder().getMessagesBuilderList().stream()
                .filter(SiteMessage.Builder::hasPrepare)
                .map(SiteMessage.Builder::getPrepareBuilder)
                .forEach(prepare -> prepare.setRevision(prepare.getRevision() + 1));

        FrameCapture stop = city.interceptFrames(isFrom(HOST)
                .and(hasMessage(
                        message -> message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_SUSPENDED)));
        var _ = startOffload(TASK, 0);
        stop.awaitFrame();
        city.getSimulation()
                .getNetwork()
                .deliverFrame(new Transmission(first.sender(), first.receiver(), late.build()));
        city.advanceMillis(20);
        stop.stopCapture();
        city.advanceMillis(3000);

        assertExecutionSites(TASK, ORIGIN, HOST, ORIGIN);
        assertNoStateLost(TASK);
    }

    @Test
    void deadlineSurvivesAFailover() {
        startReadyTask(createChat(), HOST);
        double startMillis = city.getTimeMillis();
        city.awaitAnswer(startOffload(TASK, 9000));
        city.advanceMillis(5000);

        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(5000);

        assertThat(getFirstStopMillis() - startMillis).isBetween(MIN_CUTOVER_MILLIS, 9200.0);
    }

    @Test
    void deadlineSurvivesTheLossOfTheWinner() {
        startReadyTask(createChat(), HOST, SPARE);
        double startMillis = city.getTimeMillis();
        String winner = city.awaitAnswer(startOffload(TASK, 9000)).getSite();
        city.advanceMillis(2000);

        city.partitionSites(winner);
        city.advanceMillis(8000);

        assertThat(getFirstStopMillis() - startMillis).isBetween(MIN_CUTOVER_MILLIS, 9200.0);
        assertExecutionSites(TASK, ORIGIN, getOtherSite(winner));
    }

    /** The task never starts at its host, which therefore reports its stop together with the failed preparation. */
    @Test
    void recallTakesATaskWhoseMachineDiedJustBeforeItsConfirm() {
        startReadyTask(createCamera(), HOST);
        FrameCapture confirm = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        assertThat(city.offloadTask(ORIGIN, TASK).getSite()).isEqualTo(HOST);
        confirm.awaitFrame();
        FrameCapture failure = city.recordFrames(hasMessage(
                message -> !message.getStatus().getPreparation().getFailure().isEmpty()));
        city.getNode(HOST, WORKER).cutPower();
        failure.awaitFrame();
        FrameCapture confirmed = city.recordFrames(
                hasMessage(message -> message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_CONFIRMED));
        confirm.stopCapture();
        confirmed.awaitFrame();
        city.advanceMillis(50);

        assertPlaced(city.recallTask(ORIGIN, TASK), ORIGIN);

        assertExecutionSites(TASK, ORIGIN, ORIGIN);
    }

    @Test
    void winnerWhoseMachineDiesIsReplaced() {
        startReadyTask(createCamera(), HOST, SPARE);
        String winner = city.offloadTask(ORIGIN, TASK).getSite();

        city.getNode(winner, WORKER).cutPower();

        assertThat(awaitGapMillis(1, 9000)).isLessThan(MAX_GAP_MILLIS);
        assertExecutionSites(TASK, ORIGIN, getOtherSite(winner));
        assertCommittedTaskCount(winner, 0);
    }

    @Test
    void machineThatFailedToPrepareIsChosenLast() {
        startReadyTask(createCamera(), HOST, SPARE);
        failPreparations(HOST, 100);
        city.sendDrainRequest(SPARE, DrainRequest.newBuilder().setDraining(true));
        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);
        city.sendDrainRequest(SPARE, DrainRequest.newBuilder().setDraining(false));
        FrameCapture bids = city.recordFrames(hasMessage(SiteMessage::hasBid).and(CityFixture.isFrom(HOST)));

        assertThat(awaitGapMillis(1, 9000)).isLessThan(MAX_GAP_MILLIS);

        assertExecutionSites(TASK, ORIGIN, SPARE);
        assertThat(bids.listFrames()).isEmpty();
        assertThat(describeMoveEvents()).startsWith("PLACED host preparing", "PREPARATION_ABORTED host");
    }

    @Test
    void onlyWinnerThatKeepsFailingIsAskedEverMoreRarelyForADrain() {
        startReadyTask(createCamera(), HOST);
        failPreparations(HOST, 100);
        FrameCapture prepares = city.recordFrames(hasMessage(SiteMessage::hasPrepare));

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(60_000);
        assertExecutionSites(TASK, ORIGIN);
        assertThat(prepares.listFrames()).hasSizeBetween(2, 9);
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setPreparationFailures(_ -> Fault.NEVER));

        assertThat(awaitGapMillis(1, 70_000)).isLessThan(MAX_GAP_MILLIS);
    }

    /** An acknowledged offload must end within 10 s of a repair at any time, which takes a try every 2 s, and no more. */
    @ParameterizedTest
    @ValueSource(ints = {0, 700, 1400})
    void onlyWinnerThatKeepsFailingNeverStopsTheTask(int repairDelayMillis) {
        startReadyTask(createCamera(), HOST);
        failPreparations(HOST, 100);
        FrameCapture prepares = city.recordFrames(hasMessage(SiteMessage::hasPrepare));

        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(4000);
        assertThat(prepares.listFrames()).hasSizeLessThanOrEqualTo(5);
        for (int elapsedMillis = 4000; elapsedMillis < 60_000; elapsedMillis += 2000) {
            int previousCount = prepares.listFrames().size();
            city.advanceMillis(2000);
            assertThat(prepares.listFrames()).hasSizeLessThanOrEqualTo(previousCount + 1);
        }
        assertThat(prepares.listFrames()).hasSizeLessThan(33);
        city.advanceMillis(repairDelayMillis);
        assertExecutionSites(TASK, ORIGIN);
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setPreparationFailures(_ -> Fault.NEVER));

        assertThat(awaitGapMillis(1, 10_000)).isLessThan(MAX_GAP_MILLIS);
    }

    @Test
    void taskWhoseSourceDiesStartsAtTheWinnerThatWasPreparing() {
        startReadyTask(createCamera(), HOST);
        city.offloadTask(ORIGIN, TASK);
        // The load must end before the lease of the source does.
        city.advanceMillis(1000);

        city.getNode(ORIGIN, WORKER).cutPower();
        city.advanceMillis(4000);

        assertExecutionSites(TASK, ORIGIN, HOST);
        assertThat(city.listExecutions(TASK).getLast()).matches(Execution::wasReadyAtStart);
    }

    @Test
    void winnerPreparesWhileTheLeaseOfASilentSourceRunsOut() {
        startReadyTask(createTask(TASK), HOST);
        city.getNode(ORIGIN, WORKER).cutPower();
        city.advanceMillis(1600);

        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(2500);

        assertExecutionSites(TASK, ORIGIN, HOST);
        assertThat(city.listExecutions(TASK).getLast()).matches(Execution::wasReadyAtStart);
    }

    @Test
    void sourceThatIsNoLongerReadyDoesNotWait() {
        city = CityFixture.builder()
                .addSite(createColdSite(ORIGIN))
                .addSite(createColdSite(HOST))
                .startCity();
        city.getNode(ORIGIN, WORKER)
                .getProcessModel()
                .setFaults((_, _) -> new Fault(Timing.fromMillis(18_000), Fault.NEVER));
        city.submitTask(ORIGIN, createChat());
        awaitReady(TASK);

        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(2000);

        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    /** Runs a chat at the host until it is ready, and leaves only the spare site to take it. */
    private void startGuestChat() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 0, NO_CACHE))
                .addSite(createColdSite(HOST))
                .addSite(createSiteWithPolicy(SPARE, 2, NO_CACHE))
                .startCity();
        submitToHost(ORIGIN, createChat().setMemoryMib(4096), HOST);
        city.advanceMillis(30_000);
    }

    private void assertMovedWithoutGap() {
        assertThat(awaitGapMillis(1, 12_000)).isLessThan(2 * MAX_GAP_MILLIS);
        assertExecutionSites(TASK, HOST, SPARE);
    }

    private static String getOtherSite(String winner) {
        return winner.equals(HOST) ? SPARE : HOST;
    }
}
