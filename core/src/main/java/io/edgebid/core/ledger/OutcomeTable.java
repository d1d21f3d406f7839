package io.edgebid.core.ledger;

import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.StoredOutcome;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replies given to clients, by idempotency key, oldest first. */
public final class OutcomeTable {
    private static final long MAX_SIZE_BYTES = 48L << 20;
    private static final int ROW_OVERHEAD_BYTES = 200;

    private record Row(StoredOutcome outcome, long timeNanos) {}

    private final SequencedMap<String, Row> rows = new LinkedHashMap<>();
    private long sizeBytes;

    public @Nullable StoredOutcome findByKey(String idempotencyKey) {
        Row row = rows.get(idempotencyKey);
        return row == null ? null : row.outcome();
    }

    public boolean isFull() {
        return sizeBytes >= MAX_SIZE_BYTES;
    }

    public int countStoredBefore(long cutoffNanos) {
        return (int) rows.values().stream()
                .takeWhile(row -> row.timeNanos() < cutoffNanos)
                .count();
    }

    void put(StoredOutcome outcome, long timeNanos) {
        Row previous = rows.putLast(outcome.getIdempotencyKey(), new Row(outcome, timeNanos));
        sizeBytes += estimateSize(outcome) - (previous == null ? 0 : estimateSize(previous.outcome()));
    }

    void removeOldest(int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            sizeBytes -= estimateSize(rows.pollFirstEntry().getValue().outcome());
        }
    }

    void export(Consumer<LedgerRecord.Builder> recordConsumer) {
        for (Row row : rows.values()) {
            recordConsumer.accept(LedgerRecord.newBuilder().setPutOutcome(row.outcome()));
        }
    }

    void copyRowsFrom(OutcomeTable source) {
        rows.putAll(source.rows);
        sizeBytes = source.sizeBytes;
    }

    private static int estimateSize(StoredOutcome outcome) {
        return outcome.getSerializedSize() + ROW_OVERHEAD_BYTES;
    }
}
