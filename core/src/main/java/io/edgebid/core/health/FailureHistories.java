package io.edgebid.core.health;

import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureHistoryOrBuilder;
import io.edgebid.core.proto.FailureLocation;
import io.edgebid.core.proto.MoveCause;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a task that fails: when it moves, what it avoids, and what is to blame. A failure alone blames nothing,
 * since the task may be at fault. Only working elsewhere afterwards does.
 */
public final class FailureHistories {
    /** A task that fails on more machines is itself the likelier cause. After as many of one site, it tries another. */
    static final int MAX_SUSPECT_COUNT = 2;
    /** Three sites' worth. With this many locations a task moves rarely, so that it does not tour the city. */
    private static final int SLOW_LOCATION_COUNT = 3 * MAX_SUSPECT_COUNT;

    /** Bounds a status. A task that forgets a bad machine may be sent to it again, and never reach a good one. */
    static final int MAX_LOCATION_COUNT = 16;
    /** A task that stays forgets its oldest location after this many failures, about 2 minutes at the longest backoff. */
    static final int FAILURES_PER_FORGOTTEN_LOCATION = 4;
    /** Bounds a status. A failure on more slots counts for the whole machine. */
    private static final int MAX_SLOT_COUNT = 8;
    /** After this much running time without a failure, a task may go anywhere again. */
    static final long AVOIDANCE_DURATION_MS = 3_600_000;

    /** Where an execution ran. */
    public record Position(String site, int machine, List<Integer> slots) {}

    /**
     * A failed execution.
     *
     * @param elapsedMs the task's running time
     * @param maxRunMs an upper bound on this execution's share of it
     */
    public record Failure(
            Position position, long executionId, long fencingToken, long elapsedMs, long maxRunMs, String cause) {}

    private FailureHistories() {}

    public static FailureHistory recordFailure(FailureHistory history, Failure failure) {
        long runMs = failure.elapsedMs() - history.getElapsedMs();
        boolean consecutive = history.getFailureCount() > 0 && runMs < Uptime.STABLE_DURATION_MS;
        FailureHistory.Builder next = (consecutive ? history : closeLocations(history))
                .toBuilder()
                        .setFencingToken(failure.fencingToken())
                        .setFailureCount(consecutive ? history.getFailureCount() + 1 : 1)
                        .setLastFailure(failure.cause())
                        .setSite(failure.position().site())
                        .setMachine(failure.position().machine())
                        .setElapsedMs(failure.elapsedMs())
                        .setLongestRunMs(
                                consecutive
                                        ? Math.max(history.getLongestRunMs(), Math.min(runMs, failure.maxRunMs()))
                                        : 0);
        // One failure says nothing about where it happened.
        if (consecutive) {
            addLocation(next, failure);
        }
        return next.build();
    }

    /** Returns whether the task that has just failed on the machine should restart on another. */
    public static boolean shouldLeave(FailureHistory history, String site, int machine) {
        FailureLocation location = findLocation(history, site, machine);
        if (location == null || location.getFailureCount() == 0) {
            return false;
        }
        if (history.getLocationsCount() >= SLOW_LOCATION_COUNT) {
            return location.getFailureCount() >= FAILURES_PER_FORGOTTEN_LOCATION;
        }
        // Only its first machine is worth a try on other slots.
        return location.getWholeMachine()
                || location.getFailureCount() > 1
                || listOpenLocations(history).size() > 1;
    }

    /** Returns whether another site is a better next try than another machine of {@code site}. */
    public static boolean suspectsSite(FailureHistory history, String site) {
        return listOpenLocations(history).stream()
                        .filter(location -> location.getSite().equals(site))
                        .count()
                >= MAX_SUSPECT_COUNT;
    }

    /**
     * Returns whether the task stays away from the whole site, whose untried machines may be broken alike. A task that works
     * risks nothing for a move that it can do without, and a pending one tries the other sites first.
     */
    public static boolean avoidsSite(FailureHistory history, String site, MoveCause cause) {
        long count = history.getLocationsList().stream()
                .filter(location -> location.getSite().equals(site) && !location.getSiteWorks())
                .count();
        return switch (cause) {
            case MOVE_CAUSE_RECALL, MOVE_CAUSE_LATENCY, MOVE_CAUSE_FAILURE -> false;
            case MOVE_CAUSE_RECOVERY -> count >= MAX_SUSPECT_COUNT;
            default -> count > 0;
        };
    }

    public static @Nullable FailureLocation findLocation(FailureHistoryOrBuilder history, String site, int machine) {
        for (FailureLocation location : history.getLocationsList()) {
            if (location.getMachine() == machine && location.getSite().equals(site)) {
                return location;
            }
        }
        return null;
    }

    /** Lists the locations at which the task has failed since it last worked. */
    public static List<FailureLocation> listOpenLocations(FailureHistoryOrBuilder history) {
        return history.getLocationsList().stream()
                .filter(location -> location.getFailureCount() > 0)
                .toList();
    }

    /** Lists what is to blame, now that the task works at {@code position}. */
    public static List<FailureLocation> listCulprits(FailureHistory history, Position position) {
        return history.getWidespread() || history.getAccused() || hasFailedAt(history, position)
                ? List.of()
                : listOpenLocations(history);
    }

    /** Returns the history of a task that works at {@code position}. */
    public static FailureHistory recordSuccess(FailureHistory history, Position position) {
        // Working where it failed shows that no location mattered.
        boolean blameless = hasFailedAt(history, position);
        return history.toBuilder()
                .setAccused(
                        history.getAccused() || !listCulprits(history, position).isEmpty())
                .clearWidespread()
                .clearLocations()
                .addAllLocations(history.getLocationsList().stream()
                        .filter(location -> !blameless || location.getFailureCount() == 0)
                        .map(location -> location.toBuilder()
                                .clearFailureCount()
                                .setSiteWorks(location.getSiteWorks()
                                        || location.getSite().equals(position.site()))
                                .build())
                        .toList())
                .build();
    }

    /** Drops what no longer matters once the task's running time is {@code elapsedMs}. */
    public static FailureHistory expire(FailureHistory history, long elapsedMs) {
        long runMs = elapsedMs - history.getElapsedMs();
        if (runMs >= AVOIDANCE_DURATION_MS && (history.getLocationsCount() > 0 || history.getAccused())) {
            return history.toBuilder()
                    .clearAccused()
                    .clearFailureCount()
                    .clearWidespread()
                    .clearLocations()
                    .build();
        }
        return runMs >= Uptime.STABLE_DURATION_MS && history.getFailureCount() > 0
                ? history.toBuilder().clearFailureCount().build()
                : history;
    }

    private static boolean hasFailedAt(FailureHistory history, Position position) {
        FailureLocation location = findLocation(history, position.site(), position.machine());
        return location != null
                && location.getFailureCount() > 0
                && (location.getSlotsCount() == 0 || location.getSlotsList().containsAll(position.slots()));
    }

    private static FailureHistory closeLocations(FailureHistory history) {
        FailureHistory.Builder closed = history.toBuilder().clearWidespread();
        closed.getLocationsBuilderList().forEach(FailureLocation.Builder::clearFailureCount);
        return closed.build();
    }

    private static void addLocation(FailureHistory.Builder history, Failure failure) {
        Position position = failure.position();
        FailureLocation earlier = findLocation(history, position.site(), position.machine());
        FailureLocation.Builder location =
                FailureLocation.newBuilder().setSite(position.site()).setMachine(position.machine());
        if (earlier != null) {
            history.removeLocations(history.getLocationsList().indexOf(earlier));
            location.mergeFrom(earlier);
        }
        List<Integer> slots = Stream.concat(location.getSlotsList().stream(), position.slots().stream())
                .distinct()
                .sorted()
                .toList();
        location.setWholeMachine(location.getWholeMachine()
                        || position.slots().isEmpty()
                        || slots.size() > MAX_SLOT_COUNT
                        || (earlier != null && Collections.disjoint(earlier.getSlotsList(), position.slots())))
                .clearSiteWorks()
                .clearSlots()
                .addAllSlots(slots.size() > MAX_SLOT_COUNT ? List.of() : slots)
                .setExecutionId(failure.executionId())
                .setFailureCount(location.getFailureCount() + 1);
        // Any of the others may have been repaired, or may never have been the cause.
        boolean stuck =
                location.getFailureCount() % FAILURES_PER_FORGOTTEN_LOCATION == 0 && history.getLocationsCount() > 0;
        // A task that moves rarely first tries to leave at this failure.
        boolean aboutToLeave = history.getLocationsCount() + 1 >= SLOW_LOCATION_COUNT
                && location.getFailureCount() == FAILURES_PER_FORGOTTEN_LOCATION;
        if ((stuck && !aboutToLeave) || history.getLocationsCount() >= MAX_LOCATION_COUNT) {
            history.removeLocations(0);
        }
        history.addLocations(location);
        history.setWidespread(
                history.getWidespread() || stuck || listOpenLocations(history).size() > MAX_SUSPECT_COUNT);
    }
}
