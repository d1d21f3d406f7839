package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.config.TokenFile;
import io.edgebid.node.config.TokenFile.Entry;
import io.edgebid.node.config.TokenFile.Role;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Tests roles, token replacement and the limits on clients without a token, over in-memory connections. */
class ApiAccessTest {
    private static final Entry OPERATOR = Entry.of(Role.OPERATOR, "operator");
    private static final Entry READER = Entry.of(Role.READ_ONLY, "reader");

    @AutoClose
    private final TestServer service = new TestServer(ApiServer.Limits.DEFAULT);

    private final ApiServer server = new ApiServer(
            TokenFile.of(List.of(OPERATOR, READER, Entry.of(Role.GATEWAY, "gateway"))),
            service,
            ApiServer.Limits.DEFAULT);

    @Test
    void refusesReadOnlyTokenOnEveryWrite() {
        assertThat(server.getRouter().listRoutes())
                .filteredOn(route -> !route.startsWith("GET") && !route.endsWith("/dry-run"))
                .contains("POST /v1/tasks", "DELETE /v1/tasks/{id}")
                .allSatisfy(route -> assertThat(sendText(new EmbeddedChannel(server), formatRequest(route, "reader")))
                        .startsWith("HTTP/1.1 403")
                        .contains("urn:edgebid:problem:forbidden"));
        assertThat(service.requests).isEmpty();
    }

    @Test
    void gatewayTokenChangesOnlyItsOwnTasks() {
        assertThat(server.getRouter().listRoutes())
                .filteredOn(route -> !route.startsWith("GET"))
                .filteredOn(route -> !isForbidden(route.replace("{id}", "gateway-1"), "gateway"))
                .containsExactlyInAnyOrder("PUT /v1/tasks/{id}", "DELETE /v1/tasks/{id}", "POST /v1/dry-run");
        assertThat(isForbidden("PUT /v1/tasks/camera", "gateway")).isTrue();
        assertThat(isForbidden("DELETE /v1/tasks/camera", "gateway")).isTrue();
        assertThat(isForbidden("DELETE /v1/tasks/gateway-1", "reader")).isTrue();
        assertThat(isForbidden("GET /v1/tasks/camera", "gateway")).isFalse();
    }

    @Test
    void boundsTheMemoryOfAllConnectionsTogether() {
        server.getRouter().addRoute(HttpMethod.GET, "/unanswered", (_, _) -> {});
        String body = "x".repeat(Router.MAX_BODY_BYTES);
        String queuedRequests = ("POST /v1/tasks HTTP/1.1\r\nAuthorization: Bearer operator\r\nContent-Length: "
                        + body.length() + "\r\n\r\n" + body)
                .repeat(100);
        EmbeddedChannel small = new EmbeddedChannel(server);
        // Answered requests do not count.
        for (int index = 0; index < 2; index++) {
            assertThat(sendText(small, formatRequest("GET /livez", "operator"))).startsWith("HTTP/1.1 200");
        }

        List<EmbeddedChannel> large = Stream.generate(() -> new EmbeddedChannel(server))
                .limit(BufferBudget.MAX_BYTES / queuedRequests.length() + 1)
                .toList();
        large.forEach(channel -> sendText(channel, formatRequest("GET /unanswered", "operator") + queuedRequests));

        assertThat(large).anyMatch(EmbeddedChannel::isOpen).anyMatch(channel -> !channel.isOpen());
        assertThat(sendText(small, formatRequest("GET /livez", "operator"))).startsWith("HTTP/1.1 200");
    }

    @Test
    void closesStreamsOfRemovedTokenAndKeepsOtherConnections() {
        AtomicBoolean streamClosed = new AtomicBoolean();
        server.getRouter()
                .addRoute(
                        HttpMethod.GET,
                        "/stream",
                        (_, responder) -> responder.startStream("text/plain").onClose(() -> streamClosed.set(true)));
        EmbeddedChannel reader = new EmbeddedChannel(server);
        EmbeddedChannel operator = new EmbeddedChannel(server);
        assertThat(sendText(reader, formatRequest("GET /stream", "reader"))).startsWith("HTTP/1.1 200");
        assertThat(sendText(operator, formatRequest("GET /livez", "operator"))).startsWith("HTTP/1.1 200");

        server.replaceTokens(TokenFile.of(List.of(OPERATOR, Entry.of(Role.READ_ONLY, "next"))));
        reader.runPendingTasks();

        assertThat(streamClosed).isTrue();
        assertThat(sendText(operator, formatRequest("GET /stream", "reader"))).startsWith("HTTP/1.1 401");
        assertThat(sendText(operator, formatRequest("GET /stream", "next"))).startsWith("HTTP/1.1 200");
    }

    @Test
    void closesAConnectionThatCarriedTheRemovedTokenBeforeAnother() {
        EmbeddedChannel shared = new EmbeddedChannel(server);
        sendText(shared, formatRequest("GET /livez", "reader") + formatRequest("GET /livez", "operator"));
        assertThat(shared.isOpen()).isTrue();

        server.replaceTokens(TokenFile.of(List.of(OPERATOR)));

        assertThat(shared.isOpen()).isFalse();
    }

    @Test
    void refusesTheDigestAsAToken() {
        assertThat(sendText(new EmbeddedChannel(server), formatRequest("GET /v1/site", OPERATOR.sha256())))
                .startsWith("HTTP/1.1 401");
    }

    @Test
    void limitsTheHeaderCountOfEachRequest() {
        EmbeddedChannel channel = new EmbeddedChannel(server);
        String head = "GET /livez HTTP/1.1\r\n" + "a:\r\n".repeat(100);

        assertThat(sendText(channel, head + "\r\n")).startsWith("HTTP/1.1 200");
        assertThat(sendText(channel, head + "\r\n")).startsWith("HTTP/1.1 200");
        assertThat(sendText(channel, head + "a:\r\n\r\n"))
                .startsWith("HTTP/1.1 400")
                .contains("at most 100 headers");
    }

    @Test
    void queuesAtMostTwoRequestsWithoutToken() {
        AtomicReference<Responder> blocked = new AtomicReference<>();
        server.getRouter()
                .addRoute(HttpMethod.GET, "/blocked", new Route(null, 0, (_, responder) -> blocked.set(responder)));
        EmbeddedChannel channel = new EmbeddedChannel(server);
        sendText(channel, "GET /blocked HTTP/1.1\r\n\r\n" + "GET /livez HTTP/1.1\r\n\r\n".repeat(5));

        blocked.get().sendJson(List.of());

        assertThat(readOutput(channel)).containsOnlyOnce("\"ready\"");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void closesOldestIncompleteRequestWithoutToken() {
        EmbeddedChannel idle = new EmbeddedChannel(server);
        EmbeddedChannel authenticated = new EmbeddedChannel(server);
        sendText(authenticated, formatRequest("GET /livez", "reader") + "GET /li");
        List<EmbeddedChannel> slowChannels = Stream.generate(() -> new EmbeddedChannel(server))
                .limit(ApiServer.MAX_BUFFERING_UNAUTHENTICATED_COUNT + 1)
                .toList();

        slowChannels.forEach(channel -> sendText(channel, "GET /li"));

        assertThat(slowChannels).filteredOn(channel -> !channel.isOpen()).containsExactly(slowChannels.getFirst());
        assertThat(List.of(idle, authenticated)).allMatch(EmbeddedChannel::isOpen);
    }

    private boolean isForbidden(String route, String token) {
        return sendText(new EmbeddedChannel(server), formatRequest(route, token))
                .startsWith("HTTP/1.1 403");
    }

    private static String formatRequest(String methodAndPath, String token) {
        return methodAndPath + " HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    }

    private static String sendText(EmbeddedChannel channel, String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
        return readOutput(channel);
    }

    private static String readOutput(EmbeddedChannel channel) {
        String output = channel.outboundMessages().stream()
                .map(message -> ((ByteBuf) message).toString(UTF_8))
                .collect(Collectors.joining());
        channel.releaseOutbound();
        return output;
    }
}
