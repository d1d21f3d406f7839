package io.edgebid.node.replication;

import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.LogFileRecord;
import io.edgebid.node.storage.WriteAheadLog;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The file that is to replace the log: a snapshot, then the records appended since. All but the last of those are written
 * in the background, while the log itself stays complete and is appended to.
 */
final class LogRewrite {
    static final String FILE_NAME = "log.next.tmp";

    /** The most that the log's next append waits for. */
    private static final int MAX_FINAL_BYTES = 1 << 20;

    private final Disk disk;
    private final EventLoop loop;
    private final List<LogFileRecord> unwrittenRecords = new ArrayList<>();
    private final Consumer<Result> onWritten;

    /** {@code file} is synced, and lacks only {@code remainingRecords}. */
    record Result(WriteAheadLog file, long snapshotBytes, List<LogFileRecord> remainingRecords) {}

    LogRewrite(Disk disk, EventLoop loop, Consumer<Result> onWritten) {
        this.disk = disk;
        this.loop = loop;
        this.onWritten = onWritten;
    }

    /** Returns the records with which a log file starts. A chunk is serialized when the stream reaches it. */
    static Stream<LogFileRecord> streamSnapshotRecords(GroupId group, SnapshotEntry snapshot) {
        LogFileRecord header = LogFileRecord.newBuilder()
                .setSnapshotPosition(LogOrder.createPosition(group, snapshot))
                .setSnapshotMembership(MembershipCodec.encodeMembership(snapshot.getGroupMembersView()))
                .build();
        Stream<LogFileRecord> chunks = ((List<?>) snapshot.getOperation())
                .stream()
                        .map(chunk -> (SnapshotPart) ((SnapshotChunk) chunk).getOperation())
                        .map(part -> LogFileRecord.newBuilder()
                                .setSnapshotChunk(part.encodeBytes())
                                .build());
        return Stream.concat(Stream.of(header), chunks);
    }

    /** {@code entries} has those that follow {@code snapshot} so far. */
    void start(GroupId group, SnapshotEntry snapshot, LogFileRecord entries) {
        loop.executeInBackground(
                () -> writeSnapshot(group, snapshot, entries),
                file -> writeRemainingRecords(file, file.getSizeBytes()));
    }

    void addRecord(LogFileRecord record) {
        unwrittenRecords.add(record);
    }

    private void writeRemainingRecords(WriteAheadLog file, long snapshotBytes) {
        List<LogFileRecord> records = List.copyOf(unwrittenRecords);
        unwrittenRecords.clear();
        if (records.stream().mapToLong(LogFileRecord::getSerializedSize).sum() > MAX_FINAL_BYTES) {
            loop.executeInBackground(
                    () -> writeRecords(file, records.iterator()), _ -> writeRemainingRecords(file, snapshotBytes));
        } else {
            onWritten.accept(new Result(file, snapshotBytes, records));
        }
    }

    private WriteAheadLog writeSnapshot(GroupId group, SnapshotEntry snapshot, LogFileRecord entries) {
        try {
            WriteAheadLog file = WriteAheadLog.createFile(disk, FILE_NAME, snapshot.getSnapshotChunkCount() + 2);
            return writeRecords(
                    file,
                    Stream.concat(streamSnapshotRecords(group, snapshot), Stream.of(entries))
                            .iterator());
        } catch (IOException e) {
            throw LogStore.describeFailure(disk, "write", e);
        }
    }

    private WriteAheadLog writeRecords(WriteAheadLog file, Iterator<LogFileRecord> records) {
        try {
            file.writeRecords(records);
            return file;
        } catch (IOException e) {
            throw LogStore.describeFailure(disk, "write", e);
        }
    }
}
