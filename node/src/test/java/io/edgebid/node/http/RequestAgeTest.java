package io.edgebid.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.edgebid.core.model.Timing;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.transport.NettyEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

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
}
