package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.transport.NettyEventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ServiceBridgeTest implements NodeService {
    private final AtomicLong clockNanos = new AtomicLong();
    private final CompletableFuture<Long> receivedAgeNanos = new CompletableFuture<>();

    @Test
    void ageIncludesAPauseJustBeforeTheNodeReadsIt() throws Exception {
        try (NettyEventLoop loop = new NettyEventLoop(Throwable::printStackTrace)) {
            ServiceBridge bridge = new ServiceBridge(new ExpiryAwareService(this, () -> false), loop, loop);

            loop.execute(() -> bridge.handleRequest(ClientRequest.getDefaultInstance(), clockNanos::get, _ -> {}));

            assertThat(receivedAgeNanos.get()).isEqualTo(4_000_000_000L);
        }
    }

    @Override
    public void handleRequest(ClientRequest request, LongSupplier ageNanos, Consumer<ClientReply> onReply) {
        clockNanos.addAndGet(4_000_000_000L);
        receivedAgeNanos.complete(ageNanos.getAsLong());
    }

    @Override
    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        handleRequest(request, request::getAgeNanos, onReply);
    }

    @Override
    public NodeStatus getStatus() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<RecoveryResult> onResult) {
        throw new UnsupportedOperationException();
    }
}
