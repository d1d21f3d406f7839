package io.edgebid.core.controller;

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
    /** A few milliseconds of work. */
    static final int MAX_BATCH_COUNT = 128;

    /** Further requests are dropped, and their gateways send them again. This is two of the largest sheds. */
    static final int MAX_REQUEST_COUNT = 20_000;

    record Entry(Caller caller, ClientRequest request, long firstSentNanos) {}

    private final SequencedMap<Caller, Entry> entriesByCaller = new LinkedHashMap<>();

    /** Ignores a gateway's repetition of a request that is still here. */
    void addRequest(Caller caller, ClientRequest request, long nowNanos) {
        if (entriesByCaller.size() < MAX_REQUEST_COUNT) {
            entriesByCaller.putIfAbsent(caller, new Entry(caller, request, nowNanos - request.getAgeNanos()));
        }
    }

    boolean isEmpty() {
        return entriesByCaller.isEmpty();
    }

    /** Removes the oldest requests, up to {@link #MAX_BATCH_COUNT}, and passes each to {@code handler}. */
    void takeBatch(Consumer<Entry> handler) {
        for (int count = 0; count < MAX_BATCH_COUNT && !entriesByCaller.isEmpty(); count++) {
            handler.accept(entriesByCaller.pollFirstEntry().getValue());
        }
    }
}
