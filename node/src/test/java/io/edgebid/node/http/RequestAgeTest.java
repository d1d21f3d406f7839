package io.edgebid.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.edgebid.core.model.Timing;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.transport.NettyEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.codec.http2.DefaultHttp2SettingsFrame;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RequestAgeTest {
    private static final String OFFLOAD_TARGET = "POST /v1/tasks/a/offload";
    private static final String OFFLOAD = TestConnection.formatRequest(OFFLOAD_TARGET, "");
    private static final long STALL_NANOS = Timing.fromMillis(700);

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

    @ParameterizedTest
    @ValueSource(strings = {"close_notify", "key update", "blank line"})
    void laterInputOfATlsConnectionDoesNotRenewItsRequest(String input) throws Exception {
        try (TestServer server = new TestServer(ApiServer.Limits.DEFAULT);
                TestConnection connection = server.openTlsConnection()) {
            connection.sendText(OFFLOAD).readResponse();

            long ageNanos = measureAgeAfterStall(server, () -> connection.sendText(OFFLOAD), () -> {
                switch (input) {
                    case "close_notify" -> connection.shutdownOutput();
                    case "key update" -> connection.updateTlsKey();
                    default -> connection.sendText("\r\n");
                }
            });

            assertThat(ageNanos).isGreaterThan(STALL_NANOS);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterFrameDoesNotRenewAnHttp2Request(boolean statesSendTime) throws Exception {
        try (TestServer server = new TestServer(ApiServer.Limits.DEFAULT);
                Http2TestClient client = server.openHttp2Connection(new Http2Settings())) {
            client.sendRequest(OFFLOAD_TARGET).body().join();
            String[] headers = statesSendTime ? new String[] {"edgebid-sent-ms", "1"} : new String[0];

            long ageNanos = measureAgeAfterStall(
                    server,
                    () -> client.sendRequest(OFFLOAD_TARGET, headers),
                    () -> client.channel
                            .writeAndFlush(new DefaultHttp2SettingsFrame(new Http2Settings()))
                            .sync());

            assertThat(ageNanos).isGreaterThan(STALL_NANOS);
        }
    }

    @Test
    void lastRequestOfABacklogThatMayHaveFilledTheReceiveWindowIsAsOldAsTheStall() throws Exception {
        try (TestServer server = new TestServer(ApiServer.Limits.DEFAULT);
                TestConnection connection = server.openConnection()) {
            connection.sendText(OFFLOAD).readResponse();
            String longRequest = TestConnection.formatRequest("GET /livez", " ".repeat(30_000));

            long ageNanos = measureAgeAfterStall(
                    server, () -> connection.sendText(longRequest), () -> connection.sendText(OFFLOAD));

            assertThat(ageNanos).isGreaterThan(STALL_NANOS);
        }
    }

    @Test
    void tlsRequestAtTheEndOfAStallIsNew() throws Exception {
        assumeTrue(Epoll.isAvailable());
        try (TestServer server = new TestServer(ApiServer.Limits.DEFAULT);
                TestConnection connection = server.openTlsConnection()) {
            connection.sendText(OFFLOAD).readResponse();

            long ageNanos = measureAgeAfterStall(
                    server,
                    () -> Thread.sleep(Duration.ofNanos(Timing.REQUEST_TIMEOUT)),
                    () -> connection.sendText(OFFLOAD));

            assertThat(ageNanos).isLessThan(Timing.REQUEST_TIMEOUT);
        }
    }

    /** As the requests that follow a handshake which the stall has delayed. */
    @Test
    void requestsThatArriveAfterTheirConnectionsBacklogWasReadAreNew() throws Exception {
        try (TestServer server = new TestServer(ApiServer.Limits.DEFAULT);
                TestConnection connection = server.openConnection()) {
            connection.sendText(OFFLOAD).readResponse();
            CompletableFuture<Boolean> stall = server.blockLoop();
            connection.sendText(OFFLOAD);
            Thread.sleep(Duration.ofNanos(Timing.REQUEST_TIMEOUT));
            stall.complete(true);
            connection.readResponse();

            connection.sendText(OFFLOAD + OFFLOAD).readResponse();

            assertThat(server.requests.get(2).getAgeNanos()).isLessThan(Timing.REQUEST_TIMEOUT);
        }
    }

    @Test
    void pipelinedTlsRequestKeepsItsAgeWhileItsLastByteIsWithheld() throws Exception {
        try (TestServer server = new TestServer(ApiServer.Limits.DEFAULT);
                TestConnection connection = server.openTlsConnection()) {
            server.firstReplyDelayMs = 1_500;
            connection.sendText(OFFLOAD).sendText(OFFLOAD);
            Thread.sleep(1_000);
            connection.sendText(OFFLOAD);

            for (int count = 0; count < 3; count++) {
                assertThat(connection.readResponse().status()).isEqualTo(200);
            }
            assertThat(server.requests.get(1).getAgeNanos()).isGreaterThan(Timing.fromMillis(1_000));
        }
    }

    private interface ClientStep {
        void run() throws Exception;
    }

    /** Stalls {@code server} around both steps, which send one request between them, and returns that request's age. */
    private static long measureAgeAfterStall(TestServer server, ClientStep firstStep, ClientStep lastStep)
            throws Exception {
        server.requests.clear();
        CompletableFuture<Boolean> stall = server.blockLoop();
        firstStep.run();
        Thread.sleep(Duration.ofNanos(STALL_NANOS));
        lastStep.run();
        Thread.sleep(100);
        stall.complete(true);
        while (server.requests.isEmpty()) {
            Thread.sleep(10);
        }
        return server.requests.getFirst().getAgeNanos();
    }
}
