package io.edgebid.core.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Checkpoint;
import java.util.Arrays;

/**
 * Keeps the unchanged blocks of a small state out of the log, which is mostly periodic states (journal/idle-leader.md). The stored
 * state is divided into at most 64 equal blocks, so one bit mask names those that the new one keeps.
 */
final class StateDeltas {
    /** @param checkpoint has the state without the blocks of {@code keptBlocks} */
    record Delta(Checkpoint checkpoint, long keptBlocks) {}

    // Allocating these for each state cost as much as the rest of its write.
    private final byte[] base = new byte[Checkpoints.MAX_INLINE_BYTES];
    private final byte[] state = new byte[Checkpoints.MAX_INLINE_BYTES];

    Delta computeDelta(Checkpoint checkpoint, Checkpoint stored) {
        int sizeBytes = checkpoint.getState().size();
        int baseBytes = stored.getState().size();
        if (Math.min(sizeBytes, baseBytes) < Long.SIZE || Math.max(sizeBytes, baseBytes) > state.length) {
            return new Delta(checkpoint, 0);
        }
        stored.getState().copyTo(base, 0);
        checkpoint.getState().copyTo(state, 0);
        int blockBytes = Math.ceilDiv(baseBytes, Long.SIZE);
        long keptBlocks = 0;
        // Each run of changed blocks is appended to the front of state, which has been compared by then.
        int changedBytes = 0;
        int runStart = 0;
        for (int start = 0; start + blockBytes <= Math.min(sizeBytes, baseBytes); start += blockBytes) {
            int end = start + blockBytes;
            if (state[start] == base[start] && Arrays.equals(state, start, end, base, start, end)) {
                keptBlocks |= 1L << (start / blockBytes);
                changedBytes += copyRun(checkpoint, runStart, start, changedBytes);
                runStart = end;
            }
        }
        if (keptBlocks == 0) {
            return new Delta(checkpoint, 0);
        }
        changedBytes += copyRun(checkpoint, runStart, sizeBytes, changedBytes);
        return new Delta(
                checkpoint.toBuilder()
                        .setState(ByteString.copyFrom(state, 0, changedBytes))
                        .build(),
                keptBlocks);
    }

    private int copyRun(Checkpoint checkpoint, int start, int end, int targetOffset) {
        if (start < end) {
            checkpoint.getState().substring(start, end).copyTo(state, targetOffset);
        }
        return end - start;
    }

    /** @throws IndexOutOfBoundsException if {@code delta} was not computed from {@code stored} */
    static Checkpoint applyDelta(Delta delta, Checkpoint stored) {
        ByteString base = stored.getState();
        ByteString changed = delta.checkpoint().getState();
        int blockBytes = Math.ceilDiv(base.size(), Long.SIZE);
        byte[] state = new byte[changed.size() + Long.bitCount(delta.keptBlocks()) * blockBytes];
        int start = 0;
        int changedStart = 0;
        // Each iteration copies one run of kept blocks, and the changed ones before it.
        for (long remaining = delta.keptBlocks();
                remaining != 0;
                remaining &= remaining + Long.lowestOneBit(remaining)) {
            int firstBlock = Long.numberOfTrailingZeros(remaining);
            int keptStart = firstBlock * blockBytes;
            int changedEnd = changedStart + keptStart - start;
            changed.substring(changedStart, changedEnd).copyTo(state, start);
            changedStart = changedEnd;
            start = keptStart + Long.numberOfTrailingZeros(~(remaining >>> firstBlock)) * blockBytes;
            base.substring(keptStart, start).copyTo(state, keptStart);
        }
        changed.substring(changedStart).copyTo(state, start);
        return delta.checkpoint().toBuilder()
                .setState(UnsafeByteOperations.unsafeWrap(state))
                .build();
    }
}
