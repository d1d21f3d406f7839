package io.edgebid.dashboard.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.edgebid.api.EventType;
import io.edgebid.api.TaskEvent;
import io.edgebid.dashboard.view.Activity.Percentiles;
import io.edgebid.dashboard.view.Activity.Statistics;
import io.edgebid.dashboard.view.CityView.Entry;
import io.edgebid.dashboard.view.CityView.EntryFilter;
import io.edgebid.dashboard.view.CityView.Feed;
import io.edgebid.dashboard.view.CityView.Query;
import io.edgebid.dashboard.view.CityView.Route;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EventAggregatorTest {
    private static final long NOW_MS = 1_000_000_000;
    private static final Query ALL = new Query(120, 0, new EntryFilter(null, List.of(), false), null);

    private final EventAggregator aggregator = new EventAggregator();
    private long eventTimeMs = NOW_MS;
    private String fromSite;
    private String delay;
    private Boolean automatic;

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
        fromSite = "a";
        recordPlacement("a", "first", "offload", "b");
        long sequence = createFeed(ALL).sequence();
        recordPlacement("a", "second", "offload", "c");
        recordRefusal("b", "third", "submission");

        assertThat(createFeed(new Query(120, sequence, new EntryFilter(null, List.of(), false), null))
                        .newMoves())
                .containsExactly(new Route("a", "c"));
        assertThat(createFeed(new Query(120, 0, new EntryFilter("b", List.of(), false), null))
                        .entries())
                .extracting(Entry::task)
                .containsExactly("third", "first");
        assertThat(createFeed(new Query(120, 0, new EntryFilter(null, List.of(), true), null))
                        .entries())
                .extracting(Entry::task)
                .containsExactly("third");
    }

    @Test
    void discardsTheOldestEntriesButKeepsTheirCounts() {
        recordRefusal("old", "task", "submission");
        for (int index = 0; index < EntryLog.MAX_RETAINED_COUNT; index++) {
            recordRefusal("a", "task-" + index, "submission");
        }

        assertThat(createFeed(new Query(120, 0, new EntryFilter("old", List.of(), false), null))
                        .entries())
                .isEmpty();
        assertThat(createFeed(ALL).entries()).hasSize(EventAggregator.MAX_LISTED_COUNT);
        assertThat(createFeed(ALL).activity().total().refusedCount()).isEqualTo(EntryLog.MAX_RETAINED_COUNT + 1);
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

    @Test
    void recoveryHasTheLostHostAsItsSource() {
        recordEvent("a", EventType.STARTED, "home", "lost", null, null, null);
        recordEvent("a", EventType.HOST_UNREACHABLE, "away", "lost", null, null, null);
        recordPlacement("a", "home", "recovery", "a");
        recordPlacement("a", "away", "recovery", "b");
        recordPlacement("a", "without-history", "recovery", "c");

        assertThat(createFeed(ALL).entries())
                .extracting(Entry::from, Entry::to)
                .containsExactly(tuple(null, "c"), tuple("lost", "b"), tuple("lost", "a"));
    }

    @Test
    void countsTheGapOfALostTaskButNotOfAHostThatWasOnlyUnreachable() {
        eventTimeMs -= 10_000;
        recordEvent("a", EventType.HOST_UNREACHABLE, "lost", "b", null, null, null);
        recordEvent("a", EventType.HOST_UNREACHABLE, "kept", "c", null, null, null);
        recordEvent("a", EventType.FAILED, "failed", "a", null, null, null);
        eventTimeMs += 4_000;
        recordEvent("a", EventType.HOST_REACHABLE, "kept", "c", null, null, null);
        recordPlacement("a", "lost", "recovery", "c");
        for (String task : List.of("lost", "kept", "failed")) {
            recordStart("a", task, null);
            recordEvent("a", EventType.READY, task, "c", null, null, null);
        }

        Percentiles gapMs = createFeed(ALL).activity().serviceGapMs();
        assertThat(gapMs.count()).isEqualTo(2);
        assertThat(gapMs.p50()).isCloseTo(4_000.0, withinPercentage(1));
        assertThat(gapMs.max()).as("with the host's silence before its event").isEqualTo(6_000);
    }

    @Test
    void followsAPreparedMoveToItsServiceGap() {
        eventTimeMs -= 10_000;
        fromSite = "a";
        delay = "preparing";
        recordPlacement("a", "task", "offload", "b");
        assertThat(createFeed(ALL).activity().total())
                .as("answered before it starts")
                .isEqualTo(new Statistics(1, 0, 8, 8, 8));
        recordEvent("a", EventType.PREPARATION_ABORTED, "task", "b", null, null, null);
        recordPlacement("a", "task", "drain", "c");
        assertThat(createFeed(ALL).entries()).extracting(Entry::phase).containsExactly("preparing", "aborted");

        eventTimeMs += 3_000;
        recordEvent("a", EventType.CUTOVER, "task", "c", null, null, null);
        assertThat(createFeed(ALL).entries().getFirst().phase()).isEqualTo("cutover");
        recordEvent("a", EventType.HANDED_OVER, "task", "c", null, null, null);
        recordStart("a", "task", null);
        eventTimeMs += 40;
        recordEvent("a", EventType.READY, "task", "c", null, null, null);

        assertThat(createFeed(ALL).entries())
                .extracting(Entry::phase, Entry::serviceGapMs)
                .containsExactly(tuple(null, 40L), tuple("aborted", null));
        assertThat(createFeed(ALL).activity().serviceGapMs()).isEqualTo(new Percentiles(1, 40, 40, 40));
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a `refused` event does not identify the `placed` event of the same request",
            withExceptions = AssertionError.class)
    void countsARequestThatIsRefusedAfterItsPlacementOnce() {
        // The request began 8 ms before its placement and 12 ms before its refusal.
        eventTimeMs -= 4;
        fromSite = "a";
        delay = "preparing";
        recordPlacement("a", "task", "offload", "b");
        eventTimeMs += 4;
        delay = null;
        recordEvent("a", EventType.PREPARATION_ABORTED, "task", "b", null, null, null);
        recordRefusal("a", "task", "offload");

        assertThat(createFeed(ALL).activity().total())
                .extracting(Statistics::placedCount, Statistics::refusedCount)
                .containsExactly(0L, 1L);
    }

    @Test
    void countsNoRetryOfAnAbortedMoveAsARequest() {
        delay = "preparing";
        recordPlacement("a", "task", "offload", "b");
        recordEvent("a", EventType.PREPARATION_ABORTED, "task", "b", null, null, null);
        automatic = true;
        recordRefusal("a", "task", "offload");
        recordPlacement("a", "task", "offload", "c");
        assertThat(createFeed(ALL).activity().total()).isEqualTo(new Statistics(1, 0, 8, 8, 8));

        recordEvent("a", EventType.HANDED_OVER, "task", "c", null, null, null);
        automatic = null;
        recordPlacement("a", "task", "offload", "b");
        assertThat(createFeed(ALL).activity().total().placedCount()).isEqualTo(2);
    }

    /** Such a site never sets {@code automatic}. */
    @Test
    @ExpectedToFail(
            value = "Known issue: a site below ledger format 5 does not mark its retries",
            withExceptions = AssertionError.class)
    void countsNoRetryAtASiteOfAnOlderFormatAsARequest() {
        delay = "preparing";
        recordPlacement("a", "task", "offload", "b");
        recordEvent("a", EventType.PREPARATION_ABORTED, "task", "b", null, null, null);
        recordRefusal("a", "task", "offload");
        recordPlacement("a", "task", "offload", "c");

        assertThat(createFeed(ALL).activity().total()).isEqualTo(new Statistics(1, 0, 8, 8, 8));
    }

    @Test
    void countsNoRetryAfterItsSourceHasResumed() {
        delay = "preparing";
        recordPlacement("a", "task", "offload", "b");
        recordEvent("a", EventType.HANDED_OVER, "task", "b", null, null, null);
        recordEvent("a", EventType.RESUMED, "task", "a", null, null, null);
        automatic = true;
        recordPlacement("a", "task", "offload", "c");

        assertThat(createFeed(ALL).activity().total().placedCount()).isEqualTo(1);
    }

    @Test
    void countsAnUpdateThatReplacesAPreparingOne() {
        delay = "preparing";
        recordPlacement("a", "task", "update", "b");
        recordEvent("a", EventType.PREPARATION_ABORTED, "task", "b", null, null, null);
        recordPlacement("a", "task", "update", "c");

        assertThat(createFeed(ALL).activity().total().placedCount()).isEqualTo(2);
    }

    @Test
    void moveOfATaskThatWasNotReadyHasNoServiceGap() {
        fromSite = "a";
        recordStart("a", "task", null);
        recordPlacement("a", "task", "offload", "b");
        recordEvent("a", EventType.READY, "task", "b", null, null, null);

        assertThat(createFeed(ALL).activity().serviceGapMs().count()).isZero();
    }

    @Test
    void peakIsTheSameInEveryPeriod() {
        for (int index = 0; index < 30; index++) {
            eventTimeMs = NOW_MS - 1_000L * (index / 20);
            recordPlacement("a", "task-" + index, "submission", "a");
            recordStart("a", "task-" + index, 1.0);
        }

        assertThat(List.of(120, 1_200, 7_200))
                .map(periodS ->
                        createFeed(new Query(periodS, 0, ALL.filter(), null)).peakPlacedCount())
                .containsOnly(20);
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
        TaskEvent.Move move = cause == null
                ? null
                : new TaskEvent.Move(cause, fromSite, 5, 20, null, 8, 1, List.of(), List.of(), automatic);
        String time = Instant.ofEpochMilli(eventTimeMs).toString();
        aggregator.recordEvent(
                origin,
                new TaskEvent(
                        type, "1", time, task, host, null, null, null, waitMs, reason, move, null, null, null, delay,
                        null),
                NOW_MS);
    }
}
