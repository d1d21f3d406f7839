package io.edgebid.lab.protocol;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;

/** Requests and assertions for tests that change a task by PUT. */
abstract class AbstractUpdateTest extends AbstractCutoverTest {
    /** The gap of a prepared move whose last state is a blob. A load of the model takes over twice as long. */
    static final double MAX_TRANSFER_GAP_MILLIS = 500;

    Answer putTask(TaskSpec.Builder task) {
        return putTask(SubmitTask.newBuilder().setSpec(task));
    }

    Answer putTask(SubmitTask.Builder submission) {
        return city.callSite(ORIGIN, ClientRequest.newBuilder().setPutTask(submission))
                .getAnswer();
    }

    TaskView getTask() {
        return city.getTask(ORIGIN, TASK);
    }

    /** Starts an origin, a host and a spare site with two slots each, and runs the task at {@code site} until it is ready. */
    void startReadyTaskAt(String site, TaskSpec.Builder task) {
        CityFixture.Builder builder = CityFixture.builder();
        List.of(ORIGIN, HOST, SPARE).forEach(id -> builder.addSite(createSiteWithPolicy(id, 2, NO_CACHE)));
        startCity(builder);
        assertPlaced(submitToHost(ORIGIN, task, site), site);
        awaitReady(TASK);
    }

    void stallPreparations(double stallMillis) {
        List.of(ORIGIN, HOST, SPARE)
                .forEach(site -> city.listNodes(site)
                        .forEach(node ->
                                node.getProcessModel().setPreparationStalls(() -> Timing.fromMillis(stallMillis))));
    }
}
