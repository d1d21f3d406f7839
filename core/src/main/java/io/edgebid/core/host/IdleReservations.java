package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Frees the capacity of tasks that only their origin could start, once that origin has stopped granting leases. An origin
 * that comes back finds each gone or returned, and places it again.
 */
final class IdleReservations {
    private final LeaderContext context;
    private final SiteLeaseHolder siteLeases;
    private final Consumer<Reservation.Builder> updater;
    private final Map<String, Long> grantNanosByOrigin = new HashMap<>();
    /** The latest tick at which none of this site's own tasks was pending. */
    private long noPendingNanos = Timing.NEVER;

    /** {@code updater} stores a changed reservation, and tells its origin. */
    IdleReservations(LeaderContext context, SiteLeaseHolder siteLeases, Consumer<Reservation.Builder> updater) {
        this.context = context;
        this.siteLeases = siteLeases;
        this.updater = updater;
    }

    void recordGrant(String grantor, LeaseGrant grant) {
        if (grantor.equals(grant.getLease().getOrigin())) {
            grantNanosByOrigin.put(grantor, context.getNowNanos());
        }
    }

    void tick() {
        ReservationTable reservations = context.getLedger().getReservations();
        if (context.getLedger().getTasks().listPending().isEmpty()) {
            noPendingNanos = context.getNowNanos();
        }
        int freedCount = 0;
        for (String origin : reservations.listHostedOrigins()) {
            long silenceNanos = context.getObservedAge(grantNanosByOrigin.getOrDefault(origin, Timing.NEVER));
            if (context.isLocal(origin) || silenceNanos < Timing.SITE_LEASE) {
                continue;
            }
            for (Reservation reservation : reservations.listHosted(origin)) {
                ReservationState state = findFreedState(reservation, silenceNanos);
                if (state != null && freedCount++ < WorkLimits.MAX_TASKS_PER_TICK) {
                    updater.accept(reservation.toBuilder().setState(state));
                    context.endTransaction();
                }
            }
        }
    }

    /** Returns the state in which the reservation uses no capacity, or null if it stays as it is. */
    private @Nullable ReservationState findFreedState(Reservation reservation, long silenceNanos) {
        boolean suspended = reservation.getState() == ReservationState.RESERVATION_STATE_SUSPENDED;
        if (suspended && reservation.getEpoch() == 0) {
            // It has never run, so it has no state that its origin lacks.
            return ReservationState.RESERVATION_STATE_RELEASING;
        }
        // After a shorter outage the task continues in place, unless this site needs the room. A returned one keeps its
        // checkpoint.
        long graceNanos = context.getObservedAge(noPendingNanos) > Timing.REPLY_TIMEOUT
                ? 0
                : Timing.LINK_TIMEOUT - Timing.SITE_LEASE;
        return silenceNanos >= Timing.SITE_LEASE + graceNanos
                        && (suspended || isStoppedByLease(reservation, graceNanos))
                ? ReservationState.RESERVATION_STATE_RETURNED
                : null;
    }

    private boolean isStoppedByLease(Reservation reservation, long graceNanos) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                && reservation.getExecutionId() == 0
                && context.getObservedAge(siteLeases.getExpiryNanos(siteLeases.getLeaseId(reservation))) >= graceNanos;
    }
}
