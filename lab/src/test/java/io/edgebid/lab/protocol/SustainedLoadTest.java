package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.ErrorCode.ERROR_CODE_IDEMPOTENCY_KEY_REUSED;
import static io.edgebid.core.proto.ErrorCode.ERROR_CODE_TASK_EXISTS;
import static io.edgebid.core.proto.Outcome.OUTCOME_REFUSED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_CANCELLED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.simulation.CityFixture;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Stored answers and ended tasks block no other request, and survive a restart. */
class SustainedLoadTest extends AbstractProtocolTest {
    private static final int SHED_TASK_COUNT = 3000;
    private static final int SESSIONS_PER_SECOND = 300;
    private static final int BATCH_SIZE = 250;

    @Test
    void refusedShedsKeepTheirAnswers() {
        repeatRefusedSheds(3);
    }

    @Test
    @Tag("slow")
    void refusedShedsBlockNothing() {
        repeatRefusedSheds(60);
    }

    @Test
    void endedSessionsKeepTheirStatusAndAnswers() {
        runSessions(16);
    }

    @Test
    @Tag("slow")
    void endedSessionsBlockNothing() {
        runSessions(180);
    }

    private void repeatRefusedSheds(int shedCount) {
        CityFixture.Builder builder = CityFixture.builder().addSite(ORIGIN, 4, 1);
        createIds("full", 16).forEach(site -> builder.addSite(site, 1, 0));
        city = builder.startCity();
        for (int batch = 0; batch < SHED_TASK_COUNT / BATCH_SIZE; batch++) {
            awaitAnswers(createIds(TASK + batch, BATCH_SIZE).stream()
                            .map(id ->
                                    city.startSubmit(ORIGIN, createSmallTask(id).setLatencyLimitMs(5)))
                            .toList())
                    .forEach(answer -> assertPlaced(answer, ORIGIN));
        }
        List<ClientReply> replies = new ArrayList<>();
        for (String key : createIds("shed", shedCount)) {
            var shed = city.startRequest(ORIGIN, createShed(key, SHED_TASK_COUNT));
            var submission = city.startSubmit(ORIGIN, createSmallTask(key));
            city.advanceMillis(2000);
            assertThat(shed.resultNow().getShed().getResultsList())
                    .as("results of %s", key)
                    .hasSize(SHED_TASK_COUNT)
                    .extracting(Answer::getOutcome)
                    .containsOnly(OUTCOME_REFUSED);
            assertPlaced(city.awaitAnswer(submission), ORIGIN);
            assertThat(city.cancelTask(ORIGIN, key).getState()).isEqualTo(TASK_STATE_CANCELLED);
            if (replies.isEmpty()) {
                replies.add(shed.resultNow());
            }
        }

        restartSite(ORIGIN);

        assertThat(sendRequest(ORIGIN, createShed("shed-0", SHED_TASK_COUNT))).isEqualTo(replies.getFirst());
        assertError(sendRequest(ORIGIN, createShed("shed-0", 1)), ERROR_CODE_IDEMPOTENCY_KEY_REUSED);
        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true))
                        .getDraining())
                .isTrue();
    }

    private void runSessions(int durationSeconds) {
        city = CityFixture.builder().addSite(ORIGIN, 3, 1).startCity();
        ClientReply firstReply = sendRequest(ORIGIN, createSubmission("first"));
        city.cancelTask(ORIGIN, "first");
        for (String batch : createIds("session", durationSeconds * 10)) {
            List<String> taskIds = createIds(batch, SESSIONS_PER_SECOND / 10);
            var submissions = taskIds.stream()
                    .map(id -> city.startRequest(ORIGIN, createSubmission(id)))
                    .toList();
            city.advanceMillis(50);
            awaitAnswers(submissions).forEach(answer -> assertPlaced(answer, ORIGIN));
            var cancels = taskIds.stream()
                    .map(id ->
                            city.startRequest(ORIGIN, ClientRequest.newBuilder().setCancelTaskId(id)))
                    .toList();
            city.advanceMillis(50);
            assertThat(cancels).map(city::awaitReply).allMatch(ClientReply::hasTask);
        }

        restartSite(ORIGIN);

        assertThat(sendRequest(ORIGIN, createSubmission("first"))).isEqualTo(firstReply);
        assertError(sendRequest(ORIGIN, createSubmission("first").clearIdempotencyKey()), ERROR_CODE_TASK_EXISTS);
        assertThat(city.getTask(ORIGIN, "first").getState()).isEqualTo(TASK_STATE_CANCELLED);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK).setPriority(9)), ORIGIN);
    }

    private static ClientRequest.Builder createShed(String idempotencyKey, int taskCount) {
        return ClientRequest.newBuilder().setIdempotencyKey(idempotencyKey).setShedTaskCount(taskCount);
    }

    private static ClientRequest.Builder createSubmission(String taskId) {
        return ClientRequest.newBuilder()
                .setIdempotencyKey("submit-" + taskId)
                .setSubmit(
                        SubmitTask.newBuilder().setSpec(createSmallTask(taskId).setParameters("p".repeat(1024))));
    }

    private static TaskSpec.Builder createSmallTask(String taskId) {
        return createTask(taskId).setAcceleratorSlots(0).setMemoryMib(1).setUplinkMbps(0);
    }
}
