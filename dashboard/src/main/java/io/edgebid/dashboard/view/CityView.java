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
     * @param site restricts the entries to those that involve this site
     */
    public record Query(
            int periodS, long afterSequence, @Nullable String site, boolean refusalsOnly) {}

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
     * @param newMoves those that arrived after {@link Query#afterSequence}, oldest first
     * @param incomplete a site's stream lost events during the period
     */
    public record Feed(
            long sequence, List<Entry> entries, List<Route> newMoves, Activity activity, boolean incomplete) {}

    /**
     * A move, which has {@code to}, or a refusal, which has {@code reason}.
     *
     * @param from where the task ran, or its origin if it ran nowhere
     */
    public record Entry(
            long sequence,
            long timeMs,
            String origin,
            String task,
            String cause,
            String from,
            @Nullable String to,
            @Nullable String reason) {}

    public record Route(String from, String to) {}
}
