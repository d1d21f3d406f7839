package io.edgebid.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.EventPage;
import io.edgebid.node.http.Http2TestClient.Stream;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.netty.handler.codec.http2.Http2Settings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2ApiConnectionTest {
    private static final String OFFLOAD = "POST /v1/tasks/a/offload";

    @AutoClose
    private final TestServer server =
            new TestServer(new ApiServer.Limits(4, Duration.ofSeconds(1), Duration.ofMinutes(5)));

    @AutoClose
    private final Http2TestClient client = server.openHttp2Connection(Http2Settings.defaultSettings());

    @Test
    void answersLaterRequestsWhileAnEarlierOneIsOpen() {
        server.firstReplyDelayMs = 600_000;
        Stream slow = client.sendRequest(OFFLOAD);
        List<Stream> others = IntStream.range(0, 300)
                .mapToObj(index ->
                        client.sendRequest("POST /v1/tasks/t" + index + "/offload", "idempotency-key", "k" + index))
                .toList();

        for (int index = 0; index < others.size(); index++) {
            assertThat(others.get(index).body().join()).contains("\"id\":\"t" + index + "\"");
            assertThat(server.requests.get(index + 1).getIdempotencyKey()).isEqualTo("k" + index);
        }
        assertThat(others.getFirst().headers().join().get("edgebid-leader")).hasToString("true");
        assertThat(slow.headers()).isNotDone();
    }

    @Test
    void acceptsMoreStreamsOnceItHasSeenAToken() {
        client.sendRequest(OFFLOAD).body().join();
        List<Stream> incomplete = IntStream.range(0, 2 * Http2ApiConnection.MAX_UNAUTHENTICATED_STREAM_COUNT)
                .mapToObj(_ -> client.startRequest(OFFLOAD))
                .toList();

        assertThat(client.sendRequest(OFFLOAD).readStatus()).isEqualTo(200);
        assertThat(incomplete)
                .allSatisfy(stream -> assertThat(stream.readStatus()).isEqualTo(408));
    }

    @Test
    void joinsTheFramesOfABody() {
        Stream shed = client.startRequest("POST /v1/shed")
                .sendContent("{\"task_c", false)
                .sendContent("ount\":7}", true);

        assertThat(shed.readStatus()).isEqualTo(200);
        assertThat(server.requests.getFirst().getShedTaskCount()).isEqualTo(7);
    }

    @Test
    void rejectsOversizedBodyAndKeepsTheConnection() {
        Stream oversized =
                client.startRequest("POST /v1/tasks").sendContent("x".repeat(Router.MAX_BODY_BYTES + 1), false);

        assertThat(oversized.readStatus()).isEqualTo(413);
        oversized.sendContent("x", true);
        assertThat(client.sendRequest(OFFLOAD).readStatus()).isEqualTo(200);
        assertThat(server.requests).hasSize(1);
    }

    @Test
    void checksTheTokenOfEachRequest() {
        assertThat(client.sendRequest(OFFLOAD).readStatus()).isEqualTo(200);

        assertThat(client.openStream()
                        .sendHeaders(Http2TestClient.createHeaders(OFFLOAD), true)
                        .readStatus())
                .isEqualTo(401);
        assertThat(server.requests).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"GET /v1/none, 0, 404", "PUT /v1/tasks, 0, 405", "GET /v1/site, -1, 400", "GET /v1/site, soon, 400"})
    void rejectsInvalidRequest(String methodAndPath, String sentMs, int expectedStatus) {
        assertThat(client.sendRequest(methodAndPath, "edgebid-sent-ms", sentMs).readStatus())
                .isEqualTo(expectedStatus);
        assertThat(server.requests).isEmpty();
    }

    @Test
    void omitsTheBodyForHead() {
        Stream head = client.sendRequest("HEAD /livez");

        assertThat(head.body().join()).isEmpty();
        assertThat(head.headers().join().getInt("content-length")).isPositive();
    }

    @Test
    void countsTheAgeOfADelayedRequestFromItsSendTime() throws InterruptedException {
        client.sendRequest(OFFLOAD, "edgebid-sent-ms", "5000").body().join();
        Thread.sleep(300);

        client.sendRequest(OFFLOAD, "edgebid-sent-ms", "5001", "edgebid-request-age-ms", "100")
                .body()
                .join();

        assertThat(server.requests.getLast().getAgeNanos()).isGreaterThan(Timing.fromMillis(380));
    }

    @Test
    void doesNotStartARecoveryPastItsTimeout() throws InterruptedException {
        server.recoveryResult = new RecoveryResult(RecoveryResult.Status.RECOVERED, "new group");
        client.sendRequest(OFFLOAD, "edgebid-sent-ms", "5000").body().join();
        Thread.sleep(300);

        Stream recovery = client.sendRequest(
                "POST /v1/site/recover", "edgebid-sent-ms", "5001", "edgebid-request-age-ms", "2000");

        assertThat(recovery.body().join()).contains("has waited at this node");
    }

    @ParameterizedTest
    @CsvSource({"2147483647, 0", "900000, 5"})
    void doesNotAgeARequestWhoseSendTimeHasWrappedOrFallen(String firstSentMs, String nextSentMs) {
        client.sendRequest(OFFLOAD, "edgebid-sent-ms", firstSentMs).body().join();
        client.sendRequest(OFFLOAD, "edgebid-sent-ms", nextSentMs).body().join();

        assertThat(server.requests.getLast().getAgeNanos()).isBetween(0L, Timing.fromMillis(60_000));
    }

    @Test
    void keepsTheConnectionWhenAReplyFollowsAReset() throws InterruptedException {
        server.firstReplyDelayMs = 200;
        Stream reset = client.sendRequest(OFFLOAD);
        client.sendRequest(OFFLOAD).body().join();
        reset.channel().close().syncUninterruptibly();
        Thread.sleep(300);

        assertThat(client.sendRequest(OFFLOAD).readStatus()).isEqualTo(200);
    }

    @Test
    void stopsAStreamedResponseThatItsClientResets() {
        server.replyFactory = _ -> ClientReply.newBuilder().setEvents(EventPage.getDefaultInstance());
        for (int count = 0; count < 2 * PagedResponses.MAX_OPEN_COUNT; count++) {
            Stream events = client.sendRequest("GET /v1/events");
            assertThat(events.readStatus()).isEqualTo(200);
            events.channel().close().syncUninterruptibly();
        }
        assertThat(server.requests).allMatch(ClientRequest::hasListEvents);
    }

    @Test
    void closesAConnectionWithoutTokenThatReadsNoResponses() {
        try (Http2TestClient stalled = server.openHttp2Connection(new Http2Settings().initialWindowSize(0))) {
            int bodySize =
                    client.sendRequest("HEAD /openapi.json").headers().join().getInt("content-length");
            List<Stream> streams = IntStream.range(
                            0, Http2ApiConnection.MAX_UNAUTHENTICATED_BUFFERED_BYTES / bodySize + 1)
                    .mapToObj(_ -> stalled.openStream())
                    .toList();
            streams.forEach(stream -> stream.sendHeaders(Http2TestClient.createHeaders("GET /openapi.json"), true));

            assertThatThrownBy(streams.getFirst().body()::join).hasMessageContaining("the stream closed");
        }
    }
}
