package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskProgress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends each state and running time that this site stores for a guest to its origin, with the next lease renewal, and repeats it
 * until a grant acknowledges it (journal/idle-leader.md).
 */
final class ProgressSender {
    /** The latest progress that was sent for one reservation. */
    private static final class Sent {
        @Nullable
        Checkpoint checkpoint;

        long runningTimeMs;
        boolean withState;
        /** 0 once it is acknowledged. */
        long id;
        /** That of the progress which this one has replaced unacknowledged, or 0. */
        long previousId;

        long firstSentNanos;
        long lastSentNanos;
        /** When the oldest progress that the origin may lack was first sent. */
        long behindSinceNanos;
    }

    private static final class OriginProgress {
        final Map<Long, Sent> sentByHoldId = new HashMap<>();
        final Set<Long> acknowledgedIds = new HashSet<>();
        long grantNanos = Timing.NEVER;
        /** Since when grants have arrived without an interruption. */
        long contactNanos;
    }

    private final LeaderContext context;
    private final ReservationTable reservations;
    private final Map<String, OriginProgress> progressByOrigin = new HashMap<>();

    ProgressSender(LeaderContext context) {
        this.context = context;
        this.reservations = context.getLedger().getReservations();
    }

    void recordGrant(String origin, List<Long> acknowledgedIds) {
        OriginProgress progress = progressByOrigin.get(origin);
        if (progress != null) {
            progress.acknowledgedIds.addAll(acknowledgedIds);
            if (context.getAge(progress.grantNanos) >= Timing.READINESS_TIMEOUT) {
                progress.contactNanos = context.getNowNanos();
            }
            progress.grantNanos = context.getNowNanos();
        }
    }

    /** Sends everything again, since the origin's new leader may have a restored ledger, or act for a failover table. */
    void handleLeaderChange(String origin) {
        progressByOrigin.remove(origin);
    }

    void removeObsoleteOrigins() {
        progressByOrigin.keySet().removeIf(origin -> !reservations.isHosting(origin));
    }

    /** Returns whether the origin grants leases, and yet has lacked a state for {@link Checkpoints#MAX_COPY_DELAY}. */
    boolean isCopyDelayed(Reservation reservation) {
        OriginProgress progress = progressByOrigin.get(reservation.getOrigin());
        Sent sent = progress == null ? null : progress.sentByHoldId.get(reservation.getHoldId());
        return progress != null
                && sent != null
                && sent.id != 0
                && sent.withState
                && progress.grantNanos - Math.max(sent.behindSinceNanos, progress.contactNanos)
                        > Checkpoints.MAX_COPY_DELAY;
    }

    void sendProgress(String origin) {
        OriginProgress progress = progressByOrigin.computeIfAbsent(origin, _ -> new OriginProgress());
        List<Reservation> hosted = reservations.listHosted(origin);
        if (progress.sentByHoldId.size() > 2 * hosted.size()) {
            progress.sentByHoldId.keySet().removeIf(holdId -> reservations.findByHoldId(holdId) == null);
        }
        for (Reservation reservation : hosted) {
            Sent sent = progress.sentByHoldId.computeIfAbsent(reservation.getHoldId(), _ -> new Sent());
            if (sent.id != 0 && progress.acknowledgedIds.contains(sent.id)) {
                sent.id = 0;
            } else if (sent.id != 0 && progress.acknowledgedIds.contains(sent.previousId)) {
                sent.behindSinceNanos = sent.firstSentNanos;
            }
            if (reservation.getState() != ReservationState.RESERVATION_STATE_CONFIRMED) {
                // Its status has its last state.
                sent.id = 0;
            } else if (takeChange(sent, reservation) || isRepetitionDue(sent)) {
                sendMessage(sent, reservation);
            }
        }
        progress.acknowledgedIds.clear();
    }

    /** Returns whether the reservation has progress that has not been sent, and if so gives that an id. */
    @SuppressWarnings("ReferenceEquality") // Rows share their unchanged parts, and a needless message is harmless.
    private boolean takeChange(Sent sent, Reservation reservation) {
        // Until an execution here has reported a checkpoint, the reservation has its origin's. A status names a blob.
        boolean stateChanged = reservation.getCheckpoint() != sent.checkpoint
                && reservation.hasCheckpointError()
                && Checkpoints.hasState(reservation.getCheckpoint())
                && !reservation.getCheckpoint().hasBlob();
        if (!stateChanged && reservation.getRunningTimeMs() <= sent.runningTimeMs) {
            return false;
        }
        if (sent.id == 0) {
            sent.behindSinceNanos = context.getNowNanos();
        }
        sent.withState = stateChanged || (sent.withState && sent.id != 0);
        sent.checkpoint = reservation.getCheckpoint();
        sent.runningTimeMs = reservation.getRunningTimeMs();
        sent.previousId = sent.id;
        sent.id = context.generateId();
        sent.firstSentNanos = context.getNowNanos();
        return true;
    }

    /** A state that has waited for the congestion window misses its renewal's grant, so the next one is awaited too. */
    private boolean isRepetitionDue(Sent sent) {
        return sent.id != 0
                && context.getAge(sent.lastSentNanos)
                        > Timing.SITE_LEASE_RENEWAL_INTERVAL + Timing.LEADER_CHANGE_TIMEOUT;
    }

    private void sendMessage(Sent sent, Reservation reservation) {
        sent.lastSentNanos = context.getNowNanos();
        TaskProgress.Builder message = TaskProgress.newBuilder()
                .setId(sent.id)
                .setTaskId(reservation.getSpec().getId())
                .setHoldId(reservation.getHoldId())
                .setEpoch(reservation.getEpoch())
                .setRunningTimeMs(reservation.getRunningTimeMs());
        if (sent.withState && !reservation.getCheckpoint().hasBlob()) {
            message.setCheckpoint(reservation.getCheckpoint());
        }
        context.send(reservation.getOrigin(), SiteMessage.newBuilder().setProgress(message));
    }
}
