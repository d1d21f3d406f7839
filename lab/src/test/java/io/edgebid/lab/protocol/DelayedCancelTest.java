package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.TaskState;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.http.ApiConversions;
import io.edgebid.node.http.ApiServer;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.transport.NettyEventLoop;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An HTTP/1.1 client cancels a task through a real API server, which serves a simulated site. */
@Timeout(120)
class DelayedCancelTest extends AbstractUpdateTest implements NodeService {
    private final CompletableFuture<Boolean> connectionClosed = new CompletableFuture<>();
    private final NettyEventLoop loop = new NettyEventLoop(connectionClosed::completeExceptionally);
    private final Socket socket = new Socket();
    private byte[] cancelRequest;

    @BeforeEach
    void startTaskAndConnect() throws IOException {
        startReadyTaskAt(ORIGIN, createTask(TASK));
        cancelRequest =
                "DELETE /v1/tasks/%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer token\r\nIf-Match: %s\r\nConnection: close\r\n\r\n"
                        .formatted(TASK, ApiConversions.toTaskStatus(getTask()).etag())
                        .getBytes(UTF_8);
        ApiServer server = new ApiServer(TokenFile.ofOperator("token"), this);
        Channel listener = loop.bindListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
            channel.pipeline().addLast(server);
            channel.closeFuture().addListener(_ -> connectionClosed.complete(true));
        });
        listener.config().setAutoRead(true);
        socket.connect(listener.localAddress());
    }

    @AfterEach
    void closeSockets() throws IOException {
        socket.close();
        loop.close();
    }

    @Test
    void cancelWhoseClientWaitsEndsTheTask() throws Exception {
        socket.getOutputStream().write(cancelRequest);

        assertThat(socket.getInputStream()).asString(UTF_8).startsWith("HTTP/1.1 200");
        socket.close();
        connectionClosed.get();
        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
    }

    @Test
    void lateCancelWithIfMatchSparesALaterTask() throws Exception {
        assertLateCancelSparesALaterTask(cancelRequest);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a cancel without If-Match does not say which task with its id it means",
            withExceptions = AssertionError.class)
    void lateCancelWithoutIfMatchSparesALaterTask() throws Exception {
        assertLateCancelSparesALaterTask(new String(cancelRequest, UTF_8)
                .replaceFirst("If-Match: .*\r\n", "")
                .getBytes(UTF_8));
    }

    private void assertLateCancelSparesALaterTask(byte[] request) throws Exception {
        // The client sends its cancel into a cut link, times out, and closes the connection without a reset.
        city.advanceMillis(3000);
        city.cancelTask(ORIGIN, TASK);
        assertPlaced(putTask(createTask(TASK)), ORIGIN);
        awaitReady(TASK);

        // The link heals, and the client's kernel retransmits the request and the FIN.
        socket.getOutputStream().write(request);
        socket.close();
        connectionClosed.get();

        assertThat(getTask().getState()).as("state of the later task").isEqualTo(TaskState.TASK_STATE_RUNNING);
    }

    /** Runs on the server's thread, while the test's thread waits for {@code connectionClosed}. */
    @Override
    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        onReply.accept(city.awaitReply(city.startRequest(ORIGIN, request.toBuilder())));
    }

    @Override
    public NodeStatus getStatus() {
        return city.getLeader(ORIGIN).getStatus();
    }

    @Override
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<RecoveryResult> onResult) {
        throw new UnsupportedOperationException("the test sends only cancels");
    }
}
