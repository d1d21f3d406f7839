package io.edgebid.cli.site;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.DrainStatus;
import io.edgebid.api.ExitCodes;
import io.edgebid.cli.output.TerminalText;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "drain",
        description = {
            "Moves every task off a site or one of its machines, and admits none there until undrain.",
            "It is complete when they are ready at their new locations.",
            "A task that fits nowhere else keeps running. The drain goes on after this command ends."
        },
        footer = {
            "%nExamples:",
            "  edgebid drain --dir runs/city --site site-000",
            "  edgebid drain --machine 3 --timeout-s 300 --dir runs/city --site site-000"
        })
public final class DrainCommand extends IdempotentCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    /** Tasks move a few at a time, so a drain that makes progress has no fixed duration. */
    private static final int STALL_TIMEOUT_S = 30;

    @Option(names = "--machine", paramLabel = "INDEX", description = "Drain only this machine.")
    private @Nullable Integer machine;

    @Option(
            names = "--timeout-s",
            paramLabel = "SECONDS",
            description = "If tasks remain after this long, list them and exit with 3. Default: " + STALL_TIMEOUT_S
                    + " s in all during which every remaining task is blocked, since a task last left.")
    private @Nullable Integer timeoutS;

    @Option(names = "--detach", description = "Start the drain and exit without waiting.")
    private boolean detach;

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        int waitS = timeoutS == null
                ? STALL_TIMEOUT_S
                : ApiLimits.checkRange("--timeout-s", timeoutS, 0, Integer.MAX_VALUE);
        SiteClient site = connectToSite(transport);
        DrainStatus status = site.setDraining(machine, true, idempotencyKey).join();
        long timeoutNanos = Duration.ofSeconds(detach ? 0 : waitS).toNanos();
        WaitTimer timer = new WaitTimer(status.remainingTaskCount(), /* stallsOnly= */ timeoutS == null);
        String printedProgress = "";
        while (status.draining() && status.remainingTaskCount() > 0 && timer.waitedNanos < timeoutNanos) {
            if (!formatProgress(status).equals(printedProgress)) {
                printedProgress = formatProgress(status);
                printDiagnostic(printedProgress);
            }
            long pollNanos = System.nanoTime();
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            status = site.getDrain(machine).join();
            timer.recordPoll(status, System.nanoTime() - pollNanos);
        }
        printResult(status, DrainCommand::formatStatus);
        return detach || (status.draining() && status.remainingTaskCount() == 0)
                ? ExitCodes.SUCCESS
                : ExitCodes.REFUSED;
    }

    /** Sums the time that counts toward the timeout. */
    static final class WaitTimer {
        private final boolean stallsOnly;
        private int lowestTaskCount;
        long waitedNanos;

        WaitTimer(int taskCount, boolean stallsOnly) {
            this.lowestTaskCount = taskCount;
            this.stallsOnly = stallsOnly;
        }

        /** A model may load for minutes, before its task leaves or after. The site lists a task that is overdue as blocked. */
        void recordPoll(DrainStatus status, long elapsedNanos) {
            if (stallsOnly && status.remainingTaskCount() < lowestTaskCount) {
                lowestTaskCount = status.remainingTaskCount();
                waitedNanos = 0;
            } else if (!stallsOnly || status.blockedTaskCount() >= status.remainingTaskCount()) {
                waitedNanos += elapsedNanos;
            }
        }
    }

    static String formatProgress(DrainStatus status) {
        if (!status.draining()) {
            return "not draining";
        }
        return status.remainingTaskCount() == 0
                ? "drained"
                : "draining; tasks left: %d, blocked: %d"
                                .formatted(status.remainingTaskCount(), status.blockedTaskCount())
                        + (status.loadingTaskCount() == 0
                                ? ""
                                : ", moved but not yet ready: " + status.loadingTaskCount());
    }

    private static String formatStatus(DrainStatus status) {
        StringBuilder text = new StringBuilder(formatProgress(status));
        for (DrainStatus.BlockedTask task : status.blockedTasks()) {
            text.append("\n  ")
                    .append(TerminalText.escapeControlCharacters("%s (origin %s, machine %d): %s"
                            .formatted(task.task(), task.origin(), task.machine(), task.reason())));
        }
        return text.toString();
    }
}
