package io.edgebid.node.runtime;

import com.google.protobuf.ByteString;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.node.replication.SnapshotPart;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Captures a ledger as references to its rows, which are immutable, and leaves their serialization to whoever reads a
 * part. Each part is a {@link LedgerSnapshot}, since concatenated protobuf messages parse as one.
 */
final class SnapshotEncoder {
    private SnapshotEncoder() {}

    static List<SnapshotPart> captureSnapshot(Ledger ledger) {
        List<LedgerRecord> records = new ArrayList<>();
        LedgerSnapshot otherFields = ledger.exportSnapshot(record -> records.add(record.build()));
        LedgerSnapshot counters =
                otherFields.toBuilder().clearRowBlockHeaders().clearRowBlocks().build();
        List<SnapshotPart> parts = new ArrayList<>(List.of(counters::toByteString));
        for (List<LedgerRecord> group : FrameLimits.splitList(records, SnapshotPart.MAX_BYTES)) {
            parts.add(() ->
                    LedgerSnapshot.newBuilder().addAllRecords(group).build().toByteString());
        }
        for (List<LedgerSnapshot> group : FrameLimits.splitList(listRowBlocks(otherFields), SnapshotPart.MAX_BYTES)) {
            parts.add(() -> ByteString.copyFrom(
                    group.stream().map(LedgerSnapshot::toByteString).toList()));
        }
        return parts;
    }

    private static List<LedgerSnapshot> listRowBlocks(LedgerSnapshot snapshot) {
        return IntStream.range(0, snapshot.getRowBlocksCount())
                .mapToObj(index -> LedgerSnapshot.newBuilder()
                        .addRowBlockHeaders(snapshot.getRowBlockHeaders(index))
                        .addRowBlocks(snapshot.getRowBlocks(index))
                        .build())
                .toList();
    }
}
