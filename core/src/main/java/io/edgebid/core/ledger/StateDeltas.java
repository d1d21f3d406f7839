package io.edgebid.core.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.core.proto.Checkpoint;
import java.util.Arrays;

/**
 * Keeps the unchanged blocks of a small state out of the log, which is mostly periodic states (journal/idle-leader.md). The stored
 * state is divided into at most 64 equal blocks, so one bit mask names those that the new one keeps.
 */
final class StateDeltas {
    /** @param checkpoint has the state without the blocks of {@code keptBlocks} */
    record Delta(Checkpoint checkpoint, long keptBlocks) {}

    private StateDeltas() {}

    static Delta computeDelta(Checkpoint checkpoint, Checkpoint stored) {
        if (checkpoint.getState().isEmpty() || stored.getState().size() < Long.SIZE) {
            return new Delta(checkpoint, 0);
        }
        byte[] base = stored.getState().toByteArray();
        byte[] state = checkpoint.getState().toByteArray();
        int blockBytes = Math.ceilDiv(base.length, Long.SIZE);
        long keptBlocks = 0;
        ByteString.Output changed = ByteString.newOutput(state.length);
        for (int start = 0; start < state.length; start += blockBytes) {
            int end = start + blockBytes;
            if (end <= Math.min(state.length, base.length) && Arrays.equals(state, start, end, base, start, end)) {
                keptBlocks |= 1L << (start / blockBytes);
            } else {
                changed.write(state, start, Math.min(end, state.length) - start);
            }
        }

        return new Delta(
                keptBlocks == 0
                        ? checkpoint
                        : checkpoint.toBuilder()
                                .setState(changed.toByteString())
                                .build(),
                keptBlocks);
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
