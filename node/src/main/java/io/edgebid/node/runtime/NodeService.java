package io.edgebid.node.runtime;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.node.replication.ReplicatedLog;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What the HTTP API calls. Every call and callback runs on the API's event loop. */
public interface NodeService {
    /**
     * Calls {@code onReply} exactly once, before the request is 2 s old. If no leader answered by then, the reply is
     * the error {@code UNAVAILABLE}.
     */
    void handleRequest(ClientRequest request, Consumer<ClientReply> onReply);

    /**
     * The same, with the current age from {@code ageNanos}, which any thread may call. An age that is passed on as a number
     * misses a pause of the process between two readings of the clock.
     */
    default void handleRequest(ClientRequest request, LongSupplier ageNanos, Consumer<ClientReply> onReply) {
        handleRequest(request.toBuilder().setAgeNanos(ageNanos.getAsLong()).build(), onReply);
    }

    /** The status is current only in a callback of this service. */
    NodeStatus getStatus();

    /** Runs {@code reader} on the node's event loop. The default suits a service that shares the API's. */
    default <T> void readNode(Supplier<T> reader, Consumer<T> onRead) {
        onRead.accept(reader.get());
    }

    /** See {@link ReplicatedLog#forceRecovery}. */
    void forceRecovery(RecoveryLoss acceptedLoss, Consumer<ReplicatedLog.RecoveryResult> onResult);
}
