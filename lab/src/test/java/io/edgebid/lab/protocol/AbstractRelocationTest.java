package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;

/** A task on the first of a site's workers, and assertions on the gaps between its executions. */
abstract class AbstractRelocationTest extends AbstractCheckpointTest {
    /** Three frames at 30 a second. */
    static final long MAX_GAP_US = 100_000;

    /** Returns a task whose model loads for 8.3 s. */
    static TaskSpec.Builder createSlowChat() {
        return createTask(TASK).setKind(TaskKind.TASK_KIND_CHAT).setMemoryMib(8192);
    }

    /** Returns a site whose voters have no slots, and whose workers begin at {@link #WORKER} and cache no model. */
    static CitySite createSiteWithWorkers(String id, int workerCount) {
        return CitySite.of(id, null, 1000, surroundWithVoters(new MachineGroup(workerCount, 1, 16_384)))
                .withPolicy(SitePolicy.NONE.withCacheFraction(0));
    }

    /** Returns once the task is ready. Its state is {@link #stateSize} bytes. */
    void startReadyTask(CityFixture.Builder builder, TaskSpec.Builder task) {
        startCity(builder);
        city.submitPinnedTask(ORIGIN, task, WORKER);
        awaitReady(TASK);
    }

    void assertNoOutage(String taskId) {
        List<Execution> executions = city.listExecutions(taskId);
        for (int index = 1; index < executions.size(); index++) {
            assertThat(executions.get(index).readyUs()
                            - executions.get(index - 1).stopUs())
                    .as("gap before execution %d of %s", index, taskId)
                    .isBetween(0L, MAX_GAP_US);
        }
        assertNoStateLost(taskId);
    }

    void assertMachines(Integer... expectedMachines) {
        assertThat(city.listExecutions(TASK)).extracting(Execution::machine).containsExactly(expectedMachines);
    }

    int countPreparations(int machine) {
        return city.getNode(ORIGIN, machine).getProcessModel().getPreparationCount();
    }
}
