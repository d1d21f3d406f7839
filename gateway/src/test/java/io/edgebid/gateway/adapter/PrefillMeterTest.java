package io.edgebid.gateway.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrefillMeterTest {
    private long nowMs;
    private final PrefillMeter meter = new PrefillMeter(() -> nowMs * 1_000_000);

    @Test
    void concurrentPrefillsGiveTheRateOfAnIdleServer() {
        PrefillMeter.Prefill first = meter.startPrefill(10_000);
        PrefillMeter.Prefill second = meter.startPrefill(10_000);
        nowMs += 2000;
        first.endPrefill(true);
        first.endPrefill(false);
        second.endPrefill(true);

        assertThat(meter.estimatePrefillMs(10_000)).isEqualTo(1000);
    }

    @Test
    void shortAndCancelledPrefillsAreNoSamples() {
        runPrefill(20, 500, true);
        runPrefill(10_000, 500, false);

        assertThat(meter.estimatePrefillMs(10_000)).isZero();
    }

    @Test
    void oneCacheHitAndOneQueuedRequestChangeNothing() {
        runPrefill(10_000, 1000, true);
        runPrefill(10_000, 5, true);
        runPrefill(10_000, 29_000, true);

        assertThat(meter.estimatePrefillMs(20_000)).isEqualTo(2000);
    }

    private void runPrefill(long newBytes, long durationMs, boolean completed) {
        PrefillMeter.Prefill prefill = meter.startPrefill(newBytes);
        nowMs += durationMs;
        prefill.endPrefill(completed);
    }
}
