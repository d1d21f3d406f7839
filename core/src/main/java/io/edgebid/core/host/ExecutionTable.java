package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What this leader has heard about the executions that its ledger names. A later leader hears it again. */
final class ExecutionTable {
    /** Every execution of an earlier leader has a lower id. */
    private final long firstOwnId;

    private final Map<Long, ExecutionProgress> progressById = new HashMap<>();
    /** A later leader restarts what it finds stopped, and the origin asks again if it still needs to. */
    private final Set<Long> suspendingIds = new LinkedHashSet<>();

    ExecutionTable(LeaderContext context) {
        this.firstOwnId = context.generateId();
    }

    /** Returns null unless the reservation has an execution that is known to have started. */
    @Nullable
    ExecutionProgress findProgress(ReservationOrBuilder reservation) {
        return progressById.get(reservation.getExecutionId());
    }

    void putProgress(ExecutionProgress progress) {
        progressById.put(progress.status().getExecutionId(), progress);
    }

    boolean isInherited(Reservation reservation) {
        return reservation.getExecutionId() != 0 && reservation.getExecutionId() < firstOwnId;
    }

    /** Returns false if it was being suspended already. */
    boolean startSuspension(Reservation reservation) {
        return suspendingIds.add(reservation.getExecutionId());
    }

    boolean isSuspending(Reservation reservation) {
        return suspendingIds.contains(reservation.getExecutionId());
    }

    List<Long> listSuspendingIds() {
        return List.copyOf(suspendingIds);
    }

    void removeExecution(Reservation reservation) {
        progressById.remove(reservation.getExecutionId());
        suspendingIds.remove(reservation.getExecutionId());
    }
}
