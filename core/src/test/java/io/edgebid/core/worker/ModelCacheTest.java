package io.edgebid.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.MachineModels;
import io.edgebid.core.proto.ModelDeviceNeeds;
import io.edgebid.core.proto.ModelInstruction;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.proto.TaskSpec;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker keeps its one machine of 100 MiB within its memory, with no help from a leader. */
class ModelCacheTest {
    private final List<Assignment> tasks = new ArrayList<>();
    private final ManualStore store = new ManualStore();
    private final ModelCache cache = new ModelCache(store, new ExecutionListener() {}, _ -> tasks);

    @BeforeEach
    void declareMachine() {
        cache.setMachines(List.of(new Machine(0, 4, 100)), 0);
    }

    @Test
    void taskEvictsSmallIdleModelsFirstAndNeverItsOwn() {
        loadModel("own", 10);
        loadModel("small", 20);
        loadModel("large", 60);

        startTask("own", 30);

        assertThat(listResidentModels()).containsExactly("own", "large");
    }

    @Test
    void taskEvictsAnIdleServerThatItsDeviceHasNoMemoryFor() {
        cache.setMachines(List.of(new Machine(0, 4, 100, null, List.of(new Device("0", 4, null, 1000)))), 0);
        for (String model : List.of("large", "small", "third")) {
            declareServer(model, 1);
            store.deviceNeeds.add(ModelDeviceNeeds.newBuilder()
                    .setModel(model)
                    .setMemoryMib(model.equals("large") ? 600 : 300)
                    .build());
            cache.applyInstruction(
                    ModelInstruction.newBuilder()
                            .addDeviceIds("0")
                            .setLoad(ModelSpec.newBuilder().setModel(model).setMemoryMib(1))
                            .build(),
                    0);
        }
        assertThat(listResidentModels()).containsExactly("large", "small");

        Assignment.Builder task = createTask("command", 1, "0").toBuilder();
        task.getSpecBuilder().setDeviceMemoryMib(200);
        cache.makeRoom(task.build(), 0);

        assertThat(listResidentModels()).containsExactly("large");
    }

    @Test
    void readsEachTaskOnceWhateverTheNumberOfModels() {
        IntStream.range(0, 100).forEach(index -> startTask("model-" + index, 1));
        AtomicInteger readCount = new AtomicInteger();
        List<Assignment> countedTasks = new AbstractList<>() {
            @Override
            public Assignment get(int index) {
                readCount.incrementAndGet();
                return tasks.get(index);
            }

            @Override
            public int size() {
                return tasks.size();
            }
        };

        MachineMemory memory = new MachineMemory(store, countedTasks, List.copyOf(store.entries.values()));

        assertThat(memory.getUsedMib()).isEqualTo(100);
        assertThat(readCount).hasValue(100);
    }

    @Test
    void skipsALoadThatDoesNotFitBesideTheTasks() {
        startTask("running", 50);

        loadModel("too-large", 51);
        loadModel("fitting", 50);

        assertThat(listResidentModels()).containsExactly("running", "fitting");
    }

    @Test
    void loadWaitsUntilAnUnloadHasEnded() {
        loadModel("old", 80);
        cache.applyInstruction(
                ModelInstruction.newBuilder().setUnloadedModel("old").build(), 0);
        loadModel("new", 80);
        cache.step(0);
        assertThat(listResidentModels()).isEmpty();

        store.entries.clear();
        cache.step(0);

        assertThat(listResidentModels()).containsExactly("new");
    }

    @Test
    void copyThatWasLoadedForALargerTaskIsEvictedOnceItsUserEnds() {
        loadModel("shared", 90);
        startTask("shared", 10);
        startTask("other", 50);
        assertThat(listResidentModels()).containsExactly("shared", "other");

        tasks.removeFirst();
        cache.evictFromOverfullMachines(0);

        assertThat(listResidentModels()).containsExactly("other");
    }

    @Test
    void idleServerWithoutADeviceIsEvictedForATaskOnADevice() {
        declareServer("detector", 60);
        loadModel("detector", 60);

        cache.makeRoom(createTask("detector", 10, "0"), 0);

        assertThat(listResidentModels()).isEmpty();
    }

    @Test
    void modelHasAtMostOneServerOnEachDevice() {
        declareServer("detector", 10);
        for (List<String> deviceIds : List.of(List.of("0"), List.of("2"), List.of("0", "1"))) {
            cache.applyInstruction(
                    ModelInstruction.newBuilder()
                            .addAllDeviceIds(deviceIds)
                            .setLoad(ModelSpec.newBuilder().setModel("detector"))
                            .build(),
                    0);
        }
        assertThat(store.entries.keySet()).map(ModelStore.Key::device).containsExactly("0", "2");

        cache.makeRoom(createTask("detector", 10, "0", "1"), 0);

        assertThat(store.entries.values())
                .map(ModelStore.Entry::state)
                .containsExactly(ModelStore.State.UNLOADING, ModelStore.State.LOADED);
    }

    @Test
    void countsTheWeightsOfATaskThatStillWaitsForItsServer() {
        declareServer("waiting", 50);
        loadModel("idle", 40);
        tasks.add(createTask("waiting", 5));

        startTask("next", 20);

        assertThat(listResidentModels()).containsExactly("next");
    }

    @Test
    void loweredMemoryEvictsIdleModels() {
        loadModel("cached", 80);

        cache.setMachines(List.of(new Machine(0, 4, 50)), 0);
        cache.step(0);

        assertThat(listResidentModels()).isEmpty();
    }

    @Test
    void modelsWithoutMemoryDoNotAccumulate() {
        for (int index = 0; index < 100; index++) {
            startTask("model-" + index, 0);
            tasks.clear();
        }

        assertThat(listResidentModels()).hasSize(Models.MAX_CACHED_COUNT + 1);
    }

    @Test
    void reportsAListWhenItChangesAndOncePerLease() {
        assertThat(cache.takeChanges(0)).hasSize(1);
        assertThat(cache.takeChanges(1)).isEmpty();

        loadModel("cached", 10);

        assertThat(cache.takeChanges(2)).flatMap(MachineModels::getModelsList).hasSize(1);
        assertThat(cache.takeChanges(3)).isEmpty();
        assertThat(cache.takeChanges(Timing.WORKER_LEASE)).hasSize(1);
    }

    private void loadModel(String model, int memoryMib) {
        cache.applyInstruction(
                ModelInstruction.newBuilder()
                        .setLoad(ModelSpec.newBuilder().setModel(model).setMemoryMib(memoryMib))
                        .build(),
                0);
    }

    private void startTask(String model, int memoryMib) {
        Assignment assignment = createTask(model, memoryMib);
        cache.makeRoom(assignment, 0);
        tasks.add(assignment);
        store.loadModel(new ModelStore.Key(0, "", model), Models.toModelSpec(assignment.getSpec()), 0);
    }

    private void declareServer(String model, int weightsMib) {
        store.servers.add(ModelServerLimits.newBuilder()
                .setModel(model)
                .setWeightsMib(weightsMib)
                .build());
    }

    private static Assignment createTask(String model, int memoryMib, String... deviceIds) {
        Assignment.Builder task = Assignment.newBuilder()
                .setSpec(TaskSpec.newBuilder().setModel(model).setMemoryMib(memoryMib));
        List.of(deviceIds).forEach(id -> task.addDevicesBuilder().setId(id));
        return task.build();
    }

    private List<String> listResidentModels() {
        return store.listEntries().stream()
                .filter(entry -> entry.state() == ModelStore.State.LOADED)
                .map(entry -> entry.key().model())
                .toList();
    }

    /** Loads at once, and never finishes an unload. */
    private final class ManualStore implements ModelStore, TaskExecutor {
        final Map<Key, Entry> entries = new LinkedHashMap<>();
        final List<ModelServerLimits> servers = new ArrayList<>();
        final List<ModelDeviceNeeds> deviceNeeds = new ArrayList<>();

        @Override
        public List<ModelDeviceNeeds> listDeviceNeeds() {
            return deviceNeeds;
        }

        @Override
        public List<ModelServerLimits> listModelServers() {
            return servers;
        }

        @Override
        public boolean runsProcesses() {
            return !servers.isEmpty();
        }

        @Override
        public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
            throw new UnsupportedOperationException("the cache starts no task");
        }

        @Override
        public ModelStore getModelStore() {
            return this;
        }

        @Override
        public Cost estimateCost(ModelSpec spec) {
            return new Cost(spec.getMemoryMib(), 0);
        }

        @Override
        public void loadModel(Key key, ModelSpec spec, long nowNanos) {
            entries.putIfAbsent(key, new Entry(key, spec.getMemoryMib(), State.LOADED, 0, 0));
        }

        @Override
        public void unloadModel(Key key, long nowNanos) {
            entries.computeIfPresent(key, (_, entry) -> new Entry(key, entry.memoryMib(), State.UNLOADING, 0, 0));
        }

        @Override
        public List<Entry> listEntries() {
            return entries.values().stream()
                    .map(entry -> new Entry(entry.key(), entry.memoryMib(), entry.state(), countUsers(entry.key()), 0))
                    .toList();
        }

        @Override
        public void setListener(Listener listener) {}

        private int countUsers(Key key) {
            return (int) tasks.stream()
                    .filter(task -> task.getSpec().getModel().equals(key.model()))
                    .count();
        }
    }
}
