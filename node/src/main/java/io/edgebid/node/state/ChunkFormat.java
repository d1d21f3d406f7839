package io.edgebid.node.state;

import io.edgebid.core.state.StateStore;

/**
 * How a state is divided into chunks, which are the unit of change, storage and verification.
 *
 * @param chunkBytes {@link #NOMINAL_CHUNK_BYTES}, except in a simulation whose states are scaled down
 */
public record ChunkFormat(int chunkBytes) {
    /** One page, so that a write needs no read. Limits and windows count a chunk of any format as this. */
    public static final int NOMINAL_CHUNK_BYTES = 4096;

    public static final ChunkFormat STANDARD = new ChunkFormat(NOMINAL_CHUNK_BYTES);

    public ChunkFormat {
        if (chunkBytes <= 0 || NOMINAL_CHUNK_BYTES % chunkBytes != 0) {
            throw new IllegalArgumentException("chunkBytes must divide " + NOMINAL_CHUNK_BYTES + ", got " + chunkBytes);
        }
    }

    /** Returns the size that {@code sizeBytes} of this format stand for. */
    public long toNominalBytes(long sizeBytes) {
        return sizeBytes * (NOMINAL_CHUNK_BYTES / chunkBytes);
    }

    long getMaxStateBytes() {
        return StateStore.MAX_STATE_BYTES / toNominalBytes(1);
    }

    int countChunks(long sizeBytes) {
        return Math.toIntExact(Math.ceilDiv(sizeBytes, chunkBytes));
    }

    long getOffset(int chunkIndex) {
        return (long) chunkIndex * chunkBytes;
    }

    /** Returns the bytes of a state of {@code sizeBytes} in {@code chunkCount} chunks from {@code firstIndex} on. */
    int getLength(long sizeBytes, int firstIndex, int chunkCount) {
        return (int) (Math.min(sizeBytes, getOffset(firstIndex + chunkCount)) - getOffset(firstIndex));
    }
}
