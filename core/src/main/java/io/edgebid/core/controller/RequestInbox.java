package io.edgebid.core.controller;

import io.edgebid.core.leader.TimeSlice;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.origin.RequestTable.Caller;
import io.edgebid.core.proto.ClientRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The client requests that the leader has received and not yet examined. Each batch takes only a few, so that Raft, lease
 * renewals and worker reports never wait behind the thousands that a burst or a failover delivers at once.
 */
final class RequestInbox {

    record Entry(Caller caller, ClientRequest request, long firstSentNanos) {}

    private final SequencedMap<Caller, Entry> entriesByCaller = new LinkedHashMap<>();

    /** Ignores a forwarder's repetition of a request that is still here. A full inbox drops it, and the forwarder repeats it. */
    void addRequest(Caller caller, ClientRequest request, long nowNanos) {
        if (entriesByCaller.size() < WorkLimits.MAX_BACKLOG_COUNT) {
            entriesByCaller.putIfAbsent(caller, new Entry(caller, request, nowNanos - request.getAgeNanos()));
        }
    }

    boolean isEmpty() {
        return entriesByCaller.isEmpty();
    }

    /** Removes the oldest requests, up to a batch's limit, and passes each to {@code handler}. */
    void takeBatch(boolean admissionBacklogged, TimeSlice slice, Consumer<Entry> handler) {
        for (int count = 0; !entriesByCaller.isEmpty() && count < getBatchLimit(admissionBacklogged); count++) {
            handler.accept(entriesByCaller.pollFirstEntry().getValue());
            if (slice.isOver()) {
                return;
            }
        }
    }

    /**
     * A request that only joins the admission queue is little work. It must not wait here, where neither its priority
     * nor its deadline counts (journal/admission-queue.md).
     */
    private int getBatchLimit(boolean admissionBacklogged) {
        ClientRequest next = entriesByCaller.firstEntry().getValue().request();
        return admissionBacklogged && (next.hasSubmit() || next.hasPutTask() || next.hasOffloadTaskId())
                ? WorkLimits.MAX_OPEN_REQUEST_COUNT
                : WorkLimits.MAX_REQUESTS_PER_BATCH;
    }
}
