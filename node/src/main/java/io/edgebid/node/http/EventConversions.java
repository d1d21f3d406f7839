package io.edgebid.node.http;

import io.edgebid.api.EventType;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.RefusalListing;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskEvent.OfferResult;
import io.edgebid.api.TaskHistory;
import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventGap;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.MoveTrace;
import io.edgebid.core.proto.OfferTrace;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts the core's events and cursors to those of the API. */
final class EventConversions {
    private static final Map<EventGap, String> GAP_CODES = ApiConversions.deriveCodes(EventGap.class, "EVENT_GAP_");
    private static final String KIND_PREFIX = "EVENT_KIND_";
    private static final Pattern CURSOR = Pattern.compile("([0-9a-f]{1,16})-([0-9a-f]{1,16})");

    private EventConversions() {}

    static EventCursor parseCursor(String text) {
        if (text.equals(TaskEvent.FIRST_CURSOR)) {
            return EventCursor.getDefaultInstance();
        }
        Matcher matcher = CURSOR.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("after must be 0 or the cursor of an event, got " + text);
        }
        return EventCursor.newBuilder()
                .setId(Long.parseUnsignedLong(matcher.group(1), 16))
                .setUnixMillis(Long.parseUnsignedLong(matcher.group(2), 16))
                .build();
    }

    static Set<EventKind> parseKinds(String text) {
        Set<EventKind> kinds = EnumSet.noneOf(EventKind.class);
        for (String name : text.split(",", -1)) {
            String kindName = KIND_PREFIX + name.strip().toUpperCase(Locale.ROOT);
            // A gap is sent whatever the types.
            kinds.add(EnumSet.complementOf(EnumSet.of(EventKind.EVENT_KIND_GAP)).stream()
                    .filter(kind -> kind.name().equals(kindName))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("type must list values from %s, got %s"
                            .formatted(
                                    EnumSet.range(EventType.PLACED, EventType.QUARANTINE_ENDED)
                                            .toString()
                                            .toLowerCase(Locale.ROOT),
                                    name))));
        }
        return kinds;
    }

    /** Returns a gap if the page has one, and then its events or else a heartbeat. */
    static List<TaskEvent> toStreamLines(EventPage page, long nowUnixMillis) {
        List<TaskEvent> lines = new ArrayList<>();
        String now = ApiConversions.formatTime(nowUnixMillis);
        if (page.getGap() != EventGap.EVENT_GAP_NONE) {
            lines.add(TaskEvent.createMarker(
                    EventType.GAP, formatCursor(page.getStart()), now, GAP_CODES.get(page.getGap())));
        }
        lines.addAll(toTaskEvents(page));
        if (page.getEventsCount() == 0 || (page.getIncomplete() && !page.getTruncated())) {
            String reason = page.getIncomplete() ? TaskEvent.INCOMPLETE_REASON : null;
            lines.add(TaskEvent.createMarker(EventType.HEARTBEAT, formatCursor(page.getEnd()), now, reason));
        }
        return lines;
    }

    static TaskHistory toTaskHistory(String taskId, EventPage page) {
        return new TaskHistory(taskId, toTaskEvents(page), page.getTruncated());
    }

    static RefusalListing toRefusalListing(EventPage page) {
        return new RefusalListing(
                toTaskEvents(page),
                page.getTruncated() ? formatCursor(page.getEnd()) : null,
                page.getGap() == EventGap.EVENT_GAP_NONE
                        ? null
                        : ApiConversions.formatTime(page.getStart().getUnixMillis()));
    }

    private static List<TaskEvent> toTaskEvents(EventPage page) {
        return page.getEventsList().stream().map(EventConversions::toTaskEvent).toList();
    }

    private static TaskEvent toTaskEvent(Event event) {
        EventDetails details = EventTable.parseDetails(event);
        boolean located = !details.getSite().isEmpty();
        return new TaskEvent(
                EventType.valueOf(event.getKind().name().substring(KIND_PREFIX.length())),
                formatCursor(EventTable.toCursor(event)),
                ApiConversions.formatTime(event.getUnixMillis()),
                ApiConversions.emptyToNull(event.getTaskId()),
                located ? details.getSite() : null,
                located ? details.getMachine() : null,
                details.getFencingToken() > 0 ? details.getFencingToken() : null,
                ApiConversions.emptyToNull(details.getEndpoint()),
                details.hasWaitMicros() ? toMillis(details.getWaitMicros()) : null,
                details.getMove().hasReason()
                        ? ApiConversions.REFUSAL_CODES.get(details.getMove().getReason())
                        : event.getKind() == EventKind.EVENT_KIND_GAP ? TaskEvent.TAKEOVER_REASON : null,
                details.hasMove() ? toMove(details.getMove()) : null,
                ApiConversions.emptyToNull(details.getDetail()),
                details.getFailureCount() > 0 ? details.getFailureCount() : null,
                ApiConversions.emptyToNull(details.getSlotsList()),
                details.getPreparing() ? PlacementAnswer.DELAY_PREPARING : null,
                event.getKind() == EventKind.EVENT_KIND_CUTOVER ? details.getForced() : null);
    }

    private static TaskEvent.Move toMove(MoveTrace move) {
        return new TaskEvent.Move(
                Objects.requireNonNull(ApiConversions.CAUSE_CODES.get(move.getCause())),
                ApiConversions.emptyToNull(move.getFromSite()),
                move.getPriority(),
                move.getLatencyLimitMs(),
                move.hasRttMs() ? move.getRttMs() : null,
                toMillis(move.getDecisionMicros()),
                move.getRoundCount(),
                move.getOffersList().stream().map(EventConversions::toOffer).toList(),
                ApiConversions.toCandidates(move.getCandidatesList()),
                move.getAutomatic() ? Boolean.TRUE : null);
    }

    private static TaskEvent.Offer toOffer(OfferTrace offer) {
        OfferResult result;
        if (offer.hasPrice()) {
            result = offer.getWon() ? OfferResult.WON : OfferResult.LOST;
        } else {
            result = offer.hasReason() ? OfferResult.DECLINED : OfferResult.NO_REPLY;
        }
        return new TaskEvent.Offer(
                offer.getRound(),
                offer.getSite(),
                result,
                offer.hasPrice() ? roundToThousandths(offer.getPrice()) : null,
                offer.hasReason() ? ApiConversions.DECLINE_CODES.get(offer.getReason()) : null,
                roundToThousandths(offer.getRttMs()),
                toMillis(offer.getAskedMicros()),
                offer.hasRepliedMicros() ? toMillis(offer.getRepliedMicros()) : null);
    }

    private static String formatCursor(EventCursor cursor) {
        return cursor.getId() == 0
                ? TaskEvent.FIRST_CURSOR
                : Long.toHexString(cursor.getId()) + "-" + Long.toHexString(cursor.getUnixMillis());
    }

    private static double toMillis(long micros) {
        return micros / 1000.0;
    }

    private static double roundToThousandths(float value) {
        return Math.round(value * 1000.0) / 1000.0;
    }
}
