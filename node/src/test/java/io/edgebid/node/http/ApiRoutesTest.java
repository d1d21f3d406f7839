package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.NodeHealth;
import io.edgebid.api.Problem;
import io.edgebid.api.TaskListing;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.json.Json;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.HoldList;
import io.edgebid.core.proto.HoldView;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.RequestError;
import io.edgebid.core.proto.ShedResult;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskPage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.node.http.TestConnection.Response;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.edgebid.node.runtime.NodeStatus;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiRoutesTest {
    private static final String SUBMISSION = """
            {"id": "gate-7", "kind": "Chat", "model": "chat-8b", "accelerator_slots": 4.0, "memory_mib": 0,
             "uplink_mbps": 8, "latency_limit_ms": 12.5, "duration_s": 1.5}""";

    @AutoClose
    private final TestServer server = new TestServer(ApiServer.Limits.DEFAULT);

    @Test
    void rejectsParametersOverTheLimitInBytes() throws IOException {
        rejectsInvalidSubmission(
                "1.5", "1, \"parameters\": \"" + "\\u00e9".repeat(513) + "\"", "parameters must have 0 to 1024 bytes");
    }

    @Test
    void convertsSubmissionAndPlacedAnswer() throws IOException {
        server.replyFactory = _ -> ClientReply.newBuilder()
                .setAnswer(Answer.newBuilder()
                        .setTaskId("gate-7")
                        .setOutcome(Outcome.OUTCOME_PLACED)
                        .setStarted(true)
                        .setSite("b")
                        .setFencingToken(9)
                        .setRttMs(4.5)
                        .setRoundCount(1));

        Response response = server.sendRequest(
                "POST /v1/tasks", SUBMISSION, "Idempotency-Key: key 1", "Edgebid-Request-Age-Ms: 300");

        assertThat(response.body()).isEqualTo("""
                {"id":"gate-7","outcome":"placed","started":true,"site":"b","machine":0,"fencing_token":9,\
                "rtt_ms":4.5,"round_count":1}""");
        assertThat(response.headers()).containsEntry("Edgebid-Leader", "true");
        ClientRequest request = server.requests.getFirst();
        assertThat(request.getIdempotencyKey()).isEqualTo("key 1");
        assertThat(request.getAgeNanos()).isGreaterThanOrEqualTo(300_000_000);
        TaskSpec.Builder expected = TaskSpec.newBuilder()
                .setId("gate-7")
                .setKind(TaskKind.TASK_KIND_CHAT)
                .setModel("chat-8b")
                .setAcceleratorSlots(4)
                .setUplinkMbps(8)
                .setLatencyLimitMs(12.5)
                .setDurationMs(1_500)
                .setPriority(5);
        assertThat(request.getSubmit())
                .isEqualTo(SubmitTask.newBuilder().setSpec(expected).build());
    }

    @Test
    void answersShedWithLowerCaseReasonCodes() throws IOException {
        Answer.Builder refusal = Answer.newBuilder()
                .setTaskId("a")
                .setOutcome(Outcome.OUTCOME_REFUSED)
                .setReason(RefusalReason.REFUSAL_REASON_NO_CAPACITY)
                .addCandidates(
                        CandidateView.newBuilder().setSite("b").setReason(DeclineReason.DECLINE_REASON_NO_REPLY));
        server.replyFactory =
                _ -> ClientReply.newBuilder().setShed(ShedResult.newBuilder().addResults(refusal));

        assertThat(server.sendRequest("POST /v1/shed", "{\"task_count\": 10000}")
                        .body())
                .isEqualTo("""
                {"results":[{"id":"a","outcome":"refused","round_count":0,"reason":"no_capacity",\
                "candidates":[{"site":"b","reason":"no_reply"}]}]}""");
        assertThat(server.requests.getFirst().getShedTaskCount()).isEqualTo(10_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4.0                 | -1                      | accelerator_slots
            4.0                 | 4.5                     | accelerator_slots
            4.0                 | 4294967297              | accelerator_slots
            4.0                 | 1e999999999             | accelerator_slots
            4.0                 | "4"                     | accelerator_slots
            4.0                 | null                    | accelerator_slots
            12.5                | 1e999                   | latency_limit_ms
            12.5                | 0                       | latency_limit_ms
            1.5                 | -1                      | duration_s
            1.5                 | 1, "priority": 10       | priority
            1.5                 | 1, "machine": -1        | machine
            1.5                 | 1, "forwarding_mbps":-1 | forwarding_mbps
            1.5                 | 1, "colour": 1          | colour
            1.5                 | 1, "model": "other"     | model
            "memory_mib": 0,    | ''                      | memory_mib
            Chat                | video                   | kind
            gate-7              | ''                      | id must
            gate-7              | \\ud800                 | surrogate
            }                   | ''                      | JSON
            """)
    void rejectsInvalidSubmission(String original, String replacement, String expectedDetail) throws IOException {
        assertInvalid(server.sendRequest("POST /v1/tasks", SUBMISSION.replace(original, replacement)), expectedDetail);
    }

    @Test
    void rejectsValuesBeyondTheirLimits() throws IOException {
        assertInvalid(server.sendRequest("POST /v1/tasks", SUBMISSION.replace("gate-7", "é".repeat(129))), "256 bytes");
        assertInvalid(server.sendRequest("POST /v1/tasks", "{\"x\":" + "[".repeat(50_000)), "nesting depth");
        assertInvalid(server.sendRequest("POST /v1/tasks", ""), "request body");
        assertInvalid(server.sendRequest("POST /v1/shed", "{\"task_count\": 10001}"), "task_count");
        assertInvalid(server.sendRequest("POST /v1/shed", "{\"task_count\": 0}"), "task_count");
        assertInvalid(server.sendRequest("POST /v1/tasks/%zz/offload", ""), "hex");
        assertInvalid(server.sendRequest("GET /v1/tasks?limit=2001", ""), "limit");
        assertInvalid(server.sendRequest("GET /v1/tasks?state=running", ""), "state");
        for (String key : List.of("", "é", "k".repeat(256))) {
            assertInvalid(
                    server.sendRequest("POST /v1/tasks/a/offload", "", "Idempotency-Key: " + key), "Idempotency-Key");
        }
        assertInvalid(server.sendRequest("POST /v1/tasks/a/offload", "", "Edgebid-Request-Age-Ms: -1"), "Age-Ms");
    }

    @Test
    void decodesIdAfterSplittingThePath() throws IOException {
        server.sendRequest("POST /v1/tasks/a%2Fb+c%20%C3%A9%3F%25/offload", "");
        assertThat(server.requests.getFirst().getOffloadTaskId()).isEqualTo("a/b+c é?%");
    }

    @ParameterizedTest
    @CsvSource({
        "UNAVAILABLE, 503, unavailable",
        "INVALID_REQUEST, 400, invalid-request",
        "TASK_NOT_FOUND, 404, task-not-found",
        "TASK_EXISTS, 409, task-exists",
        "IDEMPOTENCY_KEY_REUSED, 422, idempotency-key-reused"
    })
    void convertsErrorToProblem(String code, int expectedStatus, String expectedType) throws IOException {
        server.replyFactory = _ -> ClientReply.newBuilder()
                .setError(RequestError.newBuilder().setCode(ErrorCode.valueOf("ERROR_CODE_" + code)));

        Response response = server.sendRequest("POST /v1/tasks/a/offload", "");

        assertThat(response.status()).isEqualTo(expectedStatus);
        assertThat(response.headers()).containsEntry("Content-Type", "application/problem+json");
        assertThat(parseBody(response, Problem.class).type()).isEqualTo("urn:edgebid:problem:" + expectedType);
        assertThat(response.body().contains("\"outcome\":\"unknown\"")).isEqualTo(expectedStatus == 503);
    }

    @Test
    void answersCancellationWithTheTask() throws IOException {
        server.replyFactory = request -> ClientReply.newBuilder()
                .setTask(createTask(request.getCancelTaskId()).setState(TaskState.TASK_STATE_CANCELLED));
        assertThat(server.sendRequest("DELETE /v1/tasks/a", "").body())
                .startsWith("{\"id\":\"a\",\"etag\":null,\"state\":\"cancelled\",\"site\":null,\"machine\":null,");
    }

    @Test
    void writesHoldIdAsString() throws IOException {
        server.replyFactory = _ -> ClientReply.newBuilder()
                .setHolds(HoldList.newBuilder().addHolds(HoldView.newBuilder().setId(Long.MAX_VALUE)));
        assertThat(server.sendRequest("GET /v1/holds", "").body())
                .startsWith("{\"holds\":[{\"id\":\"9223372036854775807\",");
    }

    @Test
    void listsEveryTaskUnlessGivenLimit() throws IOException {
        List<String> ids = IntStream.range(0, 4_001).mapToObj("%04d"::formatted).toList();
        server.replyFactory = request -> {
            List<String> remaining = ids.stream()
                    .filter(id -> id.compareTo(request.getListTasks().getAfterId()) > 0)
                    .toList();
            int limit = request.getListTasks().getLimit();
            TaskPage.Builder page = TaskPage.newBuilder().setTruncated(remaining.size() > limit);
            remaining.stream().limit(limit).forEach(id -> page.addTasks(createTask(id)));
            return ClientReply.newBuilder().setTasks(page);
        };

        TaskListing all = parseBody(server.sendRequest("GET /v1/tasks", ""), TaskListing.class);
        assertThat(all.tasks().stream().map(TaskStatus::id).toList()).isEqualTo(ids);
        assertThat(server.requests).hasSize(9);
        assertThat(parseBody(server.sendRequest("GET /v1/tasks?limit=1200", ""), TaskListing.class))
                .isEqualTo(new TaskListing(all.tasks().subList(0, 1200), "1199"));

        TaskListing page = parseBody(server.sendRequest("GET /v1/tasks?after=0007&limit=2", ""), TaskListing.class);
        assertThat(page.tasks()).extracting(TaskStatus::id).containsExactly("0008", "0009");
        assertThat(page.nextAfter()).isEqualTo("0009");
    }

    @Test
    void failsListingWhenLaterPageFails() throws IOException {
        server.replyFactory = request -> request.getListTasks().getAfterId().isEmpty()
                ? ClientReply.newBuilder()
                        .setTasks(
                                TaskPage.newBuilder().addTasks(createTask("a")).setTruncated(true))
                : ClientReply.newBuilder().setError(RequestError.getDefaultInstance());
        assertThat(server.sendRequest("GET /v1/tasks?after=a", "").status()).isEqualTo(503);
        assertThatThrownBy(() -> server.sendRequest("GET /v1/tasks", "")).isInstanceOf(EOFException.class);
    }

    @Test
    void reportsRecoveryResult() throws IOException {
        server.recoveryResult = new RecoveryResult(RecoveryResult.Status.RECOVERED, "new group");
        assertThat(server.sendRequest("POST /v1/site/recover", "").body()).isEqualTo("{\"detail\":\"new group\"}");
        server.recoveryResult = new RecoveryResult(RecoveryResult.Status.REFUSED, "has a quorum");
        assertThat(server.sendRequest("POST /v1/site/recover", "").status()).isEqualTo(409);
        server.recoveryResult = new RecoveryResult(RecoveryResult.Status.UNKNOWN, "timed out");
        assertThat(server.sendRequest("POST /v1/site/recover", "").status()).isEqualTo(503);
    }

    @Test
    void distinguishesLivenessFromReadiness() throws IOException {
        assertThat(server.sendRequest("GET /readyz", "").status()).isEqualTo(200);
        server.status = new NodeStatus(NodeHealth.Reason.NO_LEADER, false, true);
        assertThat(server.sendRequest("GET /readyz", "").status()).isEqualTo(503);
        assertThat(server.sendRequest("GET /livez", "").status()).isEqualTo(200);
    }

    @Test
    void answersTheWarmUpWithItsExpectedStatuses() {
        assertThatNoException().isThrownBy(() -> ApiWarmUp.exerciseRequestPath(/* tls= */ null));
    }

    private void assertInvalid(Response response, String expectedDetail) {
        assertThat(response.status()).isEqualTo(400);
        assertThat(parseBody(response, Problem.class).detail()).contains(expectedDetail);
        assertThat(server.requests).isEmpty();
    }

    private static TaskView.Builder createTask(String id) {
        return TaskView.newBuilder().setSpec(TaskSpec.newBuilder().setId(id));
    }

    private static <T> T parseBody(Response response, Class<T> type) {
        return Json.parse(response.body().getBytes(UTF_8), type, "response");
    }
}
