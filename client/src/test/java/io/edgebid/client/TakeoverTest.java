package io.edgebid.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.net.httpserver.HttpExchange;
import io.edgebid.api.EventFilter;
import io.edgebid.api.EventType;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskListing;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client whose origin has one failover witness. */
@Timeout(60)
class TakeoverTest {
    @AutoClose
    private final ClientTransport transport = new ClientTransport(1);

    @AutoClose
    private final StubNode origin = new StubNode();

    @AutoClose
    private final StubNode witness = new StubNode();

    private final SiteClient client =
            createClient(origin).withFailoverWitnesses("home", List.of(createClient(witness)));
    private final BlockingQueue<TaskEvent> events = new LinkedBlockingQueue<>();

    TakeoverTest() throws IOException {}

    @Test
    void streamContinuesAtTheWitnessBehindAGapAndKeepsTheOriginsCursor() throws Exception {
        try (var _ = client.followEvents("0", EventFilter.ALL, events::add)) {
            writeLine(origin.takeRequest(), TaskEvent.createMarker(EventType.HEARTBEAT, "5-1", "", null));
            assertThat(events.take().cursor()).isEqualTo("5-1");
            origin.close();

            HttpExchange stream = witness.takeRequest();
            writeLine(stream, TaskEvent.createMarker(EventType.STARTED, "9-9", "", null));

            assertThat(stream.getRequestURI().getRawQuery()).isEqualTo("origin=home&after=0");
            assertThat(List.of(events.take(), events.take()))
                    .extracting(TaskEvent::type, TaskEvent::cursor, TaskEvent::reason)
                    .containsExactly(tuple(EventType.GAP, "5-1", "takeover"), tuple(EventType.STARTED, "5-1", null));
        }
    }

    @Test
    void incompleteListingIsAlsoReadAtTheWitness() throws Exception {
        CompletableFuture<TaskListing> listing = client.getTaskListing();
        origin.answerRequest(new TaskListing(List.of(), null, true));

        assertThat(witness.answerRequest(new TaskListing(List.of(), null))
                        .getRequestURI()
                        .getRawQuery())
                .startsWith("origin=home&");
        assertThat(listing.join().incomplete()).isNull();
    }

    @Test
    void listingOfTheWitnessAloneIsIncomplete() throws Exception {
        origin.close();
        CompletableFuture<TaskListing> listing = client.getTaskListing();

        witness.answerRequest(new TaskListing(List.of(), null));

        assertThat(listing.join().incomplete()).isTrue();
    }

    @Test
    void offloadWithoutAKeyReachesTheWitness() throws Exception {
        origin.close();
        CompletableFuture<PlacementAnswer> answer = client.offloadTask("camera");

        HttpExchange request = witness.answerRequest(PlacementAnswer.createUnsentRefusal("camera", "no_capacity"));

        assertThat(request.getRequestURI()).hasToString("/v1/tasks/camera/offload?origin=home");
        assertThat(answer.join().reason()).isEqualTo("no_capacity");
    }

    @Test
    void callReachesTheWitnessOfAnInheritedTable() throws Exception {
        origin.close();
        witness.close();
        try (StubNode otherWitness = new StubNode()) {
            CompletableFuture<PlacementAnswer> answer = client.withFailoverWitnesses(
                            "lost", List.of(createClient(otherWitness)))
                    .offloadTask("camera");

            HttpExchange request =
                    otherWitness.answerRequest(PlacementAnswer.createUnsentRefusal("camera", "no_capacity"));

            assertThat(request.getRequestURI()).hasToString("/v1/tasks/camera/offload?origin=lost");
            assertThat(answer.join().reason()).isEqualTo("no_capacity");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void listingIsCompleteOnlyWithEveryTable(boolean otherWitnessAnswers) throws Exception {
        try (StubNode otherWitness = new StubNode()) {
            CompletableFuture<TaskListing> listing = client.withFailoverWitnesses(
                            "lost", List.of(createClient(otherWitness)))
                    .getTaskListing();
            origin.answerRequest(new TaskListing(List.of(), null, true));
            witness.answerRequest(createListing("own"));

            if (otherWitnessAnswers) {
                otherWitness.answerRequest(createListing("inherited"));
            } else {
                otherWitness.close();
            }

            assertThat(listing.join().tasks())
                    .extracting(TaskStatus::id)
                    .isEqualTo(otherWitnessAnswers ? List.of("inherited", "own") : List.of("own"));
            assertThat(listing.join().incomplete() == null).isEqualTo(otherWitnessAnswers);
        }
    }

    private static TaskListing createListing(String taskId) {
        String status = """
                {"id": "%s", "state": "running", "fencing_token": 1, "ready": true, "failure_count": 0, "model": "m",
                 "accelerator_slots": 1, "memory_mib": 1, "uplink_mbps": 1, "latency_limit_ms": 1, "duration_s": 1,
                 "priority": 5, "forwarding_mbps": 0}""".formatted(taskId);
        return new TaskListing(List.of(Json.parse(status.getBytes(UTF_8), TaskStatus.class, "status")), null);
    }

    private SiteClient createClient(StubNode node) {
        return new SiteClient(transport, new SiteAccess(null, List.of(node.getUrl()), "secret", null));
    }

    private static void writeLine(HttpExchange stream, TaskEvent line) throws IOException {
        stream.sendResponseHeaders(200, 0);
        stream.getResponseBody().write((Json.toText(line) + "\n").getBytes(UTF_8));
        stream.getResponseBody().flush();
    }
}
