package io.edgebid.core.ledger;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.BallotPromise;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.TableRow;
import io.edgebid.core.proto.TableVersion;
import io.edgebid.core.proto.TableWrite;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A witness's copy of another site's failover table, and its promise for that table. */
public final class WitnessedTable {
    private final NavigableMap<String, TableRow> rowsByKey = new TreeMap<>();
    private final List<TableRow> stagedRows = new ArrayList<>();
    private BallotPromise promise = BallotPromise.getDefaultInstance();
    private TableVersion version = TableVersion.getDefaultInstance();
    private TableVersion stagedVersion = TableVersion.getDefaultInstance();

    /** Splits a whole table into writes that each fit in a log entry. There is at least one. */
    public static List<TableWrite> splitTable(String origin, TableVersion version, Collection<TableRow> rows) {
        List<List<TableRow>> parts =
                rows.isEmpty() ? List.of(List.of()) : FrameLimits.splitList(List.copyOf(rows), WorkLimits.CHUNK_BYTES);
        List<TableWrite> writes = new ArrayList<>();
        int rowOffset = 0;
        for (List<TableRow> part : parts) {
            writes.add(TableWrite.newBuilder()
                    .setOrigin(origin)
                    .setVersion(version)
                    .setRowOffset(rowOffset)
                    .setLast(writes.size() == parts.size() - 1)
                    .addAllRows(part)
                    .build());
            rowOffset += part.size();
        }
        return writes;
    }

    public static int compareVersions(TableVersion first, TableVersion second) {
        return first.getBallot() != second.getBallot()
                ? Long.compare(first.getBallot(), second.getBallot())
                : Long.compare(first.getSequenceNumber(), second.getSequenceNumber());
    }

    public BallotPromise getPromise() {
        return promise;
    }

    public TableVersion getVersion() {
        return version;
    }

    public TableVersion getStagedVersion() {
        return stagedVersion;
    }

    public int getStagedRowCount() {
        return stagedRows.size();
    }

    public Stream<TableRow> streamRowsAfter(String key) {
        return rowsByKey.tailMap(key, false).values().stream();
    }

    /** Returns whether {@code write} continues what is stored. A table never goes back to an older version. */
    public boolean canApply(TableWrite write) {
        if (compareVersions(write.getVersion(), version) <= 0) {
            return false;
        }
        if (write.hasPrevious()) {
            return write.getPrevious().equals(version);
        }
        return write.getRowOffset() == 0
                ? compareVersions(write.getVersion(), stagedVersion) > 0
                : write.getVersion().equals(stagedVersion) && write.getRowOffset() == stagedRows.size();
    }

    void setPromise(BallotPromise newPromise) {
        promise = newPromise;
    }

    void applyWrite(TableWrite write) {
        if (write.hasPrevious()) {
            putRows(write.getVersion(), write.getRowsList());
            return;
        }
        if (write.getRowOffset() == 0) {
            stagedRows.clear();
        }
        stagedVersion = write.getVersion();
        stagedRows.addAll(write.getRowsList());
        if (write.getLast()) {
            rowsByKey.clear();
            putRows(stagedVersion, stagedRows);
            stagedRows.clear();
            stagedVersion = TableVersion.getDefaultInstance();
        }
    }

    void export(String origin, Consumer<LedgerRecord.Builder> sink) {
        sink.accept(LedgerRecord.newBuilder().setPutBallotPromise(promise));
        for (TableWrite write : splitTable(origin, version, rowsByKey.values())) {
            sink.accept(LedgerRecord.newBuilder().setWriteTable(write));
        }
        for (TableWrite write : splitTable(origin, stagedVersion, stagedRows)) {
            sink.accept(
                    LedgerRecord.newBuilder().setWriteTable(write.toBuilder().clearLast()));
        }
    }

    private void putRows(TableVersion newVersion, List<TableRow> rows) {
        version = newVersion;
        for (TableRow row : rows) {
            if (row.getRowValue().equals(ByteString.EMPTY)) {
                rowsByKey.remove(row.getRowKey());
            } else {
                rowsByKey.put(row.getRowKey(), row);
            }
        }
    }
}
