package io.edgebid.core.model;

/** The memory of blobs in transfer, which a leader's copies and each node's fetches limit alike. */
public final class BlobBuffers {
    /** For all transfers of one kind at one node. */
    public static final int MAX_TOTAL_BYTES = 16 * Checkpoints.MAX_STATE_BYTES;

    /** What the smallest blob counts as, which bounds the number of transfers. */
    private static final int MIN_BUFFER_BYTES = 32 << 10;

    private BlobBuffers() {}

    /** Returns the size of the buffer for a blob of {@code sizeBytes}: a power of two, so that it can be reused. */
    public static int computeBufferBytes(int sizeBytes) {
        return Integer.highestOneBit(Math.max(sizeBytes, MIN_BUFFER_BYTES) - 1) * 2;
    }
}
