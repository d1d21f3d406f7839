package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.ExecutionDigests;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Reservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the statuses of each lease renewal. While the origin agrees, a digest stands for the ready tasks that have not
 * changed. {@link ProgressSender} sends their states and running times (journal/idle-leader.md).
 */
final class RenewalLists {
    /** What a ready task's status was made from, and its term in the digest. */
    private record Listed(long executionId, long revision, FailureHistory failures, long hash) {}

    private static final class OriginList {
        final Map<Long, Listed> listedByHoldId = new HashMap<>();
        /** Above 0 while the statuses take several requests. */
        long listedAttemptId;
        /** By a grant since the latest request. */
        boolean digestMatched;

        boolean digestSent;
    }

    private final LeaderContext context;
    private final Function<Reservation, PlacementStatus> describe;
    private final Function<Reservation, @Nullable ExecutionProgress> findSteadyProgress;
    private final Map<String, OriginList> listsByOrigin = new HashMap<>();

    /** {@code findSteadyProgress} gives null if a status depends on more than the reservation and its execution's progress. */
    RenewalLists(
            LeaderContext context,
            Function<Reservation, PlacementStatus> describe,
            Function<Reservation, @Nullable ExecutionProgress> findSteadyProgress) {
        this.context = context;
        this.describe = describe;
        this.findSteadyProgress = findSteadyProgress;
    }

    /** Takes an origin's grant, and returns whether that origin is waiting for a whole list. */
    boolean recordGrant(String origin, boolean digestMatched) {
        OriginList list = listsByOrigin.get(origin);
        if (list == null) {
            return false;
        }
        list.digestMatched = digestMatched;
        return list.digestSent && !digestMatched;
    }

    void removeObsoleteLists() {
        listsByOrigin
                .keySet()
                .removeIf(origin -> !context.getLedger().getReservations().isHosting(origin));
    }

    /** Adds as many statuses as fit in a frame, continuing where the previous request ended. */
    void addStatuses(String origin, LeaseRequest.Builder request) {
        OriginList list = listsByOrigin.computeIfAbsent(origin, _ -> new OriginList());
        List<Reservation> hosted = context.getLedger().getReservations().listHosted(origin);
        // Rows that have ended are dropped all at once, which costs one whole list.
        if (!list.digestMatched || list.listedByHoldId.size() > 2 * hosted.size()) {
            list.listedByHoldId.clear();
        }
        List<Reservation> changed = new ArrayList<>();
        long digest = 0;
        list.digestMatched = false;
        list.digestSent = false;
        for (Reservation reservation : hosted) {
            Listed listed = list.listedByHoldId.get(reservation.getHoldId());
            if (listed != null && isUnchanged(listed, reservation)) {
                digest += listed.hash();
                list.digestSent = true;
            } else if (reservation.getAttemptId() > list.listedAttemptId) {
                changed.add(reservation);
            }
        }
        changed.sort(Comparator.comparingLong(Reservation::getAttemptId));
        List<PlacementStatus> statuses = FrameLimits.takePrefix(
                changed.stream()
                        .map(reservation -> listStatus(list, reservation))
                        .iterator(),
                FrameLimits.MAX_LIST_BYTES);
        request.addAllStatuses(statuses).setAfterAttemptId(list.listedAttemptId);
        list.listedAttemptId = statuses.size() < changed.size()
                ? statuses.getLast().getAttempt().getId()
                : 0;
        if (request.getAfterAttemptId() != 0 || list.listedAttemptId != 0) {
            // A list that takes several requests stays whole, so that the origin checks each range of it.
            list.listedByHoldId.clear();
        }
        if (list.digestSent) {
            // No range is listed whole. If some changes did not fit, the digest differs, and the next requests list the
            // rest.
            request.setLastAttemptId(0).setOmittedDigest(digest);
        } else if (list.listedAttemptId != 0) {
            request.setLastAttemptId(list.listedAttemptId);
        }
    }

    /** The rest of a ready task's status does not change during one execution. */
    private boolean isUnchanged(Listed listed, Reservation reservation) {
        ExecutionProgress progress = findSteadyProgress.apply(reservation);
        return progress != null
                && reservation.getExecutionId() == listed.executionId()
                && progress.status().getRevision() == listed.revision()
                && reservation.getFailures().equals(listed.failures())
                && !reservation.getCompleted()
                && reservation.getCheckpointError().isEmpty()
                && !reservation.getCheckpoint().hasBlob();
    }

    private PlacementStatus listStatus(OriginList list, Reservation reservation) {
        PlacementStatus status = describe.apply(reservation);
        ExecutionProgress progress = findSteadyProgress.apply(reservation);
        if (progress != null && isOmittable(status)) {
            long hash = ExecutionDigests.computeHash(
                    reservation.getAttemptId(),
                    status.getFencingToken(),
                    status.getEndpoint(),
                    status.getFirstStateBytes());
            list.listedByHoldId.put(
                    reservation.getHoldId(),
                    new Listed(
                            reservation.getExecutionId(),
                            progress.status().getRevision(),
                            reservation.getFailures(),
                            hash));

        } else {
            list.listedByHoldId.remove(reservation.getHoldId());
        }
        return status;
    }

    /** The digest shows only the execution's readiness, so every other fact is repeated. */
    private static boolean isOmittable(PlacementStatus status) {
        return status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY
                && !status.getCompleted()
                && !status.hasFailures()
                && status.getCheckpointError().isEmpty()
                && !status.getCheckpoint().hasBlob();
    }
}
