package io.edgebid.core.negotiation;

import io.edgebid.core.model.Readiness;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.RefusalReason;
import java.util.List;

/** How a negotiation ended. */
public sealed interface NegotiationResult {
    int roundCount();

    NegotiationTrace trace();

    /** The winner has durably recorded the award. The caller must confirm or release it. */
    record Awarded(Placement placement, Readiness readiness, int roundCount, NegotiationTrace trace)
            implements NegotiationResult {}

    /** No site holds anything for the task. */
    record Refused(RefusalReason reason, List<CandidateView> candidates, int roundCount, NegotiationTrace trace)
            implements NegotiationResult {}
}
