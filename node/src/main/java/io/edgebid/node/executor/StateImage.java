package io.edgebid.node.executor;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;

/** A {@link SyntheticState} in memory. Snapshots share unchanged pages, so each costs only what has changed. */
final class StateImage {
    private static final int PAGE_BYTES = 16 << 10;

    private final String taskId;
    private final DeclaredWork work;
    private final ByteString[] pages;
    private final BitSet dirtyPages = new BitSet();
    private SyntheticState state;

    StateImage(String taskId, DeclaredWork work) {
        this.taskId = taskId;
        this.work = work;
        state = new SyntheticState(taskId, work);
        pages = new ByteString[Math.ceilDiv(state.getLength(), PAGE_BYTES)];
        dirtyPages.set(0, pages.length);
    }

    /** Returns nothing if {@code copy} differs in any byte from the version that it names. Otherwise adopts that version. */
    OptionalLong restoreCopy(ByteString copy) {
        OptionalLong version = state.readVersion(copy);
        if (version.isEmpty() || copy.size() != state.getLength()) {
            return OptionalLong.empty();
        }
        moveTo(version.getAsLong(), SimulatedStates.readResultCount(copy).orElseThrow());
        for (int index = 0; index < pages.length; index++) {
            int start = index * PAGE_BYTES;
            // Buffers are compared with vector instructions, and byte strings are not.
            ByteBuffer page = copy.substring(start, start + pages[index].size()).asReadOnlyByteBuffer();
            if (!page.equals(pages[index].asReadOnlyByteBuffer())) {
                return OptionalLong.empty();
            }
        }
        return version;
    }

    ByteString takeSnapshot(long version, long resultCount) {
        moveTo(version, resultCount);
        return ByteString.copyFrom(Arrays.asList(pages));
    }

    private void moveTo(long version, long resultCount) {
        if (version < state.getVersion()) {
            state = new SyntheticState(taskId, work);
            dirtyPages.set(0, pages.length);
        }
        state.advanceTo(
                version,
                resultCount,
                (start, end) -> dirtyPages.set(start / PAGE_BYTES, Math.ceilDiv(end, PAGE_BYTES)));
        for (int index = dirtyPages.nextSetBit(0); index >= 0; index = dirtyPages.nextSetBit(index + 1)) {
            int start = index * PAGE_BYTES;
            pages[index] = UnsafeByteOperations.unsafeWrap(
                    state.readBytes(start, Math.min(state.getLength(), start + PAGE_BYTES)));
        }
        dirtyPages.clear();
    }
}
