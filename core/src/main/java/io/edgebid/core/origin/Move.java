package io.edgebid.core.origin;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.negotiation.NegotiationResult;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.TaskSpec;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One task's way from a request to the decision, after which its record has the {@link MoveState}. */
public final class Move {
    final Demand demand;
    /** As the task's record has it at the winner, without what only the announcement needs. */
    final TaskSpec spec;

    /** Null for a move that no client asked for. */
    final @Nullable OpenRequest request;

    final long startNanos;

    /** When the source stops even if the winner is not prepared. */
    long cutoverNanos;

    /** Set for a recovery that starts the version that the task is owed. */
    boolean appliesOwedSpec;

    Consumer<RefusalReason> onRefused = _ -> {};

    /** Set if the move only tests for room. It runs in place of {@link #onRefused} once a winner is found and released. */
    @Nullable
    Runnable onTrialWon;

    @Nullable
    NegotiationResult result;

    /** The winner of the preparation that this move replaces, until it has freed capacity that this move may need. */
    @Nullable
    Placement replacedWinner;

    /** The winner's estimate, while its preparation is skipped only because another site has not reported the task as ready. */
    @Nullable
    Readiness skippedPreparation;

    private MoveState state = new MoveState.Queued();

    /** Why the origin itself last declined the task; null if it did not. */
    @Nullable
    DeclineReason localDecline;

    Move(TaskSpec spec, Demand demand, @Nullable OpenRequest request) {
        this.demand = demand;
        this.spec = spec;
        this.request = request;
        this.startNanos = demand.deadlineNanos() - Timing.DECISION_DEADLINE;
        this.cutoverNanos = startNanos;
    }

    public Demand getDemand() {
        return demand;
    }

    /** Returns whether the move was placed or refused. */
    public boolean isClosed() {
        return state.isDecided();
    }

    boolean isUpdate() {
        return appliesOwedSpec || demand.cause() == MoveCause.MOVE_CAUSE_UPDATE;
    }

    MoveState getState() {
        return state;
    }

    void setState(MoveState next) {
        if (!state.canChangeTo(next)) {
            throw new IllegalStateException(
                    "the move of task %s cannot change from %s to %s".formatted(spec.getId(), state, next));
        }
        state = next;
    }

    /** Returns the request as the task's record keeps it, or null if no client asked for the move. */
    @Nullable
    OpenRequest describeRequest() {
        return request == null
                ? null
                : request.toBuilder()
                        .setRoundCount(getRoundCount())
                        .setSourceSite(requireNonNullElse(demand.sourceSite(), ""))
                        .build();
    }

    int getRoundCount() {
        return result == null ? 0 : result.roundCount();
    }
}
