package io.edgebid.lab.state;

import static io.edgebid.lab.state.StoreCity.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.state.StateResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks move between two sites. A gap runs from the stop until the winner's file has the final state. */
class StateCutoverTest {
    private final StoreCity city = new StoreCity(1);
    private final List<StoreNode> sources = new ArrayList<>();
    private final List<StoreNode> winners = new ArrayList<>();
    private final List<Double> gapsMillis = new ArrayList<>();

    @ParameterizedTest(name = "{0} of {1} MiB on {2} machines, {3} changing each second, {4} Mbit/s")
    @CsvSource({
        "150, 1, 3, 0.02, 10000, 50",
        "150, 1, 3, 0.02, 100, 100",
        "50, 1, 3, 0.02, 20, 100",
        "150, 15, 3, 0.02, 4000, 100",
        "150, 1, 24, 0.02, 100, 200",
        "150, 1, 3, 1000, 10000, 100",
        "150, 1, 1, 1000, 100, 150",
        "150, 1, 3, 1000, 100, 184",
        "150, 1, 24, 1000, 100, 400"
    })
    void burstKeepsTheLinkFullAndItsGapsShort(
            int taskCount, int sizeMib, int machineCount, double changedShare, double mbps, double maxGapMillis) {
        city.linkMbps = mbps;
        List<TestExecution> tasks = startTasks(taskCount, sizeMib * MIB, machineCount, changedShare);
        double startMillis = city.getMillis();

        tasks.forEach(this::startMove);
        city.runUntil(() -> gapsMillis.size() == taskCount, 120_000);

        double stateBytes = (double) taskCount * sizeMib * (1 << 20);
        double limitMillis = stateBytes * 8 / (mbps * 1000);
        gapsMillis.sort(null);
        assertThat(Collections.max(gapsMillis)).isLessThan(maxGapMillis);
        assertThat(city.crossSiteBytes / stateBytes).isLessThan(1.3);
        // A window needs ten round trips to open.
        assertThat(city.getMillis() - startMillis).isLessThan(1.3 * limitMillis + 15 * city.rttMillis);
    }

    @Test
    void stateThatChangesAsFastAsTheLinkStillMoves() {
        city.linkMbps = 20;
        TestExecution task = startTasks(1, 8 * MIB, 1, 0.3).getFirst();

        startMove(task);
        city.runUntil(() -> !gapsMillis.isEmpty(), 15_000);

        assertThat(gapsMillis.getFirst()).isLessThan(4000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void turnsAtTheUplinkContinueWithoutTheLeaderOrAnotherMachine(int deadIndex) {
        city.linkMbps = 100;
        List<TestExecution> tasks = startTasks(30, MIB, 3, 1000);
        tasks.forEach(this::startMove);
        city.advanceMillis(1000);

        sources.get(deadIndex).cutPower();

        city.runUntil(() -> tasks.stream().allMatch(task -> task.isStopped() || !task.node.isAlive()), 3000);
    }

    @ParameterizedTest
    @CsvSource({"1000, 3000, 20", "20, 6000, 150"})
    void stalledMachineKeepsItsRateAndDelaysOthersByAboutItsStalls(
            double mbps, double maxMillis, double maxQueueMillis) {
        city.linkMbps = mbps;
        TestExecution task = startTasks(1, 8 * MIB, 1, 0.02).getFirst();
        task.node.maxStallMillis = 80;

        startMove(task);
        city.runUntil(() -> !gapsMillis.isEmpty(), maxMillis);

        assertThat(city.maxQueueMillis).isLessThan(maxQueueMillis);
    }

    /** Without its stalls in its replies, the first of these takes 40 s. */
    @ParameterizedTest
    @CsvSource({"150, 0", "0, 0.75"})
    void stalledWinnerDoesNotSlowTheOtherMovesOfItsSource(double maxStallMillis, double stolenShare) {
        city.linkMbps = 6000;
        city.rttMillis = 40;
        List<TestExecution> tasks = startTasks(12, 4 * MIB, 1, 0.02);
        StoreNode stalled = city.addNode("c", 0);
        stalled.maxStallMillis = maxStallMillis;
        stalled.stolenShare = stolenShare;

        for (TestExecution task : tasks) {
            StoreNode winner = tasks.indexOf(task) % 8 == 0 ? stalled : winners.getFirst();
            winner.subscribe(task.key, task.node);
            city.runUntil(() -> task.node.getStatus(task.key).copies().containsKey(winner.id), 1000);
            task.node.store.startCutover(task.key, task);
            loadUntilFinal(task, winner, new ArrayStateFile(), null);
            city.advanceMillis(80);
        }

        city.runUntil(() -> gapsMillis.size() == tasks.size(), 3000);
    }

    @Test
    void smallTaskDoesNotWaitForALargeOne() {
        city.linkMbps = 100;
        TestExecution large = startTasks(1, 64 * MIB, 1, 0.001).getFirst();
        TestExecution small = TestExecution.start(city, large.node, StoreCity.createKey("small"), MIB / 8);
        small.saveEverySecond();
        startMove(large);
        city.advanceMillis(1000);

        startMove(small);
        city.advanceMillis(300);

        assertThat(gapsMillis).singleElement().matches(gapMillis -> gapMillis < 50);
        assertThat(large.isStopped()).isFalse();
    }

    @Test
    void longMoveLeavesTheLinkToPeriodicCopiesToo() {
        city.linkMbps = 100;
        TestExecution large = startTasks(1, 256 * MIB, 1, 0).getFirst();
        TestExecution other = TestExecution.start(city, large.node, StoreCity.createKey("other"), 2 * MIB);
        other.changedSharePerSecond = 1;
        StoreNode origin = city.addNode("c", 0);
        other.node.planCopies(other.key, origin);
        other.saveEverySecond();

        startMove(large);
        city.advanceMillis(15_900);

        assertThat(large.isStopped()).isFalse();
        assertThat(origin.getStatus(other.key).newest()).isEqualTo(other.state);
    }

    @Test
    void taskWithoutAWinnerStopsAtOnce() {
        TestExecution task = startTasks(1, MIB, 1, 0.02).getFirst();

        task.node.store.startCutover(task.key, task);
        city.advanceMillis(1);

        assertThat(task.isStopped()).isTrue();
    }

    private List<TestExecution> startTasks(int taskCount, int sizeBytes, int machineCount, double changedShare) {
        for (int index = 0; index < machineCount; index++) {
            sources.add(city.addNode("a", index));
            winners.add(city.addNode("b", index));
        }
        List<TestExecution> tasks = new ArrayList<>();
        for (int index = 0; index < taskCount; index++) {
            TestExecution task = TestExecution.start(
                    city, sources.get(index % machineCount), StoreCity.createKey("task-" + index), sizeBytes);
            task.changedSharePerSecond = changedShare;
            task.saveEverySecond();
            tasks.add(task);
            city.advanceMillis(1000.0 / taskCount);
        }
        city.advanceMillis(1500);
        return tasks;
    }

    /** Starts the cutover as soon as the source knows its winner, so that the store alone decides on every round. */
    private void startMove(TestExecution task) {
        StoreNode winner = winners.get(Math.floorMod(task.key.getTaskId().hashCode(), winners.size()));
        winner.subscribe(task.key, task.node);
        city.events.schedule(Timing.fromMillis(city.rttMillis), () -> task.node.store.startCutover(task.key, task));
        loadUntilFinal(task, winner, new ArrayStateFile(), null);
    }

    /** Keeps the winner's file current, as a preparation does. */
    private void loadUntilFinal(TestExecution task, StoreNode winner, ArrayStateFile file, StateReference base) {
        StateReference minimum = base == null
                ? StateReference.getDefaultInstance()
                : base.toBuilder()
                        .setSequenceNumber(base.getSequenceNumber() + 1)
                        .build();
        winner.store.loadState(task.key, minimum, file, base, result -> {
            StateReference loaded = ((StateResult.Success) result).state();
            if (loaded.getIsFinal()) {
                assertThat(file.content).isEqualTo(task.file.content);
                gapsMillis.add(city.getMillis() - task.stopMillis);
            } else {
                loadUntilFinal(task, winner, file, loaded);
            }
        });
    }
}
