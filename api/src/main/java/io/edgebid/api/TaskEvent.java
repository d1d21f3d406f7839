package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed fact about a task at its origin or about a machine of the site, or a gap or heartbeat of the event stream.
 *
 * @param cursor opaque; the {@code after} parameter that resumes behind this event, on any node of the site
 * @param time RFC 3339, by the wall clock of the leader; for display only
 * @param waitMs since the request was first sent; on a refusal, and on the start that completes a move
 * @param reason why a move was refused, or for a gap, {@code expired}, {@code unknown_cursor}, or the client's {@code late_start}
 * @param detail why an execution failed or is not ready, a checkpoint or a winner was dropped, or a machine is quarantined
 * @param failureCount the task's consecutive failed executions, including this one
 * @param slots those that a quarantine concerns; null for the whole machine
 * @param delay {@code preparing} on a placement whose task has not stopped at its source
 * @param forced on a cutover: whether its deadline came before the winner was prepared
 */
public record TaskEvent(
        EventType type,
        String cursor,
        String time,
        @Nullable String task,
        @Nullable String site,
        @Nullable Integer machine,
        @Nullable Long fencingToken,
        @Nullable String endpoint,
        @Nullable Double waitMs,
        @Nullable String reason,
        @Nullable Move move,
        @Nullable String detail,
        @Nullable Integer failureCount,
        @Nullable List<Integer> slots,
        @Nullable String delay,
        @Nullable Boolean forced) {
    /** The cursor that precedes the oldest retained event. */
    public static final String FIRST_CURSOR = "0";

    /**
     * How a placement or a refusal came about.
     *
     * @param cause a lower-case code such as {@code offload}
     * @param fromSite null if the task ran nowhere
     * @param decisionMs from the request to the decision
     * @param rttMs to the chosen site; null when refused
     * @param candidates why the nearest sites could not take the task; empty when placed
     * @param automatic true if no request waited for the decision, as for the retry of a pending move; otherwise null
     */
    public record Move(
            String cause,
            @Nullable String fromSite,
            int priority,
            double latencyLimitMs,
            @Nullable Double rttMs,
            double decisionMs,
            int roundCount,
            List<Offer> offers,
            List<PlacementAnswer.Candidate> candidates,
            @Nullable Boolean automatic) {}

    /**
     * One announcement to one site, and its reply. Times count from the request.
     *
     * @param reason why the site declined, or why its bid was not usable
     */
    public record Offer(
            int round,
            String site,
            OfferResult result,
            @Nullable Double price,
            @Nullable String reason,
            double rttMs,
            double askedMs,
            @Nullable Double repliedMs) {}

    /** How an {@link Offer} ended. */
    public enum OfferResult {
        WON,
        /** The site bid, and another site or none was chosen. */
        LOST,
        DECLINED,
        /** The negotiation ended before a reply arrived. */
        NO_REPLY,
        /** A result of a later release. */
        @JsonEnumDefaultValue
        UNRECOGNIZED
    }

    /** Of a heartbeat: the stream lacks the events of failover tasks, since its site does not act for them now. */
    public static final String INCOMPLETE_REASON = "incomplete";

    /** Of a gap: another leader or site has begun to act for the failover tasks. */
    public static final String TAKEOVER_REASON = "takeover";

    /** Creates a gap or a heartbeat. */
    public static TaskEvent createMarker(EventType type, String cursor, String time, @Nullable String reason) {
        return new TaskEvent(
                type, cursor, time, null, null, null, null, null, null, reason, null, null, null, null, null, null);
    }
}
