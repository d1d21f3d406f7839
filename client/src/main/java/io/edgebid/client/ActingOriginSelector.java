package io.edgebid.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.edgebid.api.ApiException;
import io.edgebid.api.ProblemType;
import io.edgebid.api.TaskListing;
import io.edgebid.api.TaskStatus;
import java.io.IOException;
import java.util.ArrayList;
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

    /** A site to ask, and the origin of the failover table that it is asked about; null at the tasks' home. */
    record Addressee(SiteClient site, @Nullable String origin) {
        private String addOrigin(String target) {
            return origin == null
                    ? target
                    : target + (target.contains("?") ? "&" : "?") + "origin=" + SiteClient.encodeId(origin);
        }
    }

    private final ScheduledExecutorService loop;
    private final Addressee home;
    private final List<Addressee> witnesses;

    private volatile Addressee preferred;

    ActingOriginSelector(ScheduledExecutorService loop, SiteClient home, List<Addressee> witnesses) {
        this.loop = loop;
        this.home = new Addressee(home, null);
        this.witnesses = witnesses;
        this.preferred = this.home;
    }

    /** Returns a selector that also follows the table of {@code origin}. */
    ActingOriginSelector addTable(String origin, List<SiteClient> sites) {
        return new ActingOriginSelector(
                loop,
                home.site(),
                Stream.concat(witnesses.stream(), sites.stream().map(site -> new Addressee(site, origin)))
                        .toList());
    }

    List<Addressee> listWitnesses() {
        return witnesses;
    }

    boolean isOriginPreferred() {
        return preferred.equals(home);
    }

    /** Continues a call that the origin has failed to answer. */
    <T> CompletableFuture<T> callWitnesses(
            String target, BiFunction<SiteClient, String, CompletableFuture<T>> sender, Throwable originFailure) {
        return new HedgedCall<>(target, sender, home, witnesses).continueAfter(originFailure);
    }

    /**
     * Returns the origin's listing if that is complete. Otherwise it merges those that it gets from the origin and from the acting
     * witness of each table. {@code lister} reads all pages of one site, given the target of the first.
     */
    CompletableFuture<TaskListing> listTasks(
            String target, BiFunction<SiteClient, String, CompletableFuture<TaskListing>> lister) {
        CompletableFuture<TaskListing> own = lister.apply(home.site(), target);
        return own.handle((listing, failure) -> failure == null ? listing.incomplete() == null : isFinal(home, failure))
                .thenCompose(decided -> decided ? own : addActingListings(own, target, lister));
    }

    private CompletableFuture<TaskListing> addActingListings(
            CompletableFuture<TaskListing> own,
            String target,
            BiFunction<SiteClient, String, CompletableFuture<TaskListing>> lister) {
        List<CompletableFuture<TaskListing>> listings = new ArrayList<>();
        for (List<Addressee> table : witnesses.stream()
                .collect(groupingBy(witness -> requireNonNull(witness.origin())))
                .values()) {
            listings.add(new HedgedCall<>(target, lister, home, table)
                    .continueAfter(new IOException("it has no complete listing")));
        }
        listings.add(own);
        return CompletableFuture.allOf(listings.toArray(CompletableFuture<?>[]::new))
                .handle((_, failure) -> {
                    Map<String, TaskStatus> tasksById = new TreeMap<>();
                    listings.stream()
                            .filter(listing -> !listing.isCompletedExceptionally())
                            .forEach(listing -> listing.join().tasks().forEach(task -> tasksById.put(task.id(), task)));
                    return new TaskListing(List.copyOf(tasksById.values()), null, failure == null ? null : true);
                })
                .thenCompose(merged -> listings.stream().allMatch(CompletableFuture::isCompletedExceptionally)
                        ? own
                        : CompletableFuture.completedFuture(merged));
    }

    /** A witness that rejects the token says nothing about the request, which the origin may have executed. */
    private static boolean isFinal(Addressee addressee, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (!(cause instanceof ApiException error)) {
            return false;
        }
        int status = error.getProblem().status();
        return !error.isOutcomeUnknown()
                && status < 500
                && (addressee.origin() == null || (status != 401 && status != 403));
    }

    /** {@code sender} calls one site with the target for that site. */
    <T> CompletableFuture<T> callActingOrigin(
            String target, BiFunction<SiteClient, String, CompletableFuture<T>> sender) {
        HedgedCall<T> call = new HedgedCall<>(target, sender, preferred, witnesses);
        call.sendCopy(call.first);
        Future<?> timer = loop.schedule(call::sendOtherCopies, HEDGE_DELAY_MS, TimeUnit.MILLISECONDS);
        var _ = call.result.whenComplete((_, _) -> timer.cancel(false));
        return call.result;
    }

    private final class HedgedCall<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        final Addressee first;
        private final List<Addressee> addressees;
        private final String target;
        private final BiFunction<SiteClient, String, CompletableFuture<T>> sender;
        private boolean hedged;
        private int failureCount;
        private String originDetail = "";

        HedgedCall(
                String target,
                BiFunction<SiteClient, String, CompletableFuture<T>> sender,
                Addressee first,
                List<Addressee> witnesses) {
            this.first = first;
            this.addressees = Stream.concat(Stream.of(home), witnesses.stream()).toList();
            this.target = target;
            this.sender = sender;
        }

        CompletableFuture<T> continueAfter(Throwable firstFailure) {
            loop.execute(() -> handleResult(first, null, firstFailure));
            return result;
        }

        void sendCopy(Addressee addressee) {
            var _ = sender.apply(addressee.site(), addressee.addOrigin(target))
                    .whenCompleteAsync((value, failure) -> handleResult(addressee, value, failure), loop);
        }

        void sendOtherCopies() {
            if (hedged) {
                return;
            }
            hedged = true;
            addressees.stream().filter(other -> !other.equals(first)).forEach(this::sendCopy);
        }

        private void handleResult(Addressee addressee, @Nullable T value, @Nullable Throwable failure) {
            if (failure == null) {
                preferred = addressee;
                result.complete(value);
            } else if (isFinal(addressee, failure)) {
                result.completeExceptionally(failure);
            } else {
                originDetail = addressee.equals(home) ? String.valueOf(failure.getMessage()) : originDetail;
                if (++failureCount == addressees.size()) {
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
