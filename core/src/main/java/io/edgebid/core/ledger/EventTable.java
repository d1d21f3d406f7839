package io.edgebid.core.ledger;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventGap;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.EventQuery;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The events of this origin's tasks, oldest first. Every event behind the horizon is retained. Before it, only the last
 * few of each existing task are, so that a flood of refusals or short sessions does not erase the histories of
 * long-lived tasks.
 */
public final class EventTable {
    /** In events. Bounds the time for which one query blocks the leader. */
    public static final int MAX_PAGE_SIZE = 200;
    /** In events. A task's history is one reply, without pages. */
    static final int MAX_HISTORY_SIZE = 100;
    /** Bounds the events' part of the heap and of a snapshot. Past it, the table is compacted. */
    static final long MAX_SIZE_BYTES = 8L << 20;

    // What a compaction retains behind the horizon, and before it.
    /** A compaction keeps this much without gaps, for readers of the stream that lag. */
    private static final long RECENT_SIZE_BYTES = 4L << 20;
    /** It keeps this much of older task histories. The rest stays free, so that compactions are rare. */
    private static final long ARCHIVE_SIZE_BYTES = 2L << 20;
    /** Keeps a task that restarts often from displacing the histories of others. */
    private static final int MAX_ARCHIVED_COUNT_PER_TASK = 12;

    /** Ends a page of large events early. */
    private static final int MAX_PAGE_BYTES = 128 << 10;
    /** What an event takes on the heap beyond its encoded size. */
    private static final int ROW_OVERHEAD_BYTES = 150;

    private static final Comparator<Event> ID_ORDER = Comparator.comparingLong(Event::getId);

    private final Function<String, @Nullable TaskRecord> taskFinder;
    private final IntSupplier formatVersion;
    private List<Event> events = new ArrayList<>();
    private EventCursor horizon;
    private long sizeBytes;

    EventTable(EventCursor horizon, Function<String, @Nullable TaskRecord> taskFinder, IntSupplier formatVersion) {
        this.formatVersion = formatVersion;
        this.horizon = horizon;
        this.taskFinder = taskFinder;
    }

    public static EventCursor toCursor(Event event) {
        return EventCursor.newBuilder()
                .setId(event.getId())
                .setUnixMillis(event.getUnixMillis())
                .build();
    }

    public static EventDetails parseDetails(Event event) {
        try {
            return EventDetails.parseFrom(event.getDetails());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the details of event " + event.getId() + " are not an EventDetails", e);
        }
    }

    /** Returns the matching events behind the query's cursor, or behind the nearest valid position and with a gap. */
    public EventPage findPage(EventQuery query) {
        EventCursor after = query.hasAfter() ? query.getAfter() : getCursorBefore(events.size());
        int index = findIndexAfter(Math.max(after.getId(), horizon.getId()));
        EventPage.Builder page = EventPage.newBuilder().setStart(getCursorBefore(index));
        if (!page.getStart().equals(after)) {
            page.setGap(
                    after.getId() < horizon.getId() ? EventGap.EVENT_GAP_EXPIRED : EventGap.EVENT_GAP_UNKNOWN_CURSOR);
        }
        int limit = query.getLimit() > 0 ? Math.min(query.getLimit(), MAX_PAGE_SIZE) : MAX_PAGE_SIZE;
        int pageBytes = 0;
        while (index < events.size() && page.getEventsCount() < limit && pageBytes < MAX_PAGE_BYTES) {
            Event event = events.get(index++);
            if (matches(event, query)) {
                page.addEvents(event);
                pageBytes += event.getSerializedSize();
            }
        }
        return page.setEnd(getCursorBefore(index))
                .setTruncated(index < events.size())
                .build();
    }

    /** Returns the newest events of a task id. An index by task would cost every append more than this scan saves. */
    public EventPage findHistory(String taskId) {
        List<Event> history = new ArrayList<>();
        for (int index = events.size() - 1; index >= 0 && history.size() <= MAX_HISTORY_SIZE; index--) {
            if (events.get(index).getTaskId().equals(taskId)) {
                history.add(events.get(index));
            }
        }
        boolean complete = !history.isEmpty() && history.size() <= MAX_HISTORY_SIZE && isSubmission(history.getLast());
        return EventPage.newBuilder()
                .addAllEvents(history.subList(0, Math.min(history.size(), MAX_HISTORY_SIZE))
                        .reversed())
                .setTruncated(!complete)
                .build();
    }

    /** Returns the wall clock of the last event of a task id other than a refusal, or else that of the horizon, which is later. 0 if there is neither. */
    public long findLastUnixMillis(String taskId) {
        return events.reversed().stream()
                .filter(event -> event.getTaskId().equals(taskId) && event.getKind() != EventKind.EVENT_KIND_REFUSED)
                .mapToLong(Event::getUnixMillis)
                .findFirst()
                .orElse(horizon.getUnixMillis());
    }

    EventCursor getHorizon() {
        return horizon;
    }

    void append(Event event) {
        events.add(event);
        sizeBytes += estimateSize(event);
        if (sizeBytes > MAX_SIZE_BYTES) {
            compact();
        }
    }

    void export(Ledger.RecordSink sink) {
        events.forEach(event -> sink.accept(LedgerRecord.newBuilder().setAppendEvent(event), Timing.NEVER));
    }

    /** Depends only on replicated state, so every replica discards the same events, with no record for it. */
    private void compact() {
        int recentIndex = events.size();
        for (sizeBytes = 0; sizeBytes < RECENT_SIZE_BYTES; ) {
            sizeBytes += estimateSize(events.get(--recentIndex));
        }
        horizon = getCursorBefore(recentIndex);
        List<Event> retained = new ArrayList<>();
        for (List<Event> history : rankHistories(events.subList(0, recentIndex))) {
            if (sizeBytes >= RECENT_SIZE_BYTES + ARCHIVE_SIZE_BYTES) {
                break;
            }
            for (Event event : history) {
                retained.add(event);
                sizeBytes += estimateSize(event);
            }
        }
        retained.sort(ID_ORDER);
        retained.addAll(events.subList(recentIndex, events.size()));
        events = retained;
    }

    /** Returns the last events of each existing task: live tasks from the oldest on, then ended ones from the newest. */
    private List<List<Event>> rankHistories(List<Event> candidates) {
        Map<String, List<Event>> historiesByTaskId = new LinkedHashMap<>();
        // A replica of an earlier release discards every refusal.
        boolean keepsRefusals = formatVersion.getAsInt() >= Formats.RELEASE_0_5;
        for (Event event : candidates) {
            if (keepsRefusals || event.getKind() != EventKind.EVENT_KIND_REFUSED) {
                historiesByTaskId
                        .computeIfAbsent(event.getTaskId(), _ -> new ArrayList<>())
                        .add(event);
            }
        }
        List<List<Event>> live = new ArrayList<>();
        List<List<Event>> ended = new ArrayList<>();
        historiesByTaskId.forEach((taskId, history) -> {
            TaskRecord task = taskFinder.apply(taskId);
            if (task != null) {
                int firstIndex = Math.max(0, history.size() - MAX_ARCHIVED_COUNT_PER_TASK);
                (TaskTable.hasEnded(task) ? ended : live).add(history.subList(firstIndex, history.size()));
            }
        });
        live.addAll(ended.reversed());
        return live;
    }

    private int findIndexAfter(long id) {
        int index =
                Collections.binarySearch(events, Event.newBuilder().setId(id).build(), ID_ORDER);
        return index >= 0 ? index + 1 : -index - 1;
    }

    private EventCursor getCursorBefore(int index) {
        if (index == 0 || events.get(index - 1).getId() <= horizon.getId()) {
            return horizon;
        }
        return toCursor(events.get(index - 1));
    }

    private static boolean isSubmission(Event event) {
        EventDetails details = parseDetails(event);
        return details.hasMove() && details.getMove().getCause() == MoveCause.MOVE_CAUSE_SUBMISSION;
    }

    private static boolean matches(Event event, EventQuery query) {
        // Every reader of the stream must learn of a gap.
        if (event.getKind() == EventKind.EVENT_KIND_GAP) {
            return query.getStream();
        }
        return (query.getTaskId().isEmpty() || query.getTaskId().equals(event.getTaskId()))
                && (query.getKindsCount() == 0 || query.getKindsValueList().contains(event.getKindValue()))
                && (!query.hasSinceUnixMillis() || event.getUnixMillis() >= query.getSinceUnixMillis())
                && (!query.hasUntilUnixMillis() || event.getUnixMillis() < query.getUntilUnixMillis());
    }

    private static int estimateSize(Event event) {
        return event.getSerializedSize() + ROW_OVERHEAD_BYTES;
    }
}
