package io.edgebid.node.state;

import io.edgebid.core.proto.StateReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A state whose chunks are being written. It shares each other chunk with its base. */
final class ManifestBuilder {
    /** Odd, with evenly mixed bits: 2^64 divided by the golden ratio. */
    private static final long MIX_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private final ChunkFile chunks;
    private final long sizeBytes;
    private final int[] slots;
    private final int[] checksums;
    private final long[] changeNumbers;

    ManifestBuilder(ChunkFile chunks, @Nullable Manifest base, long sizeBytes) {
        this.chunks = chunks;
        this.sizeBytes = sizeBytes;
        int chunkCount = chunks.getFormat().countChunks(sizeBytes);
        slots = base == null ? new int[chunkCount] : Arrays.copyOf(base.slots, chunkCount);
        checksums = base == null ? new int[chunkCount] : Arrays.copyOf(base.checksums, chunkCount);
        changeNumbers = base == null ? new long[chunkCount] : Arrays.copyOf(base.changeNumbers, chunkCount);
        Arrays.fill(slots, base == null ? 0 : Math.min(base.slots.length, chunkCount), chunkCount, ChunkFile.NO_SLOT);
        chunks.retainSlots(slots);
    }

    void writeChunks(ChunkBatch batch) throws StateException {
        int[] newSlots = chunks.writeChunks(batch);
        for (int position = 0; position < batch.count; position++) {
            int index = batch.indexes[position];
            putChunk(index, newSlots[position], batch.checksums[position], batch.changeNumbers[position]);
        }
    }

    /** Takes over one reference to {@code slot}. */
    void putChunk(int index, int slot, int checksum, long changeNumber) {
        chunks.releaseSlot(slots[index]);
        slots[index] = slot;
        checksums[index] = checksum;
        changeNumbers[index] = changeNumber;
    }

    /** Returns whether the chunks so far are those of {@code state}. */
    boolean matches(StateReference state) {
        return Arrays.stream(slots).noneMatch(slot -> slot == ChunkFile.NO_SLOT)
                && !chunks.containsCorruptSlot(slots)
                && computeChecksum() == state.getChecksum();
    }

    /** See {@code StateReference.checksum}. It is part of the stored and the wire format. */
    long computeChecksum() {
        long combined = sizeBytes;
        for (int checksum : checksums) {
            combined = (combined + Integer.toUnsignedLong(checksum)) * MIX_MULTIPLIER;
            combined ^= combined >>> Integer.SIZE;
        }
        return combined;
    }

    /** Either this or {@link #discard} ends the builder. */
    Manifest build(StateReference state) {
        return new Manifest(chunks, state, slots, checksums, changeNumbers);
    }

    void discard() {
        chunks.releaseSlots(slots);
    }
}
