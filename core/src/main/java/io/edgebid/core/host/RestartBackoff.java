package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import java.util.HashSet;
import java.util.Set;

/** Delays the restart of a task whose execution failed. The count is durable, but a new leader restarts at once. */
final class RestartBackoff {
    private static final long FIRST_DELAY = Timing.fromMillis(250);
    private static final int MAX_DOUBLING_COUNT = 7;
    /** After this much running time without a failure, the next counts as the first. */
    private static final long STABLE_DURATION_MS = 60_000;

    private final LeaderContext context;
    private final Set<Long> waitingHoldIds = new HashSet<>();

    RestartBackoff(LeaderContext context) {
        this.context = context;
    }

    void recordEnd(Reservation.Builder reservation, ExecutionStatus status) {
        if (status.getPhase() != ExecutionPhase.EXECUTION_PHASE_FAILED) {
            return;
        }
        long elapsedMs = status.getCheckpoint().getElapsedMs();
        int earlierCount =
                elapsedMs - reservation.getFailureElapsedMs() < STABLE_DURATION_MS ? reservation.getFailureCount() : 0;
        reservation
                .setFailureCount(earlierCount + 1)
                .setLastFailure(status.getFailure())
                .setFailureElapsedMs(elapsedMs);
        reservation.setFailures(FailureHistory.newBuilder()
                .setFencingToken(FencingToken.of(reservation.getEpoch(), reservation.getStartCount()))
                .setFailureCount(earlierCount + 1)
                .setLastFailure(status.getFailure())
                .setSite(context.getSiteId())
                .setMachine(reservation.getMachine()));
        long holdId = reservation.getHoldId();
        waitingHoldIds.add(holdId);
        context.schedule(
                FIRST_DELAY << Math.min(earlierCount, MAX_DOUBLING_COUNT), () -> waitingHoldIds.remove(holdId));
    }

    boolean isWaiting(ReservationOrBuilder reservation) {
        return waitingHoldIds.contains(reservation.getHoldId());
    }
}
