package io.edgebid.core.negotiation;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.SiteMessage;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/** Holds that this origin has won during a burst for tasks that have not been requested yet. */
final class AdvanceHolds {
    /** Leaves a hold enough of its timeout for a handover. */
    private static final long LIFETIME = Timing.fromMillis(700);

    record Hold(Peer peer, Resources resources, Placement placement) {}

    private final LeaderContext context;
    private final Set<Hold> holds = new LinkedHashSet<>();

    AdvanceHolds(LeaderContext context) {
        this.context = context;
    }

    void addHold(Hold hold) {
        holds.add(hold);
        context.schedule(LIFETIME, () -> {
            if (holds.remove(hold)) {
                Attempt.Builder attempt =
                        Attempt.newBuilder().setId(hold.placement().getAttemptId());
                context.sendImmediately(
                        hold.peer().getId(),
                        SiteMessage.newBuilder().setRelease(Release.newBuilder().setAttempt(attempt)));
            }
        });
    }

    /** Takes the farthest hold of the task's size within its limit, which leaves near ones for tighter limits. */
    Optional<Hold> takeHold(Negotiation negotiation) {
        Optional<Hold> farthest = holds.stream()
                .filter(hold -> hold.resources().equals(negotiation.resources)
                        && negotiation.isWithinLimit(hold.peer())
                        && !negotiation.isSource(hold.peer()))
                .max(Comparator.comparingDouble(hold -> hold.placement().getRttMs()));
        farthest.ifPresent(holds::remove);
        return farthest;
    }
}
