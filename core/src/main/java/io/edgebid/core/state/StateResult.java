package io.edgebid.core.state;

import io.edgebid.core.proto.StateReference;
import java.util.List;

/** The end of a save, a load or a fetch. */
public sealed interface StateResult {
    /** {@code changedRanges} are those that were copied, in ascending order. */
    record Success(StateReference state, List<ByteRange> changedRanges) implements StateResult {}

    /** A failed save leaves the previous state. A failed load leaves the file's content undefined. */
    record Failure(Reason reason, String message) implements StateResult {}

    enum Reason {
        TOO_LARGE,
        /** The store is at its limit, or its disk has refused a write. */
        STORE_FULL,
        /** The store has dropped its copy, and a source sends another. */
        CORRUPT,
        FILE_ERROR,
        /** Each holder has replied, or has been waited for, and none has a state. */
        LOST,
        /** No holder replies. Only a fetch that is not urgent gives up for this. */
        UNREACHABLE,
        /** The state changes wholly, so its source sends only the last. This node has room for that, and stays subscribed. */
        DEFERRED,
        /** The state was removed, or a later load or fetch has replaced this one. */
        CANCELLED
    }
}
