package io.edgebid.core.negotiation;

import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.Quota;
import java.util.List;

/**
 * Keeps admissions within the site's declared total. That is tighter than the machines' own room only while a lowered
 * machine has more than it declares. A move between machines adds only weights to the site, which {@code RestartPlanner} tests.
 */
final class DeclaredTotal {
    private DeclaredTotal() {}

    static void addQuotas(Capacity capacity, List<Quota> quotas) {
        long maxSlots = 0;
        long maxMemoryMib = 0;
        for (int machine = 0; machine < capacity.getMachineCount(); machine++) {
            Resources free = capacity.getFreeOnMachine(machine);
            maxSlots = Math.max(maxSlots, free.acceleratorSlots());
            maxMemoryMib = Math.max(maxMemoryMib, free.memoryMib());
        }
        Resources free = capacity.getFree();
        if (free.acceleratorSlots() < maxSlots) {
            quotas.add(Quotas.createQuota(
                            DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS,
                            new Resources(free.acceleratorSlots(), maxMemoryMib, free.uplinkMbps()))
                    .build());
        }
        if (free.memoryMib() < maxMemoryMib) {
            quotas.add(Quotas.createQuota(
                            DeclineReason.DECLINE_REASON_MEMORY,
                            new Resources(maxSlots, free.memoryMib(), free.uplinkMbps()))
                    .build());
        }
    }
}
