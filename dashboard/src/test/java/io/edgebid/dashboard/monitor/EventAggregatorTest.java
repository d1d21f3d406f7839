package io.edgebid.dashboard.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.EventType;
import io.edgebid.api.TaskEvent;
import io.edgebid.dashboard.view.Activity.Statistics;
import io.edgebid.dashboard.view.CityView.Entry;
import io.edgebid.dashboard.view.CityView.Feed;
import io.edgebid.dashboard.view.CityView.Query;
import io.edgebid.dashboard.view.CityView.Route;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventAggregatorTest {
    private static final long NOW_MS = 1_000_000_000;
    private static final Query ALL = new Query(120, 0, null, false);

    private final EventAggregator aggregator = new EventAggregator();
    private long eventTimeMs = NOW_MS;

    @Test
    void countsARequestOnceWhenItsTaskStarts() {
        recordPlacement("a", "task", "submission", "a");
        recordStart("b", "task", 900.0);
        assertThat(createFeed(ALL).activity().total().placedCount()).isZero();

        recordStart("a", "task", 30.0);
        recordStart("a", "task", null);

        assertThat(createFeed(ALL).activity().total()).isEqualTo(new Statistics(1, 0, 30, 30, 30));
        assertThat(createFeed(ALL).entries()).as("a local placement is no move").isEmpty();
    }

    @Test
    void listsAutomaticMovesWithoutCountingThemAsRequests() {
        recordPlacement("a", "moved", "watermark", "b");
        recordStart("a", "moved", 30.0);
        recordRefusal("a", "refused", "drain");

        assertThat(createFeed(ALL).entries()).extracting(Entry::task).containsExactly("refused", "moved");
        assertThat(createFeed(ALL).activity().total()).isEqualTo(new Statistics(0, 0, 0, 0, 0));
    }

    @Test
    void filtersEntriesAndReturnsEachMoveOnce() {
        recordPlacement("a", "first", "offload", "b");
        long sequence = createFeed(ALL).sequence();
        recordPlacement("a", "second", "offload", "c");
        recordRefusal("b", "third", "submission");

        assertThat(createFeed(new Query(120, sequence, null, false)).newMoves()).containsExactly(new Route("a", "c"));
        assertThat(createFeed(new Query(120, 0, "b", false)).entries())
                .extracting(Entry::task)
                .containsExactly("third", "first");
        assertThat(createFeed(new Query(120, 0, null, true)).entries())
                .extracting(Entry::task)
                .containsExactly("third");
    }

    @Test
    void discardsTheOldestEntriesButKeepsTheirCounts() {
        recordRefusal("old", "task", "submission");
        for (int index = 0; index < EventAggregator.MAX_RETAINED_COUNT; index++) {
            recordRefusal("a", "task-" + index, "submission");
        }

        assertThat(createFeed(new Query(120, 0, "old", false)).entries()).isEmpty();
        assertThat(createFeed(ALL).entries()).hasSize(EventAggregator.MAX_LISTED_COUNT);
        assertThat(createFeed(ALL).activity().total().refusedCount()).isEqualTo(EventAggregator.MAX_RETAINED_COUNT + 1);
    }

    @Test
    void keepsOtherSitesEventsWhenOneClockIsAhead() {
        recordRefusal("a", "task", "submission");
        eventTimeMs += 86_400_000;
        recordRefusal("b", "task", "submission");

        assertThat(createFeed(ALL).activity().total().refusedCount()).isEqualTo(2);
    }

    @Test
    void reportsAGapUntilItLeavesThePeriod() {
        assertThat(createFeed(ALL).incomplete()).isFalse();
        recordEvent("a", EventType.GAP, null, null, null, "expired", null);

        assertThat(createFeed(ALL).incomplete()).isTrue();
        assertThat(aggregator.createFeed(ALL, NOW_MS + 120_000).incomplete()).isFalse();
    }

    private Feed createFeed(Query query) {
        return aggregator.createFeed(query, NOW_MS);
    }

    private void recordPlacement(String origin, String task, String cause, String host) {
        recordEvent(origin, EventType.PLACED, task, host, null, null, cause);
    }

    private void recordStart(String origin, String task, Double waitMs) {
        recordEvent(origin, EventType.STARTED, task, null, waitMs, null, null);
    }

    private void recordRefusal(String origin, String task, String cause) {
        recordEvent(origin, EventType.REFUSED, task, null, 12.0, "no_capacity", cause);
    }

    private void recordEvent(
            String origin, EventType type, String task, String host, Double waitMs, String reason, String cause) {
        TaskEvent.Move move =
                cause == null ? null : new TaskEvent.Move(cause, null, 5, 20, null, 8, 1, List.of(), List.of());
        String time = Instant.ofEpochMilli(eventTimeMs).toString();
        aggregator.recordEvent(
                origin,
                new TaskEvent(
                        type, "1", time, task, host, null, null, null, waitMs, reason, move, null, null, null, null,
                        null),
                NOW_MS);
    }
}
