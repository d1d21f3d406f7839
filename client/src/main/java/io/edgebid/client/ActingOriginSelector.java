package io.edgebid.client;

import io.edgebid.api.ApiException;
import io.edgebid.api.ProblemType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a call to the site that answered last, and after a delay or a failure to the rest of an origin and its failover witnesses.
 * Only one of them acts for a task, and the copies have one idempotency key.
 */
final class ActingOriginSelector {
    /** Longer than nearly every answer, so that a burst does not reach the witnesses. */
    private static final long HEDGE_DELAY_MS = 1000;

    private final ScheduledExecutorService loop;
    private final String encodedOrigin;
    /** The origin first. */
    private final List<SiteClient> sites;

    private volatile int preferredIndex;

    ActingOriginSelector(
            ScheduledExecutorService loop, String encodedOrigin, SiteClient origin, List<SiteClient> witnesses) {
        this.loop = loop;
        this.encodedOrigin = encodedOrigin;
        this.sites = Stream.concat(Stream.of(origin), witnesses.stream()).toList();
    }

    /** {@code sender} calls one site with the target for that site. */
    <T> CompletableFuture<T> callActingOrigin(
            String target, BiFunction<SiteClient, String, CompletableFuture<T>> sender) {
        HedgedCall<T> call = new HedgedCall<>(target, sender);
        call.sendCopy(call.firstIndex);
        Future<?> timer = loop.schedule(call::sendOtherCopies, HEDGE_DELAY_MS, TimeUnit.MILLISECONDS);
        var _ = call.result.whenComplete((_, _) -> timer.cancel(false));
        return call.result;
    }

    private final class HedgedCall<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        final int firstIndex = preferredIndex;
        private final String target;
        private final BiFunction<SiteClient, String, CompletableFuture<T>> sender;
        private boolean hedged;
        private int failureCount;
        private String originDetail = "";

        HedgedCall(String target, BiFunction<SiteClient, String, CompletableFuture<T>> sender) {
            this.target = target;
            this.sender = sender;
        }

        void sendCopy(int index) {
            String query = index == 0 ? "" : (target.contains("?") ? "&" : "?") + "origin=" + encodedOrigin;
            var _ = sender.apply(sites.get(index), target + query)
                    .whenCompleteAsync((value, failure) -> handleResult(index, value, failure), loop);
        }

        void sendOtherCopies() {
            if (hedged) {
                return;
            }
            hedged = true;
            for (int index = 0; index < sites.size(); index++) {
                if (index != firstIndex) {
                    sendCopy(index);
                }
            }
        }

        private void handleResult(int index, @Nullable T value, @Nullable Throwable failure) {
            if (failure == null) {
                preferredIndex = index;
                result.complete(value);
            } else if (failure instanceof ApiException error && isFinal(index, error)) {
                result.completeExceptionally(failure);
            } else {
                originDetail = index == 0 ? String.valueOf(failure.getMessage()) : originDetail;
                if (++failureCount == sites.size()) {
                    // A witness may have got the request even if the origin has not.
                    result.completeExceptionally(new ApiException(ProblemType.UNAVAILABLE.createProblem(
                            "neither the origin nor a failover witness has answered (the origin: " + originDetail
                                    + ")")));
                }
                sendOtherCopies();
            }
        }

        /** A witness that rejects the token says nothing about the request, which the origin may have executed. */
        private static boolean isFinal(int index, ApiException error) {
            int status = error.getProblem().status();
            return !error.isOutcomeUnknown() && status < 500 && (index == 0 || (status != 401 && status != 403));
        }
    }
}
