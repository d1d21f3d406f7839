package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.ErrorCode.ERROR_CODE_IDEMPOTENCY_KEY_REUSED;
import static io.edgebid.core.proto.ErrorCode.ERROR_CODE_INVALID_REQUEST;
import static io.edgebid.core.proto.ErrorCode.ERROR_CODE_TASK_EXISTS;
import static io.edgebid.core.proto.ErrorCode.ERROR_CODE_TASK_NOT_FOUND;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.core.proto.TaskState.TASK_STATE_CANCELLED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Idempotency keys, task ids, and how long both are remembered. */
class IdempotencyTest extends AbstractProtocolTest {
    private final ClientRequest.Builder submission = ClientRequest.newBuilder()
            .setIdempotencyKey("submission")
            .setSubmit(SubmitTask.newBuilder().setSpec(createTask(TASK)));
    private final ClientRequest.Builder offload =
            ClientRequest.newBuilder().setIdempotencyKey("offload").setOffloadTaskId(TASK);
    private final ClientRequest.Builder lookup = ClientRequest.newBuilder().setGetTaskId(TASK);

    @BeforeEach
    void startCity() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(createSiteWithOneWorker(HOST, 1))
                .startCity();
    }

    @Test
    void concurrentCopiesAtEveryNodeMoveTheTaskOnce() {
        sendRequest(ORIGIN, submission);
        List<ClientReply> replies = new ArrayList<>();

        city.listNodes(ORIGIN).forEach(node -> node.sendRequest(offload.build(), replies::add));
        city.runUntil(() -> replies.size() == 4, 2000);

        assertPlaced(replies.getFirst().getAnswer(), HOST);
        assertThat(replies).containsOnly(replies.getFirst());
        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    @Test
    void storedAnswersSurviveRestartAndFailover() {
        List<ClientReply> expectedReplies = submitAndOffload();

        restartSite(ORIGIN);
        assertThat(submitAndOffload()).isEqualTo(expectedReplies);
        city.getLeader(ORIGIN).cutPower();
        assertThat(submitAndOffload()).isEqualTo(expectedReplies);

        city.advanceMillis(1000);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void keyReusedForAnotherRequestIsRejectedWhileOpenAndAfterwards() {
        sendRequest(ORIGIN, submission);
        ClientRequest.Builder cancellation = offload.clone().setCancelTaskId(TASK);
        var openOffload = city.startRequest(ORIGIN, offload);
        city.advanceMillis(2);

        assertError(sendRequest(ORIGIN, cancellation), ERROR_CODE_IDEMPOTENCY_KEY_REUSED);
        assertThat(openOffload).isNotDone();
        assertPlaced(city.awaitAnswer(openOffload), HOST);
        assertError(sendRequest(ORIGIN, cancellation), ERROR_CODE_IDEMPOTENCY_KEY_REUSED);
        submission.getSubmitBuilder().getSpecBuilder().setMemoryMib(1025);
        assertError(sendRequest(ORIGIN, submission), ERROR_CODE_IDEMPOTENCY_KEY_REUSED);

        assertRunningAt(TASK, HOST);
    }

    @Test
    void submissionThatTheApiNowRejectsGetsOnlyItsStoredAnswer() {
        ClientRequest.Builder rejected = submission.clone().setRejection("id must not");
        assertError(sendRequest(ORIGIN, rejected.clone().setIdempotencyKey("new")), ERROR_CODE_INVALID_REQUEST);
        ClientReply original = sendRequest(ORIGIN, submission);

        assertPlaced(original.getAnswer(), ORIGIN);
        assertThat(sendRequest(ORIGIN, rejected)).isEqualTo(original);
    }

    @Test
    void duplicateTaskIdIsRejected() {
        sendRequest(ORIGIN, submission);

        assertError(city.awaitReply(city.startSubmit(ORIGIN, createTask(TASK))), ERROR_CODE_TASK_EXISTS);

        assertExecutionSites(TASK, ORIGIN);
        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void onlyTheOriginKnowsATaskId() {
        submitAndOffload();

        assertError(sendRequest(HOST, lookup), ERROR_CODE_TASK_NOT_FOUND);
        assertError(sendRequest(HOST, offload), ERROR_CODE_TASK_NOT_FOUND);
        assertError(sendRequest(HOST, ClientRequest.newBuilder().setCancelTaskId(TASK)), ERROR_CODE_TASK_NOT_FOUND);

        assertRunningAt(TASK, HOST);
    }

    @Test
    void refusalIsStoredButLeavesTheTaskIdFree() {
        assertPlaced(city.submitTask(ORIGIN, createTask("first")), ORIGIN);
        assertPlaced(city.submitTask(ORIGIN, createTask("second")), HOST);
        ClientReply refusal = sendRequest(ORIGIN, submission);
        assertRefused(refusal.getAnswer(), REFUSAL_REASON_NO_CAPACITY);

        city.cancelTask(ORIGIN, "first");

        assertThat(sendRequest(ORIGIN, submission)).isEqualTo(refusal);
        assertError(sendRequest(ORIGIN, lookup), ERROR_CODE_TASK_NOT_FOUND);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
    }

    @Test
    void answersAndEndedTasksAreRemovedAfter10MinutesAndNotBefore() {
        ClientReply original = sendRequest(ORIGIN, submission);
        city.cancelTask(ORIGIN, TASK);

        city.advanceMillis(300_000);
        city.getLeader(ORIGIN).kill();
        city.advanceMillis(300_000);
        assertThat(sendRequest(ORIGIN, submission)).isEqualTo(original);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_CANCELLED);

        // The allowance for clock drift is 15 s, and the drift itself up to 6 s.
        city.advanceMillis(22_000);
        assertError(sendRequest(ORIGIN, lookup), ERROR_CODE_TASK_NOT_FOUND);
        Answer resubmission = sendRequest(ORIGIN, submission).getAnswer();
        assertPlaced(resubmission, ORIGIN);
        assertThat(resubmission.getFencingToken())
                .isGreaterThan(original.getAnswer().getFencingToken());
    }

    private List<ClientReply> submitAndOffload() {
        return List.of(sendRequest(ORIGIN, submission), sendRequest(ORIGIN, offload));
    }
}
