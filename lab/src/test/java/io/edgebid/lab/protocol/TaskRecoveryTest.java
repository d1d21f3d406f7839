package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.TaskState.TASK_STATE_PENDING;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.check.Execution;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to the tasks of a machine that dies or pauses. */
class TaskRecoveryTest extends AbstractProtocolTest {
    /** Each seed also fails the machine at another point of the heartbeat interval. */
    static Stream<Arguments> listFailures() {
        return Stream.of(true, false)
                .flatMap(leader -> Stream.of(HOST, ORIGIN)
                        .flatMap(site -> IntStream.range(0, 6).mapToObj(seed -> Arguments.of(leader, site, seed))));
    }

    @ParameterizedTest
    @MethodSource("listFailures")
    void taskRunsAgainWithin4SecondsOfLosingItsMachine(boolean leader, String expectedSite, int seed) {
        city = CityFixture.builder()
                .setSeed(seed)
                .addSites(ORIGIN)
                .addSite(HOST, 3, 1)
                .startCity();
        SimulatedNode owner = placeTaskOnFullHost(leader);
        if (expectedSite.equals(HOST)) {
            city.cancelTask(HOST, "local-" + (owner.getId().index() + 1) % 3);
        }
        city.advanceMillis(1000 + 90 * seed);

        owner.cutPower();
        city.advanceMillis(4000);

        assertRunningAt(TASK, expectedSite);
        assertExecutionSites(TASK, ORIGIN, HOST, expectedSite);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ownerPausedPastItsLeaseDoesNoWorkWhenResumed(boolean leader) {
        city = CityFixture.builder().addSites(ORIGIN).addSite(HOST, 3, 1).startCity();
        SimulatedNode owner = placeTaskOnFullHost(leader);

        owner.pause();
        double pauseMillis = city.getTimeMillis();
        city.advanceMillis(5000);
        assertRunningAt(TASK, ORIGIN);
        owner.resume();
        city.advanceMillis(2000);

        assertExecutionSites(TASK, ORIGIN, HOST, ORIGIN);
        Execution stale = city.listExecutions(TASK).get(1);
        assertThat(stale.stopReason()).isEqualTo(Reason.LEASE_EXPIRED);
        assertThat(stale.endUs() / 1000.0).isLessThanOrEqualTo(pauseMillis);
        assertPlaced(
                city.submitPinnedTask(HOST, createTask("later"), owner.getId().index()), HOST);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, SPARE})
    void pendingTasksAreRetriedByPriority(String freedSite) {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSite(createSiteWithOneWorker(HOST, 4))
                .addSite(createSiteWithOneWorker(SPARE, 4))
                .startCity();
        placeTasks(ORIGIN, ORIGIN, 4, ORIGIN);
        placeTasks(SPARE, SPARE, 4, SPARE);
        for (int priority : List.of(3, 9, 0, 6)) {
            assertPlaced(
                    city.submitTask(ORIGIN, createTask("priority-" + priority).setPriority(priority)), HOST);
        }
        city.getNode(HOST, 3).kill();
        city.advanceMillis(30_000);

        List<String> expectedOrder = List.of("priority-9", "priority-6", "priority-3", "priority-0");
        for (int index = 0; index < 4; index++) {
            assertThat(city.getSite(ORIGIN).getPendingTaskCount()).isEqualTo(4 - index);
            assertThat(city.getTask(ORIGIN, expectedOrder.get(index)).getState())
                    .isEqualTo(TASK_STATE_PENDING);
            city.cancelTask(freedSite, freedSite + "-" + index);
            city.advanceMillis(2100);
            assertRunningAt(expectedOrder.get(index), freedSite);
        }
    }

    /** Returns the node that runs the task. Each other machine of the host runs {@code local-MACHINE}. */
    private SimulatedNode placeTaskOnFullHost(boolean onLeader) {
        int machine = (city.getLeader(HOST).getId().index() + (onLeader ? 0 : 1)) % 3;
        for (int other : List.of((machine + 1) % 3, (machine + 2) % 3)) {
            city.submitPinnedTask(HOST, createTask("local-" + other), other);
        }
        city.submitTask(ORIGIN, createTask(TASK));
        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
        return city.getNode(HOST, machine);
    }
}
