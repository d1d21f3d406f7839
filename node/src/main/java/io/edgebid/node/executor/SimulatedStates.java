package io.edgebid.node.executor;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.TaskSpec;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/** The state of a simulated task: a version byte and the 64-bit count of results, then any padding. */
public final class SimulatedStates {
    private static final byte VERSION = 1;
    static final int HEADER_BYTES = 1 + Long.BYTES;

    /** Decides how large the state of a task is that declares none. */
    @FunctionalInterface
    public interface Sizer {
        /** Costs a benchmark no ledger writes. */
        Sizer FINAL_ONLY = (_, _) -> 0;

        /** Returns the size in bytes, up to twice the limit; or 0 for the smallest state, reported only at the end. */
        int chooseSize(TaskSpec spec, long resultCount);
    }

    /** Shared by all states, and created on first use. */
    private static final class Padding {
        static final ByteString BYTES = createBytes();

        private static ByteString createBytes() {
            byte[] bytes = new byte[3 * Checkpoints.MAX_STATE_BYTES];
            new SplittableRandom(0).nextBytes(bytes);
            return ByteString.copyFrom(bytes);
        }
    }

    private SimulatedStates() {}

    /** Returns nothing if the state is not of this format. */
    public static OptionalLong readResultCount(ByteString state) {
        return state.size() >= HEADER_BYTES && state.byteAt(0) == VERSION
                ? OptionalLong.of(
                        state.substring(1, HEADER_BYTES).asReadOnlyByteBuffer().getLong())
                : OptionalLong.empty();
    }

    static ByteBuffer putHeader(ByteBuffer output, long resultCount) {
        return output.put(VERSION).putLong(resultCount);
    }

    static ByteString createState(TaskSpec spec, long resultCount, int size) {
        ByteString header = ByteString.copyFrom(
                putHeader(ByteBuffer.allocate(HEADER_BYTES), resultCount).flip());
        if (size <= HEADER_BYTES) {
            return header;
        }
        int offset = Math.floorMod(spec.getId().hashCode(), Checkpoints.MAX_STATE_BYTES);
        return header.concat(Padding.BYTES.substring(offset, offset + size - HEADER_BYTES));
    }
}
