package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitUntil;
import static io.edgebid.testing.Prerequisites.requireProgram;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.tls.CertificateAuthority;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs four real processes whose APIs use TLS, with separate tokens for each site and role. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(240)
class SecuredCityTest {
    private static final int TASK_COUNT = 40;
    private static final int BURST_MS = 3_000;

    private final ClientTransport transport = new ClientTransport(1);
    private final List<Process> processes = new ArrayList<>();
    private GeneratedCity city;
    private SiteAccess operator;
    private SiteAccess reader;
    private SiteAccess otherSite;
    private SiteClient client;
    private SocketFactory tlsSockets;

    @BeforeAll
    void startCity(@TempDir Path directory) throws Exception {
        city = GeneratedCity.generateCity(directory, 3, "0.0.0.0");
        for (Path file : city.configFiles()) {
            processes.add(new CommandProcesses(file.getParent()).startCommand("node --config " + file));
        }
        operator = city.getAccess("a", Role.OPERATOR);
        reader = city.getAccess("a", Role.READ_ONLY);
        otherSite = city.getAccess("b", Role.OPERATOR);
        tlsSockets = operator.createSslContext().getSocketFactory();
        for (SiteAccess site : List.of(operator, otherSite)) {
            for (URI url : site.nodeUrls()) {
                SiteClient node = createClient(site.site(), url, site.authorityPem());
                waitUntil(
                        url + " is ready",
                        () -> node.getHealth()
                                .handle((health, _) -> health != null && health.ready())
                                .join());
            }
        }
        client = new SiteClient(transport, operator);
        for (int index = 0; index < TASK_COUNT; index++) {
            TaskSubmission task = new TaskSubmission(
                    "t" + index, TaskKind.CAMERA, "m", 1, 512, 1, 5_000, 3_600, null, null, null, null, null, null);
            assertThat(client.submitTask(task).join().site()).isEqualTo("a");
        }
    }

    @AfterAll
    void stopCityAndCheckLogs() throws Exception {
        transport.close();
        processes.forEach(Process::destroy);
        for (Process process : processes) {
            process.waitFor(20, TimeUnit.SECONDS);
            process.destroyForcibly();
        }
        for (Path file : city.configFiles()) {
            assertThat(Files.readAllLines(file.resolveSibling("command.log")))
                    .isNotEmpty()
                    .allSatisfy(line -> {
                        assertThat(line)
                                .doesNotContain(operator.token(), reader.token(), otherSite.token(), "stack_trace");
                        assertThat(Json.parse(line.getBytes(UTF_8), JsonNode.class, "log")
                                        .has("level"))
                                .isTrue();
                    });
        }
    }

    @Test
    void refusesInvalidRequestsWithoutDisturbingABurst() throws Exception {
        List<Socket> slowRequests = new ArrayList<>();
        List<Socket> slowHandshakes = new ArrayList<>();
        for (URI url : operator.nodeUrls()) {
            slowRequests.add(openSocket(tlsSockets, url, "POST /v1/shed HTTP/1.1\r\nAuthori"));
            slowRequests.add(openSocket(
                    tlsSockets, url, formatShedRequest(operator.token(), "{}").replace("{}", "{")));
            for (int index = 0; index < 20; index++) {
                // Nothing, or the start of a ClientHello.
                slowHandshakes.add(openSocket(SocketFactory.getDefault(), url, "\u0016\3\1\2\0\1".repeat(index % 2)));
            }
        }
        List<CompletableFuture<PlacementAnswer>> answers = IntStream.range(0, TASK_COUNT)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                                () -> "t" + index,
                                CompletableFuture.delayedExecutor(index * BURST_MS / TASK_COUNT, TimeUnit.MILLISECONDS))
                        .thenCompose(client::offloadTask))
                .toList();

        do {
            for (URI url : operator.nodeUrls()) {
                sendInvalidRequests(url);
            }
        } while (!answers.getLast().isDone());

        // The client times out after 2 s, so a late answer would be unknown.
        assertThat(answers).map(CompletableFuture::join).allMatch(answer -> answer.outcome() == Outcome.PLACED);
        assertThat(new SiteClient(transport, reader).listTasks().join())
                .hasSize(TASK_COUNT)
                .extracting(TaskStatus::site)
                .containsOnly("b");
        for (Socket socket : slowRequests) {
            assertThat(readResponse(socket)).startsWith("HTTP/1.1 408");
        }
        for (Socket socket : slowHandshakes) {
            assertThat(readResponse(socket)).doesNotContain("HTTP");
        }
    }

    @Test
    void answersABurstOverOneConnection() throws IOException {
        URI url = operator.nodeUrls().getFirst();
        double initialCount = readConnectionCount(url);
        SiteClient newClient = createClient("a", url, operator.authorityPem());

        List<CompletableFuture<TaskStatus>> statuses = IntStream.range(0, 300)
                .mapToObj(index -> newClient.getTask("t" + index % TASK_COUNT))
                .toList();

        assertThat(statuses)
                .map(CompletableFuture::join)
                .allMatch(status -> status.id().startsWith("t"));
        assertThat(readConnectionCount(url)).isLessThanOrEqualTo(initialCount + 1);
    }

    @Test
    void refusesTheCertificateOfAnotherSiteOrCity() {
        SiteClient misdirected = createClient("a", otherSite.nodeUrls().getFirst(), operator.authorityPem());
        assertThatThrownBy(() -> misdirected.getHealth().join())
                .hasMessageContaining("the certificate is of site b, expected a");

        String otherAuthority = CertificateAuthority.generate().getCredential().certificate();
        SiteClient foreign = createClient("a", operator.nodeUrls().getFirst(), otherAuthority);
        assertThatThrownBy(() -> foreign.getHealth().join()).hasMessageContaining("authority does not verify");
    }

    @Test
    void isScrapedByPrometheusOverTlsWithAReadOnlyToken(@TempDir Path directory) throws Exception {
        requireProgram("prometheus");
        requireProgram("promtool");
        for (URI url : reader.nodeUrls()) {
            String response =
                    sendRequest(url, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer " + reader.token() + "\r\n\r\n");
            assertThat(response).startsWith("HTTP/1.1 200");
            Prometheus.checkMetrics(response.substring(response.indexOf("# HELP")));
        }

        try (Prometheus prometheus = new Prometheus(directory, city.getClientDirectory(Role.READ_ONLY))) {
            prometheus.waitForResult("sum(up) == 4");
            prometheus.waitForResult("sum(edgebid_executions{origin='a'}) == " + TASK_COUNT);
            prometheus.waitForResult("count(edgebid_task_executions{origin='a'}) == " + TASK_COUNT);
            prometheus.waitForResult("sum(edgebid_site_tasks{state='placed'}) == " + TASK_COUNT);
            prometheus.waitForResult("sum(edgebid_site_accelerator_slots{state='committed'}) == " + TASK_COUNT);
            // Placement prefers a machine that has loaded the model, so the tasks need not share one.
            Map<Integer, Long> taskCountsByMachine = client.listTasks().join().stream()
                    .collect(Collectors.groupingBy(TaskStatus::machine, Collectors.counting()));
            prometheus.waitForResult("64 * sum(edgebid_site_max_reserved_ratio{resource='accelerator_slots'}) == "
                    + Collections.max(taskCountsByMachine.values()));
            prometheus.waitForResult("sum(edgebid_request_duration_seconds_count{outcome='placed'}) >= " + TASK_COUNT);
            prometheus.waitForResult("sum(edgebid_time_to_ready_seconds_count{kind='camera'}) > 0");
            prometheus.waitForResult("edgebid_site_failure_tolerance{site='a'} == 1");
            // Site b has one node.
            prometheus.waitForResult("ALERTS{alertname='EdgebidFaultToleranceLost', site='b'}");
            assertThat(prometheus.runQuery("ALERTS{alertstate='firing', site='a'}"))
                    .isEmpty();
            List<String> selectorsWithoutSeries = new ArrayList<>();
            for (String selector : Prometheus.listRuleSelectors()) {
                if (prometheus.runQuery(selector).isEmpty()) {
                    selectorsWithoutSeries.add(selector);
                }
            }
            // Site failover needs four sites. SiteMetricsTest expects a series for each of these.
            assertThat(selectorsWithoutSeries)
                    .containsExactlyInAnyOrder(
                            "edgebid_site_acting_origin{role=\"witness\"}",
                            "edgebid_site_acting_origin",
                            "edgebid_site_failover_witnesses",
                            "edgebid_site_failover_pending_tasks");
        }
    }

    private double readConnectionCount(URI url) throws IOException {
        return sendRequest(url, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer " + reader.token() + "\r\n\r\n")
                .lines()
                .filter(line -> line.startsWith("edgebid_api_connections"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .findFirst()
                .orElseThrow();
    }

    private void sendInvalidRequests(URI url) throws IOException {
        String body = "{\"task_count\": 1}";
        String token = operator.token();
        assertThat(sendRequest(url, "DELETE /v1/tasks/t0 HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 401");
        assertThat(sendRequest(url, formatShedRequest(otherSite.token(), body))).startsWith("HTTP/1.1 401");
        assertThat(sendRequest(url, formatShedRequest(reader.token(), body))).startsWith("HTTP/1.1 403");
        assertThat(sendRequest(url, formatShedRequest(token, " ".repeat(1 << 17) + body)))
                .startsWith("HTTP/1.1 413");
        assertThat(sendRequest(url, formatShedRequest("x".repeat(1 << 14), body)))
                .startsWith("HTTP/1.1 400");
        assertThat(sendRequest(url, formatShedRequest(token, "{\"x\":".repeat(10_000))))
                .startsWith("HTTP/1.1 400")
                .containsIgnoringCase("nest");
        assertThat(readResponse(openSocket(SocketFactory.getDefault(), url, "GET /livez HTTP/1.0\r\n\r\n")))
                .doesNotContain("HTTP");
    }

    private SiteClient createClient(String site, URI url, String authorityPem) {
        return new SiteClient(transport, new SiteAccess(site, List.of(url), operator.token(), authorityPem));
    }

    private String sendRequest(URI url, String text) throws IOException {
        return readResponse(openSocket(tlsSockets, url, text));
    }

    private static String formatShedRequest(String token, String body) {
        return "POST /v1/shed HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(token, body.length(), body);
    }

    private static Socket openSocket(SocketFactory factory, URI url, String text) throws IOException {
        Socket socket = factory.createSocket(url.getHost(), url.getPort());
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return socket;
    }

    /** Reads until the node closes the connection. */
    private static String readResponse(Socket socket) throws IOException {
        try (socket) {
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
