package io.edgebid.node.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.edgebid.core.leader.Output;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.LedgerBatch;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.replication.InapplicableDataException;
import io.edgebid.node.replication.Replica;
import io.edgebid.node.replication.SnapshotPart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps the committed ledger, and tells its node when it starts and stops leading. */
final class LedgerReplica implements Replica {
    /** Nothing waits for a follower's ledger, whereas a commit waits for its acknowledgement (journal/burst-cpu.md). */
    private static final long FOLLOWER_APPLY_DELAY = Timing.BURST_DURATION;

    /** Bounds the work that a failover or an acknowledgement can wait for. */
    private static final int MAX_DEFERRED_BYTES = 128 << 10;

    /** All followers apply the same entries at the same time, so a commit would wait for a whole batch. */
    private static final int SLICE_BYTES = 8 << 10;

    /** Lets the event loop read its sockets between two slices. */
    private static final long SLICE_INTERVAL = Timing.fromMillis(1);

    private record DeferredEntry(ByteString bytes, OptionalLong appendedNanos) {}

    private final Site site;
    private final EventLoop loop;
    private final NodeObserver observer;
    private final Consumer<Ledger> onGained;
    private final Runnable onLost;
    private final Queue<DeferredEntry> deferredEntries = new ArrayDeque<>();
    private final IdentityHashMap<ByteString, List<LedgerRecord>> ownRecordsByEntry = new IdentityHashMap<>();
    private int deferredBytes;
    private boolean slicing;
    private boolean leading;
    private Ledger ledger;
    /** When the installed snapshot was taken. Entries from a disk come with it, so they are no younger. */
    private long snapshotNanos;
    /** Why {@link #ledger} is undefined until the next snapshot. It is thrown at the log's next call. */
    private @Nullable InapplicableDataException failure;

    LedgerReplica(Site site, EventLoop loop, NodeObserver observer, Consumer<Ledger> onGained, Runnable onLost) {
        this.site = site;
        this.loop = loop;
        this.observer = observer;
        this.onGained = onGained;
        this.onLost = onLost;
        this.snapshotNanos = loop.nanoTime();
        this.ledger = restoreLedger(Ledger.EMPTY, snapshotNanos);
    }

    Ledger getLedger() {
        applyDeferredEntries();
        throwIfFailed();
        return ledger;
    }

    /** Leaves out the entries that a follower has deferred. */
    long getLiveRowBytes() {
        return ledger.getLiveRowBytes();
    }

    /** Unless {@code current}, a follower's view may be {@link #FOLLOWER_APPLY_DELAY} old, which costs nothing. */
    Set<BlobReference> viewBlobs(boolean current) {
        if (current) {
            applyDeferredEntries();
        }
        return ledger.viewBlobs();
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public int getFormatVersion() {
        return Ledger.FORMAT_VERSION;
    }

    @Override
    public int getStateFormatVersion() {
        return ledger.getFormatVersion();
    }

    /**
     * Returns the log entry for this leader's {@code batch}. Its commit applies the same whole rows, so the controller's
     * ledger and this one share their rows (journal/single-origin.md).
     */
    ByteString encodeBatch(Output.Entry batch) {
        ByteString entry = batch.logged().toByteString();
        ownRecordsByEntry.put(entry, batch.records());
        return entry;
    }

    @Override
    public void applyEntry(ByteString entry, OptionalLong appendedNanos) {
        if (leading) {
            applyRecords(entry, appendedNanos);
            return;
        }
        if (deferredEntries.isEmpty()) {
            loop.schedule(FOLLOWER_APPLY_DELAY, this::startSlices);
        }
        deferredEntries.add(new DeferredEntry(entry, appendedNanos));
        deferredBytes += entry.size();
        applyDeferredEntries(MAX_DEFERRED_BYTES);
        if (deferredBytes > MAX_DEFERRED_BYTES / 2 && !slicing) {
            slicing = true;
            loop.schedule(SLICE_INTERVAL, this::applySlice);
        }
        throwIfFailed();
    }

    private void startSlices() {
        if (!slicing) {
            applySlice();
        }
    }

    private void applySlice() {
        applyDeferredEntries(deferredBytes - SLICE_BYTES);
        slicing = !deferredEntries.isEmpty();
        if (slicing) {
            loop.schedule(SLICE_INTERVAL, this::applySlice);
        }
    }

    private void applyDeferredEntries() {
        applyDeferredEntries(-1);
    }

    private void applyDeferredEntries(int maxRemainingBytes) {
        try {
            while (failure == null && !deferredEntries.isEmpty() && deferredBytes > maxRemainingBytes) {
                DeferredEntry entry = deferredEntries.remove();
                deferredBytes -= entry.bytes().size();
                applyRecords(entry.bytes(), entry.appendedNanos());
            }
        } catch (RuntimeException e) {
            failure = describeFailure("an entry", e);
        }
        if (failure != null) {
            deferredEntries.clear();
            deferredBytes = 0;
        }
    }

    private void applyRecords(ByteString entry, OptionalLong appendedNanos) {
        List<LedgerRecord> ownRecords = ownRecordsByEntry.remove(entry);
        for (LedgerRecord record : ownRecords != null
                ? ownRecords
                : parse(LedgerBatch.parser(), entry).getRecordsList()) {
            if (appendedNanos.isPresent()) {
                ledger.apply(record, appendedNanos.getAsLong());
            } else {
                ledger.applyRecovered(record, snapshotNanos);
            }
        }
    }

    @Override
    public void applyNewTerm(long groupEpoch) {
        getLedger().startTerm(groupEpoch);
    }

    @Override
    public List<SnapshotPart> takeSnapshot() {
        return SnapshotEncoder.captureSnapshot(getLedger());
    }

    @Override
    public Runnable decodeSnapshot(ByteString snapshot, long takenNanos) {
        try {
            Ledger restored = restoreLedger(
                    snapshot.isEmpty() ? Ledger.EMPTY : parse(LedgerSnapshot.parser(), snapshot), takenNanos);
            return () -> {
                applyDeferredEntries();
                ledger = restored;
                snapshotNanos = takenNanos;
                failure = null;
            };
        } catch (RuntimeException e) {
            return () -> {
                applyDeferredEntries();
                failure = describeFailure("a snapshot", e);
                throw failure;
            };
        }
    }

    /** Only for data from another leader or from the disk. A failure on this leader's own entry is a defect. */
    private static InapplicableDataException describeFailure(String subject, RuntimeException cause) {
        // The observer's disk error says nothing about the data.
        if (cause instanceof UncheckedIOException) {
            throw cause;
        }
        return new InapplicableDataException(subject + " failed with " + cause, cause);
    }

    @Override
    public void onLeadershipGained() {
        leading = true;
        onGained.accept(getLedger());
    }

    @Override
    public void onLeadershipLost() {
        leading = false;
        ownRecordsByEntry.clear();
        onLost.run();
    }

    private Ledger restoreLedger(LedgerSnapshot snapshot, long nowNanos) {
        return Ledger.restore(site, snapshot, nowNanos, change -> observer.onCapacityChanged(change, loop.nanoTime()));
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
