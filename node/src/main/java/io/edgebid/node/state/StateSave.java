package io.edgebid.node.state;

import io.edgebid.core.proto.StateReference;
import io.edgebid.core.state.SaveRequest;
import io.edgebid.core.state.StateResult;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Copies the chunks of a task's file that differ from its base to the store. */
final class StateSave implements FileCopy {
    private final SaveRequest request;
    private final ChunkBatch batch;
    private final ChunkBatch baseBatch;
    private final StateReference.Builder state;
    private final @Nullable Manifest base;
    private final ManifestBuilder builder;
    private final BitSet candidates = new BitSet();
    private final BitSet copiedChunks = new BitSet();
    private int nextIndex;

    /** {@code base} is that of the request, or null if the store lacks it. The batches are shared. */
    StateSave(SaveRequest request, @Nullable Manifest base, ChunkFile chunks, ChunkBatch batch, ChunkBatch baseBatch)
            throws StateException {
        ChunkFormat format = chunks.getFormat();
        long sizeBytes = request.file().getSizeBytes();
        if (sizeBytes > format.getMaxStateBytes()) {
            throw new StateException(
                    StateResult.Reason.TOO_LARGE,
                    "a state must have at most %d bytes, got %d".formatted(format.getMaxStateBytes(), sizeBytes));
        }
        this.request = request;
        this.batch = batch;
        this.baseBatch = baseBatch;
        this.state = request.describeState().setSizeBytes(sizeBytes);
        this.base = base == null ? null : base.retain();
        this.builder = new ManifestBuilder(chunks, base, sizeBytes);
        if (base == null || request.changedRanges() == null) {
            addCandidates(0, sizeBytes);
        } else {
            request.changedRanges().forEach(range -> addCandidates(range.offset(), range.getEndOffset()));
            if (sizeBytes != base.state.getSizeBytes()) {
                addCandidates(Math.max(0, Math.min(sizeBytes - 1, base.state.getSizeBytes())), sizeBytes);
            }
        }
    }

    @Override
    public boolean copyNextBatch() throws StateException {
        batch.selectChunks(candidates, nextIndex, ChunkBatch.CAPACITY);
        if (batch.count == 0) {
            return true;
        }
        nextIndex = batch.getLastIndex() + 1;
        for (int position = 0, length; position < batch.count; position += length) {
            length = ChunkBatch.measureRun(batch.indexes, position, batch.count);
            int index = batch.indexes[position];
            request.file()
                    .readBytes(
                            batch.format.getOffset(index),
                            batch.data,
                            batch.getDataOffset(position),
                            batch.format.getLength(state.getSizeBytes(), index, length));
        }
        batch.padAndComputeChecksums(state.getSizeBytes());
        if (base != null) {
            removeUnchangedChunks(base);
        }
        Arrays.fill(batch.changeNumbers, state.getSequenceNumber());
        builder.writeChunks(batch);
        for (int position = 0; position < batch.count; position++) {
            copiedChunks.set(batch.indexes[position]);
        }
        return candidates.length() <= nextIndex;
    }

    @Override
    public Manifest finish() throws StateException {
        StateReference finished = state.setChecksum(builder.computeChecksum()).build();
        if (!builder.matches(finished)) {
            throw new StateException(StateResult.Reason.CORRUPT, "a chunk of the previous state is corrupt");
        }
        Manifest.releaseIfPresent(base);
        return builder.build(finished);
    }

    @Override
    public void discard() {
        Manifest.releaseIfPresent(base);
        builder.discard();
    }

    @Override
    public BitSet getCopiedChunks() {
        return copiedChunks;
    }

    private void addCandidates(long offset, long endOffset) {
        long limitedEndOffset = Math.min(endOffset, state.getSizeBytes());
        if (offset < limitedEndOffset) {
            candidates.set((int) (offset / batch.format.chunkBytes()), batch.format.countChunks(limitedEndOffset));
        }
    }

    /** Equal checksums only select the chunks to compare: one changed chunk in 2^32 has the checksum of the old one. */
    private void removeUnchangedChunks(Manifest previous) throws StateException {
        baseBatch.count = 0;
        for (int position = 0; position < batch.count; position++) {
            int index = batch.indexes[position];
            if (index < previous.checksums.length && previous.checksums[index] == batch.checksums[position]) {
                baseBatch.indexes[baseBatch.count++] = index;
            }
        }
        previous.readChunks(baseBatch);
        int keptCount = 0;
        for (int position = 0, basePosition = 0; position < batch.count; position++) {
            boolean compared =
                    basePosition < baseBatch.count && baseBatch.indexes[basePosition] == batch.indexes[position];
            if (!compared || !hasEqualData(position, basePosition)) {
                moveChunk(position, keptCount++);
            }
            basePosition += compared ? 1 : 0;
        }
        batch.count = keptCount;
    }

    private boolean hasEqualData(int position, int basePosition) {
        return Arrays.equals(
                batch.data,
                batch.getDataOffset(position),
                batch.getDataOffset(position + 1),
                baseBatch.data,
                baseBatch.getDataOffset(basePosition),
                baseBatch.getDataOffset(basePosition + 1));
    }

    private void moveChunk(int position, int newPosition) {
        if (position != newPosition) {
            System.arraycopy(
                    batch.data,
                    batch.getDataOffset(position),
                    batch.data,
                    batch.getDataOffset(newPosition),
                    batch.format.chunkBytes());
            batch.indexes[newPosition] = batch.indexes[position];
            batch.checksums[newPosition] = batch.checksums[position];
        }
    }
}
