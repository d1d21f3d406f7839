package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.proto.GroupFileRecord;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import java.util.List;

/** The file {@code group}, which holds one record: the latest fence and commit point. */
final class GroupFile {
    static final String FILE_NAME = "group";

    private final Disk disk;
    private final WriteQueue writes;

    GroupFile(Disk disk, WriteQueue writes) {
        this.disk = disk;
        this.writes = writes;
    }

    GroupFileRecord loadRecord() {
        try {
            return GroupFileRecord.parseFrom(ByteString.copyFrom(WriteAheadLog.readRecords(disk, FILE_NAME)));
        } catch (IOException e) {
            throw LogStore.describeFailure(disk, "read", e);
        }
    }

    void startSaving(GroupFileRecord record) {
        writes.submitWrite(
                () -> WriteAheadLog.replaceFile(disk, FILE_NAME, List.of(record))
                        .close(),
                () -> {});
    }
}
