package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shedding beside the site's other moves, none of which may cost a healthy task its service. */
class SheddingInterferenceTest extends AbstractProtocolTest {
    private static final SitePolicy WATERMARK =
            new SitePolicy(0.9, null, null, null, null, 2.0, null).withCacheFraction(0);
    private static final List<String> TASK_IDS = createIds(TASK, 8);
    private static final long MAX_GAP_US = 500_000;

    @Test
    void bothVersionsOfAnUpdatedTaskCountOnce() {
        startCity();
        stallPreparations(ORIGIN, HOST);

        TASK_IDS.forEach(this::updateTask);
        city.advanceMillis(40_000);

        assertNoInterruption();
        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(8);
    }

    @Test
    void overloadShedsOtherTasksInsteadOfForcingAnUpdate() {
        startCity();
        stallPreparations(HOST);
        // It would be shed first, and its new version fits only the other site.
        TaskSpec.Builder updated = createTask("updated").setPriority(0);
        city.submitTask(ORIGIN, updated);
        city.advanceMillis(3000);
        assertThat(city.callSite(ORIGIN, createPut(updated.setAcceleratorSlots(4)))
                        .getAnswer()
                        .getSite())
                .isEqualTo(HOST);

        placeTasks(ORIGIN, "peak", 2, ORIGIN);
        city.advanceMillis(15_000);

        assertExecutionSites("updated", ORIGIN);
        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(9);
        city.advanceMillis(20_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lackOfAMachineShedsWithoutInterruption(boolean shutdown) {
        startCity();
        stallPreparations(HOST);

        if (shutdown) {
            city.getNode(ORIGIN, 0).shutDown();
        } else {
            city.sendDrainRequest(
                    ORIGIN, DrainRequest.newBuilder().setMachine(0).setDraining(true));
        }
        city.advanceMillis(45_000);

        assertNoInterruption();
        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(6);
    }

    @Test
    void burstDuringADrainStillFreesCapacityWithinTenSeconds() {
        startCity();
        stallPreparations(HOST);
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setMachine(0).setDraining(true));
        city.advanceMillis(5000);

        city.submitTask(
                ORIGIN,
                createTask("peak").setAcceleratorSlots(0).setMemoryMib(0).setUplinkMbps(850));
        city.advanceMillis(10_000);

        assertThat(city.getSite(ORIGIN).getCommitted().getUplinkMbps()).isLessThan(900);
    }

    @Test
    void sheddingKeepsTheForwardingUplinkUnderTheHighWatermark() {
        startCity(createTask(TASK).setForwardingMbps(300));

        createIds("late", 4)
                .forEach(id -> city.submitTask(ORIGIN, createTask(id).setLatencyLimitMs(5)));
        city.advanceMillis(15_000);

        assertThat(city.getSite(HOST).getCommitted().getAcceleratorSlots()).isEqualTo(2);
    }

    @Test
    void tasksReturnToAnOriginThatOnlyTheirForwardingOverloads() {
        startCity(createTask(TASK).setForwardingMbps(300));

        TASK_IDS.subList(0, 3).forEach(id -> city.offloadTask(ORIGIN, id));
        city.advanceMillis(30_000);

        TASK_IDS.subList(0, 3).forEach(id -> assertExecutionSites(id, ORIGIN, HOST, ORIGIN));
        assertCommittedTaskCount(ORIGIN, 8);
    }

    private void startCity() {
        startCity(createTask(TASK));
    }

    /** Fills 8 of the origin's 12 slots. */
    private void startCity(TaskSpec.Builder template) {
        List<MachineGroup> machines = List.of(new MachineGroup(3, 4, 16_384));
        city = CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, machines).withPolicy(WATERMARK))
                .addSite(CitySite.of(HOST, null, 1000, machines).withPolicy(WATERMARK))
                .startCity();
        for (int index = 0; index < TASK_IDS.size(); index++) {
            city.submitPinnedTask(ORIGIN, template.clone().setId(TASK_IDS.get(index)), index % 3);
        }
        city.advanceMillis(5000);
    }

    private void stallPreparations(String... sites) {
        for (String site : sites) {
            city.listNodes(site)
                    .forEach(node -> node.getProcessModel().setPreparationStalls(() -> Timing.fromMillis(25_000)));
        }
    }

    private void updateTask(String id) {
        assertThat(city.callSite(ORIGIN, createPut(createTask(id).setModel("next")))
                        .getAnswer()
                        .getOutcome())
                .isEqualTo(Outcome.OUTCOME_PLACED);
    }

    private static ClientRequest.Builder createPut(TaskSpec.Builder task) {
        return ClientRequest.newBuilder().setPutTask(SubmitTask.newBuilder().setSpec(task));
    }

    private void assertNoInterruption() {
        for (String id : TASK_IDS) {
            assertThat(sendRequest(ORIGIN, ClientRequest.newBuilder().setGetHistoryTaskId(id))
                            .getEvents()
                            .getEventsList())
                    .as("events of %s", id)
                    .noneMatch(event -> EventTable.parseDetails(event).getForced());
            List<Execution> executions = city.listExecutions(id);
            for (int index = 1; index < executions.size(); index++) {
                assertThat(executions.get(index).readyUs()
                                - executions.get(index - 1).stopUs())
                        .as("gap of %s", id)
                        .isLessThan(MAX_GAP_US);
            }
        }
    }
}
