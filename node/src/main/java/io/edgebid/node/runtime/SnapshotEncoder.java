package io.edgebid.node.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Serializes a ledger, reusing the previous snapshot's bytes for each block of unchanged rows. Serializing every row of
 * a full ledger would block the event loop for longer than the leader timeout (journal/audit.md).
 *
 * <p>Rows are immutable, so an unchanged row is the same object. Concatenated protobuf messages parse as one.
 */
final class SnapshotEncoder {
    private static final int MEAN_BLOCK_ROW_COUNT = 127;

    @SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
    private record Block(Object[] rows, ByteString bytes) {}

    private IdentityHashMap<Object, Block> blocksByLastRow = new IdentityHashMap<>();

    ByteString encodeSnapshot(Ledger ledger) {
        List<Block> blocks = new ArrayList<>();
        List<LedgerRecord.Builder> records = new ArrayList<>();
        LedgerSnapshot otherFields = ledger.exportSnapshot(record -> {
            records.add(record);
            // A boundary depends only on its row, so inserting or removing a row changes no other block.
            if (System.identityHashCode(getRow(record)) % MEAN_BLOCK_ROW_COUNT == 0) {
                blocks.add(findOrEncodeBlock(records));
                records.clear();
            }
        });
        blocksByLastRow = new IdentityHashMap<>(blocks.size());
        blocks.forEach(block -> blocksByLastRow.put(block.rows()[block.rows().length - 1], block));
        return ByteString.copyFrom(blocks.stream().map(Block::bytes).toList())
                .concat(encodeRecords(records))
                .concat(encodeOtherFields(otherFields));
    }

    /** Refers to the ledger's row blocks instead of copying them, since they can be most of a snapshot. */
    private static ByteString encodeOtherFields(LedgerSnapshot snapshot) {
        List<ByteString> pieces = new ArrayList<>();
        pieces.add(snapshot.toBuilder().clearRowBlocks().build().toByteString());
        for (ByteString rowBlock : snapshot.getRowBlocksList()) {
            pieces.add(encodeRowBlockPrefix(rowBlock.size()));
            pieces.add(rowBlock);
        }
        return ByteString.copyFrom(pieces);
    }

    private static ByteString encodeRowBlockPrefix(int length) {
        byte[] prefix = new byte[CodedOutputStream.computeUInt32Size(LedgerSnapshot.ROW_BLOCKS_FIELD_NUMBER, length)];
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(prefix);
            output.writeTag(LedgerSnapshot.ROW_BLOCKS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteString.copyFrom(prefix);
    }

    private Block findOrEncodeBlock(List<LedgerRecord.Builder> records) {
        Object[] rows = records.stream().map(SnapshotEncoder::getRow).toArray();
        Block previous = blocksByLastRow.get(rows[rows.length - 1]);
        return previous != null && Arrays.equals(previous.rows(), rows)
                ? previous
                : new Block(rows, encodeRecords(records));
    }

    private static ByteString encodeRecords(List<LedgerRecord.Builder> records) {
        LedgerSnapshot.Builder snapshot = LedgerSnapshot.newBuilder();
        records.forEach(snapshot::addRecords);
        return snapshot.build().toByteString();
    }

    /** A row of a small table always counts as changed. */
    private static Object getRow(LedgerRecord.Builder record) {
        return switch (record.getChangeCase()) {
            case PUT_RESERVATION -> record.getPutReservation();
            case PUT_TASK -> record.getPutTask();
            case APPEND_EVENT -> record.getAppendEvent();
            default -> record;
        };
    }
}
