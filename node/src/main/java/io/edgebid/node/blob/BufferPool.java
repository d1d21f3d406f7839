package io.edgebid.node.blob;

import io.edgebid.core.model.Checkpoints;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reuses the buffers of transfers. One lives long enough to be promoted, so a new one for each blob made collections long
 * and frequent (journal/large-checkpoints.md).
 */
final class BufferPool {
    private final Deque<byte[]> freeBuffers = new ArrayDeque<>();
    private boolean used;

    /** Returns a buffer of at least {@code size} bytes. Its users limit how many they hold. */
    byte[] takeBuffer(int size) {
        if (size <= Chunks.CHUNK_BYTES) {
            return new byte[size];
        }
        used = true;
        return freeBuffers.isEmpty() ? new byte[Checkpoints.MAX_STATE_BYTES] : freeBuffers.pop();
    }

    void releaseBuffer(byte[] buffer) {
        if (buffer.length == Checkpoints.MAX_STATE_BYTES) {
            freeBuffers.push(buffer);
        }
    }

    /** Drops one free buffer if none was taken since the previous call. */
    void trimPool() {
        if (!used) {
            freeBuffers.poll();
        }
        used = false;
    }
}
