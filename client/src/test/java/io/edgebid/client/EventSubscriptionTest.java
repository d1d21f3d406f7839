package io.edgebid.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.edgebid.api.ApiException;
import io.edgebid.api.EventFilter;
import io.edgebid.api.EventType;
import io.edgebid.api.ProblemType;
import io.edgebid.api.RefusalListing;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class EventSubscriptionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @AutoClose
    private final ClientTransport transport = new ClientTransport(1);

    @AutoClose
    private final StubNode first = new StubNode();

    @AutoClose
    private final StubNode second = new StubNode();

    private final SiteClient client =
            new SiteClient(transport, new SiteAccess(null, List.of(first.getUrl(), second.getUrl()), "secret", null));
    private final BlockingQueue<TaskEvent> events = new LinkedBlockingQueue<>();

    EventSubscriptionTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(strings = {"truncated line", "malformed line", "silence"})
    void resumesBehindTheLastDeliveredEventOnTheOtherNode(String failure) throws Exception {
        EventFilter filter = new EventFilter("a&b", List.of(EventType.STARTED, EventType.PENDING));
        try (var _ = client.followEvents(null, filter, events::add)) {
            StubNode failing = awaitRequestedNode();
            HttpExchange stream = failing.takeRequest();
            stream.sendResponseHeaders(200, 0);
            writeText(stream, formatLine("1-1"));
            assertThat(events.take().cursor()).isEqualTo("1-1");

            if (failure.equals("truncated line")) {
                writeText(stream, formatLine("2-1").substring(0, 40));
                failing.close();
            } else if (failure.equals("malformed line")) {
                writeText(stream, "{\n" + formatLine("3-1"));
            }

            HttpExchange resumed = (failing.equals(first) ? second : first).takeRequest();
            assertThat(resumed.getRequestURI().getRawQuery()).isEqualTo("after=1-1&task=a%26b&type=started%2Cpending");
            resumed.sendResponseHeaders(200, 0);
            writeText(resumed, formatLine("2-1"));
            assertThat(events.take().cursor()).isEqualTo("2-1");
        }
    }

    @Test
    void retriesAfterAServerErrorAndFailsOnAClientError() throws Exception {
        try (EventSubscription subscription = client.followEvents("0", EventFilter.ALL, events::add)) {
            awaitRequestedNode().answerRequest(ProblemType.UNAVAILABLE.createProblem("no leader"));
            awaitRequestedNode().answerRequest(ProblemType.UNAUTHORIZED.createProblem("wrong token"));

            assertThat(subscription.getCompletion())
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withCauseInstanceOf(ApiException.class)
                    .withMessageContaining("wrong token");
        }
    }

    @Test
    void beginsWithAGapIfTheFirstNodeIsSilent() throws Exception {
        try (var _ = client.followEvents(null, EventFilter.ALL, events::add)) {
            StubNode silent = awaitRequestedNode();
            HttpExchange stream = (silent.equals(first) ? second : first).takeRequest();
            stream.sendResponseHeaders(200, 0);
            writeText(stream, formatLine("1-1"));

            assertThat(events.take().type()).isEqualTo(EventType.GAP);
            assertThat(events.take().type()).isEqualTo(EventType.PENDING);
        }
    }

    @Test
    void failsWithAnErrorOfItsListener() throws Exception {
        try (EventSubscription subscription = client.followEvents("0", EventFilter.ALL, _ -> {
            throw new LinkageError("from the listener");
        })) {
            HttpExchange stream = awaitRequestedNode().takeRequest();
            stream.sendResponseHeaders(200, 0);
            writeText(stream, formatLine("1-1"));

            assertThat(subscription.getCompletion())
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withCauseInstanceOf(LinkageError.class);
        }
    }

    @Test
    void endsWhenItsTransportCloses() throws Exception {
        try (EventSubscription subscription = client.followEvents("0", EventFilter.ALL, events::add)) {
            awaitRequestedNode();
            transport.close();

            assertThat(subscription.getCompletion()).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void listsEveryPageOfRefusals() throws Exception {
        SiteClient oneNodeClient =
                new SiteClient(transport, new SiteAccess(null, List.of(first.getUrl()), "secret", null));
        RefusalListing firstPage = new RefusalListing(List.of(createEvent("1-1")), "1-1", "time");
        var listing = oneNodeClient.listRefusals(Instant.EPOCH, null);

        first.answerRequest(firstPage);
        HttpExchange last = first.answerRequest(new RefusalListing(List.of(createEvent("2-1")), null, null));

        assertThat(last.getRequestURI().getQuery()).isEqualTo("after=1-1&since=1970-01-01T00:00:00Z");
        assertThat(listing.join())
                .isEqualTo(new RefusalListing(List.of(createEvent("1-1"), createEvent("2-1")), null, "time"));
    }

    private StubNode awaitRequestedNode() throws InterruptedException {
        while (first.countUnreadRequests() + second.countUnreadRequests() == 0) {
            Thread.sleep(5);
        }
        return first.countUnreadRequests() > 0 ? first : second;
    }

    private static TaskEvent createEvent(String cursor) {
        return TaskEvent.createMarker(EventType.PENDING, cursor, "2027-01-08T19:30:00.000Z", null);
    }

    private static String formatLine(String cursor) {
        return Json.toText(createEvent(cursor)) + "\n";
    }

    private static void writeText(HttpExchange exchange, String text) throws IOException {
        exchange.getResponseBody().write(text.getBytes(UTF_8));
        exchange.getResponseBody().flush();
    }
}
