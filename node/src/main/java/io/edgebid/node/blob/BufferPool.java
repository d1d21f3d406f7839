package io.edgebid.node.blob;

import io.edgebid.core.model.BlobBuffers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Reuses the buffers of transfers. One lives long enough to be promoted, so a new one for each blob made collections long
 * and frequent (journal/large-checkpoints.md).
 */
final class BufferPool {
    private final Map<Integer, Deque<byte[]>> freeBuffersBySize = new HashMap<>();
    private boolean used;

    /** Returns a buffer of at least {@code size} bytes. Its users limit how many they hold. */
    byte[] takeBuffer(int size) {
        if (size <= Chunks.CHUNK_BYTES) {
            return new byte[size];
        }
        used = true;
        int bufferBytes = BlobBuffers.computeBufferBytes(size);
        Deque<byte[]> freeBuffers = getFreeBuffers(bufferBytes);
        return freeBuffers.isEmpty() ? new byte[bufferBytes] : freeBuffers.pop();
    }

    void releaseBuffer(byte[] buffer) {
        if (buffer.length > Chunks.CHUNK_BYTES) {
            getFreeBuffers(buffer.length).push(buffer);
        }
    }

    /** Drops one free buffer of each size if none was taken since the previous call. */
    void trimPool() {
        if (!used) {
            freeBuffersBySize.values().forEach(Deque::poll);
        }
        used = false;
    }

    private Deque<byte[]> getFreeBuffers(int bufferBytes) {
        return freeBuffersBySize.computeIfAbsent(bufferBytes, _ -> new ArrayDeque<>());
    }
}
