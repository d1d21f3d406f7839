package io.edgebid.core.origin;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Outcome;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * An origin's admission control: an adaptive limit on open placement requests (journal/admission-control.md).
 *
 * <p>The limit is the number of requests placed within the last {@link #TARGET_DELAY}. By Little's law that holds the
 * mean queueing delay at the target, above a minimum limit. One slow host barely changes the rate of placements, so
 * it causes no refusals. The limit is enforced only once it has been exceeded for longer than a burst takes to arrive.
 */
final class ConcurrencyLimiter {
    /** The mean wait beyond two round trips. The slowest requests take about three times as long. */
    private static final long TARGET_DELAY = Timing.fromMillis(300);

    /** Requests sent this soon after the first excess are admitted, however late they are read. Others are deferred. */
    private static final long BURST_ALLOWANCE = Timing.fromMillis(300);
    /** Requests that arrive over the limit for longer than this are an overload. */
    private static final long MAX_BURST_DURATION = Timing.fromMillis(500);
    /** The most that one gap adds to a burst's duration, since a stalled client or leader stretches a short burst. */
    private static final long MAX_ARRIVAL_GAP = Timing.fromMillis(50);
    /** An older request would hardly be decided in time. */
    private static final long MAX_DEFERRAL_AGE = Timing.fromMillis(800);
    /** An overload lasts this long after its last refusal, so that a stall or a batch of answers does not end it. */
    private static final long OVERLOAD_RETENTION = Timing.fromMillis(1500);

    /** With processor time to spare, a few dozen open requests are waiting for silent sites, and cost nothing. */
    private static final int MIN_LIMIT = 64;

    private static final int SATURATED_MIN_LIMIT = 12;

    /** The limit falls no faster than this time constant allows, or one stall would reset it to the minimum. */
    private static final long DECAY_TIME = Timing.fromMillis(1000);

    /** The queue has drained when the limit is this many times the number of open requests. */
    private static final int DRAINED_RATIO = 4;

    enum Decision {
        ADMIT,
        /** The caller asks again later. */
        DEFER,
        REFUSE
    }

    private final BooleanSupplier isSaturated;
    private final Map<String, Long> admissionNanosByKey = new HashMap<>();

    /** Each answer raises the limit by one until its time in this queue. */
    private final Queue<Long> creditExpiryNanos = new PriorityQueue<>();

    private double limit;
    private long limitNanos = Timing.NEVER;
    private long firstExcessNanos = Timing.NEVER;
    private long lastExcessNanos = Timing.NEVER;
    private long burstDurationNanos;
    private long refusalNanos = Timing.NEVER;

    /** {@code isSaturated} tells whether this node is short of processor time. */
    ConcurrencyLimiter(BooleanSupplier isSaturated) {
        this.isSaturated = isSaturated;
    }

    boolean isOverloaded(long nowNanos) {
        return nowNanos - refusalNanos < OVERLOAD_RETENTION;
    }

    /** Must precede the first {@link #decideAdmission} of each request. */
    void recordArrival(long nowNanos) {
        if (admissionNanosByKey.size() >= getLimit(nowNanos)) {
            long gapNanos = nowNanos - lastExcessNanos;
            if (gapNanos > MAX_BURST_DURATION) {
                firstExcessNanos = nowNanos;
                burstDurationNanos = 0;
            } else {
                burstDurationNanos += Math.min(gapNanos, MAX_ARRIVAL_GAP);
            }
            lastExcessNanos = nowNanos;
        }
    }

    /** An admitted request counts as open until {@link #recordAnswer}. */
    Decision decideAdmission(String idempotencyKey, long firstSentNanos, long nowNanos) {
        if (admissionNanosByKey.size() >= getLimit(nowNanos)) {
            boolean pastAllowance = firstSentNanos - firstExcessNanos > BURST_ALLOWANCE;
            if (isOverloaded(nowNanos)
                    || burstDurationNanos > MAX_BURST_DURATION
                    || (pastAllowance && nowNanos - firstSentNanos > MAX_DEFERRAL_AGE)) {
                refusalNanos = nowNanos;
                return Decision.REFUSE;
            }
            if (pastAllowance) {
                return Decision.DEFER;
            }
        }
        admissionNanosByKey.put(idempotencyKey, nowNanos);
        return Decision.ADMIT;
    }

    /** Ignores a request that was not admitted. */
    void recordAnswer(String idempotencyKey, Answer answer, long nowNanos) {
        Long admissionNanos = admissionNanosByKey.remove(idempotencyKey);
        if (admissionNanos == null) {
            return;
        }
        // A refusal repays only the time for which it was open, or quick ones would hide slow placements.
        long creditNanos = answer.getOutcome() == Outcome.OUTCOME_PLACED
                ? TARGET_DELAY + 2 * Timing.fromMillis(answer.getRttMs())
                : Math.min(TARGET_DELAY, nowNanos - admissionNanos);
        creditExpiryNanos.add(nowNanos + creditNanos);
        if (admissionNanosByKey.size() * DRAINED_RATIO < getLimit(nowNanos)) {
            lastExcessNanos = Timing.NEVER;
        }
    }

    private int getLimit(long nowNanos) {
        while (!creditExpiryNanos.isEmpty() && creditExpiryNanos.element() <= nowNanos) {
            creditExpiryNanos.remove();
        }
        limit = Math.max(
                creditExpiryNanos.size(), limit * StrictMath.exp((double) (limitNanos - nowNanos) / DECAY_TIME));
        limitNanos = nowNanos;
        return Math.max(isSaturated.getAsBoolean() ? SATURATED_MIN_LIMIT : MIN_LIMIT, (int) limit);
    }
}
