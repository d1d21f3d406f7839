package io.edgebid.node.replication;

import com.google.protobuf.ByteString;

/** What a log entry holds, other than a membership change. */
sealed interface Operation {
    /** An appended entry; {@code appendedNanos} is on this node's clock. */
    record Data(ByteString bytes, long appendedNanos) implements Operation {}

    /** The first entry of a term. */
    record NewTerm(long groupEpoch) implements Operation {}
}
