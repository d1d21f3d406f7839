package io.edgebid.node.executor;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.edgebid.core.state.StateFile;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Takes a {@link SyntheticState} from the state store. It keeps no byte, and compares each with what the task would have. */
final class SyntheticFile implements StateFile {
    private final String taskId;
    private final DeclaredWork work;
    /** The ends of the ranges that have changed and have not been written yet, by their starts. */
    private final NavigableMap<Integer, Integer> missingRanges = new TreeMap<>();

    private SyntheticState state;
    /** The version that the missing ranges still have, if that is known. */
    private @Nullable SyntheticState previous;

    private boolean valid;

    SyntheticFile(String taskId, DeclaredWork work) {
        this.taskId = taskId;
        this.work = work;
        this.state = new SyntheticState(taskId, work);
    }

    /** Returns null unless the file has exactly the bytes of some version. */
    synchronized @Nullable SyntheticState findState() {
        return valid && isComplete() ? state.createCopy() : null;
    }

    /** The store omits a chunk whose overwritten bytes have kept their values. */
    private boolean isComplete() {
        SyntheticState base = previous;
        if (base != null) {
            missingRanges
                    .entrySet()
                    .removeIf(range -> Arrays.equals(
                            base.readBytes(range.getKey(), range.getValue()),
                            state.readBytes(range.getKey(), range.getValue())));
        }
        return missingRanges.isEmpty();
    }

    @Override
    public synchronized long getSizeBytes() {
        return state.getLength();
    }

    /** A state of another size has no valid header, or lacks a range. */
    @Override
    public synchronized void setSizeBytes(long sizeBytes) {
        valid &= sizeBytes == state.getLength();
    }

    @Override
    public synchronized void readBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        state.readBytes(offset, buffer, bufferOffset, length);
    }

    @Override
    public synchronized void writeBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        if (offset == 0) {
            readHeader(ByteString.copyFrom(buffer, bufferOffset, Math.min(length, SyntheticState.HEADER_BYTES)));
        }
        valid &= offset + length <= state.getLength();
        if (!valid) {
            return;
        }
        int start = (int) offset;
        int end = start + length;
        valid = Arrays.equals(buffer, bufferOffset, bufferOffset + length, state.readBytes(start, end), 0, length);
        // Writes ascend, so each covers the front of what is missing.
        int missingEnd = end;
        for (Map<Integer, Integer> covered = missingRanges.subMap(start, end); !covered.isEmpty(); ) {
            missingEnd = Math.max(
                    missingEnd,
                    requireNonNull(covered.remove(covered.keySet().iterator().next())));
        }
        if (missingEnd > end) {
            missingRanges.merge(end, missingEnd, Math::max);
        }
    }

    private void readHeader(ByteString header) {
        OptionalLong version = state.readVersion(header);
        if (version.isEmpty()) {
            valid = false;
            return;
        }
        if (!valid || version.getAsLong() < state.getVersion()) {
            state = new SyntheticState(taskId, work);
            missingRanges.put(0, state.getLength());
            previous = null;
        } else {
            previous = isComplete() ? state.createCopy() : null;
        }
        valid = true;
        state.advanceTo(
                version.getAsLong(),
                SimulatedStates.readResultCount(header).orElseThrow(),
                (start, end) -> missingRanges.merge(start, end, Math::max));
    }
}
