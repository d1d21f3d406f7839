package io.edgebid.core.negotiation;

import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Quota;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tests a task against a site's quotas: the site does so to admit it, and a manager to predict the answer. */
public final class Quotas {
    private Quotas() {}

    /** Returns the reason of the first quota that applies to the task and has too little room, or null. */
    public static @Nullable DeclineReason findExceeded(List<Quota> quotas, TaskSpec spec, MoveCause cause) {
        return findExceeded(quotas, spec, Resources.of(spec), cause);
    }

    /** The same for a task that takes {@code demand}. */
    static @Nullable DeclineReason findExceeded(List<Quota> quotas, TaskSpec spec, Resources demand, MoveCause cause) {
        return findExceeded(quotas, spec, demand, cause, Resources.ZERO);
    }

    /** The same once {@code released} has become free. */
    static @Nullable DeclineReason findExceeded(
            List<Quota> quotas, TaskSpec spec, Resources demand, MoveCause cause, Resources released) {
        for (Quota quota : quotas) {
            if (appliesTo(quota, spec, cause)
                    && !(demand.fitsIn(getRoom(quota).plus(released)) && fitsMachine(quota, spec))) {
                return quota.getReason();
            }
        }
        return null;
    }

    private static boolean appliesTo(Quota quota, TaskSpec spec, MoveCause cause) {
        return (!quota.getBackgroundOnly() || Demand.isBackground(cause))
                && (!quota.hasExemptPriority() || spec.getPriority() < quota.getExemptPriority())
                && (quota.getReason() != DeclineReason.DECLINE_REASON_CLAIMED || !ClaimTable.isExempt(cause));
    }

    private static boolean fitsMachine(Quota quota, TaskSpec spec) {
        int machineCount = Math.min(quota.getFreeSlotsCount(), quota.getFreeMemoryMibCount());
        return machineCount == 0
                || IntStream.range(0, machineCount)
                        .anyMatch(index -> quota.getFreeSlots(index) >= spec.getAcceleratorSlots()
                                && quota.getFreeMemoryMib(index) >= spec.getMemoryMib());
    }

    static Resources getRoom(Quota quota) {
        return new Resources(quota.getAcceleratorSlots(), quota.getMemoryMib(), quota.getUplinkMbps());
    }

    static Quota.Builder createQuota(DeclineReason reason, Resources room) {
        return Quota.newBuilder()
                .setReason(reason)
                .setAcceleratorSlots(room.acceleratorSlots())
                .setMemoryMib(room.memoryMib())
                .setUplinkMbps(room.uplinkMbps());
    }
}
