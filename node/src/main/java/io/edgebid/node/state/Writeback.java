package io.edgebid.node.state;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes the written slots of the {@link ChunkFile} from the page cache to the disk, one slice at a time. A sync of the log
 * waits for what the disk has been given before it, and so for at most one slice (journal/state-store.md).
 */
final class Writeback {
    /** 1 MiB, which takes a disk about as long as a sync. */
    private static final int SLICE_SLOT_COUNT = 256;

    /**
     * Where a sync takes longer, slices grow in proportion, so that a slow disk still gets 5 MiB a second. On a disk that cannot
     * write that much, they grow without bound.
     */
    private static final long SLICE_DURATION = Timing.REPLY_TIMEOUT;

    private final Disk disk;
    private final Disk.File file;
    private final EventLoop loop;
    private final ChunkFormat format;
    /** Those that {@link #onDurable} waits for. */
    private final BitSet awaitedSlots = new BitSet();

    private final BitSet laterSlots = new BitSet();
    /** Also has the free ones, which the sync of a range writes all the same. */
    private final BitSet dirtySlots = new BitSet();

    private int laterCount;
    private int sliceSlotCount = SLICE_SLOT_COUNT;
    private boolean syncing;
    private @Nullable Runnable onDurable;

    Writeback(Disk disk, Disk.File file, EventLoop loop, ChunkFormat format) {
        this.disk = disk;
        this.file = file;
        this.loop = loop;
        this.format = format;
    }

    boolean isSyncing() {
        return syncing;
    }

    void addSlots(int[] slots) {
        for (int slot : slots) {
            laterCount += laterSlots.get(slot) ? 0 : 1;
            laterSlots.set(slot);
            dirtySlots.set(slot);
        }
        continueSyncs();
    }

    /** The content of a free slot need not be durable. */
    void removeSlot(int slot) {
        laterCount -= laterSlots.get(slot) ? 1 : 0;
        laterSlots.clear(slot);
        awaitedSlots.clear(slot);
    }

    /** Runs {@code callback} once each slot that has been added is durable. Calls must not overlap. */
    void syncSlots(Runnable callback) {
        awaitedSlots.or(laterSlots);
        laterSlots.clear();
        laterCount = 0;
        onDurable = callback;
        continueSyncs();
    }

    private void continueSyncs() {
        if (syncing) {
            return;
        }
        if (!awaitedSlots.isEmpty()) {
            syncSlice(awaitedSlots);
        } else if (onDurable != null) {
            Runnable callback = onDurable;
            onDurable = null;
            callback.run();
        } else if (laterCount >= 2 * sliceSlotCount) {
            // A long download has no commit until its end.
            syncSlice(laterSlots);
        }
    }

    /** The slice ends before any free end of the file, since its last slot is in use. */
    private void syncSlice(BitSet slots) {
        int first = slots.nextSetBit(0);
        int last = first;
        for (int slot = first, count = 0; slot >= 0 && count < sliceSlotCount; count++) {
            last = slot;
            slot = dirtySlots.nextSetBit(slot + 1);
        }
        int end = slots.previousSetBit(last) + 1;
        dirtySlots.clear(first, end);
        laterCount -= laterSlots.get(first, end).cardinality();
        laterSlots.clear(first, end);
        awaitedSlots.clear(first, end);
        long offset = format.getOffset(first);
        long length = format.getOffset(end) - offset;
        long startNanos = loop.nanoTime();
        syncing = true;
        loop.executeInBackground(() -> syncRange(offset, length), _ -> {
            syncing = false;
            sliceSlotCount = Math.clamp(
                    SLICE_SLOT_COUNT * (loop.nanoTime() - startNanos) / SLICE_DURATION,
                    SLICE_SLOT_COUNT,
                    Integer.MAX_VALUE / 2);
            continueSyncs();
        });
    }

    /** A failure is fatal, since the kernel may have dropped what it could not write. */
    private long syncRange(long offset, long length) {
        try {
            file.syncRange(offset, length);
            return length;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync the file '" + ChunkFile.NAME + "' in " + disk, e);
        }
    }
}
