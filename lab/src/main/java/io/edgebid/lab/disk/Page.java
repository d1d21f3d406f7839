package io.edgebid.lab.disk;

import static io.edgebid.node.executor.SparseChunks.CHUNK_BYTES;
import static io.edgebid.node.executor.SparseChunks.EDGE_BYTES;

import io.edgebid.node.executor.SparseChunks;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A part of a file in memory. While it has only {@link SparseChunks}, it stores their edges alone. */
final class Page {
    static final int SIZE_BYTES = 64 << 10;

    private static final int INTERIOR_BYTES = CHUNK_BYTES - 2 * EDGE_BYTES;
    private static final byte[] ZEROS = new byte[SIZE_BYTES];

    /** It may end early, and the rest is then zero. */
    private byte[] bytes = {};

    private boolean sparse = true;

    /** Takes {@code length} bytes from {@code data}. */
    void writeBytes(int offset, ByteBuffer data, int length) {
        if (sparse && offset % CHUNK_BYTES == 0 && length % CHUNK_BYTES == 0 && hasZeroInteriors(data, length)) {
            ensureLength(toEdgeOffset(offset + length), toEdgeOffset(SIZE_BYTES));
            for (int start = offset; start < offset + length; start += CHUNK_BYTES) {
                data.get(bytes, toEdgeOffset(start), EDGE_BYTES)
                        .position(data.position() + INTERIOR_BYTES)
                        .get(bytes, toEdgeOffset(start) + EDGE_BYTES, EDGE_BYTES);
            }
        } else {
            expandChunks();
            ensureLength(offset + length, SIZE_BYTES);
            data.get(bytes, offset, length);
        }
    }

    /** Appends {@code length} bytes to {@code buffer}. */
    void readBytes(int offset, ByteBuffer buffer, int length) {
        int end = offset + length;
        if (!sparse) {
            int storedLength = Math.clamp(bytes.length - offset, 0, length);
            buffer.put(bytes, Math.min(offset, bytes.length), storedLength).put(ZEROS, 0, length - storedLength);
            return;
        }
        int baseIndex = buffer.position() - offset;
        buffer.put(ZEROS, 0, length);
        int edgesEnd = Math.min(bytes.length, toEdgeOffset(end + CHUNK_BYTES - 1));
        for (int edgeOffset = toEdgeOffset(offset); edgeOffset < edgesEnd; edgeOffset += EDGE_BYTES) {
            int edgeIndex = edgeOffset / EDGE_BYTES;
            int edgeStart = edgeIndex / 2 * CHUNK_BYTES + edgeIndex % 2 * (CHUNK_BYTES - EDGE_BYTES);
            int start = Math.max(offset, edgeStart);
            int count = Math.min(end, edgeStart + EDGE_BYTES) - start;
            if (count > 0) {
                buffer.put(baseIndex + start, bytes, edgeOffset + start - edgeStart, count);
            }
        }
    }

    /** Makes every byte from {@code offset} on zero. */
    void truncate(int offset) {
        if (offset % CHUNK_BYTES != 0) {
            expandChunks();
        }
        bytes = Arrays.copyOf(bytes, Math.min(bytes.length, sparse ? toEdgeOffset(offset) : offset));
    }

    private void expandChunks() {
        if (sparse) {
            ByteBuffer content = ByteBuffer.allocate(bytes.length / (2 * EDGE_BYTES) * CHUNK_BYTES);
            readBytes(0, content, content.capacity());
            bytes = content.array();
            sparse = false;
        }
    }

    private void ensureLength(int minLength, int maxLength) {
        if (bytes.length < minLength) {
            bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, minLength, maxLength));
        }
    }

    private static int toEdgeOffset(int offset) {
        return offset / CHUNK_BYTES * 2 * EDGE_BYTES;
    }

    private static boolean hasZeroInteriors(ByteBuffer data, int length) {
        ByteBuffer zeros = ByteBuffer.wrap(ZEROS, 0, INTERIOR_BYTES);
        for (int start = data.position(); start < data.position() + length; start += CHUNK_BYTES) {
            if (!data.slice(start + EDGE_BYTES, INTERIOR_BYTES).equals(zeros)) {
                return false;
            }
        }
        return true;
    }
}
