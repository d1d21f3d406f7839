package io.edgebid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.edgebid.api.ApiException;
import io.edgebid.api.ApiHeaders;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.GuestListing;
import io.edgebid.api.NodeHealth;
import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.ProblemType;
import io.edgebid.api.TaskListing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SiteClientTest {
    static final PlacementAnswer PLACED = PlacementAnswer.createStarted("a", "b", 1, 2, "host:7500", 3, 1, null);
    private static final NodeHealth HEALTH = new NodeHealth(true, true, true, null);

    @AutoClose
    private final StubNode first = new StubNode();

    @AutoClose
    private final StubNode second = new StubNode();

    @AutoClose
    private final ClientTransport transport = new ClientTransport(1);

    private final SiteClient client = createClient(first.getUrl(), second.getUrl());

    SiteClientTest() throws IOException {}

    /** Keeps class loading out of the silence timeout of the first test. */
    @BeforeAll
    static void loadClasses() throws Exception {
        try (StubNode node = new StubNode();
                ClientTransport transport = new ClientTransport(1)) {
            var answer = new SiteClient(transport, new SiteAccess(null, List.of(node.getUrl()), "secret", null))
                    .post("/", PLACED, PlacementAnswer.class);
            node.answerRequest(PLACED);
            answer.join();
        }
    }

    @Test
    void repeatsSilentRequestWithSameKeyAndItsAge() throws Exception {
        var answer = client.offloadTask("a+b c");
        HttpExchange original = first.takeRequest();
        HttpExchange duplicate = second.answerRequest(PLACED);

        assertThat(answer.join()).isEqualTo(PLACED);
        assertThat(duplicate.getRequestURI().getRawPath()).isEqualTo("/v1/tasks/a%2Bb%20c/offload");
        assertThat(getHeader(duplicate, "Authorization")).isEqualTo("Bearer secret");
        assertThat(getHeader(duplicate, ApiHeaders.IDEMPOTENCY_KEY))
                .isNotBlank()
                .isEqualTo(getHeader(original, ApiHeaders.IDEMPOTENCY_KEY));
        assertThat(Integer.parseInt(getHeader(duplicate, ApiHeaders.REQUEST_AGE_MS)))
                .isGreaterThanOrEqualTo(300);
    }

    @Test
    void sendsEveryCallToASiteThatIsSlowToAnswer() throws Exception {
        SiteClient singleNodeClient = createClient(first.getUrl());
        for (int index = 0; index < 66; index++) {
            var _ = singleNodeClient.offloadTask("open-" + index);
            first.takeRequest();
            Thread.sleep(5);
        }

        var answer = singleNodeClient.offloadTask("last");
        first.answerRequest(PLACED);

        assertThat(answer.join().outcome()).isEqualTo(Outcome.PLACED);
    }

    @Test
    void staysWithAnsweringNodeAfterFailover() throws Exception {
        var answer = client.offloadTask("a");
        first.takeRequest();
        second.answerRequest(PLACED);
        answer.join();
        // Past the silence timeout of the answered attempt, which must no longer count.
        Thread.sleep(400);

        var _ = client.recoverSite();
        assertThat(second.takeRequest().getRequestURI()).hasPath("/v1/site/recover");
        assertThat(first.countUnreadRequests()).isZero();
    }

    @Test
    void acceptsLateAnswerToEarlierAttempt() throws Exception {
        var answer = client.offloadTask("a");
        second.takeRequest();
        first.answerRequest(PLACED);
        assertThat(answer.join()).isEqualTo(PLACED);
    }

    @Test
    void retriesAfterRefusedConnectionClosedConnectionAndServerError() throws Exception {
        try (Socket notListening = new Socket()) {
            notListening.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
            var answer = createClient(URI.create("http://127.0.0.1:" + notListening.getLocalPort()), first.getUrl())
                    .offloadTask("a");
            first.takeRequest().close();
            first.answerRequest(ProblemType.UNAVAILABLE.createProblem("no leader"));
            first.answerRequest("not an answer");
            first.answerRequest(PLACED);
            assertThat(answer.join()).isEqualTo(PLACED);
        }
    }

    @Test
    void repeatsRequestOnNewConnectionAfterReusedConnectionFails() throws Exception {
        SiteClient nodeClient = createClient(first.getUrl());
        var opened = nodeClient.openConnections(3);
        List<HttpExchange> probes = List.of(first.takeRequest(), first.takeRequest(), first.takeRequest());
        var staleAddresses = probes.stream().map(HttpExchange::getRemoteAddress).toList();
        for (HttpExchange probe : probes) {
            StubNode.sendResponse(probe, HEALTH, true);
        }
        opened.join();

        var health = nodeClient.getHealth();
        first.takeRequest().close();

        assertThat(first.answerRequest(HEALTH).getRemoteAddress()).isNotIn(staleAddresses);
        assertThat(health.join()).isEqualTo(HEALTH);
    }

    @Test
    void treatsClientErrorAsDefinite() throws Exception {
        var answer = client.offloadTask("a");
        first.answerRequest(ProblemType.TASK_NOT_FOUND.createProblem("no task a"));
        assertThatThrownBy(answer::join)
                .cause()
                .isInstanceOf(ApiException.class)
                .hasMessage("no task a");
    }

    @Test
    void answersUnknownAfterOneAttemptForEachSilentNode() {
        URI url = first.getUrl();
        long startNanos = System.nanoTime();

        assertThat(createClient(url, url, url, url).offloadTask("a").join().outcome())
                .isEqualTo(Outcome.UNKNOWN);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(1_950));
        assertThat(first.countUnreadRequests()).isEqualTo(4);
    }

    @Test
    void startsAtMostOneAttemptEvery300MillisecondsAtALargeSilentSite() throws Exception {
        URI[] urls = new URI[40];
        Arrays.fill(urls, first.getUrl());
        long startNanos = System.nanoTime();

        var answer = createClient(urls).offloadTask("a");
        while (!answer.isDone()) {
            long attemptCount = first.countUnreadRequests();
            assertThat(attemptCount)
                    .isLessThanOrEqualTo(
                            1 + Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 300);
            Thread.sleep(10);
        }

        assertThat(answer.join().outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(first.countUnreadRequests()).isLessThanOrEqualTo(7);
    }

    @Test
    void findsTheOnlyAnsweringNodeOfALargeSite() throws Exception {
        URI[] urls = new URI[40];
        Arrays.fill(urls, first.getUrl());
        urls[30] = second.getUrl();
        SiteClient siteClient = createClient(urls);

        var health = siteClient.getHealth();
        StubNode.sendResponse(second.takeRequest(), HEALTH, false);
        health.join();
        var answer = siteClient.offloadTask("a");
        second.answerRequest(PLACED);

        assertThat(answer.join()).isEqualTo(PLACED);
    }

    @Test
    void ignoresANodesRejectionWhileAnotherMayExecuteTheRequest() throws Exception {
        var answer = client.offloadTask("a");
        HttpExchange original = first.takeRequest();
        second.answerRequest(ProblemType.UNAUTHORIZED.createProblem("wrong token"));
        second.takeRequest();
        StubNode.sendResponse(original, PLACED, true);

        assertThat(answer.join()).isEqualTo(PLACED);
    }

    @Test
    void answersUnknownIfARejectionFollowsALostResponse() throws Exception {
        var answer = client.offloadTask("a");
        first.takeRequest().close();
        second.answerRequest(ProblemType.UNAUTHORIZED.createProblem("wrong token"));

        assertThat(answer.join().outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(answer.join().detail()).doesNotEndWith(PlacementAnswer.UNSENT_DETAIL_SUFFIX);
    }

    @Test
    void recoveryWhoseResponseIsLostIsNeitherRepeatedNorRejected() throws Exception {
        var answer = client.recoverSite();
        first.takeRequest().close();

        assertThatThrownBy(() -> answer.get(5, TimeUnit.SECONDS))
                .isInstanceOf(ExecutionException.class)
                .cause()
                .isInstanceOfSatisfying(
                        ApiException.class,
                        failure -> assertThat(failure.getProblem().status()).isEqualTo(503));
        assertThat(first.countUnreadRequests() + second.countUnreadRequests()).isZero();
    }

    @Test
    void recoverySkipsANodeThatRefusesTheConnection() throws Exception {
        try (Socket notListening = new Socket()) {
            notListening.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
            var _ = createClient(URI.create("http://127.0.0.1:" + notListening.getLocalPort()), first.getUrl())
                    .recoverSite();

            assertThat(first.takeRequest().getRequestURI()).hasPath("/v1/site/recover");
        }
    }

    @Test
    void recoveryThatMayStillTakeEffectIsNotRepeatedAtAnotherNode() throws Exception {
        var answer = client.recoverSite();
        first.answerRequest(ProblemType.UNAVAILABLE.createProblem("it may still take effect"));

        // A repetition would get no response from the second node, and so keep the call open.
        assertThatThrownBy(() -> answer.get(5, TimeUnit.SECONDS))
                .isInstanceOf(ExecutionException.class)
                .cause()
                .isInstanceOfSatisfying(
                        ApiException.class,
                        failure -> assertThat(failure.getProblem())
                                .isEqualTo(ProblemType.UNAVAILABLE.createProblem("it may still take effect")));
    }

    @Test
    void failsOnceEveryAttemptIsRejected() throws Exception {
        var answer = client.offloadTask("a");
        HttpExchange original = first.takeRequest();
        HttpExchange duplicate = second.takeRequest();
        StubNode.sendResponse(duplicate, ProblemType.UNAUTHORIZED.createProblem("wrong token"), false);
        StubNode.sendResponse(original, ProblemType.UNAUTHORIZED.createProblem("wrong token"), true);
        // A slow host may have started the next pass meanwhile.
        while (!answer.isDone()) {
            for (StubNode node : List.of(first, second)) {
                if (node.countUnreadRequests() > 0) {
                    node.answerRequest(ProblemType.UNAUTHORIZED.createProblem("wrong token"));
                }
            }
            Thread.sleep(5);
        }

        assertThatThrownBy(answer::join)
                .cause()
                .isInstanceOf(ApiException.class)
                .hasMessage("wrong token");
    }

    @Test
    void followsAGuestCursorThatIsLongerThanAnId() throws Exception {
        String cursor = "origin/" + "a".repeat(ApiLimits.MAX_NAME_BYTES);
        var guests = createClient(first.getUrl()).listGuests();
        first.answerRequest(new GuestListing(List.of(), cursor));

        assertThat(first.answerRequest(new GuestListing(List.of(), null))
                        .getRequestURI()
                        .getQuery())
                .endsWith(cursor);
        assertThat(guests.join()).isEmpty();
    }

    @Test
    void delaysDuplicateWhileNodeAnswersOtherRequests() throws Exception {
        SiteClient sameNodeTwice = createClient(first.getUrl(), first.getUrl());
        var answer = sameNodeTwice.offloadTask("slow");
        first.takeRequest();
        HttpExchange request;
        do {
            var _ = sameNodeTwice.offloadTask("fast");
            request = first.answerRequest(PLACED);
        } while (request.getRequestURI().getPath().contains("fast"));

        assertThat(Integer.parseInt(getHeader(request, ApiHeaders.REQUEST_AGE_MS)))
                .isGreaterThanOrEqualTo(900);
        assertThat(answer.join()).isEqualTo(PLACED);
    }

    @Test
    void sendsToLeaderOverConnectionOpenedAhead() throws Exception {
        var opened = client.openConnections(1);
        StubNode.sendResponse(first.takeRequest(), HEALTH, false);
        HttpExchange probe = second.answerRequest(HEALTH);
        opened.join();

        var answer = client.offloadTask("a");
        assertThat(second.answerRequest(PLACED).getRemoteAddress()).isEqualTo(probe.getRemoteAddress());
        assertThat(answer.join()).isEqualTo(PLACED);
        assertThat(first.countUnreadRequests()).isZero();
    }

    @Test
    void followsTaskPages() throws Exception {
        var tasks = createClient(first.getUrl()).listTasks();
        first.answerRequest(new TaskListing(List.of(), "a&b"));
        assertThat(first.answerRequest(new TaskListing(List.of(), null))
                        .getRequestURI()
                        .getRawQuery())
                .isEqualTo("limit=2000&after=a%26b");
        assertThat(tasks.join()).isEmpty();
    }

    @Test
    void endsOpenRequestsWhenTransportCloses() throws Exception {
        var answer = client.offloadTask("a");
        first.takeRequest();
        transport.close();
        assertThat(answer.get(30, TimeUnit.SECONDS).outcome()).isEqualTo(Outcome.UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node:7400", "ftp://node:7400", "http://node", "http://node:70000", "http://node:7400/v1"})
    void rejectsUnsupportedUrl(URI url) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> createClient(url))
                .withMessageContaining("http://HOST:PORT");
    }

    private SiteClient createClient(URI... urls) {
        return new SiteClient(transport, new SiteAccess(null, List.of(urls), "secret", null));
    }

    private static String getHeader(HttpExchange exchange, String name) {
        return exchange.getRequestHeaders().getFirst(name);
    }
}
