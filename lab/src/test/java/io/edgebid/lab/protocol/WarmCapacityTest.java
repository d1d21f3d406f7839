package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.ModelHint;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.ModelStatus;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a site keeps loaded, and which machine a task gets. The check after each test covers physical memory. */
class WarmCapacityTest extends AbstractWarmTest {
    private static final ModelHint POPULAR = createHint("popular", 6144, 100);
    private static final ModelHint RARE = createHint("rare", 8192, 2);

    @Test
    void emptySiteLoadsWhatOtherSitesRunUnlessItsCacheIsOff() {
        city = CityFixture.builder()
                .addSite(createSite(ORIGIN, 1, SitePolicy.NONE))
                .addSite(createSite(HOST, 1, SitePolicy.NONE))
                .addSite(createSite(SPARE, 1, NO_CACHE))
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(10_000);

        assertThat(listLoadedModels(HOST, FIRST_MACHINE)).containsExactly("detector");
        assertThat(city.getSite(HOST).getWarmRoomMap()).containsEntry("detector", 4);
        assertThat(listModels(SPARE, FIRST_MACHINE)).isEmpty();
    }

    @Test
    void siteWithoutACacheUnloadsAModelAfterItsLastTask() {
        startSite(1, NO_CACHE);
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(3000);
        assertThat(listLoadedModels(ORIGIN, FIRST_MACHINE)).containsExactly("detector");

        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(2000);

        assertThat(listModels(ORIGIN, FIRST_MACHINE)).isEmpty();
    }

    @Test
    void cachedModelsNeverBlockAnAdmission() {
        startSite(1, createPolicy(POPULAR, RARE));
        assertThat(listLoadedModels(ORIGIN, FIRST_MACHINE)).containsExactlyInAnyOrder("popular", "rare");

        assertPlaced(city.submitTask(ORIGIN, createTask(TASK).setMemoryMib(MACHINE_MEMORY_MIB)), ORIGIN);

        awaitReady(TASK);
        assertThat(listLoadedModels(ORIGIN, FIRST_MACHINE)).containsExactly("detector");
    }

    @Test
    void taskEvictsTheLeastValuableModelAndOnlyIfItMust() {
        startSite(1, createPolicy(POPULAR, RARE));

        city.submitTask(ORIGIN, createTask("fitting").setMemoryMib(2048));
        assertThat(listLoadedModels(ORIGIN, FIRST_MACHINE)).contains("popular", "rare");

        city.submitTask(ORIGIN, createTask("evicting").setMemoryMib(2048));
        assertThat(listLoadedModels(ORIGIN, FIRST_MACHINE)).contains("popular").doesNotContain("rare");
    }

    @Test
    void holdKeepsItsModelFromEviction() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSite(HOST, 1, createPolicy(POPULAR, RARE)))
                .startCity();
        city.advanceMillis(10_000);
        FrameCapture bids = city.interceptFrames(hasMessage(SiteMessage::hasBid));
        var submission = city.startSubmit(ORIGIN, createTaskOf(TASK, RARE));
        bids.awaitFrame();

        city.submitTask(HOST, createTask("local").setMemoryMib(4096));
        bids.stopCapture();
        bids.deliverFrames();

        assertPlaced(city.awaitAnswer(submission), HOST);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
    }

    @Test
    void spreadsModelsThatDoNotAllFitByTheirDemand() {
        startSite(
                8,
                createPolicy(
                        createHint("large", 12_288, 70),
                        createHint("medium", 12_288, 25),
                        createHint("small", 12_288, 5)));
        city.advanceMillis(10_000);

        List<String> loaded = IntStream.range(FIRST_MACHINE, FIRST_MACHINE + 8)
                .boxed()
                .flatMap(machine -> listLoadedModels(ORIGIN, machine).stream())
                .toList();
        assertThat(loaded)
                .containsExactlyInAnyOrder("large", "large", "large", "large", "large", "medium", "medium", "small");

        List<ExecutionLine> loads = recordLoads(ORIGIN);
        city.advanceMillis(60_000);
        assertThat(loads).isEmpty();
    }

    @Test
    void reloadingIsBoundedWhileShortTasksKeepEvictingAModel() {
        startSite(1, createPolicy(createHint("evicted", MACHINE_MEMORY_MIB, 1000)));
        List<ExecutionLine> loads = recordLoads(ORIGIN);

        for (String taskId : createIds(TASK, 30)) {
            city.submitTask(ORIGIN, createTask(taskId).setDurationMs(100));
            city.advanceMillis(5000);
        }

        // One more at once, and then one in 120 s.
        assertThat(loads.stream().filter(load -> requireNonNull(load.model()).equals("evicted")))
                .hasSizeBetween(1, 2);
    }

    @Test
    void drainingMachineDropsItsModels() {
        startSite(2, createPolicy(POPULAR));

        city.sendDrainRequest(
                ORIGIN, DrainRequest.newBuilder().setDraining(true).setMachine(FIRST_MACHINE));
        city.advanceMillis(2000);

        assertThat(listModels(ORIGIN, FIRST_MACHINE)).isEmpty();
        assertThat(listLoadedModels(ORIGIN, FIRST_MACHINE + 1)).containsExactly("popular");
    }

    @Test
    void lostInstructionIsRepeated() {
        city = CityFixture.builder()
                .addSite(createSite(ORIGIN, 2, SitePolicy.NONE))
                .startCity();
        FrameCapture instructions =
                city.interceptFrames(sent -> sent.frame().getWorkerCommand().getModelInstructionsCount() > 0);
        city.submitPinnedTask(ORIGIN, createTask(TASK), FIRST_MACHINE);
        instructions.awaitFrame();
        instructions.stopCapture();

        city.advanceMillis(7000);

        assertThat(listLoadedModels(ORIGIN, FIRST_MACHINE + 1)).containsExactly("detector");
    }

    @Test
    void warmMachineBeatsATighterFitAlsoUnderANewLeader() {
        startWarmAndColdMachines();
        city.getLeader(ORIGIN).kill();

        Answer answer = city.submitTask(ORIGIN, createTaskOf(TASK, CHAT));

        assertThat(answer.getMachine()).isIn(FIRST_MACHINE + 1, FIRST_MACHINE + 2);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
    }

    @Test
    void crashRecoveryPrefersAWarmMachine() {
        startWarmAndColdMachines();
        city.submitPinnedTask(ORIGIN, createTaskOf(TASK, CHAT), FIRST_MACHINE + 2);

        city.getNode(ORIGIN, FIRST_MACHINE + 2).kill();
        city.advanceMillis(5000);

        assertThat(city.getTask(ORIGIN, TASK).getMachine()).isEqualTo(FIRST_MACHINE + 1);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
    }

    @Test
    void taskGetsTheDeviceOnWhichItsServerIsLoaded() {
        List<Device> devices = List.of(new Device("gpu-0", 2), new Device("gpu-1", 2));
        city = CityFixture.builder()
                .addSite(CitySite.of(
                                ORIGIN,
                                null,
                                1000,
                                List.of(
                                        new MachineGroup(FIRST_MACHINE, 0, 0),
                                        new MachineGroup(1, 4, MACHINE_MEMORY_MIB, devices)))
                        .withPolicy(createPolicy(CHAT)))
                .startCity();
        var processes = city.getNode(ORIGIN, FIRST_MACHINE).getProcessModel();
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        processes.setRunsProcesses(true);
        city.advanceMillis(2000);
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(false));
        city.advanceMillis(2000);
        assertThat(listModels(ORIGIN, FIRST_MACHINE))
                .as("a one-task command is not cached")
                .isEmpty();

        processes.setModelServers(List.of(ModelServerLimits.newBuilder()
                .setModel(CHAT.model())
                .setMaxTasks(2)
                .build()));
        city.advanceMillis(15_000);

        assertThat(listModels(ORIGIN, FIRST_MACHINE))
                .flatMap(ModelStatus::getDeviceIdsList)
                .containsExactly("gpu-1");
        city.submitTask(ORIGIN, createTaskOf(TASK, CHAT));
        assertThat(city.getTask(ORIGIN, TASK).getDeviceIdsList()).containsExactly("gpu-1");
    }

    private void startSite(int machineCount, SitePolicy policy) {
        city = CityFixture.builder()
                .addSite(createSite(ORIGIN, machineCount, policy))
                .startCity();
        city.advanceMillis(10_000);
    }

    /** The first machine is the tightest fit for a chat, but has only just got the memory for it. */
    private void startWarmAndColdMachines() {
        startSite(3, createPolicy(CHAT));
        city.submitPinnedTask(ORIGIN, createTask("staying"), FIRST_MACHINE);
        city.submitPinnedTask(ORIGIN, createTask("leaving").setMemoryMib(8192), FIRST_MACHINE);
        city.advanceMillis(10_000);
        city.cancelTask(ORIGIN, "leaving");
    }
}
