package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.DeviceView;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.Shortage;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskView;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Site {@code a} has three machines without capacity, which are its voters, and then the machines under test. */
class DeviceAdmissionTest {
    private static final int MACHINE = 3;
    private static final int MEMORY_MIB = 16_384;

    private CityFixture city;

    @AfterEach
    void checkSafety() {
        city.assertSafety();
    }

    @Test
    void fillsOneDeviceBeforeTheNext() {
        startCity(4, 4);

        assertThat(place("one", 1)).containsExactly("gpu-0");
        assertThat(place("two", 2)).containsExactly("gpu-0");
        assertThat(place("three", 2)).containsExactly("gpu-1");
        assertThat(place("four", 1)).containsExactly("gpu-0");
        assertThat(place("none", 0)).isEmpty();
        assertThat(listFreeSlots()).containsExactly(0L, 2L);
    }

    @Test
    void refusesSlotsThatAreSpreadOverDevicesAndSaysHowManyOneTaskCanGet() {
        startCity(4, 4);
        place("one", 3);
        place("two", 3);

        Answer answer = submit("pair", 2);

        assertThat(answer.getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);
        assertThat(answer.getCandidates(0).getShortage())
                .isEqualTo(Shortage.newBuilder()
                        .setResource(DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS)
                        .setRequired(2)
                        .setAvailable(1)
                        .build());
    }

    @Test
    void largeTaskHasWholeDevicesForItself() {
        startCity(4, 4, 2, 4);
        place("small", 3);

        assertThat(place("large", 5)).containsExactly("gpu-1", "gpu-2");
        assertThat(listFreeSlots()).containsExactly(1L, 0L, 0L, 4L);
        assertThat(submit("second", 5).getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);
        city.cancelTask("a", "large");
        assertThat(listFreeSlots()).containsExactly(1L, 4L, 2L, 4L);
    }

    @Test
    void newLeaderKnowsTheDevicesAndServersInUse() {
        startCity(4, 4);
        setServer(4096, 1);
        place("one", 3);

        city.getLeader("a").kill();
        city.advanceMillis(2000);

        assertThat(place("two", 1)).containsExactly("gpu-1");
        assertThat(getMachine().getFreeMemoryMib()).isEqualTo(MEMORY_MIB - 2 * (4096 + 1024));
    }

    @Test
    void holdTakesItsDeviceAndIsNamedAsTheReason() {
        city = CityFixture.builder()
                .addSite(createSite(1, createDevices(4, 4)))
                .addSite("b", 3, 0)
                .startCity();
        place("one", 3);
        city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasBid));
        var _ = city.startSubmit("b", createTask("held").setAcceleratorSlots(3));
        city.advanceMillis(100);

        assertThat(listFreeSlots()).containsExactly(1L, 1L);
        assertThat(submit("pair", 2).getCandidates(0).getReason()).isEqualTo(DeclineReason.DECLINE_REASON_HELD);
    }

    @Test
    void otherSiteAsksOnlyForWhatOneTaskCanGet() {
        CityFixture.Builder builder = CityFixture.builder()
                .addSite(createSite(1, createDevices(4, 4)))
                .addSite("b", 3, 0);
        city = builder.startCity();
        place("one", 3);
        place("two", 3);
        city.advanceMillis(3000);

        Answer refusal = city.submitTask("b", createTask("pair").setAcceleratorSlots(2));

        assertThat(refusal.getCandidatesList())
                .filteredOn(candidate -> candidate.getSite().equals("a"))
                .singleElement()
                .satisfies(candidate ->
                        assertThat(candidate.getShortage().getAvailable()).isEqualTo(1));
        assertThat(city.submitTask("b", createTask("single")).getSite()).isEqualTo("a");
        assertThat(city.getTask("b", "single").getDeviceIdsList()).containsExactly("gpu-0");
    }

    @Test
    void drainedAndRecoveredTasksGetDevicesOfTheirNewMachine() {
        city = CityFixture.builder().addSite(createSite(3, createDevices(2, 2))).startCity();
        city.submitPinnedTask("a", createTask("moved").setAcceleratorSlots(2), MACHINE);
        city.submitPinnedTask("a", createTask("resident"), MACHINE + 1);
        city.sendDrainRequest("a", DrainRequest.newBuilder().setDraining(true).setMachine(MACHINE + 2));

        city.sendDrainRequest("a", DrainRequest.newBuilder().setDraining(true).setMachine(MACHINE));
        city.runUntil(() -> city.listExecutions("moved").size() == 2, 20_000);
        city.sendDrainRequest("a", DrainRequest.newBuilder().setDraining(false).setMachine(MACHINE + 2));
        city.advanceMillis(500);
        assertThat(city.getTask("a", "moved").getDeviceIdsList()).containsExactly("gpu-1");

        city.getNode("a", MACHINE + 1).kill();
        city.advanceMillis(5000);
        assertThat(List.of(city.getTask("a", "moved"), city.getTask("a", "resident")))
                .allMatch(task -> task.getMachine() == MACHINE + 2)
                .flatMap(TaskView::getDeviceIdsList)
                .containsExactlyInAnyOrder("gpu-0", "gpu-1");
    }

    @Test
    void makesRoomOnOneDevice() {
        city = CityFixture.builder()
                .addSite(createSite(1, createDevices(2, 2)))
                .addSites("b")
                .startCity();
        // The most attractive two to move are on different devices.
        for (int priority : List.of(1, 4, 2, 3)) {
            city.submitTask("a", createTask("priority-" + priority).setPriority(priority));
        }
        city.advanceMillis(40_000);

        var _ = city.submitTask("a", createTask("urgent").setAcceleratorSlots(2).setLatencyLimitMs(1));
        city.advanceMillis(3000);

        assertThat(city.getTask("a", "urgent").getDeviceIdsList()).hasSize(1);
        assertThat(IntStream.rangeClosed(1, 4)
                        .mapToObj(priority ->
                                city.getTask("a", "priority-" + priority).getSite()))
                .containsExactlyInAnyOrder("a", "a", "b", "b");
    }

    @Test
    void claimKeepsFreedSlotsUntilOneDeviceHasEnough() {
        city = CityFixture.builder()
                .addSite(createSite(2, createDevices(2, 2, 2)))
                .startCity();
        IntStream.range(0, 6).forEach(index -> city.submitPinnedTask("a", createTask("small-" + index), MACHINE));
        city.submitPinnedTask("a", createTask("pair").setAcceleratorSlots(2).setPriority(9), MACHINE + 1);
        city.getNode("a", MACHINE + 1).kill();
        city.advanceMillis(6000);

        List.of("small-0", "small-2", "small-4").forEach(id -> city.cancelTask("a", id));
        assertThat(submit("late", 1).getCandidates(0).getReason()).isEqualTo(DeclineReason.DECLINE_REASON_CLAIMED);

        city.cancelTask("a", "small-3");
        city.advanceMillis(1000);
        assertThat(city.getTask("a", "pair").getDeviceIdsList()).containsExactly("gpu-1");
        city.advanceMillis(3000);
        assertThat(place("late", 1)).containsExactly("gpu-0");
    }

    @Test
    void failingDeviceIsAvoidedAndThenQuarantinedAsAWhole() {
        startCity(4, 8);
        city.getNode("a", MACHINE)
                .getProcessModel()
                .setFaults((_, slots) -> slots.getFirst() < 4 ? new Fault(0, Timing.fromMillis(10)) : Fault.NONE);

        for (String id : List.of("one", "two")) {
            assertThat(submit(id, 1).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
            city.advanceMillis(20_000);
            assertThat(city.getTask("a", id).getDeviceIdsList()).containsExactly("gpu-1");
        }

        assertThat(getMachine().getDevicesList())
                .map(DeviceView::getQuarantined)
                .containsExactly(true, false);
        assertThat(getMachine().getQuarantinedSlotsList()).containsExactly(0, 1, 2, 3);
        assertThat(place("three", 1)).containsExactly("gpu-1");
    }

    @Test
    void changedListLeavesTasksRunningOnTheirDevices() {
        startCity(2, 2);
        place("one", 2);
        place("two", 1);

        redeclare(List.of(new Device("added", 2), new Device("gpu-1", 2), new Device("gpu-0", 2)));

        assertThat(listFreeSlots()).containsExactly(2L, 1L, 0L);
        assertThat(place("three", 2)).containsExactly("added");
        assertThat(place("four", 1)).containsExactly("gpu-1");
        city.advanceMillis(1000);
        assertThat(List.of("one", "two", "three", "four"))
                .allMatch(id -> city.listExecutions(id).size() == 1
                        && city.getTask("a", id).getLastFailure().isEmpty());
    }

    @Test
    void preparationEndsWhenItsTaskGetsOtherDevices() {
        city = CityFixture.builder()
                .addSite(createSite(1, createDevices(2, 1)).withPolicy(SitePolicy.NONE.withCacheFraction(0)))
                .addSite("b", 3, 2)
                .startCity();
        city.submitTask("b", createTask("moved").setAcceleratorSlots(2).setMemoryMib(12_288));
        city.advanceMillis(4000);
        assertThat(city.offloadTask("b", "moved").getPreparing()).isTrue();
        CityFixture.FrameCapture confirms = city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasConfirm));
        confirms.awaitFrame();
        // Either command would itself end the preparation.
        CityFixture.FrameCapture commands = city.interceptFrames(sent -> {
            WorkerCommand command = sent.frame().getWorkerCommand();
            return command.getPreparationsCount() > 0
                    || command.getStartsList().stream()
                            .anyMatch(start -> start.getSpec().getId().equals("moved"));
        });
        redeclare(createDevices(1, 2));
        confirms.deliverFrames();
        city.advanceMillis(50);
        assertThat(commands.listFrames()).isNotEmpty();

        assertThat(place("other", 1)).containsExactly("gpu-0");

        city.advanceMillis(1000);
        assertThat(city.listExecutions("other")).singleElement().matches(execution -> execution.stopReason() == null);
    }

    @Test
    void taskFromBeforeTheListCountsAgainstEveryDeviceUntilItRestarts() {
        city = CityFixture.builder().addSite(createSite(1, null)).startCity();
        place("early", 1);

        redeclare(createDevices(2, 2));
        assertThat(listFreeSlots()).containsExactly(1L, 1L);
        assertThat(submit("pair", 2).getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);

        city.getNode("a", MACHINE)
                .getProcessModel()
                .setSourceOutage(_ -> city.listExecutions("early").size() == 1);
        city.advanceMillis(3000);
        assertThat(city.getTask("a", "early").getDeviceIdsList()).hasSize(1);
        assertThat(place("pair", 2)).hasSize(1);
    }

    @Test
    void commitsWeightsOnceForEachServerWithTasks() {
        startCity(4, 4);
        setServer(4096, 2);

        assertThat(place("one", 1)).containsExactly("gpu-0");
        assertThat(place("two", 1)).containsExactly("gpu-0");
        assertThat(getCommittedMemoryMib()).isEqualTo(4096 + 2 * 1024);
        assertThat(place("three", 1)).containsExactly("gpu-1");
        assertThat(getCommittedMemoryMib()).isEqualTo(2 * 4096 + 3 * 1024);

        city.cancelTask("a", "one");
        assertThat(getCommittedMemoryMib()).isEqualTo(2 * 4096 + 2 * 1024);
        city.cancelTask("a", "two");
        assertThat(getCommittedMemoryMib()).isEqualTo(4096 + 1024);
    }

    /** The worker's first reports have no servers here, which a leader of release 0.3.0 would ignore. */
    @Test
    void commitsTheWeightsOfTasksThatWereAdmittedWithoutThem() {
        startCity(4, 4);
        place("one", 1);
        place("two", 1);

        setServer(4096, 2);
        city.advanceMillis(3000);

        assertThat(getCommittedMemoryMib()).isEqualTo(4096 + 2 * 1024);
    }

    @Test
    void firstTaskOfAServerNeedsTwoPorts() {
        startCity(4);
        setServer(0, 4);
        city.getNode("a", MACHINE).getProcessModel().setLimits(1, 0);
        city.advanceMillis(1000);

        assertThat(submit("served", 1).getCandidatesList())
                .map(CandidateView::getReason)
                .containsExactly(DeclineReason.DECLINE_REASON_TASK_LIMIT);
        assertThat(city.submitTask("a", createTask("other").setModel("other")).getOutcome())
                .isEqualTo(Outcome.OUTCOME_PLACED);
    }

    @Test
    void drainOfALoweredMachineCommitsNoWeightsBeyondTheSitesTotal() {
        city = CityFixture.builder().addSite(createSite(2, null)).startCity();
        city.listNodes("a")
                .forEach(node -> node.getProcessModel()
                        .setModelServers(List.of(ModelServerLimits.newBuilder()
                                .setModel("detector")
                                .setWeightsMib(12_000)
                                .setMaxTasks(4)
                                .build())));
        city.advanceMillis(1000);
        List.of("one", "two", "three").forEach(id -> city.submitPinnedTask("a", createTask(id), MACHINE));
        List<MachineGroup> lowered = List.of(
                new MachineGroup(MACHINE, 0, 0), new MachineGroup(1, 4, 4000), new MachineGroup(1, 2, MEMORY_MIB));
        city.getSimulation().redeclareSite(CitySite.of("a", null, 1000, lowered), () -> 0);
        city.advanceMillis(1000);

        city.sendDrainRequest("a", DrainRequest.newBuilder().setMachine(MACHINE).setDraining(true));
        city.advanceMillis(30_000);

        assertThat(getCommittedMemoryMib()).isBetween(12_000L + 3 * 1024, 4000L + MEMORY_MIB);
    }

    @Test
    void prefersTheDeviceOfItsServerToATighterFit() {
        startCity(4, 4);
        setServer(4096, 4);
        city.submitTask("a", createTask("other").setModel("other").setAcceleratorSlots(3));
        assertThat(place("one", 2)).containsExactly("gpu-1");

        assertThat(place("two", 1)).containsExactly("gpu-1");
    }

    @Test
    void refusesWeightsThatDoNotFitButTakesATaskThatSharesThem() {
        startCity(2, 2);
        setServer(MEMORY_MIB - 3 * 1024, 8);
        place("one", 1);

        assertThat(submit("pair", 2).getCandidates(0).getReason()).isEqualTo(DeclineReason.DECLINE_REASON_MEMORY);
        assertThat(place("two", 1)).containsExactly("gpu-0");
    }

    @Test
    void machineWithoutAListHasOneServerForEachModel() {
        city = CityFixture.builder().addSite(createSite(1, null)).startCity();
        setServer(0, 2);
        place("one", 1);
        place("two", 1);

        assertThat(submit("three", 1).getCandidates(0).getReason()).isEqualTo(DeclineReason.DECLINE_REASON_TASK_LIMIT);
        assertThat(city.submitTask("a", createTask("other").setModel("other")).getOutcome())
                .isEqualTo(Outcome.OUTCOME_PLACED);
    }

    @Test
    void taskRestartsInAFullServerOnAFullMachine() {
        startCity(1);
        setServer(MEMORY_MIB - 1024, 1);
        place("one", 1);

        city.getNode("a", MACHINE)
                .getProcessModel()
                .setSourceOutage(_ -> city.listExecutions("one").size() == 1);
        city.advanceMillis(3000);

        assertThat(city.listExecutions("one")).hasSize(2);
        assertThat(city.getTask("a", "one").getFencingToken()).isEqualTo(10_002);
    }

    private void startCity(int... slotCounts) {
        city = CityFixture.builder()
                .addSite(createSite(1, createDevices(slotCounts)))
                .startCity();
    }

    private static List<Device> createDevices(int... slotCounts) {
        return IntStream.range(0, slotCounts.length)
                .mapToObj(index -> new Device("gpu-" + index, slotCounts[index]))
                .toList();
    }

    private static CitySite createSite(int machineCount, @Nullable List<Device> devices) {
        MachineGroup machines =
                new MachineGroup(machineCount, devices == null ? 4 : Device.sumSlots(devices), MEMORY_MIB, devices);
        return CitySite.of("a", null, 1000, List.of(new MachineGroup(MACHINE, 0, 0), machines));
    }

    private void redeclare(List<Device> devices) {
        city.getSimulation().redeclareSite(createSite(1, devices), () -> 0);
        city.advanceMillis(1000);
    }

    private void setServer(int weightsMib, int maxTasks) {
        city.getNode("a", MACHINE)
                .getProcessModel()
                .setModelServers(List.of(ModelServerLimits.newBuilder()
                        .setModel("detector")
                        .setWeightsMib(weightsMib)
                        .setMaxTasks(maxTasks)
                        .build()));
        city.advanceMillis(1000);
    }

    private Answer submit(String id, int slotCount) {
        return city.submitTask("a", createTask(id).setAcceleratorSlots(slotCount));
    }

    /** Returns the task's devices. */
    private List<String> place(String id, int slotCount) {
        assertThat(submit(id, slotCount).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        return city.getTask("a", id).getDeviceIdsList();
    }

    private MachineView getMachine() {
        return city.awaitReply(city.startRequest("a", ClientRequest.newBuilder().setListMachines(true)))
                .getMachines()
                .getMachines(MACHINE);
    }

    private List<Long> listFreeSlots() {
        return getMachine().getDevicesList().stream()
                .map(DeviceView::getFreeSlotCount)
                .toList();
    }

    private long getCommittedMemoryMib() {
        return city.getSite("a").getCommitted().getMemoryMib();
    }
}
