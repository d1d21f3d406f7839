package io.edgebid.core.worker;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.LeaseExtension;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.WorkerCommand;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The worker lease and the site leases that a worker has been granted, on its own clock. */
final class HeldLeases {
    static final class SiteLease {
        private long expiryNanos = Timing.NEVER;
    }

    private final long killMarginNanos;
    private final Map<LeaseId, SiteLease> siteLeases = new LinkedHashMap<>();
    private long leaseExpiryNanos = Timing.NEVER;
    private long grantedExpiryNanos = Timing.NEVER;

    /** {@code killMarginNanos} is that of {@link TaskExecutor#getKillMarginNanos}. */
    HeldLeases(long killMarginNanos) {
        this.killMarginNanos = killMarginNanos;
    }

    void applyGrant(WorkerCommand command) {
        if (command.getWorkerLeaseNanos() > 0) {

            grantedExpiryNanos =
                    Math.max(grantedExpiryNanos, command.getLeaseStartNanos() + command.getWorkerLeaseNanos());
            leaseExpiryNanos = Math.max(leaseExpiryNanos, grantedExpiryNanos);
        }
        for (SiteLeaseDuration grant : command.getSiteLeasesList()) {
            SiteLease lease = getSiteLease(grant.getLease());
            lease.expiryNanos = Math.max(lease.expiryNanos, command.getLeaseStartNanos() + grant.getDurationNanos());
        }
    }

    /**
     * Applies only to the leases that have not ended. It can overtake commands, and one of those may start a task that a leader
     * has restarted elsewhere since that end.
     */
    void applyExtension(LeaseExtension extension, long nowNanos) {
        if (nowNanos >= leaseExpiryNanos) {
            return;
        }
        leaseExpiryNanos = Math.max(leaseExpiryNanos, extension.getStartNanos() + extension.getWorkerLeaseNanos());
        for (SiteLeaseDuration grant : extension.getSiteLeasesList()) {
            SiteLease lease = siteLeases.get(grant.getLease());
            if (lease != null && nowNanos < lease.expiryNanos) {
                lease.expiryNanos = Math.max(lease.expiryNanos, extension.getStartNanos() + grant.getDurationNanos());
            }
        }
    }

    /** Returns when the worker lease would end without its extensions. */
    long getGrantedExpiryNanos() {
        return grantedExpiryNanos;
    }

    /** Returns whether the worker lease has missed a renewal. */
    boolean isRenewalOverdue(long nowNanos) {
        return isRenewalOverdue(leaseExpiryNanos, nowNanos);
    }

    /** Lists the site leases that have as little time left, and have not ended. */
    List<LeaseId> listOverdueSiteLeases(long nowNanos) {
        return siteLeases.entrySet().stream()
                .filter(lease -> nowNanos < lease.getValue().expiryNanos
                        && isRenewalOverdue(lease.getValue().expiryNanos, nowNanos))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean isRenewalOverdue(long expiryNanos, long nowNanos) {
        return expiryNanos - nowNanos < Timing.WORKER_LEASE - 2 * Timing.WORKER_HEARTBEAT_INTERVAL;
    }

    /** Returns null for a task at its origin. */
    @Nullable
    SiteLease findSiteLease(Assignment assignment) {
        return assignment.hasLease() ? getSiteLease(assignment.getLease()) : null;
    }

    /** Returns when the shorter of the worker lease and {@code siteLease} ends. */
    long getExpiryNanos(@Nullable SiteLease siteLease) {
        return siteLease == null ? leaseExpiryNanos : Math.min(leaseExpiryNanos, siteLease.expiryNanos);
    }

    /** Returns whether an execution whose leases end at {@code expiryNanos} must be killed. */
    boolean isKillDue(long expiryNanos, long nowNanos) {
        return nowNanos + killMarginNanos >= expiryNanos;
    }

    boolean isCovered(@Nullable SiteLease siteLease, long nowNanos) {
        return !isKillDue(getExpiryNanos(siteLease), nowNanos);
    }

    void removeExpired(long nowNanos) {
        siteLeases.values().removeIf(lease -> lease.expiryNanos <= nowNanos);
    }

    private SiteLease getSiteLease(LeaseId id) {
        return siteLeases.computeIfAbsent(id, _ -> new SiteLease());
    }
}
