package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.LeaseLimits;
import io.edgebid.core.proto.LedgerRecord;

/**
 * How much longer than {@link Timing#SITE_LEASE} an origin's own grants last, for its {@code disconnect_timeout_s}. A witness's
 * grants never do. The ledger bounds the extensions that may be in force, since a directory can lower one at any time.
 * See journal/disconnect-timeout.md.
 */
public final class LeaseExtensions {
    private final LeaderContext context;
    private final long ownNanos;
    private final long cityNanos;

    public LeaseExtensions(LeaderContext context) {
        this.context = context;
        this.ownNanos = context.getSite().policy().computeLeaseExtensionNanos();
        this.cityNanos = context.getDirectory().getSites().stream()
                .mapToLong(site -> site.policy().computeLeaseExtensionNanos())
                .reduce(0, Math::max);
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
