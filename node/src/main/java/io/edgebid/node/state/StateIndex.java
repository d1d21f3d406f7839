package io.edgebid.node.state;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.StateIndexEntry;
import io.edgebid.core.proto.StateIndexRecord;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The file {@code states.index}: a log of the durable manifests, each as its differences from the previous. Every call blocks. */
final class StateIndex {
    static final String NAME = "states.index";

    private static final long MIN_REWRITE_BYTES = 1 << 20;

    /** A null manifest stands for no state. */
    record Change(
            StateKey key,
            @Nullable Manifest previous,
            @Nullable Manifest next) {}

    private final Disk disk;
    private final String name;
    private final ChunkFormat format;
    private @Nullable WriteAheadLog log;
    private long rewrittenBytes;

    StateIndex(Disk disk, String name, ChunkFormat format) {
        this.name = name;
        this.disk = disk;
        this.format = format;
    }

    /** Returns the stored manifests, which the caller holds. */
    Map<StateKey, Manifest> readManifests(ChunkFile chunks) throws IOException {
        Map<StateKey, Manifest> manifests = new LinkedHashMap<>();
        for (ByteString bytes : WriteAheadLog.readRecords(disk, name)) {
            StateIndexRecord record = StateIndexRecord.parseFrom(bytes);
            if (record.getChunkBytes() != format.chunkBytes()) {
                throw new IOException("file '%s' has chunks of %d bytes, expected %d"
                        .formatted(name, record.getChunkBytes(), format.chunkBytes()));
            }
            for (StateIndexEntry entry : record.getEntriesList()) {
                Manifest previous = manifests.remove(entry.getKey());
                if (entry.hasState()) {
                    manifests.put(entry.getKey(), decodeEntry(entry, previous, chunks));
                }
                Manifest.releaseIfPresent(previous);
            }
        }
        return manifests;
    }

    /** Returns whether the next write must be a {@link #rewrite}. */
    boolean isRewriteDue() {
        return log == null || log.getSizeBytes() > MIN_REWRITE_BYTES + 2 * rewrittenBytes;
    }

    void rewrite(Map<StateKey, Manifest> manifests) {
        List<StateIndexRecord> records = new ArrayList<>();
        manifests.forEach((key, manifest) -> records.add(encodeRecord(List.of(new Change(key, null, manifest)))));
        close();
        try {
            log = WriteAheadLog.replaceFile(disk, name, records);
            rewrittenBytes = log.getSizeBytes();
        } catch (IOException e) {
            throw createWriteError(e);
        }
    }

    void close() {
        try {
            if (log != null) {
                log.close();
            }
        } catch (IOException e) {
            throw createWriteError(e);
        }
    }

    void append(List<Change> changes) {
        try {
            Objects.requireNonNull(log).appendRecord(encodeRecord(changes));
        } catch (IOException e) {
            throw createWriteError(e);
        }
    }

    private StateIndexRecord encodeRecord(List<Change> changes) {
        StateIndexRecord.Builder record = StateIndexRecord.newBuilder().setChunkBytes(format.chunkBytes());
        changes.forEach(change -> record.addEntries(encodeEntry(change)));
        return record.build();
    }

    private static StateIndexEntry.Builder encodeEntry(Change change) {
        StateIndexEntry.Builder entry = StateIndexEntry.newBuilder().setKey(change.key());
        Manifest next = change.next();
        if (next == null) {
            return entry;
        }
        // The previous manifest is still held, so an equal slot has the same chunk.
        int[] previousSlots = change.previous() == null ? new int[0] : change.previous().slots;
        for (int index = 0; index < next.slots.length; index++) {
            if (index >= previousSlots.length || previousSlots[index] != next.slots[index]) {
                entry.addChunkIndexes(index)
                        .addSlots(next.slots[index])
                        .addChecksums(next.checksums[index])
                        .addChunkAges(next.state.getSequenceNumber() - next.changeNumbers[index]);
            }
        }
        return entry.setState(next.state);
    }

    private static Manifest decodeEntry(StateIndexEntry entry, @Nullable Manifest previous, ChunkFile chunks) {
        StateReference state = entry.getState();
        ManifestBuilder builder = new ManifestBuilder(chunks, previous, state.getSizeBytes());
        for (int position = 0; position < entry.getChunkIndexesCount(); position++) {
            chunks.retainSlot(entry.getSlots(position));
            builder.putChunk(
                    entry.getChunkIndexes(position),
                    entry.getSlots(position),
                    entry.getChecksums(position),
                    state.getSequenceNumber() - entry.getChunkAges(position));
        }
        return builder.build(state);
    }

    private UncheckedIOException createWriteError(IOException cause) {
        return new UncheckedIOException("cannot write the file '" + name + "' in " + disk, cause);
    }
}
