package io.edgebid.node.http;

import static io.edgebid.node.http.TestConnection.AUTHORIZATION;
import static io.edgebid.node.http.TestConnection.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.http.TestConnection.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApiConnectionTest {
    private static final String OFFLOAD = formatRequest("POST /v1/tasks/a/offload", "");
    private static final String SHED_HEAD = "POST /v1/shed HTTP/1.1\r\n" + AUTHORIZATION;
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);
    private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

    @AutoClose
    private final TestServer server = new TestServer(ApiServer.Limits.DEFAULT);

    @AutoClose
    private final TestConnection connection = server.openConnection();

    ApiConnectionTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Accept: */*",
                "Authorization: Bearer",
                "Authorization: Bearer secre",
                "Authorization: Bearer secrets",
                "Authorization: Digest secret"
            })
    void requiresTokenOnEveryRequestExceptHealth(String header) throws IOException {
        assertThat(connection.sendText(OFFLOAD).readResponse().status()).isEqualTo(200);
        for (String route :
                List.of("POST /v1/tasks/a/offload", "GET /v1/tasks", "POST /v1/site/recover", "GET /other")) {
            Response response = connection
                    .sendText(route + " HTTP/1.1\r\n" + header + "\r\n\r\n")
                    .readResponse();
            assertThat(response.status()).isEqualTo(401);
            assertThat(response.headers()).containsEntry("WWW-Authenticate", "Bearer");
        }
        assertThat(server.requests).hasSize(1);
        assertThat(connection
                        .sendText("GET /readyz HTTP/1.1\r\n" + header + "\r\n\r\n")
                        .readResponse()
                        .status())
                .isEqualTo(200);
    }

    @Test
    void rejectsUnknownRouteAndMethod() throws IOException {
        assertThat(server.sendRequest("GET /v1/tasks/a/b", "").status()).isEqualTo(404);
        Response response = server.sendRequest("PATCH /v1/tasks/a", "");
        assertThat(response.status()).isEqualTo(405);
        assertThat(response.headers()).containsEntry("Allow", "PUT, GET, HEAD, DELETE");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        server.firstReplyDelayMs = 50;
        connection.sendText(OFFLOAD
                + formatRequest("GET /other", "")
                + formatRequest("HEAD /livez", "")
                + formatRequest("POST /v1/tasks/b/offload", "", "Connection: close")
                + OFFLOAD);

        assertThat(connection.readResponse().body()).contains("\"id\":\"a\"");
        assertThat(connection.readResponse().status()).isEqualTo(404);
        assertThat(connection.readHead().status()).isEqualTo(200);
        assertThat(connection.readResponse().body()).contains("\"id\":\"b\"");
        assertThat(connection.isAtEndOfStream()).isTrue();
        assertThat(server.requests).hasSize(2);
    }

    @Test
    void limitsPipelinedRequests() throws IOException {
        server.firstReplyDelayMs = 200;
        connection.sendText(OFFLOAD.repeat(ApiConnection.MAX_PIPELINED_REQUEST_COUNT + 5));
        for (int index = 0; index < ApiConnection.MAX_PIPELINED_REQUEST_COUNT; index++) {
            assertThat(connection.readResponse().status()).isEqualTo(200);
        }
        assertThat(connection.readResponse().status()).isEqualTo(429);
        assertThat(connection.isAtEndOfStream()).isTrue();
    }

    @Test
    void rejectsOversizedBodyBeforeItArrivesAndKeepsTheConnection() throws IOException {
        assertThat(connection
                        .sendText(SHED_HEAD + "Content-Length: 5000000\r\n\r\n")
                        .readResponse()
                        .status())
                .isEqualTo(413);
        assertThat(connection
                        .sendText("x".repeat(5_000_000) + OFFLOAD)
                        .readResponse()
                        .status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"65536, 200", "65537, 413"})
    void limitsChunkedBody(int byteCount, int expectedStatus) throws IOException {
        String body = ("%-" + byteCount + "s").formatted("{\"task_count\": 1}");
        connection.sendText(SHED_HEAD + "Transfer-Encoding: chunked\r\n\r\n" + Integer.toHexString(byteCount) + "\r\n"
                + body + "\r\n0\r\n\r\n");
        assertThat(connection.readResponse().status()).isEqualTo(expectedStatus);
    }

    @Test
    void sendsContinueOnlyForAcceptableRequest() throws IOException {
        String head = SHED_HEAD + "Expect: 100-continue\r\nContent-Length: ";
        assertThat(connection.sendText(head + "16\r\n\r\n").readHead().status()).isEqualTo(100);
        assertThat(connection.sendText("{\"task_count\":1}").readResponse().status())
                .isEqualTo(200);
        assertThat(connection
                        .sendText(head + "99999999999\r\n\r\n")
                        .readResponse()
                        .status())
                .isEqualTo(413);
        assertThat(connection.isAtEndOfStream()).isTrue();
    }

    @Test
    void closesConnectionAfterMalformedRequest() throws IOException {
        for (String request : List.of(
                "not http\r\n\r\n",
                SHED_HEAD + "Content-Length: -1\r\n\r\n",
                SHED_HEAD + "Padding: " + "x".repeat(9_000) + "\r\n\r\n")) {
            try (TestConnection malformed = server.openConnection()) {
                assertThat(malformed.sendText(request + OFFLOAD).readResponse().status())
                        .isEqualTo(400);
                assertThat(malformed.isAtEndOfStream()).isTrue();
            }
        }
        assertThat(server.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"PO", SHED_HEAD, SHED_HEAD + "Content-Length: 16\r\n\r\n{"})
    void timesOutIncompleteRequest(String prefix) throws IOException {
        try (TestServer limited = new TestServer(new ApiServer.Limits(1, SHORT_TIMEOUT, LONG_TIMEOUT));
                TestConnection slow = limited.openConnection()) {
            assertThat(slow.sendText(formatRequest("GET /livez", "") + prefix)
                            .readResponse()
                            .status())
                    .isEqualTo(200);
            assertThat(slow.readResponse().status()).isEqualTo(408);
            assertThat(slow.isAtEndOfStream()).isTrue();
        }
    }

    @Test
    void excludesTheWaitForReplyFromRequestTimeout() throws IOException {
        try (TestServer limited = new TestServer(new ApiServer.Limits(1, SHORT_TIMEOUT, LONG_TIMEOUT))) {
            limited.firstReplyDelayMs = 2 * SHORT_TIMEOUT.toMillis();
            assertThat(limited.sendRequest("POST /v1/tasks/a/offload", "").status())
                    .isEqualTo(200);
        }
    }

    @Test
    void closesIdleConnection() throws IOException {
        try (TestServer limited = new TestServer(new ApiServer.Limits(1, LONG_TIMEOUT, SHORT_TIMEOUT));
                TestConnection idle = limited.openConnection()) {
            assertThat(idle.isAtEndOfStream()).isTrue();
        }
    }

    @Test
    void evictsOnlyUnauthenticatedConnectionsAtTheLimit() throws IOException {
        try (TestServer limited = new TestServer(new ApiServer.Limits(1, LONG_TIMEOUT, LONG_TIMEOUT));
                TestConnection anonymous = limited.openConnection();
                TestConnection authenticated = limited.openConnection()) {
            assertThat(authenticated.sendText(OFFLOAD).readResponse().status()).isEqualTo(200);
            assertThat(anonymous.isAtEndOfStream()).isTrue();
            try (TestConnection excess = limited.openConnection()) {
                assertThat(excess.readResponse().status()).isEqualTo(503);
            }
            assertThat(authenticated.sendText(OFFLOAD).readResponse().status()).isEqualTo(200);
        }
    }
}
