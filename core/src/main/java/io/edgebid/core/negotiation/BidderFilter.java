package io.edgebid.core.negotiation;

import io.edgebid.core.model.DeviceNeeds;
import io.edgebid.core.model.DeviceRooms;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.LoadEstimate;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import org.jspecify.annotations.Nullable;

/** The first step of selection: what a site's load report and its last decline say about its next answer. Pure. */
final class BidderFilter {
    /** A task with this few sites within its limit asks even those that were reported full. */
    private static final int ALWAYS_ASKED_SITE_COUNT = 4;
    /**
     * A report that a site is full counts this long per further site, which bounds the rate of futile announcements.
     */
    private static final long VALIDITY_PER_SITE = Timing.fromMillis(20);
    /** A site that has freed nothing for some time is assumed to stay full this many times as long. */
    private static final int STABILITY_FACTOR = 4;
    /** Bounds that extension, so that a task with few sites still asks soon. */
    private static final int MAX_VALIDITY_FACTOR = 10;
    /** Bounds the time for which an outdated report causes refusals. */
    private static final long MAX_VALIDITY = Timing.fromMillis(5000);

    /** How likely a site is to bid. */
    enum Likelihood {
        NONE,
        LOW,
        HIGH
    }

    private BidderFilter() {}

    /**
     * Classifies one site for one task.
     *
     * @param startNanos when the negotiation began
     * @param siteCount the number of sites within the task's limit
     * @param decline why the site's previous attempt for this task ended; null if it has not been asked
     */
    static Likelihood classify(
            Demand demand,
            Resources resources,
            LoadEstimate load,
            long startNanos,
            int siteCount,
            @Nullable DeclineReason decline) {
        LoadReport report = load.getReport();
        boolean fits = load.fitsReported(resources) && DeviceRooms.findShortage(report, demand.spec()) == null;
        if ((decline != null && isFinal(decline, demand)) || (!fits && !load.fitsDeclared(resources))) {
            return Likelihood.NONE;
        }
        boolean overQuota = demand.findExceededQuota(report) != null;
        if (fits && !overQuota && !report.getShedding()) {
            return decline == null ? Likelihood.HIGH : Likelihood.LOW;
        }
        boolean holdsMayEnd =
                report.getHoldCount() > 0 && (decline == null || decline == DeclineReason.DECLINE_REASON_HELD);
        boolean excluded = ((!fits || overQuota) && !holdsMayEnd)
                || (overQuota && demand.isBackground())
                || (report.getShedding() && Demand.isWorking(demand.sourceSite() != null, demand.cause()));
        return excluded && startNanos - load.getReportNanos() < computeReportValidity(siteCount, load.getStableNanos())
                ? Likelihood.NONE
                : Likelihood.LOW;
    }

    /**
     * Returns for how long a report can rule its site out. That bounds the rate of futile announcements, and a task with
     * only a few sites to choose from always asks them. A site that has long freed nothing probably stays full.
     */
    private static long computeReportValidity(int siteCount, long stableNanos) {
        long minNanos = VALIDITY_PER_SITE * Math.max(0, siteCount - ALWAYS_ASKED_SITE_COUNT);
        return Math.min(
                Math.clamp(STABILITY_FACTOR * stableNanos, minNanos, MAX_VALIDITY_FACTOR * minNanos), MAX_VALIDITY);
    }

    /** Returns whether the reason is one that load reports do not show, so that no later report can cancel it. */
    private static boolean isFinal(DeclineReason reason, Demand demand) {
        return switch (reason) {
            case DECLINE_REASON_UNSPECIFIED,
                    DECLINE_REASON_MODEL,
                    DECLINE_REASON_DEVICE_TYPE,
                    DECLINE_REASON_DEVICE_MEMORY,
                    DECLINE_REASON_DISTRICT,
                    DECLINE_REASON_DRAINING,
                    DECLINE_REASON_TASK_LIMIT,
                    DECLINE_REASON_LOAD,
                    DECLINE_REASON_FAILED,
                    DECLINE_REASON_QUARANTINED,
                    DECLINE_REASON_CLAIMED -> true;
            case DECLINE_REASON_HELD, DECLINE_REASON_NO_REPLY, DECLINE_REASON_LATENCY -> false;
            default -> demand.targetMachine() != null || DeviceNeeds.areDeclared(demand.spec());
        };
    }
}
