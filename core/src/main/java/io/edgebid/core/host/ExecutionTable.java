package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.ExecutionDigests;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What this leader has heard about the executions that its ledger names. A later leader hears it again. */
final class ExecutionTable {
    /** The executions of one worker. */
    private static final class NodeDigest {
        long digest;
        /** When the worker last confirmed all of them. */
        long matchedNanos = Timing.NEVER;
    }

    private record Observation(NodeDigest node, long timeNanos) {}

    private final LeaderContext context;
    /** Every execution of an earlier leader has a lower id. */
    private final long firstOwnId;

    private final Map<Long, ExecutionProgress> progressById = new HashMap<>();
    private final Map<Long, Observation> observationsById = new LinkedHashMap<>();
    private final Map<Integer, NodeDigest> digestsByNode = new HashMap<>();
    private final Set<Long> reobservedIds = new LinkedHashSet<>();
    /** A later leader restarts what it finds stopped, and the origin asks again if it still needs to. */
    private final Map<Long, Long> turnDeadlinesBySuspendingId = new LinkedHashMap<>();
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

    void putProgress(Reservation reservation, ExecutionProgress progress) {
        long executionId = progress.status().getExecutionId();
        NodeDigest node = getDigest(reservation);
        node.digest += computeHash(progress) - computeHash(progressById.put(executionId, progress));
        if (isUnobserved(executionId)) {
            if (isJustResumed()) {
                return;
            }
            reobservedIds.add(executionId);
        }
        observationsById.put(executionId, new Observation(node, context.getNowNanos()));
    }

    /** Returns whether the worker's digest agrees with this table, and so stands for a status of each of its executions. */
    boolean checkDigest(int nodeIndex, long digest) {
        NodeDigest node = digestsByNode.computeIfAbsent(nodeIndex, _ -> new NodeDigest());
        if (node.digest != digest) {
            return false;
        }
        if (context.getAge(node.matchedNanos) >= Timing.READINESS_TIMEOUT) {
            if (isJustResumed()) {
                return true;
            }
            observationsById.forEach((executionId, observation) -> {
                if (observation.node().equals(node) && isUnobserved(executionId)) {
                    reobservedIds.add(executionId);
                }
            });
        }
        node.matchedNanos = context.getNowNanos();
        return true;
    }

    /** Returns whether the execution's progress is too old to tell that it still runs, as after a pause of the site. */
    boolean isUnobserved(long executionId) {
        Observation observation = observationsById.get(executionId);
        return observation != null
                && context.getAge(Math.max(observation.timeNanos(), observation.node().matchedNanos))
                        >= Timing.READINESS_TIMEOUT;
    }

    /** A report may then have waited in a socket for the whole pause. */
    private boolean isJustResumed() {
        return context.getObservedAge(Timing.NEVER) < Timing.REPLY_TIMEOUT;
    }

    private NodeDigest getDigest(Reservation reservation) {
        int nodeIndex =
                context.getSite().machines().get(reservation.getMachine()).node();
        return digestsByNode.computeIfAbsent(nodeIndex, _ -> new NodeDigest());
    }

    private static long computeHash(@Nullable ExecutionProgress progress) {
        return progress == null ? 0 : ExecutionDigests.computeHash(progress.status(), progress.stateHash());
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
    boolean mayProduceResults(Reservation reservation) {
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

    /** Returns false if it was being suspended already. A later call can only shorten the wait for its turn. */
    boolean startSuspension(Reservation reservation, long turnTimeoutNanos) {
        boolean first = !isSuspending(reservation);
        turnDeadlinesBySuspendingId.merge(
                reservation.getExecutionId(), context.getNowNanos() + turnTimeoutNanos, Math::min);
        return first;
    }

    /** Returns whether the next repetition of the execution's stop would still be in time. */
    boolean mayAwaitTurn(Reservation reservation) {
        return context.getNowNanos() + Timing.REPLY_TIMEOUT + Timing.TICK_INTERVAL
                < turnDeadlinesBySuspendingId.getOrDefault(reservation.getExecutionId(), Timing.NEVER);
    }

    boolean isSuspending(Reservation reservation) {
        return turnDeadlinesBySuspendingId.containsKey(reservation.getExecutionId());
    }

    List<Long> listSuspendingIds() {
        return List.copyOf(turnDeadlinesBySuspendingId.keySet());
    }

    void removeExecution(Reservation reservation) {
        getDigest(reservation).digest -= computeHash(progressById.remove(reservation.getExecutionId()));
        observationsById.remove(reservation.getExecutionId());
        turnDeadlinesBySuspendingId.remove(reservation.getExecutionId());
        if (followsPreparedRelocation(reservation)) {
            relocatedIdsByHoldId.remove(reservation.getHoldId());
        }
    }
}
