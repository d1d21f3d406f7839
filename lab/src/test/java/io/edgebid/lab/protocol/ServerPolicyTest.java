package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Policies count the weights of model servers, and the limit on their tasks. Each machine has 16,384 MiB. */
class ServerPolicyTest extends AbstractProtocolTest {
    private static final SitePolicy WATERMARK = new SitePolicy(0.9, null, null, null, null, 2.0, null);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void guestsWeightsCountTowardTheirCap(boolean perOrigin) {
        startCity(
                SitePolicy.NONE,
                perOrigin
                        ? SitePolicy.NONE.withOriginLimits(null, Map.of(ORIGIN, 0.25))
                        : new SitePolicy(null, null, null, null, 0.25, null, null));
        setServers(6000, 8);

        List<Outcome> outcomes = createIds("llm", 3).stream()
                .map(model -> submitToHost(ORIGIN, createServerTask(model, model), HOST)
                        .getOutcome())
                .toList();

        assertThat(outcomes).containsExactly(Outcome.OUTCOME_PLACED, Outcome.OUTCOME_PLACED, Outcome.OUTCOME_REFUSED);
    }

    @Test
    void guestOfTheHostsOwnServerAddsNoWeights() {
        startCity(SitePolicy.NONE, new SitePolicy(null, null, null, null, 0.1, null, null));
        setServers(6000, 8);
        city.submitPinnedTask(HOST, createServerTask("own", "llm-0"), 2);
        // The best fit, on which the guest would need a server of its own.
        city.submitPinnedTask(HOST, createTask("large").setMemoryMib(8000).setAcceleratorSlots(8), 0);

        Answer answer = submitToHost(ORIGIN, createServerTask("guest", "llm-0"), HOST);

        assertPlaced(answer, HOST);
        assertThat(answer.getMachine()).isEqualTo(2);
    }

    @Test
    void taskDoesNotReturnIfItsWeightsWouldPassTheLowWatermark() {
        startCity(WATERMARK, SitePolicy.NONE);
        setServers(12_000, 8);
        List<Integer> sizesMib = List.of(16_000, 16_000, 3000);
        for (int machine = 0; machine < 3; machine++) {
            city.submitPinnedTask(ORIGIN, createLocalTask("local-" + machine, sizesMib.get(machine)), machine);
        }

        city.submitTask(ORIGIN, createServerTask(TASK, "llm-0"));
        city.advanceMillis(30_000);

        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    @Test
    void shedsTheTasksOfOneServerIfItsWeightsSuffice() {
        startCity(WATERMARK, SitePolicy.NONE);
        setServers(14_000, 8);
        for (int index = 0; index < 24; index++) {
            city.submitPinnedTask(ORIGIN, createServerTask("chat-" + index, "llm-" + index % 3), index % 3);
        }

        city.advanceMillis(20_000);

        assertThat(createIds("chat", 24).stream()
                        .filter(id -> city.listExecutions(id).size() > 1))
                .hasSize(8);
        assertThat(city.getSite(ORIGIN).getCommitted().getMemoryMib()).isEqualTo(2 * 14_800);
    }

    @Test
    void makesRoomByEvictingTheLastTaskOfAServer() {
        startCity(SitePolicy.NONE, SitePolicy.NONE);
        setServers(12_000, 8);
        city.submitPinnedTask(ORIGIN, createLocalTask("local-0", 16_000), 0);
        city.submitPinnedTask(ORIGIN, createLocalTask("local-1", 16_000), 1);
        city.submitPinnedTask(ORIGIN, createServerTask(TASK, "llm-0").setPriority(0), 2);
        city.advanceMillis(3000);

        assertPlaced(city.submitTask(ORIGIN, createLocalTask("urgent", 8000)), ORIGIN);

        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    @Test
    void roomForAServersWeightsIsKeptFromOtherTasks() {
        startCity(SitePolicy.NONE, SitePolicy.NONE);
        setServers(12_000, 8);
        city.submitPinnedTask(ORIGIN, createLocalTask("local-0", 16_384), 0);
        city.submitPinnedTask(ORIGIN, createLocalTask("local-1", 16_384), 1);
        city.submitPinnedTask(ORIGIN, createTask("quick").setMemoryMib(8192).setPriority(0), 2);
        city.getNode(ORIGIN, 2).getProcessModel().setStopNanos(Timing.fromMillis(600));
        city.submitPinnedTask(ORIGIN, createTask("slow").setMemoryMib(8192).setPriority(0), 2);
        city.advanceMillis(5000);

        var urgent = city.startSubmit(ORIGIN, createLocalTask("urgent", 100).setModel("llm-0"));
        city.advanceMillis(300);
        var _ = city.startSubmit(ORIGIN, createLocalTask("unimportant", 6000).setPriority(0));

        assertPlaced(city.awaitAnswer(urgent), ORIGIN);
    }

    @Test
    void weightsThatADrainCopiesForceNoCutover() {
        startCity(
                new SitePolicy(0.8, null, null, null, null, 2.0, null).withCacheFraction(0),
                SitePolicy.NONE.withCacheFraction(0));
        setServers(7000, 8);
        createIds("chat", 4).forEach(id -> city.submitPinnedTask(ORIGIN, createServerTask(id, "llm-0"), 0));
        city.submitPinnedTask(ORIGIN, createLocalTask("local-0", 8000).setPriority(0), 0);
        city.submitPinnedTask(ORIGIN, createLocalTask("local-1", 6000), 1);
        city.submitPinnedTask(ORIGIN, createTask(TASK).setMemoryMib(16_000), 2);
        city.advanceMillis(10_000);
        List.of(ORIGIN, HOST)
                .forEach(site -> city.listNodes(site)
                        .forEach(node -> node.getProcessModel().setPreparationStalls(() -> Timing.fromMillis(14_000))));

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setMachine(0).setDraining(true));
        city.advanceMillis(12_000);

        assertExecutionSites(TASK, ORIGIN);
        city.advanceMillis(60_000);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void makesRoomOnAFullServerForEachWaitingTask() {
        startCity(SitePolicy.NONE, SitePolicy.NONE);
        setServers(1000, 2);
        createIds("chat", 6)
                .forEach(id -> assertPlaced(city.submitTask(ORIGIN, createServerTask(id, "llm-0")), ORIGIN));
        city.advanceMillis(3000);

        awaitAnswers(createIds("urgent", 2).stream()
                        .map(id -> city.startSubmit(
                                ORIGIN, createLocalTask(id, 100).setModel("llm-0")))
                        .toList())
                .forEach(answer -> assertPlaced(answer, ORIGIN));

        assertThat(city.getSite(HOST).getCommitted().getAcceleratorSlots()).isEqualTo(2);
    }

    @Test
    void siteWithoutRoomForTheWeightsIsAskedOnceAndTheRefusalSaysSo() {
        startCity(SitePolicy.NONE, SitePolicy.NONE);
        setServers(6000, 8);
        for (int machine = 0; machine < 3; machine++) {
            city.submitPinnedTask(ORIGIN, createLocalTask("local-" + machine, 16_384), machine);
            city.submitPinnedTask(HOST, createLocalTask("resident-" + machine, 12_000), machine);
        }
        city.advanceMillis(3000);
        CityFixture.FrameCapture announcements = city.recordFrames(hasMessage(SiteMessage::hasAnnouncement));

        assertRefused(
                city.submitTask(ORIGIN, createServerTask(TASK, "llm-0")), RefusalReason.REFUSAL_REASON_NO_CAPACITY);

        assertThat(announcements.listFrames()).hasSize(1);
    }

    @Test
    void makingRoomKeepsTheOnlyTaskOfTheNeededServer() {
        startCity(SitePolicy.NONE, SitePolicy.NONE);
        setServers(6000, 8);
        city.submitPinnedTask(ORIGIN, createLocalTask("local-0", 16_384), 0);
        city.submitPinnedTask(ORIGIN, createLocalTask("local-1", 16_384), 1);
        city.submitPinnedTask(ORIGIN, createServerTask("chat", "llm-0").setPriority(0), 2);
        city.submitPinnedTask(ORIGIN, createTask(TASK).setMemoryMib(9000).setPriority(1), 2);
        city.advanceMillis(5000);

        assertPlaced(city.submitTask(ORIGIN, createLocalTask("urgent", 4000).setModel("llm-0")), ORIGIN);

        assertExecutionSites("chat", ORIGIN);
        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    @Test
    void drainedTaskDoesNotTakeTheRoomThatIsBeingMade() {
        startCity(SitePolicy.NONE, SitePolicy.NONE);
        city.submitPinnedTask(ORIGIN, createLocalTask("drained", 8000), 0);
        city.submitPinnedTask(ORIGIN, createLocalTask("local-0", 8384), 0);
        city.submitPinnedTask(ORIGIN, createLocalTask("local-1", 16_384), 1);
        city.submitPinnedTask(ORIGIN, createTask("quick").setMemoryMib(8192).setPriority(0), 2);
        city.getNode(ORIGIN, 2).getProcessModel().setStopNanos(Timing.fromMillis(600));
        city.submitPinnedTask(ORIGIN, createTask("slow").setMemoryMib(8192).setPriority(0), 2);
        city.advanceMillis(5000);

        var urgent = city.startSubmit(ORIGIN, createLocalTask("urgent", 12_000));
        city.advanceMillis(200);
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setMachine(0).setDraining(true));

        assertPlaced(city.awaitAnswer(urgent), ORIGIN);
    }

    @Test
    void pendingTaskClaimsTheWeightsOfItsServer() {
        startCity(SitePolicy.NONE, SitePolicy.NONE);
        setServers(12_000, 8);
        for (int machine = 0; machine < 3; machine++) {
            city.submitPinnedTask(ORIGIN, createLocalTask("local-" + machine, 16_384), machine);
        }
        city.submitPinnedTask(HOST, createLocalTask("resident", 16_384), 0);
        createIds("small", 2)
                .forEach(id ->
                        city.submitPinnedTask(HOST, createLocalTask(id, 8192).setPriority(0), 1));
        assertPlaced(city.submitTask(ORIGIN, createServerTask(TASK, "llm-0").setPriority(9)), HOST);
        city.getNode(HOST, 2).cutPower();
        city.advanceMillis(6000);

        city.cancelTask(HOST, "small-0");
        Answer answer =
                city.submitTask(HOST, createLocalTask("unimportant", 6000).setPriority(0));
        city.cancelTask(HOST, "small-1");
        city.advanceMillis(2000);

        assertThat(answer.getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);
        assertRunningAt(TASK, HOST);
    }

    private void startCity(SitePolicy originPolicy, SitePolicy hostPolicy) {
        List<MachineGroup> machines = List.of(new MachineGroup(3, 16, 16_384));
        city = CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, machines).withPolicy(originPolicy))
                .addSite(CitySite.of(HOST, null, 1000, machines).withPolicy(hostPolicy))
                .startCity();
    }

    private void setServers(int weightsMib, int maxTasks) {
        List<ModelServerLimits> servers = createIds("llm", 3).stream()
                .map(model -> ModelServerLimits.newBuilder()
                        .setModel(model)
                        .setWeightsMib(weightsMib)
                        .setMaxTasks(maxTasks)
                        .build())
                .toList();
        List.of(ORIGIN, HOST)
                .forEach(site -> city.listNodes(site)
                        .forEach(node -> node.getProcessModel().setModelServers(servers)));
        city.advanceMillis(1000);
    }

    private static TaskSpec.Builder createServerTask(String id, String model) {
        return createTask(id).setModel(model).setMemoryMib(100);
    }

    /** Its latency limit excludes every other site. */
    private static TaskSpec.Builder createLocalTask(String id, int memoryMib) {
        return createTask(id).setMemoryMib(memoryMib).setLatencyLimitMs(5).setPriority(9);
    }
}
