package io.edgebid.lab.usage;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** How much each {@link Counter} grew during an interval, at one node or summed over several. */
public final class Usage {
    public static final Usage ZERO = of(_ -> 0);

    private final Map<Counter, Double> amounts = new EnumMap<>(Counter.class);

    private Usage() {}

    static Usage of(ToDoubleFunction<Counter> getAmount) {
        Usage usage = new Usage();
        for (Counter counter : Counter.values()) {
            usage.amounts.put(counter, getAmount.applyAsDouble(counter));
        }
        return usage;
    }

    public double get(Counter counter) {
        return requireNonNull(amounts.get(counter));
    }

    public Usage plus(Usage other) {
        return of(counter -> get(counter) + other.get(counter));
    }

    /** Returns 0 if {@code divisor} did not grow. */
    public double getRatio(Counter dividend, Counter divisor) {
        return get(divisor) == 0 ? 0 : get(dividend) / get(divisor);
    }

    /** Returns the fraction of the sampled time that {@code nanosCounter} accounts for. */
    public double getTimeShare(Counter nanosCounter) {
        return getRatio(nanosCounter, Counter.TIME_US) / 1e3;
    }

    public double getMeanSyncMs() {
        return getRatio(Counter.SYNC_NS, Counter.SYNC_COUNT) / 1e6;
    }
}
