package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.simulation.CityFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An update after a restore is safe from the executions that the restore has forgotten. */
class RestoredUpdateTest extends AbstractRepairTest {
    @Test
    void lateCompletionOfAForgottenEpochDoesNotEndTheNewVersion() throws IOException {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 1)
                .addSite(HOST, 3, 2)
                .addSite(WITNESS, 3, 0)
                .startCity();
        // Only the host fits this version.
        TaskSpec.Builder oldVersion = createTask(TASK).setAcceleratorSlots(2).setDurationMs(8000);
        putTask(oldVersion);
        backUpSite(ORIGIN);
        putTask(oldVersion.setParameters("2"));
        city.advanceMillis(7000);
        city.partitionSites(HOST);
        stopSite(ORIGIN);
        assertThat(city.listExecutions(TASK).getLast().stopReason()).hasToString("COMPLETED");
        restoreSite(ORIGIN);
        city.advanceMillis(20_000);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_PENDING);
        putTask(createTask(TASK));

        city.healCuts();
        city.advanceMillis(10_000);

        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_RUNNING);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a completion does not say which of the tasks with its id has completed",
            withExceptions = AssertionError.class)
    void lateCompletionOfAForgottenTaskDoesNotEndTheRestoredTaskWithItsId() throws IOException {
        startCity(WITNESS);
        city.submitTask(ORIGIN, createTask(TASK));
        backUpSite(ORIGIN);
        city.cancelTask(ORIGIN, TASK);
        city.awaitAnswer(city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder()
                                .setSpec(createTask(TASK).setDurationMs(8000))
                                .setHost(HOST))));
        city.advanceMillis(7000);
        city.partitionSites(HOST);
        stopSite(ORIGIN);
        restoreSite(ORIGIN);
        city.advanceMillis(20_000);

        city.healCuts();
        city.advanceMillis(10_000);

        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_RUNNING);
    }

    private void putTask(TaskSpec.Builder task) {
        Answer answer = city.callSite(
                        ORIGIN,
                        ClientRequest.newBuilder()
                                .setPutTask(SubmitTask.newBuilder().setSpec(task)))
                .getAnswer();
        assertThat(answer.getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
    }
}
