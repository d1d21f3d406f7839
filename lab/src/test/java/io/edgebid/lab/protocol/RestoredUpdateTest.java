package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.StateRecorder;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A restored task and its updates are safe from the executions that the restore has forgotten. */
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
    void lateCompletionOfAForgottenTaskDoesNotEndTheRestoredTaskWithItsId() throws IOException {
        startCity(WITNESS);
        replaceTaskAfterBackup(createTask(TASK).setDurationMs(8000));
        city.advanceMillis(7000);

        restoreOriginWhileHostIsCutOff();

        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_RUNNING);
    }

    @Test
    void savedCompletionOfAForgottenTaskDoesNotEndTheRestoredTaskWithItsId() throws IOException {
        startCity(WITNESS);
        Answer answer = replaceTaskAfterBackup(createTask(TASK).setDurationMs(8000));
        city.advanceMillis(7500);
        city.isolateNode(city.getNode(HOST, answer.getMachine()));

        restoreOriginWhileHostIsCutOff();

        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_RUNNING);
    }

    @Test
    void lateStateOfAForgottenTaskIsNoLossOfTheRestoredTaskWithItsId() throws IOException {
        startCity(WITNESS);
        new StateRecorder(city.getSimulation(), (_, _) -> 100);
        replaceTaskAfterBackup(createTask(TASK));
        city.advanceMillis(30_000);

        restoreOriginWhileHostIsCutOff();

        assertThat(city.callSite(ORIGIN, ClientRequest.newBuilder().setGetHistoryTaskId(TASK))
                        .getEvents()
                        .getEventsList())
                .map(Event::getKind)
                .contains(EventKind.EVENT_KIND_STARTED)
                .doesNotContain(EventKind.EVENT_KIND_CHECKPOINT_DROPPED);
    }

    @Test
    void lateCompletionAfterAForgottenMoveEndsTheRestoredTask() throws IOException {
        startCity(WITNESS);
        city.submitTask(ORIGIN, createTask(TASK).setDurationMs(60_000));
        backUpSite(ORIGIN);
        assertThat(city.offloadTask(ORIGIN, TASK).getSite()).isEqualTo(HOST);
        city.advanceMillis(59_000);

        restoreOriginWhileHostIsCutOff();

        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_COMPLETED);
        assertThat(city.listExecutions(TASK).getLast().stopReason()).hasToString("CANCELLED");
    }

    /** Backs up a task at the origin, cancels it, and submits {@code laterTask} to the host. */
    private Answer replaceTaskAfterBackup(TaskSpec.Builder laterTask) {
        city.submitTask(ORIGIN, createTask(TASK));
        backUpSite(ORIGIN);
        city.cancelTask(ORIGIN, TASK);
        return city.awaitAnswer(city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setPutTask(SubmitTask.newBuilder().setSpec(laterTask).setHost(HOST))));
    }

    private void restoreOriginWhileHostIsCutOff() throws IOException {
        city.partitionSites(HOST);
        stopSite(ORIGIN);
        restoreSite(ORIGIN);
        city.advanceMillis(20_000);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        city.healCuts();
        city.advanceMillis(10_000);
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
