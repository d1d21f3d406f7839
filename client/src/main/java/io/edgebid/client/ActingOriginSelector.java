package io.edgebid.client;

import io.edgebid.api.ApiException;
import io.edgebid.api.ProblemType;
import io.edgebid.api.TaskListing;
import io.edgebid.api.TaskStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
    private final String originId;
    /** The origin first. */
    private final List<SiteClient> sites;

    private volatile int preferredIndex;

    ActingOriginSelector(
            ScheduledExecutorService loop, String originId, SiteClient origin, List<SiteClient> witnesses) {
        this.loop = loop;
        this.originId = originId;
        this.sites = Stream.concat(Stream.of(origin), witnesses.stream()).toList();
    }

    String getOriginId() {
        return originId;
    }

    List<SiteClient> listWitnesses() {
        return sites.subList(1, sites.size());
    }

    boolean isOriginPreferred() {
        return preferredIndex == 0;
    }

    /** Continues a call that the origin has failed to answer. */
    <T> CompletableFuture<T> callWitnesses(
            String target, BiFunction<SiteClient, String, CompletableFuture<T>> sender, Throwable originFailure) {
        HedgedCall<T> call = new HedgedCall<>(target, sender, 0);
        loop.execute(() -> call.handleResult(0, null, originFailure));
        return call.result;
    }

    /**
     * Returns the origin's listing if that is complete. Otherwise it adds that of the acting witness, or returns whichever of the two
     * it gets. {@code lister} reads all pages of one site, given the target of the first.
     */
    CompletableFuture<TaskListing> listTasks(
            String target, BiFunction<SiteClient, String, CompletableFuture<TaskListing>> lister) {
        CompletableFuture<TaskListing> own = lister.apply(sites.getFirst(), target);
        return own.handle((listing, failure) -> failure == null ? listing.incomplete() == null : isFinal(0, failure))
                .thenCompose(decided -> decided
                        ? own
                        : callWitnesses(target, lister, new IOException("it has no complete listing"))
                                .thenApply(acting -> mergeListings(
                                        own.exceptionally(_ -> null).join(), acting))
                                .exceptionallyCompose(_ -> own));
    }

    private static TaskListing mergeListings(@Nullable TaskListing own, TaskListing acting) {
        Map<String, TaskStatus> tasksById = new TreeMap<>();
        acting.tasks().forEach(task -> tasksById.put(task.id(), task));
        if (own != null) {
            own.tasks().forEach(task -> tasksById.put(task.id(), task));
        }
        return new TaskListing(List.copyOf(tasksById.values()), null, own == null ? true : null);
    }

    private String addOrigin(String target) {
        return target + (target.contains("?") ? "&" : "?") + "origin=" + SiteClient.encodeId(originId);
    }

    /** A witness that rejects the token says nothing about the request, which the origin may have executed. */
    private static boolean isFinal(int siteIndex, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (!(cause instanceof ApiException error)) {
            return false;
        }
        int status = error.getProblem().status();
        return !error.isOutcomeUnknown() && status < 500 && (siteIndex == 0 || (status != 401 && status != 403));
    }

    /** {@code sender} calls one site with the target for that site. */
    <T> CompletableFuture<T> callActingOrigin(
            String target, BiFunction<SiteClient, String, CompletableFuture<T>> sender) {
        HedgedCall<T> call = new HedgedCall<>(target, sender, preferredIndex);
        call.sendCopy(call.firstIndex);
        Future<?> timer = loop.schedule(call::sendOtherCopies, HEDGE_DELAY_MS, TimeUnit.MILLISECONDS);
        var _ = call.result.whenComplete((_, _) -> timer.cancel(false));
        return call.result;
    }

    private final class HedgedCall<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        final int firstIndex;
        private final String target;
        private final BiFunction<SiteClient, String, CompletableFuture<T>> sender;
        private boolean hedged;
        private int failureCount;
        private String originDetail = "";

        HedgedCall(String target, BiFunction<SiteClient, String, CompletableFuture<T>> sender, int firstIndex) {
            this.firstIndex = firstIndex;
            this.target = target;
            this.sender = sender;
        }

        void sendCopy(int index) {
            var _ = sender.apply(sites.get(index), index == 0 ? target : addOrigin(target))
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
            } else if (isFinal(index, failure)) {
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
    }
}
