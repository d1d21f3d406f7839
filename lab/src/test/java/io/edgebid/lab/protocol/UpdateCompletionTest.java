package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The completion of one version of a task does not end an acknowledged later one. */
class UpdateCompletionTest extends AbstractUpdateTest {
    private static final int OLD_DURATION_MS = 6000;

    private static final int RERUN_DURATION_MS = 30_000;

    private int expectedRerunCount;

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void extendedTaskIsCutOverWithItsStateBeforeItsOldDurationEnds(String site) {
        startReadyTaskAt(site, createTask(TASK).setDurationMs(OLD_DURATION_MS));
        stallPreparations(8000);

        assertThat(putTask(createTask(TASK).setModel("other")).getPreparing()).isTrue();
        city.advanceMillis(15_000);

        assertRunningNewVersion();
        assertNoStateLost(TASK);
    }

    @Test
    void updateWithoutAWinnerContinuesFromTheCompletedVersion() {
        stateSize = 100;
        startReadyTaskAt(ORIGIN, createTask(TASK).setDurationMs(OLD_DURATION_MS).setAcceleratorSlots(2));
        city.partitionSites(SPARE);
        stallPreparations(8000);
        assertThat(putTask(createTask(TASK)).getPreparing()).isTrue();
        city.partitionSites(HOST);

        city.advanceMillis(15_000);

        assertRunningNewVersion();
        assertNoStateLost(TASK);
        assertThat(listEventKinds(TASK)).doesNotContain(EventKind.EVENT_KIND_COMPLETED);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void updateContinuesFromTheLargeFinalStateOfACompletion(String site) {
        startUpdateWithoutWinner(site);

        city.advanceMillis(15_000);

        assertThat(city.listExecutions(TASK).getFirst().stopReason()).hasToString("COMPLETED");
        assertThat(hasReportedLoss(TASK)).isFalse();
        assertRunningNewVersion();
        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateContinuesFromTheLargeFinalStateOfARelayedCompletion(boolean hostLost) {
        stateSize = 20_000;
        startReadyTaskAt(HOST, createTask(TASK).setDurationMs(OLD_DURATION_MS));
        stallPreparations(20_000);
        assertThat(putTask(createTask(TASK).setModel("other")).getPreparing()).isTrue();
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(OLD_DURATION_MS + 2000);
        if (hostLost) {
            city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        }
        city.cutLink(ORIGIN, HOST);

        restartSite(ORIGIN);
        city.advanceMillis(15_000);

        assertThat(city.listExecutions(TASK).getFirst().stopReason()).hasToString("COMPLETED");
        assertRunningNewVersion();
        assertNoStateLost(TASK);
        assertThat(hasReportedLoss(TASK)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void largeFinalStateOfACompletionSurvivesARestartOfItsSite(String site) {
        completeOldVersionAndKillItsNode(site);

        restartSite(site);
        city.advanceMillis(15_000);

        assertRunningNewVersion();
        assertNoStateLost(TASK);
        assertThat(hasReportedLoss(TASK)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void updateWithoutTheFinalStateOfADeadNodeShowsAnError(String site) {
        completeOldVersionAndKillItsNode(site);

        city.advanceMillis(15_000);

        assertRunningNewVersion();
        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateOfATaskThatDiesBeforeItsOnlyStateShowsAnError(boolean siteLost) {
        completeOldVersionWithoutAState();

        (siteLost ? city.listNodes(HOST) : List.of(city.getNode(HOST, WORKER))).forEach(SimulatedNode::cutPower);
        city.healCuts();
        city.advanceMillis(15_000);

        assertRunningNewVersion();
        assertThat(states.listExecutions(TASK).getLast().getInitialState().size())
                .isZero();
        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    void updateOfATaskThatExitsSlowlyShowsNoError() {
        completeOldVersionWithoutAState();

        city.advanceMillis(15_000);

        assertNoStateLost(TASK);
        assertThat(hasReportedLoss(TASK)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: the only copy of the final state is on a node that is down",
            withExceptions = AssertionError.class)
    void updateContinuesFromTheFinalStateOfADeadNode() {
        completeOldVersionAndKillItsNode(HOST);

        city.advanceMillis(15_000);

        assertNoStateLost(TASK);
    }

    @Test
    void completedVersionDoesNotStartAtTheWinnerOfAnotherMove() {
        startUpdateWithoutWinner(ORIGIN);
        stallPreparations(20_000);
        city.advanceMillis(3500);
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.runUntil(() -> !city.listLedgerLines(HOST).isEmpty(), 5000);
        assertThat(city.listExecutions(TASK).getFirst().hasCompleted()).isFalse();

        city.advanceMillis(15_000);

        assertThat(city.listExecutions(TASK).getFirst().stopReason()).hasToString("COMPLETED");
        assertThat(states.listExecutions(TASK))
                .filteredOn(execution -> execution.getAssignment().getSpec().getDurationMs() == OLD_DURATION_MS)
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 20_000})
    void pendingUpdateContinuesFromALateCompletion(int size) {
        stateSize = size;
        startCity(CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(SPARE, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 2, NO_CACHE)));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK).setDurationMs(OLD_DURATION_MS)), HOST);
        awaitReady(TASK);
        stallPreparations(20_000);
        city.advanceMillis(OLD_DURATION_MS - 3000);
        assertThat(putTask(createTask(TASK).setModel("other")).getPreparing()).isTrue();
        city.partitionSites(HOST);
        city.advanceMillis(10_000);
        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_PENDING);

        awaitNextExecution(city::healCuts, 10_000);

        assertThat(city.listExecutions(TASK).getFirst().stopReason()).hasToString("COMPLETED");
        assertNoStateLost(TASK);
    }

    @Test
    void lateCompletionReplacesTheOldVersionOfAPendingTaskWhoseUpdateFailedToPrepare() {
        stateSize = 100;
        startCity(CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(SPARE, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 2, NO_CACHE)));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK).setDurationMs(OLD_DURATION_MS)), HOST);
        awaitReady(TASK);
        stallPreparations(20_000);
        failPreparations(HOST, 500);
        assertThat(putTask(createTask(TASK).setModel("other")).getPreparing()).isTrue();
        city.advanceMillis(OLD_DURATION_MS - 3000);
        city.partitionSites(HOST);
        city.advanceMillis(10_000);
        assertThat(city.listExecutions(TASK).getFirst().hasCompleted()).isTrue();

        awaitNextExecution(city::healCuts, 10_000);

        assertThat(states.listExecutions(TASK)
                        .getLast()
                        .getAssignment()
                        .getSpec()
                        .getModel())
                .isEqualTo("other");
        assertNoStateLost(TASK);
    }

    @Test
    void witnessKeepsThePeriodicStateIfTheHostIsLostBeforeTheFinalOneArrives() {
        stateSize = 20_000;
        startReadyTaskAt(HOST, createTask(TASK).setDurationMs(25_000));
        stallPreparations(60_000);
        assertThat(putTask(createTask(TASK).setModel("other")).getPreparing()).isTrue();
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(23_000);
        city.interceptFrames(
                CityFixture.isFrom(HOST).and(CityFixture.isTo(SPARE)).and(AbstractCheckpointTest::isChunk));
        city.runUntil(states.listExecutions(TASK).getFirst()::wasStopped, 5000);
        city.advanceMillis(500);
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);

        awaitNextExecution(() -> restartSite(ORIGIN), 30_000);

        assertAtMostTenSecondsLost(TASK);
    }

    @Test
    void updateThatLeavesNoRunningTimeCompletesWithTheOldVersion() {
        startReadyTaskAt(ORIGIN, createTask(TASK).setDurationMs(OLD_DURATION_MS));
        stallPreparations(20_000);

        putTask(createTask(TASK).setDurationMs(OLD_DURATION_MS).setModel("other"));
        city.advanceMillis(8000);

        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_COMPLETED);
        assertThat(getTask().getSpec().getModel()).isEqualTo("other");
        assertThat(city.listExecutions(TASK)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void lateCompletionStopsTheRerunOfAVersionWhoseUpdateIsPending(boolean preparationFails, boolean failover) {
        RecordedExecution rerun = startRerunAndUpdate(createTask(TASK).setModel("other"), preparationFails);

        city.healCuts();
        if (failover) {
            // The next leader must stop it, although the completion is acknowledged and never repeated.
            CityFixture.FrameCapture releases =
                    city.recordFrames(CityFixture.isTo(HOST).and(CityFixture.hasMessage(SiteMessage::hasRelease)));
            CityFixture.FrameCapture suspends = city.interceptFrames(
                    CityFixture.hasMessage(SiteMessage::hasSuspend).and(CityFixture.isTo(SPARE)));
            releases.awaitFrame();
            city.getLeader(ORIGIN).kill();
            suspends.stopCapture();
        }
        city.runUntil(rerun::wasStopped, 4000);
        city.advanceMillis(5000);

        assertRunningNewVersion();
        assertThat(states.listExecutions(TASK)).hasSize(3);
        assertThat(states.listExecutions(TASK).getLast().getInitialState()).isEqualTo(rerun.getLastState());
    }

    @Test
    void stopOfARerunKeepsTheErrorForTheCompletionsStateUntilTheNewVersionHasACheckpoint() {
        RecordedExecution rerun =
                startRerunAndUpdate(createTask(TASK).setModel("other"), /* preparationFails= */ false);

        city.healCuts();
        city.runUntil(rerun::wasStopped, 4000);
        stateSize = 0;
        city.advanceMillis(5000);

        assertRunningNewVersion();
        assertThat(getTask().getCheckpointError()).isEqualTo(Checkpoints.LATE_STATE_ERROR);
        stateSize = 100;
        city.advanceMillis(5000);
        assertThat(getTask().getCheckpointError()).isEmpty();
    }

    @Test
    void lateCompletionEndsARerunWhoseUpdateLeavesNoRunningTime() {
        RecordedExecution rerun = startRerunAndUpdate(
                createTask(TASK).setDurationMs(RERUN_DURATION_MS).setModel("other"), /* preparationFails= */ false);

        city.healCuts();
        city.runUntil(rerun::wasStopped, 4000);
        city.advanceMillis(2000);

        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_COMPLETED);
        assertThat(getTask().getSpec().getModel()).isEqualTo("other");
        assertThat(states.listExecutions(TASK)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4000})
    void lateCompletionOfAnEarlierVersionIsIgnored(int preparationStallMillis) {
        startReadyTaskAt(HOST, createTask(TASK).setDurationMs(OLD_DURATION_MS));
        city.advanceMillis(OLD_DURATION_MS - 2000);
        city.partitionSites(HOST);
        // The origin cannot know of the completion yet.
        expectedRerunCount = 1;
        city.runUntil(() -> states.listExecutions(TASK).size() == 2, 15_000);
        awaitReady(TASK);
        stallPreparations(preparationStallMillis);
        assertThat(putTask(createTask(TASK).setModel("other")).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        city.advanceMillis(preparationStallMillis == 0 ? 3000 : 0);

        city.healCuts();
        city.advanceMillis(10_000);

        assertRunningNewVersion();
    }

    @Override
    @AfterEach
    void checkPromises() {
        assertThat(Checker.findViolations(city.getSimulation().createRecord(List.of())))
                .filteredOn(violation -> violation.rule().isSafety())
                .allMatch(violation -> violation.rule() == Rule.RUN_AFTER_COMPLETION);
        assertThat(Reruns.listRepeatedCompletions(city, states, TASK)).hasSize(expectedRerunCount);
    }

    /** The process reports its state only as it exits, which takes 3 s from its completion. */
    private void completeOldVersionWithoutAState() {
        stateSize = 0;
        CityFixture.Builder builder = CityFixture.builder();
        List.of(ORIGIN, HOST, SPARE).forEach(id -> builder.addSite(createSiteWithPolicy(id, 2, NO_CACHE)));
        startCity(builder);
        city.getNode(HOST, WORKER).getProcessModel().setStopNanos(Timing.fromMillis(3000));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK).setDurationMs(OLD_DURATION_MS), HOST), HOST);
        awaitReady(TASK);
        city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasCheckpointRequest));
        assertThat(putTask(SubmitTask.newBuilder().setSpec(createTask(TASK)).setHost(SPARE))
                        .getPreparing())
                .isTrue();
        city.partitionSites(SPARE);
        city.advanceMillis(OLD_DURATION_MS);
    }

    /** The node dies after it has reported the completion, and before a voter has fetched the final state. */
    private void completeOldVersionAndKillItsNode(String site) {
        startUpdateWithoutWinner(site);
        city.advanceMillis(OLD_DURATION_MS - 1500);
        CityFixture.FrameCapture chunks = city.interceptFrames(AbstractCheckpointTest::isChunk);
        city.runUntil(states.listExecutions(TASK).getFirst()::wasStopped, 5000);
        city.advanceMillis(500);
        city.getNode(site, WORKER).cutPower();
        chunks.stopCapture();
    }

    /** The old version completes at a host that is cut off, and runs again at the spare site with most of its time left. */
    private RecordedExecution startRerunAndUpdate(TaskSpec.Builder update, boolean preparationFails) {
        stateSize = 100;
        startCity(CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithPolicy(SPARE, 2, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 2, NO_CACHE)));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK).setDurationMs(RERUN_DURATION_MS), HOST), HOST);
        awaitReady(TASK);
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(2000);
        CityFixture.FrameCapture relayed = city.interceptFrames(
                CityFixture.isFrom(HOST).and(CityFixture.hasMessage(SiteMessage::hasRelayedStatus)));
        city.runUntil(states.listExecutions(TASK).getFirst()::wasStopped, RERUN_DURATION_MS);
        city.partitionSites(HOST);
        relayed.stopCapture();
        expectedRerunCount = 1;
        RecordedExecution rerun = awaitNextExecution(() -> restartSite(ORIGIN), 20_000);
        awaitReady(TASK);
        stallPreparations(20_000);
        if (preparationFails) {
            failPreparations(SPARE, 500);
        }
        assertThat(putTask(update).getPreparing()).isTrue();
        city.advanceMillis(2000);
        return rerun;
    }

    /** The lost winner rules out a cutover before the old duration ends. */
    private void startUpdateWithoutWinner(String site) {
        stateSize = 20_000;
        startReadyTaskAt(site, createTask(TASK).setDurationMs(OLD_DURATION_MS));
        assertThat(putTask(SubmitTask.newBuilder().setSpec(createTask(TASK)).setHost(SPARE))
                        .getPreparing())
                .isTrue();
        city.partitionSites(SPARE);
    }

    private void assertRunningNewVersion() {
        TaskView task = getTask();
        assertThat(task.getState()).isEqualTo(TaskState.TASK_STATE_RUNNING);
        assertThat(task.getSpec().getDurationMs()).isEqualTo(createTask(TASK).getDurationMs());
        assertThat(city.listRunningSites(TASK)).containsExactly(task.getSite());
    }
}
