package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_TASK_LIMIT;
import static io.edgebid.core.proto.Outcome.OUTCOME_REFUSED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.Transmission;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site admits and restarts only what its executors can start. */
class ExecutorLimitTest extends AbstractProtocolTest {
    @Test
    void nodeAtItsExecutionLimitTakesNoTaskAndReportsNoRoom() {
        startLimitedCity(2, 0);
        placeTasks(HOST, "own", 2, HOST);
        city.advanceMillis(3000);

        assertThat(sendRequest(HOST, ClientRequest.newBuilder().setSubmit(pinToHost(1)))
                        .getAnswer()
                        .getCandidatesList())
                .extracting(CandidateView::getReason)
                .containsExactly(DECLINE_REASON_TASK_LIMIT);
        assertRefusedAsPredicted(pinToHost(1));
        assertPlaced(city.submitTask(HOST, createTask("excess")), ORIGIN);
    }

    @Test
    void commandsBeyondWhatTheirWinnerLaunchesAtOnceWorkUntilItHasPreparedThem() {
        startLimitedCity(0, 0);
        city.getNode(HOST, 3).getProcessModel().setRunsProcesses(true);
        city.getNode(HOST, 3).getProcessModel().setLaunchConcurrency(2);
        List<String> ids = List.of("a", "b", "c", "d", "e");
        ids.forEach(id -> assertPlaced(city.submitTask(ORIGIN, createTask(id)), ORIGIN));
        city.advanceMillis(3000);
        city.getNode(HOST, 3).getProcessModel().setPreparationStalls(() -> Timing.fromMillis(3000));

        for (String id : ids) {
            var _ = city.startOffload(ORIGIN, id);
        }
        city.advanceMillis(2000);

        assertThat(ids)
                .filteredOn(id -> city.getTask(ORIGIN, id).getMove().getSourceRunning())
                .hasSize(3);
        city.runUntil(
                () -> ids.stream()
                        .allMatch(id ->
                                isReadyAtHost(id) && !city.getTask(ORIGIN, id).hasMove()),
                6000);
    }

    @Test
    void originLearnsThatEachCommandIsReadyWithinARoundTrip() {
        startLimitedCity(0, 0);
        city.getNode(HOST, 3).getProcessModel().setRunsProcesses(true);
        city.advanceMillis(3000);
        Set<Long> readyExecutionIds = new HashSet<>();
        city.interceptFrames(transmission -> {
            transmission.frame().getWorkerReport().getExecutionsList().stream()
                    .filter(status -> status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY)
                    .forEach(status -> readyExecutionIds.add(status.getExecutionId()));
            return false;
        });

        for (int index = 0; index < 4; index++) {
            String id = "command-" + index;
            int expectedCount = index + 1;
            SubmitTask submission = pinToHost(1).toBuilder()
                    .setSpec(createTask(id).setModel(id))
                    .build();
            assertPlaced(
                    sendRequest(ORIGIN, ClientRequest.newBuilder().setSubmit(submission))
                            .getAnswer(),
                    HOST);
            assertThat(isReadyAtHost(id)).isFalse();
            city.runUntil(() -> readyExecutionIds.size() == expectedCount, 20_000);
            city.runUntil(() -> isReadyAtHost(id), 20);
        }
    }

    @Test
    void burstOfCommandsIsSpreadOverTheLaunchQueuesOfASite() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 32).startCity();
        for (SimulatedNode node : city.listNodes(ORIGIN)) {
            node.getProcessModel().setRunsProcesses(true);
            node.getProcessModel().setLaunchConcurrency(2);
        }
        city.advanceMillis(3000);

        List<CompletableFuture<ClientReply>> replies = IntStream.range(0, 30)
                .mapToObj(index -> city.startSubmit(ORIGIN, createTask("command-" + index)))
                .toList();

        assertThat(replies.stream()
                        .collect(Collectors.groupingBy(
                                reply -> city.awaitAnswer(reply).getMachine(), Collectors.counting())))
                .hasSize(3)
                .allSatisfy((_, count) -> assertThat(count).isBetween(7L, 13L));
    }

    private boolean isReadyAtHost(String id) {
        return city.getTask(ORIGIN, id).getSite().equals(HOST)
                && city.getTask(ORIGIN, id).getReady();
    }

    @Test
    void nodeThatIsBehindWithItsLaunchesTakesNoNewTaskUntilItHasCaughtUp() {
        startLimitedCity(0, 0);
        placeTasks(HOST, "own", 3, HOST);

        city.getNode(HOST, 3).getProcessModel().setMaxAdmittedCount(2);
        city.advanceMillis(3000);

        assertRefusedAsPredicted(pinToHost(1));
        assertPlaced(city.submitTask(HOST, createTask("excess")), ORIGIN);

        city.getNode(HOST, 3).getProcessModel().setMaxAdmittedCount(0);
        city.advanceMillis(3000);

        assertPlaced(city.submitTask(HOST, createTask("later")), HOST);
    }

    @Test
    void taskWithMoreSlotsThanAnExecutionCanHaveIsRefused() {
        startLimitedCity(0, 2);

        assertRefusedAsPredicted(pinToHost(3));
        assertPlaced(
                sendRequest(ORIGIN, ClientRequest.newBuilder().setSubmit(pinToHost(2)))
                        .getAnswer(),
                HOST);
    }

    @Test
    void newLeaderSimulatesNoTaskWhileTheOnlyNodeWithProcessesIsDown() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 4).startCity();
        SimulatedNode leader = city.getLeader(ORIGIN);
        leader.getProcessModel().setRunsProcesses(true);
        city.advanceMillis(1000);
        leader.kill();
        city.advanceMillis(5000);

        assertThat(city.submitTask(ORIGIN, createTask("early")).getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);

        leader.getProcessModel().setRunsProcesses(false);
        leader.restart(DiskState.INTACT);
        city.advanceMillis(5000);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
    }

    @Test
    void taskRestartsOnAnotherMachineAfterTheUplinkWasLoweredBelowItsUse() {
        city = CityFixture.builder().addSite(ORIGIN, 4, 4).startCity();
        city.submitPinnedTask(ORIGIN, createTask(TASK), 3);
        city.getSimulation()
                .redeclareSite(CitySite.of(ORIGIN, null, 5, List.of(new MachineGroup(4, 4, 16_384))), () -> 0);
        city.advanceMillis(3000);

        city.getNode(ORIGIN, 3).kill();
        city.advanceMillis(6000);

        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void taskThatNoLongerFitsItsMachineRestartsElsewhere() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 2))
                .addSites(HOST)
                .startCity();
        placeTasks(ORIGIN, TASK, 2, ORIGIN);
        city.getSimulation().redeclareSite(createSiteWithOneWorker(ORIGIN, 1), () -> 0);
        city.advanceMillis(3000);

        city.getNode(ORIGIN, 3).restart(DiskState.INTACT);
        city.advanceMillis(8000);

        assertThat(createIds(TASK, 2)).flatMap(city::listRunningSites).containsExactlyInAnyOrder(ORIGIN, HOST);
    }

    @Test
    void startWaitsForAKilledProcessThatStillHasItsSlot() {
        city = CityFixture.builder().addSite(createSiteWithOneWorker(ORIGIN, 1)).startCity();
        city.getNode(ORIGIN, 3).getProcessModel().setMaxStopNanos(Timing.fromMillis(1500));
        city.submitTask(ORIGIN, createTask(TASK));

        for (int pauseCount = 0; pauseCount < 3; pauseCount++) {
            city.getNode(ORIGIN, 3).pause();
            city.advanceMillis(4000);
            city.getNode(ORIGIN, 3).resume();
            city.advanceMillis(4000);
        }

        assertRunningAt(TASK, ORIGIN);
        assertThat(city.getTask(ORIGIN, TASK).getLastFailure()).isEmpty();
    }

    @Test
    void taskThatCouldNotRestartMovesOnlyToItsAnsweredSiteIfRepliesAreLost() {
        startTasksOnWithdrawnSlots();
        var offload = city.startOffload(ORIGIN, TASK + "-0");
        city.recordFrames(CityFixture.hasMessage(SiteMessage::hasSuspend)).awaitFrame();
        var replies = city.interceptFrames(CityFixture.isFrom(HOST).and(CityFixture.isTo(ORIGIN)));

        AbstractLongStopTest.assertPreparing(city.awaitAnswer(offload), SPARE);
        replies.stopCapture();
        city.advanceMillis(8000);

        assertExecutionSites(TASK + "-0", HOST, SPARE);
        assertRunningAt(TASK + "-0", SPARE);
    }

    @Test
    void taskThatCouldNotRestartHasStartedAtItsWinnerWhenItsOffloadIsAnswered() {
        startTasksOnWithdrawnSlots();

        assertPlaced(city.offloadTask(ORIGIN, TASK + "-0"), SPARE);

        assertExecutionSites(TASK + "-0", HOST, SPARE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offloadIsNotRefusedOnceItHasStoppedATaskThatCouldNotRestart(boolean afterHandover) {
        startTasksOnWithdrawnSlots();
        var commits = city.recordFrames(CityFixture.isFrom(SPARE)
                .and(CityFixture.hasMessage(
                        message -> message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_SUSPENDED)));
        var confirms = city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasConfirm));
        var offload = city.startOffload(ORIGIN, TASK + "-0");
        (afterHandover
                        ? confirms
                        : city.recordFrames(CityFixture.hasMessage(message ->
                                message.hasSuspend() && !message.getSuspend().getRefusable())))
                .awaitFrame();
        assertThat(offload).isNotDone();

        deliverAsGone(commits.awaitFrame());
        confirms.stopCapture();

        assertThat(city.awaitAnswer(offload))
                .extracting(Answer::getOutcome, Answer::getStarted)
                .containsExactly(Outcome.OUTCOME_PLACED, false);
        city.advanceMillis(15_000);
        assertRunningAt(TASK + "-0", SPARE);
    }

    /** Makes the sender of a status say that it no longer has the reservation. */
    private void deliverAsGone(Transmission status) {
        Frame.Builder frame = status.frame().toBuilder();
        frame.getEnvelopeBuilder().getMessagesBuilderList().stream()
                .filter(SiteMessage.Builder::hasStatus)
                .forEach(message -> message.getStatusBuilder().setPhase(PlacementPhase.PLACEMENT_PHASE_GONE));
        city.getSimulation()
                .getNetwork()
                .deliverFrame(new Transmission(status.sender(), status.receiver(), frame.build()));
    }

    private void startTasksOnWithdrawnSlots() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithOneWorker(HOST, 2))
                .addSites(SPARE)
                .startCity();
        // It loads the model, so that a move there needs no preparation.
        city.submitTask(SPARE, createTask("resident"));
        createIds(TASK, 2).forEach(id -> assertPlaced(submitToHost(ORIGIN, createTask(id), HOST), HOST));
        city.getSimulation().redeclareSite(createSiteWithOneWorker(HOST, 1), () -> 0);
        city.advanceMillis(10_000);
    }

    private void startLimitedCity(int maxExecutionCount, int maxSlotsPerExecution) {
        city = CityFixture.builder()
                .addSites(ORIGIN)
                .addSite(createSiteWithOneWorker(HOST, 8))
                .startCity();
        city.getNode(HOST, 3).getProcessModel().setLimits(maxExecutionCount, maxSlotsPerExecution);
        city.advanceMillis(10_000);
    }

    private void assertRefusedAsPredicted(SubmitTask submission) {
        assertThat(List.of(
                        ClientRequest.newBuilder().setDryRun(submission),
                        ClientRequest.newBuilder().setSubmit(submission)))
                .extracting(request -> sendRequest(ORIGIN, request).getAnswer().getOutcome())
                .containsOnly(OUTCOME_REFUSED);
    }

    private static SubmitTask pinToHost(int slotCount) {
        return SubmitTask.newBuilder()
                .setSpec(createTask(TASK).setAcceleratorSlots(slotCount))
                .setHost(HOST)
                .build();
    }
}
