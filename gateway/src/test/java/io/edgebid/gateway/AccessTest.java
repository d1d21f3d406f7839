package io.edgebid.gateway;

import static io.edgebid.gateway.protocol.SessionParameters.computeDigest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Keys, TLS, and requests that the gateway rejects by itself. */
class AccessTest extends AbstractGatewayTest {
    @Test
    void refusesToStartWithTheKeyOfAnotherCertificate() throws Exception {
        TestCertificate.writeFiles(directory);
        String otherKey = Files.readString(directory.resolve("key.pem"));
        TestCertificate.writeFiles(directory);
        Files.writeString(directory.resolve("key.pem"), otherKey);

        assertThatThrownBy(() -> startGateway("token", TestCertificate.SETTING))
                .hasMessage("tls: the key_file key.pem does not belong to the first certificate in certificate.pem");
    }

    @Test
    void keysHaveRolesAndSeparateConversations() throws Exception {
        addHost(true);
        client = HttpClient.newBuilder()
                .sslContext(TestCertificate.writeFiles(directory))
                .build();
        GatewayServer gateway = startGateway(
                "token",
                TestCertificate.SETTING
                        + """
                api_keys: [{sha256: %s}, {sha256: %s}, {sha256: %s, role: discovery}]
                models: {assistant: {}, org/large: {accelerator_slots: 4}}
                """.formatted(computeDigest("one"), computeDigest("two"), computeDigest("monitor")));
        HttpRequest.Builder chat = createChat(gateway, "count", "'max_tokens': 1");

        assertThat(gateway.getBaseUrl()).startsWith("https:");
        assertThat(fetchErrorCode(chat, 401)).isEqualTo("invalid_api_key");
        fetchJson(addKey(chat, "other"), 401);
        fetchJson(addKey(chat, "monitor"), 403);
        fetchJson(addKey(createRequest(gateway, "/discovery/traefik"), "one"), 403);
        assertThat(site.listTaskIds()).isEmpty();
        fetchJson(addKey(chat, "one"), 200);
        fetchJson(addKey(chat, "two"), 200);
        assertThat(site.listTaskIds()).hasSize(2);
        assertThat(fetchJson(addKey(createRequest(gateway, "/v1/models"), "one"), 200)
                        .findValuesAsText("id"))
                .containsExactly("assistant", "org/large");
        fetchJson(addKey(createRequest(gateway, "/v1/models/org%2Flarge"), "one"), 200);
        fetchJson(addKey(createRequest(gateway, "/v1/models/absent"), "one"), 404);
        fetchJson(createRequest(gateway, "/readyz"), 200);
    }

    @Test
    void keyAtItsMaxTasksReusesAnIdleTaskOrIsRefused() throws Exception {
        CountingServer server = addHost(true);
        GatewayServer gateway = startGateway(
                "token",
                "api_keys: [{sha256: %s, max_tasks: 1}, {sha256: %s}, {sha256: %s, role: discovery}]"
                        .formatted(computeDigest("limited"), computeDigest("other"), computeDigest("monitor")));
        HttpRequest.Builder metrics = addKey(createRequest(gateway, "/metrics"), "monitor");
        String taskMetric =
                "tasks{key=\"%s\"} ".formatted(computeDigest("limited").substring(0, 12));
        fetchJson(addKey(createChat(gateway, "first", "'max_tokens': 1"), "limited"), 200);
        var open = client.sendAsync(
                addKey(createChat(gateway, "second", "'max_tokens': 2"), "limited")
                        .build(),
                HttpResponse.BodyHandlers.discarding());
        waitUntil(() -> server.requests.size() == 2);
        HttpRequest.Builder third = createChat(gateway, "third", "'max_tokens': 1");

        assertThat(fetchErrorCode(addKey(third, "limited"), 429)).isEqualTo("rate_limit_exceeded");
        List<String> taskIds = site.listTaskIds();
        assertThat(taskIds).hasSize(1);
        fetchJson(addKey(third, "other"), 200);
        assertThat(fetchMetrics(metrics)).contains(taskMetric + "1.0");
        fetchJson(addKey(createRequest(gateway, "/metrics"), "other"), 403);

        server.tokenPermits.release(2);
        assertThat(open.join().statusCode()).isEqualTo(200);
        site.endTask(taskIds.getFirst(), "completed");
        waitUntil(() -> fetchMetrics(metrics).contains(taskMetric + "0.0"));
        fetchJson(addKey(third, "limited"), 200);
    }

    @Test
    void listsTheSitesModelsByTheNamesThatTasksUse() throws Exception {
        assertThat(fetchJson(createRequest(startGateway("token", ""), "/v1/models"), 200)
                        .findValuesAsText("id"))
                .containsExactly("local", "shipped");
    }

    @Test
    void invalidRequestsCreateNoTask() throws Exception {
        GatewayServer gateway = startGateway("token", "");

        for (String field : List.of(
                "'model': ''", "'messages': []", "'messages': [1]", "'stream': 'yes'", "'max_tokens': 0", "'n': 1.5")) {
            assertThat(fetchJson(createChat(gateway, "count", field), 400)
                            .at("/error/param")
                            .asText())
                    .isEqualTo(field.substring(1, field.indexOf("':")));
        }
        for (String body : List.of("", "{", "[]", "[".repeat(10_000))) {
            assertThat(fetchErrorCode(createChat(gateway, "", "").POST(HttpRequest.BodyPublishers.ofString(body)), 400))
                    .isEqualTo("invalid_json");
        }
        fetchJson(createRequest(gateway, "/v1/embeddings"), 404);
        fetchJson(createChat(gateway, "count", "").header("Origin", "https://page.example"), 403);
        assertThat(site.listTaskIds()).isEmpty();
    }

    @Test
    void oversizedOrMalformedRequestIsAnsweredBeforeItsBody() throws Exception {
        int port = URI.create(startGateway("token", "").getBaseUrl()).getPort();
        Map<String, String> statusesByRequest = Map.of(
                "POST /v1/chat/completions HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n", "413",
                "POST /v1/chat/completions HTTP/1.1\r\nContent-Length: x\r\n\r\n", "400",
                "GET /%zz HTTP/1.1\r\n\r\n", "400");

        for (var entry : statusesByRequest.entrySet()) {
            try (Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port)) {
                socket.getOutputStream().write(entry.getKey().getBytes(UTF_8));
                assertThat(new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine())
                        .contains(entry.getValue());
            }
        }
    }

    @Test
    void unsafeOrInvalidSettingsAreRejected() {
        assertThatThrownBy(() -> GatewayConfig.createLocal(Path.of("city"), "a", "0.0.0.0:8000", Map.of()))
                .hasMessageContaining("tls and api_keys");
        assertThatThrownBy(() -> startGateway("token", "api_keys:\n")).hasMessageContaining("api_keys");
        assertThatThrownBy(() -> startGateway("token", "models: {m: {priority: 10}}"))
                .hasMessageContaining("models.m: priority");
        assertThatThrownBy(() ->
                        startGateway("token", "api_keys: [{sha256: %s, max_tasks: 0}]".formatted(computeDigest("one"))))
                .hasMessageContaining("max_tasks");
        assertThatThrownBy(() -> startGateway("token", "peers: {b: {urls: ['http://127.0.0.1:1'], key_file: key}}"))
                .hasMessageContaining("https://HOST:PORT");
    }

    private static HttpRequest.Builder addKey(HttpRequest.Builder request, String key) {
        return request.copy().header("Authorization", "Bearer " + key);
    }
}
