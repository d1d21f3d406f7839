package io.edgebid.node.state;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.StateChunks;
import io.edgebid.core.proto.StateReference;
import java.util.BitSet;
import java.util.List;

/** The chunks of one state that one target lacks, on their way there. */
final class Upload {
    private final Manifest manifest;
    private final long baseNumber;
    private final BitSet unsentChunks;
    private final int chunkCount;
    private int unsentCount;
    private int inFlightCount;
    /** An upload without chunks still has one frame. */
    private boolean frameDue = true;

    private boolean ended;

    Upload(Manifest manifest, long baseNumber) {
        this.manifest = manifest.retain();
        this.baseNumber = baseNumber;
        this.unsentChunks = manifest.findChangedChunks(baseNumber);
        this.chunkCount = unsentChunks.cardinality();
        this.unsentCount = chunkCount;
    }

    StateReference getState() {
        return manifest.state;
    }

    long getTotalBytes() {
        return (long) chunkCount * ChunkFormat.NOMINAL_CHUNK_BYTES;
    }

    long getUnsentBytes() {
        return (long) unsentCount * ChunkFormat.NOMINAL_CHUNK_BYTES;
    }

    boolean hasFrameDue() {
        return frameDue;
    }

    boolean hasFrameInFlight() {
        return inFlightCount > 0;
    }

    boolean hasEnded() {
        return ended;
    }

    StateChunks takeFrame(ChunkBatch batch, int maxChunkCount) throws StateException {
        batch.selectChunks(unsentChunks, 0, maxChunkCount);
        manifest.readChunks(batch);
        StateChunks.Builder frame = StateChunks.newBuilder()
                .setState(manifest.state)
                .setBaseSequenceNumber(baseNumber)
                .setChunkCount(chunkCount)
                .setData(ByteString.copyFrom(batch.data, 0, batch.getUnpaddedLength(manifest.state.getSizeBytes())));
        for (int position = 0; position < batch.count; position++) {
            frame.addChunkIndexes(batch.indexes[position])
                    .addChunkAges(manifest.state.getSequenceNumber() - batch.changeNumbers[position]);
            unsentChunks.clear(batch.indexes[position]);
        }
        unsentCount -= batch.count;
        frameDue = unsentCount > 0;
        inFlightCount++;
        return frame.build();
    }

    /** Only a frame that is known to be lost is sent again. */
    void endFlight(List<Integer> chunkIndexes, boolean lost) {
        inFlightCount--;
        if (lost) {
            chunkIndexes.forEach(unsentChunks::set);
            unsentCount += chunkIndexes.size();
            frameDue = true;
        }
    }

    void end() {
        ended = true;
        manifest.release();
    }
}
