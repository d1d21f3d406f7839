package io.edgebid.lab.replay;

import io.edgebid.api.ApiLimits;

/**
 * The waits around a scenario's timed events, in seconds.
 *
 * @param preloadS over which the preload is spread; with 0, it goes as fast as it is answered
 * @param idleS from the end of the preload to the start of the scenario's clock
 * @param readyTimeoutS how much longer than its settling time the run may last, while tasks still load or prepare
 */
public record ReplayTiming(double preloadS, double idleS, double readyTimeoutS) {
    /** Ends the run after its settling time, whether or not the tasks are ready. */
    public static final ReplayTiming NO_WAITS = new ReplayTiming(0, 0);

    /** Exceeds the longest load and prefill of a simulated task, which take 528 s. */
    public static final int DEFAULT_READY_TIMEOUT_S = 600;

    private static final int MAX_WAIT_S = 3_600;

    public ReplayTiming {
        ApiLimits.checkDecimalRange("--preload-s", preloadS, 0, MAX_WAIT_S);
        ApiLimits.checkDecimalRange("--idle-s", idleS, 0, MAX_WAIT_S);
        ApiLimits.checkDecimalRange("--ready-timeout-s", readyTimeoutS, 0, MAX_WAIT_S);
    }

    public ReplayTiming(double idleS, double readyTimeoutS) {
        this(/* preloadS= */ 0, idleS, readyTimeoutS);
    }

    long getPreloadUs() {
        return Math.round(preloadS * 1e6);
    }

    long getIdleUs() {
        return Math.round(idleS * 1e6);
    }

    long getReadyTimeoutUs() {
        return Math.round(readyTimeoutS * 1e6);
    }
}
