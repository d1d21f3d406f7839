package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_UNKNOWN_MODEL;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A city whose machines each list the models that they have a command for. */
class MisspelledModelTest extends AbstractProtocolTest {
    @BeforeEach
    void startCity() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        setModels(ORIGIN, "detector");
        setModels(HOST, "detector", "tracker");
        setModels(SPARE, "detector");
        // Until every site has the others' models from their probe replies.
        city.advanceMillis(10_000);
    }

    @Test
    void dryRunAndRefusalNameAModelThatNoMachineLists() {
        for (Answer answer : List.of(predictAnswer("detectr"), submitTask("detectr"))) {
            assertRefused(answer, REFUSAL_REASON_UNKNOWN_MODEL);
            assertThat(answer.getModel()).isEqualTo("detectr");
        }
    }

    @Test
    void modelThatOnlyAnotherSiteListsIsKnown() {
        assertThat(predictAnswer("tracker").getOutcome()).isEqualTo(OUTCOME_PLACED);
        assertPlaced(submitTask("tracker"), HOST);
    }

    private void setModels(String site, String... models) {
        for (SimulatedNode node : city.listNodes(site)) {
            node.getProcessModel().setRunsProcesses(true);
            node.getProcessModel().setModels(List.of(models));
        }
    }

    private Answer predictAnswer(String model) {
        SubmitTask.Builder submission =
                SubmitTask.newBuilder().setSpec(createTask(TASK).setModel(model));
        return sendRequest(ORIGIN, ClientRequest.newBuilder().setDryRun(submission))
                .getAnswer();
    }

    private Answer submitTask(String model) {
        return city.submitTask(ORIGIN, createTask(TASK).setModel(model));
    }
}
