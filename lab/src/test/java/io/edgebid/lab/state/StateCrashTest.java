package io.edgebid.lab.state;

import static io.edgebid.lab.state.StoreCity.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.state.StatePlan;
import io.edgebid.core.state.StateResult;
import io.edgebid.lab.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A task moves from a source to a winner, each of which has a replica, while machines lose power. */
class StateCrashTest {
    private static final StateKey KEY = StoreCity.createKey("camera");

    private StoreCity city;
    private StoreNode source;
    private StoreNode winner;
    private TestExecution task;
    private final Map<StoreNode, Runnable> plans = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void powerLossAtEveryStepLeavesOnlyWholeStatesAndLosesNoDurableOne(int nodeIndex) {
        int crashStep = 0;
        while (runMoveWithCrash(nodeIndex, crashStep)) {
            crashStep++;
        }

        assertThat(crashStep).isGreaterThan(50);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void copiesConvergeAfterRandomFaultsAndLeakNoChunk(int seed) {
        startCity(seed);
        city.faultProbability = city.random.nextDouble(0.15);
        city.linkMbps = city.random.nextInt(2, 100);
        List<StoreNode> receivers = plans.keySet().stream().skip(1).toList();
        for (int count = 0; count < 60; count++) {
            if (city.random.nextInt(4) == 0) {
                task.file.setSizeBytes(city.random.nextInt(100 * CHUNK_BYTES));
            }
            int offset = city.random.nextInt(task.file.content.length + 1);
            task.changeBytes(
                    offset, city.random.nextInt(task.file.content.length - offset + 1) >> city.random.nextInt(6));
            task.reportsRanges = city.random.nextBoolean();
            task.saveAndWait();
            StoreNode node = receivers.get(city.random.nextInt(receivers.size()));
            node.syncMillis = city.random.nextInt(500);
            if (city.random.nextInt(8) == 0) {
                restartAndVerify(node, /* emptyDisk= */ city.random.nextInt(3) == 0);
            }
            city.advanceMillis(city.random.nextInt(400));
        }

        assertConverged(task.state);
        plans.keySet().forEach(node -> node.store.setPlan(KEY, StatePlan.NONE));
        // A frame that is still on its way would store a copy again.
        city.advanceMillis(1000);
        plans.keySet().forEach(node -> node.store.removeState(KEY));
        city.advanceMillis(1000);
        plans.keySet().forEach(node -> node.store.removeState(KEY));
        city.advanceMillis(3000);
        assertThat(plans.keySet()).allMatch(node -> node.store.getUsedBytes() == 0);
    }

    private static IntStream generateSeeds() {
        return IntStream.range(0, Integer.getInteger("edgebid.stateSeedCount", 100));
    }

    /** Returns whether the move had that many steps at the node. */
    private boolean runMoveWithCrash(int nodeIndex, int crashStep) {
        startCity(crashStep);
        city.advanceMillis(1);
        StoreNode victim = List.copyOf(plans.keySet()).get(nodeIndex);
        int[] stepCount = {0};
        city.stepListener = node -> {
            if (node.equals(victim) && stepCount[0]++ == crashStep) {
                victim.cutPower();
            }
        };
        task.changedSharePerSecond = 0.2;
        task.saveEverySecond();
        city.events.schedule(Timing.fromMillis(1500), () -> source.store.startCutover(KEY, task));
        city.events.runUntil(() -> !victim.isAlive(), Timing.fromMillis(4000));
        if (victim.isAlive()) {
            assertThat(task.state.getIsFinal()).isTrue();
            return false;
        }
        city.stepListener = _ -> {};
        if (victim.equals(source)) {
            task.stopMillis = city.getMillis();
        }
        city.advanceMillis(100);

        restartAndVerify(victim, /* emptyDisk= */ false);

        if (!victim.equals(source)) {
            city.runUntil(() -> task.state != null && task.state.getIsFinal(), 10_000);
            assertConverged(task.state);
        } else if (source.getStatus(KEY).newest() != null) {
            assertConverged(source.getStatus(KEY).newest());
        }
        return true;
    }

    private void startCity(int seed) {
        city = new StoreCity(seed);
        source = city.addNode("a", 0);
        winner = city.addNode("b", 0);
        StoreNode sourceReplica = city.addNode("a", 1);
        StoreNode winnerReplica = city.addNode("b", 1);
        plans.clear();
        plans.put(source, () -> source.planCopies(KEY, sourceReplica));
        plans.put(winner, () -> {
            winner.planCopies(KEY, winnerReplica, sourceReplica);
            winner.subscribe(KEY, source);
        });
        plans.put(sourceReplica, () -> {});
        plans.put(winnerReplica, () -> {});
        plans.values().forEach(Runnable::run);
        task = TestExecution.start(city, source, KEY, 100 * CHUNK_BYTES + 3);
    }

    /** Whatever the node has told its worker or another node to be durable must still be there. */
    private void restartAndVerify(StoreNode node, boolean emptyDisk) {
        List<StateReference> promised = new ArrayList<>();
        promised.add(node.getStatus(KEY).durable());
        node.cutPower();
        if (emptyDisk) {
            node.disk = new MemoryDisk();
        } else if (city.faultProbability == 0) {
            plans.keySet().forEach(other -> promised.add(other.findDurableAt(KEY, node)));
        }
        node.restart();
        StateReference recovered = node.getStatus(KEY).newest();
        if (!emptyDisk) {
            assertThat(promised).noneMatch(state -> StateReferences.isNewer(state, recovered));
        }
        if (recovered != null) {
            assertThat(node.readContent(KEY, recovered))
                    .isEqualTo(task.contentsByNumber.get(recovered.getSequenceNumber()));
        }
        plans.get(node).run();
    }

    private void assertConverged(StateReference minimum) {
        for (StoreNode node : plans.keySet()) {
            ArrayStateFile file = new ArrayStateFile();
            StateResult.Success loaded = (StateResult.Success) node.loadState(KEY, minimum, file, null);
            assertThat(file.content)
                    .isEqualTo(task.contentsByNumber.get(loaded.state().getSequenceNumber()));
        }
    }
}
