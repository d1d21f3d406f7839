package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the directory and restarts, while tasks run. */
class ReconfigurationTest extends AbstractProtocolTest {
    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 12));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void loweredCapacityTakesEffectAsTasksLeave(int machineCount) {
        city = CityFixture.builder().addSite(ORIGIN, machineCount, 4).startCity();
        List<String> taskIds = createIds(TASK, 3);
        taskIds.forEach(id -> assertPlaced(city.submitPinnedTask(ORIGIN, createTask(id), 0), ORIGIN));

        distribute(changeOrigin(machines -> machines.stream()
                .map(machine -> new Machine(machine.node(), 1, machine.memoryMib()))
                .toList()));

        for (int index = 0; index < 3; index++) {
            assertThat(city.getSite(ORIGIN).getCapacity().getAcceleratorSlots()).isEqualTo(machineCount);
            assertThat(city.submitPinnedTask(ORIGIN, createTask("new"), 0).getOutcome())
                    .isEqualTo(Outcome.OUTCOME_REFUSED);
            assertExecutionSites(taskIds.get(index), ORIGIN);
            city.cancelTask(ORIGIN, taskIds.get(index));
        }
        assertPlaced(city.submitPinnedTask(ORIGIN, createTask("new"), 0), ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void siteAdmitsNothingBeyondItsTotalWhileALoweredMachineIsOverfull(boolean lowersSlots) {
        city = CityFixture.builder().addSite(ORIGIN, 3, 4).startCity();
        int memoryMib = (int) city.getSite(ORIGIN).getCapacity().getMemoryMib() / 12;
        for (String id : createIds("old", 4)) {
            assertPlaced(city.submitPinnedTask(ORIGIN, createTask(id).setMemoryMib(memoryMib), 0), ORIGIN);
        }
        Machine lowered = lowersSlots ? new Machine(0, 1, 4 * memoryMib) : new Machine(0, 4, memoryMib);
        distribute(changeOrigin(machines -> List.of(lowered, machines.get(1), machines.get(2))));

        assertThat(createIds("new", 8))
                .map(id -> city.submitTask(ORIGIN, createTask(id).setMemoryMib(memoryMib))
                        .getOutcome())
                .filteredOn(Outcome.OUTCOME_PLACED::equals)
                .hasSize(5);

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setMachine(0).setDraining(true));
        city.advanceMillis(30_000);
        assertThat(createIds("old", 4))
                .as("a drain still uses the other machines' room")
                .filteredOn(id -> city.getTask(ORIGIN, id).getMachine() == 0)
                .hasSize(1);
    }

    @Test
    void taskIsNotStartedOnTheSlotOfAPreparationAfterTheSlotsWereLowered() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 2).withPolicy(SitePolicy.NONE.withCacheFraction(0)))
                .addSite(createSiteWithOneWorker(HOST, 1))
                .startCity();
        submitToHost(ORIGIN, createTask(TASK).setMemoryMib(12_288), HOST);
        awaitReady(TASK);
        assertThat(city.recallTask(ORIGIN, TASK).getPreparing()).isTrue();
        CityFixture.FrameCapture confirms = city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasConfirm));
        var submission = city.startSubmit(HOST, createTask("guest"));
        confirms.awaitFrame();

        Directory lowered = changeOrigin(machines -> machines.stream()
                .map(machine -> new Machine(machine.node(), machine.acceleratorSlots() / 2, machine.memoryMib()))
                .toList());
        city.listNodes(ORIGIN).forEach(node -> node.replaceDirectory(lowered));
        city.advanceMillis(500);
        confirms.deliverFrames();
        city.awaitAnswer(submission);
        city.advanceMillis(6000);

        assertExecutionSites("guest", HOST);
        assertExecutionSites(TASK, HOST, ORIGIN);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void nodesWithDifferentDirectoriesLoseNoTask(int seed) {
        city = CityFixture.builder()
                .setSeed(seed)
                .addSite(ORIGIN, 5, 4)
                .addSites(HOST, SPARE)
                .startCity();
        Directory complete = city.getSimulation().getDirectory();
        List<Directory> versions = List.of(
                complete,
                removeSite(SPARE),
                changeOrigin(machines -> machines.subList(0, 4)),
                changeOrigin(machines -> machines.stream()
                        .map(machine -> machine.node() == 1 ? Machine.createAbsent(1) : machine)
                        .toList()));
        placeTasks(ORIGIN, TASK, 20, ORIGIN);

        SplittableRandom random = new SplittableRandom(seed);
        List<SimulatedNode> nodes = city.getSimulation().listNodes();
        for (int step = 0; step < 60; step++) {
            SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
            Directory version = versions.get(random.nextInt(versions.size()));
            if (version.getSiteOrAbsent(node.getId().site())
                    .listNodes()
                    .contains(node.getId().index())) {
                node.replaceDirectory(version);
            }
            var _ = city.startOffload(ORIGIN, TASK + "-" + random.nextInt(10));
            city.advanceMillis(random.nextInt(700));
        }
        distribute(complete);
        city.advanceMillis(15_000);

        createIds(TASK, 20)
                .forEach(id -> assertThat(city.listRunningSites(id)).as(id).hasSize(1));
    }

    @Test
    void tasksRecoverAfterTheirOnlyWitnessLeftTheCity() {
        startCityWithTaskAtHost();
        distribute(city.getSimulation().getDirectory());

        city.listNodes(SPARE).forEach(SimulatedNode::kill);
        distribute(removeSite(SPARE));
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(10_000);

        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void addedSiteWitnessesExistingLeases() {
        startCityWithTaskAtHost();

        distribute(city.getSimulation().getDirectory());
        city.partitionSites(ORIGIN);
        city.advanceMillis(10_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rollingRestartKeepsQuorumAndRestartsTasksBeforeTheirLeaseEnds(int seed) {
        assertRollingRestart(seed, node -> node.shutDown(/* evacuationNanos= */ 0), 500);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rollingRestartThatEvacuatesKeepsQuorumAndTasks(int seed) {
        assertRollingRestart(seed, SimulatedNode::shutDown, 4000);
    }

    private void assertRollingRestart(int seed, Consumer<SimulatedNode> shutDown, double exitTimeoutMillis) {
        city = CityFixture.builder()
                .setSeed(seed)
                .addSite(ORIGIN, 3 + seed % 2, 4)
                .startCity();
        placeTasks(ORIGIN, TASK, 8, ORIGIN);

        for (SimulatedNode node : city.listNodes(ORIGIN)) {
            shutDown.accept(node);
            city.runUntil(() -> !node.isAlive(), exitTimeoutMillis);
            city.advanceMillis(300);
            createIds(TASK, 8).forEach(id -> assertRunningAt(id, ORIGIN));

            node.restart(DiskState.INTACT);
            city.runUntil(() -> node.getStatus().ready(), 2000);
            assertThat(city.listNodes(ORIGIN))
                    .filteredOn(other -> other.getStatus().voter())
                    .hasSize(3);
        }
        assertThat(city.getSite(ORIGIN).getFailureTolerance()).isEqualTo(1);
    }

    /** The origin and the host do not know the third site. */
    private void startCityWithTaskAtHost() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        distribute(removeSite(SPARE));
        city.submitTask(ORIGIN, createTask(TASK));
        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
    }

    private void distribute(Directory directory) {
        directory
                .getSites()
                .forEach(site -> city.listNodes(site.id()).forEach(node -> node.replaceDirectory(directory)));
        city.advanceMillis(4000);
    }

    private Directory removeSite(String siteId) {
        return new Directory(city.getSimulation().getDirectory().getSites().stream()
                .filter(site -> !site.id().equals(siteId))
                .toList());
    }

    private Directory changeOrigin(UnaryOperator<List<Machine>> change) {
        return new Directory(city.getSimulation().getDirectory().getSites().stream()
                .map(site -> site.id().equals(ORIGIN)
                        ? new Site(ORIGIN, site.district(), site.uplinkMbps(), change.apply(site.machines()))
                        : site)
                .toList());
    }
}
