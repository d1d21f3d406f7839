package io.edgebid.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.edgebid.core.model.Timing;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.transport.NettyEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RequestAgeTest {
    @Test
    void includesTheTimeInTheKernelsQueues() throws IOException, InterruptedException {
        assumeTrue(Epoll.isAvailable());
        try (TestServer service = new TestServer(ApiServer.Limits.DEFAULT);
                NettyEventLoop loop = new NettyEventLoop(_ -> {})) {
            ApiServer server = new ApiServer(TokenFile.ofOperator("secret"), service, ApiServer.Limits.DEFAULT);
            Channel listener = loop.bindListener(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    channel -> channel.pipeline().addLast(server));
            try (TestConnection connection = new TestConnection(listener.localAddress(), null)) {
                connection.sendText(TestConnection.formatRequest("POST /v1/tasks/a/offload", ""));
                Thread.sleep(200);
                listener.config().setAutoRead(true);

                assertThat(connection.readResponse().status()).isEqualTo(200);
                assertThat(service.requests.getFirst().getAgeNanos()).isGreaterThan(Timing.fromMillis(180));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestBeforeAnotherInAStalledNodesSocketKeepsItsAge(boolean http2) throws Exception {
        assumeTrue(Epoll.isAvailable());
        try (TestServer server = new TestServer(ApiServer.Limits.DEFAULT);
                TestConnection pipeline = server.openConnection();
                Http2TestClient client = server.openHttp2Connection(new Http2Settings())) {
            client.sendRequest("POST /v1/tasks/warm/offload").body().join();
            server.requests.clear();

            CompletableFuture<Boolean> stall = server.blockLoop();
            for (String taskId : List.of("old", "new")) {
                String target = "POST /v1/tasks/" + taskId + "/offload";
                if (http2) {
                    var _ = client.sendRequest(target);
                } else {
                    pipeline.sendText(TestConnection.formatRequest(target, ""));
                }
                Thread.sleep(taskId.equals("old") ? 2500 : 100);
            }
            stall.complete(true);
            while (server.requests.size() < 2) {
                Thread.sleep(10);
            }

            assertThat(server.requests.get(0).getAgeNanos()).isGreaterThan(Timing.fromMillis(2500));
            assertThat(server.requests.get(1).getAgeNanos()).isLessThan(Timing.REQUEST_TIMEOUT);
        }
    }
}
