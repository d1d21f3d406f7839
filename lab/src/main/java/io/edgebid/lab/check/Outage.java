package io.edgebid.lab.check;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.lab.record.HistoryLine;
import java.util.List;
import java.util.function.Predicate;

/**
 * The time during which a machine, a quorum or a link was unavailable. A fault takes effect at an unknown moment from
 * {@code scheduledUs} to {@code appliedUs}.
 *
 * @param endUs {@link Interval#NEVER} if it was not repaired
 */
public record Outage(long scheduledUs, long appliedUs, long endUs) {
    /** Returns the outage from {@code faults[index]} to the first later fault that {@code isRepair} accepts. */
    static Outage of(List<HistoryLine> faults, int index, Predicate<HistoryLine> isRepair) {
        long endUs = faults.subList(index + 1, faults.size()).stream()
                .filter(isRepair)
                .mapToLong(Outage::getAppliedUs)
                .findFirst()
                .orElse(Interval.NEVER);
        return new Outage(faults.get(index).scheduledUs(), getAppliedUs(faults.get(index)), endUs);
    }

    static long getAppliedUs(HistoryLine fault) {
        return requireNonNullElse(fault.appliedFault().appliedUs(), fault.scheduledUs());
    }

    /** Returns when {@code timeoutUs} has first passed after {@code startUs} with none of the sorted {@code outages}. */
    static long extendDeadline(long startUs, long timeoutUs, List<Outage> outages) {
        long deadlineUs = startUs + timeoutUs;
        for (Outage outage : outages) {
            if (outage.scheduledUs <= deadlineUs) {
                deadlineUs = Math.max(deadlineUs, outage.endUs + timeoutUs);
            }
        }
        return deadlineUs;
    }

    public boolean overlaps(Interval interval) {
        return interval.overlaps(new Interval(scheduledUs, endUs));
    }
}
