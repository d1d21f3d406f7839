package io.edgebid.core.failover;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TableHeader;
import io.edgebid.core.proto.TableRoundTrips;
import io.edgebid.core.proto.TableRow;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The content of a failover table, and its encoding as rows. The first character of a key gives the type of its value. */
record TableRows(TableHeader header, TableRoundTrips roundTrips, List<TaskRecord> tasks, List<StoredOutcome> outcomes) {
    private static final String HEADER_KEY = "h";
    private static final String ROUND_TRIPS_KEY = "r";
    private static final String TASK_PREFIX = "t";
    private static final String CHECKPOINT_PREFIX = "c";
    private static final String OUTCOME_PREFIX = "o";

    /** Ignores a row of an unknown type, which the replicator keeps. */
    static TableRows decodeRows(List<TableRow> rows) {
        TableHeader header = TableHeader.getDefaultInstance();
        TableRoundTrips roundTrips = TableRoundTrips.getDefaultInstance();
        List<TaskRecord> tasks = new ArrayList<>();
        Map<String, Checkpoint> checkpointsByTaskId = new HashMap<>();
        List<StoredOutcome> outcomes = new ArrayList<>();
        for (TableRow row : rows) {
            try {
                switch (row.getRowKey().substring(0, 1)) {
                    case HEADER_KEY -> header = TableHeader.parseFrom(row.getRowValue());
                    case ROUND_TRIPS_KEY -> roundTrips = TableRoundTrips.parseFrom(row.getRowValue());
                    case TASK_PREFIX -> tasks.add(TaskRecord.parseFrom(row.getRowValue()));
                    case CHECKPOINT_PREFIX ->
                        checkpointsByTaskId.put(row.getRowKey().substring(1), Checkpoint.parseFrom(row.getRowValue()));
                    case OUTCOME_PREFIX -> outcomes.add(StoredOutcome.parseFrom(row.getRowValue()));
                    default -> {}
                }
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("cannot parse row " + row.getRowKey() + " of a failover table", e);
            }
        }
        tasks.replaceAll(task -> {
            Checkpoint checkpoint = checkpointsByTaskId.get(task.getSpec().getId());
            return checkpoint == null
                    ? task
                    : task.toBuilder().setCheckpoint(checkpoint).build();
        });
        return new TableRows(header, roundTrips, tasks, outcomes);
    }

    static TableRow encodeHeader(TableHeader header) {
        return encodeRow(HEADER_KEY, header);
    }

    static TableRow encodeRoundTrips(TableRoundTrips roundTrips) {
        return encodeRow(ROUND_TRIPS_KEY, roundTrips);
    }

    /** Leaves out the checkpoint, which is most of its size and changes at other times. A null {@code task} removes the row. */
    static TableRow encodeTask(String taskId, @Nullable TaskRecord task) {
        return encodeRow(
                TASK_PREFIX + taskId,
                task == null ? null : task.toBuilder().clearCheckpoint().build());
    }

    /** A null {@code task}, or one without a checkpoint, removes the row. */
    static TableRow encodeCheckpoint(String taskId, @Nullable TaskRecord task) {
        return encodeRow(CHECKPOINT_PREFIX + taskId, task == null ? null : task.getCheckpoint());
    }

    /** A null {@code outcome} removes the row. */
    static TableRow encodeOutcome(String idempotencyKey, @Nullable StoredOutcome outcome) {
        return encodeRow(OUTCOME_PREFIX + idempotencyKey, outcome);
    }

    private static TableRow encodeRow(String key, @Nullable MessageLite value) {
        return TableRow.newBuilder()
                .setRowKey(key)
                .setRowValue(value == null ? ByteString.EMPTY : value.toByteString())
                .build();
    }
}
