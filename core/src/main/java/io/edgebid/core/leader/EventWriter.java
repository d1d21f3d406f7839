package io.edgebid.core.leader;

import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.LedgerRecord;
import java.util.function.LongSupplier;

/** Appends each event in the transaction of the change that it describes, so that it needs no commit of its own. */
public final class EventWriter {
    private final LeaderContext context;
    private final LongSupplier unixMillisClock;
    private long appendedCount;

    /** {@code unixMillisClock} labels events and statuses. */
    public EventWriter(LeaderContext context, LongSupplier unixMillisClock) {
        this.context = context;
        this.unixMillisClock = unixMillisClock;
    }

    /** Returns the number of events of this term. */
    public long getAppendedCount() {
        return appendedCount;
    }

    public long getUnixMillis() {
        return unixMillisClock.getAsLong();
    }

    public void appendEvent(EventKind kind, String taskId, EventDetails.Builder details) {
        appendedCount++;
        context.write(LedgerRecord.newBuilder()
                .setAppendEvent(Event.newBuilder()
                        .setId(context.generateId())
                        .setUnixMillis(getUnixMillis())
                        .setKind(kind)
                        .setTaskId(taskId)
                        .setDetails(details.build().toByteString())));
    }
}
