package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.proto.CommitPoint;
import io.edgebid.node.proto.GroupFileRecord;
import io.edgebid.node.proto.LogFileRecord;
import io.edgebid.node.proto.LogPosition;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.proto.Member;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inspects and marks the replication files of a disk that no running node uses. */
public final class LogSources {
    /** The files that together are a node's replication state. */
    public static final List<String> FILE_NAMES = List.of(GroupFile.FILE_NAME, LogStore.LOG_FILE);

    private LogSources() {}

    /**
     * Returns why the log on {@code disk} is not that of one of its site's voters, or null if it is.
     *
     * @throws IOException if a file is corrupt
     */
    public static @Nullable String findStaleReason(Disk disk) throws IOException {
        LogPosition position = LogPosition.getDefaultInstance();
        for (ByteString bytes : WriteAheadLog.readRecords(disk, LogStore.LOG_FILE)) {
            position = LogStore.advancePosition(position, LogFileRecord.parseFrom(bytes));
        }
        CommitPoint commitPoint = GroupFileRecord.parseFrom(
                        ByteString.copyFrom(WriteAheadLog.readRecords(disk, GroupFile.FILE_NAME)))
                .getCommitPoint();
        if (position.hasGroup() && !LogOrder.isNewer(commitPoint.getPosition(), position)) {
            return null;
        }
        List<Integer> voters = commitPoint.getMembership().getVotersList().stream()
                .map(Member::getNode)
                .sorted()
                .toList();
        return (position.hasGroup() ? "has only the outdated log of a former voter" : "has no log")
                + (voters.isEmpty() ? "" : ", and the voters are machines " + voters);
    }

    /**
     * Records that the log may be stale, on which {@link GroupRecovery} acts. Returns false, and changes nothing, if
     * {@code disk} has no replication state.
     */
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
