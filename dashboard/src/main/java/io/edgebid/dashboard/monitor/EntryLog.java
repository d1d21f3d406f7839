package io.edgebid.dashboard.monitor;

import io.edgebid.dashboard.view.CityView.Entry;
import io.edgebid.dashboard.view.CityView.EntryFilter;
import io.edgebid.dashboard.view.CityView.Position;
import io.edgebid.dashboard.view.CityView.Route;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest moves and refusals of all sites, newest first. */
final class EntryLog {
    static final int MAX_RETAINED_COUNT = 20_000;
    private static final int MAX_NEW_MOVE_COUNT = 200;

    /** Older moves are the backlog of a stream that has just connected. */
    private static final long MAX_NEW_MOVE_AGE_MS = 30_000;

    private final NavigableMap<Position, Entry> entriesByPosition =
            new TreeMap<>(Comparator.comparingLong(Position::timeMs)
                    .thenComparingLong(Position::sequence)
                    .reversed());

    void addEntry(Entry entry) {
        entriesByPosition.put(entry.position(), entry);
        if (entriesByPosition.size() > MAX_RETAINED_COUNT) {
            entriesByPosition.pollLastEntry();
        }
    }

    void updateProgress(@Nullable Position position, @Nullable String phase, @Nullable Long serviceGapMs) {
        if (position != null) {
            entriesByPosition.computeIfPresent(position, (_, entry) -> entry.withProgress(phase, serviceGapMs));
        }
    }

    List<Entry> listEntries(EntryFilter filter, @Nullable Position before) {
        return (before == null ? entriesByPosition : entriesByPosition.tailMap(before, false))
                .values().stream().filter(filter::matchesEntry).toList();
    }

    /** Returns the oldest first. */
    List<Route> listNewMoves(long afterSequence, long nowMs) {
        return entriesByPosition.values().stream()
                .takeWhile(entry -> entry.position().timeMs() > nowMs - MAX_NEW_MOVE_AGE_MS)
                .<Route>mapMulti((entry, routes) -> {
                    if (entry.position().sequence() > afterSequence && entry.from() != null && entry.to() != null) {
                        routes.accept(new Route(entry.from(), entry.to()));
                    }
                })
                .limit(MAX_NEW_MOVE_COUNT)
                .toList()
                .reversed();
    }
}
