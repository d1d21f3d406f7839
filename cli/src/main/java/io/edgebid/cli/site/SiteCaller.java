package io.edgebid.cli.site;

import io.edgebid.api.ApiException;
import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.ProblemType;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends the requests of {@code apply} to one site, and retries each until its result is final. Thread-safe. */
final class SiteCaller {
    /** The delays add up to 15.5 s, which outlasts a failover and the preparation of an offload. */
    private static final int MAX_ATTEMPT_COUNT = 6;

    private static final Duration FIRST_DELAY = Duration.ofMillis(500);

    /** Enough to notice that a silent site is back. */
    private static final int MAX_OPEN_COUNT_WHILE_SILENT = 8;

    private final Semaphore permits;
    private final Semaphore silentPermits = new Semaphore(MAX_OPEN_COUNT_WHILE_SILENT, /* fair= */ true);
    private final CompletableFuture<Void> firstSilence = new CompletableFuture<>();
    private final Duration silenceTimeout;
    /** Of the first unanswered request since the last answered one. */
    private @Nullable Long silenceStartNanos;

    /**
     * Creates the caller of one site.
     *
     * @param permits shared by all sites, so that no request spends its 2 s waiting in this process
     * @param silenceTimeout after this long without an answer, requests fail unsent
     */
    SiteCaller(Semaphore permits, Duration silenceTimeout) {
        this.permits = permits;
        this.silenceTimeout = silenceTimeout;
    }

    /** Blocks. {@code request} takes an idempotency key, which changes only once the site has answered it. */
    <T> T callSite(Function<String, CompletableFuture<T>> request, Predicate<T> isFinal) {
        String key = UUID.randomUUID().toString();
        for (int attemptCount = 1; ; attemptCount++) {
            Semaphore acquired = acquirePermit();
            if (isSilentFor(silenceTimeout)) {
                acquired.release();
                throw new CompletionException(new ApiException(ProblemType.UNAVAILABLE.createProblem(
                        "the site has not answered for " + silenceTimeout.toSeconds() + " s")));
            }
            try {
                T result = request.apply(key).join();
                boolean answered = !(result instanceof PlacementAnswer answer && answer.outcome() == Outcome.UNKNOWN);
                recordAttempt(answered);
                if (isFinal.test(result) || attemptCount == MAX_ATTEMPT_COUNT) {
                    return result;
                }
                key = answered ? UUID.randomUUID().toString() : key;
            } catch (CompletionException e) {
                boolean answered = !(e.getCause() instanceof ApiException failure && failure.isOutcomeUnknown());
                recordAttempt(answered);
                if (answered || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            } finally {
                acquired.release();
            }
            LockSupport.parkNanos(FIRST_DELAY.toNanos() << (attemptCount - 1));
        }
    }

    /** Completes when a request first goes unanswered. */
    CompletableFuture<Void> getFirstSilence() {
        return firstSilence;
    }

    /** Each request to a silent site takes 2 s, so those leave the shared permits to the other sites. */
    private Semaphore acquirePermit() {
        permits.acquireUninterruptibly();
        if (!isSilentFor(Duration.ZERO)) {
            return permits;
        }
        permits.release();
        silentPermits.acquireUninterruptibly();
        return silentPermits;
    }

    private synchronized void recordAttempt(boolean answered) {
        if (answered) {
            silenceStartNanos = null;
        } else if (silenceStartNanos == null) {
            silenceStartNanos = System.nanoTime();
            firstSilence.complete(null);
        }
    }

    private synchronized boolean isSilentFor(Duration duration) {
        return silenceStartNanos != null && System.nanoTime() - silenceStartNanos >= duration.toNanos();
    }
}
