package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Formats;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.EventQuery;
import io.edgebid.core.proto.FailoverTableView;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskPage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskSpecs;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections, takeovers and handbacks of a failover table. */
class SiteFailoverTest extends AbstractFailoverTest {
    @Test
    void runsAtItsOriginAndMovesLikeAnyTask() {
        Answer submitted = city.submitTask("home", createFailoverTask("camera"));
        Answer offloaded = city.offloadTask("home", "camera");
        city.advanceMillis(5000);
        Answer recalled = city.recallTask("home", "camera");
        city.advanceMillis(5000);

        assertThat(submitted.getSite()).isEqualTo("home");
        assertThat(submitted.getStarted()).isTrue();
        assertThat(offloaded.getSite()).isNotIn("home", "");
        assertThat(recalled.getSite()).isEqualTo("home");
        assertThat(city.listExecutions("camera"))
                .extracting(Execution::site)
                .containsExactly("home", offloaded.getSite(), "home");
        assertThat(city.cancelTask("home", "camera").getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
    }

    @Test
    void keepsRemoteTasksRunningAndRestartsThoseAtHomeAfterAPowerCut() {
        city.submitTask("home", createFailoverTask("remote"));
        city.offloadTask("home", "remote");
        city.submitTask("home", createFailoverTask("local"));
        city.advanceMillis(5000);
        int remoteCount = city.listExecutions("remote").size();

        cutPower("home");
        city.advanceMillis(4500);

        assertThat(askWitness("a", ClientRequest.newBuilder().setGetTaskId("remote"))
                        .getTask()
                        .getReady())
                .isTrue();
        assertThat(askWitness("a", ClientRequest.newBuilder().setGetTaskId("local"))
                        .getTask()
                        .getState())
                .isEqualTo(TaskState.TASK_STATE_PENDING);
        city.advanceMillis(6000);
        assertThat(city.listRunningSites("local")).hasSize(1).doesNotContain("home");
        assertThat(city.listExecutions("remote")).hasSize(remoteCount);
        assertThat(city.listRunningSites("remote")).hasSize(1);
    }

    @Test
    void keepsRemoteTasksRunningWhenTheSuccessorsLeaderFailsAsItBeginsToAct() {
        city.callSite(
                "home",
                ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder()
                                .setSpec(createFailoverTask("remote"))
                                .setHost("d")));
        city.advanceMillis(5000);
        FrameCapture listingRequests =
                city.interceptFrames(isFrom("a").and(hasMessage(SiteMessage::hasListingRequest)));

        cutPower("home");
        listingRequests.awaitFrame();
        city.getLeader("a").cutPower();
        listingRequests.stopCapture();
        city.advanceMillis(10_000);

        assertThat(city.listExecutions("remote")).hasSize(1);
        assertThat(city.listRunningSites("remote")).containsExactly("d");
    }

    @Test
    void keepsATaskReadyWhenTheOriginsLeaderChanges() {
        int machine = (city.getLeader("home").getId().index() + 1) % 3;
        Answer submitted = city.submitPinnedTask("home", createFailoverTask("camera"), machine);
        city.advanceMillis(3000);

        city.getLeader("home").kill();
        TaskView status = city.getTask("home", "camera");
        city.advanceMillis(10_000);

        assertThat(status.getReady()).isTrue();
        assertThat(status.getFencingToken()).isEqualTo(submitted.getFencingToken());
        assertThat(city.listExecutions("camera")).hasSize(1);
        assertThat(city.listRunningSites("camera")).containsExactly("home");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 4096, 100_000})
    void restartsATaskFromARecentState(int stateBytes) {
        StateRecorder states = new StateRecorder(city.getSimulation(), (_, _) -> stateBytes);
        city.submitTask("home", createFailoverTask("camera"));
        city.advanceMillis(25_000);
        long cutNanos = city.getSimulation().getEvents().getNowNanos();

        cutPower("home");
        city.advanceMillis(12_000);

        assertStateIsRecent(states, cutNanos);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void restartsATaskFromARecentStateIfAWitnessFailsWithTheOrigin(String witness) {
        StateRecorder states = new StateRecorder(city.getSimulation(), (_, _) -> 100_000);
        city.submitTask("home", createFailoverTask("camera"));
        city.advanceMillis(25_000);
        long cutNanos = city.getSimulation().getEvents().getNowNanos();

        cutPower(witness);
        cutPower("home");
        city.advanceMillis(13_000);

        assertThat(city.listRunningSites("camera")).hasSize(1);
        assertStateIsRecent(states, cutNanos);
    }

    @ParameterizedTest
    @EnumSource(DiskState.class)
    void returnsTheTableToAnOriginWithAnyDisks(DiskState disks) {
        city.listNodes("home").forEach(SimulatedNode::backUpDisk);
        city.submitTask("home", createFailoverTask("kept"));
        city.submitTask("home", createFailoverTask("cancelled"));
        cutPower("home");
        city.advanceMillis(15_000);
        askWitness("a", ClientRequest.newBuilder().setCancelTaskId("cancelled"));

        city.listNodes("home").forEach(node -> node.restart(disks));
        city.advanceMillis(20_000);

        assertThat(city.getTask("home", "kept").getReady()).isTrue();
        assertThat(city.getTask("home", "cancelled").getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
        assertThat(city.listExecutions("kept")).hasSize(2);
        rolledBack = disks != DiskState.INTACT;
    }

    @Test
    void stopsOnlyTheFailoverTasksOfASiteThatIsCutOff() {
        city.submitTask("home", createFailoverTask("failover"));
        city.submitTask("home", createTask("ordinary"));

        city.partitionSites("home");
        city.advanceMillis(12_000);

        assertThat(city.listRunningSites("failover")).hasSize(1).doesNotContain("home");
        assertThat(city.listRunningSites("ordinary")).containsExactly("home");
        assertThat(city.submitTask("home", createTask("later")).getStarted()).isTrue();
        assertThat(getError("home", ClientRequest.newBuilder().setGetTaskId("failover"))
                        .getCode())
                .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
    }

    @Test
    void reportsACancelOnlyOnceTheTaskAtTheCutOffOriginHasStopped() {
        city.submitTask("home", createFailoverTask("camera"));
        city.partitionSites("home");
        city.advanceMillis(4200);

        TaskView cancelling = askWitness("a", ClientRequest.newBuilder().setCancelTaskId("camera"))
                .getTask();
        city.advanceMillis(6000);

        assertThat(cancelling.getState()).isEqualTo(TaskState.TASK_STATE_CANCELLING);
        assertThat(askWitness("a", ClientRequest.newBuilder().setGetTaskId("camera"))
                        .getTask()
                        .getState())
                .isEqualTo(TaskState.TASK_STATE_CANCELLED);
        assertThat(city.listExecutions("camera")).hasSize(1);
    }

    @Test
    void startsNoTaskThatTheWitnessesHaveNotStored() {
        FrameCapture writes = city.interceptFrames(
                hasMessage(message -> message.getTableRequest().getWritesCount() > 0)
                        .and(isTo("a").negate()));

        CompletableFuture<ClientReply> reply = city.startSubmit("home", createFailoverTask("camera"));
        city.advanceMillis(500);

        assertThat(reply).isNotDone();
        assertThat(city.listExecutions("camera")).isEmpty();
        writes.deliverFrames();
        assertThat(city.awaitAnswer(reply).getStarted()).isTrue();
    }

    @Test
    void ignoresADelayedConfirmOfAnEarlierBallot() {
        int machine = (city.getLeader("home").getId().index() + 1) % 3;
        city.submitPinnedTask("home", createFailoverTask("camera"), machine);
        var _ = city.interceptFrames(hasMessage(message -> message.getTableRequest().getWritesList().stream()
                .anyMatch(write -> write.getVersion().getBallot() == 1)));
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        city.getLeader("home")
                .sendRequest(
                        ClientRequest.newBuilder().setOffloadTaskId("camera").build(), _ -> {});
        confirms.awaitFrame();
        confirms.stopCapture();

        city.getLeader("home").kill();
        city.runUntil(() -> city.listExecutions("camera").size() == 2, 1500);
        confirms.deliverFrames();
        city.advanceMillis(3000);

        assertThat(city.listExecutions("camera")).extracting(Execution::site).containsExactly("home", "home");
    }

    @Test
    void continuesNoLeaseThatAnEarlierActingOriginHasEnded() {
        city.callSite(
                "home",
                ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder()
                                .setSpec(createFailoverTask("camera"))
                                .setHost("d")));
        city.advanceMillis(3000);
        city.partitionSites("d");
        // The witnesses get the end of the lease, and not the placement that follows it.
        city.recordFrames(hasMessage(message -> message.getTableRequest().getWritesList().stream()
                                .flatMap(write -> write.getRowsList().stream())
                                .anyMatch(row -> row.getRowKey().equals("h")))
                        .and(isTo("c")))
                .awaitFrame();
        FrameCapture writes = city.interceptFrames(
                hasMessage(message -> message.getTableRequest().getWritesCount() > 0)
                        .and(isFrom("home")));
        city.runUntil(() -> city.listExecutions("camera").size() == 2, 1000);
        writes.stopCapture();

        city.healCuts();
        city.partitionSites("home");
        city.advanceMillis(15_000);

        assertThat(city.listExecutions("camera"))
                .extracting(Execution::site)
                .startsWith("d", "home")
                .hasSize(3);
        assertThat(city.listRunningSites("camera")).hasSize(1);
    }

    @Test
    void movesATaskBackOnceItsOriginHasRoom() {
        city = startCity(CityFixture.builder(), new SitePolicy(0.9, 0.7, null, null, null, 1.0, null));
        city.submitTask("home", createFailoverTask("camera"));
        cutPower("home");
        city.advanceMillis(15_000);

        city.listNodes("home").forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(25_000);

        assertThat(city.listExecutions("camera")).hasSize(3);
        assertThat(city.listRunningSites("camera")).containsExactly("home");
    }

    @Test
    void keepsAnUpdateThatATakeoverHasAnsweredThroughTheNextTakeover() {
        city.submitTask("home", createFailoverTask("camera"));
        city.partitionSites("d");
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        CompletableFuture<ClientReply> update = city.startRequest(
                "home",
                ClientRequest.newBuilder()
                        .setPutTask(SubmitTask.newBuilder()
                                .setSpec(createFailoverTask("camera").setMemoryMib(2048))
                                .setHost("b")));
        confirms.awaitFrame();
        confirms.stopCapture();
        city.getLeader("home").kill();
        assertThat(city.awaitAnswer(update).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);

        cutPower("home");
        city.advanceMillis(20_000);

        TaskView status = askWitness("a", ClientRequest.newBuilder().setGetTaskId("camera"))
                .getTask();
        assertThat(status.getSpec().getMemoryMib()).isEqualTo(2048);
        assertThat(status.getReady()).isTrue();
    }

    @Test
    void offloadsWithoutWaitingForAWitness() {
        city.submitTask("home", createFailoverTask("camera"));
        var _ = city.interceptFrames(hasMessage(SiteMessage::hasTableRequest));

        assertThat(city.offloadTask("home", "camera").getStarted()).isTrue();
    }

    @Test
    void survivesOneWitnessAndStopsWithoutTwo() {
        city.submitTask("home", createFailoverTask("camera"));

        cutPower("a");
        city.advanceMillis(10_000);
        assertThat(city.listExecutions("camera")).hasSize(1);
        assertThat(city.listRunningSites("camera")).containsExactly("home");

        city.partitionSites("b");
        city.advanceMillis(10_000);
        assertThat(city.listRunningSites("camera")).isEmpty();

        city.healCuts();
        city.advanceMillis(10_000);
        assertThat(city.listRunningSites("camera")).containsExactly("home");
    }

    @Test
    void electsNobodyWithAWitnessThatHasLostItsDisks() {
        city.partitionSites("c");
        city.submitTask("home", createFailoverTask("camera"));
        cutPower("home");
        cutPower("b");
        city.listNodes("a").forEach(node -> node.restart(DiskState.EMPTY));
        rolledBack = true;
        city.healCuts();
        city.advanceMillis(15_000);

        // Only "b" still has the submission.
        city.listNodes("b").forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(20_000);

        assertThat(city.listRunningSites("camera")).hasSize(1);
    }

    @Test
    void measuresLatencyLimitsFromTheOriginAfterATakeover() {
        List.of("a", "b", "c").forEach(witness -> city.setRoundTrip("home", witness, 40));
        city.setRoundTrip("a", "d", 40);
        city.advanceMillis(30_000);
        city.submitTask("home", createFailoverTask("camera").setLatencyLimitMs(20));

        cutPower("home");
        city.advanceMillis(20_000);

        assertThat(city.listExecutions("camera")).extracting(Execution::site).containsExactly("home", "d");
    }

    @Test
    void showsBothTablesInOneListingAndOneHistory() {
        city.submitTask("home", createFailoverTask("1"));
        city.submitTask("home", createTask("2"));
        city.submitTask("home", createFailoverTask("3"));

        TaskPage page = city.callSite(
                        "home",
                        ClientRequest.newBuilder()
                                .setListTasks(ListTasks.newBuilder().setLimit(2)))
                .getTasks();

        assertThat(page.getTasksList())
                .extracting(task -> task.getSpec().getId())
                .containsExactly("1", "2");
        assertThat(page.getTruncated()).isTrue();
        assertThat(city.callSite("home", ClientRequest.newBuilder().setGetHistoryTaskId("3"))
                        .getEvents()
                        .getEventsList())
                .extracting(Event::getKind)
                .startsWith(EventKind.EVENT_KIND_PLACED, EventKind.EVENT_KIND_STARTED);
    }

    @Test
    void hasAGapInItsEventsAfterEachTakeoverAndKeepsTheEarlierOnes() {
        city.submitTask("home", createFailoverTask("camera"));
        ClientRequest.Builder query = ClientRequest.newBuilder()
                .setListEvents(EventQuery.newBuilder()
                        .setStream(true)
                        .setAfter(EventCursor.getDefaultInstance())
                        .addKinds(EventKind.EVENT_KIND_PLACED));

        city.getLeader("home").kill();
        city.advanceMillis(5000);
        city.partitionSites("home");
        city.advanceMillis(12_000);
        assertThat(city.callSite("home", query).getEvents().getIncomplete()).isTrue();
        city.healCuts();
        city.advanceMillis(15_000);

        EventPage page = city.callSite("home", query).getEvents();
        assertThat(page.getIncomplete()).isFalse();
        assertThat(page.getEventsList())
                .extracting(Event::getKind)
                .startsWith(EventKind.EVENT_KIND_PLACED, EventKind.EVENT_KIND_GAP)
                .endsWith(EventKind.EVENT_KIND_GAP, EventKind.EVENT_KIND_GAP);
    }

    @Test
    void answersNoQuestionAboutFailoverTasksWronglyWhileAWitnessActs() {
        city.submitTask("home", createFailoverTask("camera"));
        city.submitTask("home", createTask("ordinary"));
        ClientRequest.Builder listing = ClientRequest.newBuilder().setListTasks(ListTasks.getDefaultInstance());
        assertThat(city.callSite("home", listing).getTasks().getIncomplete()).isFalse();

        city.partitionSites("home");
        city.advanceMillis(12_000);

        assertThat(city.callSite("home", listing).getTasks().getIncomplete()).isTrue();
        assertThat(getError("home", createDiff(createFailoverTask("camera"))).getCode())
                .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertThat(askWitness("a", createDiff(createFailoverTask("camera")))
                        .getDiffs()
                        .getTasks(0)
                        .getExists())
                .isTrue();
        assertThat(getError("a", createDiff(createTask("ordinary")).setOrigin("home"))
                        .getCode())
                .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertThat(city.callSite("home", createDiff(createTask("ordinary")))
                        .getDiffs()
                        .getTasks(0)
                        .getExists())
                .isTrue();
    }

    @Test
    void showsWhoActsAndCountsThePendingTasks() {
        city.submitTask("home", createFailoverTask("camera").setLatencyLimitMs(0.5));
        FailoverTableView.Builder table = FailoverTableView.newBuilder().setOrigin("home");
        assertThat(city.getSite("a").getFailoverTablesList()).containsExactly(table.build());
        assertThat(city.getSite("home").getFailoverTablesList())
                .containsExactly(table.clone()
                        .setHome(true)
                        .setActing(true)
                        .setWitnessCount(3)
                        .build());

        cutPower("c");
        cutPower("home");
        city.advanceMillis(15_000);

        assertThat(city.getSite("a").getFailoverTablesList())
                .containsExactly(table.setActing(true)
                        .setWitnessCount(2)
                        .setPendingTaskCount(1)
                        .build());
    }

    @Test
    void shedsTheTasksOfBothTables() {
        city.submitTask("home", createFailoverTask("failover"));
        city.submitTask("home", createTask("ordinary"));

        ClientReply reply = city.callSite("home", ClientRequest.newBuilder().setShedTaskCount(2));

        assertThat(reply.getShed().getResultsList()).hasSize(2).allMatch(Answer::getStarted);
    }

    @Test
    void refusesWhatItCannotHonor() {
        city.submitTask("home", createTask("ordinary"));
        city.submitTask("home", createFailoverTask("failover"));

        assertThat(getPutError("home", createFailoverTask("ordinary"))).contains("cannot change to or from failover");
        assertThat(getPutError("home", createTask("failover").setOriginLeaseRequired(true)))
                .contains("cannot change to or from failover");
        assertThat(getPutError("home", createFailoverTask("new").setForwardingMbps(1)))
                .contains("forwarding_mbps must be 0");
        assertThat(getPutError("home", createFailoverTask("new").setDisconnectTimeoutS(4)))
                .contains("disconnect_timeout_s must be absent");
        assertThat(getPutError("d", createFailoverTask("new"))).contains("needs failover_witnesses");
    }

    @Test
    void refusesThePolicyUntilEveryWitnessHasTheFormat() {
        city = startCity(CityFixture.builder().limitLedgerFormat("b", Formats.RELEASE_0_5), SitePolicy.NONE);

        assertThat(getPutError("home", createFailoverTask("camera")))
                .contains("every voter of site b has release 0.6.0");

        city.upgradeSite("b");
        city.advanceMillis(5000);
        assertThat(city.submitTask("home", createFailoverTask("camera")).getStarted())
                .isTrue();
    }

    private static ClientRequest.Builder createDiff(TaskSpec.Builder spec) {
        return ClientRequest.newBuilder().setDiffTasks(TaskSpecs.newBuilder().addTasks(spec));
    }
}
