package io.edgebid.cli.lab;

import io.edgebid.lab.replay.ReplayTiming;
import picocli.CommandLine.Option;

/** The options that set the waits before and after a scenario's timed events. */
final class TimingOptions {
    @Option(
            names = "--preload-s",
            paramLabel = "N",
            description = "Spreads the preload over this many seconds, so that its states are not all copied at once"
                    + " (default: 0).")
    double preloadS;

    @Option(
            names = "--idle-s",
            paramLabel = "N",
            description = "Seconds between the preload and the clock's start, in which models load (default: 0).")
    double idleS;

    @Option(
            names = "--ready-timeout-s",
            paramLabel = "N",
            description = "The longest wait at the end for tasks that still load or prepare (default: "
                    + ReplayTiming.DEFAULT_READY_TIMEOUT_S + ").")
    double readyTimeoutS = ReplayTiming.DEFAULT_READY_TIMEOUT_S;

    ReplayTiming toTiming() {
        return new ReplayTiming(preloadS, idleS, readyTimeoutS);
    }
}
