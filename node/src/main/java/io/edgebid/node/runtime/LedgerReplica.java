package io.edgebid.node.runtime;

import com.google.protobuf.ByteString;
import io.edgebid.core.leader.Output;
import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.replication.Replica;
import io.edgebid.node.replication.SnapshotPart;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps the committed ledger, and tells its node when it starts and stops leading. Only a snapshot or a new leadership waits for
 * that ledger, so it applies its entries in batches, beside the event loop (journal/dense-bursts.md).
 */
final class LedgerReplica implements Replica {
    /** For entries that do not fill a batch. */
    private static final long APPLY_DELAY = Timing.BURST_DURATION;

    /** Beyond this the event loop applies entries too, which bounds the work that a failover can wait for. */
    private static final int MAX_PENDING_BYTES = 8 * WorkLimits.CHUNK_BYTES;

    private final Site site;
    private final EventLoop loop;
    private final NodeObserver observer;
    private final Consumer<Ledger> onGained;
    private final Runnable onLost;
    private final IdentityHashMap<ByteString, Output.Entry> ownEntries = new IdentityHashMap<>();
    private CommittedLedger committed;
    private boolean timerScheduled;
    private boolean applying;

    LedgerReplica(Site site, EventLoop loop, NodeObserver observer, Consumer<Ledger> onGained, Runnable onLost) {
        this.site = site;
        this.loop = loop;
        this.observer = observer;
        this.onGained = onGained;
        this.onLost = onLost;
        this.committed = new CommittedLedger(site, ByteString.EMPTY, loop.nanoTime());
    }

    /** The result is valid until the current task of the event loop ends. */
    Ledger getLedger() {
        applyEntries(0);
        return committed.getLedger();
    }

    /** Leaves out the pending entries. */
    long getLiveRowBytes() {
        return committed.getSummary().liveRowBytes();
    }

    /** Unless {@code current}, the result may be {@link #APPLY_DELAY} old, which costs nothing. */
    Set<BlobReference> viewBlobs(boolean current) {
        if (current) {
            applyEntries(0);
        }
        return committed.getSummary().blobs();
    }

    @Override
    public int getFormatVersion() {
        return Ledger.FORMAT_VERSION;
    }

    @Override
    public int getStateFormatVersion() {
        if (committed.getSummary().formatVersion() < Ledger.FORMAT_VERSION) {
            // A pending entry may raise it.
            applyEntries(0);
        }
        return committed.getSummary().formatVersion();
    }

    /**
     * Returns the log entry for this leader's {@code batch}. Its commit applies the same whole rows, so the controller's
     * ledger and this one share their rows (journal/single-origin.md).
     */
    ByteString encodeBatch(Output.Entry batch) {
        ByteString entry = batch.logged().toByteString();
        ownEntries.put(entry, batch);
        return entry;
    }

    @Override
    public void applyEntry(ByteString entry, OptionalLong appendedNanos) {
        Output.Entry own = ownEntries.remove(entry);
        if (own != null) {
            // Before any message that depends on them leaves.
            own.capacityChanges().forEach(this::reportChange);
        }
        committed.addEntry(new CommittedLedger.Entry(entry, own == null ? null : own.records(), appendedNanos));
        applyEntries(MAX_PENDING_BYTES);
        if (committed.getPendingBytes() >= WorkLimits.CHUNK_BYTES) {
            startApplying();
        }
        if (!timerScheduled) {
            timerScheduled = true;
            loop.schedule(APPLY_DELAY, () -> {
                timerScheduled = false;
                startApplying();
            });
        }
        committed.throwIfFailed();
    }

    private void startApplying() {
        if (applying || committed.getPendingBytes() == 0) {
            return;
        }
        applying = true;
        CommittedLedger target = committed;
        loop.executeInBackground(
                () -> {
                    target.applyEntries(0);
                    return target;
                },
                applied -> {
                    applying = false;
                    applied.takeChanges(this::reportChange);
                    // A timer that fired meanwhile has started nothing.
                    if (!timerScheduled || committed.getPendingBytes() >= WorkLimits.CHUNK_BYTES) {
                        startApplying();
                    }
                });
    }

    private void applyEntries(int limitBytes) {
        committed.applyEntries(limitBytes);
        committed.takeChanges(this::reportChange);
    }

    private void reportChange(CapacityChange change) {
        observer.onCapacityChanged(change, loop.nanoTime());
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
        CommittedLedger restored = new CommittedLedger(site, snapshot, takenNanos);
        return () -> {
            applyEntries(0);
            committed = restored;
            committed.throwIfFailed();
        };
    }

    @Override
    public void onLeadershipGained() {
        onGained.accept(getLedger());
    }

    @Override
    public void onLeadershipLost() {
        ownEntries.clear();
        onLost.run();
    }
}
