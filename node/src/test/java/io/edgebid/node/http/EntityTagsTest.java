package io.edgebid.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RequestError;
import io.edgebid.core.proto.TaskVersion;
import io.edgebid.core.proto.TaskView;
import io.edgebid.node.http.TestConnection.Response;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntityTagsTest {
    private static final TaskVersion VERSION =
            TaskVersion.newBuilder().setUid(7).setNumber(2).build();

    @AutoClose
    private final TestServer server = new TestServer(ApiServer.Limits.DEFAULT);

    @Test
    void statusAndAnswerHaveTheirEtagInTheHeaderAndTheBody() throws IOException {
        for (ClientReply.Builder reply : List.of(
                ClientReply.newBuilder().setTask(TaskView.newBuilder().setVersion(VERSION)),
                ClientReply.newBuilder()
                        .setAnswer(Answer.newBuilder()
                                .setOutcome(Outcome.OUTCOME_PLACED)
                                .setVersion(VERSION)))) {
            server.replyFactory = _ -> reply;
            Response response = server.sendRequest("GET /v1/tasks/a", "");

            assertThat(response.headers()).containsEntry("etag", "\"7-2\"");
            assertThat(response.body()).contains("\"etag\":\"\\\"7-2\\\"\"");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET /v1/tasks/a",
                "DELETE /v1/task?id=a",
                "POST /v1/tasks/a/offload",
                "POST /v1/tasks/a/recall",
                "POST /v1/tasks/a/revert"
            })
    void leaderGetsOnlyTheStrongTagsThatASiteCanHaveMade(String route) throws IOException {
        server.replyFactory = _ -> ClientReply.newBuilder()
                .setError(RequestError.newBuilder().setCode(ErrorCode.ERROR_CODE_VERSION_MISMATCH));

        Response response = server.sendRequest(route, "", "If-Match: W/\"1-1\", \"7-2\" ,\"other\", \"07-3\"");

        assertThat(response.status()).isEqualTo(412);
        assertThat(server.requests.getFirst().getCondition().getVersionsList()).containsExactly(VERSION);
    }

    @Test
    void asteriskAcceptsAnyVersion() throws IOException {
        server.sendRequest("DELETE /v1/tasks/a", "", "If-Match: *");

        assertThat(server.requests.getFirst().getCondition().getAnyVersion()).isTrue();
    }

    @Test
    void conditionIsNeverIgnored() throws IOException {
        for (String value : List.of("7-2", "", "\"7-2", "*, \"7-2\"", "\"1-1\",".repeat(16) + "\"7-2\"")) {
            assertThat(server.sendRequest("DELETE /v1/tasks/a", "", "If-Match: " + value)
                            .status())
                    .as(value)
                    .isEqualTo(400);
        }
        assertThat(server.sendRequest("POST /v1/site/drain", "", "If-Match: \"7-2\"")
                        .status())
                .isEqualTo(400);
        assertThat(server.requests).isEmpty();
    }
}
