package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_LATENCY;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_MEMORY;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_NO_REPLY;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_SHEDDING;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_UPLINK;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_SITE_WITHIN_LIMIT;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_TASK_BUSY;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_TASK_ENDED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal names its cause and leaves the task as it was. */
class RefusalTest extends AbstractProtocolTest {
    @Test
    void refusalGivesTheReasonOfEachCandidate() {
        city = CityFixture.builder()
                .addSites(ORIGIN, "far", "silent", "shedding")
                .addSite("no-slots", 3, 0)
                .addSite(CitySite.of("no-memory", null, 1000, List.of(new MachineGroup(3, 4, 1023))))
                .addSite(CitySite.of("no-uplink", null, 9, List.of(new MachineGroup(3, 4, 16_384))))
                .addLink(ORIGIN, "far", 110)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        placeTasks("shedding", "local", 8, "shedding");
        city.partitionSites("silent");
        city.advanceMillis(5000);
        sendRequest("shedding", ClientRequest.newBuilder().setShedTaskCount(4));

        Answer answer = city.offloadTask(ORIGIN, TASK);

        assertRefused(answer, REFUSAL_REASON_SITE_UNREACHABLE);
        assertThat(answer.getCandidatesList())
                .extracting(CandidateView::getSite, CandidateView::getReason)
                .containsExactlyInAnyOrder(
                        tuple("no-slots", DECLINE_REASON_ACCELERATOR_SLOTS),
                        tuple("no-memory", DECLINE_REASON_MEMORY),
                        tuple("no-uplink", DECLINE_REASON_UPLINK),
                        tuple("far", DECLINE_REASON_LATENCY),
                        tuple("silent", DECLINE_REASON_NO_REPLY),
                        tuple("shedding", DECLINE_REASON_SHEDDING));
        assertNeverInterrupted();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 90})
    void restartedOriginMeasuresACandidateInTimeForItsFirstRequest(int rttMillis) {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSites(HOST)
                .addLink(ORIGIN, HOST, rttMillis)
                .startCity();
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.listNodes(ORIGIN).forEach(node -> node.restart(DiskState.INTACT));
        city.runUntil(
                () -> city.listNodes(ORIGIN).stream()
                        .anyMatch(node -> node.getStatus().leader()),
                5000);

        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
    }

    @Test
    void unmeasuredCandidateIsReportedAsUnreachableWhenOthersAreFull() {
        city = CityFixture.builder()
                .addSites(ORIGIN, "silent")
                .addSite("no-slots", 3, 0)
                .startCity();
        city.partitionSites("silent");
        city.listNodes(ORIGIN).forEach(SimulatedNode::kill);
        city.listNodes(ORIGIN).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(8000);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);

        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_SITE_UNREACHABLE);
        assertNeverInterrupted();
    }

    @Test
    void refusalForNoCapacityDoesNotBlameTheSilenceOfASiteThatReportedItselfFull() {
        CityFixture.Builder builder = CityFixture.builder().addSites(ORIGIN);
        for (int index = 0; index < 16; index++) {
            builder.addSite("full-" + index, 3, 0);
        }
        city = builder.startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.partitionSites("full-0");

        List<Answer> answers = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            answers.add(city.offloadTask(ORIGIN, TASK));
            city.advanceMillis(100);
        }

        assertThat(answers)
                .filteredOn(Answer::getReason, REFUSAL_REASON_NO_CAPACITY)
                .flatExtracting(Answer::getCandidatesList)
                .extracting(CandidateView::getReason)
                .containsOnly(DECLINE_REASON_ACCELERATOR_SLOTS);
        assertRefused(answers.getLast(), REFUSAL_REASON_SITE_UNREACHABLE);
    }

    @Test
    void originThatIsCutOffIsNotOverloaded() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST, SPARE).startCity();
        city.partitionSites(ORIGIN);

        List<CompletableFuture<ClientReply>> remoteReplies = new ArrayList<>();
        List<CompletableFuture<ClientReply>> localReplies = new ArrayList<>();
        for (int index = 0; index < 80; index++) {
            remoteReplies.addAll(startSubmissions(ORIGIN, "remote-" + index, 5));
            localReplies.add(city.startSubmit(
                    ORIGIN, createTask("local-" + index).setAcceleratorSlots(0).setMemoryMib(1)));
            city.advanceMillis(40);
        }

        assertThat(awaitAnswers(remoteReplies))
                .extracting(Answer::getReason)
                .containsOnly(REFUSAL_REASON_DEADLINE_EXCEEDED, REFUSAL_REASON_SITE_UNREACHABLE);
        awaitAnswers(localReplies).forEach(answer -> assertPlaced(answer, ORIGIN));
    }

    @Test
    void limitBelowEveryRoundTripIsRefused() {
        startCityWithTask(createTask(TASK).setLatencyLimitMs(9));

        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_NO_SITE_WITHIN_LIMIT);
        assertNeverInterrupted();
    }

    @Test
    void unansweredAnnouncementIsRefusedAtTheDeadline() {
        startCityWithTask(createTask(TASK));
        city.cutLink(ORIGIN, HOST);

        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_DEADLINE_EXCEEDED);
        assertNeverInterrupted();
    }

    @Test
    void secondOffloadOfMovingTaskIsRefused() {
        startCityWithTask(createTask(TASK));
        var firstOffload = city.startOffload(ORIGIN, TASK);
        city.advanceMillis(2);

        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_TASK_BUSY);
        assertPlaced(city.awaitAnswer(firstOffload), HOST);
    }

    @Test
    void secondSubmissionOfAnUndecidedTaskIsRefused() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
        var firstSubmission = city.startSubmit(ORIGIN, createTask(TASK));
        city.advanceMillis(2);

        assertRefused(city.submitTask(ORIGIN, createTask(TASK)), REFUSAL_REASON_TASK_BUSY);
        assertPlaced(city.awaitAnswer(firstSubmission), HOST);
        assertExecutionSites(TASK, HOST);
    }

    @Test
    void offloadIsRefusedIfTaskEndsDuringOrBeforeIt() {
        startCityWithTask(createTask(TASK));
        var offload = city.startOffload(ORIGIN, TASK);
        city.advanceMillis(2);

        city.cancelTask(ORIGIN, TASK);

        assertRefused(city.awaitAnswer(offload), REFUSAL_REASON_TASK_ENDED);
        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_TASK_ENDED);
        city.advanceMillis(20);
        assertCommittedTaskCount(HOST, 0);
        assertExecutionSites(TASK, ORIGIN);
    }

    private void startCityWithTask(TaskSpec.Builder task) {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        assertPlaced(city.submitTask(ORIGIN, task), ORIGIN);
    }

    private void assertNeverInterrupted() {
        assertRunningAt(TASK, ORIGIN);
        assertExecutionSites(TASK, ORIGIN);
    }
}
