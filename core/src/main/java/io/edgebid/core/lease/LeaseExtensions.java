package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.LeaseLimits;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.TaskSpec;

/**
 * How much longer than {@link Timing#SITE_LEASE} an origin's own grants last, for its {@code disconnect_timeout_s}. A witness's
 * grants never do. The ledger bounds the extensions that may be in force, since a directory can lower one at any time.
 * See journal/disconnect-timeout.md.
 */
public final class LeaseExtensions {
    private final LeaderContext context;
    private final long ownNanos;
    private final long taskMaxNanos;
    private final long cityNanos;

    public LeaseExtensions(LeaderContext context) {
        this.context = context;
        this.ownNanos = computeNanos(context.getSite().policy().resolveDisconnectTimeoutS());
        this.taskMaxNanos = computeNanos(context.getSite().policy().resolveMaxDisconnectTimeoutS());
        this.cityNanos = context.getDirectory().getSites().stream()
                .mapToLong(site -> computeNanos(site.policy().resolveMaxDisconnectTimeoutS()))
                .reduce(0, Math::max);
    }

    /** Returns the extension with which a lease survives a cut of {@code timeoutS}. A clock's drift must not use it up. */
    public static long computeNanos(double timeoutS) {
        return Timing.addDrift(Timing.fromSeconds(timeoutS - SitePolicy.MIN_DISCONNECT_TIMEOUT_S));
    }

    /** Returns the extension of a lease for the task's own timeout, or 0 if it needs none or {@code host} cannot hold one. */
    long getTaskNanos(TaskSpec spec, Peer host) {
        // Whole seconds bound the number of leases.
        long nanos = limitTaskNanos(computeNanos(Math.ceil(spec.getDisconnectTimeoutS())));
        return nanos > ownNanos && host.hasFormat(Formats.RELEASE_0_6) ? nanos : 0;
    }

    /** A restored site waits only for what the directory allows, which may be less than when the task was submitted. */
    long limitTaskNanos(long nanos) {
        return Math.min(
                nanos,
                Math.min(taskMaxNanos, context.getLedger().getLeaseLimits().getCityExtensionNanos()));
    }

    /** Raises the stored bounds at once, and lowers each once no grant under it can be in force. A term has one directory. */
    void tick() {
        LeaseLimits stored = context.getLedger().getLeaseLimits();
        long termNanos = context.getAge(context.getStartNanos());
        boolean ownGrantsOver = termNanos > Timing.addDrift(Timing.SITE_LEASE + stored.getOwnExtensionNanos());
        LeaseLimits limits = LeaseLimits.newBuilder()
                .setOwnExtensionNanos(ownGrantsOver ? ownNanos : getOwnMaxNanos())
                .setCityExtensionNanos(termNanos > Timing.RETENTION ? cityNanos : getCityMaxNanos())
                .build();
        if (!limits.equals(stored) && context.getLedger().getFormatVersion() >= Formats.RELEASE_0_6) {
            context.write(LedgerRecord.newBuilder().setPutLeaseLimits(limits));
        }
    }

    /** Returns the extension of a grant to {@code host}, which is sent after the ledger has a bound for it. */
    long getGrantedNanos(Peer host) {
        return host.hasFormat(Formats.RELEASE_0_6)
                ? Math.min(ownNanos, context.getLedger().getLeaseLimits().getOwnExtensionNanos())
                : 0;
    }

    /** Returns the longest extension of a grant of this or an earlier leader that may be in force. */
    long getOwnMaxNanos() {
        return Math.max(ownNanos, context.getLedger().getLeaseLimits().getOwnExtensionNanos());
    }

    /** The same for any site of the city, which is what a site that has lost its entries waits for. */
    public long getCityMaxNanos() {
        return Math.max(cityNanos, context.getLedger().getLeaseLimits().getCityExtensionNanos());
    }
}
