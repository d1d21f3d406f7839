package io.edgebid.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a submission or an offload. The components from {@code started} to {@code etag} are present when
 * placed; {@code reason} and {@code candidates} when refused; {@code detail} when unknown.
 *
 * @param delay {@link #DELAY_PREPARING} or {@link #DELAY_FAULT}; null if the task has started
 * @param cutoverInS the task works at its source for at most this long after the first answer to the request; null if it
 *     is stopping or has stopped
 * @param fencingToken null if the task has not started yet
 * @param endpoint where the task will accept its stream once ready; only for a started process
 * @param etag that of the task after this request, as in {@link TaskStatus}
 * @param reason a lower-case code such as {@code no_capacity}
 * @param model present if {@code reason} is {@code unknown_model}
 */
public record PlacementAnswer(
        String id,
        Outcome outcome,
        @Nullable Boolean started,
        @Nullable String delay,
        @Nullable Double cutoverInS,
        @Nullable String site,
        @Nullable Integer machine,
        @Nullable Long fencingToken,
        @Nullable String endpoint,
        @Nullable Double rttMs,
        @Nullable String etag,
        int roundCount,
        @Nullable String reason,
        @Nullable String model,
        @Nullable List<Candidate> candidates,
        @Nullable String detail) {
    /** The origin completes the move when the fault ends, at {@code site} or at another. */
    public static final String DELAY_FAULT = "fault";

    /** {@code site} has committed the capacity. The task still runs or stops at its source, or its checkpoint is in transit. */
    public static final String DELAY_PREPARING = "preparing";

    /** Ends the {@code detail} of an unknown outcome if the Java client had no connection on which to send the request. */
    public static final String UNSENT_DETAIL_SUFFIX = "; the request was never sent";

    /**
     * Why one site could not take the task.
     *
     * @param resource that of the first shortage, with its two amounts
     * @param shortages null if the site's last report shows none
     */
    public record Candidate(
            String site,
            String reason,
            @Nullable Double rttMs,
            @Nullable String resource,
            @Nullable Long required,
            @Nullable Long available,
            @Nullable List<Shortage> shortages) {
        public static Candidate of(String site, String reason, @Nullable Double rttMs, List<Shortage> shortages) {
            if (shortages.isEmpty()) {
                return new Candidate(site, reason, rttMs, null, null, null, null);
            }
            Shortage first = shortages.getFirst();
            return new Candidate(site, reason, rttMs, first.resource(), first.required(), first.available(), shortages);
        }
    }

    /** Creates the answer for a task that has started. */
    public static PlacementAnswer createStarted(
            String id,
            String site,
            int machine,
            long fencingToken,
            @Nullable String endpoint,
            double rttMs,
            int roundCount,
            @Nullable String etag) {
        return new PlacementAnswer(
                id,
                Outcome.PLACED,
                true,
                null,
                null,
                site,
                machine,
                fencingToken,
                endpoint,
                rttMs,
                etag,
                roundCount,
                null,
                null,
                null,
                null);
    }

    /** Creates the answer for a task that has not started yet. */
    public static PlacementAnswer createDelayed(
            String id,
            String delay,
            @Nullable Double cutoverInS,
            String site,
            int machine,
            double rttMs,
            int roundCount,
            @Nullable String etag) {
        return new PlacementAnswer(
                id,
                Outcome.PLACED,
                false,
                delay,
                cutoverInS,
                site,
                machine,
                null,
                null,
                rttMs,
                etag,
                roundCount,
                null,
                null,
                null,
                null);
    }

    public static PlacementAnswer createRefused(
            String id, int roundCount, String reason, @Nullable String model, List<Candidate> candidates) {
        return new PlacementAnswer(
                id,
                Outcome.REFUSED,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                roundCount,
                reason,
                model,
                candidates,
                null);
    }

    /** The Java client's own refusal. */
    public static PlacementAnswer createUnsentRefusal(String id, String reason) {
        String detail = "the site is short of processor time" + UNSENT_DETAIL_SUFFIX;
        return new PlacementAnswer(
                id,
                Outcome.REFUSED,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                0,
                reason,
                null,
                List.of(),
                detail);
    }

    public static PlacementAnswer createUnknown(String id, String detail) {
        return new PlacementAnswer(
                id, Outcome.UNKNOWN, null, null, null, null, null, null, null, null, null, 0, null, null, null, detail);
    }
}
