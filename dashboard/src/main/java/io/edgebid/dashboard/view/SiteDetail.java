package io.edgebid.dashboard.view;

import io.edgebid.api.GuestListing.Guest;
import io.edgebid.api.MachineListing.Machine;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import java.util.List;
import java.util.stream.Stream;

/** The machines and tasks behind the counts of a site's status. */
public record SiteDetail(
        List<Machine> machines,
        Excerpt<TaskStatus> failingTasks,
        Excerpt<TaskStatus> unreachableTasks,
        Excerpt<TaskStatus> delayedTasks,
        Excerpt<TaskStatus> pendingTasks,
        Excerpt<Guest> guests) {
    /** The first {@code items} of {@code totalCount}. */
    public record Excerpt<T>(List<T> items, int totalCount) {
        private static final int MAX_ITEM_COUNT = 50;

        static <T> Excerpt<T> of(Stream<T> stream) {
            List<T> items = stream.toList();
            return new Excerpt<>(items.stream().limit(MAX_ITEM_COUNT).toList(), items.size());
        }
    }

    public static SiteDetail of(List<Machine> machines, List<TaskStatus> tasks, List<Guest> guests) {
        List<TaskStatus> active = tasks.stream()
                .filter(task -> task.state() == TaskState.PENDING || task.state() == TaskState.RUNNING)
                .toList();
        return new SiteDetail(
                machines,
                Excerpt.of(active.stream().filter(task -> task.failureCount() > 0 && !task.ready())),
                Excerpt.of(active.stream().filter(task -> task.hostUnreachableSince() != null)),
                Excerpt.of(active.stream().filter(task -> PlacementAnswer.DELAY_FAULT.equals(task.delay()))),
                Excerpt.of(active.stream().filter(task -> task.state() == TaskState.PENDING)),
                Excerpt.of(guests.stream()));
    }
}
