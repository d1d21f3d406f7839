package io.edgebid.node.state;

import io.edgebid.core.model.StateReferences;
import io.edgebid.core.proto.StateChunks;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.state.ByteRange;
import io.edgebid.core.state.SaveRequest;
import io.edgebid.core.state.StateFile;
import io.edgebid.core.state.StateFileException;
import io.edgebid.core.state.StateResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the saves and loads of one task, one at a time. */
final class FileCopies {
    private sealed interface Operation {
        Consumer<StateResult> onEnded();
    }

    private record Save(SaveRequest request, Consumer<StateResult> onEnded) implements Operation {}

    private record Load(
            StateReference minimum,
            StateFile file,
            @Nullable StateReference base,
            Consumer<StateResult> onEnded) implements Operation {}

    private final TaskStates task;
    private final StoreContext context;
    private final Deque<Operation> operations = new ArrayDeque<>();
    private final ChangeMeter changes = new ChangeMeter();
    /** That of the first operation, unless that is a load whose state has yet to arrive. */
    private @Nullable FileCopy activeCopy;
    /** The state that the task's file had last. A newer one may have arrived, from which the task does not continue. */
    private @Nullable Manifest fileManifest;

    private @Nullable EarlyLoad earlyLoad;

    FileCopies(TaskStates task, StoreContext context) {
        this.task = task;
        this.context = context;
    }

    ChangeMeter getChanges() {
        return changes;
    }

    boolean isIdle() {
        return operations.isEmpty();
    }

    /** Frees the slots of a state that only the task's file had, once the task has left this node. */
    void releaseOutdatedManifest() {
        if (fileManifest != null && !fileManifest.equals(task.findNewest())) {
            setFileManifest(null);
        }
    }

    /** Has arriving chunks written to {@code file} until the next load. Null ends that. */
    void setEarlyFile(@Nullable StateFile file) {
        if (earlyLoad == null || !earlyLoad.getFile().equals(file)) {
            earlyLoad = file == null ? null : new EarlyLoad(file);
        }
    }

    /** The shared batch has the chunks of {@code frame}. */
    void handleChunks(StateChunks frame) {
        try {
            if (earlyLoad != null) {
                earlyLoad.writeChunks(frame, context.batch());
            }
        } catch (StateFileException _) {
            // The load writes every chunk, and reports the error if it lasts.
            earlyLoad = null;
        }
    }

    void addSave(SaveRequest request, Consumer<StateResult> onSaved) {
        addOperation(new Save(request, onSaved));
    }

    void addLoad(
            StateReference minimum, StateFile file, @Nullable StateReference base, Consumer<StateResult> onLoaded) {
        addOperation(new Load(minimum, file, base, onLoaded));
    }

    /** Called whenever the task's newest state has changed. */
    void startNextIfReady() {
        if (activeCopy != null || operations.isEmpty()) {
            return;
        }
        try {
            activeCopy = createCopy(operations.getFirst());
        } catch (StateException | StateFileException e) {
            failOperation(e);
            return;
        }
        if (activeCopy != null) {
            continueCopy(activeCopy);
        } else if (operations.size() > 1) {
            endOperation(new StateResult.Failure(StateResult.Reason.CANCELLED, "a later save or load has replaced it"));
        }
    }

    void dropCorruptManifest() {
        if (fileManifest != null && fileManifest.isCorrupt()) {
            setFileManifest(null);
        }
    }

    void cancelAll() {
        discardCopy();
        setFileManifest(null);
        while (!operations.isEmpty()) {
            operations
                    .removeFirst()
                    .onEnded()
                    .accept(new StateResult.Failure(StateResult.Reason.CANCELLED, "the task's state was removed"));
        }
    }

    private void addOperation(Operation operation) {
        operations.add(operation);
        startNextIfReady();
    }

    private @Nullable FileCopy createCopy(Operation operation) throws StateException {
        Manifest newest = task.findNewest();
        return switch (operation) {
            case Save(SaveRequest request, var _) -> {
                Manifest base = Stream.of(fileManifest, newest)
                        .filter(manifest -> manifest != null && manifest.state.equals(request.base()))
                        .findFirst()
                        .orElse(null);
                yield new StateSave(request, base, context.chunks(), context.batch(), context.baseBatch());
            }
            case Load load ->
                newest == null || StateReferences.isNewer(load.minimum(), newest.state)
                        ? null
                        : new StateLoad(newest, load.file(), takeMissingChunks(load, newest), context.batch());
        };
    }

    private BitSet takeMissingChunks(Load load, Manifest manifest) {
        EarlyLoad early = earlyLoad;
        earlyLoad = null;
        return early != null && early.getFile().equals(load.file()) && load.base() == null
                ? early.findMissingChunks(manifest)
                : manifest.findChangedChunks(manifest.findBaseNumber(load.base()));
    }

    private void continueCopy(FileCopy copy) {
        if (!copy.equals(activeCopy)) {
            return;
        }
        try {
            if (copy.copyNextBatch()) {
                finishCopy(copy, copy.finish());
            } else {
                // Unlike a queued task, a timer lets the loop read its sockets first.
                context.loop().schedule(0, () -> continueCopy(copy));
            }
        } catch (StateException | StateFileException e) {
            failOperation(e);
        }
    }

    private void finishCopy(FileCopy copy, Manifest manifest) {
        activeCopy = null;
        Operation operation = operations.removeFirst();
        long stateBytes = (long) manifest.slots.length * ChunkFormat.NOMINAL_CHUNK_BYTES;
        long nowNanos = context.loop().nanoTime();
        if (operation instanceof Save(SaveRequest request, var _) && request.base() != null) {
            long changedBytes = (long) copy.getCopiedChunks().cardinality() * ChunkFormat.NOMINAL_CHUNK_BYTES;
            changes.recordChanges(stateBytes, changedBytes, nowNanos);
        } else {
            changes.recordWholeState(stateBytes, nowNanos);
        }
        setFileManifest(manifest);
        operation
                .onEnded()
                .accept(new StateResult.Success(manifest.state, listRanges(copy.getCopiedChunks(), manifest.state)));
        if (operation instanceof Save) {
            task.addSavedState(manifest);
        }
        startNextIfReady();
    }

    private void failOperation(Exception error) {
        discardCopy();
        StateResult.Failure failure = error instanceof StateException known
                ? known.toFailure()
                : new StateResult.Failure(
                        StateResult.Reason.FILE_ERROR, "cannot copy the task's state file: " + error.getMessage());
        Operation operation = operations.removeFirst();
        operation.onEnded().accept(failure);
        if (failure.reason() == StateResult.Reason.CORRUPT) {
            task.handleCorruption((StateException) error);
        } else if (operation instanceof Save) {
            task.setError(failure.message());
        }
        startNextIfReady();
    }

    private void endOperation(StateResult result) {
        operations.removeFirst().onEnded().accept(result);
        startNextIfReady();
    }

    private void discardCopy() {
        if (activeCopy != null) {
            activeCopy.discard();
            activeCopy = null;
        }
    }

    private void setFileManifest(@Nullable Manifest manifest) {
        Manifest.releaseIfPresent(fileManifest);
        fileManifest = manifest;
    }

    private List<ByteRange> listRanges(BitSet chunks, StateReference state) {
        ChunkFormat format = context.chunks().getFormat();
        List<ByteRange> ranges = new ArrayList<>();
        for (int start = chunks.nextSetBit(0), end; start >= 0; start = chunks.nextSetBit(end)) {
            end = chunks.nextClearBit(start);
            ranges.add(
                    new ByteRange(format.getOffset(start), format.getLength(state.getSizeBytes(), start, end - start)));
        }
        return ranges;
    }
}
