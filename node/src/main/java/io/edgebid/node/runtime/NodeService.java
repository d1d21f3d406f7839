package io.edgebid.node.runtime;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.node.replication.ReplicatedLog;
import java.util.function.Consumer;

/** What the HTTP API calls. Every call and callback runs on the node's event loop. */
public interface NodeService {
    /**
     * Calls {@code onReply} exactly once, before the request is 2 s old. If no leader answered by then, the reply is
     * the error {@code UNAVAILABLE}.
     */
    void handleRequest(ClientRequest request, Consumer<ClientReply> onReply);

    NodeStatus getStatus();

    /** See {@link ReplicatedLog#forceRecovery}. */
    void forceRecovery(Consumer<ReplicatedLog.RecoveryResult> onResult);
}
