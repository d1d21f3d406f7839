package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.Outcome.OUTCOME_REFUSED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_RUNNING;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.ResourceView;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.Transmission;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** Assertions on a simulated city, and the promise check that ends every test. */
abstract class AbstractProtocolTest {
    static final String ORIGIN = "origin";
    static final String HOST = "host";
    static final String SPARE = "spare";
    static final String TASK = "camera";

    CityFixture city;

    /**
     * The checker gets no fault history, so no fault excuses an overdue hold, a leak or a rerun. Only a site that ends
     * without a leader, and so cannot release anything, is held to the safety rules alone.
     */
    @AfterEach
    void checkPromises() {
        city.healCuts();
        city.advanceMillis(3100);
        city.assertSafety();
        assertThat(Checker.findViolations(city.getSimulation().createRecord(List.of())))
                .filteredOn(violation ->
                        city.getSimulation().findLeader(violation.site()).isPresent())
                .isEmpty();
    }

    /** Returns a site whose three voters have no slots, so that its tasks run on machine 3 and survive a failover. */
    static CitySite createSiteWithOneWorker(String id, int slotCount) {
        return CitySite.of(id, null, 1000, List.of(new MachineGroup(3, 0, 0), new MachineGroup(1, slotCount, 16_384)));
    }

    /** Returns six voters without slots and, from index 3, {@code workers}. They do not vote, since they share a rack with machine 0. */
    static List<MachineGroup> surroundWithVoters(MachineGroup workers) {
        MachineGroup voters = new MachineGroup(3, 0, 0);
        return List.of(
                voters.copyAs(1, "workers", null),
                voters.copyAs(2, null, null),
                workers.copyAs(workers.count(), "workers", null),
                voters);
    }

    /** As {@link #createSiteWithOneWorker} with a policy, in a district that is named after the site. */
    static CitySite createSiteWithPolicy(String id, int slotCount, SitePolicy policy) {
        return CitySite.of(id, id, 1000, createSiteWithOneWorker(id, slotCount).machines())
                .withPolicy(policy);
    }

    static List<String> createIds(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + "-" + index).toList();
    }

    static void assertPlaced(Answer answer, String expectedSite) {
        assertThat(answer)
                .as("%s", answer)
                .extracting(Answer::getOutcome, Answer::getSite, Answer::getStarted)
                .containsExactly(OUTCOME_PLACED, expectedSite, true);
    }

    /** Asserts that the task of an offload or a recall is placed, and waits out any preparation until it has started. */
    void awaitMove(Answer answer, String expectedSite) {
        assertThat(answer)
                .as("%s", answer)
                .extracting(Answer::getOutcome, Answer::getSite, placed -> placed.getStarted() || placed.getPreparing())
                .containsExactly(OUTCOME_PLACED, expectedSite, true);
        double deadlineMillis = city.getTimeMillis() + 10_000;
        while (city.getTask(ORIGIN, answer.getTaskId()).hasDelayedMove() && city.getTimeMillis() < deadlineMillis) {
            city.advanceMillis(20);
        }
        assertThat(city.getTask(ORIGIN, answer.getTaskId()))
                .extracting(TaskView::getSite, TaskView::hasDelayedMove)
                .containsExactly(expectedSite, false);
    }

    /** Starts an offload whose source stops after {@code maxPreparationMillis} at the latest. */
    CompletableFuture<ClientReply> startOffload(String taskId, double maxPreparationMillis) {
        return city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setOffloadTaskId(taskId)
                        .setMaxPreparationNanos(Timing.fromMillis(maxPreparationMillis)));
    }

    static void assertRefused(Answer answer, RefusalReason expectedReason) {
        assertThat(answer)
                .as("%s", answer)
                .extracting(Answer::getOutcome, Answer::getReason)
                .containsExactly(OUTCOME_REFUSED, expectedReason);
    }

    static void assertError(ClientReply reply, ErrorCode expectedCode) {
        assertThat(reply.hasError()).as("error in %s", reply).isTrue();
        assertThat(reply.getError().getCode()).isEqualTo(expectedCode);
    }

    ClientReply sendRequest(String site, ClientRequest.Builder request) {
        return city.awaitReply(city.startRequest(site, request));
    }

    Answer submitToHost(String origin, TaskSpec.Builder task, String host) {
        return sendRequest(
                        origin,
                        ClientRequest.newBuilder()
                                .setSubmit(SubmitTask.newBuilder().setSpec(task).setHost(host)))
                .getAnswer();
    }

    Answer predictAnswer(String origin, TaskSpec.Builder task) {
        return sendRequest(
                        origin,
                        ClientRequest.newBuilder()
                                .setDryRun(SubmitTask.newBuilder().setSpec(task)))
                .getAnswer();
    }

    void assertNoQuarantine(String site) {
        assertThat(city.getSite(site))
                .extracting(SiteView::getQuarantinedMachineCount, SiteView::getQuarantinedSlotCount)
                .containsOnly(0);
    }

    /** Submits the tasks {@code prefix-0}, {@code prefix-1} and so on at the same moment. */
    List<CompletableFuture<ClientReply>> startSubmissions(String origin, String prefix, int taskCount) {
        return createIds(prefix, taskCount).stream()
                .map(id -> city.startSubmit(origin, createTask(id)))
                .toList();
    }

    List<Answer> awaitAnswers(List<CompletableFuture<ClientReply>> replies) {
        return replies.stream().map(city::awaitAnswer).toList();
    }

    void placeTasks(String origin, String prefix, int taskCount, String expectedSite) {
        awaitAnswers(startSubmissions(origin, prefix, taskCount)).forEach(answer -> assertPlaced(answer, expectedSite));
    }

    /** Asserts that the workers and the API of {@link #ORIGIN} agree on where the task runs. */
    void assertRunningAt(String taskId, String expectedSite) {
        assertThat(city.listRunningSites(taskId))
                .as("sites that run %s", taskId)
                .containsExactly(expectedSite);
        assertThat(city.getTask(ORIGIN, taskId))
                .extracting(TaskView::getState, TaskView::getSite)
                .containsExactly(TASK_STATE_RUNNING, expectedSite);
    }

    /** Asserts the site of every execution that the task has had, in order. */
    void assertExecutionSites(String taskId, String... expectedSites) {
        assertThat(city.listExecutions(taskId)).extracting(Execution::site).containsExactly(expectedSites);
    }

    /** Asserts that the site holds nothing, and commits all three resources of this many default tasks. */
    void assertCommittedTaskCount(String site, long expectedCount) {
        TaskSpec.Builder task = createTask(TASK);
        SiteView view = city.getSite(site);
        assertThat(view.getHeld()).as("held at %s", site).isEqualTo(ResourceView.getDefaultInstance());
        assertThat(view.getCommitted())
                .as("committed at %s", site)
                .isEqualTo(ResourceView.newBuilder()
                        .setAcceleratorSlots(expectedCount * task.getAcceleratorSlots())
                        .setMemoryMib(expectedCount * task.getMemoryMib())
                        .setUplinkMbps(expectedCount * task.getUplinkMbps())
                        .build());
    }

    /** Cuts the power of the whole site, restarts it and waits until every worker has a lease again. */
    void restartSite(String site) {
        List<SimulatedNode> nodes = city.listNodes(site);
        nodes.forEach(SimulatedNode::cutPower);
        nodes.forEach(node -> node.restart(DiskState.INTACT));
        city.runUntil(() -> nodes.stream().allMatch(node -> node.getStatus().ready()), 30_000);
    }

    /** Replaces each envelope of the site that has a load report by a copy with a changed one. */
    void changeReports(String site, UnaryOperator<LoadReport> change) {
        city.interceptFrames(isFrom(site).and(sent -> {
            if (!sent.frame().getEnvelope().hasReport()) {
                return false;
            }
            Frame.Builder frame = sent.frame().toBuilder();
            frame.getEnvelopeBuilder()
                    .setReport(change.apply(frame.getEnvelope().getReport()));
            Transmission copy = new Transmission(sent.sender(), sent.receiver(), frame.build());
            city.getSimulation()
                    .getEvents()
                    .schedule(5_000_000, () -> city.getSimulation().getNetwork().deliverFrame(copy));
            return true;
        }));
    }

    List<EventKind> listEventKinds(String taskId) {
        return sendRequest(ORIGIN, ClientRequest.newBuilder().setGetHistoryTaskId(taskId))
                .getEvents()
                .getEventsList()
                .stream()
                .map(Event::getKind)
                .toList();
    }

    void awaitReady(String taskId) {
        for (int attemptCount = 0;
                attemptCount < 100 && !city.getTask(ORIGIN, taskId).getReady();
                attemptCount++) {
            city.advanceMillis(200);
        }
        assertThat(city.getTask(ORIGIN, taskId).getReady())
                .as("%s is ready", taskId)
                .isTrue();
    }
}
