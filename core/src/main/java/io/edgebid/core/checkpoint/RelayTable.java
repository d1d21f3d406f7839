package io.edgebid.core.checkpoint;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.RelayedResult;
import io.edgebid.core.proto.RelayedStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statuses that a witness keeps for origins, one for each attempt. A state or a completion is
 * also a ledger row, since its host may be gone before the next leader of this site could hear it again.
 */
final class RelayTable {
    /** The tasks of several hosts at their limit. Past it, an origin's oldest status is dropped, and the ledger gets no row. */
    private static final int MAX_STATUS_COUNT = 4 * ReservationTable.MAX_COUNT_PER_FOREIGN_ORIGIN;

    private record Key(String origin, String host, Attempt attempt) {
        static Key of(RelayedStatus relayed) {
            return new Key(
                    relayed.getOrigin(), relayed.getHost(), relayed.getStatus().getAttempt());
        }
    }

    private final LeaderContext context;
    private final Map<String, SequencedMap<Key, RelayedStatus>> statusesByOrigin = new LinkedHashMap<>();

    /** The status of each ledger row, with the id of that row. */
    private final Map<Key, RelayedStatus> rows = new HashMap<>();

    RelayTable(LeaderContext context) {
        this.context = context;
        for (RelayedResult row : context.getLedger().listRelayedResults()) {
            RelayedStatus relayed = parseRow(row);
            rows.put(Key.of(relayed), relayed);
            getStatuses(relayed.getOrigin()).put(Key.of(relayed), relayed);
        }
    }

    /** Returns each origin's statuses, the least recently changed first. */
    List<Collection<RelayedStatus>> listByOrigin() {
        return statusesByOrigin.values().stream().map(Map::values).toList();
    }

    Stream<RelayedStatus> streamStatuses() {
        return listByOrigin().stream().flatMap(Collection::stream);
    }

    /** Finds the status of the same attempt. */
    @Nullable
    RelayedStatus findStatus(RelayedStatus relayed) {
        SequencedMap<Key, RelayedStatus> statuses = statusesByOrigin.get(relayed.getOrigin());
        return statuses == null ? null : statuses.get(Key.of(relayed));
    }

    /** Replaces the status of the same attempt. Its blob must be stored. Returns whether the next leader will have its result. */
    boolean putStatus(RelayedStatus relayed) {
        SequencedMap<Key, RelayedStatus> statuses = getStatuses(relayed.getOrigin());
        statuses.putLast(Key.of(relayed), relayed);
        if (statuses.size() > MAX_STATUS_COUNT) {
            removeStatus(statuses.firstEntry().getValue());
        }
        return writeRow(relayed);
    }

    void removeStatus(RelayedStatus relayed) {
        statusesByOrigin.computeIfPresent(relayed.getOrigin(), (_, statuses) -> {
            statuses.remove(Key.of(relayed));
            return statuses.isEmpty() ? null : statuses;
        });
        RelayedStatus row = rows.remove(Key.of(relayed));
        if (row != null) {
            context.write(LedgerRecord.newBuilder().setRemoveRelayedResultId(row.getId()));
        }
    }

    void removeStatuses(Predicate<RelayedStatus> condition) {
        for (RelayedStatus relayed : streamStatuses().filter(condition).toList()) {
            removeStatus(relayed);
            context.endTransaction();
        }
    }

    /** Forgets a state that no longer exists. Its versions remain, from which the origin can tell the loss. */
    void dropBlob(BlobReference blob) {
        for (RelayedStatus relayed : streamStatuses().toList()) {
            if (relayed.getStatus().getCheckpoint().getBlob().equals(blob)) {
                putStatus(relayed.toBuilder()
                        .setStatus(Checkpoints.removeBlob(relayed.getStatus()))
                        .build());
                context.endTransaction();
            }
        }
    }

    private boolean writeRow(RelayedStatus relayed) {
        RelayedStatus row = rows.get(Key.of(relayed));
        PlacementStatus status = relayed.getStatus();
        if (hasSameResult(status, row == null ? PlacementStatus.getDefaultInstance() : row.getStatus())) {
            return true;
        }
        if (row == null && rows.size() >= MAX_STATUS_COUNT) {
            return false;
        }
        // Not the id of any status that was sent, whose late acknowledgement would remove a newer result.
        long id = row == null ? context.generateId() : row.getId();
        rows.put(Key.of(relayed), relayed.toBuilder().setId(id).build());
        context.write(LedgerRecord.newBuilder()
                .setPutRelayedResult(RelayedResult.newBuilder()
                        .setId(id)
                        .setOrigin(relayed.getOrigin())
                        .setHost(relayed.getHost())
                        .setStatus(status.toBuilder().clearCheckpoint().build().toByteString())
                        .setCheckpoint(status.getCheckpoint())));
        return true;
    }

    /** The running time of a running task changes with each status, and alone is not worth a write. */
    private static boolean hasSameResult(PlacementStatus status, PlacementStatus stored) {
        return (Checkpoints.isStopped(status) || Placements.isCompletion(status))
                ? status.equals(stored)
                : Checkpoints.hasSameState(status.getCheckpoint(), stored.getCheckpoint());
    }

    private static RelayedStatus parseRow(RelayedResult row) {
        try {
            return RelayedStatus.newBuilder()
                    .setId(row.getId())
                    .setOrigin(row.getOrigin())
                    .setHost(row.getHost())
                    .setStatus(PlacementStatus.parseFrom(row.getStatus()).toBuilder()
                            .setCheckpoint(row.getCheckpoint()))
                    .build();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the status of relayed result " + row.getId() + " is malformed", e);
        }
    }

    private SequencedMap<Key, RelayedStatus> getStatuses(String origin) {
        return statusesByOrigin.computeIfAbsent(origin, _ -> new LinkedHashMap<>());
    }
}
