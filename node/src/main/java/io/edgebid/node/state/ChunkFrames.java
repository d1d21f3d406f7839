package io.edgebid.node.state;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.StateChunks;
import io.edgebid.core.proto.StateReference;
import org.jspecify.annotations.Nullable;

/** The rules for a frame of chunks from another node. */
final class ChunkFrames {
    private ChunkFrames() {}

    /** Returns the first rule that {@code frame} breaks, or null. */
    static @Nullable String findProblem(StateChunks frame, ChunkFormat format) {
        StateReference state = frame.getState();
        if (state.getSizeBytes() < 0 || state.getSizeBytes() > format.getMaxStateBytes()) {
            return "size_bytes must be from 0 to %d, got %d".formatted(format.getMaxStateBytes(), state.getSizeBytes());
        }
        if (frame.getBaseSequenceNumber() < 0 || frame.getBaseSequenceNumber() >= state.getSequenceNumber()) {
            return "base_sequence_number must be from 0 to below sequence_number %d, got %d"
                    .formatted(state.getSequenceNumber(), frame.getBaseSequenceNumber());
        }
        if (state.getAncestorsCount() > Checkpoints.MAX_VERSION_COUNT) {
            return "a state must have at most %d ancestors, got %d"
                    .formatted(Checkpoints.MAX_VERSION_COUNT, state.getAncestorsCount());
        }
        int count = frame.getChunkIndexesCount();
        if (count > ChunkBatch.CAPACITY || count != frame.getChunkAgesCount()) {
            return "a frame must have at most %d chunk_indexes and as many chunk_ages, got %d and %d"
                    .formatted(ChunkBatch.CAPACITY, count, frame.getChunkAgesCount());
        }
        int expectedLength = 0;
        for (int position = 0; position < count; position++) {
            int index = frame.getChunkIndexes(position);
            int minIndex = position == 0 ? 0 : frame.getChunkIndexes(position - 1) + 1;
            if (index < minIndex || index >= format.countChunks(state.getSizeBytes())) {
                return "chunk_indexes must ascend within a state of %d bytes, got %s"
                        .formatted(state.getSizeBytes(), frame.getChunkIndexesList());
            }
            long age = frame.getChunkAges(position);
            if (age < 0 || age >= state.getSequenceNumber()) {
                return "chunk_ages must be from 0 to below sequence_number %d, got %d"
                        .formatted(state.getSequenceNumber(), age);
            }
            expectedLength += format.getLength(state.getSizeBytes(), index, 1);
        }
        return frame.getData().size() == expectedLength
                ? null
                : "data must have %d bytes, got %d"
                        .formatted(expectedLength, frame.getData().size());
    }
}
