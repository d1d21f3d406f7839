package io.edgebid.node.state;

import io.edgebid.core.proto.StateChunks;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.state.StateFile;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Writes a task's first whole state to its file while that arrives, so that the load after the transfer has little left. */
final class EarlyLoad {
    private final StateFile file;
    private @Nullable StateReference state;

    /** The file has this many of the first chunks of {@link #state}. */
    private int chunkCount;

    EarlyLoad(StateFile file) {
        this.file = file;
    }

    StateFile getFile() {
        return file;
    }

    /** {@code batch} has the chunks of {@code frame}. One that does not continue the file is left to the load. */
    void writeChunks(StateChunks frame, ChunkBatch batch) {
        if (frame.getBaseSequenceNumber() != 0
                || batch.count == 0
                || batch.indexes[0] != chunkCount
                || batch.getLastIndex() != chunkCount + batch.count - 1
                || (state != null && !state.equals(frame.getState()))) {
            return;
        }
        if (state == null) {
            state = frame.getState();
            file.setSizeBytes(state.getSizeBytes());
        }
        file.writeBytes(
                batch.format.getOffset(chunkCount),
                batch.data,
                0,
                frame.getData().size());
        chunkCount += batch.count;
    }

    BitSet findMissingChunks(Manifest manifest) {
        BitSet missing = manifest.findChangedChunks(manifest.findBaseNumber(state));
        missing.set(Math.min(chunkCount, manifest.slots.length), manifest.slots.length);
        return missing;
    }
}
