package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.Json;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.EventPage;
import io.edgebid.node.http.TestConnection.Response;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

class TaskIdRoutesTest {
    static final List<String> UNSAFE_IDS = List.of(
            "x/../victim",
            "a/b",
            ".",
            "..",
            "x\\..\\victim",
            "%76ictim",
            "a%2fb",
            "victim?",
            "victim#",
            "victim ",
            "victim\n",
            "a\0b",
            "a\177b");

    @AutoClose
    private final TestServer server = new TestServer(ApiServer.Limits.DEFAULT);

    @ParameterizedTest
    @FieldSource("UNSAFE_IDS")
    void rejectsANewIdThatAProxyCanTurnIntoAnother(String id) throws IOException {
        for (String route : List.of("POST /v1/tasks", "POST /v1/dry-run")) {
            Response response = server.sendRequest(route, formatSubmission(id));

            assertThat(response.status()).isEqualTo(400);
            assertThat(response.body()).contains("id must not");
        }
        assertThat(server.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"...", ".a", "a..b", "gate 7", " a", "50%", "%zz", "a+b;c=d&e:f@g", "caméra<\"'>"})
    void acceptsEveryOtherId(String id) throws IOException {
        assertThat(server.sendRequest("POST /v1/tasks", formatSubmission(id)).status())
                .isEqualTo(200);
        assertThat(server.requests.getFirst().getSubmit().getSpec().getId()).isEqualTo(id);
    }

    @ParameterizedTest
    @FieldSource("UNSAFE_IDS")
    void addressesAStoredIdInTheQuery(String id) throws IOException {
        server.replyFactory = _ -> ClientReply.newBuilder().setEvents(EventPage.getDefaultInstance());
        for (String route : List.of(
                "GET /v1/task",
                "DELETE /v1/task",
                "POST /v1/task/offload",
                "POST /v1/task/recall",
                "GET /v1/task/history")) {
            server.sendRequest(route + "?id=" + URLEncoder.encode(id, UTF_8), "");
        }

        assertThat(server.requests)
                .map(request -> request.toBuilder().clearAgeNanos().build())
                .containsExactly(
                        ClientRequest.newBuilder().setGetTaskId(id).build(),
                        ClientRequest.newBuilder().setCancelTaskId(id).build(),
                        ClientRequest.newBuilder().setOffloadTaskId(id).build(),
                        ClientRequest.newBuilder().setRecallTaskId(id).build(),
                        ClientRequest.newBuilder().setGetHistoryTaskId(id).build());
    }

    @Test
    void leavesTheRejectionOfASubmissionWithAKeyToTheLeader() throws IOException {
        server.sendRequest("POST /v1/tasks", formatSubmission("a/b"), "Idempotency-Key: 1");
        server.sendRequest("POST /v1/tasks", formatSubmission("a"), "Idempotency-Key: 2");

        assertThat(server.requests.getFirst().getRejection()).startsWith("id must not");
        assertThat(server.requests.getLast().getRejection()).isEmpty();
    }

    @Test
    void requiresExactlyOneIdInTheQuery() throws IOException {
        for (String query : List.of("", "?id=", "?id=a&id=b", "?task=a")) {
            assertThat(server.sendRequest("DELETE /v1/task" + query, "").status())
                    .as(query)
                    .isEqualTo(400);
        }
        assertThat(server.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE /v1/tasks/caf%E8",
                "DELETE /v1/task?id=caf%E8",
                "GET /v1/task/history?id=%C3",
                "DELETE /v1/tasks/a#b"
            })
    void rejectsAnIdThatWouldBeAltered(String route) throws IOException {
        assertThat(server.sendRequest(route, "").status()).isEqualTo(400);
        assertThat(server.requests).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/tasks/praça, praça",
        "/v1/task?id=praça, praça",
        "/v1/tasks/pra%C3%A7a, praça",
        "/v1/task?id=a;, a;"
    })
    void readsAnIdAsItWasSent(String target, String expectedId) throws IOException {
        server.sendRequest("DELETE " + target, "");

        assertThat(server.requests.getFirst().getCancelTaskId()).isEqualTo(expectedId);
    }

    @Test
    void rejectsAQueryOrBodyThatTheRouteDoesNotTake() throws IOException {
        for (String route : List.of("POST /v1/tasks", "PUT /v1/tasks/a", "POST /v1/dry-run")) {
            assertThat(server.sendRequest(route + "?dry_run=true", formatSubmission("a"))
                            .body())
                    .as(route)
                    .contains("unknown or repeated query parameter dry_run");
        }
        for (String route : List.of(
                "POST /v1/site/drain",
                "DELETE /v1/tasks/a",
                "POST /v1/site/recover",
                "GET /v1/tasks/a/history",
                "GET /v1/tasks",
                "GET /v1/events")) {
            assertThat(server.sendRequest(route, "{\"machine\": 2}").status())
                    .as(route)
                    .isEqualTo(400);
            assertThat(server.sendRequest(route + "?machine=2", "").status())
                    .as(route)
                    .isEqualTo(400);
        }
        assertThat(server.requests).isEmpty();
        assertThat(server.sendRequest("POST /v1/site/drain", "{ }").status()).isEqualTo(200);
    }

    @Test
    void putChecksNumbersAsTheyWereWritten() throws IOException {
        String body = formatSubmission("a").replace("\"memory_mib\": 1", "\"memory_mib\": 8.000");

        assertThat(server.sendRequest("PUT /v1/tasks/a", body).body()).contains("8.000 is ambiguous");
    }

    private static String formatSubmission(String id) {
        return """
                {"id": %s, "kind": "chat", "model": "m", "accelerator_slots": 1, "memory_mib": 1, "uplink_mbps": 1,
                 "latency_limit_ms": 10, "duration_s": 1}""".formatted(Json.toText(id));
    }
}
