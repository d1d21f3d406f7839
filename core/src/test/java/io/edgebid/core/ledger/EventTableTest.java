package io.edgebid.core.ledger;

import static io.edgebid.core.proto.EventGap.EVENT_GAP_EXPIRED;
import static io.edgebid.core.proto.EventGap.EVENT_GAP_NONE;
import static io.edgebid.core.proto.EventGap.EVENT_GAP_UNKNOWN_CURSOR;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_PLACED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.EventQuery;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTrace;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTableTest {
    private static final EventCursor FIRST = EventCursor.getDefaultInstance();
    private static final int EVENT_BYTES = 1000;
    private static final int OVERFLOW_COUNT = (int) (EventTable.MAX_SIZE_BYTES / EVENT_BYTES);

    private final EventTable table = new EventTable(FIRST, EventTableTest::findTask, () -> Ledger.FORMAT_VERSION);
    private long lastId;

    @Test
    void pagesListEachMatchingEventOnce() {
        List<Event> expected = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            appendEvents(1, EVENT_KIND_PLACED, "a");
            expected.add(appendEvents(1, EVENT_KIND_REFUSED, "a"));
            appendEvents(1, EVENT_KIND_REFUSED, "b");
        }
        EventQuery.Builder query = EventQuery.newBuilder().setTaskId("a").addKinds(EVENT_KIND_REFUSED);

        assertThat(listAll(query)).isEqualTo(expected);
        assertThat(listAll(query.setLimit(1)
                        .setSinceUnixMillis(expected.get(10).getUnixMillis())
                        .setUntilUnixMillis(expected.get(20).getUnixMillis())))
                .isEqualTo(expected.subList(10, 20));
    }

    @Test
    void queryWithoutCursorStartsBehindTheNewestEvent() {
        Event newest = appendEvents(3, EVENT_KIND_PLACED, "a");

        EventPage page = table.findPage(EventQuery.getDefaultInstance());

        assertThat(page.getEventsList()).isEmpty();
        assertThat(page.getGap()).isEqualTo(EVENT_GAP_NONE);
        assertThat(page.getEnd()).isEqualTo(EventTable.toCursor(newest));
    }

    @Test
    void gapIsReportedExactlyWhenTheNextEventWasDiscarded() {
        List<Event> appended = new ArrayList<>();
        for (int index = 0; index < OVERFLOW_COUNT; index++) {
            appended.add(appendEvents(1, EVENT_KIND_REFUSED, "a"));
        }

        assertThat(findAfter(FIRST).getGap()).isEqualTo(EVENT_GAP_EXPIRED);
        for (int index = 1; index < appended.size(); index++) {
            EventPage page = findAfter(EventTable.toCursor(appended.get(index - 1)));
            assertThat(page.getGap())
                    .isEqualTo(page.getEvents(0).equals(appended.get(index)) ? EVENT_GAP_NONE : EVENT_GAP_EXPIRED);
            assertThat(findAfter(page.getStart()).getGap()).isEqualTo(EVENT_GAP_NONE);
        }
    }

    @Test
    void cursorOfNoEventIsUnknown() {
        EventCursor cursor = EventTable.toCursor(appendEvents(1, EVENT_KIND_PLACED, "a"));
        appendEvents(1, EVENT_KIND_PLACED, "a");

        assertThat(List.of(
                        cursor.toBuilder().setUnixMillis(1),
                        cursor.toBuilder().setId(cursor.getId() + 1),
                        cursor.toBuilder().setId(Long.MAX_VALUE)))
                .map(unknown -> findAfter(unknown.build()).getGap())
                .containsOnly(EVENT_GAP_UNKNOWN_CURSOR);
    }

    @Test
    void compactedHistoryKeepsItsRefusals() {
        appendEvents(1, EVENT_KIND_PLACED, "existing");
        appendEvents(1, EVENT_KIND_REFUSED, "existing");
        EventPage expected = table.findHistory("existing");

        appendEvents(OVERFLOW_COUNT, EVENT_KIND_PLACED, "other");

        assertThat(table.findHistory("existing")).isEqualTo(expected);
    }

    @Test
    void refusalsDoNotDisplaceTheHistoryOfAnExistingTask() {
        Event submission = appendEvents(1, EVENT_KIND_PLACED, "existing");
        appendEvents(1, EVENT_KIND_PLACED, "removed");

        appendEvents(3 * OVERFLOW_COUNT, EVENT_KIND_REFUSED, "existing-refused");

        assertThat(table.findHistory("existing"))
                .isEqualTo(EventPage.newBuilder().addEvents(submission).build());
        assertThat(table.findHistory("removed").getEventsList()).isEmpty();
        assertThat(table.findHistory("existing-refused"))
                .extracting(EventPage::getEventsCount, EventPage::getTruncated)
                .containsExactly(EventTable.MAX_HISTORY_SIZE, true);
        assertThat(exportEvents(table)).hasSizeLessThan(OVERFLOW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"existing-live-", "existing-ended-"})
    void shortSessionsDoNotDisplaceTheHistoryOfALongLivedTask(String sessionPrefix) {
        appendEvents(3, EVENT_KIND_PLACED, "existing-camera");
        EventPage expected = table.findHistory("existing-camera");

        for (int index = 0; index < OVERFLOW_COUNT; index++) {
            appendEvents(3, EVENT_KIND_PLACED, sessionPrefix + index);
        }

        assertThat(table.findHistory("existing-camera")).isEqualTo(expected);
    }

    @Test
    void restoredTableDiscardsTheSameEvents() {
        for (int index = 0; index < OVERFLOW_COUNT; index++) {
            appendEvents(2, EVENT_KIND_PLACED, "existing-" + index);
        }
        EventTable restored = new EventTable(table.getHorizon(), EventTableTest::findTask, () -> Ledger.FORMAT_VERSION);
        exportEvents(table).forEach(restored::append);

        for (int index = 0; index < OVERFLOW_COUNT; index++) {
            restored.append(appendEvents(1, EVENT_KIND_REFUSED, "a"));
        }

        assertThat(restored.getHorizon()).isEqualTo(table.getHorizon());
        assertThat(exportEvents(restored)).isEqualTo(exportEvents(table)).hasSizeLessThan(OVERFLOW_COUNT);
    }

    private static @Nullable TaskRecord findTask(String taskId) {
        TaskState state = taskId.contains("ended") ? TaskState.TASK_STATE_COMPLETED : TaskState.TASK_STATE_RUNNING;
        return taskId.startsWith("existing")
                ? TaskRecord.newBuilder().setState(state).build()
                : null;
    }

    /** Returns the last appended event. */
    private Event appendEvents(int count, EventKind kind, String taskId) {
        Event.Builder event = Event.newBuilder()
                .setKind(kind)
                .setTaskId(taskId)
                .setDetails(EventDetails.newBuilder()
                        .setEndpoint("e".repeat(EVENT_BYTES))
                        .setMove(MoveTrace.newBuilder().setCause(MoveCause.MOVE_CAUSE_SUBMISSION))
                        .build()
                        .toByteString());
        for (int index = 0; index < count; index++) {
            lastId += 2;
            table.append(event.setId(lastId).setUnixMillis(1000 + lastId).build());
        }
        return event.build();
    }

    private EventPage findAfter(EventCursor cursor) {
        return table.findPage(
                EventQuery.newBuilder().setAfter(cursor).setLimit(1).build());
    }

    private List<Event> listAll(EventQuery.Builder query) {
        EventPage page = table.findPage(query.setAfter(FIRST).build());
        List<Event> events = new ArrayList<>(page.getEventsList());
        while (page.getTruncated()) {
            page = table.findPage(query.setAfter(page.getEnd()).build());
            events.addAll(page.getEventsList());
        }
        return events;
    }

    private static List<Event> exportEvents(EventTable source) {
        List<Event> events = new ArrayList<>();
        source.export((record, _) -> events.add(record.getAppendEvent()));
        return events;
    }
}
