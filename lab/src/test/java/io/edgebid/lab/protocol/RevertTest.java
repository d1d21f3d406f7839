package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Formats;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.PromoteTasks;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskDiff;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskSpecs;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The origin keeps the version that a revertible PUT replaces, until a client promotes the new one. */
class RevertTest extends AbstractProtocolTest {
    @BeforeEach
    void startTask() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 4).startCity();
        putVersion("first", false);
        waitForVersion("first");
    }

    @Test
    void revertRestoresTheParametersAlsoAfterARepeatedPut() {
        putVersion("second", true);
        waitForVersion("second");
        putVersion("second", true);
        assertThat(diffVersion("second").getRevertible()).isTrue();

        assertThat(revertTask().getAnswer().getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);

        waitForVersion("first");
        assertThat(diffVersion("first").getRevertible()).isFalse();
    }

    @Test
    void versionThatHasNotStartedIsNeverTheTargetOfARevert() {
        putVersion("second", true);
        putVersion("third", true);
        waitForVersion("third");

        assertThat(revertTask().getAnswer().getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);

        waitForVersion("first");
    }

    @Test
    void promotionAndAPlainPutEachDropTheReplacedVersion() {
        putVersion("second", true);
        waitForVersion("second");
        ClientRequest.Builder promotion = ClientRequest.newBuilder()
                .setPromoteTasks(PromoteTasks.newBuilder().addTaskIds(TASK).addTaskIds("absent"));
        assertThat(city.callSite(ORIGIN, promotion).getPromotedCount()).isEqualTo(1);
        assertThat(revertTask().getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_REQUEST);

        putVersion("third", true);
        waitForVersion("third");
        putVersion("fourth", false);
        assertThat(revertTask().getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_REQUEST);
    }

    @Test
    void olderLedgerFormatRejectsARevertiblePut() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 4)
                .limitLedgerFormat(ORIGIN, Formats.RELEASE_0_5)
                .startCity();
        SubmitTask.Builder put =
                SubmitTask.newBuilder().setSpec(createVersion("first")).setRevertible(true);

        assertThat(city.awaitReply(city.startRequest(
                                ORIGIN, ClientRequest.newBuilder().setPutTask(put)))
                        .getError()
                        .getDetail())
                .contains("release 0.6.0");
    }

    private void waitForVersion(String version) {
        city.runUntil(
                () -> {
                    TaskView task = city.getTask(ORIGIN, TASK);
                    return task.getReady() && task.getSpec().getModel().equals(version);
                },
                60_000);
        assertThat(diffVersion(version).getFieldsList()).isEmpty();
    }

    private void putVersion(String version, boolean revertible) {
        SubmitTask.Builder put =
                SubmitTask.newBuilder().setSpec(createVersion(version)).setRevertible(revertible);
        assertThat(city.callSite(ORIGIN, ClientRequest.newBuilder().setPutTask(put))
                        .getAnswer()
                        .getOutcome())
                .isEqualTo(Outcome.OUTCOME_PLACED);
    }

    private ClientReply revertTask() {
        return city.awaitReply(
                city.startRequest(ORIGIN, ClientRequest.newBuilder().setRevertTaskId(TASK)));
    }

    private TaskDiff diffVersion(String version) {
        TaskSpecs.Builder specs = TaskSpecs.newBuilder().addTasks(createVersion(version));
        return city.callSite(ORIGIN, ClientRequest.newBuilder().setDiffTasks(specs))
                .getDiffs()
                .getTasks(0);
    }

    private static TaskSpec.Builder createVersion(String version) {
        return createTask(TASK).setModel(version).setParameters("password of " + version);
    }
}
