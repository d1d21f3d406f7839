package io.edgebid.dashboard.monitor;

import io.edgebid.api.ApiException;
import io.edgebid.api.EventFilter;
import io.edgebid.api.MachineListing.Machine;
import io.edgebid.api.ProblemType;
import io.edgebid.api.SiteStatus;
import io.edgebid.api.SiteStatus.Amounts;
import io.edgebid.api.TaskEvent;
import io.edgebid.client.EventSubscription;
import io.edgebid.client.SiteClient;
import io.edgebid.dashboard.view.CityView.SiteError;
import io.edgebid.dashboard.view.CityView.SiteView;
import io.edgebid.dashboard.view.SiteDetail;
import io.edgebid.dashboard.view.SiteLocation;
import io.edgebid.dashboard.view.TaskSearch;
import io.edgebid.dashboard.view.TaskView;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows one site's status and events. Thread-safe. */
final class SiteMonitor implements AutoCloseable {
    private static final Amounts NO_AMOUNTS = new Amounts(0, 0, 0);
    private static final long MAX_DETAIL_AGE_MS = 3_000;
    private static final long FAILURE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final SiteLocation location;
    private final SiteClient client;
    private final EventAggregator aggregator;

    private @Nullable EventSubscription subscription;
    private volatile String cursor = TaskEvent.FIRST_CURSOR;
    private @Nullable SiteStatus status;
    private @Nullable SiteError error;
    private Amounts offline = NO_AMOUNTS;
    private long nextPollNanos = System.nanoTime();
    private @Nullable CompletableFuture<SiteDetail> detail;
    private long detailNanos;
    private boolean polling;
    private boolean closed;
    private long statusNanos = System.nanoTime();
    private volatile long eventNanos = System.nanoTime();

    SiteMonitor(SiteLocation location, SiteClient client, EventAggregator aggregator) {
        this.location = location;
        this.client = client;
        this.aggregator = aggregator;
    }

    private void recordEvent(TaskEvent event) {
        eventNanos = System.nanoTime();
        cursor = event.cursor();
        aggregator.recordEvent(location.id(), event, System.currentTimeMillis());
    }

    /** A subscription ends if the token is rejected, so each successful poll renews it if necessary. */
    private synchronized void ensureSubscription() {
        if (subscription == null && !closed) {
            // Unfiltered, since a node of an older release rejects the names of newer types.
            subscription = client.followEvents(cursor, EventFilter.ALL, this::recordEvent);
            var _ = subscription.getCompletion().whenComplete((_, _) -> clearSubscription());
        }
    }

    private synchronized void clearSubscription() {
        subscription = null;
    }

    /** Does nothing while a poll is open or has just failed, so that a struggling site gets less load. */
    synchronized void pollStatus() {
        if (!polling && System.nanoTime() - nextPollNanos >= 0) {
            polling = true;
            var _ = client.getSite()
                    .thenCompose(
                            result -> fetchOfflineAmounts(result).thenAccept(amounts -> recordStatus(result, amounts)))
                    .whenComplete((_, failure) -> finishPoll(failure == null ? null : failure.getCause()));
        }
    }

    private CompletableFuture<Amounts> fetchOfflineAmounts(SiteStatus site) {
        if (site.availableMachineCount() == site.machineCount()
                && site.quarantinedMachineCount() == 0
                && site.quarantinedSlotCount() == 0) {
            return CompletableFuture.completedFuture(NO_AMOUNTS);
        }
        return client.listMachines().thenApply(listing -> sumOfflineAmounts(listing.machines()));
    }

    static Amounts sumOfflineAmounts(List<Machine> machines) {
        long slotCount = 0;
        long memoryMib = 0;
        for (Machine machine : machines) {
            if (!machine.available() || machine.quarantined()) {
                slotCount += machine.freeAcceleratorSlots();
                memoryMib += machine.freeMemoryMib();
            } else if (machine.quarantinedSlots() != null) {
                slotCount += Math.min(machine.quarantinedSlots().size(), machine.freeAcceleratorSlots());
            }
        }
        return new Amounts(slotCount, memoryMib, 0);
    }

    private synchronized void recordStatus(SiteStatus newStatus, Amounts newOffline) {
        status = newStatus;
        offline = newOffline;
        statusNanos = System.nanoTime();
    }

    private synchronized void finishPoll(@Nullable Throwable failure) {
        polling = false;
        if (failure == null) {
            error = null;
            ensureSubscription();
        } else {
            error = new SiteError(isProblem(failure, ProblemType.UNAUTHORIZED), describeFailure(failure));
            nextPollNanos = System.nanoTime() + FAILURE_BACKOFF_NANOS;
            if (client.hasFailoverWitnesses() && !error.tokenRejected()) {
                ensureSubscription();
            }
        }
    }

    /** A node's advice to retry a request is meant for its clients. */
    static String describeFailure(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return isProblem(failure, ProblemType.UNAVAILABLE)
                ? message.replaceFirst("; retry .*", "")
                        + ". Check that a majority of the site's voters runs and can be reached."
                : message;
    }

    synchronized SiteView createView() {
        return new SiteView(location, status, offline, computeAgeMs(statusNanos), error, computeAgeMs(eventNanos));
    }

    /** All pages share one result, since it can take a listing of every task. */
    synchronized CompletableFuture<SiteDetail> getDetail() {
        if (detail == null || (detail.isDone() && computeAgeMs(detailNanos) > MAX_DETAIL_AGE_MS)) {
            detailNanos = System.nanoTime();
            detail = CompletableFuture.supplyAsync(this::fetchDetail, Thread::startVirtualThread);
        }
        return detail;
    }

    private SiteDetail fetchDetail() {
        SiteStatus site = client.getSite().join();
        int affectedTaskCount = site.failingTaskCount()
                + site.unreachableTaskCount()
                + site.delayedMoveCount()
                + site.pendingTaskCount();
        return SiteDetail.of(
                client.listMachines().join().machines(),
                affectedTaskCount == 0 ? List.of() : client.listTasks().join(),
                client.listGuests().join());
    }

    /** Blocks until the site answers. A site whose last poll failed is not asked, unless a witness may act for it. */
    TaskSearch searchTask(String taskId) {
        TaskSearch failure = new TaskSearch(List.of(), List.of(location.id()), List.of());
        if (createView().error() != null && !client.hasFailoverWitnesses()) {
            return failure;
        }
        try {
            Optional<TaskView> task = awaitOptionalResult(ProblemType.TASK_NOT_FOUND, client.getTaskHistory(taskId))
                    .map(history -> new TaskView(
                            location.id(),
                            awaitOptionalResult(ProblemType.TASK_NOT_FOUND, client.getTask(taskId))
                                    .orElse(null),
                            history));
            return new TaskSearch(task.stream().toList(), List.of(), List.of());
        } catch (CompletionException _) {
            return failure;
        }
    }

    private static <T> Optional<T> awaitOptionalResult(ProblemType notFound, CompletableFuture<T> request) {
        try {
            return Optional.of(request.join());
        } catch (CompletionException e) {
            if (isProblem(e.getCause(), notFound)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    static boolean isProblem(@Nullable Throwable failure, ProblemType type) {
        return failure instanceof ApiException e && e.getProblem().type().equals(type.getUri());
    }

    private static long computeAgeMs(long timeNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - timeNanos);
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (subscription != null) {
            subscription.close();
        }
    }
}
