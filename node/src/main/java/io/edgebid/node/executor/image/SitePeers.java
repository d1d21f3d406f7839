package io.edgebid.node.executor.image;

import io.edgebid.core.proto.NodeCall;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The other nodes of this node's site. Callable from any thread. */
public interface SitePeers {
    int getOwnIndex();

    List<Integer> listPeers();

    /** Completes with the default instance if no reply came in time. */
    CompletableFuture<NodeCall> sendCall(int node, NodeCall.Builder query);
}
