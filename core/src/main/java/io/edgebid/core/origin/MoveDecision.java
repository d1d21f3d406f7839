package io.edgebid.core.origin;

import io.edgebid.core.negotiation.NegotiationResult;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskRecord;
import org.jspecify.annotations.Nullable;

/**
 * A move at the moment of its decision.
 *
 * @param task the record before the move
 * @param requested whether a client is waiting for it
 * @param result null if no negotiation ran to its end
 */
record MoveDecision(
        TaskRecord task,
        MoveCause cause,
        boolean requested,
        long startNanos,
        @Nullable NegotiationResult result) {}
