package io.edgebid.node.http;

import static io.netty.handler.codec.http.HttpMethod.GET;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.json.Json;
import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventQuery;
import io.edgebid.node.runtime.NodeService;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;

/** The routes that read a site's events: the stream, a task's history and the refusals. */
final class EventRoutes {
    /** A stream that has caught up lets events accumulate for this long, so that a burst costs it few queries. */
    private static final Duration QUERY_INTERVAL = Duration.ofMillis(25);

    private EventRoutes() {}

    static void addRoutes(Router router, NodeService service, Duration readTimeout) {
        PagedResponses streams = new PagedResponses(service, "application/x-ndjson", readTimeout);
        router.addRoute(
                GET,
                "/v1/events",
                (request, responder) -> streams.sendResponse(
                        new StreamSource(request.parseOrigin(), parseQuery(request, List.of("after", "task", "type"))),
                        responder));
        TaskPaths.ID_PARSERS_BY_PATH.forEach((path, idParser) ->
                router.addRoute(GET, path + "/history", (request, responder) -> {
                    String origin = request.parseOrigin();
                    String taskId = idParser.apply(request);
                    request.rejectUnparsedInput();
                    service.handleRequest(
                            ClientRequest.newBuilder()
                                    .setOrigin(origin)
                                    .setGetHistoryTaskId(taskId)
                                    .build(),
                            reply -> LeaderReplies.sendReply(
                                    reply, _ -> EventConversions.toTaskHistory(taskId, reply.getEvents()), responder));
                }));
        router.addLeaderRoute(
                GET,
                "/v1/refusals",
                (request, call) -> {
                    EventQuery.Builder query = parseQuery(request, List.of("since", "until", "after", "limit"));
                    if (!query.hasAfter()) {
                        query.setAfter(EventCursor.getDefaultInstance());
                    }
                    call.setListEvents(query.addKinds(EventKind.EVENT_KIND_REFUSED));
                },
                reply -> EventConversions.toRefusalListing(reply.getEvents()));
    }

    private static EventQuery.Builder parseQuery(ApiRequest request, List<String> knownNames) {
        EventQuery.Builder query = EventQuery.newBuilder();
        for (Map.Entry<String, String> parameter :
                request.parseQuery(knownNames).entrySet()) {
            String name = parameter.getKey();
            String value = parameter.getValue();
            var _ = ApiRequest.validateInput(() -> switch (name) {
                case "origin" -> query;
                case "after" -> query.setAfter(EventConversions.parseCursor(value));
                case "task" -> query.setTaskId(ApiLimits.checkName(name, value));
                case "type" -> query.addAllKinds(EventConversions.parseKinds(value));
                case "since" -> query.setSinceUnixMillis(parseTime(name, value));
                case "until" -> query.setUntilUnixMillis(parseTime(name, value));
                case "limit" -> query.setLimit(ApiRequest.parseInteger(name, value, 1, EventTable.MAX_PAGE_SIZE));
                default -> throw new IllegalStateException("query parameter " + name + " has no parser");
            });
        }
        request.rejectUnparsedInput();
        return query;
    }

    private static long parseTime(String name, String text) {
        try {
            // The plus sign of an offset arrives as a space unless the client encoded it.
            // Generated Python clients omit the offset's colon.
            return Instant.parse(text.replace(' ', '+').replaceFirst("([+-]\\d\\d)(\\d\\d)$", "$1:$2"))
                    .toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    name + " must be an RFC 3339 time such as 2027-01-08T19:30:00Z, got " + text, e);
        }
    }

    /** The first query does not wait, so that the client gets a status and a cursor at once. */
    private static final class StreamSource implements PagedResponses.Source {
        private final String origin;
        private final EventQuery.Builder query;
        private boolean caughtUp;

        StreamSource(String origin, EventQuery.Builder query) {
            this.origin = origin;
            this.query = query.setStream(true);
        }

        @Override
        public ClientRequest createRequest() {
            return ClientRequest.newBuilder()
                    .setOrigin(origin)
                    .setListEvents(query)
                    .build();
        }

        @Override
        public byte[] consumePage(ClientReply reply) {
            query.setAfter(reply.getEvents().getEnd()).setWait(true);
            caughtUp = !reply.getEvents().getTruncated();
            ByteArrayOutputStream lines = new ByteArrayOutputStream();
            for (TaskEvent event : EventConversions.toStreamLines(reply.getEvents(), System.currentTimeMillis())) {
                lines.writeBytes(Json.toBytes(event));
                lines.write('\n');
            }
            return lines.toByteArray();
        }

        @Override
        public boolean hasNextPage() {
            return true;
        }

        @Override
        public Duration getMinPause() {
            return caughtUp ? QUERY_INTERVAL : Duration.ZERO;
        }
    }
}
