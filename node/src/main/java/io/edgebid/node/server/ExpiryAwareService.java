package io.edgebid.node.server;

import io.edgebid.api.NodeHealth.Reason;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.node.replication.ReplicatedLog;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Reports a node as not ready once its certificate has expired. It keeps working until a connection closes. */
record ExpiryAwareService(NodeService node, BooleanSupplier isExpired) implements NodeService {
    @Override
    public NodeStatus getStatus() {
        NodeStatus status = node.getStatus();
        return isExpired.getAsBoolean()
                ? new NodeStatus(Reason.CERTIFICATE_EXPIRED, status.leader(), status.voter())
                : status;
    }

    @Override
    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        node.handleRequest(request, onReply);
    }

    @Override
    public void handleRequest(ClientRequest request, LongSupplier ageNanos, Consumer<ClientReply> onReply) {
        node.handleRequest(request, ageNanos, onReply);
    }

    @Override
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<ReplicatedLog.RecoveryResult> onResult) {
        node.forceRecovery(acceptedLoss, onResult);
    }
}
