package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_PENDING;
import static io.edgebid.core.proto.TaskState.TASK_STATE_RUNNING;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pending task that fits nowhere withholds one machine at most, and finds the machine whose tasks end. */
class ClaimLimitTest extends AbstractProtocolTest {
    private static final List<String> SITES = List.of(ORIGIN, HOST);
    private static final int MACHINE_COUNT = 4;

    private final SplittableRandom random = new SplittableRandom(1);
    private int smallTaskCount;

    @ParameterizedTest
    @CsvSource({"4, 6, 1", "8, 9, 1", "4, 6, 2", "4, 7, 8", "2, 9, 5"})
    void regionStaysUsableAndTheDryRunAgrees(int slotCount, int priority, int pendingCount) {
        startCity(slotCount, pendingCount);
        SITES.forEach(this::placeImmovableTasks);
        makeTasksPending(slotCount, priority, pendingCount);

        int placedCount = 0;
        for (Outcome outcome = OUTCOME_PLACED; outcome == OUTCOME_PLACED; ) {
            TaskSpec.Builder task = createTask("new-" + placedCount);
            Outcome predicted = predictAnswer(ORIGIN, task).getOutcome();
            outcome = city.submitTask(ORIGIN, task).getOutcome();
            assertThat(predicted).isEqualTo(outcome);
            placedCount += outcome == OUTCOME_PLACED ? 1 : 0;
        }

        int claimedMachineCount = Math.min(pendingCount, SITES.size());
        assertThat(placedCount).isEqualTo((SITES.size() * MACHINE_COUNT - claimedMachineCount) * (slotCount - 1));
        city.advanceMillis(62_000);
        assertThat(awaitAnswers(startSubmissions(ORIGIN, "late", claimedMachineCount * (slotCount - 1))))
                .extracting(Answer::getOutcome)
                .containsOnly(OUTCOME_PLACED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void taskThatLosesItsHostIsNotHeldBack(int priority) {
        startCity(4, 2);
        SITES.forEach(this::placeImmovableTasks);
        // Only the machine that will be claimed keeps a free slot.
        SITES.forEach(site -> IntStream.range(site.equals(HOST) ? 1 : 0, MACHINE_COUNT)
                .forEach(machine -> city.submitPinnedTask(
                        site, createImmovableTask(site + "-filler-" + machine).setAcceleratorSlots(3), machine)));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK).setPriority(priority), SPARE), SPARE);
        assertPlaced(submitToHost(ORIGIN, createLargeTask("large", 4, 9), SPARE), SPARE);
        city.getNode(SPARE, 4).cutPower();
        city.advanceMillis(6000);

        city.getNode(SPARE, 3).cutPower();
        for (int index = 0; index < 12; index++) {
            city.submitTask(
                    HOST, createImmovableTask("short-" + index).setPriority(9).setDurationMs(300));
            city.advanceMillis(500);
        }

        assertRunningAt(TASK, HOST);
        assertThat(city.getTask(ORIGIN, "large").getState()).isEqualTo(TASK_STATE_PENDING);
    }

    @ParameterizedTest
    @CsvSource({"origin, 1, 3000", "host, 1, 3000", "host, 3, 2000", "host, 1, 12000"})
    void largeTasksGetTheOnlyMachinesWhoseTasksEnd(String site, int pendingCount, int durationMs) {
        startCity(4, pendingCount);
        SITES.forEach(this::placeImmovableTasks);
        makeTasksPending(4, 6, pendingCount);
        submitSmallTasks(durationMs, 10_000);

        for (int index = 0; index < pendingCount; index++) {
            city.cancelTask(site, site + "-immovable-" + (MACHINE_COUNT - 1 - index));
            submitSmallTasks(durationMs, 0);
        }
        submitSmallTasks(durationMs, 2 * pendingCount * durationMs + 2000);

        createIds("large", pendingCount).forEach(id -> assertRunningAt(id, site));
    }

    @Test
    void siteThatMayNotHostTheTaskKeepsNothingForIt() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 4, new SitePolicy(null, null, null, null, 0.5, null, null)))
                .addSite(createSiteWithOneWorker(SPARE, 4))
                .startCity();
        makeTasksPending(4, 9, 1);

        placeTasks(HOST, "own", 4, HOST);
    }

    /** The workers of {@link #SPARE} are its machines from 3 on. */
    private void startCity(int slotCount, int spareWorkerCount) {
        city = CityFixture.builder()
                .addSite(ORIGIN, MACHINE_COUNT, slotCount)
                .addSite(HOST, MACHINE_COUNT, slotCount)
                .addSite(CitySite.of(
                        SPARE,
                        null,
                        1000,
                        List.of(new MachineGroup(3, 0, 0), new MachineGroup(spareWorkerCount, slotCount, 16_384))))
                .startCity();
    }

    /** With a lower priority, they would move to one machine to make room. */
    private void placeImmovableTasks(String site) {
        for (int machine = 0; machine < MACHINE_COUNT; machine++) {
            assertPlaced(
                    city.submitPinnedTask(
                            site,
                            createImmovableTask(site + "-immovable-" + machine).setPriority(9),
                            machine),
                    site);
        }
    }

    private void makeTasksPending(int slotCount, int priority, int taskCount) {
        List<String> ids = createIds("large", taskCount);
        ids.forEach(id -> assertPlaced(submitToHost(ORIGIN, createLargeTask(id, slotCount, priority), SPARE), SPARE));
        city.listNodes(SPARE).stream().skip(3).forEach(SimulatedNode::cutPower);
        city.advanceMillis(7000);
        ids.forEach(id -> assertThat(city.getTask(ORIGIN, id).getState()).isNotEqualTo(TASK_STATE_RUNNING));
    }

    /** Fills every site every 0.2 s for {@code periodMs}, with tasks that last between half of {@code maxDurationMs} and all of it. */
    private void submitSmallTasks(int maxDurationMs, int periodMs) {
        double endMillis = city.getTimeMillis() + periodMs;
        do {
            for (String site : SITES) {
                Outcome outcome = OUTCOME_PLACED;
                while (outcome == OUTCOME_PLACED) {
                    TaskSpec.Builder task = createImmovableTask("small-" + smallTaskCount++)
                            .setPriority(0)
                            .setDurationMs(random.nextInt(maxDurationMs / 2, maxDurationMs));
                    outcome = city.submitTask(site, task).getOutcome();
                }
            }
            city.advanceMillis(200);
        } while (city.getTimeMillis() < endMillis);
    }

    private static TaskSpec.Builder createImmovableTask(String id) {
        return createTask(id).setLatencyLimitMs(1);
    }

    private static TaskSpec.Builder createLargeTask(String id, int slotCount, int priority) {
        return createTask(id).setAcceleratorSlots(slotCount).setPriority(priority);
    }
}
