package io.edgebid.gateway;

import static io.edgebid.gateway.protocol.SessionParameters.computeDigest;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The real Traefik and Prometheus follow a task that moves. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class DiscoveryTest extends AbstractGatewayTest {
    private static final Path TRAEFIK = Path.of("target/traefik/bin/traefik").toAbsolutePath();
    private static final String TASK = "gate.7@dock";

    private URI gatewayUrl;
    private Process program;

    @BeforeEach
    void startTask() throws IOException {
        gatewayUrl = URI.create(
                startGateway("token", "api_keys: [{sha256: %s, role: discovery}]".formatted(computeDigest("key")))
                        .getBaseUrl());
        moveTask(1);
    }

    @Test
    void traefikRoutesHttpAndTcpToTheLatestExecution() throws Exception {
        Prerequisites.requireCondition(
                Files.isExecutable(TRAEFIK), "traefik in gateway/target, where .ci/run installs it");
        int httpPort = reservePort();
        int tcpPort = reservePort();
        Files.writeString(directory.resolve("routers.yaml"), """
                http: {routers: {camera: {entryPoints: [web], rule: 'PathPrefix(`/`)', service: gate_2e7_40dock@http}}}
                tcp: {routers: {camera: {entryPoints: [raw], rule: 'HostSNI(`*`)', service: gate_2e7_40dock@http}}}
                """);
        Files.writeString(directory.resolve("static.yaml"), """
                global: {checkNewVersion: false, sendAnonymousUsage: false}
                entryPoints: {web: {address: '127.0.0.1:%d'}, raw: {address: '127.0.0.1:%d'}}
                providers:
                  file: {filename: routers.yaml}
                  http: {endpoint: '%s', pollInterval: 200ms, headers: {Authorization: Bearer key}}
                """.formatted(
                        httpPort, tcpPort, gatewayUrl.resolve("/discovery/traefik")));
        startProgram(TRAEFIK.toString(), "--configFile=static.yaml");

        waitForText(httpPort, "/", "execution 1");
        moveTask(2);
        waitForText(httpPort, "/", "execution 2");
        waitForText(tcpPort, "/", "execution 2");
    }

    @Test
    void prometheusScrapesTheLatestExecution() throws Exception {
        Prerequisites.requireProgram("prometheus");
        int port = reservePort();
        Files.writeString(
                directory.resolve("prometheus.yml"), """
                scrape_configs:
                - job_name: tasks
                  scrape_interval: 1s
                  http_sd_configs: [{url: '%s', refresh_interval: 1s, authorization: {type: Bearer, credentials: key}}]
                """.formatted(gatewayUrl.resolve("/discovery/prometheus")));
        startProgram(
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=data",
                "--web.listen-address=127.0.0.1:" + port);

        waitForText(port, "/api/v1/query?query=execution%3D%3D1", TASK);
        moveTask(2);
        waitForText(port, "/api/v1/query?query=execution%3D%3D2", TASK);
    }

    private void moveTask(int token) throws IOException {
        LoopbackServer execution = new LoopbackServer() {
            @Override
            void handleExchange(HttpExchange exchange) throws IOException {
                exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
                // A TCP route keeps each connection at its first server.
                exchange.getResponseHeaders().set("Connection", "close");
                exchange.sendResponseHeaders(200, 0);
                sendText(exchange, "execution " + token + "\n");
            }
        };
        resources.add(execution);
        site.markReady(TASK, "a", token, "127.0.0.1:" + execution.getPort(), true);
    }

    private void startProgram(String... command) throws IOException {
        program = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("log").toFile())
                .start();
        resources.add(() -> program.destroyForcibly().waitFor());
    }

    private void waitForText(int port, String target, String expected) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + target))
                .build();
        waitUntil(() -> {
            assertThat(program.isAlive())
                    .as(Files.readString(directory.resolve("log")))
                    .isTrue();
            Thread.sleep(100);
            try {
                return client.send(request, HttpResponse.BodyHandlers.ofString())
                        .body()
                        .contains(expected);
            } catch (IOException _) {
                return false;
            }
        });
    }

    /** While this socket is bound, Linux gives its port to no other but one that names it, with SO_REUSEADDR. */
    private int reservePort() throws IOException {
        Socket socket = new Socket();
        resources.add(socket);
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
        return socket.getLocalPort();
    }
}
