package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlockedTaskView;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain stops a few tasks at a time, and is done when they work again. */
class DrainReadinessTest extends AbstractProtocolTest {
    private static final int TASK_COUNT = 8;
    private static final List<String> TASK_IDS = createIds(TASK, TASK_COUNT);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainKeepsMostTasksReadyAndEndsWhenAllAre(boolean wholeSite) {
        startCity(Fault.NONE);
        DrainRequest.Builder request = wholeSite
                ? DrainRequest.newBuilder()
                : DrainRequest.newBuilder().setMachine(3);

        city.sendDrainRequest(ORIGIN, request.clone().setDraining(true));
        int pollCount = 0;
        for (; !isDone(request); pollCount++) {
            assertThat(pollCount).isLessThan(400);
            assertThat(countReadyTasks()).isGreaterThanOrEqualTo(TASK_COUNT - 2);
            if (pollCount == 10) {
                city.getLeader(ORIGIN).restart(DiskState.INTACT);
            }
            city.advanceMillis(100);
        }

        assertThat(pollCount).isGreaterThan(10);
        assertThat(countReadyTasks()).isEqualTo(TASK_COUNT);
        TASK_IDS.forEach(id -> assertExecutionSites(id, ORIGIN, wholeSite ? HOST : ORIGIN));
    }

    @Test
    void tasksThatNeverReportReadinessDelayADrainByOneTimeoutPerWave() {
        startCity(new Fault(0, Fault.NEVER));
        double startMillis = city.getTimeMillis();

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(30_000);
        assertTaskCounts(6, 2, 0);
        city.advanceMillis(35_000);
        assertTaskCounts(6, 2, 0);

        // A wave takes 600 s on a clock that may be 1% off. The last one leaves every task blocked, which ends the
        // command.
        for (int wave = 1; wave <= TASK_COUNT / 2; wave++) {
            city.advanceMillis(startMillis + wave * 594_000 - city.getTimeMillis());
            assertTaskCounts(TASK_COUNT - 2 * wave, 2 * wave, 2 * wave - 2);
            city.advanceMillis(startMillis + wave * 607_000 - city.getTimeMillis());
            int movedCount = Math.min(2 * wave + 2, TASK_COUNT);
            assertTaskCounts(TASK_COUNT - movedCount, movedCount, 2 * wave);
        }
    }

    @Test
    void drainWaitsForTasksThatLeaveAfterAFailure() {
        startCity(Fault.NONE);
        DrainRequest.Builder request = DrainRequest.newBuilder().setMachine(3);
        city.getNode(ORIGIN, 4).getProcessModel().setPreparationStalls(() -> Timing.fromMillis(3000));
        city.getNode(ORIGIN, 4).getProcessModel().setFaults((assignment, _) -> new Fault(0, Fault.NEVER));
        city.sendDrainRequest(ORIGIN, request.clone().setDraining(true));
        city.advanceMillis(200);

        city.getNode(ORIGIN, 3).getProcessModel().setSourceOutage(_ -> true);
        city.runUntil(
                () -> TASK_IDS.stream().allMatch(id -> city.getTask(ORIGIN, id).getMachine() == 4), 20_000);
        city.advanceMillis(5000);

        assertThat(countReadyTasks()).isZero();
        assertThat(city.sendDrainRequest(ORIGIN, request).getLoadingTaskCount()).isEqualTo(TASK_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainWaitsForTasksThatWereInTheirRestartBackoff(boolean wholeSite) {
        startCity(Fault.NONE);
        DrainRequest.Builder request = wholeSite
                ? DrainRequest.newBuilder()
                : DrainRequest.newBuilder().setMachine(3);
        injectFault(ORIGIN, new Fault(0, Fault.NEVER));
        injectFault(HOST, new Fault(0, Fault.NEVER));
        city.getNode(ORIGIN, 3).getProcessModel().setSourceOutage(_ -> true);
        city.runUntil(
                () -> TASK_IDS.stream().allMatch(id -> city.listRunningSites(id).isEmpty()), 20_000);
        city.getNode(ORIGIN, 3).getProcessModel().setSourceOutage(_ -> false);

        city.sendDrainRequest(ORIGIN, request.clone().setDraining(true));
        city.advanceMillis(5000);

        assertThat(countReadyTasks()).isZero();
        assertThat(city.sendDrainRequest(ORIGIN, request).getLoadingTaskCount()).isEqualTo(TASK_COUNT);
        city.advanceMillis(35_000);
    }

    @Test
    void drainOfTasksThatWereStillLoadingEndsAsSoonAsTheyAreReady() {
        startCity(new Fault(0, Fault.NEVER));
        injectFault(HOST, Fault.NONE);

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(35_000);

        assertThat(isDone(DrainRequest.newBuilder())).isTrue();
        assertThat(countReadyTasks()).isEqualTo(TASK_COUNT);
    }

    @Test
    void taskThatWasReadyIsAwaitedAcrossAFailoverUntilItEnds() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(5000);
        injectFault(ORIGIN, new Fault(0, Fault.NEVER));

        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(2000);
        restartSite(HOST);
        city.advanceMillis(70_000);

        assertThat(city.sendDrainRequest(HOST, DrainRequest.newBuilder()).getLoadingTaskCount())
                .isEqualTo(1);
        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(1000);
        assertThat(city.sendDrainRequest(HOST, DrainRequest.newBuilder()).getLoadingTaskCount())
                .isZero();
    }

    @Test
    void taskThatIsPendingAfterItLeftIsListedAndHoldsNoOtherBack() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 3))
                .addSite(createSiteWithOneWorker(HOST, 2).withPolicy(SitePolicy.NONE.withCacheFraction(0)))
                .addSite(SPARE, 3, 1)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(2).setPriority(9));
        city.submitTask(ORIGIN, createTask("small"));
        city.advanceMillis(5000);

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(500);
        city.getNode(HOST, 3).kill();
        city.advanceMillis(10_000);

        assertRunningAt("small", SPARE);
        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder()).getBlockedTasksList())
                .extracting(BlockedTaskView::getTaskId)
                .containsExactly(TASK);
    }

    @Test
    @Tag("slow")
    void siteOfThreeThousandTasksThatLoadForAMinuteDrainsInTenWaves() {
        List<MachineGroup> machines = List.of(new MachineGroup(25, 128, 8_000_000));
        city = CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 40_000, machines))
                .addSite(CitySite.of(HOST, null, 40_000, machines))
                .startCity();
        for (int batch = 0; batch < 30; batch++) {
            awaitAnswers(createIds(TASK + batch, 100).stream()
                    .map(id -> city.startSubmit(
                            ORIGIN,
                            createTask(id)
                                    .setModel(id)
                                    .setKind(TaskKind.TASK_KIND_CHAT)
                                    .setMemoryMib(59_000)))
                    .toList());
        }
        city.advanceMillis(65_000);

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(30_000);
        // A task that is being prepared has a slot at both sites.
        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()
                        + city.getSite(HOST).getCommitted().getAcceleratorSlots())
                .isEqualTo(3000 + 300);

        // Each wave also prefills its transcripts, for up to 3.3 s, and then a new turn.
        city.advanceMillis(640_000);
        assertThat(isDone(DrainRequest.newBuilder())).isTrue();
    }

    /** Each task has its own model, so that each must load after its move. */
    private void startCity(Fault fault) {
        city = CityFixture.builder()
                .addSite(CitySite.of(
                        ORIGIN,
                        null,
                        1000,
                        List.of(new MachineGroup(3, 0, 0), new MachineGroup(2, TASK_COUNT, 16_384))))
                .addSites(HOST)
                .startCity();
        injectFault(ORIGIN, fault);
        injectFault(HOST, fault);
        TASK_IDS.forEach(id -> city.submitPinnedTask(ORIGIN, createTask(id).setModel(id), 3));
        city.advanceMillis(5000);
    }

    private void injectFault(String site, Fault fault) {
        city.listNodes(site).forEach(node -> node.getProcessModel().setFaults((_, _) -> fault));
    }

    private void assertTaskCounts(int remainingCount, int loadingCount, int blockedCount) {
        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder()))
                .as("at %s ms", city.getTimeMillis())
                .extracting(
                        DrainView::getRemainingTaskCount,
                        DrainView::getLoadingTaskCount,
                        DrainView::getBlockedTaskCount)
                .containsExactly(remainingCount, loadingCount, blockedCount);
    }

    private boolean isDone(DrainRequest.Builder request) {
        DrainView view = city.sendDrainRequest(ORIGIN, request);
        return view.getRemainingTaskCount() + view.getLoadingTaskCount() == 0;
    }

    private long countReadyTasks() {
        return sendRequest(ORIGIN, ClientRequest.newBuilder().setListTasks(ListTasks.getDefaultInstance()))
                .getTasks()
                .getTasksList()
                .stream()
                .filter(TaskView::getReady)
                .count();
    }
}
