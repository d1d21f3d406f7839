package io.edgebid.node.replication;

import io.edgebid.node.platform.Disk;
import io.edgebid.node.proto.LogFileRecord;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import java.util.List;

/** A temporary log file with the records of a received snapshot. It lacks only the record of the entries that follow. */
record SnapshotFile(List<LogFileRecord> records, WriteAheadLog file) {
    static final String FILE_NAME = "log.received.tmp";

    /** Blocks until {@code records} are durable. */
    static SnapshotFile writeFile(Disk disk, List<LogFileRecord> records) {
        try {
            WriteAheadLog file = WriteAheadLog.createFile(disk, FILE_NAME, records.size() + 1);
            file.writeRecords(records.iterator());
            return new SnapshotFile(records, file);
        } catch (IOException e) {
            throw LogStore.describeFailure(disk, "write", e);
        }
    }

    /** Adds {@code entries}, and durably replaces the file {@code name}. */
    WriteAheadLog replaceFile(Disk disk, String name, LogFileRecord entries) throws IOException {
        file.writeRecords(List.of(entries).iterator());
        disk.renameFile(FILE_NAME, name);
        disk.syncDirectory();
        return file;
    }
}
