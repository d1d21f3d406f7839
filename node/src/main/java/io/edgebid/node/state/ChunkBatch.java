package io.edgebid.node.state;

import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32C;

/** A reusable buffer for a few chunks of one state, which is all of any state that the heap ever has. */
final class ChunkBatch {
    /** 128 KiB, which stay in a core's cache and take the store's thread about 0.1 ms. */
    static final int CAPACITY = 32;

    final ChunkFormat format;
    /** A state's last chunk is padded with zeros. */
    final byte[] data;
    /** Ascending. */
    final int[] indexes = new int[CAPACITY];

    final int[] checksums = new int[CAPACITY];
    /** For each chunk, the sequence number of the state in which it last changed. */
    final long[] changeNumbers = new long[CAPACITY];

    int count;

    private final CRC32C crc = new CRC32C();

    ChunkBatch(ChunkFormat format) {
        this.format = format;
        this.data = new byte[CAPACITY * format.chunkBytes()];
    }

    /** Takes the lowest {@code maxCount} of {@code pending} from {@code firstIndex} on, without their data. */
    void selectChunks(BitSet pending, int firstIndex, int maxCount) {
        count = 0;
        for (int index = pending.nextSetBit(firstIndex);
                index >= 0 && count < maxCount;
                index = pending.nextSetBit(index + 1)) {
            indexes[count++] = index;
        }
    }

    int getLastIndex() {
        return indexes[count - 1];
    }

    int getDataOffset(int position) {
        return position * format.chunkBytes();
    }

    /** Returns the size of {@link #data} without its padding, in a state of {@code sizeBytes}. */
    int getUnpaddedLength(long sizeBytes) {
        return count == 0 ? 0 : getDataOffset(count - 1) + format.getLength(sizeBytes, getLastIndex(), 1);
    }

    /** Completes a batch whose unpadded data has been copied in. */
    void padAndComputeChecksums(long sizeBytes) {
        Arrays.fill(data, getUnpaddedLength(sizeBytes), getDataOffset(count), (byte) 0);
        for (int position = 0; position < count; position++) {
            checksums[position] = computeChecksum(position);
        }
    }

    int computeChecksum(int position) {
        crc.reset();
        crc.update(data, getDataOffset(position), format.chunkBytes());
        return (int) crc.getValue();
    }

    /** Returns how many of the first {@code count} values, from {@code position} on, are consecutive. */
    static int measureRun(int[] values, int position, int count) {
        int end = position + 1;
        while (end < count && values[end] == values[end - 1] + 1) {
            end++;
        }
        return end - position;
    }
}
