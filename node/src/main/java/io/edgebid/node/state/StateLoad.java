package io.edgebid.node.state;

import io.edgebid.core.state.StateFile;
import java.util.BitSet;

/** Copies the chunks of a stored state that a task's file lacks to that file. */
final class StateLoad implements FileCopy {
    private final Manifest manifest;
    private final StateFile file;
    private final ChunkBatch batch;
    private final BitSet chunks;
    private int nextIndex;

    /** {@code chunks} are those that {@code file} lacks. The batch is shared. */
    StateLoad(Manifest manifest, StateFile file, BitSet chunks, ChunkBatch batch) {
        file.setSizeBytes(manifest.state.getSizeBytes());
        this.manifest = manifest.retain();
        this.file = file;
        this.batch = batch;
        this.chunks = chunks;
    }

    @Override
    public boolean copyNextBatch() throws StateException {
        batch.selectChunks(chunks, nextIndex, ChunkBatch.CAPACITY);
        manifest.readChunks(batch);
        for (int position = 0, length; position < batch.count; position += length) {
            length = ChunkBatch.measureRun(batch.indexes, position, batch.count);
            int index = batch.indexes[position];
            file.writeBytes(
                    batch.format.getOffset(index),
                    batch.data,
                    batch.getDataOffset(position),
                    batch.format.getLength(manifest.state.getSizeBytes(), index, length));
            nextIndex = index + length;
        }
        return chunks.length() <= nextIndex;
    }

    @Override
    public Manifest finish() {
        return manifest;
    }

    @Override
    public void discard() {
        manifest.release();
    }

    @Override
    public BitSet getCopiedChunks() {
        return chunks;
    }
}
