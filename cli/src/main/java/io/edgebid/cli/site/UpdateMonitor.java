package io.edgebid.cli.site;

import static java.util.Objects.requireNonNull;

import io.edgebid.api.TaskStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Polls the origins of updated tasks. A status counts failures for a minute, so polling misses none. */
final class UpdateMonitor {
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    /** A monotonic clock, and a way to wait on it. */
    record Timer(LongSupplier nanoClock, Consumer<Duration> sleeper) {
        static final Timer SYSTEM = new Timer(System::nanoTime, duration -> LockSupport.parkNanos(duration.toNanos()));
    }

    private final Map<String, ? extends RolloutTarget> sites;
    private final Duration readyTimeout;
    private final Timer timer;
    private final Consumer<String> progress;

    UpdateMonitor(
            Map<String, ? extends RolloutTarget> sites, Duration readyTimeout, Timer timer, Consumer<String> progress) {
        this.sites = sites;
        this.readyTimeout = readyTimeout;
        this.timer = timer;
        this.progress = progress;
    }

    long readNanos() {
        return timer.nanoClock().getAsLong();
    }

    /** Returns once each task has been ready for {@code minReadyTime} or never will, or once {@code isStopped}. */
    void waitUntilReady(List<TaskUpdate> updates, Duration minReadyTime, BooleanSupplier isStopped) {
        long progressNanos = readNanos();
        List<TaskUpdate> remaining = updates;
        while (true) {
            long startNanos = readNanos();
            pollTasks(remaining);
            remaining = remaining.stream()
                    .filter(update -> update.isWatched() && !update.hasBeenReadyFor(minReadyTime))
                    .toList();
            if (remaining.isEmpty() || isStopped.getAsBoolean()) {
                return;
            }
            if (startNanos - progressNanos >= PROGRESS_INTERVAL.toNanos()) {
                progressNanos = startNanos;
                progress.accept("  %d of %d ready"
                        .formatted(
                                updates.stream()
                                        .filter(update -> update.hasBeenReadyFor(Duration.ZERO))
                                        .count(),
                                updates.size()));
            }
            // Listings of a large fleet get at most half of the time.
            timer.sleeper().accept(Duration.ofNanos(Math.max(MIN_POLL_INTERVAL.toNanos(), readNanos() - startNanos)));
        }
    }

    void waitOneInterval() {
        timer.sleeper().accept(MIN_POLL_INTERVAL);
    }

    void pollTasks(List<TaskUpdate> updates) {
        var _ = Concurrently.mapAll(
                updates.stream()
                        .filter(TaskUpdate::isWatched)
                        .collect(Collectors.groupingBy(update -> update.change.site()))
                        .entrySet(),
                entry -> pollSite(requireNonNull(sites.get(entry.getKey())), entry.getValue()));
    }

    /** Returns whether the site has answered. */
    private boolean pollSite(RolloutTarget site, List<TaskUpdate> updates) {
        try {
            Map<String, TaskStatus> statuses = site.getStatuses(
                    updates.stream().map(update -> update.change.task()).toList());
            long nowNanos = readNanos();
            for (TaskUpdate update : updates) {
                String taskId = update.change.task();
                update.recordStatus(statuses.get(taskId), () -> site.getHistory(taskId), nowNanos, readyTimeout);
            }
            return true;
        } catch (CompletionException e) {
            String cause = String.valueOf(requireNonNull(e.getCause()).getMessage());
            updates.stream().filter(TaskUpdate::isWatched).forEach(update -> update.recordSilence(cause));
            return false;
        }
    }
}
