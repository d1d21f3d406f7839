package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.core.model.Device;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.DeviceTypeCost;
import io.edgebid.core.proto.DeviceView;
import io.edgebid.core.proto.ModelDeviceNeeds;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Shortage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.ProcessModel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site {@code a} has three voters without capacity, and then one machine with the devices under test. */
class DeviceNeedsTest {
    private static final int MACHINE = 3;

    private CityFixture city;

    @AfterEach
    void checkSafety() {
        city.assertSafety();
    }

    @Test
    void fillsNoDeviceBeyondItsMemoryAndNamesTheShortage() {
        startCity(new Device("0", 32, null, 24_576), new Device("1", 32, null, 24_576));
        for (int index = 0; index < 24; index++) {
            assertThat(placeTask(createCamera("camera-" + index, 2000))).containsExactly(index < 12 ? "0" : "1");
        }
        city.getLeader("a").kill();
        city.advanceMillis(2000);

        assertThat(city.submitTask("a", createCamera("late", 2000))
                        .getCandidates(0)
                        .getShortage())
                .isEqualTo(Shortage.newBuilder()
                        .setResource(DeclineReason.DECLINE_REASON_DEVICE_MEMORY)
                        .setRequired(2000)
                        .setAvailable(576)
                        .build());
        city.cancelTask("a", "camera-0");
        assertThat(placeTask(createCamera("late", 2000))).containsExactly("0");
    }

    @Test
    void taskTakesTheSlotsOfItsDevicesTypeAndGivesThemBack() {
        startCity(new Device("0", 4, "T4", null), new Device("1", 2, "a100", null), new Device("2", 8, "l4", null));
        for (String id : List.of("one", "two", "three")) {
            placeTask(createCamera(id, 0).addDeviceTypes(createCost("a100", 1)).addDeviceTypes(createCost("t4", 3)));
        }

        assertThat(listDevices()).extracting(DeviceView::getFreeSlotCount).containsExactly(1L, 0L, 8L);
        assertThat(city.getSite("a").getCommitted().getAcceleratorSlots()).isEqualTo(5);
        assertThat(findReason(createCamera("full", 0).addDeviceTypes(createCost("t4", 3))))
                .isEqualTo(DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS);
        assertThat(findReason(createCamera("absent", 0).addDeviceTypes(createCost("h100", 1))))
                .isEqualTo(DeclineReason.DECLINE_REASON_DEVICE_TYPE);
        List.of("one", "two", "three").forEach(id -> city.cancelTask("a", id));
        assertThat(city.getSite("a").getCommitted().getAcceleratorSlots()).isZero();
    }

    @Test
    void serverNeedsItsMemoryOnceOnADeviceOfItsType() {
        startCity(new Device("0", 8, "t4", 16_000), new Device("1", 8, "a100", 16_000));
        ProcessModel model = city.getNode("a", MACHINE).getProcessModel();
        model.setModelServers(List.of(ModelServerLimits.newBuilder()
                .setModel("detector")
                .setMaxTasks(8)
                .build()));
        model.setDeviceNeeds(List.of(ModelDeviceNeeds.newBuilder()
                .setModel("detector")
                .setMemoryMib(10_000)
                .addDeviceTypes(createCost("a100", 2))
                .build()));
        city.advanceMillis(1000);

        assertThat(placeTask(createCamera("one", 2500))).containsExactly("1");
        assertThat(placeTask(createCamera("two", 2500))).containsExactly("1");
        assertThat(findReason(createCamera("three", 2500))).isEqualTo(DeclineReason.DECLINE_REASON_DEVICE_MEMORY);
        assertThat(listDevices())
                .extracting(DeviceView::getFreeSlotCount, DeviceView::getFreeMemoryMib)
                .containsExactly(tuple(8L, 16_000L), tuple(4L, 1000L));
        city.cancelTask("a", "one");
        assertThat(listDevices().getLast().getFreeMemoryMib()).isEqualTo(3500);
        city.cancelTask("a", "two");
        assertThat(listDevices().getLast().getFreeMemoryMib()).isEqualTo(16_000);
    }

    @Test
    void onlyATaskWithTheSlotsOfSeveralDevicesGetsTheirMemoryTogether() {
        startCity(new Device("0", 2, "l4", 24_000), new Device("1", 2, "t4", 24_000), new Device("2", 2, "l4", 24_000));

        assertThat(findReason(createCamera("narrow", 40_000))).isEqualTo(DeclineReason.DECLINE_REASON_DEVICE_MEMORY);
        assertThat(placeTask(createCamera("wide", 40_000).setAcceleratorSlots(4)))
                .containsExactly("0", "2");
    }

    @Test
    void findsTheOneSiteWithItsTypeInOneRound() {
        CityFixture.Builder builder =
                CityFixture.builder().addSite(createSite("a", new Device("0", 2, "a100", 80_000)));
        for (int index = 0; index < 8; index++) {
            builder.addSite("plain-" + index, 3, 8);
        }
        city = builder.startCity();

        Answer answer = city.submitTask("plain-0", createCamera("one", 50_000).addDeviceTypes(createCost("a100", 1)));
        Answer refusal = city.submitTask("plain-0", createCamera("two", 50_000).addDeviceTypes(createCost("a100", 1)));

        assertThat(answer.getSite()).isEqualTo("a");
        assertThat(answer.getRoundCount()).isEqualTo(1);
        assertThat(refusal.getReason()).isEqualTo(RefusalReason.REFUSAL_REASON_NO_CAPACITY);
        assertThat(refusal.getCandidatesList())
                .allSatisfy(candidate -> assertThat(candidate.getReason())
                        .isEqualTo(
                                candidate.getSite().equals("a")
                                        ? DeclineReason.DECLINE_REASON_DEVICE_MEMORY
                                        : DeclineReason.DECLINE_REASON_DEVICE_TYPE));
    }

    @Test
    void makingRoomFreesDeviceMemory() {
        MachineGroup machines = new MachineGroup(2, 8, 65_536, List.of(new Device("0", 8, null, 10_000)));
        city = CityFixture.builder()
                .addSite(CitySite.of("a", null, 1000, List.of(new MachineGroup(MACHINE, 0, 0), machines)))
                .startCity();
        city.submitPinnedTask("a", createCamera("one", 4000), MACHINE);
        city.submitPinnedTask("a", createCamera("two", 4000), MACHINE + 1);

        placeTask(createCamera("large", 8000).setPriority(9));

        assertThat(city.getTask("a", "one").getMachine())
                .isEqualTo(city.getTask("a", "two").getMachine())
                .isNotEqualTo(city.getTask("a", "large").getMachine());
    }

    /** The checker replays the device memory of every hold and commitment. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void concurrentRequestsAndFailoversOvercommitNoDevice(long seed) {
        List<String> sites = List.of("a", "b", "c");
        CityFixture.Builder builder = CityFixture.builder().setSeed(seed);
        sites.forEach(site -> builder.addSite(
                createSite(site, new Device("0", 16, "l4", 24_000), new Device("1", 16, "t4", 16_000))));
        city = builder.startCity();
        SplittableRandom random = new SplittableRandom(seed);
        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();

        for (int index = 0; index < 150; index++) {
            String site = sites.get(index % sites.size());
            replies.add(city.startSubmit(
                    site,
                    createCamera("camera-" + index, random.nextInt(1000, 12_000))
                            .setDurationMs(random.nextInt(500, 4000))));
            var _ = city.startOffload(site, "camera-" + Math.max(0, index - 3 * random.nextInt(4)));
            if (index % 50 == 25) {
                city.getLeader(site).kill();
            }
            city.advanceMillis(index % 5 == 0 ? 400 : 1);
        }
        city.advanceMillis(10_000);

        assertThat(replies)
                .flatExtracting(reply -> city.awaitReply(reply).getAnswer().getCandidatesList())
                .extracting(CandidateView::getReason)
                .contains(DeclineReason.DECLINE_REASON_DEVICE_MEMORY);
    }

    private void startCity(Device... devices) {
        city = CityFixture.builder().addSite(createSite("a", devices)).startCity();
    }

    private static CitySite createSite(String id, Device... devices) {
        MachineGroup machine = new MachineGroup(1, Device.sumSlots(List.of(devices)), 65_536, List.of(devices));
        return CitySite.of(id, null, 1000, List.of(new MachineGroup(MACHINE, 0, 0), machine));
    }

    private static TaskSpec.Builder createCamera(String id, int deviceMemoryMib) {
        return createTask(id).setAcceleratorSlots(1).setDeviceMemoryMib(deviceMemoryMib);
    }

    private static DeviceTypeCost.Builder createCost(String type, int slotCount) {
        return DeviceTypeCost.newBuilder().setDeviceType(type).setSlotCount(slotCount);
    }

    private List<String> placeTask(TaskSpec.Builder task) {
        assertThat(city.submitTask("a", task).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        return city.getTask("a", task.getId()).getDeviceIdsList();
    }

    private DeclineReason findReason(TaskSpec.Builder task) {
        return city.submitTask("a", task).getCandidates(0).getReason();
    }

    private List<DeviceView> listDevices() {
        return city.awaitReply(city.startRequest("a", ClientRequest.newBuilder().setListMachines(true)))
                .getMachines()
                .getMachines(MACHINE)
                .getDevicesList();
    }
}
