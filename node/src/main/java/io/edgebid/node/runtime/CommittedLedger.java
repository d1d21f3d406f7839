package io.edgebid.node.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.LedgerBatch;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.node.replication.InapplicableDataException;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A ledger from one snapshot on, and the committed entries that it has yet to apply. Any thread may apply them. Only the event
 * loop adds entries, so once it has applied them all, it has the ledger to itself until it adds another.
 */
final class CommittedLedger {
    /** {@code ownRecords} are the whole rows of an entry of this node's leadership, which has reported its capacity changes. */
    record Entry(ByteString bytes, @Nullable List<LedgerRecord> ownRecords, OptionalLong appendedNanos) {}

    /** What the event loop can read without waiting for the pending entries. */
    record Summary(int formatVersion, long liveRowBytes, Set<BlobReference> blobs) {}

    private final Queue<Entry> pendingEntries = new ConcurrentLinkedQueue<>();
    private final AtomicInteger pendingBytes = new AtomicInteger();
    private final Queue<CapacityChange> unreportedChanges = new ConcurrentLinkedQueue<>();
    /** Entries from a disk come with the snapshot, so they are no younger. */
    private final long snapshotNanos;

    private final Ledger ledger;
    private boolean applyingOwnEntry;
    private volatile Summary summary;
    /** Why {@link #ledger} is undefined. */
    private volatile @Nullable InapplicableDataException failure;

    /** An empty {@code snapshot} is the initial state. If it is inapplicable, {@link #throwIfFailed} says so. */
    CommittedLedger(Site site, ByteString snapshot, long snapshotNanos) {
        this.snapshotNanos = snapshotNanos;
        Ledger restored;
        try {
            restored = Ledger.restore(
                    site,
                    snapshot.isEmpty() ? Ledger.EMPTY : parse(LedgerSnapshot.parser(), snapshot),
                    snapshotNanos,
                    this::queueChange);
        } catch (RuntimeException e) {
            failure = new InapplicableDataException("a snapshot failed with " + e, e);
            restored = Ledger.restore(site, Ledger.EMPTY, snapshotNanos, _ -> {});
        }
        this.ledger = restored;
        this.summary = summarizeLedger(restored);
    }

    void addEntry(Entry entry) {
        pendingBytes.addAndGet(entry.bytes().size());
        pendingEntries.add(entry);
    }

    int getPendingBytes() {
        return pendingBytes.get();
    }

    Summary getSummary() {
        return summary;
    }

    /** Applies the oldest entries until fewer than {@code limitBytes} are pending. With 0, it applies all. */
    void applyEntries(int limitBytes) {
        // The lock is free between two entries, so the event loop need not wait for a whole batch.
        while (getPendingBytes() >= limitBytes) {
            if (!applyNextEntry()) {
                return;
            }
        }
    }

    /** Called on the event loop, after it has applied all entries. */
    Ledger getLedger() {
        throwIfFailed();
        return ledger;
    }

    void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }

    void takeChanges(Consumer<CapacityChange> consumer) {
        for (CapacityChange change = unreportedChanges.poll(); change != null; change = unreportedChanges.poll()) {
            consumer.accept(change);
        }
    }

    /** Returns false if there is none. */
    private synchronized boolean applyNextEntry() {
        Entry entry = pendingEntries.poll();
        if (entry == null) {
            return false;
        }
        try {
            if (failure == null) {
                applyRecords(entry);
                summary = summarizeLedger(ledger);
            }
        } catch (RuntimeException e) {
            failure = new InapplicableDataException("an entry failed with " + e, e);
        }
        pendingBytes.addAndGet(-entry.bytes().size());
        return true;
    }

    private void applyRecords(Entry entry) {
        applyingOwnEntry = entry.ownRecords() != null;
        for (LedgerRecord record : entry.ownRecords() != null
                ? entry.ownRecords()
                : parse(LedgerBatch.parser(), entry.bytes()).getRecordsList()) {
            if (entry.appendedNanos().isPresent()) {
                ledger.apply(record, entry.appendedNanos().getAsLong());
            } else {
                ledger.applyRecovered(record, snapshotNanos);
            }
        }
    }

    private void queueChange(CapacityChange change) {
        if (!applyingOwnEntry) {
            unreportedChanges.add(change);
        }
    }

    private static Summary summarizeLedger(Ledger ledger) {
        return new Summary(
                ledger.getFormatVersion(), ledger.getLiveRowBytes(), new LinkedHashSet<>(ledger.viewBlobs()));
    }

    private static <T extends Message> T parse(Parser<T> parser, ByteString bytes) {
        try {
            T message = parser.parseFrom(bytes);
            LedgerDataValidator.checkValues(message.getDescriptorForType(), bytes);
            return message;
        } catch (IOException e) {
            throw new IllegalStateException("the replicated log contains data that is not a ledger", e);
        }
    }
}
