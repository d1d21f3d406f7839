package io.edgebid.node.state;

import io.edgebid.core.model.StateReferences;
import io.edgebid.core.proto.StateReference;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One immutable state on this node's disk: where each of its chunks is. It takes 16 bytes of heap for each chunk. Its
 * slots are not reused until each holder has released it.
 */
final class Manifest {
    final StateReference state;
    final int[] slots;
    final int[] checksums;
    /** See {@link ChunkBatch#changeNumbers}. They give the changes since any ancestor, which need not be stored. */
    final long[] changeNumbers;

    private final ChunkFile chunks;
    private int holderCount = 1;

    /** Takes over one reference to each slot. The caller is its first holder. */
    Manifest(ChunkFile chunks, StateReference state, int[] slots, int[] checksums, long[] changeNumbers) {
        this.chunks = chunks;
        this.state = state;
        this.slots = slots;
        this.checksums = checksums;
        this.changeNumbers = changeNumbers;
    }

    Manifest retain() {
        holderCount++;
        return this;
    }

    void release() {
        if (--holderCount == 0) {
            chunks.releaseSlots(slots);
        } else if (holderCount < 0) {
            throw new IllegalStateException("a manifest was released more often than it was retained");
        }
    }

    static void releaseIfPresent(@Nullable Manifest manifest) {
        if (manifest != null) {
            manifest.release();
        }
    }

    static @Nullable StateReference findState(@Nullable Manifest manifest) {
        return manifest == null ? null : manifest.state;
    }

    /** Returns whether a read has found one of its chunks corrupt. */
    boolean isCorrupt() {
        return chunks.containsCorruptSlot(slots);
    }

    /** Returns the sequence number from which a holder of {@code other} needs the changes: 0 if it needs every chunk. */
    long findBaseNumber(@Nullable StateReference other) {
        return other != null && StateReferences.descendsFrom(state, other) ? other.getSequenceNumber() : 0;
    }

    BitSet findChangedChunks(long baseNumber) {
        BitSet changed = new BitSet(slots.length);
        for (int index = 0; index < slots.length; index++) {
            if (changeNumbers[index] > baseNumber) {
                changed.set(index);
            }
        }
        return changed;
    }

    /** Fills in the batch's selected chunks, and verifies them. */
    void readChunks(ChunkBatch batch) throws StateException {
        for (int position = 0; position < batch.count; position++) {
            batch.checksums[position] = checksums[batch.indexes[position]];
            batch.changeNumbers[position] = changeNumbers[batch.indexes[position]];
        }
        chunks.readChunks(slots, batch);
    }
}
