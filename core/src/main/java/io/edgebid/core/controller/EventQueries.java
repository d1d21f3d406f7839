package io.edgebid.core.controller;

import io.edgebid.core.leader.EventWriter;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.EventGap;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.EventQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Answers queries for events, and holds a stream's query until an event matches. Like every reply, a page leaves only
 * after the records before it have committed.
 */
final class EventQueries {
    /** Leaves time for a failover before the forwarder's deadline. It is the event stream's heartbeat interval. */
    private static final long WAIT_TIMEOUT = Timing.fromMillis(1000);

    private final LeaderContext context;
    private final EventWriter recorder;
    private final RequestTable requests;
    /** Bounded by each node's limit of streams. */
    private final Map<RequestTable.Caller, EventQuery> waitingQueries = new LinkedHashMap<>();

    private long reviewedCount;
    private BooleanSupplier isOmittingTasks = () -> false;

    EventQueries(LeaderContext context, EventWriter recorder, RequestTable requests) {
        this.context = context;
        this.recorder = recorder;
        this.requests = requests;
    }

    /** {@code check} tells whether the site's events lack those of failover tasks now. */
    void setOmissionCheck(BooleanSupplier check) {
        isOmittingTasks = check;
    }

    void handleQuery(RequestTable.Caller caller, EventQuery query, long firstSentNanos) {
        if (waitingQueries.putIfAbsent(caller, query) == null) {
            reviewQuery(caller, !query.getWait());
            if (waitingQueries.containsKey(caller)) {
                context.scheduleAt(firstSentNanos + WAIT_TIMEOUT, () -> reviewQuery(caller, true));
            }
        }
    }

    /** Called after each batch of inputs, so that a reply shares the commit of its events. */
    void reviewWaitingQueries() {
        if (!waitingQueries.isEmpty() && reviewedCount != recorder.getAppendedCount()) {
            reviewedCount = recorder.getAppendedCount();
            List.copyOf(waitingQueries.keySet()).forEach(caller -> reviewQuery(caller, false));
        }
    }

    private void reviewQuery(RequestTable.Caller caller, boolean due) {
        EventQuery query = waitingQueries.get(caller);
        if (query == null) {
            return;
        }
        EventPage page = context.getLedger().getEvents().findPage(query);
        if (due || page.getEventsCount() > 0 || page.getGap() != EventGap.EVENT_GAP_NONE) {
            waitingQueries.remove(caller);
            // A deposed leader would take its successor's cursor for a gap.
            context.requireLeadership();
            requests.sendReply(
                    caller,
                    ClientReply.newBuilder()
                            .setEvents(page.toBuilder().setIncomplete(isOmittingTasks.getAsBoolean()))
                            .build());
        } else {
            waitingQueries.put(caller, query.toBuilder().setAfter(page.getEnd()).build());
        }
    }
}
