package io.edgebid.core.health;

import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureHistoryOrBuilder;
import io.edgebid.core.proto.FailureLocation;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A task's reschedule penalty: the machines and slots on which it has lately failed, and which it therefore gets last. */
public final class FailureHistories {
    /** A task that fails on more machines is itself the likelier cause. After as many of one site, it tries another. */
    private static final int MAX_SUSPECT_COUNT = 2;
    /** A task that fails this often on one machine has found no other, so it forgets the rest and tries them again. */
    private static final int STUCK_FAILURE_COUNT = 3;
    /** The longest penalty is about an hour. */
    private static final int MAX_DOUBLING_COUNT = 6;

    // These bound a status. A failure on more slots counts for the whole machine.
    /** Bounds a history, which travels in announcements and statuses. */
    static final int MAX_LOCATION_COUNT = 16;
    /** Bounds a location. A failure on more slots counts against the whole machine. */
    private static final int MAX_SLOT_COUNT = 8;

    private FailureHistories() {}

    /**
     * Adds the failure of the execution at {@code position}, apart from its fencing token and cause.
     *
     * @param elapsedMs the task's running time
     * @param maxRunMs an upper bound on this execution's share of it
     * @param failedMove an automatic return or shed started it, and it never worked
     */
    public static FailureHistory.Builder recordFailure(
            FailureHistory history, FailureLocation position, long elapsedMs, long maxRunMs, boolean failedMove) {
        long sinceFailureMs = elapsedMs - history.getElapsedMs();
        long runMs = Math.min(sinceFailureMs, maxRunMs);
        // An execution that was stable says nothing about its machine. That covers most outages of a camera.
        boolean stable = runMs >= Uptime.STABLE_DURATION_MS;
        boolean recent = history.getFailureCount() > 0 && sinceFailureMs < Uptime.STABLE_DURATION_MS;
        FailureHistory.Builder next =
                recent ? history.toBuilder() : FailureHistory.newBuilder().setEvaluated(stable);
        // A task that was failing already says nothing about the move.
        if (failedMove && (!recent || history.getLocationsCount() == 0)) {
            next.setFailedMoveCount(Math.min(history.getFailedMoveCount() + 1, MAX_DOUBLING_COUNT));
        }
        addLocation(next, position);
        return next.setFailureCount(next.getFailureCount() + 1)
                .setSite(position.getSite())
                .setMachine(position.getMachine())
                .setElapsedMs(elapsedMs)
                .setLongestRunMs(Math.max(next.getLongestRunMs(), stable ? 0 : runMs));
    }

    /** Returns the history of a task whose execution at {@code position} has had {@code uptime}. */
    public static FailureHistory recordProgress(
            FailureHistory history, FailureLocation position, Uptime uptime, long elapsedMs) {
        long runMs = elapsedMs - history.getElapsedMs();
        boolean stable = runMs >= Uptime.STABLE_DURATION_MS;
        FailureHistory.Builder next = history.toBuilder();
        if (stable) {
            next.clearFailureCount();
        }
        if (stable || uptime.provesHealth(history.getLongestRunMs())) {
            next.setEvaluated(true);
        }
        long penaltyMs = Uptime.STABLE_DURATION_MS << Math.min(history.getFailedMoveCount(), MAX_DOUBLING_COUNT);
        if (runMs >= penaltyMs
                || (history.getFailedMoveCount() == 0 && uptime.provesHealth(0) && isOwnFault(history, position))) {
            next.clearLocations().clearWidespread().setEvaluated(true);
        }
        return next.build();
    }

    /** Returns the location that the failures point to if the task works at {@code position}, or null if there is none. */
    public static @Nullable FailureLocation findSuspect(FailureHistory history, FailureLocation position) {
        // At each later one the task arrived failing, as it does during an outage of its camera.
        return history.getLocationsCount() == 0 || isOwnFault(history, position) ? null : history.getLocations(0);
    }

    /** Returns whether the task that has just failed on the machine should restart on another. */
    public static boolean shouldLeave(FailureHistory history, String site, int machine) {
        FailureLocation location = findLocation(history, site, machine);
        // Only its first machine gets a second try, on other slots.
        return location != null && (location.getFailureCount() > 1 || history.getLocationsCount() > 1);
    }

    /** Returns whether the task has lately failed with its model server, and has not worked since. */
    public static boolean mayCrashServer(FailureHistory history) {
        return history.getServerFailed() && history.getFailureCount() > 0;
    }

    /** Returns whether another site is a better next try than another machine of {@code site}. */
    public static boolean suspectsSite(FailureHistory history, String site) {
        return history.getLocationsList().stream()
                        .filter(location -> location.getSite().equals(site))
                        .count()
                >= MAX_SUSPECT_COUNT;
    }

    /** Returns whether a location at {@code site} is that of a failed execution, and not only of {@link #addPenalty}. */
    public static boolean hasFailedExecution(FailureHistory history, String site) {
        return history.getLocationsList().stream()
                .anyMatch(location -> location.getSite().equals(site) && location.getFailureCount() > 0);
    }

    public static @Nullable FailureLocation findLocation(FailureHistoryOrBuilder history, String site, int machine) {
        for (FailureLocation location : history.getLocationsList()) {
            if (location.getMachine() == machine && location.getSite().equals(site)) {
                return location;
            }
        }
        return null;
    }

    /** Returns whether no location mattered, given that the task works at {@code position}. */
    private static boolean isOwnFault(FailureHistory history, FailureLocation position) {
        FailureLocation location = findLocation(history, position.getSite(), position.getMachine());
        return history.getWidespread()
                || (location != null
                        && (location.getSlotsCount() == 0
                                || location.getSlotsList().containsAll(position.getSlotsList())));
    }

    /** Makes the task get the machine last, without counting a failed execution. */
    public static void addPenalty(FailureHistory.Builder history, FailureLocation location) {
        if (findLocation(history, location.getSite(), location.getMachine()) == null) {
            history.addLocations(location);
        }
        if (history.getLocationsCount() > MAX_LOCATION_COUNT) {
            history.removeLocations(0);
        }
    }

    private static void addLocation(FailureHistory.Builder history, FailureLocation position) {
        FailureLocation earlier = findLocation(history, position.getSite(), position.getMachine());
        FailureLocation.Builder location = earlier != null
                ? history.getLocationsBuilder(history.getLocationsList().indexOf(earlier))
                : history.addLocationsBuilder().mergeFrom(position);
        List<Integer> slots = Stream.concat(location.getSlotsList().stream(), position.getSlotsList().stream())
                .distinct()
                .sorted()
                .toList();
        location.setWholeMachine(location.getWholeMachine()
                        || position.getSlotsList().isEmpty()
                        || slots.size() > MAX_SLOT_COUNT
                        || (earlier != null && Collections.disjoint(earlier.getSlotsList(), position.getSlotsList())))
                .clearSlots()
                .addAllSlots(slots.size() > MAX_SLOT_COUNT ? List.of() : slots)
                .setFailureCount(location.getFailureCount() + 1);
        history.setWidespread(history.getWidespread() || history.getLocationsCount() > MAX_SUSPECT_COUNT);
        if (location.getFailureCount() >= STUCK_FAILURE_COUNT && history.getLocationsCount() > 1) {
            FailureLocation current = location.build();
            history.clearLocations().addLocations(current).setWidespread(true);
        } else if (history.getLocationsCount() > MAX_LOCATION_COUNT) {
            history.removeLocations(0);
        }
    }
}
