package io.edgebid.core.negotiation;

import io.edgebid.core.model.DeviceRooms;
import io.edgebid.core.model.Resources;
import io.edgebid.core.peer.LoadReports;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.Quota;
import io.edgebid.core.proto.Shortage;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/** Finds the resources, and the amounts, behind a site's reason not to take a task. */
final class Shortages {
    private Shortages() {}

    /** Returns the candidate, with every shortage in {@code report} that accounts for {@code reason}. */
    static CandidateView.Builder describeCandidate(
            String site, DeclineReason reason, TaskSpec spec, LoadReport report) {
        CandidateView.Builder candidate =
                CandidateView.newBuilder().setSite(site).setReason(reason);
        if (reason == DeclineReason.DECLINE_REASON_DEVICE_MEMORY) {
            addShortage(candidate, reason, spec.getDeviceMemoryMib(), DeviceRooms.findMaxMemoryMib(report, spec));
        }
        Resources demand = Resources.of(spec);
        Resources room = findRoom(reason, demand, report);
        if (room == null || demand.fitsIn(room)) {
            return candidate;
        }
        // In the order in which admission tests them.
        addShortage(candidate, DeclineReason.DECLINE_REASON_UPLINK, demand.uplinkMbps(), room.uplinkMbps());
        addShortage(
                candidate,
                DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS,
                demand.acceleratorSlots(),
                room.acceleratorSlots());
        addShortage(candidate, DeclineReason.DECLINE_REASON_MEMORY, demand.memoryMib(), room.memoryMib());
        return candidate;
    }

    private static @Nullable Resources findRoom(DeclineReason reason, Resources demand, LoadReport report) {
        for (Quota quota : report.getQuotasList()) {
            if (quota.getReason() == reason && reason != DeclineReason.DECLINE_REASON_DRAINING) {
                return Quotas.getRoom(quota);
            }
        }
        return switch (reason) {
            case DECLINE_REASON_ACCELERATOR_SLOTS, DECLINE_REASON_MEMORY, DECLINE_REASON_UPLINK, DECLINE_REASON_HELD ->
                findMachineRoom(demand, report);
            default -> null;
        };
    }

    /** Returns the most slots on one machine, and the most memory on a machine that has the slots, or on any if none has. */
    private static Resources findMachineRoom(Resources demand, LoadReport report) {
        int slots = 0;
        int memoryMib = 0;
        int maxMemoryMib = 0;
        for (int index = 0; index < Math.min(report.getFreeSlotsCount(), report.getFreeMemoryMibCount()); index++) {
            slots = Math.max(slots, LoadReports.getMaxTaskSlots(report, index));
            maxMemoryMib = Math.max(maxMemoryMib, report.getFreeMemoryMib(index));
            if (LoadReports.getMaxTaskSlots(report, index) >= demand.acceleratorSlots()) {
                memoryMib = Math.max(memoryMib, report.getFreeMemoryMib(index));
            }
        }
        return new Resources(
                slots, slots < demand.acceleratorSlots() ? maxMemoryMib : memoryMib, report.getFreeUplinkMbps());
    }

    /** {@code room} is negative above a quota, which is no shortage of a resource that the task does not use. */
    private static void addShortage(CandidateView.Builder candidate, DeclineReason resource, long required, long room) {
        long available = Math.max(0, room);
        if (required <= available) {
            return;
        }
        Shortage.Builder shortage = Shortage.newBuilder()
                .setResource(resource)
                .setRequired(required)
                .setAvailable(available);
        if (candidate.hasShortage()) {
            candidate.addFurtherShortages(shortage);
        } else {
            candidate.setShortage(shortage);
        }
    }
}
