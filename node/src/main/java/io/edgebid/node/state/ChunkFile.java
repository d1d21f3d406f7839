package io.edgebid.node.state;

import io.edgebid.core.state.StateResult;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The file {@code states}: an array of slots that each have one chunk. A slot is written only while no manifest names
 * it, so a crash tears no stored state, and a released slot is free without any compaction.
 */
final class ChunkFile {
    static final String NAME = "states";
    static final int NO_SLOT = -1;

    private final Disk disk;
    private final Disk.File file;
    private final Writeback writeback;
    private final ChunkFormat format;
    private final int maxSlotCount;
    private final BitSet usedSlots = new BitSet();
    private final BitSet corruptSlots = new BitSet();
    private char[] referenceCounts = new char[0];
    private int usedCount;
    /** Where the search for a free slot continues. */
    private int searchSlot;

    private int fileSlotCount;

    ChunkFile(Disk disk, EventLoop loop, ChunkFormat format, long limitBytes) throws IOException {
        this.disk = disk;
        this.file = disk.openFile(NAME);
        this.writeback = new Writeback(disk, file, loop, format);
        this.format = format;
        this.maxSlotCount = Math.toIntExact(limitBytes / ChunkFormat.NOMINAL_CHUNK_BYTES);
    }

    ChunkFormat getFormat() {
        return format;
    }

    long getUsedBytes() {
        return (long) usedCount * ChunkFormat.NOMINAL_CHUNK_BYTES;
    }

    void checkRoom(long bytes) throws StateException {
        if (bytes > 0 && usedCount + Math.ceilDiv(bytes, ChunkFormat.NOMINAL_CHUNK_BYTES) > maxSlotCount) {
            throw new StateException(
                    StateResult.Reason.STORE_FULL,
                    "the state store in %s is at its limit of %d bytes"
                            .formatted(disk, (long) maxSlotCount * ChunkFormat.NOMINAL_CHUNK_BYTES));
        }
    }

    /**
     * Writes the batch to the next free slots of a sweep over one and a half times those in use, and returns them with one
     * reference each. The slack lets holes merge: reusing each at once ends in a disk request for each chunk.
     */
    int[] writeChunks(ChunkBatch batch) throws StateException {
        checkRoom((long) batch.count * ChunkFormat.NOMINAL_CHUNK_BYTES);
        int[] slots = new int[batch.count];
        int endSlot = Math.min(maxSlotCount, usedCount + slots.length + usedCount / 2);
        for (int position = 0; position < slots.length; position++) {
            searchSlot = usedSlots.nextClearBit(searchSlot);
            if (searchSlot >= endSlot) {
                searchSlot = usedSlots.nextClearBit(0);
            }
            slots[position] = searchSlot;
            retainSlot(searchSlot);
        }
        try {
            for (int position = 0, length; position < slots.length; position += length) {
                length = ChunkBatch.measureRun(slots, position, slots.length);
                file.write(format.getOffset(slots[position]), wrapRun(batch, position, length));
            }
        } catch (IOException e) {
            releaseSlots(slots);
            // The file may have room although it cannot grow.
            searchSlot = 0;
            throw new StateException(
                    StateResult.Reason.STORE_FULL,
                    "cannot write the file '%s' in %s: %s".formatted(NAME, disk, e.getMessage()));
        }
        writeback.addSlots(slots);
        return slots;
    }

    /** Reads each chunk of the batch from its element of {@code slotsByIndex}, and compares it with its checksum. */
    void readChunks(int[] slotsByIndex, ChunkBatch batch) throws StateException {
        int[] slots = new int[batch.count];
        Arrays.setAll(slots, position -> slotsByIndex[batch.indexes[position]]);
        for (int position = 0, length; position < slots.length; position += length) {
            length = ChunkBatch.measureRun(slots, position, slots.length);
            ByteBuffer run = wrapRun(batch, position, length);
            try {
                file.read(format.getOffset(slots[position]), run);
            } catch (IOException e) {
                throw markCorrupt(slots[position], "cannot be read: " + e.getMessage());
            }
            if (run.hasRemaining()) {
                throw markCorrupt(slots[position + length - 1], "is beyond its end");
            }
        }
        for (int position = 0; position < slots.length; position++) {
            if (batch.computeChecksum(position) != batch.checksums[position]) {
                throw markCorrupt(slots[position], "does not match its checksum");
            }
        }
    }

    boolean containsCorruptSlot(int[] slots) {
        return !corruptSlots.isEmpty()
                && Arrays.stream(slots).anyMatch(slot -> slot != NO_SLOT && corruptSlots.get(slot));
    }

    void retainSlots(int[] slots) {
        for (int slot : slots) {
            retainSlot(slot);
        }
    }

    void retainSlot(int slot) {
        if (slot == NO_SLOT) {
            return;
        }
        if (slot >= referenceCounts.length) {
            referenceCounts = Arrays.copyOf(referenceCounts, slot + slot / 2 + 1);
        }
        if (referenceCounts[slot]++ == 0) {
            usedSlots.set(slot);
            usedCount++;
            fileSlotCount = Math.max(fileSlotCount, slot + 1);
        }
    }

    void releaseSlots(int[] slots) {
        for (int slot : slots) {
            releaseSlot(slot);
        }
    }

    void releaseSlot(int slot) {
        if (slot != NO_SLOT && --referenceCounts[slot] == 0) {
            usedSlots.clear(slot);
            corruptSlots.clear(slot);
            writeback.removeSlot(slot);
            usedCount--;
        }
    }

    /** Returns the free end of the file to the file system, if that is most of it. A state in use soon needs a smaller one again. */
    void shrinkIfMostlyFree() {
        if (usedSlots.length() <= fileSlotCount / 4 && usedSlots.length() < fileSlotCount && !writeback.isSyncing()) {
            truncateFreeEnd();
        }
    }

    void truncateFreeEnd() {
        fileSlotCount = usedSlots.length();
        searchSlot = Math.min(searchSlot, fileSlotCount);
        try {
            file.truncate(format.getOffset(fileSlotCount));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot truncate the file '" + NAME + "' in " + disk, e);
        }
    }

    /** See {@link Writeback#syncSlots}. */
    void syncSlots(Runnable onDurable) {
        writeback.syncSlots(onDurable);
    }

    private static ByteBuffer wrapRun(ChunkBatch batch, int position, int length) {
        return ByteBuffer.wrap(batch.data, batch.getDataOffset(position), batch.getDataOffset(length));
    }

    private StateException markCorrupt(int slot, String problem) {
        corruptSlots.set(slot);
        return new StateException(
                StateResult.Reason.CORRUPT,
                "the chunk at offset %d of the file '%s' in %s %s"
                        .formatted(format.getOffset(slot), NAME, disk, problem));
    }
}
