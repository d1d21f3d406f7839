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
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A file of checksummed records that is replaced atomically and then appended to.
 *
 * <p>Header fields are 32 bits, big-endian, and checksums are CRC-32C. The file header has {@code EBWL}, the version,
 * the count of initial records and the checksum of those 12 bytes. A record has its length including its header, the
 * checksum of its payload, the offset up to which the file was durable before its write, the checksum of those 12 bytes
 * XOR the file offset, and the payload. Versions 1 and 2 lack the durable offset, which there is the record's own.
 *
 * <p>A new file is synced as {@code NAME.tmp} and renamed. An append is one write and one {@code fdatasync} into zeroed
 * space, and the syncs of appends may overlap. An invalid record is a torn write, and is dropped with all that follows,
 * only if it was appended, no later record says that it was durable, and it is cut short, ends in a zero byte or has a
 * zeroed sector. Anything else is corruption.
 */
public final class WriteAheadLog implements AutoCloseable {
    private static final int MAGIC = 0x4542574c; // "EBWL"
    private static final int VERSION = 3;
    private static final int MIN_VERSION = 1;
    private static final int FILE_HEADER_BYTES = 16;
    private static final int RECORD_HEADER_BYTES = 16;
    private static final int VERSION_2_RECORD_HEADER_BYTES = 12;
    private static final int SECTOR_BYTES = 512;
    private static final int MIN_PREALLOCATION_BYTES = 8 * 1024;
    private static final int MAX_PREALLOCATION_BYTES = 1024 * 1024;

    /** A sync of another file on the same disk can wait for all of these. */
    private static final int MAX_UNSYNCED_BYTES = 4 << 20;

    private final Disk.File file;
    private final AtomicLong durableOffset = new AtomicLong();
    /** Volatile, since a sync reads it beside a later write. */
    private volatile long endOffset = FILE_HEADER_BYTES;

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
            // No reader sees the file before all of them are durable.
            writeRecord(records.next(), endOffset, 0);
        }
        syncRecords();
    }

    /** Appends durably, with one write and one sync. After an exception the log must not be used again. */
    public void appendRecord(MessageLite record) throws IOException {
        writeRecord(record);
        syncRecords();
    }

    /** The write of an append. Calls must not overlap each other, but may overlap {@link #syncRecords}. */
    public void writeRecord(MessageLite record) throws IOException {
        // A sync that changes no file size needs no file system journal commit.
        boolean fits = endOffset + RECORD_HEADER_BYTES + record.getSerializedSize() <= fileSize;
        writeRecord(
                record,
                durableOffset.get(),
                fits ? 0 : Math.clamp(endOffset, MIN_PREALLOCATION_BYTES, MAX_PREALLOCATION_BYTES));
    }

    /** Makes the records durable whose writes have returned. Calls may overlap. */
    public void syncRecords() throws IOException {
        long writtenOffset = endOffset;
        file.sync();
        durableOffset.accumulateAndGet(writtenOffset, Math::max);
    }

    private void writeRecord(MessageLite record, long knownDurableOffset, int paddingBytes) throws IOException {
        long offset = endOffset;
        int length = record.getSerializedSize();
        byte[] data = new byte[RECORD_HEADER_BYTES + length + paddingBytes];
        record.writeTo(CodedOutputStream.newInstance(data, RECORD_HEADER_BYTES, length));
        ByteBuffer buffer = ByteBuffer.wrap(data);
        buffer.putInt(RECORD_HEADER_BYTES + length).putInt(computeChecksum(buffer, RECORD_HEADER_BYTES, length));
        buffer.putInt((int) knownDurableOffset);
        buffer.putInt(computeChecksum(buffer, 0, buffer.position()) ^ (int) offset);
        file.write(offset, data);
        fileSize = Math.max(fileSize, offset + data.length);
        endOffset = offset + RECORD_HEADER_BYTES + length;
    }

    public long getSizeBytes() {
        return endOffset;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /**
     * Returns the records of the file {@code name}, without torn appends at its end, or none if the file does not exist.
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
        return new RecordReader(data, version == VERSION ? RECORD_HEADER_BYTES : VERSION_2_RECORD_HEADER_BYTES)
                .readRecords(name);
    }

    private record RecordReader(ByteBuffer data, int headerBytes) {
        List<ByteString> readRecords(String name) throws IOException {
            List<ByteString> records = new ArrayList<>();
            int offset = FILE_HEADER_BYTES;
            while (hasHeader(offset)) {
                int start = offset + headerBytes;
                int length = data.getInt(offset) - headerBytes;
                if (length > data.limit() - start || data.getInt(offset + 4) != computeChecksum(data, start, length)) {
                    break;
                }
                records.add(UnsafeByteOperations.unsafeWrap(data.slice(start, length)));
                offset = start + length;
            }
            if (records.size() < data.getInt(8) || !isIncomplete(offset) || wasDurable(offset)) {
                throw createCorruptionError(name, offset);
            }
            return records;
        }

        /** An interrupted append leaves the record cut short, or zeros at its end or in all of its part of a sector. */
        private boolean isIncomplete(int offset) {
            int length = hasHeader(offset) ? data.getInt(offset) : headerBytes;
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

        /** Returns whether a later record proves that the one at {@code offset} was once complete. */
        private boolean wasDurable(int offset) {
            int start = offset + (hasHeader(offset) ? Math.min(data.getInt(offset), data.limit() - offset) : 1);
            return IntStream.range(start, data.limit())
                    .anyMatch(later -> hasHeader(later)
                            && (headerBytes == VERSION_2_RECORD_HEADER_BYTES || data.getInt(later + 8) > offset));
        }

        private boolean hasHeader(int offset) {
            int checkedBytes = headerBytes - Integer.BYTES;
            return offset <= data.limit() - headerBytes
                    && data.getInt(offset) >= headerBytes
                    && data.getInt(offset + checkedBytes) == (computeChecksum(data, offset, checkedBytes) ^ offset);
        }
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
