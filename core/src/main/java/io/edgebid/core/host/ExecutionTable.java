package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ExecutionPhase;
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
    private final LeaderContext context;
    /** Every execution of an earlier leader has a lower id. */
    private final long firstOwnId;

    private final Map<Long, ExecutionProgress> progressById = new HashMap<>();
    private final Map<Long, Long> observedNanosById = new HashMap<>();
    private final Set<Long> reobservedIds = new LinkedHashSet<>();
    /** A later leader restarts what it finds stopped, and the origin asks again if it still needs to. */
    private final Set<Long> suspendingIds = new LinkedHashSet<>();
    /** The executions that stop for a prepared move within this site. The next one of each starts from that preparation. */
    private final Map<Long, Long> relocatedIdsByHoldId = new HashMap<>();

    ExecutionTable(LeaderContext context) {
        this.context = context;
        this.firstOwnId = context.generateId();
    }

    /** Returns null unless the reservation has an execution that is known to have started. */
    @Nullable
    ExecutionProgress findProgress(ReservationOrBuilder reservation) {
        return progressById.get(reservation.getExecutionId());
    }

    void putProgress(ExecutionProgress progress) {
        long executionId = progress.status().getExecutionId();
        progressById.put(executionId, progress);
        if (isUnobserved(executionId)) {
            if (context.getObservedAge(Timing.NEVER) < Timing.REPLY_TIMEOUT) {
                // The report may have waited in a socket for the whole pause.
                return;
            }
            reobservedIds.add(executionId);
        }
        observedNanosById.put(executionId, context.getNowNanos());
    }

    /** Returns whether the execution's progress is too old to tell that it still runs, as after a pause of the site. */
    boolean isUnobserved(long executionId) {
        return context.getAge(observedNanosById.getOrDefault(executionId, context.getNowNanos()))
                >= Timing.READINESS_TIMEOUT;
    }

    /** Returns the executions that have ceased to be {@linkplain #isUnobserved unobserved} since the last call. */
    List<Long> takeReobservedIds() {
        List<Long> taken = List.copyOf(reobservedIds);
        reobservedIds.clear();
        return taken;
    }

    boolean isInherited(Reservation reservation) {
        return reservation.getExecutionId() != 0 && reservation.getExecutionId() < firstOwnId;
    }

    /**
     * Returns whether a stop could interrupt results. That is assumed of an inherited execution until its worker has reported,
     * and of one that starts from a preparation, which is about to be ready. A machine's silence is no evidence of a stop.
     */
    boolean mayServe(Reservation reservation) {
        boolean prepared = reservation.getExecutionId() != 0
                && (reservation.getPreparationRevision() != 0 || followsPreparedRelocation(reservation));
        ExecutionProgress progress = findProgress(reservation);
        if (progress == null) {
            return prepared || isInherited(reservation);
        }
        return progress.status().getPhase() == ExecutionPhase.EXECUTION_PHASE_READY
                || (prepared && progress.status().getNotReadyReason().isEmpty());
    }

    void recordPreparedRelocation(Reservation running) {
        relocatedIdsByHoldId.put(running.getHoldId(), running.getExecutionId());
    }

    /** A reservation can be removed between its two executions. */
    void removeObsoleteRelocations() {
        relocatedIdsByHoldId
                .keySet()
                .removeIf(holdId -> context.getLedger().getReservations().findByHoldId(holdId) == null);
    }

    private boolean followsPreparedRelocation(Reservation reservation) {
        Long relocatedId = relocatedIdsByHoldId.get(reservation.getHoldId());
        return relocatedId != null && relocatedId != reservation.getExecutionId();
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
        observedNanosById.remove(reservation.getExecutionId());
        suspendingIds.remove(reservation.getExecutionId());
        if (followsPreparedRelocation(reservation)) {
            relocatedIdsByHoldId.remove(reservation.getHoldId());
        }
    }
}
