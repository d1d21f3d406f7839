package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.LogFileRecord;
import io.edgebid.node.proto.LogPosition;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.storage.WriteAheadLog;
import io.microraft.impl.log.RaftLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's durable replication state. Terms and votes are not part of it: they belong to an incarnation, and no
 * incarnation outlives its process.
 *
 * <p>The file {@code log} holds {@code LogFileRecord}s: the position and membership of the snapshot, its chunks, and
 * then one record of entries per sync. The rest is in the {@link GroupFile}.
 */
final class LogStore {
    static final String LOG_FILE = "log";
    private static final long SLOW_SYNC_NANOS = 200_000_000;
    private static final int MAX_SLOW_SYNC_COUNT = 3;
    /** A leader that needs this node's acknowledgement steps down during a longer sync. */
    private static final long FAILING_SYNC_NANOS =
            MAX_SLOW_SYNC_COUNT * SLOW_SYNC_NANOS + RaftScheduler.LEADER_TIMEOUT_NANOS;
    /** Long enough for the others to recover without this node. Only a new sync shows whether its disk has healed. */
    private static final long FAILING_DURATION_NANOS = 5_000_000_000L;

    private final Disk disk;
    private final EventLoop loop;
    private final GroupFile groupFile;
    /** The stored snapshot's membership, then the result of each stored change. */
    private final List<Membership> memberships = new ArrayList<>();

    private LogPosition position = LogPosition.getDefaultInstance();
    /** Null while the file holds the log of an earlier incarnation. */
    private @Nullable WriteAheadLog file;

    private @Nullable LogRewrite rewrite;
    private @Nullable SnapshotFile snapshotFile;
    /** The file has this snapshot, or an earlier one and the entries in between. */
    private long snapshotIndex;

    /** The one in progress. The file's format allows no second one before its sync. */
    private @Nullable LogAppend append;
    /** The lowest index that has been truncated since {@link #append} started. */
    private long truncationIndex;

    private long nextIndex;
    private long snapshotBytes;
    private long entryBytes;
    private int slowSyncCount;
    private long lastSyncNanos;
    private long totalSyncNanos;
    private long failingUntilNanos = Long.MIN_VALUE;

    /** A snapshot and the entries after it. */
    record StoredLog(long snapshotIndex, ByteString snapshot, List<RaftEntry> entries) {}

    LogStore(Disk disk, EventLoop loop) {
        this.disk = disk;
        this.loop = loop;
        this.groupFile = new GroupFile(disk, loop);
    }

    StoredLog loadLog() {
        List<ByteString> chunks = new ArrayList<>();
        List<RaftEntry> entries = new ArrayList<>();
        try {
            for (ByteString bytes : WriteAheadLog.readRecords(disk, LOG_FILE)) {
                LogFileRecord record = LogFileRecord.parseFrom(bytes);
                trackRecord(record);
                chunks.add(record.getSnapshotChunk());
                for (RaftEntry entry : record.getEntriesList()) {
                    while (!entries.isEmpty() && entries.getLast().getIndex() >= entry.getIndex()) {
                        entries.removeLast();
                    }
                    entries.add(entry);
                }
            }
        } catch (IOException e) {
            throw describeFailure(disk, "read", e);
        }
        return new StoredLog(snapshotIndex, ByteString.copyFrom(chunks), entries);
    }

    /** Blocks until {@code log} is durable, with the exception that {@link #prepareAppend} states. */
    void saveLog(GroupId group, RaftLog log) {
        finishAppend();
        prepareAppend(group, log);
        finishAppend();
    }

    /**
     * Starts to append the unsaved entries of {@code log} beside the event loop, unless an append is in progress. {@code
     * onSaved} runs after the append that this call has started, if any.
     */
    void startSaving(GroupId group, RaftLog log, Runnable onSaved) {
        LogAppend started = prepareAppend(group, log);
        if (started != null) {
            loop.executeLogWrite(started::writeOnce, () -> {
                if (started.equals(append)) {
                    finishAppend();
                }
                onSaved.run();
            });
        }
    }

    /**
     * Stores a new snapshot at once, and otherwise returns the append that is due. Does nothing while the log of an earlier
     * incarnation is still newer. That can hold only for a learner that has not caught up, whose acknowledgements count
     * toward no quorum.
     */
    private @Nullable LogAppend prepareAppend(GroupId group, RaftLog log) {
        if (file == null) {
            if (log.snapshotIndex() > 0
                    && !LogOrder.isNewer(position, LogOrder.createPosition(group, log.lastLogOrSnapshotEntry()))) {
                replaceLog(group, log);
            }
        } else if (log.snapshotIndex() != snapshotIndex) {
            replaceLog(group, log);
        } else if (append == null && nextIndex <= log.lastLogOrSnapshotIndex()) {
            LogFileRecord record = encodeEntries(log, nextIndex);
            if (rewrite != null) {
                rewrite.addRecord(record);
            }
            truncationIndex = Long.MAX_VALUE;
            append = new LogAppend(file, record, loop.nanoTime());
            return append;
        }
        return null;
    }

    /** Blocks until the append in progress, if any, is durable. */
    private void finishAppend() {
        if (append == null) {
            return;
        }
        try {
            trackRecord(append.waitUntilDurable());
        } catch (IOException e) {
            throw describeFailure(disk, "write", e);
        }
        nextIndex = Math.min(nextIndex, truncationIndex);
        long syncNanos = loop.nanoTime() - append.getStartNanos();
        boolean failing = Math.min(lastSyncNanos, syncNanos) > FAILING_SYNC_NANOS;
        failingUntilNanos = failing ? loop.nanoTime() + FAILING_DURATION_NANOS : Long.MIN_VALUE;
        lastSyncNanos = syncNanos;
        totalSyncNanos += lastSyncNanos;
        slowSyncCount = lastSyncNanos > SLOW_SYNC_NANOS ? slowSyncCount + 1 : 0;
        append = null;
    }

    /** Returns whether the file holds the log of this incarnation. */
    boolean hasCurrentLog() {
        return file != null;
    }

    /** Returns the index up to which this incarnation's log is durable. */
    long getSavedIndex() {
        return file == null ? 0 : nextIndex - 1;
    }

    long getLastSyncNanos() {
        return lastSyncNanos;
    }

    long getTotalSyncNanos() {
        return totalSyncNanos;
    }

    /** Makes the next append overwrite the entries from {@code index} on. */
    void truncateEntries(long index) {
        nextIndex = Math.min(nextIndex, index);
        truncationIndex = Math.min(truncationIndex, index);
    }

    /**
     * Starts to replace the file, after this node has taken a snapshot of a saved {@code log}. If an earlier one is still
     * being written, the file keeps its entries until the next.
     */
    void compactLog(GroupId group, RaftLog log) {
        WriteAheadLog current = file;
        if (current == null) {
            return;
        }
        snapshotIndex = log.snapshotIndex();
        while (memberships.size() > 1 && memberships.get(1).getLogIndex() <= snapshotIndex) {
            memberships.removeFirst();
        }
        if (rewrite == null) {
            long compactedBytes = entryBytes;
            rewrite = new LogRewrite(disk, loop, (next, size) -> finishCompaction(current, next, size, compactedBytes));
            rewrite.start(group, log.snapshotEntry(), encodeEntries(log, snapshotIndex + 1));
        }
    }

    private void finishCompaction(
            WriteAheadLog previous, WriteAheadLog next, long newSnapshotBytes, long compactedBytes) {
        rewrite = null;
        try {
            // Otherwise the incarnation has ended meanwhile, or has installed the leader's snapshot.
            if (previous.equals(file)) {
                finishAppend();
                disk.renameFile(LogRewrite.FILE_NAME, LOG_FILE);
                disk.syncDirectory();
                file = next;
                snapshotBytes = newSnapshotBytes;
                entryBytes -= compactedBytes;
                closeInBackground(previous);
            } else {
                disk.deleteFile(LogRewrite.FILE_NAME);
                closeInBackground(next);
            }
        } catch (IOException e) {
            throw describeFailure(disk, "write", e);
        }
    }

    /** Closing a file that has no name frees its blocks, which takes time in proportion. */
    private void closeInBackground(WriteAheadLog unlinked) {
        loop.executeInBackground(() -> closeFile(unlinked), _ -> {});
    }

    /** Callable from any thread, between {@link #discardSnapshotFile} and {@link #setSnapshotFile}. */
    SnapshotFile writeSnapshotFile(List<LogFileRecord> records) {
        return SnapshotFile.writeFile(disk, records);
    }

    /** Lets the next replacement of the log use {@code written}, if it has the same snapshot. */
    void setSnapshotFile(SnapshotFile written) {
        snapshotFile = written;
    }

    /** Also deletes the one that a crash has left. */
    void discardSnapshotFile() {
        try {
            if (disk.listFiles().contains(SnapshotFile.FILE_NAME)) {
                disk.deleteFile(SnapshotFile.FILE_NAME);
            }
        } catch (IOException e) {
            throw describeFailure(disk, "write", e);
        }
        if (snapshotFile != null) {
            closeInBackground(snapshotFile.file());
            snapshotFile = null;
        }
    }

    /** For a snapshot that the file's entries do not lead to. This node acknowledges nothing until it is stored. */
    private void replaceLog(GroupId group, RaftLog log) {
        List<LogFileRecord> snapshot =
                LogRewrite.streamSnapshotRecords(group, log.snapshotEntry()).toList();
        LogFileRecord entries = encodeEntries(log, log.snapshotIndex() + 1);
        List<LogFileRecord> records =
                Stream.concat(snapshot.stream(), Stream.of(entries)).toList();
        if (snapshotFile != null && !snapshotFile.records().equals(snapshot)) {
            discardSnapshotFile();
        }
        closeLog();
        try {
            file = snapshotFile == null
                    ? WriteAheadLog.replaceFile(disk, LOG_FILE, records)
                    : snapshotFile.replaceFile(disk, LOG_FILE, entries);
        } catch (IOException e) {
            throw describeFailure(disk, "write", e);
        }
        snapshotFile = null;
        records.forEach(this::trackRecord);
    }

    private LogFileRecord encodeEntries(RaftLog log, long firstIndex) {
        LogFileRecord.Builder record = LogFileRecord.newBuilder();
        long nowNanos = loop.nanoTime();
        for (long index = firstIndex; index <= log.lastLogOrSnapshotIndex(); index++) {
            record.addEntries(EntryCodec.encodeEntry(log.getLogEntry(index), nowNanos));
        }
        return record.build();
    }

    private void trackRecord(LogFileRecord record) {
        if (record.hasSnapshotPosition()) {
            position = record.getSnapshotPosition();
            snapshotIndex = position.getIndex();
            snapshotBytes = 0;
            entryBytes = 0;
            memberships.clear();
            memberships.add(record.getSnapshotMembership());
        }
        snapshotBytes += record.getSnapshotChunk().size();
        List<RaftEntry> entries = record.getEntriesList();
        if (!entries.isEmpty()) {
            memberships.removeIf(
                    membership -> membership.getLogIndex() >= entries.getFirst().getIndex());
            for (RaftEntry entry : entries) {
                if (entry.hasMembershipChange()) {
                    memberships.add(entry.getMembershipChange().getResult());
                }
            }
            RaftEntry last = entries.getLast();
            position = position.toBuilder()
                    .setTerm(last.getTerm())
                    .setIndex(last.getIndex())
                    .build();
            entryBytes += record.getSerializedSize();
        }
        nextIndex = position.getIndex() + 1;
    }

    /** Ends the current incarnation's log. It stays on disk until {@link #saveLog} gets one that is as new. */
    void closeLog() {
        if (file != null) {
            finishAppend();
            closeFile(file);
            file = null;
        }
    }

    private WriteAheadLog closeFile(WriteAheadLog log) {
        try {
            log.close();
            return log;
        } catch (IOException e) {
            throw describeFailure(disk, "close", e);
        }
    }

    GroupFile getGroupFile() {
        return groupFile;
    }

    static UncheckedIOException describeFailure(Disk disk, String action, IOException cause) {
        return new UncheckedIOException(
                "cannot %s the replicated log in %s: %s".formatted(action, disk, cause.getMessage()), cause);
    }

    /** Returns the end of the durable log, or the default instance if there is none. */
    LogPosition getPosition() {
        return position;
    }

    /** Returns the stored log's last membership, then the one before it. Either may be the committed one. */
    List<Membership> getLatestMemberships() {
        return memberships.reversed().stream().limit(2).toList();
    }

    boolean needsCompaction(long minBytes) {
        return file != null && rewrite == null && entryBytes > Math.max(minBytes, snapshotBytes);
    }

    boolean isDiskSlow() {
        return slowSyncCount >= MAX_SLOW_SYNC_COUNT || isDiskStalled();
    }

    /** Returns whether the append in progress, or the last two, took too long for this node to be part of a quorum. */
    boolean isDiskFailing() {
        return loop.nanoTime() < failingUntilNanos
                || (append != null && loop.nanoTime() - append.getStartNanos() > FAILING_SYNC_NANOS);
    }

    /** Returns whether the append in progress has taken as long as the slow syncs that end a leadership. */
    boolean isDiskStalled() {
        return append != null && loop.nanoTime() - append.getStartNanos() > MAX_SLOW_SYNC_COUNT * SLOW_SYNC_NANOS;
    }
}
