package io.edgebid.gateway.routing;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.EventFilter;
import io.edgebid.api.EventType;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskListing;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import io.edgebid.client.EventSubscription;
import io.edgebid.client.SiteClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows all tasks of an origin through one event stream. A route's fencing token never falls. While the origin is down,
 * the routes stay as they are, except those of failover tasks, which follow the acting origin. Thread-safe.
 */
public final class TaskDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskDirectory.class);

    /** Runs on the client's thread, and must not block. */
    public interface Watcher {
        /** {@code cancelled} is true once a client's cancel has stopped the task. */
        void onRouteChanged(String taskId, boolean cancelled);
    }

    private final SiteClient site;
    private final Map<String, TaskRoute> routesByTask = new ConcurrentHashMap<>();
    private final Map<String, Watcher> watchersByTask = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> firstListing = new CompletableFuture<>();
    private final EventSubscription subscription;
    /** Null unless a listing is under way. It may be older than these events, so they are applied again after it. */
    private @Nullable List<TaskEvent> eventsDuringListing;

    private boolean listingDue = true;
    private volatile long lastLineNanos;

    public TaskDirectory(SiteClient site) {
        this.site = site;
        this.subscription = site.followEvents(null, EventFilter.ALL, this::handleLine);
    }

    /** Completes once the routes are known. */
    public CompletableFuture<Void> getFirstListing() {
        return firstListing.copy();
    }

    /** Fails if the site rejects the token. */
    public CompletableFuture<Void> getCompletion() {
        return subscription.getCompletion();
    }

    /** Returns whether the origin has sent a line within three of its heartbeats. */
    public boolean isCurrent() {
        return firstListing.isDone() && System.nanoTime() - lastLineNanos < TimeUnit.SECONDS.toNanos(3);
    }

    /** Returns null if the task does not exist or has ended. */
    public @Nullable TaskRoute findRoute(String taskId) {
        return routesByTask.get(taskId);
    }

    /** Replaces the task's watcher, of which it has at most one. */
    public void setWatcher(String taskId, Watcher watcher) {
        watchersByTask.put(taskId, watcher);
    }

    public void removeWatcher(String taskId, Watcher watcher) {
        watchersByTask.remove(taskId, watcher);
    }

    private synchronized void handleLine(TaskEvent event) {
        lastLineNanos = System.nanoTime();
        listingDue |= event.type() == EventType.GAP;
        if (eventsDuringListing != null) {
            eventsDuringListing.add(event);
        } else if (listingDue) {
            listingDue = false;
            eventsDuringListing = new ArrayList<>();
            var _ = site.getTaskListing().whenComplete(this::handleListing);
        }
        String taskId = event.task();
        if (taskId != null) {
            updateRoute(taskId, applyEvent(routesByTask.get(taskId), event), event.type() == EventType.CANCELLED);
        }
    }

    private synchronized void handleListing(@Nullable TaskListing listing, @Nullable Throwable failure) {
        List<TaskEvent> events = requireNonNullElse(eventsDuringListing, List.of());
        eventsDuringListing = null;
        if (listing == null) {
            LOG.warn("cannot list the site's tasks: {}", String.valueOf(failure));
            listingDue = true;
            return;
        }
        Map<String, TaskRoute> listed = new HashMap<>();
        if (listing.incomplete() != null) {
            // A later gap shows when the missing tasks can be listed again.
            listed.putAll(routesByTask);
        }
        for (TaskStatus task : listing.tasks()) {
            listed.remove(task.id());
            if (task.state() == TaskState.RUNNING || task.state() == TaskState.PENDING) {
                listed.put(
                        task.id(),
                        new TaskRoute(
                                task.fencingToken(),
                                requireNonNullElse(task.site(), ""),
                                task.ready() ? task.endpoint() : null,
                                task.failureCount()));
            }
        }
        for (TaskEvent event : events) {
            if (event.task() != null) {
                listed.compute(event.task(), (_, route) -> applyEvent(route, event));
            }
        }
        Set.copyOf(routesByTask.keySet()).stream()
                .filter(taskId -> !listed.containsKey(taskId))
                .forEach(taskId -> updateRoute(taskId, null, false));
        listed.forEach((taskId, route) -> updateRoute(taskId, route, false));
        firstListing.complete(null);
    }

    private static @Nullable TaskRoute applyEvent(@Nullable TaskRoute route, TaskEvent event) {
        TaskRoute current = requireNonNullElse(route, new TaskRoute(0, "", null, 0));
        long fencingToken = requireNonNullElse(event.fencingToken(), current.fencingToken());
        return switch (event.type()) {
            case STARTED, READY ->
                fencingToken < current.fencingToken()
                        ? route
                        : new TaskRoute(
                                fencingToken,
                                requireNonNullElse(event.site(), ""),
                                event.type() == EventType.READY ? event.endpoint() : null,
                                event.type() == EventType.READY ? 0 : current.failureCount());
            case PLACED -> event.delay() == null ? markNotReady(current, event) : current;
            case FAILED, HANDED_OVER, PENDING, RESUMED -> markNotReady(current, event);
            // These can also follow a task's end.
            case NOT_READY, HOST_UNREACHABLE -> route == null ? null : markNotReady(route, event);
            // A submission can be refused after it was placed.
            case REFUSED -> current.fencingToken() == 0 ? null : route;
            case CANCELLING, CANCELLED, COMPLETED -> null;
            default -> route;
        };
    }

    private static TaskRoute markNotReady(TaskRoute route, TaskEvent event) {
        return new TaskRoute(
                route.fencingToken(),
                route.site(),
                null,
                requireNonNullElse(event.failureCount(), route.failureCount()));
    }

    private void updateRoute(String taskId, @Nullable TaskRoute route, boolean cancelled) {
        TaskRoute previous = routesByTask.get(taskId);
        if (route == null) {
            routesByTask.remove(taskId);
        } else if (previous != null && route.fencingToken() < previous.fencingToken()) {
            // A pending task's status has no token.
            routesByTask.put(
                    taskId, new TaskRoute(previous.fencingToken(), previous.site(), null, route.failureCount()));
        } else {
            routesByTask.put(taskId, route);
        }
        Watcher watcher = watchersByTask.get(taskId);
        if (watcher != null) {
            watcher.onRouteChanged(taskId, cancelled);
        }
    }

    @Override
    public void close() {
        subscription.close();
    }
}
