package io.edgebid.node.state;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateChunks;
import io.edgebid.core.proto.StateReference;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The states of one task that are arriving from its sources. A state counts only once it is whole and verified. */
final class Downloads {
    /** Frees the slots of an upload whose sender has gone. A large one can wait this long behind smaller ones. */
    private static final long IDLE_TIMEOUT = Timing.fromMillis(60_000);

    private static final class Download {
        final StateReference state;
        final long baseNumber;
        final ManifestBuilder builder;
        final BitSet receivedChunks = new BitSet();
        int receivedCount;
        long frameNanos;

        Download(StateChunks frame, ManifestBuilder builder) {
            this.state = frame.getState();
            this.baseNumber = frame.getBaseSequenceNumber();
            this.builder = builder;
        }
    }

    /** The changes in a frame do not lead from this node's state to the frame's. */
    static final class BaseMismatchException extends Exception {
        private static final long serialVersionUID = 1;
    }

    private final ChunkFile chunks;
    private final ChunkBatch batch;
    private final Map<NodeId, Download> downloadsBySource = new HashMap<>();

    Downloads(ChunkFile chunks, ChunkBatch batch) {
        this.chunks = chunks;
        this.batch = batch;
    }

    /**
     * Stores a valid frame of a state that is newer than {@code newest}. Returns that state if it is now whole, and the
     * caller then holds it.
     */
    @Nullable
    Manifest addFrame(NodeId source, StateChunks frame, @Nullable Manifest newest, long nowNanos)
            throws StateException, BaseMismatchException {
        Download download = downloadsBySource.get(source);
        if (download == null
                || !download.state.equals(frame.getState())
                || download.baseNumber != frame.getBaseSequenceNumber()) {
            discardDownload(source);
            download = new Download(
                    frame,
                    new ManifestBuilder(
                            chunks, findBase(frame, newest), frame.getState().getSizeBytes()));
            downloadsBySource.put(source, download);
        }
        download.frameNanos = nowNanos;
        try {
            writeChunks(download, frame);
        } catch (StateException e) {
            discardDownload(source);
            throw e;
        }
        if (download.receivedCount < frame.getChunkCount()) {
            return null;
        }
        if (!download.builder.matches(download.state)) {
            discardDownload(source);
            throw new BaseMismatchException();
        }
        downloadsBySource.remove(source);
        return download.builder.build(download.state);
    }

    boolean isEmpty() {
        return downloadsBySource.isEmpty();
    }

    void discardAll() {
        List.copyOf(downloadsBySource.keySet()).forEach(this::discardDownload);
    }

    /** Keeps those that are still arriving, and would replace {@code newest}. */
    void discardObsolete(@Nullable StateReference newest, long nowNanos) {
        downloadsBySource.values().removeIf(download -> {
            boolean obsolete =
                    !StateReferences.isNewer(download.state, newest) || nowNanos - download.frameNanos > IDLE_TIMEOUT;
            if (obsolete) {
                download.builder.discard();
            }
            return obsolete;
        });
    }

    /** The changes since the sender's base include those since any later ancestor. */
    private static @Nullable Manifest findBase(StateChunks frame, @Nullable Manifest newest)
            throws BaseMismatchException {
        if (frame.getBaseSequenceNumber() == 0) {
            return null;
        }
        if (newest == null
                || newest.state.getSequenceNumber() < frame.getBaseSequenceNumber()
                || !StateReferences.descendsFrom(frame.getState(), newest.state)) {
            throw new BaseMismatchException();
        }
        return newest;
    }

    private void writeChunks(Download download, StateChunks frame) throws StateException {
        batch.count = frame.getChunkIndexesCount();
        for (int position = 0; position < batch.count; position++) {
            batch.indexes[position] = frame.getChunkIndexes(position);
            batch.changeNumbers[position] = download.state.getSequenceNumber() - frame.getChunkAges(position);
        }
        frame.getData().copyTo(batch.data, 0);
        batch.padAndComputeChecksums(download.state.getSizeBytes());
        download.builder.writeChunks(batch);
        for (int position = 0; position < batch.count; position++) {
            download.receivedCount += download.receivedChunks.get(batch.indexes[position]) ? 0 : 1;
            download.receivedChunks.set(batch.indexes[position]);
        }
    }

    private void discardDownload(NodeId source) {
        Download download = downloadsBySource.remove(source);
        if (download != null) {
            download.builder.discard();
        }
    }
}
