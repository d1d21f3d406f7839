package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskVersion;
import io.edgebid.core.proto.TaskView;
import io.edgebid.core.proto.VersionCondition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request with a condition changes only the version of the task that its client has seen. */
class TaskVersionTest extends AbstractUpdateTest {
    private TaskVersion firstVersion;

    @BeforeEach
    void startTask() {
        startReadyTaskAt(ORIGIN, createTask(TASK));
        firstVersion = getTask().getVersion();
    }

    @Test
    void everyOperationWithAnOutdatedVersionChangesNothing() {
        Answer updated = callWithVersion(createPut(9), firstVersion).getAnswer();
        city.advanceMillis(10_000);
        TaskView expected = getTask();

        assertThat(expected.getSpec().getPriority()).isEqualTo(9);
        assertThat(expected.getVersion()).isEqualTo(updated.getVersion()).isNotEqualTo(firstVersion);
        for (ClientRequest.Builder request : listOperations()) {
            assertMismatch(callWithVersion(request, firstVersion));
        }
        city.advanceMillis(10_000);
        assertThat(getTask()).isEqualTo(expected);
    }

    @Test
    void noOperationReachesALaterTaskWithTheSameId() {
        city.cancelTask(ORIGIN, TASK);
        assertPlaced(putTask(createTask(TASK)), ORIGIN);

        for (ClientRequest.Builder request : listOperations()) {
            assertMismatch(callWithVersion(request, firstVersion));
        }
        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_RUNNING);
    }

    @Test
    void latePutDoesNotSubmitACancelledTaskAgain() {
        city.cancelTask(ORIGIN, TASK);

        assertMismatch(callWithVersion(createPut(9), firstVersion));
        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
    }

    @Test
    void repeatedRequestGetsItsAnswerAlthoughThatChangedTheVersion() {
        ClientRequest.Builder put = createPut(9).setIdempotencyKey("key");
        ClientReply reply = callWithVersion(put, firstVersion);

        assertThat(reply.getAnswer().getVersion().getNumber()).isEqualTo(firstVersion.getNumber() + 1);
        assertThat(callWithVersion(put, firstVersion)).isEqualTo(reply);
    }

    @Test
    void moveRefusalAndUnchangedPutKeepTheVersion() {
        assertThat(putTask(createTask(TASK)).getVersion()).isEqualTo(firstVersion);
        assertThat(putTask(createTask(TASK).setAcceleratorSlots(99)).hasVersion())
                .isFalse();
        assertThat(city.offloadTask(ORIGIN, TASK).getVersion()).isEqualTo(firstVersion);
        city.advanceMillis(10_000);

        assertThat(getTask().getSite()).isNotEqualTo(ORIGIN);
        assertThat(callWithVersion(ClientRequest.newBuilder().setCancelTaskId(TASK), firstVersion)
                        .getTask()
                        .getState())
                .isEqualTo(TaskState.TASK_STATE_CANCELLED);
    }

    private List<ClientRequest.Builder> listOperations() {
        return List.of(
                createPut(1),
                ClientRequest.newBuilder().setRevertTaskId(TASK),
                ClientRequest.newBuilder().setOffloadTaskId(TASK),
                ClientRequest.newBuilder().setRecallTaskId(TASK),
                ClientRequest.newBuilder().setCancelTaskId(TASK),
                ClientRequest.newBuilder().setGetTaskId(TASK));
    }

    private ClientRequest.Builder createPut(int priority) {
        return ClientRequest.newBuilder()
                .setPutTask(SubmitTask.newBuilder().setSpec(createTask(TASK).setPriority(priority)));
    }

    private ClientReply callWithVersion(ClientRequest.Builder request, TaskVersion version) {
        return sendRequest(
                ORIGIN,
                request.clone().setCondition(VersionCondition.newBuilder().addVersions(version)));
    }

    private static void assertMismatch(ClientReply reply) {
        assertThat(reply.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_VERSION_MISMATCH);
    }
}
