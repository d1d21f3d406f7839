package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NotReadyReasons;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task that its host does not report as ready may still work, and is then not stopped before its winner is prepared. */
class WorkingSourceTest extends AbstractUpdateTest {
    /** Above the report timeout of 1.2 s, and below the worker lease. */
    private static final double SILENCE_MILLIS = 1600;

    private static final class UnpreparedMoveException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnpreparedMoveException() {
            super("the task had no results while its winner loaded the model");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void briefSilenceOfTheSourceDoesNotCutOverAnUpdate(String site) {
        startReadyTaskAt(site, createTask(TASK));
        failPreparations(SPARE, 8000);
        stallPreparations(20_000);
        assertPreparing(putTask(createUpdate()), SPARE);

        city.isolateNode(city.getNode(site, WORKER));
        city.advanceMillis(SILENCE_MILLIS);
        assertThat(getTask().getReady()).isFalse();
        city.healCuts();
        city.advanceMillis(10_000);

        assertExecutionSites(TASK, site);
        assertThat(getTask().getReady()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void updateDuringABriefSilenceOfTheSourceIsPrepared(String site) {
        startReadyTaskAt(site, createTask(TASK));
        stallPreparations(5000);
        city.isolateNode(city.getNode(site, WORKER));
        city.advanceMillis(SILENCE_MILLIS);
        assertThat(getTask().getReady()).isFalse();

        assertPreparing(putTask(createUpdate()), SPARE);
        city.healCuts();

        assertThat(awaitGapMillis(1, 15_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void cutoverBeginsWhenTheLeaseOfASilentSourceIsOver(String site) {
        startReadyTaskAt(site, createTask(TASK));
        stallPreparations(60_000);
        assertPreparing(putTask(createUpdate()), SPARE);

        city.getNode(site, WORKER).cutPower();
        city.advanceMillis(4000);

        assertExecutionSites(TASK, site, SPARE);
    }

    @Test
    void briefSilenceOfTheSourceDoesNotCutOverAMoveWithinItsSite() {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 1));
        int machine = city.listNodes(ORIGIN).indexOf(findFollower());
        city.submitPinnedTask(ORIGIN, createTask(TASK), machine);
        awaitReady(TASK);
        city.listNodes(ORIGIN)
                .forEach(node -> node.getProcessModel().setPreparationStalls(() -> Timing.fromMillis(8000)));
        double drainMillis = city.getTimeMillis();
        city.sendDrainRequest(
                ORIGIN, DrainRequest.newBuilder().setMachine(machine).setDraining(true));
        city.advanceMillis(1000);

        city.isolateNode(city.getNode(ORIGIN, machine));
        city.advanceMillis(SILENCE_MILLIS);
        city.healCuts();

        assertThat(awaitGapMillis(1, 30_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
        assertThat(getFirstStopMillis() - drainMillis).isGreaterThan(7900);
    }

    @Test
    void updateBeforeTheFirstReportToAResumedOriginIsPrepared() {
        startReadyTaskAt(HOST, createTask(TASK));
        FrameCapture reports = city.interceptFrames(
                isFrom(HOST).and(hasMessage(message -> message.hasStatus() || message.hasLeaseRequest())));
        city.listNodes(ORIGIN).forEach(SimulatedNode::pause);
        city.advanceMillis(2600);
        city.listNodes(ORIGIN).forEach(SimulatedNode::resume);
        assertThat(getTask().getNotReadyReason()).isEqualTo(NotReadyReasons.UNOBSERVED);

        Answer answer = putTask(createUpdate());
        reports.stopCapture();

        assertPreparing(answer, SPARE);
        assertThat(awaitGapMillis(1, 15_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
        assertThat(city.listExecutions(TASK).getLast()).matches(Execution::wasReadyAtStart);
    }

    @Test
    void updateAtARestartedOriginThatHasNotHeardFromTheHostIsPrepared() {
        startReadyTaskAt(HOST, createTask(TASK));
        FrameCapture frames = city.interceptFrames(isFrom(HOST));
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.listNodes(ORIGIN).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(600);

        CompletableFuture<ClientReply> reply =
                city.startRequest(ORIGIN, ClientRequest.newBuilder().setPutTask(createUpdate()));
        city.advanceMillis(200);
        frames.stopCapture();

        assertThat(city.awaitAnswer(reply).getSite()).isEqualTo(SPARE);
        assertThat(awaitGapMillis(1, 15_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
    }

    @Test
    void updateAfterAFailoverIsPreparedUntilTheHostHasReported() {
        startReadyTaskAt(ORIGIN, createCamera());
        setDraining(SPARE, true);
        assertPreparing(city.awaitAnswer(startOffload(TASK, CAMERA_LOAD_MILLIS - 1000)), HOST);
        setDraining(SPARE, false);
        city.runUntil(() -> city.listExecutions(TASK).size() == 2, CAMERA_LOAD_MILLIS);
        city.advanceMillis(300);
        FrameCapture reports = city.interceptFrames(
                isFrom(HOST).and(hasMessage(message -> message.hasStatus() || message.hasLeaseRequest())));
        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(600);
        assertThat(getTask().getReady()).isFalse();

        CompletableFuture<ClientReply> reply =
                city.startRequest(ORIGIN, ClientRequest.newBuilder().setPutTask(createUpdate()));
        city.advanceMillis(200);
        reports.stopCapture();

        assertPreparing(city.awaitAnswer(reply), SPARE);
        city.advanceMillis(15_000);
        assertExecutionSites(TASK, ORIGIN, HOST, SPARE);
        assertThat(city.listExecutions(TASK).getLast()).matches(Execution::wasReadyAtStart);
    }

    @Test
    void recallOfATaskThatIsLoadingAfterAForcedCutoverStartsAtOnce() {
        startReadyTask(createChat(), HOST);
        assertPreparing(city.awaitAnswer(startOffload(TASK, 1000)), HOST);
        city.advanceMillis(3000);

        assertPlaced(city.recallTask(ORIGIN, TASK), ORIGIN);
    }

    @Test
    void recallThatTakesOverThePreparationOfALoadingTaskStartsAtOnce() {
        startReadyTask(createChat(), HOST);
        assertPreparing(city.awaitAnswer(startOffload(TASK, 1000)), HOST);
        city.advanceMillis(3000);
        setDraining(HOST, true);
        city.advanceMillis(2000);
        assertThat(getTask().getMove().getSourceRunning()).isTrue();

        Answer answer = city.recallTask(ORIGIN, TASK);
        city.advanceMillis(40_000);

        assertPlaced(answer, ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveOfATaskThatHasJustBecomeReadyIsPrepared(boolean update) {
        startLoadingGuest();
        city.runUntil(() -> city.listExecutions(TASK).getFirst().wasReady(), 2 * CAMERA_LOAD_MILLIS);
        city.advanceMillis(20);
        assertThat(getTask().getReady()).isFalse();

        assertPreparing(update ? putTask(createCamera().setModel("other")) : city.recallTask(ORIGIN, TASK), ORIGIN);

        assertThat(awaitGapMillis(1, 15_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
    }

    @Test
    void offloadThatTakesOverTheRecallOfATaskThatHadJustBecomeReadyHasItsOwnDeadline() {
        startLoadingGuest();
        city.runUntil(() -> city.listExecutions(TASK).getFirst().wasReady(), 2 * CAMERA_LOAD_MILLIS);
        city.advanceMillis(20);
        assertThat(getTask().getReady()).isFalse();
        assertPreparing(city.recallTask(ORIGIN, TASK), ORIGIN);

        Answer offload = city.offloadTask(ORIGIN, TASK);

        assertPreparing(offload, ORIGIN);
        assertThat(offload.getCutoverNanos())
                .as("twice the bid's time, not the recall's 600 s")
                .isBetween(Timing.fromMillis(19_000), Timing.fromMillis(20_000));
    }

    @Test
    void newLeaderPreparesATaskThatHasJustBecomeReady() {
        startLoadingGuest();
        city.runUntil(() -> city.listExecutions(TASK).getFirst().wasReady(), 2 * CAMERA_LOAD_MILLIS);
        FrameCapture suspends = city.interceptFrames(hasMessage(SiteMessage::hasSuspend));
        var _ = city.startRequest(ORIGIN, ClientRequest.newBuilder().setRecallTaskId(TASK));
        suspends.awaitFrame();

        city.getLeader(ORIGIN).kill();
        suspends.stopCapture();

        assertThat(awaitGapMillis(1, 15_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
        assertExecutionSites(TASK, HOST, ORIGIN);
    }

    @Test
    void updateDuringACutThatHidesTheFirstReadinessIsPrepared() {
        startLoadingGuest();
        city.runUntil(() -> city.listExecutions(TASK).getFirst().wasReady(), 2 * CAMERA_LOAD_MILLIS);
        city.cutLink(ORIGIN, HOST);

        assertPreparing(putTask(createCamera().setModel("other")), ORIGIN);
        city.healCuts();

        assertThat(awaitGapMillis(1, 15_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
    }

    @Test
    void updateOfATaskThatIsStillLoadingStartsAtOnce() {
        startLoadingGuest();

        assertPlaced(putTask(createCamera().setModel("other")), ORIGIN);
    }

    /** The cutover is forced 0.2 s before the winner is prepared, so the task starts as a server that must catch up does. */
    @Test
    @ExpectedToFail(
            value = "Known issue: an offload or recall prepares only a task that is ready",
            withExceptions = UnpreparedMoveException.class)
    void offloadOfATaskThatIsCatchingUpIsPrepared() {
        startReadyTask(createCamera(), HOST, SPARE);
        setDraining(SPARE, true);
        assertPreparing(city.awaitAnswer(startOffload(TASK, CAMERA_LOAD_MILLIS - 200)), HOST);
        // The origin still has the model, so a move back would need no preparation.
        setDraining(ORIGIN, true);
        setDraining(SPARE, false);
        city.runUntil(() -> city.listExecutions(TASK).size() == 2, CAMERA_LOAD_MILLIS);
        city.advanceMillis(50);

        assertThat(city.offloadTask(ORIGIN, TASK).getSite()).isEqualTo(SPARE);

        city.advanceMillis(15_000);
        assertExecutionSites(TASK, ORIGIN, HOST, SPARE);
        if (!city.listExecutions(TASK).getLast().wasReadyAtStart()) {
            throw new UnpreparedMoveException();
        }
    }

    /** The leader hears late that the task is ready at its second machine, as if it had to catch up there. */
    @Test
    void drainJustAfterAMoveWithinTheSiteIsPrepared() {
        startCity(CityFixture.builder()
                .addSite(CitySite.of(
                                ORIGIN, null, 1000, List.of(new MachineGroup(3, 0, 0), new MachineGroup(3, 1, 16_384)))
                        .withPolicy(NO_CACHE)));
        city.submitPinnedTask(ORIGIN, createCamera(), WORKER);
        awaitReady(TASK);
        city.sendDrainRequest(
                ORIGIN, DrainRequest.newBuilder().setMachine(WORKER).setDraining(true));
        FrameCapture reports = city.interceptFrames(sent ->
                sent.sender().index() > WORKER && sent.frame().getWorkerReport().getExecutionsCount() > 0);
        city.runUntil(() -> city.listExecutions(TASK).size() == 2, 2 * CAMERA_LOAD_MILLIS);

        int machine = city.listExecutions(TASK).getLast().machine();
        city.sendDrainRequest(
                ORIGIN, DrainRequest.newBuilder().setMachine(machine).setDraining(true));
        city.advanceMillis(150);
        reports.stopCapture();

        assertThat(awaitGapMillis(2, 15_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
    }

    @Test
    void offloadOfALoadingTaskThatIsStoppingForAMoveWithinItsSiteIsNotPrepared() {
        startCity(CityFixture.builder()
                .addSite(CitySite.of(
                                ORIGIN, null, 1000, List.of(new MachineGroup(3, 0, 0), new MachineGroup(3, 1, 16_384)))
                        .withPolicy(NO_CACHE))
                .addSite(createColdSite(HOST)));
        city.getNode(ORIGIN, WORKER).getProcessModel().setStopNanos(Timing.fromMillis(600));
        city.submitPinnedTask(ORIGIN, createCamera(), WORKER);
        city.sendDrainRequest(
                ORIGIN, DrainRequest.newBuilder().setMachine(WORKER).setDraining(true));
        city.runUntil(() -> city.getSite(ORIGIN).getHeld().getAcceleratorSlots() == 1, 500);

        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
    }

    /** The task starts at the drained machine before it is ready there, as a server that must catch up does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainOfTheWinnerDoesNotMoveTheTaskOnUnprepared(boolean wholeSite) {
        startCity(CityFixture.builder()
                .addSite(createColdSite(ORIGIN))
                .addSite(HOST, 3, 1)
                .addSite(createColdSite(SPARE)));
        setDraining(SPARE, true);
        assertPlaced(city.submitTask(ORIGIN, createCamera()), ORIGIN);
        awaitReady(TASK);
        Answer answer = city.awaitAnswer(startOffload(TASK, CAMERA_LOAD_MILLIS / 2));
        assertPreparing(answer, HOST);
        // The origin still has the model, so a move back would need no preparation.
        setDraining(ORIGIN, true);
        setDraining(SPARE, false);
        DrainRequest.Builder drain = DrainRequest.newBuilder().setDraining(true);

        city.sendDrainRequest(HOST, wholeSite ? drain : drain.setMachine(answer.getMachine()));

        assertThat(awaitGapMillis(2, 15_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
        assertThat(city.listExecutions(TASK)).allMatch(Execution::wasReady);
    }

    private void startLoadingGuest() {
        startCity(CityFixture.builder().addSite(createColdSite(ORIGIN)).addSite(createColdSite(HOST)));
        assertPlaced(submitToHost(ORIGIN, createCamera(), HOST), HOST);
    }

    private void setDraining(String site, boolean draining) {
        city.sendDrainRequest(site, DrainRequest.newBuilder().setDraining(draining));
    }

    private static SubmitTask.Builder createUpdate() {
        return SubmitTask.newBuilder()
                .setSpec(createTask(TASK).setModel("other"))
                .setHost(SPARE);
    }
}
