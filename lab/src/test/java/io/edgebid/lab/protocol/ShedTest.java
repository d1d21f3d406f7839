package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which tasks a shed moves. */
class ShedTest extends AbstractProtocolTest {
    @BeforeEach
    void startCity() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 12))
                .addSite(HOST, 3, 8)
                .startCity();
    }

    @Test
    void shedMovesLowestPriorityThenLoosestLimit() {
        city.submitTask(ORIGIN, createTask("high").setPriority(9).setLatencyLimitMs(500));
        city.submitTask(ORIGIN, createTask("tight").setLatencyLimitMs(50));
        city.submitTask(ORIGIN, createTask("low").setPriority(1).setLatencyLimitMs(20));
        city.submitTask(ORIGIN, createTask("loose").setLatencyLimitMs(200));

        assertThat(awaitMovedTaskIds(startShed("shed", 2))).containsExactly("low", "loose");

        assertExecutionSites("high", ORIGIN);
        assertExecutionSites("tight", ORIGIN);
    }

    @Test
    void concurrentShedsChooseDistinctTasksUntilNoneIsLeft() {
        placeTasks(ORIGIN, TASK, 12, ORIGIN);

        var sheds = createIds("shed", 3).stream().map(key -> startShed(key, 5)).toList();

        List<List<String>> movedTaskIds =
                sheds.stream().map(this::awaitMovedTaskIds).toList();
        assertThat(movedTaskIds).map(List::size).containsExactlyInAnyOrder(5, 5, 2);
        assertThat(movedTaskIds.stream().flatMap(List::stream))
                .containsExactlyInAnyOrderElementsOf(createIds(TASK, 12));
        assertCommittedTaskCount(ORIGIN, 0);
    }

    @Test
    void shedRepeatedAcrossFailoverMovesNoFurtherTask() {
        placeTasks(ORIGIN, TASK, 12, ORIGIN);
        var shed = startShed("shed", 4);
        city.recordFrames(hasMessage(SiteMessage::hasConfirm)).awaitFrame();

        city.getLeader(ORIGIN).cutPower();

        assertThat(awaitMovedTaskIds(shed)).hasSize(4).isEqualTo(awaitMovedTaskIds(startShed("shed", 4)));
        assertCommittedTaskCount(ORIGIN, 8);
    }

    private CompletableFuture<ClientReply> startShed(String idempotencyKey, int taskCount) {
        return city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder().setIdempotencyKey(idempotencyKey).setShedTaskCount(taskCount));
    }

    private List<String> awaitMovedTaskIds(CompletableFuture<ClientReply> shed) {
        List<Answer> answers = city.awaitReply(shed).getShed().getResultsList();
        answers.forEach(answer -> assertPlaced(answer, HOST));
        return answers.stream().map(Answer::getTaskId).toList();
    }
}
