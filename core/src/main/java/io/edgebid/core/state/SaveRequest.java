package io.edgebid.core.state;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.StateAncestor;
import io.edgebid.core.proto.StateReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A state that an execution has announced.
 *
 * @param base the result of the execution's previous save, or of the load from which it started. Null if it has neither
 * @param changedRanges covers each difference of {@code file} from {@code base}, apart from a change of size. Null if
 *     they are unknown, as after a failed save. The store then compares every byte
 * @param isFinal the execution has ended with this state
 */
public record SaveRequest(
        StateFile file,
        @Nullable StateReference base,
        @Nullable List<ByteRange> changedRanges,
        long fencingToken,
        long runningTimeMs,
        boolean isFinal) {
    /** Returns the reference of the requested state, without its size and checksum. */
    public StateReference.Builder describeState() {
        StateReference.Builder state = StateReference.newBuilder()
                .setFencingToken(fencingToken())
                .setSequenceNumber(1)
                .setRunningTimeMs(runningTimeMs())
                .setIsFinal(isFinal());
        if (base == null) {
            return state;
        }
        state.setSequenceNumber(base.getSequenceNumber() + 1).addAllAncestors(base.getAncestorsList());
        if (base.getFencingToken() != fencingToken()) {
            state.addAncestors(StateAncestor.newBuilder()
                    .setFencingToken(base.getFencingToken())
                    .setSequenceNumber(base.getSequenceNumber())
                    .setRunningTimeMs(base.getRunningTimeMs()));
        }
        return state.getAncestorsCount() > Checkpoints.MAX_VERSION_COUNT ? state.removeAncestors(0) : state;
    }
}
