package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_REFUSED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A site with three machines of four slots joins its scattered free slots for a large task. */
class MakeRoomWithinSiteTest extends AbstractProtocolTest {
    private static final int FIRST_WORKER = 3;

    private final List<String> smallIds = new ArrayList<>();

    @Test
    void scatteredFreeSlotsTakeALargeTask() {
        startSite(0, 2, 2, 2);

        assertPlaced(city.submitTask(ORIGIN, createLargeTask(TASK)), ORIGIN);

        assertMoveCount(2);
        smallIds.forEach(id -> assertRunningAt(id, ORIGIN));
    }

    @Test
    void emptiesTheMachineWithTheFewestTasks() {
        startSite(0, 3, 1, 2);

        assertThat(city.submitTask(ORIGIN, createLargeTask(TASK)).getMachine()).isEqualTo(FIRST_WORKER + 1);

        assertMoveCount(1);
    }

    @Test
    void prefersAnotherMachineToAnotherSite() {
        startSite(3, 2, 2, 2);

        assertPlaced(city.submitTask(ORIGIN, createLargeTask(TASK)), ORIGIN);

        assertMoveCount(2);
        smallIds.forEach(id -> assertRunningAt(id, ORIGIN));
    }

    @Test
    void combinesAnotherMachineAndAnotherSite() {
        startSite(1, 3, 3, 3);

        assertPlaced(city.submitTask(ORIGIN, createLargeTask(TASK)), ORIGIN);

        assertMoveCount(3);
        assertThat(smallIds)
                .filteredOn(id -> city.listRunningSites(id).contains(HOST))
                .hasSize(1);
    }

    @Test
    void movesNothingIfTheFreeSlotsAreTooFew() {
        startSite(0, 3, 3, 3);

        assertThat(city.submitTask(ORIGIN, createLargeTask(TASK)).getOutcome()).isEqualTo(OUTCOME_REFUSED);

        assertMoveCount(0);
    }

    @Test
    void movesNoTaskThatIsAsUrgent() {
        startSite(0, 2, 2, 2);

        assertThat(city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(4))
                        .getOutcome())
                .isEqualTo(OUTCOME_REFUSED);

        assertMoveCount(0);
    }

    @Test
    void twoLargeTasksDoNotCountOnTheSameSlots() {
        startSite(0, 1, 1, 1);

        var first = city.startSubmit(ORIGIN, createLargeTask("first"));
        var second = city.startSubmit(ORIGIN, createLargeTask("second"));
        var third = city.startSubmit(ORIGIN, createLargeTask("third"));

        assertThat(List.of(first, second, third))
                .map(city::awaitAnswer)
                .filteredOn(Answer::getStarted)
                .hasSize(2);
        assertMoveCount(2);
    }

    private void startSite(int hostSlotCount, int... taskCounts) {
        city = CityFixture.builder()
                .addSite(CitySite.of(
                        ORIGIN,
                        null,
                        1000,
                        List.of(new MachineGroup(FIRST_WORKER, 0, 0), new MachineGroup(3, 4, 16_384))))
                .addSite(createSiteWithOneWorker(HOST, hostSlotCount))
                .startCity();
        for (int index = 0; index < taskCounts.length; index++) {
            for (String id : createIds("small-" + index, taskCounts[index])) {
                assertPlaced(city.submitPinnedTask(ORIGIN, createTask(id), FIRST_WORKER + index), ORIGIN);
                smallIds.add(id);
            }
        }
        city.advanceMillis(10_000);
    }

    private void assertMoveCount(int expectedCount) {
        city.advanceMillis(10_000);
        assertThat(smallIds.stream()
                        .mapToInt(id -> city.listExecutions(id).size() - 1)
                        .sum())
                .isEqualTo(expectedCount);
    }

    private static TaskSpec.Builder createLargeTask(String id) {
        return createTask(id).setAcceleratorSlots(4).setPriority(9);
    }
}
