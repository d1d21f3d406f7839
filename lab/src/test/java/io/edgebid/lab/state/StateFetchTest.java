package io.edgebid.lab.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.state.FetchRequest;
import io.edgebid.core.state.StateResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is about to run a task gets its state from the holders that a ledger names. The origin is site a. */
class StateFetchTest {
    private static final StateKey KEY = StoreCity.createKey("camera");

    private final StoreCity city = new StoreCity(1);
    private final StoreNode source = city.addNode("b", 0);
    private final StoreNode replica = city.addNode("b", 1);
    private final StoreNode originCopy = city.addNode("a", 0);
    private final StoreNode winner = city.addNode("c", 0, 2 << 20);
    private final TestExecution task = TestExecution.start(city, source, KEY, StoreCity.MIB);
    private final List<StateResult> results = new ArrayList<>();
    private StateReference first;

    @BeforeEach
    void copyFirstState() {
        source.planCopies(KEY, replica, originCopy);
        first = task.saveAndWait();
        city.advanceMillis(2000);
        city.chunkBytesSent = 0;
    }

    @Test
    void recoveryGetsANewerStateThanItsLedgerNamesFromOneHolder() {
        source.planCopies(KEY, replica);
        StateReference second = saveChange();
        source.cutPower();
        city.chunkBytesSent = 0;

        assertThat(fetchState(first, /* urgent= */ true, 500)).isEqualTo(second);
        assertThat(city.chunkBytesSent).isLessThan(11 * (1L << 20) / 10);
    }

    @Test
    void finalStateTakesAnotherWayAroundACut() {
        task.stopMillis = 0;
        StateReference last = saveChange();
        city.isCut = (sender, receiver) -> sender.site().equals("b") && receiver.equals(winner.id);

        assertThat(fetchState(last, /* urgent= */ true, 3000)).isEqualTo(last);
    }

    @Test
    void lostFinalStateIsReplacedByTheNewestThatIsLeft() {
        source.planCopies(KEY, replica);
        task.stopMillis = 0;
        StateReference last = saveChange();
        source.cutPower();
        replica.cutPower();
        double startMillis = city.getMillis();

        assertThat(fetchState(last, /* urgent= */ true, 5000)).isEqualTo(first);
        assertThat(city.getMillis() - startMillis).isGreaterThan(3000);
    }

    @Test
    void nodeThatIsCutOffNeverGivesUpAState() {
        city.isCut = (_, receiver) -> receiver.equals(winner.id);
        startFetch(first, /* urgent= */ true);
        city.advanceMillis(600_000);
        assertThat(results).isEmpty();

        city.isCut = (_, _) -> false;

        city.runUntil(() -> !results.isEmpty(), 2000);
        assertThat(winner.readContent(KEY, first)).isEqualTo(task.file.content);
    }

    @Test
    void preparationThatReachesNoHolderFails() {
        city.isCut = (_, receiver) -> receiver.equals(winner.id);

        assertFailure(/* urgent= */ false, StateResult.Reason.UNREACHABLE);
    }

    @Test
    void stateThatNoHolderHasIsLost() {
        List.of(source, replica, originCopy).forEach(node -> node.store.removeState(KEY));

        assertFailure(/* urgent= */ true, StateResult.Reason.LOST);
    }

    @Test
    void fullStoreFailsTheFetch() {
        TestExecution.start(city, winner, StoreCity.createKey("other"), 3 * StoreCity.MIB / 2)
                .saveAndWait();

        assertFailure(/* urgent= */ false, StateResult.Reason.STORE_FULL);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.2})
    void stateGoesToTheTasksFileWhileItArrives(double faultProbability) {
        city.faultProbability = faultProbability;
        ArrayStateFile file = new ArrayStateFile();
        var _ = winner.store.fetchState(
                KEY, new FetchRequest(first, List.of(source.id), List.of(), false, false, file), results::add);
        city.runUntil(() -> !results.isEmpty(), 60_000);
        long earlyBytes = file.writtenBytes;
        StateReference second = saveChange();

        assertThat(winner.loadState(KEY, second, file, null)).isInstanceOf(StateResult.Success.class);

        assertThat(file.content).isEqualTo(task.file.content);
        assertThat(earlyBytes == StoreCity.MIB).isEqualTo(faultProbability == 0);
        assertThat(file.writtenBytes).isBetween((long) StoreCity.MIB, (long) StoreCity.MIB + StoreCity.CHUNK_BYTES);
    }

    private StateReference saveChange() {
        task.changeBytes(0, 1);
        task.saveAndWait();
        city.advanceMillis(100);
        return task.state;
    }

    private void startFetch(StateReference expected, boolean urgent) {
        List<NodeId> holders = List.of(source.id, replica.id, originCopy.id);
        var _ = winner.store.fetchState(KEY, new FetchRequest(expected, holders, List.of(), urgent), results::add);
    }

    private StateReference fetchState(StateReference expected, boolean urgent, double timeoutMillis) {
        startFetch(expected, urgent);
        city.runUntil(() -> !results.isEmpty(), timeoutMillis);
        return ((StateResult.Success) results.getFirst()).state();
    }

    private void assertFailure(boolean urgent, StateResult.Reason reason) {
        startFetch(first, urgent);
        city.runUntil(() -> !results.isEmpty(), 6000);
        assertThat(((StateResult.Failure) results.getFirst()).reason()).isEqualTo(reason);
    }
}
