package io.edgebid.core.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.RowBlockHeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows that never change and are removed oldest first, with a look-up by key. All but the newest are packed into
 * blocks. Each replica packs by its own clock, so only the rows and their order are the same on all of them.
 */
final class RowQueue<T extends MessageLite> {
    /** A burst of this many placements pays nothing for packing. */
    static final int MAX_RECENT_ROW_COUNT = 4096;

    /** Packs large rows sooner. */
    private static final int MAX_RECENT_BYTES = 2 << 20;
    /** What an unpacked row takes on the heap beyond its encoded size. */
    private static final int RECENT_ROW_OVERHEAD_BYTES = 200;

    /** A row expires with the newest of its block, and so this much later at most. */
    private static final long MAX_BLOCK_DURATION = Timing.fromMillis(1000);

    /** Receives each block of a snapshot, with the local time of its newest row. */
    interface BlockSink {
        void accept(RowBlockHeader.Builder header, ByteString bytes, long timeNanos);
    }

    private record Row<T extends MessageLite>(String key, T value, long timeNanos) {
        int estimateSize() {
            return key.length() + value.getSerializedSize() + RECENT_ROW_OVERHEAD_BYTES;
        }
    }

    private final Parser<T> parser;
    private final boolean compressed;
    private final PackedRowQueue packedRows = new PackedRowQueue();
    private final Deque<Row<T>> recentRows = new ArrayDeque<>();
    private final Map<String, Row<T>> recentByKey = new HashMap<>();
    private long recentBytes;

    /** With {@code compressed}, reading a packed row inflates its whole block. */
    RowQueue(Parser<T> parser, boolean compressed) {
        this.parser = parser;
        this.compressed = compressed;
    }

    /** Estimates the memory in use. */
    long getSizeBytes() {
        return packedRows.getSizeBytes() + recentBytes;
    }

    /** Finds the newest row with this key. */
    @Nullable
    T findByKey(String key) {
        Row<T> row = recentByKey.get(key);
        if (row != null) {
            return row.value();
        }
        ByteString value = packedRows.findValue(key);
        try {
            return value == null ? null : parser.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the packed ledger row with key " + key + " is malformed", e);
        }
    }

    String getOldestKey() {
        return packedRows.isEmpty() ? recentRows.getFirst().key() : packedRows.getOldestKey();
    }

    /** Returns the keys above {@code key}, as streams that are each in order. */
    Stream<Stream<String>> streamKeysAfter(String key) {
        Stream<String> recentKeys = recentByKey.keySet().stream()
                .filter(recentKey -> recentKey.compareTo(key) > 0)
                .sorted();
        return Stream.concat(Stream.of(recentKeys), packedRows.streamKeysAfter(key));
    }

    /** Counts the oldest rows that were added before {@code cutoffNanos}, or must go for the rest to fit {@code maxBytes}. */
    int countRemovable(long cutoffNanos, long maxBytes) {
        int rowCount = packedRows.countRemovable(cutoffNanos, getSizeBytes() - maxBytes);
        return packedRows.isEmpty()
                ? (int) recentRows.stream()
                        .takeWhile(row -> row.timeNanos() < cutoffNanos)
                        .count()
                : rowCount;
    }

    void add(String key, T value, long timeNanos) {
        Row<T> row = new Row<>(key, value, timeNanos);
        recentRows.add(row);
        recentByKey.put(key, row);
        recentBytes += row.estimateSize();
        while (recentRows.size() > MAX_RECENT_ROW_COUNT || recentBytes > MAX_RECENT_BYTES) {
            List<Row<T>> rows = selectBlockRows(recentRows);
            rows.forEach(_ -> removeOldestRecent());
            RowBlock block = packRows(rows);
            packedRows.addBlock(compressed ? block.compress() : block, findNewestNanos(rows));
        }
    }

    /** Appends a block of a snapshot, before any call of {@link #add}. */
    void restoreBlock(RowBlock block, long timeNanos) {
        packedRows.addBlock(block, timeNanos);
    }

    void removeOldest(int rowCount) {
        for (int removedCount = packedRows.removeOldest(rowCount); removedCount < rowCount; removedCount++) {
            removeOldestRecent();
        }
    }

    void export(BlockSink sink) {
        packedRows.export(sink);
        for (List<Row<T>> remaining = List.copyOf(recentRows); !remaining.isEmpty(); ) {
            List<Row<T>> rows = selectBlockRows(remaining);
            RowBlock block = packRows(rows);
            sink.accept(block.header().toBuilder(), block.bytes(), findNewestNanos(rows));
            remaining = remaining.subList(rows.size(), remaining.size());
        }
    }

    void copyRowsFrom(RowQueue<T> source) {
        packedRows.copyRowsFrom(source.packedRows);
        recentRows.addAll(source.recentRows);
        recentByKey.putAll(source.recentByKey);
        recentBytes = source.recentBytes;
    }

    private void removeOldestRecent() {
        Row<T> row = recentRows.removeFirst();
        recentByKey.remove(row.key(), row);
        recentBytes -= row.estimateSize();
    }

    /** Returns the first of {@code candidates}, as many as form one block. */
    private List<Row<T>> selectBlockRows(Iterable<Row<T>> candidates) {
        List<Row<T>> rows = new ArrayList<>();
        int sizeBytes = 0;
        for (Row<T> row : candidates) {
            if (rows.size() == PackedRowQueue.MAX_BLOCK_ROW_COUNT
                    || sizeBytes >= WorkLimits.CHUNK_BYTES
                    || (!rows.isEmpty() && row.timeNanos() - rows.getFirst().timeNanos() > MAX_BLOCK_DURATION)) {
                break;
            }
            rows.add(row);
            sizeBytes += row.key().length() + row.value().getSerializedSize();
        }
        return rows;
    }

    private RowBlock packRows(List<Row<T>> rows) {
        return RowBlock.packRows(
                rows.stream().map(Row::key).toList(),
                rows.stream().map(row -> row.value().toByteString()).toList());
    }

    private long findNewestNanos(List<Row<T>> rows) {
        return rows.stream().mapToLong(Row::timeNanos).max().orElseThrow();
    }
}
