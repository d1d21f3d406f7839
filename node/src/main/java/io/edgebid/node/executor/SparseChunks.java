package io.edgebid.node.executor;

import io.edgebid.node.state.ChunkFormat;

/**
 * The content of state files in the simulation of a large city: only the edges of each chunk are not zero. Networks and
 * disks carry whole chunks, but a simulated disk keeps only the edges, which are 1/64 of the bytes. A changed range
 * that crosses a chunk's boundary still changes every chunk that it touches.
 */
public final class SparseChunks {
    public static final int CHUNK_BYTES = ChunkFormat.NOMINAL_CHUNK_BYTES;

    /** At each end of a chunk. It covers the header of a {@link SyntheticState}. */
    public static final int EDGE_BYTES = 32;

    private SparseChunks() {}

    /** Returns how many bytes from {@code offset} on are zero. */
    static int countZeroBytes(int offset) {
        int chunkOffset = offset % CHUNK_BYTES;
        return chunkOffset < EDGE_BYTES ? 0 : Math.max(0, CHUNK_BYTES - EDGE_BYTES - chunkOffset);
    }
}
