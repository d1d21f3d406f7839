package io.edgebid.dashboard.view;

import io.edgebid.api.SiteStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Everything that one update of the dashboard shows. Times are Unix times. */
public record CityView(@Nullable String name, long timeMs, List<SiteView> sites, Feed feed) {
    /**
     * What the page selects.
     *
     * @param afterSequence the {@link Feed#sequence} of its previous update
     * @param before restricts the entries to older ones
     */
    public record Query(
            int periodS,
            long afterSequence,
            EntryFilter filter,
            @Nullable Position before) {}

    /** Selects the entries that involve {@code site} and have one of {@code causes}. Null and empty select all. */
    public record EntryFilter(@Nullable String site, List<String> causes, boolean refusalsOnly) {
        public boolean matchesEntry(Entry entry) {
            return (!refusalsOnly || entry.to() == null)
                    && (causes.isEmpty() || causes.contains(entry.cause()))
                    && (site == null
                            || site.equals(entry.origin())
                            || site.equals(entry.from())
                            || site.equals(entry.to()));
        }
    }

    /**
     * One site.
     *
     * @param status the last that it answered, {@code statusAgeMs} ago
     * @param offline the unreserved capacity of its unavailable machines, and of its quarantined machines and slots
     * @param error why the last request for its status failed
     * @param eventAgeMs since the last event or heartbeat of its stream
     */
    public record SiteView(
            SiteLocation location,
            @Nullable SiteStatus status,
            SiteStatus.Amounts offline,
            long statusAgeMs,
            @Nullable SiteError error,
            long eventAgeMs) {}

    public record SiteError(boolean tokenRejected, String detail) {}

    /**
     * What the sites' events add up to.
     *
     * @param entries newest first
     * @param olderCount the matching entries after {@code entries}
     * @param newMoves those that arrived after {@link Query#afterSequence}, oldest first
     * @param peakPlacedCount the most placements in one second of the period
     * @param incomplete a site's stream lost events during the period
     */
    public record Feed(
            long sequence,
            List<Entry> entries,
            int olderCount,
            List<Route> newMoves,
            Activity activity,
            int peakPlacedCount,
            boolean incomplete) {}

    /** Orders the entries. {@code sequence} is the order of arrival. */
    public record Position(long timeMs, long sequence) {}

    /**
     * A move, which has {@code to}, or a refusal, which has {@code reason}.
     *
     * @param from where the task last ran, or its origin for a submission; null if no retained event says
     * @param phase {@code preparing}, {@code cutover} or {@code aborted}; null once the task has left {@code from}
     * @param serviceGapMs null until the task is ready again
     */
    public record Entry(
            Position position,
            String origin,
            String task,
            String cause,
            @Nullable String from,
            @Nullable String to,
            @Nullable String reason,
            @Nullable String phase,
            @Nullable Long serviceGapMs) {
        public Entry withProgress(@Nullable String newPhase, @Nullable Long newServiceGapMs) {
            return new Entry(position, origin, task, cause, from, to, reason, newPhase, newServiceGapMs);
        }
    }

    public record Route(String from, String to) {}
}
