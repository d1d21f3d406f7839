package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine sites in three districts, whose links fail, flap or slow down. The origin is {@code s0}, beside {@code s1} and {@code s2}. */
class BadBackhaulTest extends AbstractProtocolTest {
    private static final List<String> SITES =
            IntStream.range(0, 9).mapToObj(index -> "s" + index).toList();
    private static final List<String> OTHER_SITES = SITES.subList(1, SITES.size());

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void tasksLeaveADistrictThatIsCutOff(int seed) {
        startDistricts(seed);
        List<String> hosts = List.of("s3", "s4", "s5");
        hosts.forEach(host -> placeAt("s0", createTask("at-" + host), host));
        city.advanceMillis(3000);

        hosts.forEach(city::partitionSites);
        city.advanceMillis(6000);

        hosts.forEach(host ->
                assertThat(city.listRunningSites("at-" + host)).singleElement().isNotIn(hosts));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void tasksOutliveTheCutOfTheirOriginsDistrict(int seed) {
        startDistricts(seed);
        placeAt("s0", createTask(TASK), "s4");
        city.advanceMillis(3000);

        List.of("s0", "s1", "s2").forEach(city::partitionSites);
        city.advanceMillis(20_000);

        assertExecutionSites(TASK, "s4");
        assertThat(city.listRunningSites(TASK)).containsExactly("s4");
    }

    @Test
    void witnessesLeaveTheHostsDistrictOnceOthersReply() {
        startDistricts(1);
        List.of("s1", "s2", "s6", "s7", "s8").forEach(city::partitionSites);
        city.advanceMillis(5000);
        placeAt("s0", createTask(TASK), "s4");
        city.healCuts();
        city.advanceMillis(40_000);

        List.of("s3", "s4", "s5").forEach(city::partitionSites);
        city.advanceMillis(6000);

        assertThat(city.listRunningSites(TASK)).hasSize(1);
    }

    @Test
    void fullOriginTakesItsSlotsBackFromStoppedGuests() {
        startDistricts(1);
        placeAt("s0", createTask(TASK).setOriginLeaseRequired(true), "s4");
        createIds("guest", 12).forEach(id -> placeAt("s1", createTask(id), "s0"));
        city.advanceMillis(3000);

        city.partitionSites("s0");
        city.advanceMillis(6000);

        assertThat(city.listRunningSites(TASK)).containsExactly("s0");
    }

    @Test
    void restartAfterAPowerCutStopsNoTaskAtAnotherSite() {
        startDistricts(1);
        OTHER_SITES.forEach(host -> placeAt("s0", createTask("at-" + host), host));
        city.advanceMillis(3000);

        city.listNodes("s0").forEach(SimulatedNode::cutPower);
        city.advanceMillis(30_000);
        city.listNodes("s0").forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(20_000);

        OTHER_SITES.forEach(host -> assertExecutionSites("at-" + host, host));
        OTHER_SITES.forEach(
                host -> assertThat(city.listRunningSites("at-" + host)).containsExactly(host));
    }

    @Test
    void siteThatHasFlappedGetsTasksOnlyOnceTheOthersAreFull() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST, SPARE).startCity();
        city.partitionSites(HOST);
        city.advanceMillis(4000);
        city.healCuts();
        city.advanceMillis(10_000);
        long slotCount = city.getSite(SPARE).getCapacity().getAcceleratorSlots();

        for (String id : createIds(TASK, (int) slotCount)) {
            assertPlaced(city.submitTask(ORIGIN, createTask(id)), SPARE);
            city.advanceMillis(100);
        }

        assertPlaced(city.submitTask(ORIGIN, createTask("last")), HOST);
    }

    @Test
    void cutOfTheOriginCountsAgainstNoOtherSite() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSites(HOST, SPARE, "third")
                .addLink(ORIGIN, HOST, 4)
                .startCity();
        city.partitionSites(HOST);
        city.advanceMillis(4000);
        city.healCuts();
        city.advanceMillis(5000);
        city.partitionSites(ORIGIN);
        city.advanceMillis(4000);
        city.healCuts();
        city.advanceMillis(5000);

        for (String id : createIds(TASK, 8)) {
            assertThat(city.submitTask(ORIGIN, createTask(id)).getSite()).isIn(SPARE, "third");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4000, 7000, 7700, 8400, 9100, 20_000})
    void delayOnEveryPathMovesNoTaskToAnotherHost(int durationMillis) {
        startDistricts(1);
        createIds("own", 12).forEach(id -> placeAt("s0", createTask(id), "s0"));
        OTHER_SITES.forEach(host -> placeAt("s0", createTask("loose-" + host).setLatencyLimitMs(150), host));
        OTHER_SITES.forEach(host -> placeAt("s0", createTask("at-" + host).setLatencyLimitMs(50), host));
        city.advanceMillis(5000);

        OTHER_SITES.forEach(site -> city.setRoundTrip("s0", site, 310));
        city.advanceMillis(durationMillis);
        OTHER_SITES.forEach(site -> city.setRoundTrip("s0", site, 10));
        city.advanceMillis(15_000);

        OTHER_SITES.forEach(host -> assertThat(city.listExecutions("at-" + host))
                .map(Execution::site)
                .containsExactly(host));
        OTHER_SITES.forEach(host -> assertExecutionSites("loose-" + host, host));
    }

    private void startDistricts(int seed) {
        CityFixture.Builder builder = CityFixture.builder().setSeed(seed);
        for (int index = 0; index < SITES.size(); index++) {
            builder.addSite(
                    CitySite.of(SITES.get(index), "d" + index / 3, 1000, List.of(new MachineGroup(3, 4, 16_384))));
        }
        city = builder.startCity();
    }

    private void placeAt(String origin, TaskSpec.Builder task, String host) {
        SubmitTask.Builder submission = SubmitTask.newBuilder().setSpec(task).setHost(host);
        assertPlaced(
                city.awaitAnswer(
                        city.startRequest(origin, ClientRequest.newBuilder().setSubmit(submission))),
                host);
    }
}
