package io.edgebid.lab.record;

import org.jspecify.annotations.Nullable;

/**
 * The content of {@code run.json}.
 *
 * @param clockErrorUs the bound on the difference between any two hosts' clocks; 0 on one host
 * @param endUs when the run ended, before any node was stopped; null for 10 s after the last event
 */
public record RunMetadata(
        int processCount, long clockErrorUs, @Nullable Long endUs) {
    public RunMetadata {
        if (processCount < 0 || clockErrorUs < 0) {
            throw new IllegalArgumentException("process_count and clock_error_us must not be negative, got "
                    + processCount + " and " + clockErrorUs);
        }
    }
}
