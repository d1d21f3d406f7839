package io.edgebid.node.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.node.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A file of checksummed records that is replaced atomically and then appended to.
 *
 * <p>Header fields are 32 bits, big-endian, and checksums are CRC-32C. The file header has {@code EBWL}, the version,
 * the count of initial records and the checksum of those 12 bytes. A record has its length including its header, the
 * checksum of its payload, the checksum of those 8 bytes XOR the file offset, and the payload.
 *
 * <p>A new file is synced as {@code NAME.tmp} and renamed. An append is one write and one {@code fdatasync} into zeroed
 * space. An invalid record is a torn write, and is dropped, only if it was appended, no record follows it, and it is
 * cut short, ends in a zero byte or has a zeroed sector. Anything else is corruption.
 */
public final class WriteAheadLog implements AutoCloseable {
    private static final int MAGIC = 0x4542574c; // "EBWL"
    /** Has the layout of version 1. A release that reads only that one would misread the ledger, and now refuses it. */
    private static final int VERSION = 2;

    private static final int MIN_VERSION = 1;
    private static final int FILE_HEADER_BYTES = 16;
    private static final int RECORD_HEADER_BYTES = 12;
    private static final int SECTOR_BYTES = 512;
    private static final int MIN_PREALLOCATION_BYTES = 8 * 1024;
    private static final int MAX_PREALLOCATION_BYTES = 1024 * 1024;

    /** A sync of another file on the same disk can wait for all of these. */
    private static final int MAX_UNSYNCED_BYTES = 4 << 20;

    private final Disk.File file;
    private long endOffset = FILE_HEADER_BYTES;
    private long fileSize;

    private WriteAheadLog(Disk.File file) {
        this.file = file;
    }

    /** Durably replaces the file {@code name}. A crash leaves either the old file or all of {@code records}. */
    public static WriteAheadLog replaceFile(Disk disk, String name, List<? extends MessageLite> records)
            throws IOException {
        String temporaryName = name + ".tmp";
        WriteAheadLog log = createFile(disk, temporaryName, records.size());
        try {
            log.writeRecords(records.iterator());
            disk.renameFile(temporaryName, name);
            disk.syncDirectory();
            return log;
        } catch (IOException e) {
            log.close();
            throw e;
        }
    }

    /**
     * Starts the file {@code temporaryName}. It may be renamed to a name that is read once {@link #writeRecords} has
     * written at least {@code initialRecordCount} records, none of which a reader then takes for a torn write.
     */
    public static WriteAheadLog createFile(Disk disk, String temporaryName, int initialRecordCount) throws IOException {
        WriteAheadLog log = new WriteAheadLog(disk.openFile(temporaryName));
        try {
            ByteBuffer header = ByteBuffer.allocate(FILE_HEADER_BYTES);
            header.putInt(MAGIC).putInt(VERSION).putInt(initialRecordCount);
            header.putInt(computeChecksum(header, 0, header.position()));
            log.file.truncate(0);
            log.file.write(0, header.array());
            return log;
        } catch (IOException e) {
            log.close();
            throw e;
        }
    }

    /** Writes durably, but only to a temporary file: a crash may leave any of {@code records} torn. */
    public void writeRecords(Iterator<? extends MessageLite> records) throws IOException {
        long syncedOffset = endOffset;
        while (records.hasNext()) {
            if (endOffset - syncedOffset > MAX_UNSYNCED_BYTES) {
                file.sync();
                syncedOffset = endOffset;
            }
            writeRecord(records.next(), 0);
        }
        file.sync();
    }

    /** Appends durably, with one write and one sync. After an exception the log must not be used again. */
    public void appendRecord(MessageLite record) throws IOException {
        // A sync that changes no file size needs no file system journal commit.
        boolean fits = endOffset + RECORD_HEADER_BYTES + record.getSerializedSize() <= fileSize;
        writeRecord(record, fits ? 0 : Math.clamp(endOffset, MIN_PREALLOCATION_BYTES, MAX_PREALLOCATION_BYTES));
        file.sync();
    }

    private void writeRecord(MessageLite record, int paddingBytes) throws IOException {
        int length = record.getSerializedSize();
        byte[] data = new byte[RECORD_HEADER_BYTES + length + paddingBytes];
        record.writeTo(CodedOutputStream.newInstance(data, RECORD_HEADER_BYTES, length));
        ByteBuffer buffer = ByteBuffer.wrap(data);
        buffer.putInt(RECORD_HEADER_BYTES + length).putInt(computeChecksum(buffer, RECORD_HEADER_BYTES, length));
        buffer.putInt(computeChecksum(buffer, 0, buffer.position()) ^ (int) endOffset);
        file.write(endOffset, data);
        fileSize = Math.max(fileSize, endOffset + data.length);
        endOffset += RECORD_HEADER_BYTES + length;
    }

    public long getSizeBytes() {
        return endOffset;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /**
     * Returns the records of the file {@code name}, without a torn last append, or none if the file does not exist.
     *
     * @throws IOException also if the file is corrupt or has an unknown version
     */
    public static List<ByteString> readRecords(Disk disk, String name) throws IOException {
        if (!disk.listFiles().contains(name)) {
            return List.of();
        }
        try (Disk.File file = disk.openFile(name)) {
            // A killed process can leave data in the page cache, and the caller relies on what it reads.
            file.sync();
            disk.syncDirectory();
            return parseRecords(ByteBuffer.wrap(file.readAll()), name);
        }
    }

    private static List<ByteString> parseRecords(ByteBuffer data, String name) throws IOException {
        if (data.limit() < FILE_HEADER_BYTES || data.getInt(0) != MAGIC) {
            throw createCorruptionError(name, 0);
        }
        int version = data.getInt(4);
        if (version < MIN_VERSION || version > VERSION) {
            throw new IOException("file '%s' has format version %d, expected %d to %d"
                    .formatted(name, version, MIN_VERSION, VERSION));
        }
        if (data.getInt(12) != computeChecksum(data, 0, 12)) {
            throw createCorruptionError(name, 0);
        }
        List<ByteString> records = new ArrayList<>();
        int offset = FILE_HEADER_BYTES;
        while (hasRecordHeader(data, offset)) {
            int start = offset + RECORD_HEADER_BYTES;
            int length = data.getInt(offset) - RECORD_HEADER_BYTES;
            if (length > data.limit() - start || data.getInt(offset + 4) != computeChecksum(data, start, length)) {
                break;
            }
            records.add(UnsafeByteOperations.unsafeWrap(data.slice(start, length)));
            offset = start + length;
        }
        if (records.size() < data.getInt(8) || !isIncomplete(data, offset) || hasLaterRecord(data, offset)) {
            throw createCorruptionError(name, offset);
        }
        return records;
    }

    /** An interrupted append leaves the record cut short, or zeros at its end or in all of its part of a sector. */
    private static boolean isIncomplete(ByteBuffer data, int offset) {
        int length = hasRecordHeader(data, offset) ? data.getInt(offset) : RECORD_HEADER_BYTES;
        int end = offset + length;
        if (length > data.limit() - offset || data.get(end - 1) == 0) {
            return true;
        }
        for (int sector = offset - offset % SECTOR_BYTES; sector < end; sector += SECTOR_BYTES) {
            if (IntStream.range(Math.max(offset, sector), Math.min(end, sector + SECTOR_BYTES))
                    .allMatch(index -> data.get(index) == 0)) {
                return true;
            }
        }
        return false;
    }

    /** An append starts after the previous sync, so a later record proves that this one was once complete. */
    private static boolean hasLaterRecord(ByteBuffer data, int offset) {
        int start = offset + (hasRecordHeader(data, offset) ? Math.min(data.getInt(offset), data.limit() - offset) : 1);
        return IntStream.range(start, data.limit()).anyMatch(laterOffset -> hasRecordHeader(data, laterOffset));
    }

    private static boolean hasRecordHeader(ByteBuffer data, int offset) {
        return offset <= data.limit() - RECORD_HEADER_BYTES
                && data.getInt(offset) >= RECORD_HEADER_BYTES
                && data.getInt(offset + 8) == (computeChecksum(data, offset, 8) ^ offset);
    }

    private static int computeChecksum(ByteBuffer data, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(data.slice(offset, length));
        return (int) checksum.getValue();
    }

    private static IOException createCorruptionError(String name, int offset) {
        return new IOException("file '%s' is corrupt at offset %d".formatted(name, offset));
    }
}
