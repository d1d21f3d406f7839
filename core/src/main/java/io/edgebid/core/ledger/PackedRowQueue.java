package io.edgebid.core.ledger;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.RowBlockHeader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A queue of blocks with an index by key. Neither has an object per row, so a million rows add little to a snapshot's
 * encoding, a new leader's copy or a full garbage collection (journal/retained-rows.md).
 *
 * <p>A row's position is its block's number times {@link #MAX_BLOCK_ROW_COUNT}, plus its index in that block. The rows of
 * one hash bucket are linked from the newest to the oldest, so a removal does not have to change the index.
 */
final class PackedRowQueue {
    /** More rows would compress better, but a lookup inflates the whole block. */
    static final int MAX_BLOCK_ROW_COUNT = 256;

    /** A power of two that keeps the chains of a full table short. */
    private static final int BUCKET_COUNT = 1 << 16;

    private static final long[] NO_BUCKETS = {};

    /** Holds the answers of the largest shed, whose duplicate looks them all up. */
    private static final int MAX_INFLATED_BLOCK_COUNT = 128;

    /**
     * @param linkDistances for each row, how many positions earlier the next row of its bucket is
     * @param reader null for a compressed block
     */
    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    private record Entry(RowBlock block, long timeNanos, int[] linkDistances, RowBlock.@Nullable Reader reader) {}

    private final List<Entry> entries = new ArrayList<>();
    private final SequencedMap<Long, RowBlock.Reader> inflatedByBlockNumber = new LinkedHashMap<>();
    private long[] newestPositionByBucket = NO_BUCKETS;

    /** Of the oldest row. Position 0 stands for none. */
    private long firstPosition = MAX_BLOCK_ROW_COUNT;

    private long sizeBytes;

    boolean isEmpty() {
        return entries.isEmpty();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** {@code timeNanos} is that of the block's newest row. */
    void addBlock(RowBlock block, long timeNanos) {
        if (isEmpty()) {
            newestPositionByBucket = new long[BUCKET_COUNT];
            firstPosition += block.header().getRemovedRowCount();
        }
        long position = (getFirstBlockNumber() + entries.size()) * MAX_BLOCK_ROW_COUNT;
        int[] linkDistances = new int[block.getRowCount()];
        for (int rowIndex = 0; rowIndex < linkDistances.length; rowIndex++, position++) {
            int bucket = getBucket(block.header().getKeyHashes(rowIndex));
            linkDistances[rowIndex] = (int) Math.min(position - newestPositionByBucket[bucket], Integer.MAX_VALUE);
            newestPositionByBucket[bucket] = position;
        }
        entries.add(new Entry(block, timeNanos, linkDistances, block.isCompressed() ? null : block.createReader()));
        sizeBytes += block.estimateSize();
    }

    /** Finds the value of the newest row with this key. */
    @Nullable
    ByteString findValue(String key) {
        if (isEmpty()) {
            return null;
        }
        int hash = RowBlock.computeHash(key);
        long position = newestPositionByBucket[getBucket(hash)];
        while (position >= firstPosition) {
            long blockNumber = position / MAX_BLOCK_ROW_COUNT;
            int rowIndex = getRowIndex(position);
            Entry entry = getEntry(blockNumber);
            if (entry.block().header().getKeyHashes(rowIndex) == hash
                    && getReader(blockNumber).getKey(rowIndex).equals(key)) {
                return getReader(blockNumber).getValue(rowIndex);
            }
            position -= entry.linkDistances()[rowIndex];
        }
        return null;
    }

    String getOldestKey() {
        return getReader(getFirstBlockNumber()).getKey(getRowIndex(firstPosition));
    }

    /** Returns one ordered stream per block. */
    Stream<Stream<String>> streamKeysAfter(String key) {
        return IntStream.range(0, entries.size())
                .mapToObj(index ->
                        getReader(getFirstBlockNumber() + index).streamKeysAfter(key, getRemovedRowCount(index)));
    }

    /** Counts the oldest rows up to the first block that is neither older than {@code cutoffNanos} nor excess. */
    int countRemovable(long cutoffNanos, long excessBytes) {
        int rowCount = 0;
        long remainingBytes = excessBytes;
        for (int index = 0;
                index < entries.size() && (entries.get(index).timeNanos() < cutoffNanos || remainingBytes > 0);
                index++) {
            rowCount += entries.get(index).block().getRowCount() - getRemovedRowCount(index);
            remainingBytes -= entries.get(index).block().estimateSize();
        }
        return rowCount;
    }

    /** Removes up to {@code rowCount} rows, and returns how many it removed. */
    int removeOldest(int rowCount) {
        int removedCount = 0;
        while (removedCount < rowCount && !isEmpty()) {
            RowBlock block = entries.getFirst().block();
            int retainedCount = block.getRowCount() - getRowIndex(firstPosition);
            if (rowCount - removedCount < retainedCount) {
                firstPosition += rowCount - removedCount;
                return rowCount;
            }
            removedCount += retainedCount;
            sizeBytes -= block.estimateSize();
            inflatedByBlockNumber.remove(getFirstBlockNumber());
            entries.removeFirst();
            firstPosition = (getFirstBlockNumber() + 1) * MAX_BLOCK_ROW_COUNT;
        }
        if (isEmpty()) {
            newestPositionByBucket = NO_BUCKETS;
        }
        return removedCount;
    }

    void export(RowQueue.BlockSink sink) {
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            RowBlockHeader.Builder header = entry.block().header().toBuilder();
            sink.accept(
                    header.setRemovedRowCount(getRemovedRowCount(index)),
                    entry.block().bytes(),
                    entry.timeNanos());
        }
    }

    void copyRowsFrom(PackedRowQueue source) {
        entries.addAll(source.entries);
        newestPositionByBucket = source.newestPositionByBucket.clone();
        firstPosition = source.firstPosition;
        sizeBytes = source.sizeBytes;
    }

    private RowBlock.Reader getReader(long blockNumber) {
        Entry entry = getEntry(blockNumber);
        if (entry.reader() != null) {
            return entry.reader();
        }
        RowBlock.Reader reader = inflatedByBlockNumber.computeIfAbsent(
                blockNumber, _ -> entry.block().createReader());
        if (inflatedByBlockNumber.size() > MAX_INFLATED_BLOCK_COUNT) {
            inflatedByBlockNumber.pollFirstEntry();
        }
        return reader;
    }

    private Entry getEntry(long blockNumber) {
        return entries.get((int) (blockNumber - getFirstBlockNumber()));
    }

    private long getFirstBlockNumber() {
        return firstPosition / MAX_BLOCK_ROW_COUNT;
    }

    private int getRemovedRowCount(int entryIndex) {
        return entryIndex == 0 ? getRowIndex(firstPosition) : 0;
    }

    private static int getRowIndex(long position) {
        return (int) (position % MAX_BLOCK_ROW_COUNT);
    }

    private static int getBucket(int hash) {
        return hash & (BUCKET_COUNT - 1);
    }
}
