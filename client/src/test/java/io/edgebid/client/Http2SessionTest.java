package io.edgebid.client;

import static io.edgebid.client.SiteClientTest.PLACED;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.NodeHealth;
import io.edgebid.api.Outcome;
import io.edgebid.client.Http2StubNode.Exchange;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2SettingsFrame;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class Http2SessionTest {
    private static final NodeHealth HEALTH = new NodeHealth(true, true, true, null);

    @AutoClose
    private final Http2StubNode first = new Http2StubNode();

    @AutoClose
    private final Http2StubNode second = new Http2StubNode();

    @AutoClose
    private final ClientTransport transport = new ClientTransport(1);

    @Test
    void queuesRequestsBeyondTheStreamLimitOnOneConnection() throws InterruptedException {
        SiteClient client = createClient(first);
        Channel connection = openConnection(client);

        var answers = IntStream.range(0, 250).mapToObj(_ -> client.getHealth()).toList();

        for (int count = 0; count < answers.size(); count++) {
            assertThat(first.takeRequest().sendResponse(HEALTH).getConnection()).isSameAs(connection);
        }
        assertThat(answers).map(CompletableFuture::join).containsOnly(HEALTH);
    }

    @Test
    void repeatsRequestOnNewConnectionAfterReusedConnectionCloses() throws InterruptedException {
        SiteClient client = createClient(first);
        Channel connection = openConnection(client);

        var health = client.getHealth();
        var _ = first.takeRequest().getConnection().close();

        assertThat(first.takeRequest().sendResponse(HEALTH).getConnection()).isNotSameAs(connection);
        assertThat(health.join()).isEqualTo(HEALTH);
    }

    @Test
    void replacesASilentConnection() throws InterruptedException {
        SiteClient client = createClient(first);
        Channel connection = openConnection(client);
        Http2StubNode.silenceConnection(connection);

        assertThat(client.offloadTask("a").join().outcome()).isEqualTo(Outcome.UNKNOWN);
        connection.closeFuture().await();

        assertThat(openConnection(client)).isNotSameAs(connection);
    }

    @Test
    void asksAnotherNodeForTheLeaderWhenAPingIsUnanswered() throws InterruptedException {
        SiteClient client = createClient(first, second);
        // Each call measures the round trip until a ping has been answered.
        Channel connection = null;
        for (int count = 0; count < 2; count++) {
            var answer = client.offloadTask("a");
            connection = first.takeRequest().sendResponse(PLACED).getConnection();
            answer.join();
        }
        Http2StubNode.silenceConnection(connection);

        var answer = client.offloadTask("b", "key");
        List<Exchange> requests = List.of(
                second.takeRequest().sendResponse(PLACED), second.takeRequest().sendResponse(PLACED));

        assertThat(requests)
                .map(request -> request.headers().path().toString())
                .containsExactlyInAnyOrder("/v1/site", "/v1/tasks/b/offload");
        assertThat(answer.join()).isEqualTo(PLACED);
    }

    @Test
    void sendsNoAttemptThatGetsItsConnectionAfterItsCallHasFailed() throws InterruptedException {
        SiteClient client = createClient(first);
        CompletableFuture<Boolean> resumed = first.pauseNode();
        Throwable failure = client.cancelTask("a").handle((_, cause) -> cause).join();

        resumed.complete(true);
        var _ = client.getHealth();

        assertThat(failure).isNotNull();
        assertThat(first.takeRequest().headers().method()).hasToString("GET");
    }

    /** Only a reset discards the bytes that the kernel has not yet delivered. */
    @Test
    void resetsASilentConnectionAsSoonAsItsCancelFails() throws InterruptedException {
        SiteClient client = createClient(first);
        Channel connection = openConnection(client);
        CompletableFuture<Throwable> readFailure = new CompletableFuture<>();
        connection.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                readFailure.complete(cause);
            }
        });
        Http2StubNode.silenceConnection(connection);

        assertThat(client.cancelTask("a").handle((_, cause) -> cause).join()).isNotNull();

        assertThat(readFailure)
                .as("before the 1 s for which other attempts stay open")
                .succeedsWithin(Duration.ofMillis(900))
                .isInstanceOf(SocketException.class);
    }

    /** Over TLS, the node's first settings arrive after the first request was written, even if that is lost. */
    @Test
    void closesAConnectionThatHasReceivedOnlySettingsWhenItsCancelFails() throws InterruptedException {
        var cancel = createClient(first).cancelTask("a");
        Channel connection = first.takeRequest().getConnection();
        connection
                .writeAndFlush(new DefaultHttp2SettingsFrame(new Http2Settings()))
                .sync();

        assertThat(cancel.handle((_, cause) -> cause).join()).isNotNull();

        assertThat(connection.closeFuture().await(5_000))
                .as("the connection is closed")
                .isTrue();
    }

    @Test
    void closesAConnectionThatHasAnsweredOnlyAnEarlierRequestWhenItsCancelFails() throws InterruptedException {
        SiteClient client = createClient(first);
        var health = client.getHealth();
        Exchange earlier = first.takeRequest();
        Channel connection = earlier.getConnection();
        // The node reads nothing more, as if the client's link delayed its cancel and its pings.
        connection
                .eventLoop()
                .submit(() -> connection.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object message) {
                        ReferenceCountUtil.release(message);
                    }
                }))
                .sync();
        var cancel = client.cancelTask("a");
        Thread.sleep(200);
        earlier.sendResponse(HEALTH);
        health.join();

        assertThat(cancel.handle((_, cause) -> cause).join()).isNotNull();

        assertThat(connection.closeFuture().await(5_000))
                .as("the connection is closed")
                .isTrue();
    }

    private Channel openConnection(SiteClient client) throws InterruptedException {
        var health = client.getHealth();
        Exchange request = first.takeRequest();
        // An earlier offload's last attempt may have reached the node on a new connection.
        while (request.headers().path().toString().endsWith("/offload")) {
            request = first.takeRequest();
        }
        Channel connection = request.sendResponse(HEALTH).getConnection();
        health.join();
        return connection;
    }

    private SiteClient createClient(Http2StubNode... nodes) {
        return new SiteClient(
                transport,
                new SiteAccess(null, Stream.of(nodes).map(Http2StubNode::getUrl).toList(), "secret", null));
    }
}
