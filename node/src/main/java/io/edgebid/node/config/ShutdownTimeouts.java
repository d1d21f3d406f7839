package io.edgebid.node.config;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;

/**
 * How a node divides the time from SIGTERM to its exit.
 *
 * @param evacuation for moving its tasks while they run
 * @param total also covers the stop of the remaining tasks, and the handover
 */
public record ShutdownTimeouts(Duration evacuation, Duration total) {
    /** Lets a model load for 110 s under the default stop_timeout_ms. */
    public static final int DEFAULT_SECONDS = 150;
    /** No shutdown takes longer: it is also the longest stop_timeout_ms plus the handover. */
    public static final int MAX_SECONDS = 330;

    /** For the change of leader, and for copying the last checkpoints. */
    private static final Duration HANDOVER = Duration.ofSeconds(30);

    /** The stop and the handover come first, so a short shutdown_timeout_s leaves no time for moves. */
    public static ShutdownTimeouts of(NodeConfig config) {
        ProcessExecutorConfig processes = config.processExecutor();
        return of(
                requireNonNullElse(config.shutdownTimeoutS(), DEFAULT_SECONDS),
                processes == null ? 0 : processes.getStopTimeoutMs());
    }

    public static ShutdownTimeouts of(int shutdownTimeoutSeconds, long stopTimeoutMs) {
        Duration reserved = HANDOVER.plusMillis(stopTimeoutMs);
        Duration remainder = Duration.ofSeconds(shutdownTimeoutSeconds).minus(reserved);
        Duration evacuation = remainder.isNegative() ? Duration.ZERO : remainder;
        return new ShutdownTimeouts(evacuation, evacuation.plus(reserved));
    }
}
