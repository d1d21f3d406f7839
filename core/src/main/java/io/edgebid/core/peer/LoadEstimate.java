package io.edgebid.core.peer;

import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import java.util.HashMap;
import java.util.Map;

/** How much room another site probably has: its last report, aged toward a prior, less what was announced since. */
public final class LoadEstimate {
    /** The fraction of its declared size that a site without a report is assumed to have free. */
    private static final double PRIOR_FREE_FRACTION = 0.25;
    /** The age at which a report says no more than the prior. */
    private static final long REPORT_LIFETIME = Timing.fromMillis(40_000);

    /** The time over which a site's rate of filling is averaged. */
    private static final long FILL_WINDOW = Timing.fromMillis(1000);
    /** A burst is not assumed to last longer than this after the last report. */
    private static final long MAX_EXTRAPOLATION = Timing.fromMillis(3000);

    private final FreeCapacity declared;
    private FreeCapacity reported;
    private long reportNanos = Timing.NEVER;
    private long releaseNanos = Timing.NEVER;
    private Resources announced = Resources.ZERO;
    /** Of the scarcest resource; 0 before the first report. */
    private double reportedFreeFraction;
    /** A moving average of the free fraction, up to the last report. */
    private double earlierFreeFraction;

    LoadEstimate(Site site) {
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

    public long getReportNanos() {
        return reportNanos;
    }

    /** Returns for how long, up to the last report, no report has shown more free capacity than the one before. */
    public long getStableNanos() {
        return reportNanos - releaseNanos;
    }

    /** Returns whether the task fits by the last report, or by the declared size if there is none. */
    public boolean fitsReported(Resources demand) {
        return reported.countFits(demand) > 0;
    }

    public boolean fitsDeclared(Resources demand) {
        return declared.countFits(demand) > 0;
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
                + priorWeight * declared.estimateRoom(demand, PRIOR_FREE_FRACTION, announced);
    }

    /** Returns the multiple of its reported room that the site has lost since, if it kept filling at the same rate. */
    public double estimateDepletion(long nowNanos) {
        if (earlierFreeFraction <= reportedFreeFraction || reportedFreeFraction <= 0) {
            return 0;
        }
        return (earlierFreeFraction / reportedFreeFraction - 1)
                * Math.min(nowNanos - reportNanos, MAX_EXTRAPOLATION)
                / FILL_WINDOW;
    }

    /** Debits an announcement that the site has not answered yet. */
    public void addAnnounced(Resources demand) {
        announced = announced.plus(demand);
    }

    public void removeAnnounced(Resources demand) {
        announced = announced.minus(demand);
    }

    void setReport(LoadReport report, long nowNanos) {
        FreeCapacity previous = reported;
        reported = new FreeCapacity(report);
        double retainedWeight = StrictMath.exp((double) (reportNanos - nowNanos) / FILL_WINDOW);
        earlierFreeFraction =
                reportedFreeFraction + retainedWeight * Math.max(0, earlierFreeFraction - reportedFreeFraction);
        reportedFreeFraction = 1 - declared.sum.minus(reported.sum).getDominantShare(declared.sum);

        // What a shedding site frees goes to its own submissions.
        if (reportNanos == Timing.NEVER || (!reported.sum.fitsIn(previous.sum) && !report.getShedding())) {
            releaseNanos = nowNanos;
        }
        reportNanos = nowNanos;
    }

    private static final class FreeCapacity {
        private static final int MAX_FIT_COUNT = 4096;
        private static final int MAX_CACHED_SIZE_COUNT = 32;

        final LoadReport report;
        private final int machineCount;
        private final Resources sum;
        private final Map<Resources, Integer> fitCounts = new HashMap<>();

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

        int countFits(Resources demand) {
            Integer cached = fitCounts.get(demand);
            if (cached != null) {
                return cached;
            }
            long machineFitCount = 0;
            for (int index = 0; index < machineCount; index++) {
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
            return demand == 0 ? MAX_FIT_COUNT : Math.min(MAX_FIT_COUNT, free / demand);
        }
    }
}
