package io.edgebid.cli.site;

import io.edgebid.api.ApiLimits;
import java.time.Duration;
import picocli.CommandLine.Option;

/** How cautiously {@code apply} updates existing tasks. */
final class RolloutOptions {
    private static final int MAX_TIME_S = 86_400;

    @Option(
            names = "--max-batch-percent",
            paramLabel = "N",
            description = "The largest batch, as a share of the updates. Default: ${DEFAULT-VALUE}.")
    int maxBatchPercent = 25;

    @Option(
            names = "--min-ready-s",
            paramLabel = "N",
            description = "How long each task of a batch must stay ready. Default: ${DEFAULT-VALUE}.")
    int minReadyS = 10;

    @Option(
            names = "--ready-timeout-s",
            paramLabel = "N",
            description = "The time in which an updated task must become ready. Default: ${DEFAULT-VALUE}.")
    int readyTimeoutS = 600;

    @Option(
            names = "--max-failed-percent",
            paramLabel = "N",
            description = "Stop and revert once more of the tasks updated so far have failed."
                    + " Default: ${DEFAULT-VALUE}.")
    int maxFailedPercent = 1;

    @Option(names = "--all-at-once", description = "Update all tasks together, without waiting or reverting.")
    boolean allAtOnce;

    void checkRanges() {
        ApiLimits.checkRange("--max-batch-percent", maxBatchPercent, 1, 100);
        ApiLimits.checkRange("--min-ready-s", minReadyS, 0, MAX_TIME_S);
        ApiLimits.checkRange("--ready-timeout-s", readyTimeoutS, 1, MAX_TIME_S);
        ApiLimits.checkRange("--max-failed-percent", maxFailedPercent, 0, 100);
    }

    Duration getMinReadyTime() {
        return Duration.ofSeconds(minReadyS);
    }

    Duration getReadyTimeout() {
        return Duration.ofSeconds(readyTimeoutS);
    }
}
