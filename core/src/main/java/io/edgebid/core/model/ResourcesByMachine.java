package io.edgebid.core.model;

import java.util.HashMap;
import java.util.Map;

/** Amounts on some machines of a site. Only {@code total} has the uplink, which belongs to no machine. */
public record ResourcesByMachine(Resources total, Map<Integer, Resources> amounts) {
    public static final ResourcesByMachine EMPTY = new ResourcesByMachine(Resources.ZERO, Map.of());

    public Resources getOnMachine(int machine) {
        return amounts.isEmpty() ? Resources.ZERO : amounts.getOrDefault(machine, Resources.ZERO);
    }

    public ResourcesByMachine plus(int machine, Resources amount) {
        Map<Integer, Resources> sums = new HashMap<>(amounts);
        sums.merge(machine, amount.withoutUplink(), Resources::plus);
        return new ResourcesByMachine(total.plus(amount), sums);
    }

    public boolean isEmpty() {
        return amounts.isEmpty();
    }
}
