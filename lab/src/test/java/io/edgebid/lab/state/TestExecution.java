package io.edgebid.lab.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.state.ByteRange;
import io.edgebid.core.state.SaveRequest;
import io.edgebid.core.state.StateResult;
import io.edgebid.core.state.StateStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One execution of a task, which changes contiguous runs of its state as time passes, and saves when it is told to. */
final class TestExecution implements StateStore.MovingTask {
    final StateKey key;
    final StoreNode node;
    final ArrayStateFile file;
    /** The content of each state that a save was begun for, by its sequence number. */
    final Map<Long, byte[]> contentsByNumber = new HashMap<>();

    StateReference state;
    double changedSharePerSecond;
    boolean reportsRanges = true;
    double stopMillis = Double.NaN;

    private final StoreCity city;
    private final long fencingToken;
    private final List<ByteRange> changedRanges = new ArrayList<>();
    private double changeMillis;
    private boolean saving;
    private boolean saveDue;

    /** {@code file} has {@code initialState}, which is null for a task that starts from nothing. */
    TestExecution(
            StoreCity city,
            StoreNode node,
            StateKey key,
            long fencingToken,
            ArrayStateFile file,
            StateReference initialState) {
        this.city = city;
        this.node = node;
        this.key = key;
        this.fencingToken = fencingToken;
        this.file = file;
        this.state = initialState;
        this.changeMillis = city.getMillis();
    }

    static TestExecution start(StoreCity city, StoreNode node, StateKey key, int sizeBytes) {
        return new TestExecution(city, node, key, 1, new ArrayStateFile(city.createContent(sizeBytes)), null);
    }

    /** Starts the next execution, once its node has at least {@code minimum}. */
    static TestExecution resume(
            StoreCity city, StoreNode node, StateKey key, long fencingToken, StateReference minimum) {
        ArrayStateFile file = new ArrayStateFile();
        StateResult.Success loaded = (StateResult.Success) node.loadState(key, minimum, file, null);
        return new TestExecution(city, node, key, fencingToken, file, loaded.state());
    }

    void changeBytes(int offset, int length) {
        for (int index = offset; index < offset + length; index++) {
            file.content[index] ^= (byte) city.random.nextInt(1, 256);
        }
        changedRanges.add(new ByteRange(offset, length));
    }

    StateResult trySave() {
        StateResult result = node.saveState(key, createRequest());
        handleResult(result);
        return result;
    }

    StateReference saveAndWait() {
        assertThat(trySave()).isInstanceOf(StateResult.Success.class);
        return state;
    }

    void saveEverySecond() {
        if (!isStopped()) {
            requestSave();
            city.events.schedule(Timing.fromSeconds(1), this::saveEverySecond);
        }
    }

    boolean isStopped() {
        return !Double.isNaN(stopMillis);
    }

    @Override
    public void requestSave() {
        saveDue = saving;
        if (saving) {
            return;
        }
        saving = true;
        int size = file.content.length;
        int length = (int)
                Math.min(size, Math.ceil(size * changedSharePerSecond * (city.getMillis() - changeMillis) / 1000));
        changeMillis = city.getMillis();
        changeBytes(city.random.nextInt(size - length + 1), length);
        node.store.saveState(key, createRequest(), result -> {
            handleResult(result);
            saving = false;
            if (saveDue) {
                requestSave();
            }
        });
    }

    @Override
    public void requestStop() {
        assertThat(isStopped()).isFalse();
        stopMillis = city.getMillis();
        requestSave();
    }

    private SaveRequest createRequest() {
        contentsByNumber.put(state == null ? 1 : state.getSequenceNumber() + 1, file.content.clone());
        return new SaveRequest(
                file, state, reportsRanges ? List.copyOf(changedRanges) : null, fencingToken, 0, isStopped());
    }

    private void handleResult(StateResult result) {
        if (result instanceof StateResult.Success success) {
            state = success.state();
            changedRanges.clear();
        }
    }
}
