package io.edgebid.lab.emulation;

import static io.edgebid.api.ApiLimits.checkDecimalRange;
import static java.util.Objects.requireNonNullElse;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The disk of one machine.
 *
 * @param syncP50Ms the median of the log-normal time of a sync; null adds no time
 * @param syncP99Ms null for a constant time
 * @param writeMibS the rate that all files share; null for no limit
 */
public record DiskSpec(
        @Nullable Double syncP50Ms,
        @Nullable Double syncP99Ms,
        @Nullable Double writeMibS) {
    public static final DiskSpec UNLIMITED = new DiskSpec(null, null, null);
    public static final int MAX_SYNC_MS = 60_000;

    /** The 99th percentile of the standard normal distribution. */
    private static final double NORMAL_P99 = 2.3263;

    public DiskSpec {
        checkDecimalRange("sync_p50_ms", syncP50Ms, 0.001, MAX_SYNC_MS);
        if (syncP50Ms == null && syncP99Ms != null) {
            throw new IllegalArgumentException("sync_p99_ms needs sync_p50_ms");
        }
        checkDecimalRange("sync_p99_ms", syncP99Ms, requireNonNullElse(syncP50Ms, 0.0), MAX_SYNC_MS);
        checkDecimalRange("write_mib_s", writeMibS, 0.01, 1_000_000);
    }

    long drawSyncNanos(RandomGenerator random) {
        if (syncP50Ms == null) {
            return 0;
        }
        double sigma = StrictMath.log(requireNonNullElse(syncP99Ms, syncP50Ms) / syncP50Ms) / NORMAL_P99;
        return Math.round(1e6 * Math.min(MAX_SYNC_MS, syncP50Ms * StrictMath.exp(sigma * random.nextGaussian())));
    }

    long computeWriteNanos(long byteCount) {
        return writeMibS == null ? 0 : Math.round(byteCount * 1e9 / (writeMibS * (1 << 20)));
    }
}
