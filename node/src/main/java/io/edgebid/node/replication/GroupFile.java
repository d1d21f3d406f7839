package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.proto.GroupFileRecord;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The file {@code group}, which holds one record: the latest fence and commit point. */
final class GroupFile {
    static final String FILE_NAME = "group";

    private final Disk disk;
    private final EventLoop loop;
    private volatile GroupFileRecord latestRecord = GroupFileRecord.getDefaultInstance();
    /** Guarded by this object's lock. */
    private @Nullable GroupFileRecord savedRecord;

    private boolean saving;

    GroupFile(Disk disk, EventLoop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    GroupFileRecord loadRecord() {
        try {
            return GroupFileRecord.parseFrom(ByteString.copyFrom(WriteAheadLog.readRecords(disk, FILE_NAME)));
        } catch (IOException e) {
            throw LogStore.describeFailure(disk, "read", e);
        }
    }

    /** Blocks until {@code record} is durable. */
    void saveRecord(GroupFileRecord record) {
        latestRecord = record;
        var _ = writeLatestRecord();
    }

    /** Saves {@code record}, or a later one, beside the event loop. */
    void startSaving(GroupFileRecord record) {
        latestRecord = record;
        if (!saving) {
            saving = true;
            loop.executeInBackground(this::writeLatestRecord, written -> {
                saving = false;
                if (!written.equals(latestRecord)) {
                    startSaving(latestRecord);
                }
            });
        }
    }

    private synchronized GroupFileRecord writeLatestRecord() {
        GroupFileRecord record = latestRecord;
        if (!record.equals(savedRecord)) {
            try {
                WriteAheadLog.replaceFile(disk, FILE_NAME, List.of(record)).close();
            } catch (IOException e) {
                throw LogStore.describeFailure(disk, "write", e);
            }
            savedRecord = record;
        }
        return record;
    }
}
