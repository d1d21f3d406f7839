package io.edgebid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** An archive of tools/test/generate-released-data, unpacked to run on this build. It calls the API as plain HTTP. */
final class ReleasedCity implements AutoCloseable {
    private static final Pattern ARCHIVED_PORT = Pattern.compile("(?<=[: ])274\\d\\d\\b");

    private final Path root;
    private final HttpClient http = HttpClient.newHttpClient();
    private final List<Process> processes = new ArrayList<>();
    private final Map<String, String> portsByArchivedPort = new HashMap<>();

    ReleasedCity(Path root, String archiveName) throws IOException {
        this.root = root;
        try (var archive = new ZipInputStream(ReleasedCity.class.getResourceAsStream("/released/" + archiveName))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path file = root.resolve(entry.getName());
                byte[] content = archive.readAllBytes();
                Files.createDirectories(file.getParent());
                Files.write(file, entry.getName().startsWith("data/") ? content : relocateText(content));
                Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
            }
        }
    }

    private byte[] relocateText(byte[] content) throws IOException {
        String text = new String(content, UTF_8).replace("@ROOT@", root.toString());
        for (var port : ARCHIVED_PORT.matcher(text).results().toList()) {
            if (!portsByArchivedPort.containsKey(port.group())) {
                portsByArchivedPort.put(port.group(), Integer.toString(GeneratedCity.findFreePort()));
            }
        }
        return ARCHIVED_PORT
                .matcher(text)
                .replaceAll(port -> portsByArchivedPort.get(port.group()))
                .getBytes(UTF_8);
    }

    JsonNode readJson(String path) throws IOException {
        return parseJson(Files.readString(root.resolve(path)));
    }

    void runCityInit() {
        CommandProcesses.runInProcess(0, "city", "init", root + "/inventory.yaml", "--dir", root + "/city");
    }

    void startNodes() throws IOException {
        try (Stream<Path> machines = Files.list(root.resolve("city/machines"))) {
            for (Path machine : machines.toList()) {
                Path directory =
                        Files.createDirectories(root.resolve("processes").resolve(machine.getFileName()));
                processes.add(
                        new CommandProcesses(directory).startCommand("node --config " + machine + "/config.json"));
            }
        }
    }

    /** Fails, with the output of every node, if one has exited. */
    boolean isReady(String site) throws Exception {
        assertThat(processes).as(this::readOutput).allMatch(Process::isAlive);
        try {
            return http.send(createRequest(site, "/readyz").build(), HttpResponse.BodyHandlers.discarding())
                            .statusCode()
                    == 200;
        } catch (IOException _) {
            return false;
        }
    }

    private String readOutput() {
        try (Stream<Path> files = Files.find(root.resolve("processes"), 2, (file, _) -> file.endsWith("command.log"))) {
            StringBuilder output = new StringBuilder();
            for (Path file : files.toList()) {
                output.append(Files.readString(file));
            }
            return output.toString();
        } catch (IOException e) {
            return e.toString();
        }
    }

    JsonNode getJson(String site, String path) throws Exception {
        return sendRequest(createRequest(site, path));
    }

    /** Sends a request that answers.json records again. */
    JsonNode repeatRequest(JsonNode request) throws Exception {
        String body = request.get("body").isNull() ? "" : request.get("body").toString();
        return sendRequest(
                createRequest(request.get("site").asText(), request.get("path").asText())
                        .header("Idempotency-Key", request.get("key").asText())
                        .method(request.get("method").asText(), HttpRequest.BodyPublishers.ofString(body)));
    }

    List<JsonNode> listEvents(String site) throws Exception {
        HttpRequest request = createRequest(site, "/v1/events?after=0").build();
        try (Stream<String> lines =
                http.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
            return lines.map(ReleasedCity::parseJson)
                    .takeWhile(event -> !event.get("type").asText().equals("heartbeat"))
                    .toList();
        }
    }

    /** Repeats the request while the site has no leader, as on a saturated host. */
    private JsonNode sendRequest(HttpRequest.Builder request) throws Exception {
        List<HttpResponse<String>> responses = new ArrayList<>();
        CommandProcesses.waitUntil("a leader answers", () -> {
            responses.add(http.send(request.build(), HttpResponse.BodyHandlers.ofString()));
            return responses.getLast().statusCode() != 503;
        });
        HttpResponse<String> response = responses.getLast();
        assertThat(response.statusCode()).as("%s %s", response, response.body()).isEqualTo(200);
        return parseJson(response.body());
    }

    private HttpRequest.Builder createRequest(String site, String path) throws IOException {
        JsonNode entry = readJson("city/clients/operator/client.json")
                .get("sites")
                .valueStream()
                .filter(candidate -> candidate.get("id").asText().equals(site))
                .findFirst()
                .orElseThrow();
        String token = Files.readString(root.resolve("city/clients/operator/tokens/" + site));
        return HttpRequest.newBuilder(
                        URI.create(entry.at("/api_urls/0").asText()).resolve(path))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer " + token.strip());
    }

    private static JsonNode parseJson(String text) {
        return Json.parse(text.getBytes(UTF_8), JsonNode.class, "JSON");
    }

    @Override
    public void close() {
        http.shutdownNow();
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
