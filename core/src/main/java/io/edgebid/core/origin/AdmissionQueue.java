package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.ConcurrencyLimiter.Decision;
import io.edgebid.core.proto.Answer;
import java.util.HashSet;
import java.util.Set;

/** Decides when a requested move may start its negotiation. */
public final class AdmissionQueue {
    private static final long RETRY_INTERVAL = Timing.fromMillis(20);

    private final LeaderContext context;
    private final ConcurrencyLimiter limiter;
    private final Set<String> queuedKeys = new HashSet<>();

    AdmissionQueue(LeaderContext context) {
        this.context = context;
        this.limiter = new ConcurrencyLimiter(context.getTimers().getDelay()::isSaturated);
    }

    /**
     * Runs exactly one of the callbacks, now or later, unless the request is answered first. An admitted request counts
     * as open until {@link RequestTable#answer}.
     */
    void enqueue(String idempotencyKey, int priority, long firstSentNanos, Runnable onAdmitted, Runnable onRefused) {
        limiter.recordArrival(context.getNowNanos());
        queuedKeys.add(idempotencyKey);
        decideAdmission(idempotencyKey, firstSentNanos, onAdmitted, onRefused);
    }

    /** Ignores a request that was never enqueued. */
    void recordAnswer(String idempotencyKey, Answer answer) {
        queuedKeys.remove(idempotencyKey);
        limiter.recordAnswer(idempotencyKey, answer, context.getNowNanos());
    }

    /** Returns whether this origin is refusing requests for lack of time. */
    public boolean isOverloaded() {
        return limiter.isOverloaded(context.getNowNanos());
    }

    private void decideAdmission(String key, long firstSentNanos, Runnable onAdmitted, Runnable onRefused) {
        if (!queuedKeys.contains(key)) {
            return;
        }
        Decision decision = limiter.decideAdmission(key, firstSentNanos, context.getNowNanos());
        if (decision == Decision.DEFER) {
            context.schedule(RETRY_INTERVAL, () -> decideAdmission(key, firstSentNanos, onAdmitted, onRefused));
        } else {
            queuedKeys.remove(key);
            (decision == Decision.ADMIT ? onAdmitted : onRefused).run();
        }
    }
}
