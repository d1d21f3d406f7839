package io.edgebid.lab.state;

import static io.edgebid.lab.state.StoreCity.CHUNK_BYTES;
import static io.edgebid.lab.state.StoreCity.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateChunks;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StateTransfer;
import io.edgebid.core.state.FetchRequest;
import io.edgebid.core.state.StatePlan;
import io.edgebid.core.state.StateResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A task's machine copies its states to a replica at another site. */
class StateReplicationTest {
    private static final StateKey KEY = StoreCity.createKey("camera");
    private static final long NOMINAL_MIB = 1 << 20;

    private final StoreCity city = new StoreCity(1);
    private final StoreNode source = city.addNode("a", 0);
    private final StoreNode replica = city.addNode("b", 0, 8 * NOMINAL_MIB);
    private final TestExecution task = TestExecution.start(city, source, KEY, MIB);

    @Test
    void replicaGetsTheWholeStateOnceAndThenOnlyChanges() {
        planCopies(source, replica);
        awaitCopy(task.saveAndWait());
        assertThat(city.chunkBytesSent).isEqualTo(NOMINAL_MIB);

        task.changeBytes(0, 3 * CHUNK_BYTES);
        awaitCopy(task.saveAndWait());

        assertThat(city.chunkBytesSent).isEqualTo(NOMINAL_MIB + 3 * 4096);
        assertThat(replica.readContent(KEY, task.state)).isEqualTo(task.file.content);
    }

    @Test
    void periodicCopiesOfSeveralTasksLeaveTogether() {
        List<TestExecution> tasks = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            tasks.add(TestExecution.start(city, source, StoreCity.createKey("task-" + index), CHUNK_BYTES));
            source.store.setPlan(
                    tasks.getLast().key,
                    new StatePlan(List.of(new StatePlan.Group(List.of(replica.id), 1)), Timing.fromSeconds(3)));
            tasks.getLast().saveAndWait();
        }
        city.advanceMillis(4050);
        city.chunkBytesSent = 0;

        for (TestExecution each : tasks) {
            each.changeBytes(0, 1);
            each.saveAndWait();
            city.advanceMillis(100);
        }
        assertThat(city.chunkBytesSent).isZero();
        city.advanceMillis(250);

        assertThat(tasks)
                .allMatch(each -> each.state.equals(replica.getStatus(each.key).newest()));
    }

    @Test
    void nextExecutionSendsOnlyChangesToAReplicaThatHasAnAncestor() {
        planCopies(source, replica);
        awaitCopy(task.saveAndWait());
        StoreNode winner = city.addNode("c", 0);
        task.changeBytes(0, CHUNK_BYTES);
        planCopies(source, winner);
        TestExecution next = TestExecution.resume(city, winner, KEY, 2, task.saveAndWait());
        next.changeBytes(5 * CHUNK_BYTES, CHUNK_BYTES);
        next.saveAndWait();
        city.chunkBytesSent = 0;

        planCopies(winner, replica);

        assertThat(replica.readContent(KEY, next.state)).isEqualTo(next.file.content);
        assertThat(city.chunkBytesSent).isEqualTo(2 * 4096);
    }

    @Test
    void laterExecutionReplacesANewerStateOfTheOneBefore() {
        StoreNode survivor = city.addNode("a", 1);
        planCopies(source, survivor);
        TestExecution next = TestExecution.resume(city, survivor, KEY, 2, task.saveAndWait());
        planCopies(source, replica);
        for (int count = 0; count < 3; count++) {
            task.changeBytes(count * CHUNK_BYTES, CHUNK_BYTES);
            awaitCopy(task.saveAndWait());
        }
        next.changeBytes(9 * CHUNK_BYTES, 1);

        planCopies(survivor, replica);

        assertThat(replica.readContent(KEY, next.saveAndWait())).isEqualTo(next.file.content);

        task.saveAndWait();
        city.advanceMillis(1000);
        assertThat(replica.getStatus(KEY).newest()).isEqualTo(next.state);
    }

    @Test
    void replicaWhoseStateOnlyHasTheNumberOfAnAncestorGetsEveryChunk() {
        TestExecution.start(city, replica, KEY, MIB).saveAndWait();
        task.saveAndWait();
        task.changeBytes(0, 1);
        task.saveAndWait();

        planCopies(source, replica);

        assertThat(replica.readContent(KEY, task.state)).isEqualTo(task.file.content);
    }

    @Test
    void nodeWithoutTheSecretGetsNothing() {
        StateReference saved = task.saveAndWait();
        StateKey guessed = KEY.toBuilder().setSecret(1).build();
        List<StateResult> results = new ArrayList<>();

        var _ = replica.store.fetchState(
                guessed, new FetchRequest(saved, List.of(source.id), List.of(), true), results::add);
        city.advanceMillis(3000);

        assertThat(results).singleElement().isInstanceOf(StateResult.Failure.class);
        assertThat(city.chunkBytesSent).isZero();
    }

    @Test
    void nextCandidateHasACopyOnlyWhileTheFirstIsSilent() {
        StoreNode spare = city.addNode("c", 0);
        source.store.setPlan(KEY, new StatePlan(List.of(new StatePlan.Group(List.of(replica.id, spare.id), 1)), 0));
        awaitCopy(task.saveAndWait());
        assertThat(spare.getStatus(KEY).newest()).isNull();

        replica.cutPower();
        task.changeBytes(0, 1);
        task.saveAndWait();
        city.runUntil(() -> task.state.equals(spare.getStatus(KEY).newest()), 1500);

        replica.restart();
        awaitCopy(task.state);
        city.advanceMillis(200);
        assertThat(source.getStatus(KEY).copies()).containsOnlyKeys(replica.id);
    }

    @Test
    void invalidFramesChangeNothing() {
        city.advanceMillis(1);
        ByteString chunk = ByteString.copyFrom(new byte[CHUNK_BYTES]);
        UnaryOperator<StateChunks.Builder> addChunk = frame -> {
            frame.getStateBuilder().setSizeBytes(2 * CHUNK_BYTES);
            return frame.setChunkCount(2).addChunkIndexes(1).addChunkAges(0).setData(chunk);
        };
        List<UnaryOperator<StateChunks.Builder>> changes = List.of(
                frame -> frame.setState(frame.getState().toBuilder().setSizeBytes(-1)),
                frame -> frame.setState(frame.getState().toBuilder().setSizeBytes(Long.MAX_VALUE)),
                frame -> frame.setState(frame.getState().toBuilder().setSizeBytes(1)),
                frame -> frame.setState(frame.getState().toBuilder().setChecksum(1)),
                frame -> frame.setBaseSequenceNumber(-1),
                frame -> frame.setBaseSequenceNumber(1),
                frame -> addChunk.apply(frame).setChunkIndexes(0, 2),
                frame -> addChunk.apply(frame).setChunkIndexes(0, -1),
                frame ->
                        addChunk.apply(frame).addChunkIndexes(0).addChunkAges(0).setData(chunk.concat(chunk)),
                frame -> addChunk.apply(frame).clearChunkAges(),
                frame -> addChunk.apply(frame).setChunkAges(0, 9),
                frame -> addChunk.apply(frame).setData(chunk.substring(1)));

        for (UnaryOperator<StateChunks.Builder> change : changes) {
            replica.receiveFrame(source.id, createEmptyState(change));
            city.advanceMillis(1);
            assertThat(replica.getStatus(KEY).newest()).isNull();
            assertThat(replica.store.getUsedBytes()).isZero();
        }

        replica.receiveFrame(source.id, createEmptyState(frame -> frame));
        city.advanceMillis(1);
        assertThat(replica.getStatus(KEY).newest()).isNotNull();
    }

    @Test
    void fullReplicaShowsAtTheSourceAndCostsLittleTraffic() {
        StateKey otherKey = StoreCity.createKey("other");
        TestExecution.start(city, replica, otherKey, 7 * MIB + MIB / 2).saveAndWait();
        planCopies(source, replica);
        task.saveAndWait();

        city.advanceMillis(1000);
        for (int count = 0; count < 100; count++) {
            city.advanceMillis(100);
            assertThat(source.getStatus(KEY).error()).contains("node b/0", "at its limit");
        }
        assertThat(city.chunkBytesSent).isLessThan(4 * NOMINAL_MIB);

        replica.store.removeState(otherKey);
        awaitCopy(task.state);
        assertThat(source.getStatus(KEY).error()).isEmpty();
    }

    @Test
    void corruptReplicaIsFoundAndRepairedWithoutALoad() throws IOException {
        planCopies(source, replica);
        awaitCopy(task.saveAndWait());
        replica.flipByte("states", MIB - 1);
        replica.restart();

        city.advanceMillis(8000);
        source.cutPower();

        assertThat(replica.readContent(KEY, task.state)).isEqualTo(task.file.content);
    }

    @Test
    void cutResumesAnUploadWhereItWas() {
        city.linkMbps = 10;
        planCopies(source, replica);
        task.saveAndWait();
        city.advanceMillis(500);
        city.isCut = (_, _) -> true;
        city.advanceMillis(20_000);
        city.isCut = (_, _) -> false;

        awaitCopy(task.state);

        assertThat(city.chunkBytesSent).isLessThan(NOMINAL_MIB * 11 / 10);
    }

    @Test
    void stalledDisksDelayNoSaveCopyOrLoad() {
        source.syncMillis = 1e6;
        replica.syncMillis = 1e6;
        planCopies(source, replica);
        double startMillis = city.getMillis();

        assertThat(replica.readContent(KEY, task.saveAndWait())).isEqualTo(task.file.content);

        assertThat(city.getMillis() - startMillis).isLessThan(200);
        assertThat(source.findDurableAt(KEY, replica)).isNull();
    }

    private void planCopies(StoreNode sender, StoreNode receiver) {
        sender.planCopies(KEY, receiver);
    }

    private void awaitCopy(StateReference state) {
        city.runUntil(() -> state.equals(source.findDurableAt(KEY, replica)), 10_000);
    }

    private static StateTransfer createEmptyState(UnaryOperator<StateChunks.Builder> change) {
        StateChunks.Builder frame = StateChunks.newBuilder()
                .setState(StateReference.newBuilder().setFencingToken(9).setSequenceNumber(9));
        return StateTransfer.newBuilder()
                .setKey(KEY)
                .setSentNanos(1)
                .setChunks(change.apply(frame))
                .build();
    }
}
