package io.edgebid.core.peer;

import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.HoldCap;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WarmCapacity;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How much room another site probably has: its last report, aged toward a prior, less what was announced since. */
public final class LoadEstimate {
    /** The fraction of its declared size that a site without a report is assumed to have free. */
    private static final double PRIOR_FREE_FRACTION = 0.25;
    /** The same in the origin's own district, which whatever fills the origin is probably filling too. */
    private static final double NEARBY_FREE_FRACTION = 0.05;
    /** The age at which a report says no more than the prior. */
    private static final long REPORT_LIFETIME = Timing.fromMillis(40_000);

    /** Below 1, since a site's growth includes this origin's own tasks, and every origin avoids a site that fills. */
    private static final double UNCERTAINTY_FACTOR = 0.4;

    private final double priorFreeFraction;
    private final FreeCapacity declared;
    private FreeCapacity reported;
    private long reportNanos = Timing.NEVER;
    private long releaseNanos = Timing.NEVER;
    private Resources announced = Resources.ZERO;
    private int announcedCount;

    public LoadEstimate(Site site, boolean inOwnDistrict) {
        priorFreeFraction = inOwnDistrict ? NEARBY_FREE_FRACTION : PRIOR_FREE_FRACTION;
        LoadReport.Builder empty = LoadReport.newBuilder().setFreeUplinkMbps(site.uplinkMbps());
        site.machines()
                .forEach(machine ->
                        empty.addFreeSlots(machine.acceleratorSlots()).addFreeMemoryMib(machine.memoryMib()));
        declared = new FreeCapacity(empty.build());
        reported = declared;
    }

    public LoadReport getReport() {
        return reported.report;
    }

    /** Returns the sum of what the last report shows as free. */
    public Resources getReportedRoom() {
        return reported.sum;
    }

    public long getReportNanos() {
        return reportNanos;
    }

    /** Returns for how long, up to the last report, no report has shown more free capacity than the one before. */
    public long getStableNanos() {
        return reportNanos - releaseNanos;
    }

    /** Returns whether the task fits by the last report, or by the declared size if there is none. */
    public boolean fitsReported(Resources demand) {
        return countReportedFits(demand) > 0;
    }

    public int countReportedFits(Resources demand) {
        return reported.countFits(demand);
    }

    public boolean fitsDeclared(Resources demand) {
        return countDeclaredFits(demand) > 0;
    }

    public int countDeclaredFits(Resources demand) {
        return declared.countFits(demand);
    }

    /** Returns how many more tasks of a model the site's last report had room for on machines that have loaded it. */
    public int countWarmRoom(int modelHash) {
        return WarmCapacity.findCount(getReport(), modelHash);
    }

    /** Returns the resource that the last report lacks for {@code demand}. */
    public DeclineReason findShortage(Resources demand) {
        if (getReport().getFreeUplinkMbps() < demand.uplinkMbps()) {
            return DeclineReason.DECLINE_REASON_UPLINK;
        }
        return fitsReported(new Resources(demand.acceleratorSlots(), 0, 0))
                ? DeclineReason.DECLINE_REASON_MEMORY
                : DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS;
    }

    /** Returns the expected number of further tasks of this size that the site can take. */
    public double estimateRoom(Resources demand, long nowNanos) {
        double staleness = Math.min(1, (double) (nowNanos - reportNanos) / REPORT_LIFETIME);
        double priorWeight = staleness * staleness;
        return (1 - priorWeight) * reported.estimateRoom(demand, 1, announced)
                + priorWeight * declared.estimateRoom(demand, priorFreeFraction, announced);
    }

    /** Returns the share of the reported room that this origin's unanswered announcements leave. */
    public double getUnannouncedShare() {
        return (reportNanos == Timing.NEVER ? priorFreeFraction : 1) - announced.getDominantShare(reported.sum);
    }

    /**
     * Returns whether the holds for this origin's unanswered announcements, with its {@code taskCount} tasks
     * there, would make the site decline another.
     */
    public boolean isAtOriginLimit(int taskCount) {
        return taskCount + announcedCount >= ReservationTable.MAX_COUNT_PER_FOREIGN_ORIGIN
                || HoldCap.isReached(announcedCount, announced, reported.sum);
    }

    /** Returns how many tasks of this size the site gains per second, if a recent report tells. */
    public double estimateGrowth(Resources demand, long nowNanos) {
        return nowNanos - reportNanos > Timing.MAX_BURST_DURATION || getReport().getGrowth() == 0
                ? 0
                : getReport().getGrowth() * declared.countFits(demand);
    }

    /** Returns how many tasks of this size other origins may have placed there between its report and {@code timeNanos}. */
    public double estimateUncertainty(Resources demand, long timeNanos) {
        long ageNanos = timeNanos - reportNanos;
        double grownShare = getReport().getGrowth() * Timing.toSeconds(Math.min(ageNanos, Timing.MAX_BURST_DURATION));
        double driftedShare = priorFreeFraction * Math.min(1, (double) ageNanos / REPORT_LIFETIME);
        return UNCERTAINTY_FACTOR * (grownShare + driftedShare) * declared.countFits(demand);
    }

    /** Debits an announcement that the site has not answered yet. */
    public void addAnnounced(Resources demand) {
        announced = announced.plus(demand);
        announcedCount++;
    }

    public void removeAnnounced(Resources demand) {
        announced = announced.minus(demand);
        announcedCount--;
    }

    public void setReport(LoadReport report, long nowNanos) {
        FreeCapacity previous = reported;
        reported = new FreeCapacity(report);
        // What a shedding site frees goes to its own submissions.
        if (reportNanos == Timing.NEVER || (!reported.sum.fitsIn(previous.sum) && !report.getShedding())) {
            releaseNanos = nowNanos;
        }
        reportNanos = nowNanos;
    }

    private static final class FreeCapacity {
        /** Bounds the cache of each peer. Most cities have fewer task sizes. */
        private static final int MAX_CACHED_SIZE_COUNT = 32;

        final LoadReport report;
        private final int machineCount;
        private final Resources sum;
        private final Map<Resources, Integer> fitCounts = new HashMap<>();
        private @Nullable Resources lastDemand;
        private int lastFitCount;

        FreeCapacity(LoadReport report) {
            this.report = report;
            this.machineCount = Math.min(report.getFreeSlotsCount(), report.getFreeMemoryMibCount());
            long slots = 0;
            long memoryMib = 0;
            for (int index = 0; index < machineCount; index++) {
                slots += report.getFreeSlots(index);
                memoryMib += report.getFreeMemoryMib(index);
            }
            this.sum = new Resources(slots, memoryMib, report.getFreeUplinkMbps());
        }

        double estimateRoom(Resources demand, double freeFraction, Resources debit) {
            return countFits(demand) * Math.max(0, freeFraction - debit.getDominantShare(sum));
        }

        /** One selection asks many times about one size. */
        int countFits(Resources demand) {
            if (!demand.equals(lastDemand)) {
                lastFitCount = computeFitCount(demand);
                lastDemand = demand;
            }
            return lastFitCount;
        }

        private int computeFitCount(Resources demand) {
            Integer cached = fitCounts.get(demand);
            if (cached != null) {
                return cached;
            }
            long machineFitCount = 0;
            for (int index = 0; index < machineCount; index++) {
                if (demand.acceleratorSlots() > LoadReports.getMaxTaskSlots(report, index)) {
                    continue;
                }
                machineFitCount += Math.min(
                        divide(report.getFreeSlots(index), demand.acceleratorSlots()),
                        divide(report.getFreeMemoryMib(index), demand.memoryMib()));
            }
            int fitCount = (int) Math.min(machineFitCount, divide(report.getFreeUplinkMbps(), demand.uplinkMbps()));
            if (fitCounts.size() < MAX_CACHED_SIZE_COUNT) {
                fitCounts.put(demand, fitCount);
            }
            return fitCount;
        }

        private static long divide(long free, long demand) {
            return demand == 0
                    ? ReservationTable.MAX_COUNT_PER_FOREIGN_ORIGIN
                    : Math.min(ReservationTable.MAX_COUNT_PER_FOREIGN_ORIGIN, free / demand);
        }
    }
}
