package io.edgebid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.Json;
import io.edgebid.client.SiteClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs gateways in this JVM, in front of a {@link FakeSite}. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class AbstractGatewayTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    final List<AutoCloseable> resources = new ArrayList<>();
    HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    FakeSite site;

    @BeforeEach
    void startSite() throws IOException {
        site = new FakeSite();
        resources.add(site);
    }

    @AfterEach
    void closeResources() throws Exception {
        client.shutdownNow();
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    /** {@code settings} are further lines of its YAML file. */
    GatewayServer startGateway(String siteToken, String settings, FakeSite... witnesses) throws IOException {
        Path file = Files.writeString(
                directory.resolve("gateway.yaml"),
                "version: 1\nclient_file: unused\nsite: a\nlisten: 127.0.0.1:0\n" + settings);
        GatewayServer gateway = new GatewayServer(
                GatewayConfig.readConfig(file),
                directory,
                site.createAccess(siteToken),
                transport -> {
                    SiteClient origin = new SiteClient(transport, site.createAccess(siteToken));
                    List<SiteClient> clients = Stream.of(witnesses)
                            .map(witness -> new SiteClient(transport, witness.createAccess(siteToken)))
                            .toList();
                    return clients.isEmpty() ? origin : origin.withFailoverWitnesses("a", clients);
                },
                Files::readString);
        resources.add(gateway);
        gateway.getReadiness().join();
        return gateway;
    }

    CountingServer addHost(boolean continuesMessages) throws IOException, InterruptedException {
        CountingServer server = new CountingServer();
        server.continuesMessages = continuesMessages;
        resources.add(server);
        site.addHost(server);
        return server;
    }

    static HttpRequest.Builder createRequest(GatewayServer gateway, String path) {
        return HttpRequest.newBuilder(URI.create(gateway.getBaseUrl()).resolve(path));
    }

    /** {@code fields} are further JSON members, in single quotes. */
    static HttpRequest.Builder createChat(GatewayServer gateway, String message, String fields) {
        ObjectNode body = LoopbackServer.parseJson(
                "{'model': 'assistant', 'messages': [{'role': 'user', 'content': '%s'}]}".formatted(message));
        body.setAll(LoopbackServer.parseJson("{" + fields + "}"));
        return createRequest(gateway, "/v1/chat/completions")
                .POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    }

    ObjectNode fetchJson(HttpRequest.Builder request, int expectedStatus) throws IOException, InterruptedException {
        HttpResponse<byte[]> response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        ObjectNode body = Json.parse(response.body(), ObjectNode.class, "response");
        assertThat(response.statusCode()).as("%s", body).isEqualTo(expectedStatus);
        return body;
    }

    String fetchErrorCode(HttpRequest.Builder request, int expectedStatus) throws IOException, InterruptedException {
        return fetchJson(request, expectedStatus).at("/error/code").asText();
    }

    /** Returns the lines of {@code /metrics} without their common prefix. */
    List<String> fetchMetrics(HttpRequest.Builder request) throws IOException, InterruptedException {
        return client.send(request.build(), HttpResponse.BodyHandlers.ofLines())
                .body()
                .map(line -> line.replaceFirst("^edgebid_gateway_", ""))
                .toList();
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(5);
        }
    }
}
