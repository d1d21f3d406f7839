package io.edgebid.core.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.core.proto.PackedRows;
import io.edgebid.core.proto.RowBlockHeader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a {@link RowQueue} in one immutable array, which ledgers and snapshots share. */
record RowBlock(RowBlockHeader header, ByteString bytes) {
    /** The header's other fields, and the objects that hold and index a block. */
    private static final int OVERHEAD_BYTES = 300;

    /** A key's hash and its link in the index. */
    private static final int ROW_OVERHEAD_BYTES = 8;

    static RowBlock packRows(List<String> keys, List<ByteString> values) {
        RowBlockHeader.Builder header = RowBlockHeader.newBuilder();
        PackedRows.Builder rows = PackedRows.newBuilder();
        ByteString.Output data = ByteString.newOutput();
        for (int index = 0; index < keys.size(); index++) {
            ByteString key = ByteString.copyFromUtf8(keys.get(index));
            header.addKeyHashes(computeHash(keys.get(index)));
            for (ByteString field : List.of(key, values.get(index))) {
                rows.addLengths(field.size());
                data.write(field.toByteArray(), 0, field.size());
            }
        }
        return new RowBlock(
                header.build(), rows.setData(data.toByteString()).build().toByteString());
    }

    /** {@link String#hashCode} collides too often on keys that differ in a few characters. */
    static int computeHash(String key) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteString.copyFromUtf8(key).toByteArray());
        return (int) checksum.getValue();
    }

    int getRowCount() {
        return header.getKeyHashesCount();
    }

    long estimateSize() {
        return bytes.size() + OVERHEAD_BYTES + (long) ROW_OVERHEAD_BYTES * getRowCount();
    }

    boolean isCompressed() {
        return header.getInflatedSize() > 0;
    }

    /** Returns this block if compression does not shrink it. */
    RowBlock compress() {
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            deflater.setInput(bytes.toByteArray());
            deflater.finish();
            byte[] buffer = new byte[bytes.size()];
            int size = deflater.deflate(buffer);
            return deflater.finished()
                    ? new RowBlock(
                            header.toBuilder().setInflatedSize(bytes.size()).build(),
                            ByteString.copyFrom(buffer, 0, size))
                    : this;
        }
    }

    Reader createReader() {
        try {
            CodedInputStream input = (isCompressed() ? inflate() : bytes).newCodedInput();
            input.enableAliasing(true);
            return new Reader(PackedRows.parser().parseFrom(input));
        } catch (InvalidProtocolBufferException | DataFormatException e) {
            throw new IllegalStateException("a block of ledger rows is malformed", e);
        }
    }

    private ByteString inflate() throws DataFormatException {
        try (Inflater inflater = new Inflater()) {
            inflater.setInput(bytes.toByteArray());
            byte[] buffer = new byte[header.getInflatedSize()];
            return UnsafeByteOperations.unsafeWrap(buffer, 0, inflater.inflate(buffer));
        }
    }

    /** Random access to the rows. That of an uncompressed block copies none of them. */
    static final class Reader {
        private final ByteString data;
        private final int[] offsets;
        private int @Nullable [] rowIndexesByKey;

        private Reader(PackedRows rows) {
            data = rows.getData();
            offsets = new int[rows.getLengthsCount() + 1];
            for (int index = 0; index < rows.getLengthsCount(); index++) {
                offsets[index + 1] = offsets[index] + rows.getLengths(index);
            }
        }

        String getKey(int rowIndex) {
            return getField(2 * rowIndex).toStringUtf8();
        }

        ByteString getValue(int rowIndex) {
            return getField(2 * rowIndex + 1);
        }

        /** Returns, in order, the keys above {@code key} among the rows from {@code firstRowIndex} on. */
        Stream<String> streamKeysAfter(String key, int firstRowIndex) {
            int[] rowIndexes = getRowIndexesByKey();
            int low = 0;
            for (int high = rowIndexes.length; low < high; ) {
                int middle = (low + high) >>> 1;
                if (getKey(rowIndexes[middle]).compareTo(key) <= 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return Arrays.stream(rowIndexes, low, rowIndexes.length)
                    .filter(rowIndex -> rowIndex >= firstRowIndex)
                    .mapToObj(this::getKey);
        }

        private int[] getRowIndexesByKey() {
            if (rowIndexesByKey == null) {
                List<String> keys = IntStream.range(0, offsets.length / 2)
                        .mapToObj(this::getKey)
                        .toList();
                rowIndexesByKey = IntStream.range(0, keys.size())
                        .boxed()
                        .sorted(Comparator.comparing(keys::get))
                        .mapToInt(Integer::intValue)
                        .toArray();
            }
            return rowIndexesByKey;
        }

        private ByteString getField(int fieldIndex) {
            return data.substring(offsets[fieldIndex], offsets[fieldIndex + 1]);
        }
    }
}
