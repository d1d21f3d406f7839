package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LeaderTime;
import io.edgebid.core.proto.TaskLease;
import io.edgebid.core.proto.WitnessReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The evidence that an origin has about one host: whether to revoke its generation, and when its grants are over. */
final class HostMonitor {
    /**
     * Longer than a renewal interval plus a 2 s outage. Waiting this long costs nothing, since the last grant has to be
     * waited out anyway.
     */
    private static final long ORIGIN_SILENCE = Timing.fromMillis(3700);

    /** An origin that was itself cut off gives the host this long to reach it again. */
    private static final long MIN_CONTACT = Timing.SITE_LEASE_RENEWAL_INTERVAL + Timing.REPLY_TIMEOUT;

    private static final class WitnessState {
        long contactStartNanos;
        long replyNanos = Timing.NEVER;
        long silenceNanos;
        long grantExpiryNanos = Long.MAX_VALUE;
    }

    private final LeaderContext context;
    private final Peer host;
    private final LeaseExtensions extensions;
    private final Map<String, WitnessState> statesByWitness = new HashMap<>();
    private final Map<Long, Long> grantNanosByLeaseId = new HashMap<>();
    private long heardNanos;
    private long grantNanos;
    private long auditNanos = Timing.NEVER;
    private long queryNanos = Timing.NEVER;
    private boolean digestMatched;
    private List<Long> progressIds = new ArrayList<>();

    HostMonitor(LeaderContext context, Peer host, LeaseExtensions extensions) {
        this.extensions = extensions;
        this.context = context;
        this.host = host;
        this.heardNanos = context.getStartNanos();
        this.grantNanos = context.getStartNanos();
    }

    /** A host that gets no grant repeats its progress, so the list is bounded. */
    void addProgressId(long id) {
        if (progressIds.size() < ReservationTable.MAX_COUNT_PER_FOREIGN_ORIGIN) {
            progressIds.add(id);
        }
    }

    List<Long> takeProgressIds() {
        List<Long> taken = progressIds;
        progressIds = new ArrayList<>();
        return taken;
    }

    boolean isDigestMatched() {
        return digestMatched;
    }

    void setDigestMatched(boolean matched) {
        digestMatched = matched;
    }

    void recordContact() {
        heardNanos = context.getNowNanos();
    }

    /** Returns the host's clock reading from which a new grant counts. */
    LeaderTime recordGrant() {
        grantNanos = Math.max(grantNanos, host.getReceiptNanos());
        return host.getLatestTime();
    }

    /**
     * Returns whether the grant that was just recorded may renew this origin lease or task lease too, and if so counts it. A host
     * that is heard but hears nothing would otherwise keep that lease from ending.
     */
    boolean tryGrantLease(long id, long extensionNanos) {
        if (getLinkSilence() >= ORIGIN_SILENCE + extensionNanos) {
            return false;
        }
        grantNanosByLeaseId.put(id, grantNanos);
        return true;
    }

    /** Returns whether the host is silent, and no grant of the origin lease can be in force. */
    boolean isOriginLeaseOver(long id) {
        return getLinkSilence() >= ORIGIN_SILENCE + extensions.getGrantedNanos(host)
                && isGrantOver(getGrantNanos(id), extensions.getOwnMaxNanos());
    }

    /** Returns whether no grant of {@code lease} by its origin can be in force. */
    boolean areOwnGrantsOver(TaskLease lease) {
        return isGrantOver(getGrantNanos(lease.getId()), lease.getExtensionNanos());
    }

    /** Returns whether the host is silent, and nobody else can renew {@code lease}. */
    boolean isOver(TaskLease lease) {
        return !lease.getWitnessed()
                && getLinkSilence() >= ORIGIN_SILENCE + lease.getExtensionNanos()
                && areOwnGrantsOver(lease);
    }

    private long getGrantNanos(long leaseId) {
        return grantNanosByLeaseId.getOrDefault(leaseId, context.getStartNanos());
    }

    void removeLease(long id) {
        grantNanosByLeaseId.remove(id);
    }

    /** Forgets what the witnesses have said of the previous generation. */
    void startGeneration() {
        statesByWitness.clear();
    }

    void recordReply(String witness, WitnessReply reply) {
        WitnessState state = getWitnessState(witness);
        if (context.getAge(state.replyNanos) > Timing.SITE_LEASE_RENEWAL_INTERVAL) {
            state.contactStartNanos = context.getNowNanos();
        }
        state.replyNanos = context.getNowNanos();
        state.silenceNanos = reply.getSilenceNanos();
        if (reply.getRevoked()) {
            state.grantExpiryNanos = Math.min(
                    state.grantExpiryNanos, context.getNowNanos() + Timing.addDrift(reply.getRemainingNanos()));
        }
    }

    boolean isSuspected() {
        return getLinkSilence() >= Timing.READINESS_TIMEOUT;
    }

    /**
     * Returns whether the host has answered other messages for a renewal interval without asking for its lease, as one does that
     * has lost its tasks. If so, that interval begins again.
     */
    boolean tryStartAudit(boolean silent) {
        long startNanos = Math.max(auditNanos, heardNanos + Timing.READINESS_TIMEOUT);
        boolean due =
                context.getAge(startNanos) >= Timing.SITE_LEASE_RENEWAL_INTERVAL && host.getReceiptNanos() > startNanos;
        if (silent || due) {
            auditNanos = context.getNowNanos();
        }
        return due && !silent;
    }

    /** Returns whether the witnesses may be asked again, and if so counts them as asked. */
    boolean tryStartQuery() {
        if (!Timing.isDueAtTick(context.getAge(queryNanos), Timing.REPLY_TIMEOUT)) {
            return false;
        }
        queryNanos = context.getNowNanos();
        return true;
    }

    /** Replies from the witnesses also show that the origin is connected, so that its own silence counts. */
    boolean isRevocationJustified(Generation generation) {
        List<String> witnesses = generation.getWitnessesList();
        boolean hostLost = context.getObservedAge(heardNanos) >= ORIGIN_SILENCE + extensions.getGrantedNanos(host)
                && Majority.isSatisfied(
                        witnesses,
                        witness -> hasContact(witness, MIN_CONTACT)
                                && getWitnessState(witness).silenceNanos >= Timing.OUTAGE_TIMEOUT);
        // A host that only the witnesses can reach is useless, since the task's stream comes from the origin.
        boolean linkLost = getLinkSilence() >= Timing.LINK_TIMEOUT + extensions.getGrantedNanos(host)
                && Majority.isSatisfied(
                        witnesses, witness -> hasContact(witness, Timing.LINK_TIMEOUT - Timing.READINESS_TIMEOUT));
        return hostLost || linkLost;
    }

    /** Returns whether no grant of the revoked generation, from the origin or from a majority, can be in force. */
    boolean areGrantsOver(Generation generation, Predicate<String> isDeleted) {
        Predicate<String> isOver = witness ->
                getWitnessState(witness).grantExpiryNanos <= context.getNowNanos() || isDeleted.test(witness);
        return areOwnGrantsOver()
                && Majority.isSatisfied(generation.getWitnessesList(), isOver)
                && Majority.isSatisfied(generation.getPreviousWitnessesList(), isOver);
    }

    /**
     * Returns whether the host replies again and has handed over every task, so that its witnesses no longer matter. It then
     * has nothing to run under the revoked generation, or learns that at once.
     */
    boolean hasHandedOver() {
        return areOwnGrantsOver()
                && !context.getLedger().getTasks().hasTasksAt(host.getId())
                && context.getAge(host.getReceiptNanos()) < Timing.REPLY_TIMEOUT
                && host.getSilenceNanos(context.getNowNanos()) == 0;
    }

    private boolean areOwnGrantsOver() {
        return isGrantOver(grantNanos, extensions.getOwnMaxNanos());
    }

    private boolean isGrantOver(long startNanos, long extensionNanos) {
        return context.getAge(startNanos) > Timing.addDrift(Timing.SITE_LEASE + extensionNanos);
    }

    long getLinkSilence() {
        long unansweredSinceNanos = context.getNowNanos() - host.getSilenceNanos(context.getNowNanos());
        return context.getObservedAge(Math.min(heardNanos, unansweredSinceNanos));
    }

    private boolean hasContact(String witness, long durationNanos) {
        WitnessState state = getWitnessState(witness);
        return context.getAge(state.replyNanos) <= Timing.SITE_LEASE_RENEWAL_INTERVAL
                && context.getAge(state.contactStartNanos) >= durationNanos;
    }

    private WitnessState getWitnessState(String witness) {
        return statesByWitness.computeIfAbsent(witness, _ -> new WitnessState());
    }
}
