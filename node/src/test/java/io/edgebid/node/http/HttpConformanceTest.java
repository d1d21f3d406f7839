package io.edgebid.node.http;

import static io.edgebid.node.http.TestConnection.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.EventPage;
import io.edgebid.node.http.TestConnection.Response;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What RFC 9110 and RFC 9112 require of a server and common clients rarely exercise. */
@Timeout(60)
class HttpConformanceTest {
    private static final String OFFLOAD = formatRequest("POST /v1/tasks/a/offload", "");

    @AutoClose
    private final TestServer server = new TestServer(ApiServer.Limits.DEFAULT);

    @AutoClose
    private final TestConnection connection = server.openConnection();

    HttpConformanceTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void answersEveryRequestOfAHalfClosedConnectionThenCloses(int requestCount) throws IOException {
        server.firstReplyDelayMs = 100;
        connection.sendText(OFFLOAD.repeat(requestCount)).shutdownOutput();

        for (int count = 0; count < requestCount; count++) {
            assertThat(connection.readResponse().body()).contains("\"outcome\":\"placed\"");
        }
        assertThat(connection.isAtEndOfStream()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void answersAHalfClosedTlsConnection(boolean sendsCloseNotify, boolean sendsFin) throws Exception {
        server.firstReplyDelayMs = 300;
        try (TestConnection secured = server.openTlsConnection()) {
            secured.sendText(OFFLOAD + OFFLOAD);
            if (sendsCloseNotify) {
                secured.shutdownOutput();
            }
            if (sendsFin) {
                secured.shutdownTcpOutput();
            }

            assertThat(secured.readResponse().status()).isEqualTo(200);
            assertThat(secured.readResponse().status()).isEqualTo(200);
            assertThat(secured.isAtEndOfStream()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 30})
    void answersATlsConnectionWhoseCloseNotifyArrivesInParts(int splitIndex) throws Exception {
        server.firstReplyDelayMs = 300;
        try (TestConnection secured = server.openTlsConnection()) {
            secured.sendText(OFFLOAD).splitWritesAt(splitIndex).shutdownOutput();

            assertThat(secured.readResponse().status()).isEqualTo(200);
            assertThat(secured.isAtEndOfStream()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Connection: close", "Connection: keep-alive"})
    void answersPipelinedTlsRecordsBeforeAFinAndReleasesTheConnection(String header) throws Exception {
        server.firstReplyDelayMs = 300;
        connection.close();
        try (TestConnection secured = server.openTlsConnection()) {
            secured.sendText(OFFLOAD).sendText(formatRequest("POST /v1/tasks/a/offload", "", header));
            secured.shutdownTcpOutput();

            assertThat(secured.readResponse().status()).isEqualTo(200);
            assertThat(secured.readResponse().status()).isEqualTo(200);
            server.waitUntilNoConnections();
        }
    }

    @Test
    void releasesATlsConnectionThatEndsBehindItsLastRequest() throws Exception {
        server.firstReplyDelayMs = 300;
        connection.close();
        try (TestConnection secured = server.openTlsConnection()) {
            secured.sendText(formatRequest("POST /v1/tasks/a/offload", "", "Connection: close"))
                    .shutdownOutput()
                    .shutdownTcpOutput();

            assertThat(secured.readResponse().status()).isEqualTo(200);
            server.waitUntilNoConnections();
        }
    }

    @Test
    void receivesTlsRecordsOfTheSizeOfCloseNotify() throws Exception {
        server.firstReplyDelayMs = 100;
        try (TestConnection secured = server.openTlsConnection()) {
            for (int count = 0; count < 3; count++) {
                secured.sendText(OFFLOAD.substring(0, OFFLOAD.length() - 4))
                        .sendText("\r\n")
                        .sendText("\r\n");
            }

            for (int count = 0; count < 3; count++) {
                assertThat(secured.readResponse().status()).isEqualTo(200);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Connection: close", "Connection: keep-alive"})
    void releasesAHalfClosedConnection(String header) throws Exception {
        server.firstReplyDelayMs = 100;
        String request = formatRequest("POST /v1/tasks/a/offload", "", header);
        assertThat(connection.sendText(request).shutdownOutput().readResponse().status())
                .isEqualTo(200);
        try (TestConnection answered = server.openConnection()) {
            assertThat(answered.sendText(request).readResponse().status()).isEqualTo(200);
        }

        server.waitUntilNoConnections();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 25})
    void neverRunsARequestThatAHalfCloseTruncates(int missingByteCount) throws IOException {
        server.firstReplyDelayMs = 100;
        String shed = formatRequest("POST /v1/shed", "{\"task_count\": 1} ");
        connection
                .sendText(OFFLOAD + shed.substring(0, shed.length() - missingByteCount))
                .shutdownOutput();

        assertThat(connection.readResponse().status()).isEqualTo(200);
        assertThat(connection.readResponse().status()).isEqualTo(400);
        assertThat(connection.isAtEndOfStream()).isTrue();
        assertThat(server.requests).hasSize(1);
    }

    @Test
    void streamsToAHalfClosedConnectionUntilItsClientIsGone() throws Exception {
        server.firstReplyDelayMs = 100;
        server.replyFactory = _ -> ClientReply.newBuilder().setEvents(EventPage.getDefaultInstance());
        connection.sendText(formatRequest("GET /v1/events", "")).shutdownOutput();

        assertThat(connection.readHead().status()).isEqualTo(200);
        assertThat(connection.readChunk()).contains("heartbeat");
        assertThat(connection.readChunk()).contains("heartbeat");

        connection.close();
        server.waitUntilNoConnections();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            POST http://node.invalid:7400/v1/tasks/a%2Fb/offload, 200, "id":"a/b"
            POST HTTPS://[::1]/v1/tasks/a/offload,                200, "id":"a"
            GET http://node.invalid/v1/tasks?other=http://b/c,    400, query parameter other
            GET /v1/tasks?other=http://b/livez,                   400, query parameter other
            GET http://node.invalid,                              404, no route matches /
            GET http://node.invalid?next=/livez,                  404, no route matches /
            GET ftp://node.invalid/livez,                         404, no route matches ftp:
            """)
    void routesAnAbsoluteTargetByItsPath(String request, int expectedStatus, String expectedText) throws IOException {
        Response response = server.sendRequest(request, "");

        assertThat(response.status()).isEqualTo(expectedStatus);
        assertThat(response.body()).contains(expectedText);
    }

    @Test
    void datesEveryResponseWithTheCurrentSecond() throws Exception {
        server.replyFactory = _ -> ClientReply.newBuilder().setEvents(EventPage.getDefaultInstance());
        for (String request : new String[] {"GET /livez", "GET /other", "GET /v1/events"}) {
            Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
            try (TestConnection other = server.openConnection()) {
                String date = other.sendText(formatRequest(request, ""))
                        .readHead()
                        .headers()
                        .get("Date");

                assertThat(date).matches("\\w{3}, \\d{2} \\w{3} \\d{4} \\d{2}:\\d{2}:\\d{2} GMT");
                assertThat(DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
                        .isBetween(start, Instant.now());
            }
            // At least one of the requests falls in a later second.
            Thread.sleep(500);
        }
    }
}
