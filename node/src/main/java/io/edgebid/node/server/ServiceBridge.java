package io.edgebid.node.server;

import io.edgebid.api.NodeHealth.Reason;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.replication.ReplicatedLog;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Connects the API's event loop to the node's. Connections, TLS, HTTP and JSON then take no time from Raft and the leases,
 * however many clients there are (journal/admission-queue.md).
 */
final class ServiceBridge implements NodeService {
    private final NodeService node;
    private final LoopMailbox toNode;
    private final LoopMailbox toApi;
    /** As of the node's latest result. Confined to the API's loop. */
    private NodeStatus status = new NodeStatus(Reason.NO_LEADER, false, false);

    ServiceBridge(NodeService node, EventLoop nodeLoop, EventLoop apiLoop) {
        this.node = node;
        this.toNode = new LoopMailbox(apiLoop, nodeLoop);
        this.toApi = new LoopMailbox(nodeLoop, apiLoop);
    }

    @Override
    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        long sentNanos = System.nanoTime();
        handleRequest(request, () -> request.getAgeNanos() + System.nanoTime() - sentNanos, onReply);
    }

    @Override
    public void handleRequest(ClientRequest request, LongSupplier ageNanos, Consumer<ClientReply> onReply) {
        toNode.sendTask(() -> node.handleRequest(request, ageNanos, reply -> returnResult(reply, onReply)));
    }

    @Override
    public NodeStatus getStatus() {
        return status;
    }

    @Override
    public <T> void readNode(Supplier<T> reader, Consumer<T> onRead) {
        toNode.sendTask(() -> returnResult(reader.get(), onRead));
    }

    @Override
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<ReplicatedLog.RecoveryResult> onResult) {
        toNode.sendTask(() -> node.forceRecovery(acceptedLoss, result -> returnResult(result, onResult)));
    }

    /** Called on the node's loop. Runs {@code task} on the API's, after every reply given so far. */
    void executeAfterReplies(Runnable task) {
        toApi.sendTask(task);
    }

    private <T> void returnResult(T result, Consumer<T> onResult) {
        NodeStatus current = node.getStatus();
        toApi.sendTask(() -> {
            status = current;
            onResult.accept(result);
        });
    }
}
