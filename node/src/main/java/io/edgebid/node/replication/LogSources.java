package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.proto.GroupFileRecord;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import java.util.List;

/** Records on the disk of a node that has not started that its log may be stale. {@link GroupRecovery} acts on it. */
public final class LogSources {
    private LogSources() {}

    /** Returns false, and changes nothing, if {@code disk} has no replication state. */
    public static boolean markLog(Disk disk, LogSource source) throws IOException {
        List<ByteString> records = WriteAheadLog.readRecords(disk, GroupFile.FILE_NAME);
        if (records.isEmpty() && !disk.listFiles().contains(LogStore.LOG_FILE)) {
            return false;
        }
        GroupFileRecord marked = GroupFileRecord.parseFrom(ByteString.copyFrom(records)).toBuilder()
                .setSource(source)
                .clearSourcePosition()
                .build();
        WriteAheadLog.replaceFile(disk, GroupFile.FILE_NAME, List.of(marked)).close();
        return true;
    }
}
