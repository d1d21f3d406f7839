package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.api.EventType;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.json.Json;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventGap;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.EventQuery;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTrace;
import io.edgebid.core.proto.OfferTrace;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Shortage;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class EventRoutesTest {
    @AutoClose
    private final TestServer server =
            new TestServer(new ApiServer.Limits(100, Duration.ofSeconds(1), Duration.ofMinutes(1)));

    @Test
    void streamsAGapThenEventsThenHeartbeats() throws IOException {
        EventDetails.Builder started =
                EventDetails.newBuilder().setSite("b").setFencingToken(20_001).setEndpoint("rtsp://b:1");
        server.replyFactory = request -> {
            EventPage.Builder page =
                    EventPage.newBuilder().setStart(createCursor(2)).setEnd(createCursor(0x1f));
            if (!request.getListEvents().getWait()) {
                page.setGap(EventGap.EVENT_GAP_EXPIRED).addEvents(createEvent(EventKind.EVENT_KIND_STARTED, started));
            }
            return ClientReply.newBuilder().setEvents(page);
        };

        try (TestConnection stream = openStream("?after=1-3e8&task=gate&type=started,Ready")) {
            List<String> lines =
                    (stream.readChunk() + stream.readChunk()).lines().toList();

            assertThat(lines)
                    .map(line -> Json.parse(line.getBytes(UTF_8), TaskEvent.class, "line"))
                    .extracting(TaskEvent::type, TaskEvent::cursor, TaskEvent::reason)
                    .containsExactly(
                            tuple(EventType.GAP, "2-3e8", "expired"),
                            tuple(EventType.STARTED, "3-3e8", null),
                            tuple(EventType.HEARTBEAT, "1f-3e8", null));
            assertThat(lines.get(1)).isEqualToIgnoringWhitespace("""
                    {"type": "started", "cursor": "3-3e8", "time": "1970-01-01T00:00:01.000Z", "task": "gate",
                     "site": "b", "machine": 0, "fencing_token": 20001, "endpoint": "rtsp://b:1"}
                    """);
        }
        EventQuery.Builder expected = EventQuery.newBuilder()
                .setTaskId("gate")
                .addKinds(EventKind.EVENT_KIND_STARTED)
                .addKinds(EventKind.EVENT_KIND_READY)
                .setStream(true);
        assertThat(server.requests.get(0).getListEvents())
                .isEqualTo(expected.setAfter(createCursor(1)).build());
        assertThat(server.requests.get(1).getListEvents())
                .isEqualTo(expected.setAfter(createCursor(0x1f)).setWait(true).build());
    }

    @Test
    void listsRefusalsWithOffersAndShortages() throws IOException {
        MoveTrace.Builder move = MoveTrace.newBuilder()
                .setCause(MoveCause.MOVE_CAUSE_MAKE_ROOM)
                .setFromSite("a")
                .setLatencyLimitMs(20)
                .setDecisionMicros(7_500)
                .setRoundCount(1)
                .setReason(RefusalReason.REFUSAL_REASON_NO_CAPACITY)
                .addOffers(createOffer("b")
                        .setReason(DeclineReason.DECLINE_REASON_HELD)
                        .setRepliedMicros(5_000))
                .addOffers(createOffer("c").setPrice(0.3f).setRepliedMicros(6_000))
                .addOffers(createOffer("d"))
                .addCandidates(CandidateView.newBuilder()
                        .setSite("b")
                        .setReason(DeclineReason.DECLINE_REASON_HELD)
                        .setShortage(Shortage.newBuilder()
                                .setResource(DeclineReason.DECLINE_REASON_MEMORY)
                                .setRequired(8))
                        .addFurtherShortages(Shortage.newBuilder()
                                .setResource(DeclineReason.DECLINE_REASON_UPLINK)
                                .setRequired(5)
                                .setAvailable(2)));
        server.replyFactory = _ -> ClientReply.newBuilder()
                .setEvents(EventPage.newBuilder()
                        .addEvents(createEvent(
                                EventKind.EVENT_KIND_REFUSED,
                                EventDetails.newBuilder().setMove(move)))
                        .setGap(EventGap.EVENT_GAP_EXPIRED)
                        .setStart(createCursor(2))
                        .setEnd(createCursor(3))
                        .setTruncated(true));

        String body = server.sendRequest(
                        "GET /v1/refusals?since=1970-01-01T01:00:01+01:00&until=1970-01-01t00:00:02z&limit=1", "")
                .body();

        assertThat(server.requests.getFirst().getListEvents())
                .isEqualTo(EventQuery.newBuilder()
                        .setAfter(EventCursor.getDefaultInstance())
                        .addKinds(EventKind.EVENT_KIND_REFUSED)
                        .setSinceUnixMillis(1000)
                        .setUntilUnixMillis(2000)
                        .setLimit(1)
                        .build());
        assertThat(body).isEqualToIgnoringWhitespace("""
                {"refusals": [{"type": "refused", "cursor": "3-3e8", "time": "1970-01-01T00:00:01.000Z",
                  "task": "gate", "reason": "no_capacity",
                  "move": {"cause": "make_room", "from_site": "a", "priority": 0, "latency_limit_ms": 20.0,
                    "decision_ms": 7.5, "round_count": 1, "offers": [
                      {"round": 1, "site": "b", "result": "declined", "reason": "held", "rtt_ms": 4.1,
                       "asked_ms": 0.0, "replied_ms": 5.0},
                      {"round": 1, "site": "c", "result": "lost", "price": 0.3, "rtt_ms": 4.1,
                       "asked_ms": 0.0, "replied_ms": 6.0},
                      {"round": 1, "site": "d", "result": "no_reply", "rtt_ms": 4.1, "asked_ms": 0.0}],
                    "candidates": [
                      {"site": "b", "reason": "held", "resource": "memory", "required": 8, "available": 0,
                       "shortages": [
                         {"resource": "memory", "required": 8, "available": 0, "unit": "MiB", "scope": "best_machine"},
                         {"resource": "uplink", "required": 5, "available": 2, "unit": "Mbit/s", "scope": "site"}]}]}}],
                 "next_after": "3-3e8", "retained_since": "1970-01-01T00:00:01.000Z"}
                """);
    }

    @ParameterizedTest
    @CsvSource({"1970-01-01T00:00:01.5%2B0000", "1970-01-01T01:30:01.5+0130", "1969-12-31T23:00:01.500-0100"})
    void acceptsAnOffsetWithoutAColon(String since) throws IOException {
        server.replyFactory = _ -> ClientReply.newBuilder().setEvents(EventPage.getDefaultInstance());

        server.sendRequest("GET /v1/refusals?since=" + since, "");

        assertThat(server.requests.getFirst().getListEvents().getSinceUnixMillis())
                .isEqualTo(1_500);
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/events?after=now, after must be",
        "/v1/events?type=gap, type must list",
        "/v1/events?task=, task must have",
        "/v1/events?since=0, unknown or repeated",
        "/v1/refusals?since=yesterday, since must be",
        "/v1/refusals?until=%2B999999999-01-01T00:00:00Z, until must be",
        "/v1/refusals?limit=201, limit must be"
    })
    void rejectsInvalidQuery(String target, String expectedMessage) throws IOException {
        TestConnection.Response response = server.sendRequest("GET " + target, "");

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body()).contains(expectedMessage);
        assertThat(server.requests).isEmpty();
    }

    @Test
    void disconnectsAClientThatDoesNotRead() throws Exception {
        Event.Builder event = createEvent(
                EventKind.EVENT_KIND_READY, EventDetails.newBuilder().setEndpoint("e".repeat(1 << 20)));
        server.replyFactory = _ -> ClientReply.newBuilder()
                .setEvents(EventPage.newBuilder().addEvents(event).setTruncated(true));

        try (TestConnection stream = openStream("")) {
            int requestCount;
            do {
                requestCount = server.requests.size();
                Thread.sleep(2000);
            } while (server.requests.size() > requestCount);

            int chunkCount = requestCount + 1;
            assertThatThrownBy(() -> {
                        for (int index = 0; index < chunkCount; index++) {
                            stream.readChunk();
                        }
                    })
                    .isInstanceOf(EOFException.class);
        }
    }

    @Test
    void limitsOpenStreams() throws IOException {
        server.replyFactory = _ -> ClientReply.newBuilder().setEvents(EventPage.getDefaultInstance());
        List<TestConnection> streams = new ArrayList<>();
        while (streams.size() < PagedResponses.MAX_OPEN_COUNT) {
            streams.add(openStream(""));
        }

        assertThat(requestStreamStatus()).isEqualTo(503);

        for (TestConnection stream : streams) {
            stream.close();
        }
        int status;
        do {
            status = requestStreamStatus();
        } while (status == 503 && !Thread.interrupted());
        assertThat(status).isEqualTo(200);
    }

    @Test
    void idleStreamsThatNobodyReadsGiveWayAtTheLimit() throws Exception {
        server.replyFactory = _ -> ClientReply.newBuilder().setEvents(EventPage.getDefaultInstance());
        List<TestConnection> unread = new ArrayList<>();
        try (TestConnection reader = openStream("")) {
            while (unread.size() < PagedResponses.MAX_OPEN_COUNT - 1) {
                unread.add(openStream(""));
            }

            // Each heartbeat has under 200 bytes, so these alone fill no buffer.
            int status = 503;
            for (int heartbeatCount = 0; heartbeatCount < 500 && status == 503; heartbeatCount++) {
                String line = reader.readChunk();
                line += line.isBlank() ? reader.readChunk() : "";
                assertThat(Json.parse(line.getBytes(UTF_8), TaskEvent.class, "line")
                                .type())
                        .isEqualTo(EventType.HEARTBEAT);
                status = requestStreamStatus();
            }

            assertThat(status).isEqualTo(200);
        } finally {
            for (TestConnection stream : unread) {
                stream.close();
            }
        }
    }

    private int requestStreamStatus() throws IOException {
        try (TestConnection connection = server.openConnection()) {
            return connection
                    .sendText(TestConnection.formatRequest("GET /v1/events", ""))
                    .readHead()
                    .status();
        }
    }

    private TestConnection openStream(String query) throws IOException {
        TestConnection connection =
                server.openConnection().sendText(TestConnection.formatRequest("GET /v1/events" + query, ""));
        assertThat(connection.readHead().headers()).containsEntry("Content-Type", "application/x-ndjson");
        return connection;
    }

    private static EventCursor.Builder createCursor(long id) {
        return EventCursor.newBuilder().setId(id).setUnixMillis(1000);
    }

    private static Event.Builder createEvent(EventKind kind, EventDetails.Builder details) {
        return Event.newBuilder()
                .setId(3)
                .setUnixMillis(1000)
                .setKind(kind)
                .setTaskId("gate")
                .setDetails(details.build().toByteString());
    }

    private static OfferTrace.Builder createOffer(String site) {
        return OfferTrace.newBuilder().setRound(1).setSite(site).setRttMs(4.1f);
    }
}
