package io.edgebid.core.model;

import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/** An amount of each of the three resources. */
public record Resources(long acceleratorSlots, long memoryMib, long uplinkMbps) {

    /** In the resource's own unit. In binary, 100 * 0.29 is just under 29. */
    private static final double ROUNDING_TOLERANCE = 1e-6;

    public static final Resources ZERO = new Resources(0, 0, 0);

    public static Resources of(TaskSpec spec) {
        return new Resources(spec.getAcceleratorSlots(), spec.getMemoryMib(), spec.getUplinkMbps());
    }

    /** A reservation's slots depend on the type of its devices. */
    public static Resources of(ReservationOrBuilder reservation) {
        TaskSpec spec = reservation.getSpec();
        return new Resources(getSlotCount(reservation), spec.getMemoryMib(), spec.getUplinkMbps());
    }

    public static int getSlotCount(ReservationOrBuilder reservation) {
        return reservation.hasDeviceClaim()
                ? reservation.getDeviceClaim().getSlotCount()
                : reservation.getSpec().getAcceleratorSlots();
    }

    /** Returns what the task takes at its origin beyond the uplink that forwarding it to another site takes. */
    public static Resources computeNetOfForwarding(TaskSpec spec) {
        return of(spec).getExcessOver(new Resources(0, 0, spec.getForwardingMbps()));
    }

    public Resources plus(Resources other) {
        return new Resources(
                acceleratorSlots + other.acceleratorSlots, memoryMib + other.memoryMib, uplinkMbps + other.uplinkMbps);
    }

    public Resources minus(Resources other) {
        return new Resources(
                acceleratorSlots - other.acceleratorSlots, memoryMib - other.memoryMib, uplinkMbps - other.uplinkMbps);
    }

    /** Returns this fraction of each resource, rounded down. */
    public Resources scale(double fraction) {
        return new Resources(
                scale(acceleratorSlots, fraction), scale(memoryMib, fraction), scale(uplinkMbps, fraction));
    }

    private static long scale(long amount, double fraction) {
        return (long) (amount * fraction + ROUNDING_TOLERANCE);
    }

    /** Returns by how much each resource is over {@code limit}, or 0 where it is not. */
    public Resources getExcessOver(Resources limit) {
        return new Resources(
                Math.max(0, acceleratorSlots - limit.acceleratorSlots),
                Math.max(0, memoryMib - limit.memoryMib),
                Math.max(0, uplinkMbps - limit.uplinkMbps));
    }

    /** Returns what {@code room} lacks of each resource that this amount uses. */
    public Resources getShortfall(Resources room) {
        Resources excess = getExcessOver(room);
        return new Resources(
                acceleratorSlots == 0 ? 0 : excess.acceleratorSlots,
                memoryMib == 0 ? 0 : excess.memoryMib,
                uplinkMbps == 0 ? 0 : excess.uplinkMbps);
    }

    /** Returns the part that is accounted per machine. */
    public Resources withoutUplink() {
        return new Resources(acceleratorSlots, memoryMib, 0);
    }

    public boolean isZero() {
        return equals(ZERO);
    }

    /** Returns the sum over the resources of the fraction of {@code total} that this amount takes. */
    public double sumShares(Resources total) {
        return divide(acceleratorSlots, total.acceleratorSlots)
                + divide(memoryMib, total.memoryMib)
                + divide(uplinkMbps, total.uplinkMbps);
    }

    public Resources min(Resources other) {
        return minus(getExcessOver(other));
    }

    /** Returns whether {@code room} has enough of each resource that this amount uses. */
    public boolean fitsIn(Resources room) {
        return acceleratorSlots <= Math.max(0, room.acceleratorSlots)
                && memoryMib <= Math.max(0, room.memoryMib)
                && uplinkMbps <= Math.max(0, room.uplinkMbps);
    }

    /** Returns the largest fraction of {@code total} that this amount takes in any resource. */
    public double getDominantShare(Resources total) {
        return Math.max(
                divide(acceleratorSlots, total.acceleratorSlots),
                Math.max(divide(memoryMib, total.memoryMib), divide(uplinkMbps, total.uplinkMbps)));
    }

    // C1 does not inline a record's generated equals and hashCode (journal/single-origin.md).
    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof Resources other
                && acceleratorSlots == other.acceleratorSlots
                && memoryMib == other.memoryMib
                && uplinkMbps == other.uplinkMbps;
    }

    @Override
    public int hashCode() {
        return (Long.hashCode(acceleratorSlots) * 31 + Long.hashCode(memoryMib)) * 31 + Long.hashCode(uplinkMbps);
    }

    private static double divide(long part, long total) {
        return (double) part / Math.max(1, total);
    }
}
