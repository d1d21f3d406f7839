package io.edgebid.lab.state;

import static io.edgebid.lab.state.StoreCity.CHUNK_BYTES;
import static io.edgebid.lab.state.StoreCity.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.state.ByteRange;
import io.edgebid.core.state.SaveRequest;
import io.edgebid.core.state.StateResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's store: its saves and loads, its limits, and a damaged disk. */
class StateStorageTest {
    private static final StateKey KEY = StoreCity.createKey("camera");

    private final StoreCity city = new StoreCity(1);
    private final StoreNode node = city.addNode("a", 0, 4 << 20);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 32 * CHUNK_BYTES, MIB + 5})
    void stateOfAnySizeSurvivesAPowerLoss(int sizeBytes) {
        TestExecution task = TestExecution.start(city, node, KEY, sizeBytes);
        StateReference state = task.saveAndWait();
        city.runUntil(() -> state.equals(node.getStatus(KEY).durable()), 1000);

        node.restart();

        assertThat(node.getStatus(KEY).newest()).isEqualTo(state);
        assertThat(node.readContent(KEY, state)).isEqualTo(task.file.content);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyChangedChunksAreStoredAndLoaded(boolean reportsRanges) {
        TestExecution task = TestExecution.start(city, node, KEY, MIB);
        task.reportsRanges = reportsRanges;
        StateReference first = task.saveAndWait();
        ArrayStateFile prepared = new ArrayStateFile(task.file.content.clone());
        task.changeBytes(10 * CHUNK_BYTES - 1, 2);
        List<ByteRange> expected = List.of(new ByteRange(9 * CHUNK_BYTES, 2 * CHUNK_BYTES));

        assertThat(((StateResult.Success) task.trySave()).changedRanges()).isEqualTo(expected);

        assertThat(node.loadState(KEY, task.state, prepared, first))
                .isEqualTo(new StateResult.Success(task.state, expected));
        assertThat(prepared.content).isEqualTo(task.file.content);
        assertThat(prepared.writtenBytes).isEqualTo(2 * CHUNK_BYTES);
    }

    @Test
    void changeThatKeepsItsChunksChecksumIsStored() {
        TestExecution task = TestExecution.start(city, node, KEY, CHUNK_BYTES);
        task.reportsRanges = false;
        long checksum = task.saveAndWait().getChecksum();
        // Adding the generator polynomial changes no CRC-32C.
        byte[] polynomial = HexFormat.of().parseHex("f176ec0501");
        for (int index = 0; index < polynomial.length; index++) {
            task.file.content[index] ^= polynomial[index];
        }

        assertThat(task.saveAndWait().getChecksum()).isEqualTo(checksum);
        assertThat(node.readContent(KEY, task.state)).isEqualTo(task.file.content);
    }

    @Test
    void changeOfSizeNeedsNoRange() {
        TestExecution task = TestExecution.start(city, node, KEY, 5 * CHUNK_BYTES + 3);
        StateReference prepared = task.saveAndWait();
        ArrayStateFile file = new ArrayStateFile(task.file.content.clone());
        for (int sizeBytes : List.of(2 * CHUNK_BYTES + 7, 2 * CHUNK_BYTES, 9 * CHUNK_BYTES + 1, 0, 3)) {
            int keptBytes = Math.min(sizeBytes, task.file.content.length);
            byte[] content = city.createContent(sizeBytes);
            System.arraycopy(task.file.content, 0, content, 0, keptBytes);
            task.file.content = content;

            assertThat(node.loadState(KEY, task.saveAndWait(), file, prepared)).isInstanceOf(StateResult.Success.class);

            assertThat(file.content).isEqualTo(content);
            prepared = task.state;
        }
    }

    @Test
    void manyChangesShareFewSyncsAndReuseTheirSpace() throws IOException {
        List<TestExecution> tasks = IntStream.range(0, 200)
                .mapToObj(index -> TestExecution.start(city, node, StoreCity.createKey("task-" + index), CHUNK_BYTES))
                .toList();
        for (TestExecution task : tasks) {
            task.changedSharePerSecond = 1;
            task.saveEverySecond();
            city.advanceMillis(5);
        }
        node.syncCount = 0;

        city.advanceMillis(100_000);

        assertThat(node.syncCount).isLessThan(3 * 100);
        assertThat(node.readFile("states").length).isLessThan(3 * tasks.size() * CHUNK_BYTES);
        assertThat(node.readFile("states.index").length).isLessThan(3 << 20);
    }

    @Test
    void smallChangesStayInFewWritesAsTheFileAges() {
        TestExecution task = TestExecution.start(city, node, KEY, 2 * MIB);
        task.changedSharePerSecond = 0.04;
        task.saveEverySecond();
        city.advanceMillis(500_000);
        node.writeCount = 0;

        city.advanceMillis(100_000);

        // Each save has about 21 chunks, and each commit writes the index once.
        assertThat(node.writeCount).isLessThan(100 * 7);
    }

    @Test
    void fullStoreRefusesASaveAndKeepsItsStatesUntilOneIsRemoved() throws IOException {
        StateKey otherKey = StoreCity.createKey("other");
        TestExecution other = TestExecution.start(city, node, otherKey, 2 * MIB);
        other.saveAndWait();
        TestExecution task = TestExecution.start(city, node, KEY, 3 * MIB / 2);
        StateReference first = task.saveAndWait();
        byte[] firstContent = task.file.content.clone();
        task.changeBytes(0, MIB);

        assertFailure(task.trySave(), StateResult.Reason.STORE_FULL, "at its limit of 4194304 bytes");
        city.advanceMillis(1);
        assertThat(node.getStatus(KEY).error()).contains("at its limit");
        assertThat(node.readContent(KEY, first)).isEqualTo(firstContent);

        node.store.removeState(otherKey);
        city.advanceMillis(1100);
        assertThat(node.readContent(KEY, task.saveAndWait())).isEqualTo(task.file.content);
        assertThat(node.getStatus(KEY).error()).isEmpty();

        node.store.removeState(KEY);
        city.advanceMillis(1100);
        assertThat(node.readFile("states")).isEmpty();
        node.restart();
        assertThat(node.statuses).isEmpty();
    }

    @Test
    void refusedWriteFailsOnlyItsSave() {
        TestExecution task = TestExecution.start(city, node, KEY, MIB);
        node.writesFail = true;
        assertFailure(task.trySave(), StateResult.Reason.STORE_FULL, "No space left on device");
        assertThat(node.store.getUsedBytes()).isZero();

        node.writesFail = false;

        assertThat(node.readContent(KEY, task.saveAndWait())).isEqualTo(task.file.content);
    }

    @Test
    void stateOverTheLimitIsRefused() {
        assertFailure(
                TestExecution.start(city, node, KEY, 1024 * MIB + 1).trySave(),
                StateResult.Reason.TOO_LARGE,
                "at most");
    }

    @Test
    void fileThatShrinksDuringItsSaveFailsThat() {
        TestExecution task = TestExecution.start(city, node, KEY, MIB);
        city.stepListener = _ -> task.file.content = new byte[1];
        city.advanceMillis(0);

        List<StateResult> results = new ArrayList<>();
        task.file.content = city.createContent(MIB);
        node.store.saveState(KEY, new SaveRequest(task.file, null, null, 1, 0, false), results::add);
        city.advanceMillis(10);

        assertFailure(results.getFirst(), StateResult.Reason.FILE_ERROR, "the file has 1 bytes");
        assertThat(node.store.getUsedBytes()).isZero();
    }

    @Test
    void corruptChunkFailsALoadAndTheNextSaveIsWhole() throws IOException {
        TestExecution task = TestExecution.start(city, node, KEY, MIB);
        StateReference state = task.saveAndWait();
        node.flipByte("states", 100);

        assertFailure(
                node.loadState(KEY, state, new ArrayStateFile(), null),
                StateResult.Reason.CORRUPT,
                "offset 96 of the file 'states'");
        city.advanceMillis(1);
        assertThat(node.getStatus(KEY).newest()).isNull();
        assertThat(node.getStatus(KEY).durable()).isNull();
        assertThat(node.getStatus(KEY).error()).contains("does not match its checksum");

        assertThat(task.saveAndWait().getSequenceNumber()).isEqualTo(2);
        assertThat(node.readContent(KEY, task.state)).isEqualTo(task.file.content);
    }

    @Test
    void corruptIndexStopsTheStartAndNamesItsFiles() throws IOException {
        TestExecution.start(city, node, KEY, MIB).saveAndWait();
        city.advanceMillis(100);
        node.flipByte("states.index", 100);

        assertThatThrownBy(node::restart)
                .hasMessageContaining("'states.index' is corrupt")
                .hasMessageContaining("delete the files 'states' and 'states.index'");
    }

    @Test
    void waitingLoadIsCancelledByTheNextAndByARemoval() {
        StateReference state = TestExecution.start(city, node, KEY, MIB).saveAndWait();
        StateReference lost = state.toBuilder().setSequenceNumber(2).build();
        List<StateResult> results = new ArrayList<>();

        node.store.loadState(KEY, lost, new ArrayStateFile(), null, results::add);
        assertThat(node.readContent(KEY, state)).hasSize(MIB);
        node.store.loadState(KEY, lost, new ArrayStateFile(), null, results::add);
        node.store.removeState(KEY);
        city.advanceMillis(1);

        assertThat(results).hasSize(2).allSatisfy(result -> assertFailure(result, StateResult.Reason.CANCELLED, ""));
    }

    private static void assertFailure(StateResult result, StateResult.Reason expectedReason, String expectedText) {
        assertThat(result).isInstanceOfSatisfying(StateResult.Failure.class, failure -> {
            assertThat(failure.reason()).isEqualTo(expectedReason);
            assertThat(failure.message()).contains(expectedText);
        });
    }
}
