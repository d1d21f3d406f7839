package io.edgebid.node.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LedgerBatch;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.replication.Replica;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;

/** Keeps the committed ledger, and tells its node when it starts and stops leading. */
final class LedgerReplica implements Replica {
    /** Nothing waits for a follower's ledger, whereas a commit waits for its acknowledgement (journal/burst-cpu.md). */
    private static final long FOLLOWER_APPLY_DELAY = Timing.fromMillis(500);

    /** Bounds the work that a failover or an acknowledgement can wait for. */
    private static final int MAX_DEFERRED_BYTES = 128 << 10;

    private record DeferredEntry(ByteString bytes, OptionalLong appendedNanos) {}

    private final Site site;
    private final EventLoop loop;
    private final NodeObserver observer;
    private final Consumer<Ledger> onGained;
    private final Runnable onLost;
    private final Queue<DeferredEntry> deferredEntries = new ArrayDeque<>();
    private final IdentityHashMap<ByteString, LedgerBatch> ownBatchesByEntry = new IdentityHashMap<>();
    private final SnapshotEncoder snapshotEncoder = new SnapshotEncoder();
    private int deferredBytes;
    private boolean leading;
    private Ledger ledger;

    LedgerReplica(Site site, EventLoop loop, NodeObserver observer, Consumer<Ledger> onGained, Runnable onLost) {
        this.site = site;
        this.loop = loop;
        this.observer = observer;
        this.onGained = onGained;
        this.onLost = onLost;
        this.ledger = restoreLedger(Ledger.EMPTY);
    }

    Ledger getLedger() {
        applyDeferredEntries();
        return ledger;
    }

    /**
     * Returns the log entry for this leader's {@code batch}. Its commit applies that same object, so the controller's
     * ledger and this one share their rows (journal/single-origin.md).
     */
    ByteString encodeBatch(LedgerBatch batch) {
        ByteString entry = batch.toByteString();
        ownBatchesByEntry.put(entry, batch);
        return entry;
    }

    @Override
    public void applyEntry(ByteString entry, OptionalLong appendedNanos) {
        if (leading) {
            applyRecords(entry, appendedNanos);
            return;
        }
        if (deferredEntries.isEmpty()) {
            loop.schedule(FOLLOWER_APPLY_DELAY, this::applyDeferredEntries);
        }
        deferredEntries.add(new DeferredEntry(entry, appendedNanos));
        deferredBytes += entry.size();
        if (deferredBytes > MAX_DEFERRED_BYTES) {
            applyDeferredEntries();
        }
    }

    private void applyDeferredEntries() {
        for (DeferredEntry entry = deferredEntries.poll(); entry != null; entry = deferredEntries.poll()) {
            applyRecords(entry.bytes(), entry.appendedNanos());
        }
        deferredBytes = 0;
    }

    private void applyRecords(ByteString entry, OptionalLong appendedNanos) {
        LedgerBatch ownBatch = ownBatchesByEntry.remove(entry);
        LedgerBatch batch = ownBatch != null ? ownBatch : parse(LedgerBatch.parser(), entry);
        for (LedgerRecord record : batch.getRecordsList()) {
            if (appendedNanos.isPresent()) {
                ledger.apply(record, appendedNanos.getAsLong());
            } else {
                ledger.applyRecovered(record, loop.nanoTime());
            }
        }
    }

    @Override
    public void applyNewTerm(long groupEpoch) {
        getLedger().startTerm(groupEpoch);
    }

    @Override
    public ByteString takeSnapshot() {
        return snapshotEncoder.encodeSnapshot(getLedger());
    }

    @Override
    public void installSnapshot(ByteString snapshot) {
        applyDeferredEntries();
        ledger = restoreLedger(snapshot.isEmpty() ? Ledger.EMPTY : parse(LedgerSnapshot.parser(), snapshot));
    }

    @Override
    public void onLeadershipGained() {
        leading = true;
        onGained.accept(getLedger());
    }

    @Override
    public void onLeadershipLost() {
        leading = false;
        ownBatchesByEntry.clear();
        onLost.run();
    }

    private Ledger restoreLedger(LedgerSnapshot snapshot) {
        return Ledger.restore(
                site, snapshot, loop.nanoTime(), change -> observer.onCapacityChanged(change, loop.nanoTime()));
    }

    private static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the replicated log contains data that is not a ledger", e);
        }
    }
}
