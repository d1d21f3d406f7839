package io.edgebid.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import io.edgebid.api.EventFilter;
import io.edgebid.api.EventType;
import io.edgebid.api.NodeHealth;
import io.edgebid.api.Outcome;
import io.edgebid.api.ProblemType;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client against the answers of earlier and later releases. */
@Timeout(20)
class ReleaseCompatibilityTest {
    @AutoClose
    private final ClientTransport transport = new ClientTransport(1);

    @AutoClose
    private final StubNode node = new StubNode();

    private final SiteClient client =
            new SiteClient(transport, new SiteAccess(null, List.of(node.getUrl()), "secret", null));

    ReleaseCompatibilityTest() throws IOException {}

    @Test
    void followsEventsPastATypeOfALaterRelease() throws Exception {
        BlockingQueue<TaskEvent> events = new LinkedBlockingQueue<>();
        try (var _ = client.followEvents(null, EventFilter.ALL, events::add)) {
            HttpExchange stream = node.takeRequest();
            stream.sendResponseHeaders(200, 0);
            stream.getResponseBody().write("""
                    {"type": "later", "cursor": "1-1", "time": "t", "later": {}}
                    {"type": "placed", "cursor": "2-1", "time": "t", "move": {"cause": "later", "priority": 5, \
                    "latency_limit_ms": 1, "decision_ms": 1, "round_count": 1, "candidates": [], \
                    "offers": [{"round": 1, "site": "b", "result": "later", "rtt_ms": 1, "asked_ms": 1}]}}
                    """.getBytes(UTF_8));
            stream.getResponseBody().flush();

            assertThat(events.take().type()).isEqualTo(EventType.UNRECOGNIZED);
            assertThat(events.take().move().offers().getFirst().result()).isEqualTo(TaskEvent.OfferResult.UNRECOGNIZED);
        }
    }

    @Test
    void readsTheValuesOfALaterRelease() throws Exception {
        TaskStatus task = answerCall(client.getTask("a"), """
                {"id": "a", "state": "later", "kind": "later", "later": 1, "fencing_token": 1, "ready": false,
                 "failure_count": 0, "model": "m", "accelerator_slots": 1, "memory_mib": 1, "uplink_mbps": 1,
                 "latency_limit_ms": 1, "duration_s": 1, "priority": 5, "forwarding_mbps": 0}""");

        assertThat(task.state()).isEqualTo(TaskState.UNRECOGNIZED);
        assertThat(task.kind()).isNull();
        assertThat(answerCall(client.getHealth(), """
                {"ready": false, "leader": false, "voter": true, "reason": "later"}""").reason()).isEqualTo(NodeHealth.Reason.UNRECOGNIZED);
        assertThat(answerCall(client.offloadTask("a"), """
                {"id": "a", "outcome": "later", "round_count": 1}""").outcome()).isEqualTo(Outcome.UNKNOWN);
    }

    @Test
    void readsTheAnswersOfANodeThatIsNotUpgradedYet() throws Exception {
        String amounts = "{\"accelerator_slots\": 1, \"memory_mib\": 1, \"uplink_mbps\": 1}";

        assertThat(answerCall(client.getSite(), """
                {"id": "a", "leader": 0, "capacity": %1$s, "committed": %1$s, "held": %1$s, "voters": [0],
                 "failure_tolerance": 0, "machine_count": 1, "available_machine_count": 1, "pending_task_count": 0,
                 "shedding": false, "draining": false, "draining_machines": [], "policy": {}}""".formatted(amounts)).failingTaskCount())
                .isZero();
        assertThat(answerCall(client.getDrain(null), """
                {"draining": true, "remaining_task_count": 1, "blocked_task_count": 0, "blocked_tasks": []}""").loadingTaskCount()).isZero();
        assertThat(answerCall(client.listMachines(), """
                {"machines": [{"index": 0, "node": 0, "available": true, "draining": false, "accelerator_slots": 1,
                 "memory_mib": 1, "free_accelerator_slots": 1, "free_memory_mib": 1}]}""").machines())
                .singleElement()
                .matches(machine -> !machine.quarantined());
    }

    @ParameterizedTest
    @CsvSource({"a b+c, /v1/tasks/a%20b%2Bc, ''", ".., /v1/task, ?id=..", "x/../a b, /v1/task, ?id=x%2F..%2Fa%20b"})
    void keepsAnUnsafeStoredIdOutOfThePath(String id, String path, String query) throws Exception {
        List<Function<String, CompletableFuture<?>>> calls = List.of(
                client::getTask,
                client::cancelTask,
                client::offloadTask,
                taskId -> client.recallTask(taskId, "key"),
                client::getTaskHistory);
        List<String> targets = new ArrayList<>();
        for (Function<String, CompletableFuture<?>> call : calls) {
            CompletableFuture<?> result = call.apply(id);
            targets.add(node.answerRequest(ProblemType.TASK_NOT_FOUND.createProblem(""))
                    .getRequestURI()
                    .toString());
            result.exceptionally(_ -> null).join();
        }

        assertThat(targets)
                .containsExactly(
                        path + query,
                        path + query,
                        path + "/offload" + query,
                        path + "/recall" + query,
                        path + "/history" + query);
    }

    private <T> T answerCall(CompletableFuture<T> call, String json) throws Exception {
        node.answerRequest(Json.parse(json.getBytes(UTF_8), JsonNode.class, "answer"));
        return call.join();
    }
}
