package io.edgebid.core.move;

import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What only the current leader knows about a task. Losing it costs time and nothing else: a new leader starts from {@link #NONE}.
 *
 * @param search lasts until the move is refused, or has left {@link Task.Stage#QUICK_STOP}
 * @param minCutoverNanos by the bid of the winner that is preparing, the earliest cutover that is likely not to be forced;
 *     {@link Long#MAX_VALUE} if this leader has not seen that bid
 * @param report the latest of the current epoch
 * @param sent the commands that still await their effect
 */
public record Progress(
        @Nullable Search search,
        @Nullable SearchStep step,
        @Nullable RequestAge requestAge,
        @Nullable Precopy precopy,
        long minCutoverNanos,
        @Nullable Report report,
        Retries retries,
        List<Sent> sent) {
    public static final Progress NONE =
            new Progress(null, null, null, null, Long.MAX_VALUE, null, Retries.NONE, List.of());

    /** Takes a running time of the current epoch that has come without a status. */
    public Progress withRunningTime(long runningTimeMs, long nowNanos) {
        Input.Active status = new Input.Active(Input.Service.POSSIBLE, runningTimeMs, 0, false);
        Report merged = Report.merge(report, status, /* stale= */ true, nowNanos);
        return new Progress(search, step, requestAge, precopy, minCutoverNanos, merged, retries, sent);
    }

    public record Sent(Command command, long timeNanos) {}

    /** How far the search is; null while its negotiation is open. */
    public sealed interface SearchStep {}

    /** The negotiation opens at {@code startNanos}, unless the request has taken over a preparation by then. */
    public record Queued(long startNanos) implements SearchStep {}

    /** {@code unlessReady} means that the preparation is skipped only because no report shows the task as ready. */
    public record Stopping(Allocation winner, long awardNanos, Readiness readiness, boolean unlessReady)
            implements SearchStep {}

    /** {@code receivedNanos} is {@link Timing#NEVER} if an earlier leader received the request. */
    public record RequestAge(long firstSentNanos, long receivedNanos) {}

    /** {@code outageNanos} is from when a preparation spares the source nothing, or {@link Long#MAX_VALUE}. */
    public record Report(Input.Service service, long outageNanos, long runningTimeMs, long receivedNanos) {
        /** A source that starts on another machine of its site may be ready at once, which only the next renewal reports. */
        private static final long SOURCE_START_TIMEOUT =
                Timing.SITE_LEASE_RENEWAL_INTERVAL + Timing.LEADER_CHANGE_TIMEOUT;

        static Report merge(@Nullable Report earlier, Input.Active status, boolean stale, long nowNanos) {
            Report known = earlier == null ? new Report(Input.Service.POSSIBLE, Long.MAX_VALUE, 0, nowNanos) : earlier;
            if (stale) {
                return status.runningTimeMs() > known.runningTimeMs
                        ? new Report(known.service, known.outageNanos, status.runningTimeMs(), nowNanos)
                        : known;
            }
            long outageNanos = switch (status.service()) {
                case POSSIBLE, INTERRUPTED -> Long.MAX_VALUE;
                case STARTING -> Math.min(known.outageNanos, nowNanos + SOURCE_START_TIMEOUT);
                case DOWN -> Math.min(known.outageNanos, nowNanos);
            };
            return new Report(status.service(), outageNanos, status.runningTimeMs(), nowNanos);
        }
    }
}
