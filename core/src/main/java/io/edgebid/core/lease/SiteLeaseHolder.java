package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Confirm;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskLease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A host's side of the site leases: renews each with its origin or, failing that, with most of its witnesses. A grant
 * from the origin also renews the origin lease that it names.
 */
public final class SiteLeaseHolder {
    /** The witnesses are asked only once a renewal is overdue by more than a failover of the origin. */
    private static final long WITNESS_AGE = Timing.fromMillis(1500);
    /** Longer than for other messages, since each retry lists every task. */
    private static final long RETRY_INTERVAL = Timing.fromMillis(250);
    /** Workers learn of a renewal with their next heartbeat, which is too late for a lease older than this. */
    private static final long URGENT_AGE = Timing.fromMillis(2500);

    /**
     * What a cut of 2 s leaves of a lease, after the drift, the executor's kill margin, a tick at each end and two commits.
     * It must cover the renewal interval, the round trip that the cut interrupts, and the first one after it. Slow
     * commits lengthen each of those, and a failover too.
     */
    private static final long RENEWAL_BUDGET = Timing.fromMillis(1150);

    private static final class Renewal {
        final Map<String, Long> witnessStartNanos = new HashMap<>();
        final Map<Long, Long> expiryNanosByTaskLeaseId = new HashMap<>();
        long generationId;

        long startNanos = Timing.NEVER;
        /** A later grant of a witness may end before an extended one of the origin. */
        long expiryNanos = Timing.NEVER;

        long requestNanos = Timing.NEVER;
        long extraRequestNanos = Timing.NEVER;
        /** When this leader last changed the stored generation. */
        long storedNanos = Timing.NEVER;

        long originLeaseId;
        long originLeaseStartNanos = Timing.NEVER;
        long originLeaseExpiryNanos = Timing.NEVER;
    }

    private final LeaderContext context;
    private final Map<String, Renewal> renewalsByOrigin = new HashMap<>();

    public SiteLeaseHolder(LeaderContext context) {
        this.context = context;
    }

    /** Returns the id of the generation, origin lease or task lease under which the confirmed task runs. */
    public static long getCoveringId(Confirm confirm) {
        return confirm.getOriginLeaseId() != 0
                ? confirm.getOriginLeaseId()
                : confirm.getLease().getLease().getGenerationId();
    }

    public LeaseId getLeaseId(ReservationOrBuilder reservation) {
        return createLeaseId(reservation.getOrigin(), reservation.getGenerationId());
    }

    /** Returns when the lease ends on this leader's clock. */
    public long getExpiryNanos(LeaseId lease) {
        Renewal renewal = getRenewal(lease.getOrigin());
        if (renewal.originLeaseId != 0 && renewal.originLeaseId == lease.getGenerationId()) {
            return renewal.originLeaseExpiryNanos;
        }
        return renewal.generationId == lease.getGenerationId()
                ? renewal.expiryNanos
                : renewal.expiryNanosByTaskLeaseId.getOrDefault(lease.getGenerationId(), Timing.NEVER);
    }

    /** Returns whether the grant renewed a lease that was close to its end or past it. */
    public boolean handleGrant(String grantor, LeaseGrant grant) {
        LeaseId lease = grant.getLease();
        boolean fromOrigin = grantor.equals(lease.getOrigin());
        // A reading of another leader's clock says nothing about this one, and none is in the future.
        boolean timed = grant.getStart().getTerm() == context.getLedger().getTerm()
                && grant.getStart().getNanos() <= context.getNowNanos();
        if (fromOrigin) {
            storeGeneration(grant, timed ? grant.getStart().getNanos() : Timing.NEVER);
        }
        Generation generation = context.getLedger().findHeldGeneration(lease.getOrigin());
        if (generation == null || generation.getId() != lease.getGenerationId() || !timed) {
            return false;
        }
        Renewal renewal = getRenewal(lease.getOrigin());
        if (renewal.generationId != generation.getId()) {
            renewal.generationId = generation.getId();
            renewal.startNanos = Timing.NEVER;
            renewal.expiryNanos = Timing.NEVER;
            renewal.witnessStartNanos.clear();
        }
        long startNanos = grant.getStart().getNanos();
        long durationNanos = Timing.SITE_LEASE + (fromOrigin ? grant.getExtensionNanos() : 0);
        boolean originLeaseUrgent =
                fromOrigin && renewOriginLease(renewal, grant.getOriginLeaseId(), startNanos, durationNanos);
        if (!fromOrigin) {
            renewal.witnessStartNanos.merge(grantor, startNanos, Math::max);
            startNanos = Majority.findLatestTime(
                    generation.getWitnessesList(),
                    witness -> renewal.witnessStartNanos.getOrDefault(witness, Timing.NEVER));
        }
        renewal.expiryNanos = Math.max(renewal.expiryNanos, startNanos + durationNanos);
        renewTaskLeases(renewal, fromOrigin ? grant.getTaskLeasesList() : generation.getTaskLeasesList(), startNanos);
        if (startNanos <= renewal.startNanos) {
            return originLeaseUrgent;
        }
        boolean urgent = context.getAge(renewal.startNanos) > URGENT_AGE;
        if (urgent) {
            renewal.requestNanos = startNanos;
        }
        renewal.startNanos = startNanos;
        return urgent || originLeaseUrgent;
    }

    private void renewTaskLeases(Renewal renewal, List<TaskLease> leases, long startNanos) {
        if (!leases.isEmpty()) {
            renewal.expiryNanosByTaskLeaseId.values().removeIf(expiryNanos -> expiryNanos < startNanos);
        }
        for (TaskLease lease : leases) {
            renewal.expiryNanosByTaskLeaseId.merge(
                    lease.getId(), startNanos + Timing.SITE_LEASE + lease.getExtensionNanos(), Math::max);
        }
    }

    /** Returns whether the origin lease is new, or was close to its end or past it. */
    private boolean renewOriginLease(Renewal renewal, long id, long startNanos, long durationNanos) {
        if (id == 0 || startNanos <= renewal.originLeaseStartNanos) {
            return false;
        }
        boolean urgent = id != renewal.originLeaseId || context.getAge(renewal.originLeaseStartNanos) > URGENT_AGE;
        renewal.originLeaseId = id;
        renewal.originLeaseStartNanos = startNanos;
        renewal.originLeaseExpiryNanos = startNanos + durationNanos;
        return urgent;
    }

    /**
     * Asks for the renewals that are due.
     *
     * @param addStatuses adds the statuses of an origin's tasks to its request
     * @param getRttNanos gives the round trip to an origin, or 0 if it is unknown
     */
    public void tick(BiConsumer<String, LeaseRequest.Builder> addStatuses, ToLongFunction<String> getRttNanos) {
        ReservationTable reservations = context.getLedger().getReservations();
        for (String origin : reservations.listHostedOrigins()) {
            Generation generation = context.getLedger().findHeldGeneration(origin);
            if (generation == null) {
                continue;
            }
            Renewal renewal = getRenewal(origin);
            boolean granted = renewal.generationId == generation.getId();
            long age = context.getAge(granted ? renewal.startNanos : Timing.NEVER);
            long originLeaseAge = context.getAge(renewal.originLeaseStartNanos);
            boolean overdue = age >= Timing.SITE_LEASE_RENEWAL_INTERVAL
                    || (originLeaseAge >= Timing.SITE_LEASE_RENEWAL_INTERVAL
                            && context.getNowNanos() < renewal.originLeaseExpiryNanos);
            LeaseRequest.Builder request = LeaseRequest.newBuilder()
                    .setLease(createLeaseId(origin, generation.getId()))
                    .setWitnessVersion(generation.getWitnessVersion());
            // Confirms renew the lease too, but only a request tells the origin that this host is alive.
            if (context.getAge(renewal.requestNanos)
                    < (overdue ? RETRY_INTERVAL : Timing.SITE_LEASE_RENEWAL_INTERVAL)) {
                long intervalNanos = RENEWAL_BUDGET
                        - 2
                                * (getRttNanos.applyAsLong(origin)
                                        + Math.min(context.getCommitLatencyNanos(), Timing.REPLY_TIMEOUT));
                boolean early = intervalNanos < Timing.SITE_LEASE_RENEWAL_INTERVAL + Timing.TICK_INTERVAL / 2
                        && context.getAge(Math.max(renewal.requestNanos, renewal.extraRequestNanos))
                                > intervalNanos - Timing.TICK_INTERVAL;
                if (early
                        || (granted && isUrgent(renewal.expiryNanos))
                        || isUrgent(renewal.originLeaseExpiryNanos)
                        || renewal.expiryNanosByTaskLeaseId.values().stream().anyMatch(this::isUrgent)) {
                    // It lists no task, so it costs little.
                    renewal.extraRequestNanos = context.getNowNanos();
                    context.send(origin, SiteMessage.newBuilder().setLeaseRequest(request.setLastAttemptId(0)));
                }
                continue;
            }
            if (renewal.requestNanos == Timing.NEVER
                    && context.getAge(context.getStartNanos()) < Timing.TICK_INTERVAL) {
                // A failover has used up much of the lease. Without statuses, a request need not wait for a commit.
                context.sendImmediately(
                        origin,
                        SiteMessage.newBuilder().setLeaseRequest(request.clone().setLastAttemptId(0)));
            }
            renewal.requestNanos = context.getNowNanos();
            if (age >= WITNESS_AGE) {
                askWitnesses(generation, request);
            }
            addStatuses.accept(origin, request);
            context.send(origin, SiteMessage.newBuilder().setLeaseRequest(request));
        }
    }

    /** Makes the origin's renewal due at the next tick. */
    public void advanceRenewal(String origin) {
        getRenewal(origin).requestNanos = Timing.NEVER;
    }

    private void askWitnesses(Generation generation, LeaseRequest.Builder request) {
        for (int index = 0; index < generation.getWitnessesCount(); index++) {
            LeaseRequest.Builder copy = request.clone();
            if (index < generation.getWitnessNoncesCount()) {
                copy.setWitnessNonce(generation.getWitnessNonces(index));
            }
            context.send(
                    generation.getWitnesses(index), SiteMessage.newBuilder().setLeaseRequest(copy));
        }
    }

    /** Returns whether a lease is about to end, so that each tick asks for it. */
    private boolean isUrgent(long expiryNanos) {
        long remainingNanos = expiryNanos - context.getNowNanos();
        return remainingNanos > 0 && remainingNanos < Timing.SITE_LEASE - Timing.READINESS_TIMEOUT;
    }

    /** Durable, so that a later leader finds the witnesses without the origin, and never asks replaced ones. */
    private void storeGeneration(LeaseGrant grant, long startNanos) {
        LeaseId lease = grant.getLease();
        Generation stored = context.getLedger().findHeldGeneration(lease.getOrigin());
        Renewal renewal = getRenewal(lease.getOrigin());
        int order = stored == null
                ? 1
                : stored.getId() != lease.getGenerationId()
                        ? Long.compare(lease.getGenerationId(), stored.getId())
                        : Integer.compare(grant.getWitnessVersion(), stored.getWitnessVersion());
        // A lower one that was granted after the row was stored is no delayed message: the origin has lost its disks.
        if (order <= 0 && startNanos <= renewal.storedNanos) {
            return;
        }
        Generation.Builder generation = Generation.newBuilder()
                .setSite(lease.getOrigin())
                .setId(lease.getGenerationId())
                .addAllWitnesses(grant.getWitnessesList())
                .setWitnessVersion(grant.getWitnessVersion());
        generation.addAllWitnessNonces(mergeNonces(grant, order == 0 ? stored : null));
        for (TaskLease taskLease : grant.getTaskLeasesList()) {
            if (taskLease.getWitnessed()) {
                // A witness's grants are never extended.
                generation.addTaskLeases(taskLease.toBuilder().clearExtensionNanos());
            }
        }
        if (!generation.build().equals(stored)) {
            renewal.storedNanos = context.getNowNanos();
            context.write(LedgerRecord.newBuilder().setPutHeldGeneration(generation));
        }
    }

    /** Keeps the nonce of a witness that the origin's current leader has not heard. */
    private static List<Long> mergeNonces(LeaseGrant grant, @Nullable Generation stored) {
        List<Long> nonces = new ArrayList<>(grant.getWitnessNoncesList());
        for (int index = 0;
                stored != null && index < Math.min(nonces.size(), stored.getWitnessNoncesCount());
                index++) {
            if (nonces.get(index) == 0) {
                nonces.set(index, stored.getWitnessNonces(index));
            }
        }
        return nonces;
    }

    private Renewal getRenewal(String origin) {
        return renewalsByOrigin.computeIfAbsent(origin, _ -> new Renewal());
    }

    private LeaseId createLeaseId(String origin, long generationId) {
        return LeaseId.newBuilder()
                .setOrigin(origin)
                .setHost(context.getSiteId())
                .setGenerationId(generationId)
                .build();
    }
}
