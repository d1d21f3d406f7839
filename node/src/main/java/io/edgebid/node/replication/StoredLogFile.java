package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.proto.FirstSnapshot;
import io.edgebid.node.proto.LogFileRecord;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The log on the disk of a node that has not started. Its state may be replaced without breaking Raft's rule that equal
 * positions have equal entries: a node reads the state only to found a new group, and otherwise gets the leader's.
 */
public final class StoredLogFile {
    private static final String FILE_NAME = "log";

    private final Disk disk;
    private final LogFileRecord header;
    private final FirstSnapshot snapshot;
    private final NavigableMap<Long, RaftEntry> entriesByIndex = new TreeMap<>();

    private StoredLogFile(Disk disk, List<ByteString> records) throws IOException {
        this.disk = disk;
        this.header = LogFileRecord.parseFrom(records.getFirst());
        List<ByteString> chunks = new ArrayList<>();
        for (ByteString bytes : records) {
            LogFileRecord record = LogFileRecord.parseFrom(bytes);
            chunks.add(record.getSnapshotChunk());
            for (RaftEntry entry : record.getEntriesList()) {
                entriesByIndex.tailMap(entry.getIndex()).clear();
                entriesByIndex.put(entry.getIndex(), entry);
            }
        }
        ByteString content = ByteString.copyFrom(chunks);
        this.snapshot = hasFirstSnapshot()
                ? FirstSnapshot.parseFrom(content)
                : FirstSnapshot.newBuilder().setState(content).build();
    }

    /** Returns null if the disk has no log. */
    public static @Nullable StoredLogFile read(Disk disk) throws IOException {
        List<ByteString> records = WriteAheadLog.readRecords(disk, FILE_NAME);
        return records.isEmpty() ? null : new StoredLogFile(disk, records);
    }

    /** Returns a {@link Replica}'s snapshot, which is empty for the initial state. */
    public ByteString getState() {
        return snapshot.getState();
    }

    /** Returns the entries that follow {@link #getState}. */
    public List<RaftEntry> listEntries() {
        List<RaftEntry> entries = new ArrayList<>(snapshot.getRecoveredEntriesList());
        entries.addAll(entriesByIndex.values());
        return entries;
    }

    /** Makes {@code state} the result of the whole log, and keeps the log's position and memberships. */
    public void replaceState(ByteString state) throws IOException {
        LogFileRecord.Builder body = LogFileRecord.newBuilder()
                .setSnapshotChunk(
                        hasFirstSnapshot()
                                ? FirstSnapshot.newBuilder()
                                        .setState(state)
                                        .build()
                                        .toByteString()
                                : state);
        for (RaftEntry entry : entriesByIndex.values()) {
            body.addEntries(
                    entry.hasMembershipChange()
                            ? entry
                            : entry.toBuilder().setData(ByteString.EMPTY).build());
        }
        WriteAheadLog.replaceFile(disk, FILE_NAME, List.of(header, body.build()))
                .close();
    }

    private boolean hasFirstSnapshot() {
        return header.getSnapshotPosition().getIndex() == 1;
    }
}
