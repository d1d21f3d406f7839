package io.edgebid.node.replication;

import static java.util.Objects.requireNonNull;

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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
    /** As long as the slow syncs that end a leadership. */
    private static final long STALLED_SYNC_NANOS = MAX_SLOW_SYNC_COUNT * SLOW_SYNC_NANOS;
    /** A leader that needs this node's acknowledgement steps down during a longer sync. */
    private static final long FAILING_SYNC_NANOS = STALLED_SYNC_NANOS + RaftScheduler.LEADER_TIMEOUT_NANOS;
    /** Long enough for the others to recover without this node. Only a new sync shows whether its disk has healed. */
    private static final long FAILING_DURATION_NANOS = 5_000_000_000L;

    private final Disk disk;
    private final EventLoop loop;
    private final WriteQueue writes;
    private final GroupFile groupFile;
    /** The stored snapshot's membership, then the result of each stored change. */
    private final List<Membership> memberships = new ArrayList<>();

    private LogPosition position = LogPosition.getDefaultInstance();
    /** Null while the file holds the log of an earlier incarnation. Only writes access the reference. */
    private @Nullable AtomicReference<WriteAheadLog> file;

    private @Nullable LogRewrite rewrite;
    private @Nullable SnapshotFile snapshotFile;
    /** The file has this snapshot, or an earlier one and the entries in between. */
    private long snapshotIndex;

    /** Those that have been submitted and are not yet durable. */
    private final List<Append> appends = new ArrayList<>();

    /** The first that has not been submitted. */
    private long nextIndex;

    private long savedIndex;
    private long snapshotBytes;
    private long entryBytes;
    private int slowSyncCount;
    private long lastSyncNanos;
    private long lastSampleEndNanos;
    private long lastAppendEndNanos;
    private long totalSyncNanos;
    private long failingUntilNanos = Long.MIN_VALUE;
    private long nextProbeNanos = Long.MIN_VALUE;

    /** A snapshot and the entries after it. */
    record StoredLog(long snapshotIndex, ByteString snapshot, List<RaftEntry> entries) {}

    private static final class Append {
        final LogFileRecord record;
        /** That of the last entry that has not been truncated since. */
        long lastIndex;

        Append(LogFileRecord record, long lastIndex) {
            this.record = record;
            this.lastIndex = lastIndex;
        }
    }

    LogStore(Disk disk, EventLoop loop) {
        this.disk = disk;
        this.loop = loop;
        this.writes = new WriteQueue(disk, loop);
        this.groupFile = new GroupFile(disk, writes);
    }

    /** Blocks. Called before any write. */
    StoredLog loadLog() {
        try {
            return parseLog(WriteAheadLog.readRecords(disk, LOG_FILE));
        } catch (IOException e) {
            throw describeFailure(disk, "read", e);
        }
    }

    /** Reads the log once the writes so far are durable, and holds messages until then. {@code onRead} may parse it. */
    void startLoading(Consumer<Supplier<StoredLog>> onRead) {
        List<ByteString> records = new ArrayList<>();
        writes.submitWrite(
                () -> records.addAll(WriteAheadLog.readRecords(disk, LOG_FILE)),
                () -> loop.execute(() -> onRead.accept(() -> parseLog(records))));
        writes.holdEffects();
    }

    private StoredLog parseLog(List<ByteString> records) {
        List<ByteString> chunks = new ArrayList<>();
        List<RaftEntry> entries = new ArrayList<>();
        try {
            for (ByteString bytes : records) {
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

    /** Blocks until {@code log} is durable, with the exception that {@link #submitLog} states. */
    void saveLog(GroupId group, RaftLog log) {
        submitLog(group, log, () -> {});
        writes.waitUntilDurable();
    }

    /** As {@link #submitLog}, but entries wait, and then share an append, while no append could start at once. */
    void startSaving(GroupId group, RaftLog log, Runnable onSaved) {
        if (appends.isEmpty() || writes.canStartAppend() || log.snapshotIndex() != snapshotIndex) {
            submitLog(group, log, onSaved);
        }
    }

    /**
     * Submits a new snapshot, or else an append of the remaining entries, after which {@code onSaved} runs. Does nothing while the log of an earlier
     * incarnation is still newer. That can hold only for a learner that has not caught up, whose acknowledgements count
     * toward no quorum.
     */
    void submitLog(GroupId group, RaftLog log, Runnable onSaved) {
        AtomicReference<WriteAheadLog> current = file;
        if (current == null) {
            if (log.snapshotIndex() > 0
                    && !LogOrder.isNewer(position, LogOrder.createPosition(group, log.lastLogOrSnapshotEntry()))) {
                replaceLog(group, log);
            }
        } else if (log.snapshotIndex() != snapshotIndex) {
            replaceLog(group, log);
        } else if (nextIndex <= log.lastLogOrSnapshotIndex()) {
            LogFileRecord record = encodeEntries(log, nextIndex);
            if (rewrite != null) {
                rewrite.addRecord(record);
            }
            Append append = new Append(record, log.lastLogOrSnapshotIndex());
            appends.add(append);
            nextIndex = append.lastIndex + 1;
            writes.submitAppend(() -> requireNonNull(current.get()), record, () -> {
                finishAppend(append);
                loop.execute(onSaved);
            });
        }
    }

    private void finishAppend(Append append) {
        // Otherwise the log has been closed meanwhile.
        if (appends.remove(append)) {
            trackRecord(append.record);
            savedIndex = append.lastIndex;
        }
        long syncNanos = writes.getElapsedNanos();
        long nowNanos = loop.nanoTime();
        totalSyncNanos += Math.min(syncNanos, nowNanos - lastAppendEndNanos);
        lastAppendEndNanos = nowNanos;
        // One stall delays every sync that overlaps it, and must count once.
        if (nowNanos - syncNanos < lastSampleEndNanos && (syncNanos <= lastSyncNanos || slowSyncCount > 0)) {
            return;
        }
        lastSampleEndNanos = nowNanos;
        boolean failing = Math.min(lastSyncNanos, syncNanos) > FAILING_SYNC_NANOS;
        failingUntilNanos = failing ? loop.nanoTime() + FAILING_DURATION_NANOS : Long.MIN_VALUE;
        recordSync(syncNanos);
        slowSyncCount = lastSyncNanos > SLOW_SYNC_NANOS ? slowSyncCount + 1 : 0;
    }

    /** One stall is probed at once. A disk that stays slow is probed seldom, since an append would wait for the probe. */
    private void recordSync(long syncNanos) {
        boolean repeated = Math.min(lastSyncNanos, syncNanos) > STALLED_SYNC_NANOS;
        nextProbeNanos = loop.nanoTime() + (repeated ? FAILING_DURATION_NANOS : 0);
        lastSyncNanos = syncNanos;
    }

    /** Appends an empty record after a stalled sync, since an idle site would never show that the disk has healed. */
    void probeDisk() {
        AtomicReference<WriteAheadLog> current = file;
        if (current != null
                && lastSyncNanos > STALLED_SYNC_NANOS
                && writes.isEmpty()
                && loop.nanoTime() >= nextProbeNanos) {
            writes.submitWrite(
                    () -> requireNonNull(current.get()).appendRecord(LogFileRecord.getDefaultInstance()),
                    () -> recordSync(writes.getElapsedNanos()));
        }
    }

    /** Returns whether the file holds the log of this incarnation. */
    boolean hasCurrentLog() {
        return file != null;
    }

    /** Returns the index up to which this incarnation's log is durable. */
    long getSavedIndex() {
        return file == null ? 0 : savedIndex;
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
        savedIndex = Math.min(savedIndex, index - 1);
        appends.forEach(append -> append.lastIndex = Math.min(append.lastIndex, index - 1));
    }

    /**
     * Starts to replace the file, after this node has taken a snapshot of a {@code log} whose entries are all submitted. If an earlier one is still
     * being written, the file keeps its entries until the next.
     */
    void compactLog(GroupId group, RaftLog log) {
        AtomicReference<WriteAheadLog> current = file;
        if (current == null) {
            return;
        }
        snapshotIndex = log.snapshotIndex();
        while (memberships.size() > 1 && memberships.get(1).getLogIndex() <= snapshotIndex) {
            memberships.removeFirst();
        }
        if (rewrite == null) {
            long compactedBytes = entryBytes;
            rewrite = new LogRewrite(disk, loop, written -> finishCompaction(current, written, compactedBytes));
            rewrite.start(group, log.snapshotEntry(), encodeEntries(log, snapshotIndex + 1));
        }
    }

    private void finishCompaction(
            AtomicReference<WriteAheadLog> target, LogRewrite.Result written, long compactedBytes) {
        // Unless the incarnation has ended meanwhile, or has installed the leader's snapshot.
        boolean current = target.equals(file);
        AtomicReference<WriteAheadLog> unlinked = new AtomicReference<>(written.file());
        if (current) {
            snapshotBytes = written.snapshotBytes();
            entryBytes -= compactedBytes;
        }
        writes.submitWrite(
                () -> {
                    if (current) {
                        if (!written.remainingRecords().isEmpty()) {
                            written.file()
                                    .writeRecords(written.remainingRecords().iterator());
                        }
                        disk.renameFile(LogRewrite.FILE_NAME, LOG_FILE);
                        disk.syncDirectory();
                        unlinked.set(target.getAndSet(written.file()));
                    } else {
                        disk.deleteFile(LogRewrite.FILE_NAME);
                    }
                },
                () -> {
                    rewrite = null;
                    closeInBackground(requireNonNull(unlinked.get()));
                });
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
        AtomicReference<WriteAheadLog> next = new AtomicReference<>();
        SnapshotFile written = snapshotFile;
        writes.submitWrite(
                () -> next.set(
                        written == null
                                ? WriteAheadLog.replaceFile(disk, LOG_FILE, records)
                                : written.replaceFile(disk, LOG_FILE, entries)),
                () -> {});
        writes.holdEffects();
        file = next;
        snapshotFile = null;
        records.forEach(this::trackRecord);
        savedIndex = position.getIndex();
        nextIndex = savedIndex + 1;
    }

    private LogFileRecord encodeEntries(RaftLog log, long firstIndex) {
        LogFileRecord.Builder record = LogFileRecord.newBuilder();
        long nowNanos = loop.nanoTime();
        for (long index = firstIndex; index <= log.lastLogOrSnapshotIndex(); index++) {
            record.addEntries(EntryCodec.encodeEntry(log.getLogEntry(index), nowNanos));
        }
        return record.build();
    }

    /** Returns where a log that ended at {@code position} ends after {@code record}. */
    static LogPosition advancePosition(LogPosition position, LogFileRecord record) {
        LogPosition start = record.hasSnapshotPosition() ? record.getSnapshotPosition() : position;
        if (record.getEntriesCount() == 0) {
            return start;
        }
        RaftEntry last = record.getEntriesList().getLast();
        return start.toBuilder()
                .setTerm(last.getTerm())
                .setIndex(last.getIndex())
                .build();
    }

    private void trackRecord(LogFileRecord record) {
        position = advancePosition(position, record);
        if (record.hasSnapshotPosition()) {
            snapshotIndex = record.getSnapshotPosition().getIndex();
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
            entryBytes += record.getSerializedSize();
        }
    }

    /** Ends the current incarnation's log. It stays on disk until {@link #saveLog} gets one that is as new. */
    void closeLog() {
        AtomicReference<WriteAheadLog> closed = file;
        if (closed != null) {
            file = null;
            appends.forEach(append -> trackRecord(append.record));
            appends.clear();
            writes.submitWrite(() -> requireNonNull(closed.get()).close(), () -> {});
            writes.holdEffects();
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

    WriteQueue getWrites() {
        return writes;
    }

    GroupFile getGroupFile() {
        return groupFile;
    }

    static UncheckedIOException describeFailure(Disk disk, String action, IOException cause) {
        return new UncheckedIOException(
                "cannot %s the replicated log in %s: %s".formatted(action, disk, cause.getMessage()), cause);
    }

    /** Returns the end of the log that is durable before the next message leaves, or the default instance if there is none. */
    LogPosition getPosition() {
        return position;
    }

    /** Returns the stored log's last membership, then the one before it. Either may be the committed one. */
    List<Membership> getLatestMemberships() {
        return memberships.reversed().stream().limit(2).toList();
    }

    boolean needsCompaction(long minBytes, int factor) {
        return file != null && rewrite == null && entryBytes > factor * Math.max(minBytes, snapshotBytes);
    }

    boolean isDiskSlow() {
        return slowSyncCount >= MAX_SLOW_SYNC_COUNT || isDiskStalled();
    }

    /** Returns whether the write in progress, or the last two appends, took too long for this node to be part of a quorum. */
    boolean isDiskFailing() {
        return loop.nanoTime() < failingUntilNanos || writes.getElapsedNanos() > FAILING_SYNC_NANOS;
    }

    boolean isDiskStalled() {
        return writes.getElapsedNanos() > STALLED_SYNC_NANOS;
    }

    /** Returns whether a quorum with this node would commit too slowly to keep the leases, by its latest sync. */
    boolean isLatestSyncStalled() {
        return lastSyncNanos > STALLED_SYNC_NANOS || isDiskStalled();
    }

    /** Returns whether a quorum with this node would commit nothing, by its latest sync. */
    boolean isLatestSyncFailing() {
        return Math.max(lastSyncNanos, writes.getElapsedNanos()) > FAILING_SYNC_NANOS;
    }
}
