package io.edgebid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.ClientConfig;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A Prometheus server that scrapes a city and evaluates the project's alert rules. */
final class Prometheus implements AutoCloseable {
    private static final Path RULES_FILE = Path.of("../monitoring/alerts.yml").toAbsolutePath();

    private final String address = "127.0.0.1:" + GeneratedCity.findFreePort();
    private final Path logFile;
    private final Process process;

    Prometheus(Path directory, Path clientDirectory) throws IOException {
        ClientConfig city = ClientConfig.read(clientDirectory);
        StringBuilder config = new StringBuilder("""
                global: {scrape_interval: 1s, evaluation_interval: 1s}
                rule_files: [%s]
                scrape_configs:
                """.formatted(RULES_FILE));
        for (ClientConfig.Site site : city.sites()) {
            config.append("""
                    - job_name: edgebid-%s
                      scheme: https
                      tls_config: {ca_file: %s}
                      authorization: {credentials_file: %s}
                      static_configs: [{targets: %s}]
                    """.formatted(
                    site.id(),
                    city.authorityFile(),
                    site.tokenFile(),
                    Json.toText(site.apiUrls().stream().map(URI::getAuthority).toList())));
        }
        Files.writeString(directory.resolve("prometheus.yml"), config);
        logFile = directory.resolve("log");
        process = new ProcessBuilder(
                        "prometheus",
                        "--config.file=prometheus.yml",
                        "--storage.tsdb.path=data",
                        "--web.listen-address=" + address)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }

    static void checkMetrics(String metrics) throws IOException, InterruptedException {
        Process promtool = new ProcessBuilder("promtool", "check", "metrics")
                .redirectErrorStream(true)
                .start();
        try (Writer input = promtool.outputWriter(UTF_8)) {
            input.write(metrics);
        }
        assertThat(promtool.getInputStream()).hasContent("");
        assertThat(promtool.waitFor()).isZero();
    }

    /** Returns each selection of a node's metric that the rules make. */
    static List<String> listRuleSelectors() throws IOException {
        return Pattern.compile("(edgebid_\\w+|\\bup\\b)(\\{.*?})?")
                .matcher(Files.readString(RULES_FILE))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    void waitForResult(String query) throws Exception {
        CommandProcesses.waitUntil(query, () -> {
            String log = Files.readString(logFile);
            assertThat(process.isAlive()).as(log).isTrue();
            return log.contains("Server is ready") && !runQuery(query).isEmpty();
        });
    }

    JsonNode runQuery(String query) throws IOException {
        URI url = URI.create("http://" + address + "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
        try (InputStream response = url.toURL().openStream()) {
            return Json.parse(response.readAllBytes(), JsonNode.class, query).requiredAt("/data/result");
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
