package io.edgebid.client;

import static io.edgebid.client.SiteClientTest.PLACED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.edgebid.api.EventFilter;
import io.edgebid.api.NodeHealth;
import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The name is {@code localhost}, the only one that needs no TLS. A silent lookup lasts until the test ends. */
@Timeout(60)
class NameResolutionTest {
    private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
    private final AtomicInteger silentLookupCount = new AtomicInteger();

    @AutoClose
    private final StubNode node = new StubNode();

    @AutoClose
    private final ClientTransport transport = new ClientTransport(1);

    private final int port = node.getUrl().getPort();
    private final URI namedUrl = URI.create("http://localhost:" + port);

    NameResolutionTest() throws IOException {}

    @AfterEach
    void restoreResolver() {
        MockResolverProvider.lookup = MockResolverProvider.LOOPBACK;
        testEnd.complete(null);
    }

    @Test
    void answersUnknownAndNamesTheCauseWhileDnsIsSilent() throws Exception {
        silenceDns();
        SiteClient client = createClient(List.of(namedUrl));

        var answers = Stream.generate(() -> client.offloadTask("a")).limit(50).toList();

        for (var answer : answers) {
            assertThat(answer.get(10, SECONDS).outcome()).isEqualTo(Outcome.UNKNOWN);
        }
        assertThat(Json.toText(answers.getFirst().get())).contains("cannot resolve localhost");
        assertThat(answers.getFirst().get().detail()).endsWith(PlacementAnswer.UNSENT_DETAIL_SUFFIX);
        assertThat(silentLookupCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void reachesAHealthyAddressBehindSilentNames(int nameCount) throws Exception {
        silenceDns();
        List<URI> urls = new ArrayList<>(Collections.nCopies(nameCount, namedUrl));
        urls.add(node.getUrl());

        assertPlacedBy(node, createClient(urls));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void usesTheLastKnownAddressWhileDnsFails(boolean silent) throws Exception {
        SiteClient client = createClient(List.of(namedUrl));
        assertPlacedBy(node, client);

        if (silent) {
            silenceDns();
        } else {
            MockResolverProvider.lookup = () -> {
                throw new UnknownHostException("localhost: Temporary failure in name resolution");
            };
        }

        assertPlacedBy(node, client);
        assertPlacedBy(node, createClient(List.of(namedUrl)));
        try (var _ = client.followEvents(null, EventFilter.ALL, _ -> {})) {
            assertThat(node.takeRequest().getRequestURI()).hasPath("/v1/events");
        }
    }

    @Test
    void waitsForASlowLookupOnARouteThatTriesEachNodeOnce() throws Exception {
        MockResolverProvider.lookup = () -> {
            new CompletableFuture<Void>()
                    .completeOnTimeout(null, 700, MILLISECONDS)
                    .join();
            return Stream.of("127.0.0.1");
        };
        NodeHealth expected = new NodeHealth(true, true, true, null);

        var health = createClient(List.of(namedUrl)).getHealth();
        node.answerRequest(expected);

        assertThat(health.get()).isEqualTo(expected);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void followsAChangedAddress() throws Exception {
        SiteClient client = createClient(List.of(namedUrl));
        assertPlacedBy(node, client);
        node.close();

        try (StubNode moved = new StubNode(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), port))) {
            MockResolverProvider.lookup = () -> Stream.of("127.0.0.2");
            assertPlacedBy(moved, client);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void triesEachAddressOfAName() throws Exception {
        // The first address refuses connections. The second ignores them, once its backlog is full.
        MockResolverProvider.lookup = () -> Stream.of("127.0.0.2", "127.0.0.3", "127.0.0.1");
        try (ServerSocket listener = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.3"))) {
            while (tryConnect(listener)) {}

            assertPlacedBy(node, createClient(List.of(namedUrl)));
        }
    }

    private static boolean tryConnect(ServerSocket listener) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(listener.getLocalSocketAddress(), 200);
            return true;
        } catch (SocketTimeoutException _) {
            return false;
        }
    }

    private void silenceDns() {
        MockResolverProvider.lookup = () -> {
            silentLookupCount.incrementAndGet();
            testEnd.join();
            return Stream.of("127.0.0.1");
        };
    }

    private SiteClient createClient(List<URI> urls) {
        return new SiteClient(transport, new SiteAccess(null, urls, "secret", null));
    }

    /** Closes the connection, so that the next request needs an address again. */
    private static void assertPlacedBy(StubNode expectedNode, SiteClient client) throws Exception {
        var answer = client.offloadTask("a");
        HttpExchange request = expectedNode.takeRequest();
        request.getResponseHeaders().add("Connection", "close");
        StubNode.sendResponse(request, PLACED, true);
        assertThat(answer.get()).isEqualTo(PLACED);
    }
}
